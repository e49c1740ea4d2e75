"""Converts a registry of format 1 (releases 0.1.0 and 0.2.0) or 2 (release 0.3.0) to the present one."""

from collections.abc import Mapping
from typing import Any

from msgspec import Struct
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from chanmesh.core.leader.rows import FORMAT_VERSION, HEADER_KEY, MemberRecord, RegistryHeader, format_log_key
from chanmesh.core.timeline import UNSATISFIABLE, VerdictTimeline
from chanmesh.migration.formats import REMOVED_ATTEMPT_KINDS, read_format_version
from chanmesh.wire.control import ALL_MEMBERS, NO_REVISION, LogEntry, Revision, Standing


class _OldHeader(Struct, array_like=True):
    cluster_id: int
    term: int
    base_epoch: int
    epoch: int
    first_epoch: int
    last_attempt: int
    pending_solve: str | None
    refutation: Any
    removed: tuple[str, ...]


class _OldRecord(Struct, array_like=True):
    head_epoch: int
    vote_epoch: int
    vote_id: bytes
    solved: Revision
    refuted: tuple[tuple[int, Revision], ...]
    link_updates: dict[str, tuple[int, int, int, bytes]]
    """Neighbour to (two epochs of replaced updates, epoch, sealed end)."""


def read_stored_epoch(stored: Mapping[str, bytes]) -> int:
    """Return the latest epoch of a registry of any format, or 0 for an empty one."""
    if HEADER_KEY not in stored:
        return 0
    header = decode(stored[HEADER_KEY])
    return int(header["epoch"] if isinstance(header, dict) else header[3])


def convert_registry(stored: Mapping[str, bytes]) -> tuple[dict[str, bytes | None], tuple[str, ...]]:
    """Return the writes that convert `stored`, and the members whose removal no epoch has announced yet.

    The open attempt is dropped. Its initiators start their own, and refuted revisions are refuted again.
    """
    if HEADER_KEY not in stored:
        return {}, ()
    version = read_format_version(stored[HEADER_KEY], FORMAT_VERSION, "registry")
    if version == FORMAT_VERSION:
        return {}, ()
    writes, removed = _convert_format_1(stored) if version == 1 else ({}, ())
    rows = {key: row for key, row in {**stored, **writes}.items() if row is not None}
    return writes | _convert_format_2(rows), removed


def _convert_format_2(stored: Mapping[str, bytes]) -> dict[str, bytes | None]:
    """The members that a rebuild had not put in force report their states instead."""
    header = decode(stored[HEADER_KEY]) | {"format_version": FORMAT_VERSION, "global_attempt": None}
    if header.pop("hold", None) == "first":
        header["is_cold_due"] = False  # The members of a test cluster join one by one instead.
    writes: dict[str, bytes | None] = {HEADER_KEY: encode(header)}
    records = {key[7:]: decode(row, type=MemberRecord) for key, row in stored.items() if key[:7] == "member/"}
    for name, record in records.items():
        if header["base_epoch"] and not record.state_epoch:
            writes[f"member/{name}"] = encode(replace(record, standing=Standing.UNREPORTED))
    for key, row in stored.items():
        if key.startswith("reset/"):
            # A rejoin dropped some links and kept others. Whoever has not applied it compares all of its own.
            is_rejoin = {name: name in records and records[name].state_epoch > 0 for name in decode(row)}
            writes[key] = encode([ALL_MEMBERS if each else name for name, each in is_rejoin.items()])
        elif key.startswith("proof/") and decode(row)[0][2] in REMOVED_ATTEMPT_KINDS:
            writes[key] = None
    return writes


def _convert_format_1(stored: Mapping[str, bytes]) -> tuple[dict[str, bytes | None], tuple[str, ...]]:
    old = decode(stored[HEADER_KEY], type=_OldHeader)
    header = RegistryHeader(FORMAT_VERSION, old.cluster_id, old.term, old.base_epoch, old.epoch)
    header.is_cold_due, header.is_nightly_due = old.pending_solve == "cold", old.pending_solve == "nightly"
    timeline = VerdictTimeline([(old.first_epoch, 0)] if old.epoch >= old.first_epoch else [])
    for first, last in decode(stored.get("unsatisfiable", b"\x90"), type=list[tuple[int, int]]):
        timeline.set_verdict(first, UNSATISFIABLE)
        if last < old.epoch:
            timeline.set_verdict(last + 1, 0)
    writes: dict[str, bytes | None] = {"attempt": None, "unsatisfiable": None}
    writes |= {HEADER_KEY: encode(header), "verdicts": encode(timeline.changes)}
    for key, data in stored.items():
        if key.startswith("member/"):
            writes |= _convert_record(key.removeprefix("member/"), decode(data, type=_OldRecord))
    return writes, old.removed


def _convert_record(operator: str, old: _OldRecord) -> dict[str, bytes]:
    entries = {old.vote_epoch: LogEntry(old.vote_epoch, {old.vote_id: ()})} if old.vote_epoch else {}
    for epoch, revision in old.refuted:
        entries.setdefault(epoch, LogEntry(epoch)).refuted = revision
    for peer, (_, _, epoch, sealed) in old.link_updates.items():
        entry = entries.setdefault(epoch, LogEntry(epoch))
        entry.link_updates[peer], entry.is_migrated = sealed, True
    state_epoch = old.vote_epoch if old.solved.number else 0
    record = MemberRecord(state_epoch, old.solved, 0, old.refuted[-1][1] if old.refuted else NO_REVISION)
    rows = {format_log_key(operator, epoch): encode(entry) for epoch, entry in entries.items()}
    return rows | {f"member/{operator}": encode(record)}
