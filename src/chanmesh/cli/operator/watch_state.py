"""What `watch` has told its command, and the file that records it."""

from pathlib import Path

import msgspec

from chanmesh.errors import ChanmeshError, InputError
from chanmesh.files import write_private_file
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.result import Result


class WatchState(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The last change of the channels, their frequencies or their enforcement that was delivered."""

    operator: str
    epoch: int
    assignment: dict[str, int]
    is_enforced: bool = True
    """Every saved constraint on the operator's cells holds for `assignment`."""
    unenforced: tuple[str, ...] = ()
    """Those that are known not to. "operator/*" stands for any constraint with that neighbour."""
    is_latest: bool = True
    """False after a replay, and from the start of a run until its success. The command is then owed a run."""
    frequencies_hz: dict[str, int] | None = None
    undelivered: Result | None = None
    """A later result, whose run has started and has not succeeded."""
    is_removed: bool = False
    """The operator was out of force, so the changes before that are not replayed."""
    undelivered_removal: str | None = None
    """The reason of a `revoked` run that has started and has not succeeded."""
    is_replay: bool = False
    """The agent had a later change than `epoch`."""
    band_plan: BandPlan | None = None
    """The plan of the last run that started with one."""
    is_plan_unknown: bool = False
    """The state is from a release before 0.6.0, which recorded no `band_plan`."""

    def is_outdated_by(self, new: "WatchState") -> bool:
        """Return whether the command has to run for `new`. Removing the band plan changes no frequency."""
        return (
            self.assignment != new.assignment
            or (self.is_enforced, self.unenforced) != (new.is_enforced, new.unenforced)
            or new.frequencies_hz not in (None, self.frequencies_hz)
            or (new.is_latest and not self.is_latest)
            or self.undelivered is not None
            or self.undelivered_removal is not None
        )


def compute_frequencies(assignment: dict[str, int], plan: BandPlan | None) -> dict[str, int] | None:
    if plan is None:
        return None
    return {cell: plan.get_frequency(channel) for cell, channel in assignment.items()}


def build_state(result: Result, plan: BandPlan | None) -> WatchState:
    assignment = result.channels or {}
    return WatchState(
        result.operator,
        result.epoch,
        assignment,
        is_enforced=result.status == "solved",
        unenforced=(*result.unbound, *result.excluded, *(f"{peer}/*" for peer in result.unverified)),
        is_latest=result.latest_epoch is None,
        frequencies_hz=compute_frequencies(assignment, plan),
        is_replay=result.latest_epoch is not None,
        band_plan=plan,
    )


def load_state(path: Path, operator: str) -> WatchState | None:
    try:
        state = msgspec.json.decode(content := path.read_bytes(), type=WatchState)
        if state.assignment and "band_plan" not in msgspec.json.decode(content):
            state = msgspec.structs.replace(state, is_plan_unknown=True)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError, UnicodeError) as error:
        raise InputError(f"{path} is not a readable state file of `chanmesh watch`: {error}") from None
    if state.operator != operator:
        raise InputError(f"{path} is the state of the operator {state.operator!r}, not of {operator!r}")
    return state


def save_state(path: Path, state: WatchState) -> None:
    try:
        write_private_file(path, msgspec.json.encode(state) + b"\n")
    except OSError as error:
        raise ChanmeshError(f"{path}: cannot write the file: {error.strerror}") from None
