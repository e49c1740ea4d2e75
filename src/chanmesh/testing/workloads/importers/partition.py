"""Splits an instance into operators that own connected regions of its constraint graph."""

from collections import Counter
from random import Random

from msgspec.structs import replace

from chanmesh.model.document import Document
from chanmesh.model.rules import Constraint, Forbidden
from chanmesh.testing.workloads.importers.instance import Instance
from chanmesh.testing.workloads.network import Network


def split_instance(instance: Instance, seed: int, max_cell_count: int) -> list[Document]:
    """Operator sizes follow a Pareto law: half are 1, and the mean is 4.5 if `max_cell_count` is 50.

    A size is rounded up to whole groups, and is at most a quarter of the instance otherwise.
    """
    random = Random(seed)
    relations = instance.list_relations()
    regions = _grow_regions(_build_units(instance, max_cell_count), relations, random, max_cell_count)
    network = Network(len(regions), random)
    cells = {
        name: network.add_cell(operator, instance.domains[name], name)
        for operator, region in enumerate(regions)
        for name in region
    }
    for relation in relations:
        pair = [cells[name] for name in relation.cells]
        if random.random() < 0.5:
            pair.reverse()
            if isinstance(relation, Forbidden):
                relation = replace(relation, tuples=tuple(sorted([(b, a) for a, b in relation.tuples])))
        network.add_relation(pair, relation)
    return network.build_documents()


def _build_units(instance: Instance, max_cell_count: int) -> list[list[str]]:
    """Return the sets of variables that stay together: each group that fits and overlaps no earlier one."""
    units: list[list[str]] = []
    grouped: set[str] = set()
    for group in instance.groups:
        if 0 < len(group) <= max_cell_count and grouped.isdisjoint(group):
            units.append(list(group))
            grouped.update(group)
    return units + [[name] for name in instance.domains if name not in grouped]


def _grow_regions(
    units: list[list[str]], relations: list[Constraint], random: Random, max_cell_count: int
) -> list[list[str]]:
    """Grow each region from a random unit, by the free unit that has the most constraints into it."""
    unit_indices = {name: index for index, unit in enumerate(units) for name in unit}
    neighbours: list[list[int]] = [[] for _ in units]
    for relation in relations:
        first, second = (unit_indices[name] for name in relation.cells)
        neighbours[first].append(second)
        neighbours[second].append(first)
    free_units = set(range(len(units)))
    regions = []
    for start in random.sample(range(len(units)), len(units)):
        if start not in free_units:
            continue
        size = min(max_cell_count, max(1, len(unit_indices) // 4), int(random.paretovariate(1)))
        region: list[str] = []
        frontier = Counter([start])
        while frontier and len(region) < size:
            unit = max(frontier, key=frontier.__getitem__)
            del frontier[unit]
            if len(region) + len(units[unit]) <= max_cell_count:
                region += units[unit]
                free_units.remove(unit)
                frontier.update(other for other in neighbours[unit] if other in free_units)
        regions.append(region)
    return regions
