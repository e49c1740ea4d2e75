"""Copies of the band plan. A member's serves while it is offline, and a replica's outlives the registry."""

import functools
import logging
from pathlib import Path

import msgspec

from chanmesh.errors import ChanmeshError
from chanmesh.files import write_private_file
from chanmesh.model.band_plan import BandPlan

BAND_PLAN_FILE = "band-plan.json"

logger = logging.getLogger(__name__)


class VersionedBandPlan(msgspec.Struct, frozen=True):
    version: int = 0
    """The time of publication in microseconds, so that an old or empty registry replaces no later plan."""
    plan: BandPlan | None = None
    """None if the cooperative has published no plan, or has removed it."""
    removed_plan: BandPlan | None = None
    """After a removal: the last plan, whose unit and origin the saved channels still have."""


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


class ReplicaBandPlan:
    """The newest plan that a replica has seen. A file error is logged, as the registry has the plan too."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._is_unsaved = False
        self.latest = VersionedBandPlan()
        try:
            self.latest = _decode_file(path.read_bytes())
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError) as error:
            logger.error("cannot load the copy of the band plan", extra={"error": str(error)})

    def save_if_newer(self, published: VersionedBandPlan) -> None:
        if published.version > self.latest.version:
            self.latest, self._is_unsaved = published, True
            if (error := self.save_changes()) is not None:
                logger.error("cannot save the copy of the band plan", extra={"error": str(error)})

    def save_changes(self) -> OSError | None:
        """Return the error of a failed write, which the next call repeats."""
        if self._is_unsaved:
            try:
                write_private_file(self._path, msgspec.json.encode(self.latest) + b"\n")
            except OSError as error:
                return error
            self._is_unsaved = False
        return None
