"""What an agent tells its operator about the air: each cell's state, and the runs of instructions."""

from typing import Literal

from msgspec import Struct

from chanmesh.model.plan_schedule import Withdrawal

ClearanceMode = Literal["manual", "per_cell"]
"""How the radios learn their channels.

manual: from the cells' states. The operator may use any target, so every target stays claimed.
per_cell: from runs, in which a cell waits only for the cells that an own rule ties to it.
"""
CellState = Literal[
    "on_air", "retune_due", "failed", "waiting", "scheduled", "needs_consent", "off", "unknown"
]
BlockerCause = Literal[
    "channel",
    "no_report",
    "no_link",
    "no_coordinator",
    "consent",
    "no_room",
    "saved_entry",
    "saved_cell",
    "removal",
    "held_removal",
    "own_cell",
    "band_plan",
    "observation",
]
RunOutcome = Literal["done", "failed", "split", "delivered"]
"""failed: the agent clears the cells again after a delay.
split: several groups have failed together, so the agent clears each again at once, in a run of its own.
delivered: a person was told, and confirms later.
"""


class Blocker(Struct, frozen=True, order=True):
    """A cell that another one waits for. It may be an own cell."""

    operator: str
    cell: str
    constraint: str = ""
    """A neighbour's constraint is named "operator/name". Empty for an own cell or an unverified link."""
    cause: BlockerCause = "channel"
    """channel: `cell` may still be on a conflicting channel.
    no_report: `operator` has not said which channels `cell` may be on.
    no_link: the waiting cell is shared with `operator`, and one of the two has deferred their link.
    no_coordinator: no coordinator answers, and `operator` has not shown that their link is unchanged.
    consent: `constraint` is unbound, and the waiting cell has never been on the air.
    no_room: as `consent`, but `operator` has consented, and a refutation holds `constraint` or that consent.
    saved_entry: `constraint` is a saved entry that is not in force, and names the waiting cell, which has
        never been on the air.
    saved_cell: `cell` is the waiting cell itself. An undecided save replaces its target.
    removal: `cell` is the waiting cell itself, which has never been on the air. The saved document lacks it.
    held_removal: `cell` is an own cell near the new cell's target, and its removal is not in force.
    own_cell: both cells must retune in one run, and `cell` is not ready.
    band_plan: `cell` is the waiting cell itself, and the band plan lacks its target.
    observation: `cell` is the waiting cell itself, which would be started or retuned in the observation mode.
    """


class CellStatus(Struct, frozen=True):
    state: CellState
    target: int | None
    """The channel in the applied epoch. None for a removed cell that is not confirmed off."""
    on_air: int | None
    """The last confirmed channel. None if the cell is off, or its state is `unknown`."""
    may_transmit: bool
    """Whether the cell may use `target` now. Outside the mode `manual`, a run must have said so."""
    must_stop: bool = False
    """The cell must go off now: it is removed, breaks a cycle, has missed the deadline of a withdrawal, or
    lacks consent and claims an old channel."""
    waiting_for: tuple[Blocker, ...] = ()
    since: float | None = None
    """When the cell stopped being on its target, in seconds since 1970."""
    opens_at: float | None = None
    """When its closed window opens, in seconds since 1970."""
    claims: tuple[int, ...] = ()
    """Every channel that the cell may be on. Empty if it is off or `unknown`."""
    cleared: tuple[int, ...] = ()
    """The channels that it was cleared for since its last confirmation."""


class RetuningCounts(Struct, frozen=True):
    overdue_count: int
    """The shared cells that still claim an old channel, five minutes after they could first retune."""
    overdue_age_s: float
    """How long the first of them has been overdue, or 0."""
    failed_count: int
    unknown_count: int


class ClearanceStatus(Struct, frozen=True):
    mode: ClearanceMode
    epoch: int
    """The applied epoch, which has the targets."""
    sequence: int
    """The number of the last run."""
    cells: dict[str, CellStatus]
    withdrawals: tuple[Withdrawal, ...] = ()


class Run(Struct, frozen=True):
    """Instructions that are cleared. No cell is in two runs that are in progress."""

    sequence: int
    changes: dict[str, tuple[int | None, int | None]]
    """Cell to (last confirmed channel, channel to use). None is off. The two can be equal."""
    groups: tuple[tuple[str, ...], ...]
    """The cells of `changes`, in sets that the own rules allow to retune independently of each other."""
    epoch: int
    """The epoch that has all channels of `changes`."""
    is_stored: bool = True
    """False for stops that the store cannot record. Its `sequence` is no `last_sequence` then."""
    unchanged: tuple[str, ...] = ()
    """The cells of `changes` that can be on no other channel, so they need not go off first."""
