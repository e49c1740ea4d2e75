"""The entries of one operator that a proof uses. The proof holds on every revision that contains them."""

from collections.abc import Iterable

from msgspec import Struct
from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.core.consent.binding import list_enforced
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.document import Cell, split_reference
from chanmesh.model.explanation import Explanation, NeighbourConstraint
from chanmesh.model.rules import Rule
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.peer import UsedConstraint


def list_usable_constraints(own: Declaration, peer: Declaration) -> list[UsedConstraint]:
    declared = {True: dict(own.constraints), False: dict(peer.constraints)}
    return [
        UsedConstraint(bound.name, bound.is_own, declared[bound.is_own][bound.name], bound.constraint)
        for bound in list_enforced(own, peer)
    ]


def are_usable(constraints: list[UsedConstraint], own: Declaration, peer: Declaration) -> bool:
    return set(list_usable_constraints(own, peer)).issuperset(constraints)


def _get_own_cell(used: UsedConstraint) -> str:
    return used.bound.cells[0] if used.is_own else split_reference(used.bound.cells[1])[1]


class UnsatCore(Struct, array_like=True):
    """Both ends of a used constraint hold it, so each operator has to watch only its own revisions."""

    cells: dict[str, Cell] = {}
    rules: dict[str, Rule] = {}
    constraints: dict[str, list[UsedConstraint]] = {}
    """The constraints that the proof used, by neighbour."""
    declarations: dict[str, Declaration] = {}
    """The neighbours' ends in the refuted attempt, at least for the keys of `constraints`."""
    free_peers: tuple[str, ...] = ()
    """The neighbours whose constraints any step may use without naming them (`attempt/free_cells.py`)."""

    def copy(self) -> "UnsatCore":
        constraints = {peer: used.copy() for peer, used in self.constraints.items()}
        declarations = dict(self.declarations)
        return UnsatCore(dict(self.cells), dict(self.rules), constraints, declarations, self.free_peers)

    def add_cells(self, names: Iterable[str], index: DeclarationIndex) -> None:
        self.cells |= {name: index.document.cells[name] for name in sorted(names)}

    def add_constraint(self, peer: str, used: UsedConstraint, index: DeclarationIndex) -> bool:
        """Return False if `used` was there already."""
        known = self.constraints.setdefault(peer, [])
        if used in known:
            return False
        known.append(used)
        cell = _get_own_cell(used)
        if cell in index.document.cells:  # A `RecordedIndex` has no lists, and no step used one.
            self.cells[cell] = index.document.cells[cell]
        return True

    def is_contained_in(self, index: DeclarationIndex) -> bool:
        """Return whether the revision of `index` has every entry, with no further channel on any cell."""
        document = index.document
        for name, cell in self.cells.items():
            if name not in document.cells or not set(cell.domain).issuperset(document.cells[name].domain):
                return False
        for peer, used in self.constraints.items():
            own = index.get_declaration(peer)
            if not are_usable(used, own, self.declarations[peer]):
                return False
            # Either unobserved cell enforces a constraint. If each end relied on the other's, none might be.
            for name in map(_get_own_cell, used) if own.observed else ():
                if name in own.observed and name in self.cells and self.cells[name].observed is None:
                    return False
        return self.rules.items() <= document.rules.items()


def build_explanation(operator: str, epoch: int, revision: int, cores: list[UnsatCore]) -> Explanation:
    """Merge `cores` into one explanation. Among entries with one name, the last core's is shown."""
    rows = (item for core in cores for item in core.constraints.items())
    used = {(peer, each.name, each.is_own): each for peer, row in rows for each in row}
    constraints = [(key[0], used[key]) for key in sorted(used)]
    return Explanation(
        operator,
        epoch,
        revision,
        is_complete=True,
        cells=dict(sorted({name: cell for core in cores for name, cell in core.cells.items()}.items())),
        rules=dict(sorted({name: rule for core in cores for name, rule in core.rules.items()}.items())),
        constraints={each.name: each.bound for _, each in constraints if each.is_own},
        neighbour_constraints=tuple(
            NeighbourConstraint(peer, each.name, each.bound) for peer, each in constraints if not each.is_own
        ),
        neighbours=tuple(dict.fromkeys(peer for peer, _ in constraints)),
    )


def explain_contradictions(
    operator: str, epoch: int, revision: int, cores: list[tuple[UnsatCore, bool]]
) -> Explanation:
    """`cores` has each core with whether its proof is against the own saved revision."""
    parts = (
        replace(build_explanation(operator, epoch, revision, [core]), is_own=is_own) for core, is_own in cores
    )
    distinct = sorted({encode(each): each for each in parts}.values(), key=lambda each: not each.is_own)
    return replace(
        build_explanation(operator, epoch, revision, [core for core, _ in cores]),
        is_own=any(each.is_own for each in distinct),
        contradictions=tuple(distinct) if len(distinct) > 1 else (),
    )
