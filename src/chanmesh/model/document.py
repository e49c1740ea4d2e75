"""The operator document. Instances are immutable by convention, so revisions share unchanged entries."""

from msgspec import Struct

from chanmesh.model.rules import Constraint, Rule
from chanmesh.model.window import parse_window

CLOSED_WINDOW_COST_FACTOR = 100


class Cell(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    channels: tuple[int, ...]
    shared_with: tuple[str, ...] = ()
    """Standing consent: every constraint of these operators on this cell binds."""
    current: int | None = None
    """The channel on the air. A cell without a committed channel starts from it."""
    locked: int | None = None
    """The only channel that the cell may take."""
    retune_cost: int = 1
    """The weight of retuning this cell, relative to the operator's other cells."""
    preferred: tuple[int, ...] = ()
    """The channels to try first when the cell has to move."""
    window: str | None = None
    """The daily range of time in which the cell may be retuned, in the notation of `model.window`."""
    observed: int | None = None
    """The channel that the cell stays on in the observation mode. Only the agent sets it."""

    @property
    def domain(self) -> tuple[int, ...]:
        return self.channels if self.locked is None else (self.locked,)

    def compute_retune_cost(self, wall_time: float) -> int:
        """A cell whose window is closed at `wall_time` moves last."""
        is_open = self.window is None or parse_window(self.window).is_open(wall_time)
        return self.retune_cost * (1 if is_open else CLOSED_WINDOW_COST_FACTOR)


class Document(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    operator: str
    cells: dict[str, Cell]
    rules: dict[str, Rule] = {}
    constraints: dict[str, Constraint] = {}
    accepted: dict[str, Constraint] = {}
    """The terms on which the neighbour's constraint "operator/name" may bind, with the own cell first."""
    declined: dict[str, Constraint] = {}
    """The refused terms, in the same form. They share no cell."""


def split_reference(reference: str) -> tuple[str, str]:
    """Split "operator/cell" into its two names."""
    operator, _, cell = reference.partition("/")
    return operator, cell
