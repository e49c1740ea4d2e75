"""The parts of the move rule that keep a conflict moving through a town."""

from chanmesh.search.options import LaneOptions, SearchOptions
from chanmesh.wire.search.local_search import LaneValues
from tests.support.populations import REGION, create_population, list_lanes, show_all_channels
from tests.support.random_instances import DIFFERENT, build_documents

LANE_COUNT = 256
OPTIONS = SearchOptions(lanes=LaneOptions(tuple_weight_increment=0, edge_weight_increment=0))


def create_cell():
    """Return the lanes of `c0`, which is on the first of two channels and differs from `c1` and `c2`."""
    documents = build_documents(
        ["owner", "z", "z"], [(1, 2), (1, 3), (2, 3)], [(0, 1, DIFFERENT), (0, 2, DIFFERENT)]
    )
    population = create_population(documents, LANE_COUNT, OPTIONS)
    show_all_channels(population)
    run_tick(population, 3, 3)
    run_tick(population, 3, 3)
    return population


def run_tick(population, *neighbour_channels):
    """Return the lanes in which `c0` is on its second channel afterwards."""
    for name, channel in zip(("c1", "c2"), neighbour_channels, strict=True):
        population.store_values(("z", name), LaneValues(REGION, name, (channel,)))
    population.run_tick(1.0, is_restoring=False)
    return {index for index, lane in enumerate(list_lanes(population)) if lane["c0"] == 2}


def test_a_cell_prefers_another_violation_of_equal_weight_to_its_present_one():
    """It moves with probability 0.75, and would with 0.19 or 0.56 if the two channels cost the same."""
    assert len(run_tick(create_cell(), 1, 2)) > 0.67 * LANE_COUNT


def test_a_cell_keeps_a_free_channel_for_three_ticks():
    population = create_cell()
    moved_lanes = run_tick(population, 1, 3)
    assert moved_lanes
    assert [run_tick(population, 3, 2) == moved_lanes for _ in range(4)] == [True, True, True, False]


def test_a_cell_keeps_a_blocked_channel_for_one_tick():
    population = create_cell()
    moved_lanes = run_tick(population, 1, 2)
    assert moved_lanes
    assert [run_tick(population, 3, 2) == moved_lanes for _ in range(2)] == [True, False]
