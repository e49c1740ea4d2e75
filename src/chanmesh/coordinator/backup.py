"""The backup format of the registry, which is the same for SQLite and etcd."""

import asyncio
import contextlib
import gzip
import io
import time
import zlib
from pathlib import Path

import msgspec
from msgspec.structs import replace

from chanmesh.coordinator.leadership.administration import Administration
from chanmesh.coordinator.leadership.band_plans import BandPlanRecord
from chanmesh.coordinator.leadership.membership import Member, Membership
from chanmesh.coordinator.leadership.rotation import Rotation
from chanmesh.coordinator.leadership.schedule import Schedule
from chanmesh.coordinator.leadership.tables import (
    INVITATION_TABLE,
    MEMBER_TABLE,
    REVOCATION_TABLE,
    apply_writes,
    select_core_rows,
)
from chanmesh.coordinator.registry.interface import FORMAT_VERSION, Registry
from chanmesh.core.leader import Leader, StartKind, TermStart, mark_restored
from chanmesh.core.leader.archive import has_last_record, merge_archives
from chanmesh.core.leader.rows import CORE_PREFIX
from chanmesh.errors import ChanmeshError, ConflictError, InputError
from chanmesh.files import (
    create_temporary_file,
    find_unused_path,
    publish_file,
    resolve_output_path,
    sync_path,
)
from chanmesh.migration.registry import convert_registry, read_stored_epoch
from chanmesh.net.pki import Authority, parse_cooperative_id

_RESTORE_ADDRESS = "restore.invalid:1"
"""Published as the leader's address during a restore. The name is reserved and never resolves."""
_ROTATION_KEY = "rotation/latest"
_LOAD_ERRORS = (ChanmeshError, msgspec.DecodeError, LookupError, ValueError, TypeError, zlib.error)
_SIGNATURE = b"\x84\xaeformat_version"
"""The start of a decompressed backup, so that another large archive is refused without reading it."""


class Backup(msgspec.Struct, frozen=True):
    format_version: int
    authority_hash: bytes
    created_at: float
    rows: dict[str, bytes]

    def list_operators(self) -> set[str]:
        """Return the members and the revoked names. An intact registry never loses one."""
        keys = (key.partition("/") for key in self.rows)
        return {name for table, _, name in keys if table in (MEMBER_TABLE, REVOCATION_TABLE)}


def encode_backup(rows: dict[str, bytes], authority: Authority) -> bytes:
    backup = Backup(FORMAT_VERSION, authority.cooperative_id, time.time(), rows)
    return gzip.compress(msgspec.msgpack.encode(backup), compresslevel=1)


def write_backup(path: Path, content: bytes) -> Path | None:
    """Write the encoded backup `content`. An existing file must be a backup that `content` supersedes.

    If only that file has some records of epochs, it is kept, and its new path is returned.
    """
    path, kept_path = resolve_output_path(path), None
    backup = _decode_backup(io.BytesIO(content), "the coordinator's reply")
    try:
        rows = _convert_rows(backup.rows)
        _load_rows({key: row for key, row in rows.items() if key != _ROTATION_KEY}, Authority.create())
        _find_rotation_progress(rows)
    except _LOAD_ERRORS as error:
        raise ChanmeshError(f"no backup was written, because the registry is damaged: {error}") from error
    if path.exists() and path.stat().st_size:
        advice = "delete it or choose another path"
        try:
            existing = _decode_backup(path, str(path))
        except InputError as error:
            raise InputError(f"{path} exists and is not a backup of a registry; {advice}") from error
        if existing.authority_hash != backup.authority_hash:
            raise InputError(f"{path} is a backup of another cooperative; {advice}")
        if missing := existing.list_operators() - backup.list_operators():
            raise InputError(
                f"{path} holds operators that the running registry has lost ({len(missing)}, such as "
                f"{min(missing)!r}); restore it, {advice}"
            )
        if later := _find_later_data(existing, rows):
            raise InputError(f"{path} holds {later} that the running registry has lost; restore it, {advice}")
        with contextlib.suppress(*_LOAD_ERRORS):
            if not has_last_record(select_core_rows(rows), select_core_rows(existing.rows)):
                kept_path = find_unused_path(path)
    with create_temporary_file(path.parent) as temporary_path:
        temporary_path.write_bytes(content)
        if kept_path is not None:
            sync_path(temporary_path)
            path.replace(kept_path)
        publish_file(temporary_path, path)
    return kept_path


def _find_rotation_progress(rows: dict[str, bytes]) -> tuple[int, int]:
    return (
        msgspec.msgpack.decode(rows[_ROTATION_KEY], type=Rotation).progress
        if _ROTATION_KEY in rows
        else (0, 0)
    )


def _find_later_data(existing: Backup, rows: dict[str, bytes]) -> str:
    """Name something that is later in `existing` than in `rows`, or return ""."""
    try:
        earlier = _convert_rows(existing.rows)
        versions = [
            {
                "an epoch": read_stored_epoch(select_core_rows(each)),
                "a band plan": BandPlanRecord(each, {}, 0.0).latest.version,
                "settings": Schedule(each, {}, 0.0).build_copy().version,
                "a rotation": _find_rotation_progress(each),
            }
            for each in (earlier, rows)
        ]
        old, new = (Membership(each, {}) for each in (earlier, rows))
    except _LOAD_ERRORS:
        return ""  # No restore could use it.
    lowest = {name: member.generation for name, member in new.members.items()}
    for name in sorted({*old.members, *old.revocations}):
        known = old.members[name].generation if name in old.members else old.revocations[name]
        if known > max(lowest.get(name, 0), new.revocations.get(name, 0)):
            return f"a key or a revocation of {name!r}"
    return next((name for name, version in versions[0].items() if (version,) > (versions[1][name],)), "")


def _decode_backup(source: Path | io.BytesIO, name: str) -> Backup:
    try:
        with gzip.open(source) as file:
            if file.read(len(_SIGNATURE)) != _SIGNATURE:
                raise msgspec.DecodeError("the file has another format")
            backup = msgspec.msgpack.decode(_SIGNATURE + file.read(), type=Backup)
    except (OSError, EOFError, zlib.error, msgspec.DecodeError) as error:
        raise InputError(f"{name}: not a complete registry backup: {error}") from error
    if backup.format_version != FORMAT_VERSION:
        raise InputError(f"{name}: format version is {backup.format_version}, expected {FORMAT_VERSION}")
    return backup


def read_backup(path: Path, authority: Authority) -> Backup:
    """Return the verified backup in the present format, with the rotations that `authority` has had since."""
    backup = _decode_backup(path, str(path))
    if backup.authority_hash != authority.cooperative_id:
        raise InputError(f"{path}: the backup belongs to another cooperative")
    try:
        backup = replace(backup, rows=_convert_rows(backup.rows))
        administration = _load_rows(backup.rows, authority)
    except _LOAD_ERRORS as error:
        raise InputError(f"{path}: this release cannot load the backup: {error}") from error
    rows: dict[str, object] = {_ROTATION_KEY: administration.rotation.latest}
    if administration.rotation.unrecorded_retirements:
        rows |= {f"{MEMBER_TABLE}/{name}": row for name, row in administration.membership.members.items()}
    return replace(backup, rows=backup.rows | {key: msgspec.msgpack.encode(row) for key, row in rows.items()})


def _convert_rows(rows: dict[str, bytes]) -> dict[str, bytes]:
    return dict(apply_writes(rows, convert_registry(rows)))


def _load_rows(rows: dict[str, bytes], authority: Authority) -> Administration:
    """Load `rows` as a leader does, without writing anything."""
    start = TermStart(
        kind=StartKind.COLD,
        minimum_epoch=0,
        seen_epoch=0,
        removals={},
        saved_revisions={},
        list_member_names=tuple,
    )
    Leader(select_core_rows(rows), 0.0, start)
    return Administration(rows, {}, authority)


def _is_renewal(member: Member, earlier: Member) -> bool:
    new, old = ((each.issuer_number, each.expires_at or 0) for each in (member, earlier))
    return member.generation == earlier.generation and new > old


def _select_newer_rows(backup: Backup, replaced: dict[str, bytes]) -> dict[str, bytes | None]:
    """Return the writes that keep the later members, rotation, settings and epoch records of `replaced`."""
    writes: dict[str, bytes | None] = {}
    try:
        rotation = msgspec.msgpack.decode(replaced[_ROTATION_KEY], type=Rotation)
        if parse_cooperative_id(rotation.certificate_pem) != backup.authority_hash:
            return {}
        newer = Membership(_convert_rows(replaced), {})
    except _LOAD_ERRORS:
        return {}  # It is empty or damaged.
    restored_row = backup.rows.get(_ROTATION_KEY)
    if not restored_row or rotation.progress > msgspec.msgpack.decode(restored_row, type=Rotation).progress:
        writes[_ROTATION_KEY] = replaced[_ROTATION_KEY]
    membership = Membership(backup.rows, writes)
    for name, member in newer.members.items():
        restored = membership.members.get(name)
        lowest = restored.generation + 1 if restored else membership.revocations.get(name, 0)
        if member.generation >= lowest or (restored and _is_renewal(member, restored)):
            membership.members[name] = member
    membership.merge_revocations(newer.revocations, newer.removals)
    with contextlib.suppress(*_LOAD_ERRORS):
        schedule, now = Schedule(replaced, {}, 0.0), time.time()
        epochs = [read_stored_epoch(select_core_rows(each)) for each in (backup.rows, replaced)]
        schedule.assign_missing_version(is_from_backup=epochs[1] < epochs[0])
        Schedule(backup.rows, writes, now).merge_copy(schedule.build_copy(), now)
        BandPlanRecord(backup.rows, writes, 0.0).merge_copy(BandPlanRecord(replaced, {}, 0.0).latest)
    with contextlib.suppress(*_LOAD_ERRORS):
        records = merge_archives(select_core_rows(backup.rows), select_core_rows(replaced))
        writes |= {CORE_PREFIX + key: row for key, row in records.items()}
    return writes


async def restore_backup(backup: Backup, registry: Registry) -> None:
    """Replace the registry's rows in one commit. No replica may be running.

    Invitations are dropped, because a token may have been used or withdrawn since the backup.
    """
    lease = await registry.elect_leader(_RESTORE_ADDRESS)
    if isinstance(lease, str):
        raise ConflictError(f"the replica at {lease} is leading; stop every replica before a restore")
    renewal = asyncio.create_task(lease.keep_alive())
    try:
        replaced = await lease.read_rows()
        writes: dict[str, bytes | None] = dict.fromkeys(replaced)
        writes |= {key: row for key, row in backup.rows.items() if not key.startswith(f"{INVITATION_TABLE}/")}
        Schedule(backup.rows, writes, time.time()).assign_missing_version(is_from_backup=True)
        writes |= _select_newer_rows(backup, replaced)
        writes |= {CORE_PREFIX + key: row for key, row in mark_restored({}).items()}
        await lease.commit(writes)
    finally:
        renewal.cancel()
        await asyncio.gather(renewal, return_exceptions=True)
        await lease.release()
