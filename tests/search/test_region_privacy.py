"""The totals of a region count no private cell."""

from itertools import combinations

from chanmesh.search.options import LaneOptions, SchedulerOptions, SearchOptions, SpaceOptions
from chanmesh.wire.search.regions import Probe
from tests.support.random_instances import DIFFERENT, build_documents
from tests.support.regions import list_regions
from tests.support.search_network import SearchNetwork

OPERATOR_COUNT = 10
OPTIONS = SearchOptions(
    has_counting=False,
    scheduler=SchedulerOptions(global_stall_level=1, min_conflicts_tick_count=0, max_suspension_s=600),
    lanes=LaneOptions(count=32, max_count=32),
    spaces=SpaceOptions(count=0),
)


def test_size_of_a_region_is_that_of_its_shared_cells():
    """The shared cells are a clique without a solution. Each has a rule with a private cell of its owner."""
    shared = range(OPERATOR_COUNT)
    edges = [(*pair, DIFFERENT) for pair in combinations(shared, 2)]
    edges += [(index, OPERATOR_COUNT + index, DIFFERENT) for index in shared]
    domains = [range(OPERATOR_COUNT - 1)] * (2 * OPERATOR_COUNT)
    network = SearchNetwork(build_documents([f"op{index}" for index in shared] * 2, domains, edges), OPTIONS)
    sizes, private_members = set(), set()

    def record_frame(sender, receiver, items):
        if plans := [item.plan for item in items if isinstance(item, Probe)]:
            sizes.update(plan.cell_count for plan in plans)
            members = (cell for region in list_regions(network.engines[sender]) for cell in region.cells)
            private_members.update(cell.name for cell in members if not cell.arcs)
        return items

    network.on_frame = record_frame
    network.start().run(10)
    assert private_members and max(sizes) == OPERATOR_COUNT
