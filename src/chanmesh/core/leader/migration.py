"""Converts a registry of format 1 (releases 0.1.0 and 0.2.0) to format 2."""

from collections.abc import Mapping
from typing import Any

from msgspec import Struct
from msgspec.msgpack import decode, encode

from chanmesh.core.leader.rows import FORMAT_VERSION, HEADER_KEY, MemberRecord, RegistryHeader, format_log_key
from chanmesh.core.timeline import UNSATISFIABLE, VerdictTimeline
from chanmesh.errors import ChanmeshError
from chanmesh.protocol.control import NO_REVISION, LogEntry, Revision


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


def migrate_registry(stored: Mapping[str, bytes]) -> tuple[dict[str, bytes | None], tuple[str, ...]]:
    """Return the writes that convert `stored`, and the members whose removal no epoch has announced yet.

    The open attempt is dropped. Its initiators start their own, and refuted revisions are refuted again.
    """
    if HEADER_KEY not in stored:
        return {}, ()
    if isinstance(fields := decode(stored[HEADER_KEY]), dict):
        if (version := fields["format_version"]) > FORMAT_VERSION:
            raise ChanmeshError(
                f"the registry has format {version}; this release reads up to {FORMAT_VERSION}"
            )
        return {}, ()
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
