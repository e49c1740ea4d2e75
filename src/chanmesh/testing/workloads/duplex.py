"""Duplex pairs in a paired band, with site rules and shared constraints of every type."""

from itertools import product
from random import Random

from chanmesh.model.rules import Allowed, Forbidden, Intermodulation, MaxDistinct, Offset, Rule, Separation
from chanmesh.testing.workloads.network import PlantedNetwork
from chanmesh.testing.workloads.scale_free import (
    CELL_SCALE,
    CONSTRAINTS_PER_OPERATOR,
    SeparationSampler,
    connect_operators,
    draw_cell_counts,
)

LOWER_BAND = range(1, 13)
DUPLEX_OFFSET = 16
PAIR_COUNTS = (3, 6)
"""The range of the number of (lower, upper) channel pairs in a domain."""
MAX_DISTANCE = 3
SITE_CELL_COUNT = 4
FORBIDDEN_PROBABILITY = 0.10
ALLOWED_PROBABILITY = 0.04
OFFSET_PROBABILITY = 0.25
"""How often two cells of different operators whose planted channels form a duplex pair are tied by it."""
TABLE_TIGHTNESS = 0.25
"""The fraction of the domains' product that a binary table excludes."""


def generate_duplex(operator_count: int, random: Random) -> PlantedNetwork:
    network = PlantedNetwork(operator_count, random)
    for operator, cell_count in enumerate(draw_cell_counts(operator_count, CELL_SCALE, random)):
        _add_cells(network, operator, cell_count)
        cells = random.sample(network.operator_cells[operator], cell_count)
        for start in range(0, cell_count - 2, SITE_CELL_COUNT):
            _add_site_rules(network, cells[start : start + SITE_CELL_COUNT])
    band = [*LOWER_BAND, *(channel + DUPLEX_OFFSET for channel in LOWER_BAND)]
    separations = SeparationSampler(network, band, MAX_DISTANCE)

    def try_constraint(first: int, second: int) -> bool:
        draw = random.random()
        if network.get_gap(first, second) == DUPLEX_OFFSET and random.random() < OFFSET_PROBABILITY:
            network.add_relation((first, second), Offset((), DUPLEX_OFFSET))
        elif draw < FORBIDDEN_PROBABILITY:
            _add_table(network, [first, second], Forbidden, TABLE_TIGHTNESS)
        elif draw < FORBIDDEN_PROBABILITY + ALLOWED_PROBABILITY:
            _add_table(network, [first, second], Allowed, 1 - TABLE_TIGHTNESS)
        else:
            return separations.try_pair(first, second)
        return True

    connect_operators(network, round(CONSTRAINTS_PER_OPERATOR * operator_count), try_constraint)
    return network


def _add_cells(network: PlantedNetwork, operator: int, cell_count: int) -> None:
    """Both cells of a pair get the same paired domain, so every channel has a partner."""
    random = network.random
    for index in range(0, cell_count, 2):
        lower = random.sample(LOWER_BAND, random.randint(*PAIR_COUNTS))
        domain = lower + [channel + DUPLEX_OFFSET for channel in lower]
        channels = random.sample([lower[0], lower[0] + DUPLEX_OFFSET], min(2, cell_count - index))
        cells = [network.plant_cell(operator, domain, len(domain), channel) for channel in channels]
        if len(cells) == 2:
            network.add_relation(cells, Offset((), DUPLEX_OFFSET))


def _add_site_rules(network: PlantedNetwork, cells: list[int]) -> None:
    random = network.random
    site_rules: list[Rule] = [
        Intermodulation(()),
        Separation((), random.randint(1, 2)),
        MaxDistinct((), len(cells) - 1),
    ]
    for rule in site_rules:
        if rule.holds([network.planted[cell] for cell in cells]) and random.random() < 0.6:
            network.add_relation(cells, rule)
    draw = random.random()
    if draw < 0.15:
        _add_table(network, cells[:3], Forbidden, 0.02)
    elif draw < 0.25:
        _add_table(network, cells[:2], Allowed, 1 - TABLE_TIGHTNESS)


def _add_table(
    network: PlantedNetwork, cells: list[int], table_type: type[Allowed | Forbidden], density: float
) -> None:
    """List a `density` fraction of the domains' product, sorted, and consistent with the planted tuple."""
    planted = tuple(network.planted[cell] for cell in cells)
    rows = [row for row in product(*(network.domains[cell] for cell in cells)) if row != planted]
    tuples = network.random.sample(rows, round(density * len(rows)))
    if table_type is Allowed:
        tuples.append(planted)
    network.add_relation(cells, table_type((), tuple(sorted(tuples))))
