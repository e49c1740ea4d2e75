"""Converts a registry of an earlier format to the present one, one format at a time.

Releases 0.1.0 and 0.2.0 wrote format 1, release 0.3.0 format 2, and releases 0.4.0 to 0.6.0 format 3.
"""

from collections.abc import Mapping
from typing import Any

from msgspec import Struct
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from chanmesh.core.io import format_number
from chanmesh.core.leader.rows import (
    CORE_PREFIX,
    FORMAT_VERSION,
    HEADER_KEY,
    MemberRecord,
    PendingChange,
    format_log_key,
)
from chanmesh.core.timeline import UNSATISFIABLE, VerdictTimeline
from chanmesh.migration.formats import REMOVED_ATTEMPT_KINDS, convert_attempt_id, read_format_version
from chanmesh.wire.control import ALL_MEMBERS, NO_REVISION, LogEntry, Revision

Rows = dict[str, bytes]

_CURRENT, _UNREPORTED, _LOST = range(3)
_MEMBER_FIELD_COUNT = 13
"""The fields of a coordinator's member row that format 4 keeps."""
_BUILD_INDEX, _PLAN_VERSION_INDEX = 4, 10


class _Header1(Struct, array_like=True):
    cluster_id: int
    term: int
    base_epoch: int
    epoch: int
    first_epoch: int
    last_attempt: int
    pending_solve: str | None
    refutation: Any
    removed: tuple[str, ...]


class _Record1(Struct, array_like=True):
    head_epoch: int
    vote_epoch: int
    vote_id: bytes
    solved: Revision
    refuted: tuple[tuple[int, Revision], ...]
    link_updates: dict[str, tuple[int, int, int, bytes]]
    """Neighbour to (two epochs of replaced updates, epoch, sealed end)."""


class _Record3(Struct, array_like=True):
    state_epoch: int = 0
    in_force: Revision = NO_REVISION
    truncated_epoch: int = 0
    refuted: Revision = NO_REVISION
    fingerprint: bytes = b""
    standing: int = _CURRENT
    report_epoch: int = 0
    held_epoch: int = 0
    vote_id: bytes = b""
    volatile_epoch: int = 0
    unconfirmed: tuple[str, ...] = ()
    durable_epoch: int = 0
    linked_epoch: int = 0


class _Entry3(Struct, array_like=True):
    epoch: int
    votes: dict[bytes, tuple[str, ...]] = {}
    link_updates: dict[str, bytes] = {}
    exclusions: dict[str, bytes | None] = {}
    refuted: Revision | None = None
    is_migrated: bool = False
    answer: Any = False
    possible_links: dict[str, bool] = {}
    verified_links: dict[str, bytes] = {}
    complete_after: int | None = None
    unconfirmed: tuple[str, ...] | None = None
    unknown_epoch: int = 0
    listed_epoch: int = 0
    differing_links: list[str] = []
    refuted_count: int = 0


class _Change3(Struct, array_like=True):
    revision: Revision
    saved_at: float


class _Proof3(Struct, array_like=True):
    attempt: Any
    depth: int
    members: dict[str, Any]
    audits: dict[str, Any] = {}
    plan_versions: dict[str, int] = {}
    paused: Any = None
    has_plan_versions: bool = False


def read_stored_epoch(core_rows: Mapping[str, bytes]) -> int:
    """Return the latest epoch of a registry of any format, or 0 for an empty one."""
    if HEADER_KEY not in core_rows:
        return 0
    header = decode(core_rows[HEADER_KEY])
    return int(header["epoch"] if isinstance(header, dict) else header[3])


def convert_registry(stored: Mapping[str, bytes]) -> dict[str, bytes | None]:
    """Return the writes that convert all rows of the registry `stored`. None deletes a row."""
    if (header := stored.get(CORE_PREFIX + HEADER_KEY)) is None:
        return {}
    version = read_format_version(header, FORMAT_VERSION, "registry")
    if version == FORMAT_VERSION:
        return {}
    core = _select_rows(stored, CORE_PREFIX)
    others = {key: row for key, row in stored.items() if not key.startswith(CORE_PREFIX)}
    for convert in (_convert_format_1, _convert_format_2)[version - 1 :]:
        convert(core)
    _complete_removals(others, core)
    _convert_format_3(core, others)
    rows = others | {CORE_PREFIX + key: row for key, row in core.items()}
    return {key: rows.get(key) for key in {**stored, **rows} if rows.get(key) != stored.get(key)}


def _select_rows(rows: Mapping[str, bytes], prefix: str) -> Rows:
    return {key.removeprefix(prefix): row for key, row in rows.items() if key.startswith(prefix)}


def _read_records(core: Rows) -> dict[str, _Record3]:
    return {name: decode(row, type=_Record3) for name, row in _select_rows(core, "member/").items()}


def _convert_format_1(core: Rows) -> None:
    """The open attempt is dropped. Its initiators start their own, and refutations are derived again."""
    old = decode(core[HEADER_KEY], type=_Header1)
    timeline = VerdictTimeline([(old.first_epoch, 0)] if old.epoch >= old.first_epoch else [])
    for first, last in decode(core.pop("unsatisfiable", b"\x90"), type=list[tuple[int, int]]):
        timeline.set_verdict(first, UNSATISFIABLE)
        if last < old.epoch:
            timeline.set_verdict(last + 1, 0)
    core.pop("attempt", None)
    for name, row in _select_rows(core, "member/").items():
        del core[f"member/{name}"]
        if name not in old.removed:
            core |= _convert_record_1(name, decode(row, type=_Record1))
    epoch = old.epoch
    if old.removed and epoch:  # No epoch has announced these removals yet.
        core[f"reset/{format_number(epoch := epoch + 1)}"] = encode(old.removed)
        timeline.set_verdict(epoch, 0)
    header = {"cluster_id": old.cluster_id, "term": old.term, "base_epoch": old.base_epoch, "epoch": epoch}
    header |= {"is_cold_due": old.pending_solve == "cold", "is_nightly_due": old.pending_solve == "nightly"}
    core |= {HEADER_KEY: encode(header), "verdicts": encode(timeline.changes)}


def _convert_record_1(operator: str, old: _Record1) -> Rows:
    entries = {old.vote_epoch: _Entry3(old.vote_epoch, {old.vote_id: ()})} if old.vote_epoch else {}
    for epoch, revision in old.refuted:
        entries.setdefault(epoch, _Entry3(epoch)).refuted = revision
    for peer, (_, _, epoch, sealed) in old.link_updates.items():
        entry = entries.setdefault(epoch, _Entry3(epoch))
        entry.link_updates[peer], entry.is_migrated = sealed, True
    state_epoch = old.vote_epoch if old.solved.number else 0
    record = _Record3(state_epoch, old.solved, 0, old.refuted[-1][1] if old.refuted else NO_REVISION)
    rows = {format_log_key(operator, epoch): encode(entry) for epoch, entry in entries.items()}
    return rows | {f"member/{operator}": encode(record)}


def _convert_format_2(core: Rows) -> None:
    """The members that a rebuild had not put in force report their states instead."""
    header = decode(core[HEADER_KEY]) | {"global_attempt": None}
    if header.pop("hold", None) == "first":
        header["is_cold_due"] = False  # The members of a test cluster join one by one instead.
    core[HEADER_KEY], records = encode(header), _read_records(core)
    for name, record in records.items():
        if header["base_epoch"] and not record.state_epoch:
            core[f"member/{name}"] = encode(replace(record, standing=_UNREPORTED))
    for key, row in list(core.items()):
        if key.startswith("reset/"):
            # A rejoin dropped some links and kept others. Whoever has not applied it compares all of its own.
            is_rejoin = {name: name in records and records[name].state_epoch > 0 for name in decode(row)}
            core[key] = encode([ALL_MEMBERS if each else name for name, each in is_rejoin.items()])
        elif key.startswith("proof/") and decode(row)[0][2] in REMOVED_ATTEMPT_KINDS:
            del core[key]


def _complete_removals(rows: Rows, core: Rows) -> None:
    """Give a removal record to each revocation from before 0.6.0, and the reverse after a restore."""
    header, records = decode(core[HEADER_KEY]), _read_records(core)
    resets = _select_rows(core, "reset/")
    reset = {name for key, row in resets.items() if int(key) >= header["base_epoch"] for name in decode(row)}
    removals = {name: decode(row) for name, row in _select_rows(rows, "removal/").items()}
    generations = {name: decode(row) for name, row in _select_rows(rows, "revocation/").items()}
    for name in sorted({*removals, *generations}):
        generation, member = generations.get(name, 0), rows.get(f"member/{name}")
        known_generation, epoch, has_valid_key = removals.get(name, (0, 0, False))
        if known_generation > generation:
            rows[f"revocation/{name}"] = encode(known_generation)
            if member is not None and not has_valid_key and decode(member)[1] < known_generation:
                del rows[f"member/{name}"]
        elif known_generation < generation:
            record, is_known = records.get(name), name in reset or not header["base_epoch"]
            is_absent = is_known if record is None else (record.state_epoch, record.standing) == (0, _CURRENT)
            # The generation of a removal is odd, and that of a replaced key is even except in 0.2.0.
            has_valid_key = member is not None or not (generation % 2 or is_absent)
            epoch = header["epoch"] + 1 if is_absent else epoch
            rows[f"removal/{name}"] = encode((generation, epoch, has_valid_key))


def _convert_format_3(core: Rows, others: Rows) -> None:
    """The records get no rows: each member uploads them in its first session."""
    header, records = decode(core[HEADER_KEY]), _read_records(core)
    header.pop("first_epoch", None)
    header["global_attempt"] = header.get("global_attempt") and convert_attempt_id(header["global_attempt"])
    core[HEADER_KEY] = encode(header | {"format_version": FORMAT_VERSION, "loss_epoch": header["base_epoch"]})
    for name, record in records.items():
        core[f"member/{name}"] = encode(_convert_record_3(record, header["base_epoch"]))
    _convert_saved_revisions(core, records, header["epoch"] + 1)
    members = {name: decode(row) for name, row in _select_rows(others, "member/").items()}
    for key, row in list(core.items()):
        if key.startswith("log/"):
            core[key] = encode(_convert_entry_3(decode(row, type=_Entry3)))
        elif key.startswith("proof/"):
            core[key] = _convert_proof_3(decode(row, type=_Proof3), members, "band-plan/current" in others)
        elif key.startswith(("restored_member/", "unrecorded/")):
            del core[key]
    others.pop("feature-level/current", None)
    for name, fields in members.items():
        if len(fields) > _BUILD_INDEX and (build := fields[_BUILD_INDEX]) is not None:
            fields[_BUILD_INDEX] = (build[0], build[-1])  # The release, and its highest protocol version.
        others[f"member/{name}"] = encode(fields[:_MEMBER_FIELD_COUNT])


def _convert_record_3(old: _Record3, base_epoch: int) -> MemberRecord:
    is_reported = old.standing != _UNREPORTED
    # A lost store could not confirm a state that the registry had before its recovery.
    is_certain = old.standing == _CURRENT or (is_reported and old.state_epoch > base_epoch)
    return MemberRecord(
        old.state_epoch,
        old.in_force,
        old.truncated_epoch,
        old.refuted,
        stamp=old.vote_id,
        stamp_epoch=old.state_epoch,
        certain_epoch=base_epoch if is_certain else 0,
        report_epoch=max(old.report_epoch, base_epoch) if is_reported else 0,
        is_lost=old.standing == _LOST,
        held_epoch=old.held_epoch,
        deferrers=old.unconfirmed,  # The first leader removes the names that defer nothing.
        is_volatile=bool(old.volatile_epoch),
        linked_epoch=old.linked_epoch,
    )


def _convert_saved_revisions(core: Rows, records: Mapping[str, _Record3], next_epoch: int) -> None:
    """Each is dated after the epoch of every store, so that a store which lacks it counts as old."""
    pending = {name: decode(row, type=_Change3) for name, row in _select_rows(core, "change/").items()}
    for name, change in pending.items():
        core[f"change/{name}"] = encode(PendingChange(change.revision, change.saved_at, next_epoch))
    for name, row in _select_rows(core, "dropped/").items():
        del core[f"dropped/{name}"]
        state_epoch, dropped, _ = decode(row, type=tuple[int, Revision, int | None])
        is_last = name not in pending or dropped.number > pending[name].revision.number
        if is_last and state_epoch == records.get(name, _Record3()).state_epoch:
            core[f"last_saved/{name}"] = encode((dropped, next_epoch))


def _convert_entry_3(old: _Entry3) -> LogEntry:
    """An answer is dropped, because its store reports again."""
    return LogEntry(
        old.epoch,
        old.votes,
        old.link_updates,
        old.exclusions,
        old.refuted,
        old.is_migrated,
        possible_links=old.possible_links,
        verified_links=old.verified_links,
        complete_after=old.complete_after,
        deferrers=old.unconfirmed,
        differing_links=old.differing_links,
        refuted_count=old.refuted_count,
    )


def _convert_proof_3(proof: _Proof3, members: Mapping[str, list[Any]], has_band_plan: bool) -> bytes:
    """In a proof of 0.5.0 or earlier, any participant may have used the band plan that it last reported."""
    versions = proof.plan_versions
    if has_band_plan and not proof.has_plan_versions:
        rows = {name: members.get(name, []) for name in proof.members}
        versions = {name: sum(row[_PLAN_VERSION_INDEX:][:1]) for name, row in rows.items()}
    return encode(
        (convert_attempt_id(proof.attempt), proof.depth, proof.members, proof.audits, versions, proof.paused)
    )
