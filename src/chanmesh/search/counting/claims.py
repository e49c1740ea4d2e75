"""Evaluates and encodes what an operator can state about its cells in a counting argument."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from chanmesh.search.counting.aliases import VertexLinks
from chanmesh.search.counting.conflict_graph import Vertex
from chanmesh.search.counting.conjectures import guess_further_slots
from chanmesh.search.counting.footprints import compute_capacity, compute_units
from chanmesh.search.counting.messages import Stage
from chanmesh.search.problem import Peer
from chanmesh.search.wire_types import CellClaim, CountingClaim, Footprint


class Statement(NamedTuple):
    """A `CellClaim` with footprints instead of their indices."""

    aliases: tuple[bytes, ...]
    footprint: Footprint
    exclusions: Mapping[bytes, Footprint]
    channels: tuple[int, ...] | None = None
    clique_demand: int | None = None


def encode_claim(statements: Iterable[Statement]) -> CountingClaim:
    indices: dict[Footprint, int] = {}
    cells = [
        CellClaim(
            aliases,
            indices.setdefault(footprint, len(indices)),
            tuple([(alias, indices.setdefault(other, len(indices))) for alias, other in exclusions.items()]),
            channels,
            clique_demand,
        )
        for aliases, footprint, exclusions, channels, clique_demand in statements
    ]
    return CountingClaim(tuple(indices), tuple(cells))


def decode_claim(claim: CountingClaim | None) -> dict[bytes, Statement]:
    """Return the statements of a validated `claim`, by their first aliases."""
    assert claim is not None
    return {
        cell.aliases[0]: Statement(
            cell.aliases,
            claim.footprints[cell.footprint],
            {alias: claim.footprints[index] for alias, index in cell.exclusions},
            cell.channels,
            cell.clique_demand,
        )
        for cell in claim.cells
    }


def evaluate_conjecture(
    conjecture: Statement, stage: Stage, vertex: Vertex, links: VertexLinks, visible: Mapping[bytes, Vertex]
) -> Statement | None:
    """Return the part of `conjecture` that holds for `vertex`, or None if the vertex has room in its clique.

    Of the operator's other vertices, the result names only those in `visible`, by their aliases there.
    """
    edges = {alias: edge for alias, (_, edge) in links.neighbours.items() if not edge.is_equality}
    edges |= {alias: vertex.edges[other] for alias, other in visible.items() if other in vertex.edges}
    first_alias, footprint, channels = conjecture.aliases[0], conjecture.footprint, conjecture.channels
    if stage is Stage.TOPOLOGY:
        aliases = (first_alias, *sorted(links.aliases.keys() - {first_alias}))
        return Statement(aliases, footprint, dict.fromkeys(sorted(edges), footprint))
    if channels is not None:
        channels = tuple(sorted({*channels, *vertex.channels}))
    demand = conjecture.clique_demand
    if demand is not None and demand <= compute_capacity(footprint, channels or vertex.channels):
        return None
    if stage is Stage.SLOTS:
        named = {alias: edges[alias] for alias in conjecture.exclusions if alias in edges}
        uncovered = [channel for channel in vertex.channels if not compute_units(footprint, channel)]
        own, *others = guess_further_slots(uncovered, list(named.values()))
        return Statement((first_alias,), own, dict(zip(named, others, strict=True)))
    exclusions = {
        alias: other
        for alias, other in conjecture.exclusions.items()
        if alias in edges and edges[alias].prevents_overlap(footprint, other)
    }
    aliases = (first_alias, *(alias for alias in conjecture.aliases[1:] if alias in links.aliases))
    return Statement(aliases, footprint, exclusions, channels)


def list_peers(statement: Statement, links: VertexLinks) -> list[Peer]:
    """Return the peers whose `links` define the aliases in `statement`, apart from its first."""
    arcs = [links.aliases[alias] for alias in statement.aliases[1:]]
    arcs += [links.neighbours[alias].arc for alias in statement.exclusions if alias in links.neighbours]
    return [arc.peer for arc in arcs]
