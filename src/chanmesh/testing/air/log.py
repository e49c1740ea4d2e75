"""What the radios were told and did, and the epochs of that time: the only input of the checks."""

from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Struct

from chanmesh.checkers.problem import JsonObject

Cell = tuple[str, str]
"""(operator, name)."""


class AirEpoch(NamedTuple):
    number: int
    time: float
    """When it was decided, or earlier."""
    documents: dict[str, JsonObject]
    """Each operator's document in force."""
    targets: dict[Cell, int]
    deferred: frozenset[tuple[str, str]] = frozenset()
    """(operator, peer) for each link that the revision in force of `operator` defers."""
    completed: dict[str, JsonObject] = {}  # noqa: RUF012
    """The document of each such operator, with its entries towards the deferred peers."""


class Order(Struct, frozen=True, tag="order", gc=False):
    """An agent told a hook or a person to put cells on channels. None is off."""

    time: float
    operator: str
    mode: str
    epoch: int
    channels: dict[str, int | None]
    closed_cells: frozenset[str] = frozenset()
    """The cells whose window was closed from the request until the reply."""


class Tuning(Struct, frozen=True, tag="tuning", gc=False):
    """A radio changed its channel."""

    time: float
    cell: Cell
    channel: int | None
    epoch: int
    """The epoch that the channel was taken from. 0 for a cell's `current`."""
    is_cleared: bool
    """The agent said that the cell may transmit."""
    is_repeated: bool = False
    """A hook took the channel from the `transmit` of an event whose `changes` lacks the cell."""


class Completion(Struct, frozen=True, tag="completion", gc=False):
    """The radios of `cells` followed an order of `epoch`, and nothing failed."""

    time: float
    operator: str
    cells: tuple[str, ...]
    epoch: int


class Confirmation(Struct, frozen=True, tag="confirmation", gc=False):
    """The agent, which had applied `epoch`, acknowledged that `cell` was on `channel`."""

    time: float
    cell: Cell
    channel: int | None
    epoch: int


Event = Order | Tuning | Completion | Confirmation


@dataclass(slots=True)
class AirLog:
    epochs: list[AirEpoch] = field(default_factory=list)
    """The epochs, in order of their numbers."""
    events: list[Event] = field(default_factory=list)
    """The events, in order of time."""
    statements: list[Confirmation] = field(default_factory=list)
    """Each confirmation at the time of its request. A crash can undo one before its reply."""
    losses: list[tuple[float, str]] = field(default_factory=list)
    """(time, operator) for each store that was lost or went back, and each revocation."""
    saves: dict[str, list[tuple[float, JsonObject]]] = field(default_factory=dict)
    """(time, document) of each operator's saves, in order. They may not be in force."""
    has_save_times: bool = False
    """Each time in `saves` is that at which the agent took the save, and not that of its request."""
    frozen_operators: set[str] = field(default_factory=set)
    """The operators that have lost a store, and whose agents give no channels for the last epoch."""
    withdrawn_channels: frozenset[int] = frozenset()
    """The channels that the last band plan lacks."""
    band_plans: list[tuple[float, frozenset[int]]] = field(default_factory=list)
    """The time of each publication, with the channels that it lacks."""
    expirations: list[tuple[float, frozenset[int]]] = field(default_factory=list)
    """From each time on: the channels whose deadline has passed."""
    excluded_from: dict[str, float] = field(default_factory=dict)
    """For each operator whose store went back in a way that no process can detect: the time of that fault."""
    is_fault_free: bool = False
    """No radio has failed, and no agent has restarted."""
    is_settled: bool = False
    """All radios and agents have worked for long enough, and the last epoch is the latest."""
