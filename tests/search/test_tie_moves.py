"""One end of a tie, driven by scripted items: the channels that it earns, and the weights that it learns."""

import numpy as np

from chanmesh.search.hard_regions.local_search.code_table import encode_codes
from chanmesh.wire.search.local_search import LaneValues
from tests.support.populations import REGION, create_population, list_lanes, show_all_channels
from tests.support.random_instances import DIFFERENT, build_documents

LANE_COUNT = 256
EQUAL = {"type": "offset", "distance": 0}


def create_tied_cell(channel_count=24):
    """Return the lanes of `c0`, which equals `c1` of `tenant` and differs from `c2` of `other`."""
    domains = [list(range(1, channel_count + 1))] * 3
    documents = build_documents(["owner", "tenant", "other"], domains, [(0, 1, EQUAL), (0, 2, DIFFERENT)])
    documents.sort(key=lambda each: each.operator != "owner")
    return create_population(documents, LANE_COUNT)


def store_item(population, operator, cell, channels, codes=0, blocked_channels=()):
    data = encode_codes(np.full(LANE_COUNT, codes, np.uint8), len(channels))
    answers = b"".join(
        (b"\xff" if each in blocked_channels else b"\0") * (LANE_COUNT // 8) for each in channels
    )
    population.store_values((operator, cell), LaneValues(REGION, cell, channels, data, 1, answers))


def run_ticks(population, tick_count):
    """Return the channels that the cell has shown afterwards."""
    for _ in range(tick_count):
        population.run_tick(1.0, is_restoring=False)
    (member,) = population.cells.values()
    return member.shown.channels


def test_a_cell_earns_the_channel_that_its_partner_holds_in_one_lane():
    population = create_tied_cell()
    store_item(population, "other", "c2", (24,))
    store_item(population, "tenant", "c1", (1, 17), codes=np.arange(LANE_COUNT) == 5)
    assert run_ticks(population, 4) == (1,)
    assert run_ticks(population, 6) == (1, 17)
    assert [lane["c0"] for lane in list_lanes(population)[4:7]] == [1, 17, 1]


def test_a_cell_earns_the_channels_that_its_partner_has_shown_before_any_other():
    population = create_tied_cell()
    store_item(population, "other", "c2", (1,))
    store_item(population, "tenant", "c1", (1, 9, 17), blocked_channels=(9, 17))
    assert set(run_ticks(population, 16)[:3]) == {1, 9, 17}


def test_only_the_refused_channels_of_a_tie_gain_weight():
    population = create_tied_cell(channel_count=3)
    show_all_channels(population)
    store_item(population, "other", "c2", (1,))
    store_item(population, "tenant", "c1", (1, 2, 3), blocked_channels=(2, 3))
    run_ticks(population, 60)
    (group,) = population._batches
    (number,) = (number for number, entry in group.member_edges.items() if entry.is_tie)
    held_weight, *refused_weights = group.state_weights[number]
    assert held_weight == 1
    assert min(refused_weights) > 2


def test_two_ends_that_follow_each_other_at_once_agree_in_all_lanes():
    documents = build_documents(["first", "second"], [[1, 2, 3]] * 2, [(0, 1, EQUAL)])
    populations = [create_population(each, LANE_COUNT) for each in (documents, documents[::-1])]
    members = [member for population in populations for member in population.cells.values()]
    for index, (population, member) in enumerate(zip(populations, members, strict=True)):
        show_all_channels(population)
        member.set_values(np.full(LANE_COUNT, index))
        population._random.seed(index)
    for _ in range(60):
        store_item(populations[0], "second", "c1", (1, 2, 3), members[1].get_values())
        store_item(populations[1], "first", "c0", (1, 2, 3), members[0].get_values())
        for population in populations:
            run_ticks(population, 1)
    assert members[0].get_values().tolist() == members[1].get_values().tolist()
