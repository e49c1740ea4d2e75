"""One operator's private part in a refutation."""

from msgspec import Struct

from chanmesh.model.document import Cell
from chanmesh.model.rules import Constraint, Rule


class NeighbourConstraint(Struct, frozen=True):
    """A constraint that `operator` declares. Its cells are (that operator's cell, "this operator/cell")."""

    operator: str
    name: str
    constraint: Constraint


class Explanation(Struct, frozen=True):
    """The entries that the derivation of `epoch` used at this operator. All are empty if it took no part."""

    operator: str
    epoch: int
    """The unsatisfiable epoch."""
    revision: int
    """The revision that the entries are from."""
    is_complete: bool
    """False until the trace of the derivation has reached every participant: entries may be missing."""
    cells: dict[str, Cell] = {}
    rules: dict[str, Rule] = {}
    constraints: dict[str, Constraint] = {}
    neighbour_constraints: tuple[NeighbourConstraint, ...] = ()
    neighbours: tuple[str, ...] = ()
    """The operators to call: those that share a constraint or a nogood of the derivation with this one."""
    is_own: bool = False
    """A contradiction among these entries refutes this operator's own saved revision."""
    contradictions: "tuple[Explanation, ...]" = ()
    """If the entries are from several contradictions: each of those by itself, the own ones first."""

    @property
    def has_entries(self) -> bool:
        return any((self.cells, self.rules, self.constraints, self.neighbour_constraints, self.neighbours))
