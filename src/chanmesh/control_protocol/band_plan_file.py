"""A member's copy of the band plan, which serves while the member is offline."""

import functools
from pathlib import Path

import msgspec

from chanmesh.errors import ChanmeshError
from chanmesh.files import write_private_file
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.plan_schedule import NO_SCHEDULE, PlanSchedule

BAND_PLAN_FILE = "band-plan.json"


class VersionedBandPlan(msgspec.Struct, frozen=True):
    version: int = 0
    """The time of publication in microseconds, so that an old or empty registry replaces no later plan."""
    plan: BandPlan | None = None
    """None if the cooperative has published no plan, or has removed it."""
    removed_plan: BandPlan | None = None
    """After a removal: the last plan, whose unit and origin the saved channels still have."""
    schedule: PlanSchedule = NO_SCHEDULE


@functools.lru_cache(maxsize=2)
def _decode_file(content: bytes) -> VersionedBandPlan:
    return msgspec.json.decode(content, type=VersionedBandPlan)


def _read_file(directory: Path) -> VersionedBandPlan:
    try:
        return _decode_file((directory / BAND_PLAN_FILE).read_bytes())
    except FileNotFoundError:
        return VersionedBandPlan()


def read_band_plan(directory: Path) -> BandPlan | None:
    return read_versioned_plan(directory).plan


def read_versioned_plan(directory: Path) -> VersionedBandPlan:
    """Return the plan that the operator with the data directory `directory` last received."""
    try:
        return _read_file(directory)
    except (OSError, msgspec.DecodeError) as error:
        raise ChanmeshError(
            f"{directory / BAND_PLAN_FILE}: {error}; delete it and restart the agent to receive it again"
        ) from error


def save_band_plan(directory: Path, published: VersionedBandPlan) -> bool:
    """Write `published` to `directory` if it is newer than the copy there, and return whether it was."""
    try:
        if _read_file(directory).version >= published.version:
            return False
    except msgspec.DecodeError:
        pass
    write_private_file(directory / BAND_PLAN_FILE, msgspec.json.encode(published) + b"\n")
    return True
