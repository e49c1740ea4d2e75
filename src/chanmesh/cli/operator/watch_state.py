"""What `watch` has delivered, and the file that records it."""

from pathlib import Path

import msgspec

from chanmesh.errors import ChanmeshError, InputError
from chanmesh.files import write_private_file
from chanmesh.migration.watch_state import convert_watch_state
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.result import Result


class WatchState(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The channels, frequencies and enforcement that were last delivered."""

    operator: str
    epoch: int
    assignment: dict[str, int]
    is_enforced: bool = True
    """Every saved constraint on the operator's cells binds."""
    unenforced: tuple[str, ...] = ()
    """The constraints that are known not to bind. "operator/*" stands for any with that neighbour."""
    is_latest: bool = True
    """False after a replay, and until the command has succeeded once. A delivery is then due."""
    frequencies_hz: dict[str, int] | None = None
    is_removed: bool = False
    """The operator was out of force, so the changes before that are not replayed."""
    sequence: int = 0
    """The agent's last run that the command was given. A store with a lower one has been rolled back."""
    attempted: dict[str, int] = {}
    """The channels of a delivery that the agent does not track, from its start until its success."""
    undelivered_removal: str | None = None
    """The reason of a `revoked` delivery, from its start until its success."""
    stopped_cells: tuple[str, ...] = ()
    """The cells that a `revoked` delivery has switched off, until the agent has been told."""
    reason: str | None = None
    """Why the last delivery was `unconfirmed` or `revoked`."""
    is_stale: bool = False
    """The last delivery said that no coordinator had confirmed the channels within --stale-after."""
    confirmed_at: float | None = None
    """With --stale-after: when a coordinator last confirmed the channels, in seconds since 1970."""
    lagging: tuple[str, ...] = ()
    """The cells whose channels in `assignment` are not those of `epoch`."""
    is_unreported: bool = False
    """No run has preceded this file's deliveries, and the agent has yet to be told `assignment`."""

    def is_outdated_by(self, new: "WatchState") -> bool:
        """Return whether a delivery of `new` is due. Removing the band plan changes no frequency."""
        return (
            self.assignment != new.assignment
            or (self.is_enforced, self.unenforced) != (new.is_enforced, new.unenforced)
            or (self.is_stale, self.reason) != (new.is_stale, new.reason)
            or new.frequencies_hz not in (None, self.frequencies_hz)
            or (new.is_latest and not self.is_latest)
        )


def compute_frequencies(assignment: dict[str, int], plan: BandPlan | None) -> dict[str, int] | None:
    if plan is None:
        return None
    return {cell: plan.get_frequency(channel) for cell, channel in assignment.items()}


def list_unenforced(result: Result) -> tuple[str, ...]:
    names = (
        *result.unbound,
        *result.excluded,
        *result.conflicts,
        *(f"{peer}/*" for peer in result.unverified),
    )
    return tuple(dict.fromkeys(names))


def load_state(path: Path, operator: str) -> WatchState | None:
    try:
        state = msgspec.convert(convert_watch_state(msgspec.json.decode(path.read_bytes())), WatchState)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.MsgspecError, UnicodeError) as error:
        raise InputError(f"{path} is not a readable state file of `chanmesh watch`: {error}") from None
    if state.operator != operator:
        raise InputError(f"{path} is the state of the operator {state.operator!r}, not of {operator!r}")
    return state


class StateFile:
    """Holds the state, and writes each new one to `path` unless that is None."""

    def __init__(self, state: WatchState, path: Path | None) -> None:
        self.state = state
        self._path = path

    def save_state(self, state: WatchState) -> None:
        self.state = state
        if self._path is None:
            return
        try:
            write_private_file(self._path, msgspec.json.encode(state) + b"\n")
        except OSError as error:
            raise ChanmeshError(f"{self._path}: cannot write the file: {error.strerror}") from None
