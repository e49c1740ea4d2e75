"""The check before every vote. It evaluates the definitions and shares no code with the solver."""

from collections.abc import Iterator, Mapping

from chanmesh.core.agent.link.state import LinkEnd, map_values
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.model.document import Document
from chanmesh.search.interface import BoundConstraint


def satisfies_document(document: Document, values: Mapping[str, int]) -> bool:
    return (
        values.keys() == document.cells.keys()
        and all(values[name] in cell.domain for name, cell in document.cells.items())
        and all(rule.holds([values[name] for name in rule.cells]) for rule in document.rules.values())
    )


def satisfies_link(own: LinkEnd, peer: LinkEnd) -> bool:
    return not any(iterate_violated(own, peer))


def iterate_violated(own: LinkEnd, peer: LinkEnd) -> Iterator[BoundConstraint]:
    own_values, peer_values = map_values(own), map_values(peer)
    for bound in bind_constraints(own.declaration, peer.declaration):
        own_value = own_values[bound.own_cell]
        peer_value = peer_values[bound.peer_cell]
        if not bound.constraint.holds((own_value, peer_value) if bound.is_own else (peer_value, own_value)):
            yield bound
