"""What the conversions of a store and of a registry share."""

from typing import Any

from msgspec.msgpack import decode

from chanmesh.errors import ChanmeshError

REMOVED_ATTEMPT_KINDS = (2, 4)
"""The values of `AttemptKind` that format 2 had for a rebuild and for a first solve."""


def convert_attempt_id(fields: list[Any]) -> list[Any]:
    """Release 0.4.0 stored a flag in place of `yield_count`."""
    return [*fields[:5], *map(int, fields[5:6])]


def read_format_version(header: bytes, latest_version: int, noun: str) -> int:
    """Return the format of the `noun` with the row `header`. Raise if it exceeds `latest_version`."""
    version: int = fields["format_version"] if isinstance(fields := decode(header), dict) else 1
    if version > latest_version:
        raise ChanmeshError(f"the {noun} has format {version}; this release reads up to {latest_version}")
    return version
