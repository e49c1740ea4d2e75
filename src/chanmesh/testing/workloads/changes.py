"""Change streams for a generated workload.

Every change keeps the planted solution valid, so the network is satisfiable at any mix of revisions. A new
constraint names only a cell that the neighbour already shares, so it binds at once.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate, count, islice
from random import Random
from typing import Any

from chanmesh.errors import InputError
from chanmesh.model.document import Document, split_reference
from chanmesh.model.parsing import apply_patch
from chanmesh.model.rules import Separation
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.network import Workload, list_neighbours

CHANGE_KINDS = ("additions", "mixed", "burst")
DEFAULT_CHANGE_COUNT = 1_000
DEFAULT_RATE = 10.0
BURST_CHANGE_COUNT = 300
MAX_ADDED_CELL_COUNT = 10
"""Past this, an operator's addition also removes its oldest added cell, which bounds the busiest operator."""
SHARE_DELAY_S = 10.0
"""How long after a `share` change a neighbour's constraint may rely on it."""

Patch = dict[str, Any]


def generate_changes(
    workload: Workload, kind: str, seed: int, change_count: int | None = None, rate: float | None = None
) -> list[Change]:
    """Return `change_count` changes at `rate` a second. A burst defaults to 300 changes in one second."""
    if kind not in CHANGE_KINDS:
        raise InputError(f"kind: {kind!r} is not one of {', '.join(CHANGE_KINDS)}")
    stream = ChangeStream(workload, Random(f"{kind}/{seed}"))
    if kind == "burst":
        change_count = change_count or BURST_CHANGE_COUNT
        return stream.generate_burst(change_count, change_count / rate if rate else 1.0)
    weights: dict[Callable[[Document], Patch | None], int] = {stream.add_cell: 30}
    if kind == "mixed":
        weights |= {stream.remove_entry: 15, stream.tighten: 25, stream.relax: 20, stream.share_cell: 10}
    return list(
        islice(stream.generate_poisson(weights, rate or DEFAULT_RATE), change_count or DEFAULT_CHANGE_COUNT)
    )


def apply_changes(documents: Iterable[Document], changes: Iterable[Change]) -> list[Document]:
    """Return `documents` after all of `changes`."""
    latest = {document.operator: document for document in documents}
    for change in changes:
        latest[change.operator] = apply_patch(latest[change.operator], change.patch)
    return list(latest.values())


class ChangeStream:
    """Tracks the documents and the planted solution as changes are drawn. None means "not applicable"."""

    def __init__(self, workload: Workload, random: Random) -> None:
        self._random = random
        self._documents = {document.operator: document for document in workload.rank_operators()}
        self._operators = list(self._documents)
        self._planted = {operator: dict(channels) for operator, channels in workload.solution.items()}
        self._band = workload.list_channels()
        self._now_s = 0.0
        self._serials = count()
        self._added_cells: dict[str, list[str]] = defaultdict(list)
        self._recent_shares: deque[tuple[float, str, str]] = deque()
        self._references: dict[str, list[str]] = defaultdict(list)
        for operator, document in self._documents.items():
            for name, cell in document.cells.items():
                for neighbour in cell.shared_with:
                    self._references[neighbour].append(f"{operator}/{name}")

    def generate_poisson(
        self, weights: dict[Callable[[Document], Patch | None], int], rate: float
    ) -> Iterator[Change]:
        """The operator with the r-th most neighbours changes with a probability proportional to 1 / r."""
        random = self._random
        zipf_weights = list(accumulate(1 / rank for rank in range(1, len(self._operators) + 1)))
        while True:
            while self._recent_shares and self._recent_shares[0][0] + SHARE_DELAY_S <= self._now_s:
                _, neighbour, reference = self._recent_shares.popleft()
                self._references[neighbour].append(reference)
            (operator,) = random.choices(self._operators, cum_weights=zipf_weights)
            (build_patch,) = random.choices(list(weights), list(weights.values()))
            if patch := build_patch(self._documents[operator]):
                self._documents[operator] = apply_patch(self._documents[operator], patch)
                yield Change(round(self._now_s, 3), operator, patch)
                self._now_s += random.expovariate(rate)

    def generate_burst(self, change_count: int, duration_s: float) -> list[Change]:
        """Withdraw one channel from a connected region, and further ones if the network is too small."""
        patches = list(islice(self._withdraw_channels(), change_count))
        times = sorted(round(self._random.uniform(0, duration_s), 3) for _ in patches)
        return [Change(at_s, *patch) for at_s, patch in zip(times, patches, strict=True)]

    def add_cell(self, document: Document) -> Patch:
        random, operator = self._random, document.operator
        added_cells = self._added_cells[operator]
        patch: Patch = {"cells": {}, "rules": {}, "constraints": {}}
        if len(added_cells) >= MAX_ADDED_CELL_COUNT:
            patch = self._remove_cell(document, added_cells[0])
        name = f"n{next(self._serials)}"
        own_cells = list(self._planted[operator])
        channels = random.sample(self._band, len(document.cells[random.choice(own_cells)].channels))
        self._planted[operator][name] = channels[0]
        added_cells.append(name)
        patch["cells"][name] = {"channels": sorted(channels)}
        for section, candidates, entry_count in (
            ("rules", own_cells, random.randint(0, 2)),
            ("constraints", self._references[operator], random.randint(1, 4)),
        ):
            others = random.sample(candidates, min(entry_count + 4, len(candidates)))
            separations = (self._draw_separation(operator, name, other) for other in others)
            for index, separation in enumerate(islice(filter(None, separations), entry_count)):
                patch[section][f"{name}_{index}"] = separation
        return {section: entries for section, entries in patch.items() if entries}

    def remove_entry(self, document: Document) -> Patch | None:
        """Remove a cell that no neighbour can name, or else a constraint."""
        cells = [name for name, cell in document.cells.items() if not cell.shared_with]
        if cells and len(document.cells) > 1:
            patch = self._remove_cell(document, self._random.choice(cells))
            return {section: entries for section, entries in patch.items() if entries}
        if not document.constraints:
            return None
        return {"constraints": {self._random.choice(list(document.constraints)): None}}

    def tighten(self, document: Document) -> Patch | None:
        """Withdraw a channel, add a constraint, or raise a distance."""
        random, operator = self._random, document.operator
        name = random.choice(list(document.cells))
        draw = random.random()
        if draw < 0.5:
            channels = document.cells[name].channels
            return self._withdraw_channel(document, [name], random.choice(channels))
        if draw < 0.75 and self._references[operator]:
            separation = self._draw_separation(operator, name, random.choice(self._references[operator]))
            return separation and {"constraints": {f"t{next(self._serials)}": separation}}
        return self._adjust_distance(document, 1)

    def relax(self, document: Document) -> Patch | None:
        """Add a channel, or lower a distance."""
        if self._random.random() < 0.5:
            return self._adjust_distance(document, -1)
        name = self._random.choice(list(document.cells))
        channels, channel = document.cells[name].channels, self._random.choice(self._band)
        return None if channel in channels else {"cells": {name: {"channels": sorted([*channels, channel])}}}

    def share_cell(self, document: Document) -> Patch | None:
        operator, name = document.operator, self._random.choice(list(document.cells))
        shared_with, neighbour = document.cells[name].shared_with, self._random.choice(self._operators)
        if neighbour == operator or neighbour in shared_with or name in self._added_cells[operator]:
            return None
        self._recent_shares.append((self._now_s, neighbour, f"{operator}/{name}"))
        return {"cells": {name: {"shared_with": [*shared_with, neighbour]}}}

    def _get_gap(self, operator: str, cell: str, other: str) -> int:
        other_operator, other_cell = split_reference(other) if "/" in other else (operator, other)
        return abs(self._planted[operator][cell] - self._planted[other_operator][other_cell])

    def _draw_separation(self, operator: str, cell: str, other: str) -> Patch | None:
        distance = min(self._random.randint(1, 3), self._get_gap(operator, cell, other))
        return {"type": "separation", "cells": [cell, other], "distance": distance} if distance else None

    def _adjust_distance(self, document: Document, step: int) -> Patch | None:
        if not document.constraints:
            return None
        name = self._random.choice(list(document.constraints))
        constraint = document.constraints[name]
        if not isinstance(constraint, Separation):
            return None
        distance = constraint.distance + step
        if not 1 <= distance <= self._get_gap(document.operator, *constraint.cells):
            return None
        return {"constraints": {name: {"distance": distance}}}

    def _remove_cell(self, document: Document, cell: str) -> Patch:
        del self._planted[document.operator][cell]
        if cell in self._added_cells[document.operator]:
            self._added_cells[document.operator].remove(cell)
        return {
            "cells": {cell: None},
            "rules": {name: None for name, rule in document.rules.items() if cell in rule.cells},
            "constraints": {name: None for name, rule in document.constraints.items() if cell in rule.cells},
        }

    def _withdraw_channel(self, document: Document, cells: list[str], channel: int) -> Patch | None:
        changes = {
            name: {"channels": [other for other in document.cells[name].channels if other != channel]}
            for name in cells
            if channel in document.cells[name].channels and channel != self._planted[document.operator][name]
        }
        return {"cells": changes} if changes else None

    def _withdraw_channels(self) -> Iterator[tuple[str, Patch]]:
        centre = self._random.choice(self._operators[: len(self._operators) // 2])
        for channel in self._random.sample(self._band, len(self._band)):
            for operator in self._traverse_region(centre):
                document = self._documents[operator]
                if patch := self._withdraw_channel(document, list(document.cells), channel):
                    self._documents[operator] = apply_patch(document, patch)
                    yield operator, patch

    def _traverse_region(self, centre: str) -> Iterator[str]:
        """Search breadth first through at most 20 neighbours each, so that a hub cannot flood the region."""
        queue, visited = deque([centre]), {centre}
        while queue:
            yield (operator := queue.popleft())
            neighbours = [name for name in list_neighbours(self._documents[operator]) if name not in visited]
            for neighbour in self._random.sample(neighbours, min(20, len(neighbours))):
                visited.add(neighbour)
                queue.append(neighbour)
