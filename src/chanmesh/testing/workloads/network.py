"""A whole network under construction, with cells numbered globally, and its conversion to documents."""

from collections.abc import Iterable, Sequence
from itertools import chain
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Constraint, Intermodulation, MaxDistinct, Rule

MAX_CELL_COUNT = 50
"""The most cells that a generated or imported operator starts with."""

Solution = dict[str, dict[str, int]]
"""Operator to cell to channel."""


class Workload(NamedTuple):
    documents: list[Document]
    solution: Solution
    """The planted solution. Change streams need it to stay satisfiable; no solver may read it."""

    def rank_operators(self) -> list[Document]:
        """Return the documents by descending neighbour count."""
        return sorted(self.documents, key=lambda document: -len(list_neighbours(document)))

    def list_channels(self) -> list[int]:
        domains = (cell.channels for document in self.documents for cell in document.cells.values())
        return sorted(set(chain.from_iterable(domains)))


def set_current_channels(documents: Iterable[Document], solution: Solution) -> list[Document]:
    """Return `documents` with `current` set on each cell that `solution` assigns."""
    return [
        replace(
            document,
            cells={
                name: replace(cell, current=solution[document.operator].get(name))
                for name, cell in document.cells.items()
            },
        )
        for document in documents
    ]


def list_neighbours(document: Document) -> list[str]:
    """Return the operators in `shared_with` lists, which in a generated document are all its neighbours."""
    return list(dict.fromkeys(chain.from_iterable(cell.shared_with for cell in document.cells.values())))


class Network:
    """Operators are named by a seeded permutation, so a name reveals neither rank nor location."""

    def __init__(self, operator_count: int, random: Random) -> None:
        self.operator_numbers = random.sample(range(operator_count), operator_count)
        self.operator_cells: list[list[int]] = [[] for _ in range(operator_count)]
        self.owners: list[int] = []
        self.cell_names: list[str] = []
        self.domains: list[tuple[int, ...]] = []
        self.relations: list[tuple[tuple[int, ...], Rule]] = []

    def get_operator_name(self, operator: int) -> str:
        return f"op{self.operator_numbers[operator]}"

    def add_cell(self, operator: int, domain: Iterable[int], name: str | None = None) -> int:
        cell = len(self.owners)
        self.cell_names.append(name or f"c{len(self.operator_cells[operator])}")
        self.operator_cells[operator].append(cell)
        self.owners.append(operator)
        self.domains.append(tuple(sorted(domain)))
        return cell

    def add_relation(self, cells: Sequence[int], template: Rule) -> None:
        """Apply `template` to `cells`: a rule within one operator, else a constraint of the first owner."""
        self.relations.append((tuple(cells), template))

    def build_documents(self) -> list[Document]:
        """Return documents in name order. Both ends list each other, so that every constraint binds."""
        owners, cell_names = self.owners, self.cell_names
        names = [self.get_operator_name(operator) for operator in range(len(self.operator_cells))]
        rules: list[dict[str, Rule]] = [{} for _ in names]
        constraints: list[dict[str, Constraint]] = [{} for _ in names]
        shared_with: list[set[str]] = [set() for _ in owners]
        for cells, template in self.relations:
            first, last = cells[0], cells[-1]
            owner, neighbour = owners[first], owners[last]
            if owner == neighbour:
                references = tuple([cell_names[cell] for cell in cells])
                rules[owner][f"r{len(rules[owner])}"] = replace(template, cells=references)
                continue
            assert len(cells) == 2 and not isinstance(template, MaxDistinct | Intermodulation)
            references = (cell_names[first], f"{names[neighbour]}/{cell_names[last]}")
            constraints[owner][f"k{len(constraints[owner])}"] = replace(template, cells=references)
            shared_with[first].add(names[neighbour])
            shared_with[last].add(names[owner])
        return [
            Document(
                names[operator],
                {
                    cell_names[cell]: Cell(self.domains[cell], tuple(sorted(shared_with[cell])))
                    for cell in self.operator_cells[operator]
                },
                rules[operator],
                constraints[operator],
            )
            for operator in sorted(range(len(names)), key=self.operator_numbers.__getitem__)
        ]


class PlantedNetwork(Network):
    """A network with a hidden solution. Callers add only relations that `planted` satisfies."""

    def __init__(self, operator_count: int, random: Random) -> None:
        super().__init__(operator_count, random)
        self.random = random
        self.planted: list[int] = []

    def plant_cell(
        self, operator: int, band: Sequence[int], domain_size: int, channel: int | None = None
    ) -> int:
        """Add a cell whose domain is `channel` (by default uniform in `band`) plus uniform other channels."""
        domain = self.random.sample(band, domain_size)
        if channel is not None and channel not in domain:
            domain[0] = channel
        self.planted.append(domain[0] if channel is None else channel)
        return self.add_cell(operator, domain)

    def get_gap(self, first: int, second: int) -> int:
        return abs(self.planted[first] - self.planted[second])

    def build_solution(self, channels: Sequence[int] | None = None) -> Solution:
        """Return `channels`, by default the planted ones, by operator and cell name."""
        channels = self.planted if channels is None else channels
        return {
            self.get_operator_name(operator): {self.cell_names[cell]: channels[cell] for cell in cells}
            for operator, cells in enumerate(self.operator_cells)
        }
