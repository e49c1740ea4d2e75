"""Planted networks of separation constraints on a Chung-Lu graph with weights (rank + 3) ** -0.85."""

from collections.abc import Callable, Sequence
from itertools import accumulate, product
from random import Random
from typing import NamedTuple

from chanmesh.model.rules import Separation
from chanmesh.testing.workloads.network import MAX_CELL_COUNT, PlantedNetwork

CONSTRAINTS_PER_OPERATOR = 7.5
CELL_SCALE = 0.35
HUB_COUNT = 10
REFERENCE_OPERATOR_COUNT = 20_000
REPEAT_PROBABILITY = 0.4
"""How often a constraint between two non-hubs goes to the smaller operator's previous neighbour instead.

Plain Chung-Lu sampling leaves fewer than half of the operators with under five neighbours.
"""


class Level(NamedTuple):
    channel_count: int
    domain_sizes: tuple[int, int]
    max_distance: int
    cell_scale: float = CELL_SCALE
    """An operator has about `cell_scale` cells per expected constraint, from 1 to 50."""
    has_bounded_hubs: bool = False
    """Above `REFERENCE_OPERATOR_COUNT` operators, hubs grow in number instead of in size."""


def compute_weights(operator_count: int, rank_scale: float) -> list[float]:
    """Return each operator's weight. `rank_scale` consecutive operators share one rank of the power law."""
    return [(rank / rank_scale + 3) ** -0.85 for rank in range(operator_count)]


def draw_cell_counts(
    operator_count: int, cell_scale: float, random: Random, rank_scale: float = 1.0
) -> list[int]:
    weights = compute_weights(operator_count, rank_scale)
    degree_scale = 2 * CONSTRAINTS_PER_OPERATOR * operator_count / sum(weights)
    means = (cell_scale * weight * degree_scale for weight in weights)
    return [min(MAX_CELL_COUNT, 1 + int(mean * random.uniform(0.5, 1.5))) for mean in means]


def connect_operators(
    network: PlantedNetwork,
    constraint_count: int,
    try_constraint: Callable[[int, int], bool],
    non_hub_probability: float = 1.0,
    rank_scale: float = 1.0,
) -> None:
    """Draw cell pairs of different operators until `try_constraint` accepted `constraint_count` of them.

    A pair without a hub is kept with `non_hub_probability`, so that a smaller count leaves the hubs large.
    """
    random = network.random
    operators = range(len(network.operator_cells))
    cumulative_weights = list(accumulate(compute_weights(len(operators), rank_scale)))
    previous_neighbours: dict[int, int] = {}
    used_pairs: set[tuple[int, int]] = set()
    # The bound ends the loop in a network that is too small for constraint_count distinct pairs.
    for _ in range(50 * constraint_count):
        if len(used_pairs) == constraint_count:
            break
        large, small = sorted(random.choices(operators, cum_weights=cumulative_weights, k=2))
        if large == small:
            continue
        if large >= HUB_COUNT * rank_scale:
            if random.random() >= non_hub_probability:
                continue
            if random.random() < REPEAT_PROBABILITY:
                large = previous_neighbours.get(small, large)
            previous_neighbours[small] = large
        for _ in range(8):
            pair = random.choice(network.operator_cells[large]), random.choice(network.operator_cells[small])
            if pair not in used_pairs and try_constraint(*(pair if random.random() < 0.5 else pair[::-1])):
                used_pairs.add(pair)
                break


class SeparationSampler:
    """Adds separations that the planted solution satisfies, with distances uniform in 1 to `max_distance`.

    Large distances are rejected more often, so each is drawn in inverse proportion to its acceptance rate.
    """

    def __init__(self, network: PlantedNetwork, band: Sequence[int], max_distance: int) -> None:
        self._network = network
        self._templates = [Separation((), distance) for distance in range(1, max_distance + 1)]
        self._cumulative_weights = list(
            accumulate(1 / sum(map(template.holds, product(band, band))) for template in self._templates)
        )

    def try_pair(self, first: int, second: int) -> bool:
        network = self._network
        (template,) = network.random.choices(self._templates, cum_weights=self._cumulative_weights)
        is_satisfied = network.get_gap(first, second) >= template.distance
        if is_satisfied:
            network.add_relation((first, second), template)
        return is_satisfied

    def add_rules(self, cells: list[int]) -> None:
        """Add up to two rules per cell among `cells`."""
        choose_cells = self._network.random.choices
        for first, second in dict.fromkeys(tuple(sorted(choose_cells(cells, k=2))) for _ in 2 * cells):
            self.try_pair(first, second)


def generate_scale_free(level: Level, operator_count: int, random: Random) -> PlantedNetwork:
    network = PlantedNetwork(operator_count, random)
    band = range(1, level.channel_count + 1)
    separations = SeparationSampler(network, band, level.max_distance)
    rank_scale = max(1.0, operator_count / REFERENCE_OPERATOR_COUNT) if level.has_bounded_hubs else 1.0
    cell_counts = draw_cell_counts(operator_count, level.cell_scale, random, rank_scale)
    for operator, cell_count in enumerate(cell_counts):
        for _ in range(cell_count):
            network.plant_cell(operator, band, random.randint(*level.domain_sizes))
        separations.add_rules(network.operator_cells[operator])
    constraint_count = round(CONSTRAINTS_PER_OPERATOR * operator_count)
    connect_operators(network, constraint_count, separations.try_pair, rank_scale=rank_scale)
    return network
