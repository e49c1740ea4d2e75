"""The check before every vote. It evaluates the definitions and shares no code with the solver."""

from collections.abc import Iterable, Iterator, Mapping

from chanmesh.core.agent.link.state import Link, LinkEnd, build_end, map_values
from chanmesh.core.consent.binding import bind_constraints, is_enforced, list_enforced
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
    return _filter_violated(list_enforced(own.declaration, peer.declaration), own, peer)


def iterate_conflicts(own: LinkEnd, peer: LinkEnd) -> Iterator[BoundConstraint]:
    """Yield the bound constraints that two observed cells violate."""
    ends = own.declaration, peer.declaration
    if ends[0].observed and ends[1].observed:
        yield from _filter_violated(
            (each for each in bind_constraints(*ends) if not is_enforced(each, *ends)), own, peer
        )


def list_added_violations(link: Link, peer_channels: Mapping[str, int]) -> list[BoundConstraint]:
    """Return the bound constraints that hold on `link`, but not with the peer's cells on `peer_channels`."""
    bound = bind_constraints(link.own.declaration, link.peer.declaration)
    moved = build_end(link.peer.declaration, map_values(link.peer) | dict(peer_channels))
    violated = list(_filter_violated(bound, link.own, link.peer))
    return [each for each in _filter_violated(bound, link.own, moved) if each not in violated]


def _filter_violated(
    constraints: Iterable[BoundConstraint], own: LinkEnd, peer: LinkEnd
) -> Iterator[BoundConstraint]:
    own_values, peer_values = map_values(own), map_values(peer)
    for bound in constraints:
        own_value = own_values[bound.own_cell]
        peer_value = peer_values[bound.peer_cell]
        if not bound.constraint.holds((own_value, peer_value) if bound.is_own else (peer_value, own_value)):
            yield bound
