"""Joins the statements about the candidates for a clique by their aliases."""

from collections.abc import Mapping, Sequence

from chanmesh.limits import MAX_CHANNEL_COUNT
from chanmesh.model.channel_sets import NO_CHANNELS
from chanmesh.search.counting.claims import Statement
from chanmesh.search.wire_types import Footprint

Statements = dict[int, Statement]
"""By the index of the candidate. Candidate 0 is the initiator's vertex."""


def _index_aliases(statements: Statements) -> dict[bytes, list[int]]:
    """Return the candidates that have each alias. Two have the same one if a third cell equals both."""
    indices: dict[bytes, list[int]] = {}
    for index, statement in statements.items():
        for alias in statement.aliases:
            indices.setdefault(alias, []).append(index)
    return indices


def build_adjacency(statements: Statements, candidate_count: int) -> list[int]:
    """Return the mask of the candidates that each one cannot overlap, according to `statements`."""
    adjacency, indices = [0] * candidate_count, _index_aliases(statements)
    for index, statement in statements.items():
        for alias, footprint in statement.exclusions.items():
            for other in indices.get(alias, ()):
                if other != index and footprint == statements[other].footprint:
                    adjacency[index] |= 1 << other
                    adjacency[other] |= 1 << index
    return adjacency


def build_conjectures(
    footprints: Sequence[Footprint], statements: Statements, bounds: Mapping[int, int]
) -> Statements:
    """Return the part of `statements` that is about the candidates in `bounds`, with their `footprints`."""
    statements = {index: statements[index] for index in bounds}
    indices = _index_aliases(statements)
    named = {alias for statement in statements.values() for alias in statement.exclusions}
    return {
        index: Statement(
            (aliases[0], *(alias for alias in aliases[1:] if alias in named)),
            footprints[index],
            {alias: footprints[indices[alias][0]] for alias in exclusions if alias in indices},
            clique_demand=bounds[index],
        )
        for index, (aliases, _, exclusions, _, _) in statements.items()
    }


def append_slots(
    footprints: Sequence[Footprint], statements: Statements, extension: Statement
) -> Sequence[Footprint]:
    """Return `footprints` with the slots that `extension` adds to the candidates in `statements`."""
    slot_count = len(extension.footprint.slots)
    if len(footprints[0].slots) + slot_count > MAX_CHANNEL_COUNT:
        return footprints
    added = {**extension.exclusions, extension.aliases[0]: extension.footprint}
    extended = list(footprints)
    for index, statement in statements.items():
        slots = next((added[alias].slots for alias in statement.aliases if alias in added), None)
        extended[index] = Footprint(slots=footprints[index].slots + (slots or (NO_CHANNELS,) * slot_count))
    return extended
