"""Reads the separate files in which a replica of 0.6.0 or earlier kept its copies."""

import logging
from pathlib import Path

import msgspec
from msgspec import Raw

from chanmesh.errors import InputError
from chanmesh.wire.control import Revision

logger = logging.getLogger(__name__)

_OLD_FILES = (
    "last-epoch",
    "revocations.json",
    "membership.json",
    "revisions.json",
    "last-band-plan.json",
    "policy.json",
    "highest-level",
)

JsonRows = list[tuple[str, bytes]]


class _MembershipFile(msgspec.Struct):
    removals: dict[str, Raw] = {}
    member_names: list[str] = []


def _read_file(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""


def _split_object(content: bytes) -> JsonRows:
    rows = msgspec.json.decode(content or b"{}", type=dict[str, Raw])
    return [(key, bytes(row)) for key, row in rows.items()]


def read_old_files(directory: Path) -> dict[str, JsonRows]:
    """Return the keys and JSON values for each table of the replica's state."""
    try:
        content = _read_file(directory / "membership.json")
        membership = msgspec.json.decode(content or b"{}", type=_MembershipFile)
        generations = _split_object(_read_file(directory / "revocations.json"))
        band_plan = _read_file(directory / "last-band-plan.json")
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{directory}: cannot read the replica's copies: {error}") from error
    revoked = dict(generations)
    tables = {
        "generation": generations,
        "removal": [(name, bytes(row)) for name, row in membership.removals.items() if name in revoked],
        "member": [(name, b"true") for name in membership.member_names],
        "band-plan": [("latest", band_plan)] if band_plan else [],
    }
    try:  # These two files were never synced, so a power loss can have damaged them.
        tables["epoch"] = [
            ("latest", b"%d" % int(each)) for each in _read_file(directory / "last-epoch").split()[:1]
        ]
        content = _read_file(directory / "revisions.json")
        revisions = msgspec.json.decode(content or b"{}", type=dict[str, tuple[Revision, int]])
        tables["revision"] = [(name, msgspec.json.encode(row)) for name, row in revisions.items()]
    except (OSError, ValueError, msgspec.DecodeError) as error:
        logger.error("cannot read the last epoch or the revision numbers", extra={"error": str(error)})
    return tables


def delete_old_files(directory: Path) -> None:
    """Call it once their content is durable in the replica's state."""
    for name in _OLD_FILES:
        (directory / name).unlink(missing_ok=True)
