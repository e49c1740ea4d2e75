"""The bodies of the requests and replies with which radios get their instructions and confirm them."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from chanmesh import limits
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.clearance import CellStatus, ClearanceMode, Run, RunOutcome
from chanmesh.model.plan_schedule import Withdrawal
from chanmesh.model.result import Result

LEASE_TIMEOUT_S = 5.0
"""A watcher keeps its lease during a request for instructions, and for this long afterwards."""

MAX_WITNESSED_SEQUENCE = 10**15
"""No run gets a higher sequence from a watcher. A store derives one from its clock, in milliseconds."""

Counter = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Channel = Annotated[int, Meta(ge=0, le=limits.MAX_CHANNEL)]
WatcherId = Annotated[str, Meta(min_length=1, max_length=limits.MAX_NAME_LENGTH)]
WatcherKind = Literal["confirming", "notifying"]


class RadioStatus(Struct, frozen=True):
    """Each cell's target, confirmed channel and state."""

    mode: ClearanceMode
    epoch: int
    """The epoch that has the targets. It may not be the latest."""
    sequence: int
    """The number of the last run."""
    cells: dict[str, CellStatus]
    time_zone: str
    """The offset from UTC that the agent gives a window without a time zone."""
    watcher: WatcherKind | None = None
    """The kind of the watcher that gets the runs, if one is connected."""
    outside_band_plan: tuple[str, ...] = ()
    """The cells whose targets the band plan has withdrawn. None of them may transmit."""
    withdrawals: tuple[Withdrawal, ...] = ()
    """The withdrawals of channels that are announced, have a pending deadline, or have left cells behind."""


class RunReport(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The hook for `cells` of run `sequence` has ended."""

    sequence: Counter
    outcome: RunOutcome
    cells: tuple[str, ...]
    is_stored: bool = True
    """As in `Run`."""


class RunningHook(Struct, frozen=True, forbid_unknown_fields=True):
    sequence: Counter
    channels: dict[str, Channel | None]


class HookStatus(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """What `watch --exec --confirm` is executing, and what it has executed that the store may lack."""

    free_slot_count: Annotated[int, Meta(ge=0)]
    """The number of hooks that can start now."""
    is_per_cell: bool = False
    """Each group of a run takes a slot. Otherwise the whole run takes one."""
    running: tuple[RunningHook, ...] = ()
    """Their cells get no run."""
    reports: tuple[RunReport, ...] = ()
    """Repeated until a reply has `is_stored`."""
    untold_cells: tuple[str, ...] | None = ()
    """The cells that the hook must be told even if they are on their targets. None stands for all."""
    told_channels: dict[str, Channel] = {}
    """The last channel that each cell was told. They can make the agent stop or omit a cell, and no more."""
    unstored_stops: dict[str, bool] = {}
    """The cells of the runs without `is_stored`, each with whether its hook has succeeded."""
    last_unstored_sequence: Counter = 0


class InstructionRequest(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    watcher: WatcherId | None = None
    """Identifies a program that polls continuously. Without it, a person is told, and confirms later."""
    is_confirming: bool = False
    """The watcher confirms the runs that succeed. Only one such watcher can be connected."""
    is_paused: bool = False
    """The watcher keeps its lease, and gets no run."""
    running: tuple[Counter, ...] = ()
    """The sequences of the runs that the watcher has received and not finished."""
    last_sequence: Counter = 0
    """The highest sequence that the watcher has seen. If the store lacks it, every cell becomes `unknown`."""
    version: str | None = None
    """`Instructions.version` of the previous reply. The request then waits for a run or another version."""
    takes_stops: bool = False
    """With `is_paused`: the watcher still gets the runs that switch cells off at a deadline."""
    is_notifier: bool = False
    """The watcher takes no run, leaves the mode as it is, and gets `Instructions.notices`."""
    hooks: HookStatus | None = None
    """With `is_confirming`. Without it, a run has every due cell, and is always stored."""


class HookQueue(Struct, frozen=True, omit_defaults=True):
    """The agent's answer to a `HookStatus`."""

    untold_cells: tuple[str, ...] | None = ()
    """The rest of `HookStatus.untold_cells`."""
    has_waiting_run: bool = False
    """A cell that has not failed is due, and lacks only a free slot."""
    waiting_stops: tuple[str, ...] = ()
    """The cells whose stop has not failed, and waits for a free slot or for their own hook."""
    recorded_cells: tuple[str, ...] = ()
    """The store accounts for these, so they are deleted from `told_channels` and `unstored_stops`."""


class Instructions(Struct, frozen=True):
    status: RadioStatus
    version: str
    """Changes with the cells' channels and states, and with the band plan."""
    run: Run | None = None
    """Delivered only once. The agent clears the cells of a lost run again."""
    result: Result | None = None
    """The result of `status.epoch`, unless the store lacks it."""
    band_plan: BandPlan | None = None
    is_stored: bool = True
    """False if the disk is full or hung. The reply then has no start, and acknowledges nothing."""
    removal_reason: str | None = None
    """Why the operator is out of force, if it is. Every cell must then go off."""
    kept_channels: dict[str, int] = {}
    """With `hooks` or `is_notifier`: the confirmed channel of each cell that may stay on it."""
    queue: HookQueue = HookQueue()
    notices: tuple[dict[str, tuple[int | None, int | None]], ...] = ()
    """The changes that are cleared, or that a run has made, in groups. Each is as in `Run.changes`."""


class Confirmation(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A statement of what is on the air. It has exactly one of `channels`, `epoch` and `sequence`."""

    channels: dict[str, Channel | None] | None = None
    """Cell to the channel that is on the air, whether or not it was cleared. None is off."""
    epoch: Counter | None = None
    """Every cell is on its channel of this epoch, and a cell that the epoch lacks is off."""
    sequence: Counter | None = None
    """The run that has ended with `outcome`."""
    outcome: RunOutcome = "done"
    cells: tuple[str, ...] | None = None
    """With `sequence`: the cells that have this outcome. None is all cells of the run."""


class ForcedClearance(Struct, frozen=True, forbid_unknown_fields=True):
    cell: str
    force: bool
    """Must be true, because the cell may start into a conflict."""
    target: int | None = None
    """The request is refused unless this is still the cell's target."""


class ModeChange(Struct, frozen=True, forbid_unknown_fields=True):
    mode: Literal["manual"]
    """A request for instructions selects the mode `per_cell`."""


class WatcherRelease(Struct, frozen=True, forbid_unknown_fields=True):
    watcher: WatcherId
