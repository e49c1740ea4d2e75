"""Planted networks of separation constraints on a Chung-Lu graph with weights (rank + 3) ** -0.85."""

from collections.abc import Callable
from itertools import accumulate
from random import Random
from typing import NamedTuple

from chanmesh.model.rules import Separation
from chanmesh.workloads.network import MAX_CELL_COUNT, PlantedNetwork

CONSTRAINTS_PER_OPERATOR = 7.5
HUB_COUNT = 10
REPEAT_PROBABILITY = 0.4
"""How often a constraint between two non-hubs goes to the smaller operator's previous neighbour instead.

Plain Chung-Lu sampling leaves fewer than half of the operators with under five neighbours.
"""


class Level(NamedTuple):
    channel_count: int
    domain_sizes: tuple[int, int]
    max_distance: int
    cell_scale: float = 1.3
    """An operator has about cell_scale * sqrt(its expected constraint count) cells."""


def compute_weights(operator_count: int) -> list[float]:
    return [(rank + 3) ** -0.85 for rank in range(operator_count)]


def draw_cell_counts(operator_count: int, cell_scale: float, random: Random) -> list[int]:
    weights = compute_weights(operator_count)
    degree_scale = 2 * CONSTRAINTS_PER_OPERATOR * operator_count / sum(weights)
    means = (cell_scale * (weight * degree_scale) ** 0.5 for weight in weights)
    return [min(MAX_CELL_COUNT, 1 + int(mean * random.uniform(0.15, 1.85))) for mean in means]


def connect_operators(
    network: PlantedNetwork, constraint_count: int, try_constraint: Callable[[int, int], bool]
) -> None:
    """Draw cell pairs of different operators until `try_constraint` accepted `constraint_count` of them."""
    random = network.random
    operators = range(len(network.operator_cells))
    cumulative_weights = list(accumulate(compute_weights(len(operators))))
    previous_neighbours: dict[int, int] = {}
    used_pairs: set[tuple[int, int]] = set()
    # The bound ends the loop in a network that is too small for constraint_count distinct pairs.
    for _ in range(50 * constraint_count):
        if len(used_pairs) == constraint_count:
            break
        large, small = sorted(random.choices(operators, cum_weights=cumulative_weights, k=2))
        if large == small:
            continue
        if large >= HUB_COUNT:
            if random.random() < REPEAT_PROBABILITY:
                large = previous_neighbours.get(small, large)
            previous_neighbours[small] = large
        for _ in range(8):
            pair = random.choice(network.operator_cells[large]), random.choice(network.operator_cells[small])
            if pair not in used_pairs and try_constraint(*(pair if random.random() < 0.5 else pair[::-1])):
                used_pairs.add(pair)
                break


def generate_scale_free(level: Level, operator_count: int, random: Random) -> PlantedNetwork:
    network = PlantedNetwork(operator_count, random)
    band = range(1, level.channel_count + 1)
    templates = [Separation((), distance) for distance in range(1, level.max_distance + 1)]

    def try_separation(first: int, second: int) -> bool:
        template = random.choice(templates)
        is_satisfied = network.get_gap(first, second) >= template.distance
        if is_satisfied:
            network.add_relation((first, second), template)
        return is_satisfied

    for operator, cell_count in enumerate(draw_cell_counts(operator_count, level.cell_scale, random)):
        cells = [
            network.plant_cell(operator, band, random.randint(*level.domain_sizes)) for _ in range(cell_count)
        ]
        pairs = {tuple(sorted(random.choices(cells, k=2))): None for _ in range(2 * cell_count)}
        for first, second in pairs:
            try_separation(first, second)
    connect_operators(network, round(CONSTRAINTS_PER_OPERATOR * operator_count), try_separation)
    return network
