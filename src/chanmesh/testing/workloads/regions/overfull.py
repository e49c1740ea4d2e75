"""Sets of mutually exclusive cells, one more than their channels can hold.

Each builder takes the cell count. The last cell is a step, and the region is satisfiable without it.
"""

from collections.abc import Callable, Hashable, Sequence
from itertools import accumulate, product
from random import Random

from chanmesh.model.rules import Allowed, Forbidden, Rule, Separation
from chanmesh.testing.workloads.regions.region import Region, Relation, Step


def build_overfull_clique(cell_count: int, random: Random) -> Region:
    """One cell per operator, with equal lists on a regular raster and a separation of 1 to 3 channels."""
    spacing, width = random.choice((1, 5, 10, 25)), random.randint(1, 3)
    channels = [100 + spacing * index for index in range(width * (cell_count - 1))]
    rule = Separation((), spacing * width)
    return _build_clique(range(cell_count), [channels] * cell_count, channels[::width], lambda a, b: rule)


def build_overfull_lists(cell_count: int, random: Random) -> Region:
    """One cell per operator, with unequal lists."""
    channels = random.sample(range(1, cell_count), cell_count - 1)
    domains = _draw_domains(channels, channels, random)
    return _build_clique(range(cell_count), domains, channels, lambda a, b: Separation((), 1))


def build_overfull_blocks(cell_count: int, random: Random) -> Region:
    """One cell per operator. `forbidden` tables keep two cells out of one block of bonded channels."""
    width = random.randint(2, 4)
    channels = [36 + 4 * index for index in range(width * (cell_count - 1))]
    blocks = [channels[start : start + width] for start in range(0, len(channels), width)]
    rule = Forbidden((), tuple(row for block in blocks for row in product(block, block)))
    return _build_clique(range(cell_count), [channels] * cell_count, channels[::width], lambda a, b: rule)


def build_overfull_operator(cell_count: int, random: Random) -> Region:
    """All cells belong to one operator."""
    region = build_overfull_clique(cell_count, random)
    region.owners = [0] * cell_count
    return region


def build_overfull_sites(cell_count: int, random: Random) -> Region:
    """Operators own several cells each, with unequal lists on an irregular raster."""
    distance = random.randint(3, 6)
    band, channels = [1], [1]
    while len(channels) < cell_count - 1:
        band.append(band[-1] + random.randint(1, distance))
        if band[-1] - channels[-1] >= distance:
            channels.append(band[-1])
    random.shuffle(channels)
    owners = [random.randrange(2 + cell_count // 3) for _ in range(cell_count)]
    domains = _draw_domains(band, channels, random)
    return _build_clique(owners, domains, channels, lambda a, b: Separation((), distance))


def build_overfull_distances(cell_count: int, random: Random) -> Region:
    """One cell per operator, with a separation of 2 to 4 that differs from pair to pair."""
    band = range(1, 2 * cell_count - 1)
    channels = random.sample(band[::2], cell_count - 1)

    def draw_rule(cell: int, other: int) -> Rule:
        gap = abs(channels[cell] - channels[other]) if cell < len(channels) else len(band)
        return Separation((), min(gap, random.choice((2, 2, 2, 3, 4))))

    return _build_clique(range(cell_count), [band] * cell_count, channels, draw_rule)


def build_overfull_plans(cell_count: int, random: Random) -> Region:
    """Each operator numbers the same frequencies by one of three band plans. Tables relate the plans."""
    plans = [list(accumulate(random.randint(1, 3) for _ in range(cell_count - 1))) for _ in range(3)]
    domains = [plans[cell % len(plans)] for cell in range(cell_count)]

    def draw_rule(cell: int, other: int) -> Rule:
        first, second = domains[cell], domains[other]
        if first is second:
            return Separation((), 1)
        overlaps = tuple(zip(first, second, strict=True))
        if random.random() < 0.7:
            return Forbidden((), overlaps)
        return Allowed((), tuple(row for row in product(first, second) if row not in overlaps))

    channels = [domains[cell][cell] for cell in range(cell_count - 1)]
    return _build_clique(range(cell_count), domains, channels, draw_rule)


def build_overfull_subset(cell_count: int, random: Random) -> Region:
    """A clique with enough channels in all, in which two thirds of the cells list one channel too few."""
    outer_count = cell_count // 3
    band = random.sample(range(1, 2 * cell_count), cell_count + 2)
    channels, inner_band = band[: cell_count - 1], band[outer_count : cell_count - 1]
    domains = _draw_domains(band, channels, random)[:outer_count] + _draw_domains(
        inner_band, inner_band, random
    )
    return _build_clique(range(cell_count), domains, channels, lambda a, b: Separation((), 1))


def _draw_domains(band: Sequence[int], channels: list[int], random: Random) -> list[list[int]]:
    """Return a subset of `band` around each of `channels`, and one more for the last cell."""
    return [
        [channel, *random.sample(band, random.randint(len(band) * 2 // 3, len(band)))]
        for channel in [*channels, channels[0]]
    ]


def _build_clique(
    owners: Sequence[Hashable],
    domains: Sequence[Sequence[int]],
    channels: Sequence[int],
    draw_rule: Callable[[int, int], Rule],
) -> Region:
    """Relate every pair of cells by `draw_rule`. `channels` solves all cells but the last."""
    region = Region(channels=dict(enumerate(channels)))
    for owner, domain in zip(owners, domains, strict=True):
        cell = region.add_cell(owner, domain)
        relations: list[Relation] = [((cell, other), draw_rule(cell, other)) for other in range(cell)]
        if cell in region.channels:
            region.relations += relations
        else:
            region.steps.append(Step(cell, relations))
    return region
