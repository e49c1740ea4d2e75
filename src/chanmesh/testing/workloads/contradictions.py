"""Contradictions that span several operators, added to a satisfiable workload.

Each is a minimal unsatisfiable set of constraints over new cells: without any one of them, the whole network
is satisfiable. No operator owns or is named by them all, so none can find the contradiction alone.
"""

from collections.abc import Callable
from itertools import combinations
from random import Random
from typing import Any, NamedTuple

from chanmesh.errors import InputError
from chanmesh.model.document import Document
from chanmesh.model.parsing import apply_patch
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.network import Workload
from chanmesh.testing.workloads.scale_free import HUB_COUNT

MIN_SPAN, MAX_SPAN = 5, 15
DEFAULT_SPAN = 9
MAX_CLIQUE_SIZE = 8
"""A clique's refutation grows factorially, for the verifier too. Larger spans subdivide its edges."""
DEFAULT_HOLD_S = 30.0
PHASE_GAP_S = 3.0

JsonObject = dict[str, Any]
Patches = list[tuple[str, JsonObject]]

DIFFERENT = {"type": "separation", "distance": 1}
EQUAL = {"type": "offset", "distance": 0}


class Gadget(NamedTuple):
    """Members are numbered from 0. An edge ties its first member's output cell to the second's input cell."""

    channels: list[int]
    edges: list[tuple[int, int, JsonObject]]
    mappings: dict[int, list[int]] = {}  # noqa: RUF012
    """A member's secret map from input to output channels. Without one, the two are the same cell."""


def _build_cycle(definitions: list[JsonObject], first_member: int = 0) -> list[tuple[int, int, JsonObject]]:
    return [
        (first_member + index, first_member + (index + 1) % len(definitions), definition)
        for index, definition in enumerate(definitions)
    ]


def _build_clique(span: int, random: Random) -> Gadget:
    size = min(span, MAX_CLIQUE_SIZE)
    return Gadget(list(range(1, size)), [(a, b, DIFFERENT) for a, b in combinations(range(size), 2)])


def _build_odd_cycle(span: int, random: Random) -> Gadget:
    return Gadget([1, 2], _build_cycle([DIFFERENT] * (span - 1 + span % 2)))


def _build_wheel(span: int, random: Random) -> Gadget:
    rim_size = span - 1 - span % 2
    spokes = [(0, member, DIFFERENT) for member in range(1, rim_size + 1)]
    return Gadget([1, 2, 3], spokes + _build_cycle([DIFFERENT] * rim_size, first_member=1))


def _build_offset_cycle(span: int, random: Random) -> Gadget:
    """Signed distances sum to zero around a cycle, so their sum cannot be odd."""
    distances = [random.randint(1, 3) for _ in range(span - 1)]
    distances.append(1 + sum(distances) % 2)
    return Gadget(list(range(1, 13)), _build_cycle([{"type": "offset", "distance": d} for d in distances]))


def _build_precedence(span: int, random: Random) -> Gadget:
    channels = list(range(1, span + 4))
    is_less = {"type": "allowed", "tuples": [list(pair) for pair in combinations(channels, 2)]}
    return Gadget(channels, _build_cycle([is_less] * span))


def _build_private_cycle(span: int, random: Random) -> Gadget:
    """Secret permutations around a cycle, whose composition has no fixed point."""
    channels = list(range(1, 7))
    while True:
        mappings = {member: random.sample(channels, len(channels)) for member in range(span)}
        images = channels
        for mapping in mappings.values():
            images = [mapping[channel - 1] for channel in images]
        if all(image != channel for image, channel in zip(images, channels, strict=True)):
            return Gadget(channels, _build_cycle([EQUAL] * span), mappings)


CONTRADICTION_KINDS: dict[str, Callable[[int, Random], Gadget]] = {
    "clique": _build_clique,
    "odd-cycle": _build_odd_cycle,
    "wheel": _build_wheel,
    "offset-cycle": _build_offset_cycle,
    "precedence": _build_precedence,
    "private-cycle": _build_private_cycle,
}


def add_contradiction(workload: Workload, kind: str, seed: int, span: int = DEFAULT_SPAN) -> list[Document]:
    """Return the workload's documents with a contradiction among `span` operators."""
    documents = {document.operator: document for document in workload.documents}
    for patches in _build_phases(workload, kind, seed, span):
        for operator, patch in patches:
            documents[operator] = apply_patch(documents[operator], patch)
    return list(documents.values())


def generate_contradiction_changes(
    workload: Workload, kind: str, seed: int, span: int = DEFAULT_SPAN, hold_s: float = DEFAULT_HOLD_S
) -> list[Change]:
    """The last change but one makes the network unsatisfiable. The last retracts it after `hold_s`."""
    changes = [
        Change(index * PHASE_GAP_S, operator, patch)
        for index, patches in enumerate(_build_phases(workload, kind, seed, span))
        for operator, patch in patches
    ]
    trigger = changes[-1]
    retraction = {"constraints": dict.fromkeys(trigger.patch["constraints"])}
    return [*changes, Change(trigger.at_s + hold_s, trigger.operator, retraction)]


def _build_phases(workload: Workload, kind: str, seed: int, span: int) -> tuple[Patches, Patches, Patches]:
    """Return the patches that add the shared cells, all constraints but one, and the last constraint."""
    if kind not in CONTRADICTION_KINDS:
        raise InputError(f"contradiction: {kind!r} is not one of {', '.join(CONTRADICTION_KINDS)}")
    if not MIN_SPAN <= span <= MAX_SPAN:
        raise InputError(f"span: {span} is outside {MIN_SPAN} to {MAX_SPAN}")
    if span > len(workload.documents):
        raise InputError(f"span: {span} exceeds the operator count {len(workload.documents)}")
    random = Random(f"{kind}/{seed}")
    gadget = CONTRADICTION_KINDS[kind](span, random)
    edges = _subdivide_edges(gadget.edges, span, random)
    members = _choose_members(workload, span, random)
    cell_patches = [
        _build_cell_patch(gadget, member, workload.solution[operator], random)
        for member, operator in enumerate(members)
    ]
    constraints = []
    for index, (first, second, definition) in enumerate(edges):
        output_cell = "x_out" if first in gadget.mappings else "x"
        cell_patches[first]["cells"][output_cell]["shared_with"].append(members[second])
        cell_patches[second]["cells"]["x"]["shared_with"].append(members[first])
        constraint = {**definition, "cells": [output_cell, f"{members[second]}/x"]}
        constraints.append((members[first], {"constraints": {f"x{index}": constraint}}))
    return list(zip(members, cell_patches, strict=True)), constraints[:-1], constraints[-1:]


def _subdivide_edges(
    edges: list[tuple[int, int, JsonObject]], span: int, random: Random
) -> list[tuple[int, int, JsonObject]]:
    """Reach `span` members by inserting ones that must equal an edge's first member."""
    edges = random.sample(edges, len(edges))
    for member in range(1 + max(max(edge[:2]) for edge in edges), span):
        first, second, definition = edges.pop(0)
        edges += [(first, member, EQUAL), (member, second, definition)]
    return random.sample(edges, len(edges))


def _choose_members(workload: Workload, span: int, random: Random) -> list[str]:
    """Return the largest hub, another hub and uniformly drawn operators, in random order."""
    largest, *others = (document.operator for document in workload.rank_operators())
    hub = others.pop(random.randrange(min(HUB_COUNT - 1, len(others))))
    return random.sample([largest, hub, *random.sample(others, span - 2)], span)


def _build_cell_patch(gadget: Gadget, member: int, planted: dict[str, int], random: Random) -> JsonObject:
    cells: JsonObject = {"x": {"channels": gadget.channels, "shared_with": []}}
    rules: JsonObject = {}
    if member in gadget.mappings:
        cells["x_out"] = {"channels": gadget.channels, "shared_with": []}
        cells["x_private"] = {"channels": gadget.channels}
        tuples = [list(pair) for pair in zip(gadget.channels, gadget.mappings[member], strict=True)]
        rules["x_in"] = {"type": "allowed", "cells": ["x", "x_private"], "tuples": tuples}
        rules["x_out"] = {**EQUAL, "cells": ["x_private", "x_out"]}
    # Ties to existing cells draw the rest of the network into the search. The planted channels of those
    # cells are outside the gadget's, which keeps the gadget the only contradiction.
    candidates = [cell for cell, channel in planted.items() if channel not in gadget.channels]
    for cell in random.sample(candidates, min(2, len(candidates))):
        rules[f"x_{cell}"] = {**DIFFERENT, "cells": ["x", cell]}
    return {"cells": cells, "rules": rules}
