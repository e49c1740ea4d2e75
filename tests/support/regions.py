"""Instances and recorders that the tests of regions share."""

from itertools import combinations

from chanmesh.search.options import SchedulerOptions, SearchOptions, SpaceOptions
from chanmesh.wire.search import DatagramItem, RegionItem
from chanmesh.wire.search.regions import Probe
from tests.support.random_instances import (
    DIFFERENT,
)

BOARD_SIZE, CHANNEL_COUNT = 6, 7
SQUARE_COUNT = BOARD_SIZE**2
LANES = SearchOptions(
    has_counting=False,
    scheduler=SchedulerOptions(global_stall_level=1, min_conflicts_tick_count=0),
    spaces=SpaceOptions(count=0),
)


def list_plans(records):
    return [item.plan for *_, item in records if isinstance(item, Probe)]


def build_queen_graph():
    """Return (owners, domains, edges) of a colouring with few solutions. Each operator has two cells."""
    edges = []
    for first, second in combinations(range(SQUARE_COUNT), 2):
        rows, columns = second // BOARD_SIZE - first // BOARD_SIZE, second % BOARD_SIZE - first % BOARD_SIZE
        if rows == 0 or columns == 0 or rows == abs(columns):
            edges.append((first, second, DIFFERENT))
    return [f"op{index // 2}" for index in range(SQUARE_COUNT)], [range(CHANNEL_COUNT)] * SQUARE_COUNT, edges


def record_items(network):
    """Return a list that receives (time, sender, receiver, item) for each item of a region."""
    records = []

    def record_frame(sender, receiver, items):
        records.extend(
            (network.now, sender, receiver, each)
            for each in items
            if isinstance(each, RegionItem | DatagramItem)
        )
        return items

    network.on_frame = record_frame
    return records


def list_regions(engine):
    hard_regions = engine._attempt.hard_regions
    return [] if hard_regions is None else hard_regions.list_regions()
