"""Resolves the names that an audit collected into the entries that the operator reads."""

from collections.abc import Mapping

from msgspec.structs import replace

from chanmesh.core.agent.attempt_rows import Involvement
from chanmesh.core.agent.link.binding import bind_constraints
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.model.explanation import Explanation, NeighbourConstraint
from chanmesh.protocol.declaration import Declaration


def add_involved_entries(
    explanation: Explanation,
    involvement: Involvement,
    index: DeclarationIndex,
    declarations: Mapping[str, Declaration],
) -> Explanation:
    """`index` and the neighbours' `declarations` are those of the refuted attempt."""
    terms = {
        (peer, bound.name, bound.is_own): bound.constraint
        for peer in {peer for peer, _, _ in involvement.constraints} & declarations.keys()
        for bound in bind_constraints(index.get_declaration(peer), declarations[peer])
    }
    # A step of a prior refutation can be checked before a neighbour's deletion of a constraint arrives.
    constraints = sorted(involvement.constraints & terms.keys())
    return replace(
        explanation,
        cells={name: index.document.cells[name] for name in sorted(involvement.cells)},
        rules={name: index.document.rules[name] for name in sorted(involvement.rules)},
        constraints={name: terms[peer, name, True] for peer, name, is_own in constraints if is_own},
        neighbour_constraints=tuple(
            NeighbourConstraint(peer, name, terms[peer, name, False])
            for peer, name, is_own in constraints
            if not is_own
        ),
        neighbours=tuple(sorted({peer for peer, _, _ in constraints})),
    )
