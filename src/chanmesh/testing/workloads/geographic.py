"""Dense cities on a scale-free rural network.

A city is a unit-disk graph. Transmitters are proposed at uniform positions, and each takes a random
channel that is free there, or is dropped. The city therefore fills until its largest cliques use the whole
band, and the channels taken are its planted solution.
"""

from collections import defaultdict
from itertools import product
from math import dist, sqrt
from random import Random
from typing import NamedTuple

from chanmesh.model.rules import Separation
from chanmesh.testing.workloads.network import MAX_CELL_COUNT, PlantedNetwork
from chanmesh.testing.workloads.scale_free import (
    CELL_SCALE,
    CONSTRAINTS_PER_OPERATOR,
    HUB_COUNT,
    SeparationSampler,
    connect_operators,
    draw_cell_counts,
)

BAND = range(1, 13)
CITY_DOMAIN_SIZES = (9, 12)
RURAL_DOMAIN_SIZES = (6, 12)
RURAL_MAX_DISTANCE = 2
CITY_CELLS_PER_OPERATOR = 0.45
CITY_SIZES = (40, 400)
"""The range of cells in a city. Sizes follow Zipf's law."""
PROPOSALS_PER_UNIT_AREA = 14.0
ADJACENT_CHANNEL_RADIUS = 0.25
"""Transmitters within this radius need separation 2. Those within radius 1 need separation 1."""
HUB_PROBABILITY = 0.03
NON_HUB_PROBABILITY = 0.35


class Transmitter(NamedTuple):
    position: tuple[float, float]
    channel: int
    distances: dict[int, int]
    """The index of each earlier transmitter in range, with the separation that it needs."""


def generate_geographic(operator_count: int, random: Random) -> PlantedNetwork:
    network = PlantedNetwork(operator_count, random)
    city_cell_count = max(len(BAND), round(CITY_CELLS_PER_OPERATOR * operator_count))
    local_operators: list[int] = []
    while (remainder := city_cell_count - len(network.owners)) > 0:
        size = min(remainder, CITY_SIZES[1], int(CITY_SIZES[0] * random.paretovariate(1)))
        _add_city(network, _place_transmitters(size, random), local_operators)
    city_constraint_count = sum(
        network.owners[first] != network.owners[second] for (first, second), _ in network.relations
    )
    separations = SeparationSampler(network, BAND, RURAL_MAX_DISTANCE)
    for operator, cell_count in enumerate(draw_cell_counts(operator_count, CELL_SCALE, random)):
        rural_cells = [
            network.plant_cell(operator, BAND, random.randint(*RURAL_DOMAIN_SIZES))
            for _ in range(cell_count - len(network.operator_cells[operator]))
        ]
        separations.add_rules(rural_cells)
    connect_operators(
        network,
        max(0, round(CONSTRAINTS_PER_OPERATOR * operator_count) - city_constraint_count),
        separations.try_pair,
        NON_HUB_PROBABILITY,
    )
    return network


def _place_transmitters(size: int, random: Random) -> list[Transmitter]:
    """Fill a square that holds about `size` transmitters."""
    area = size / (0.7 * len(BAND))
    transmitters: list[Transmitter] = []
    grid: dict[tuple[int, int], list[int]] = defaultdict(list)
    for _ in range(max(1, round(area * PROPOSALS_PER_UNIT_AREA))):
        x, y = position = random.uniform(0, sqrt(area)), random.uniform(0, sqrt(area))
        distances = {
            index: 2 if radius < ADJACENT_CHANNEL_RADIUS else 1
            for dx, dy in product((-1, 0, 1), repeat=2)
            for index in grid[int(x) + dx, int(y) + dy]
            if (radius := dist(position, transmitters[index].position)) < 1
        }
        free_channels = [
            channel
            for channel in BAND
            if all(abs(channel - transmitters[index].channel) >= gap for index, gap in distances.items())
        ]
        if free_channels:
            grid[int(x), int(y)].append(len(transmitters))
            transmitters.append(Transmitter(position, random.choice(free_channels), distances))
    return transmitters


def _add_city(network: PlantedNetwork, transmitters: list[Transmitter], local_operators: list[int]) -> None:
    """Give runs of one to three nearby transmitters to a local operator, and a few single ones to hubs."""
    random = network.random
    operator_count = len(network.operator_cells)
    cells: dict[int, int] = {}
    local_operator = remainder = 0
    positions = [transmitter.position for transmitter in transmitters]
    for index in sorted(range(len(positions)), key=lambda i: (int(positions[i][0]), positions[i][1])):
        operator = random.randrange(min(HUB_COUNT, operator_count))
        if random.random() >= HUB_PROBABILITY or len(network.operator_cells[operator]) >= MAX_CELL_COUNT // 2:
            if remainder == 0:
                if not local_operators:
                    local_operators += random.sample(range(operator_count), operator_count)
                local_operator, remainder = local_operators.pop(), random.randint(1, 3)
            operator, remainder = local_operator, remainder - 1
        domain_size = random.randint(*CITY_DOMAIN_SIZES)
        cells[index] = network.plant_cell(operator, BAND, domain_size, transmitters[index].channel)
    # The order of placement says which transmitters chose first, so it must not show in the documents.
    relations = [
        (random.sample([cells[index], cells[other]], 2), distance)
        for index, transmitter in enumerate(transmitters)
        for other, distance in transmitter.distances.items()
    ]
    for pair, distance in sorted(relations):
        network.add_relation(pair, Separation((), distance))
