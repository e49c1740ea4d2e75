"""Constraints that connect placed regions to each other, directly and through the cells of hubs.

Each is a separation that the solution satisfies, and the earlier channels too where both cells have one.
"""

from collections import Counter
from collections.abc import Sequence

from chanmesh.model.rules import Separation
from chanmesh.testing.workloads.regions.embedding import NO_CHANNEL, RURAL_LEVEL, Placement
from chanmesh.testing.workloads.scale_free import HUB_COUNT

HUB_CELL_DEGREE = 100
"""The least relations of a hub cell with rural cells. The hubs' cells have as many at 20,000 operators."""
INNER_HUB_CELL_COUNTS = range(1, 7)
"""The hub cells in every second region."""
OUTER_HUB_CELLS_PER_REGION = 5
OUTER_HUB_LINK_COUNT = 12
"""A region's constraints with the rural cells that have the most relations. Most of those border several."""
REGION_LINK_COUNTS = range(10, 37)
"""The constraints that a region declares on other regions. It accepts as many on average."""
_DRAWS_PER_LINK = 20


def add_hub_links(placement: Placement) -> None:
    """Add hub cells inside the regions of `placement` and between them, if it has a rural network."""
    network, random, regions = placement.network, placement.network.random, placement.cells
    if not (rural_cells := range(regions[0].start)):
        return
    degrees = Counter(cell for cells, _ in network.relations for cell in cells)
    ranked = sorted(rural_cells, key=lambda cell: -degrees[cell])
    outer_hub_cells = ranked[: OUTER_HUB_CELLS_PER_REGION * len(regions)]
    sparse_cells = ranked[len(ranked) // 4 :]
    for cell in outer_hub_cells:
        _add_links(placement, [cell], sparse_cells, HUB_CELL_DEGREE - degrees[cell])
    for index, cells in enumerate(regions):
        _add_links(placement, cells, outer_hub_cells, OUTER_HUB_LINK_COUNT)
        if index % 2:
            hub_cells = [cell for cell in cells if network.owners[cell] < HUB_COUNT]
            for cell in hub_cells[: random.choice(INNER_HUB_CELL_COUNTS)]:
                _add_links(placement, [cell], sparse_cells, HUB_CELL_DEGREE)


def add_region_links(placement: Placement) -> None:
    """Add constraints between random cells of different regions."""
    for cells in placement.cells:
        if others := [cell for each in placement.cells if each is not cells for cell in each]:
            _add_links(placement, cells, others, placement.network.random.choice(REGION_LINK_COUNTS))


def _add_links(placement: Placement, cells: Sequence[int], others: Sequence[int], link_count: int) -> None:
    """Add up to `link_count` separations, each between one of `cells` and one of `others`."""
    network, random = placement.network, placement.network.random
    links: dict[tuple[int, int], Separation] = {}
    for _ in range(_DRAWS_PER_LINK * link_count):
        first, second = random.choice(cells), random.choice(others)
        rule = Separation((), random.randint(1, RURAL_LEVEL.max_distance))
        pairs = [(plan[first], plan[second]) for plan in (network.planted, placement.final_channels)]
        if network.owners[first] != network.owners[second] and all(
            NO_CHANNEL in pair or rule.holds(pair) for pair in pairs
        ):
            links[first, second] = rule
        if len(links) == link_count:
            break
    for pair, rule in links.items():
        network.add_relation(random.sample(pair, 2), rule)
