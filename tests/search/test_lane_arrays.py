"""The arrays of the lanes agree with the definitions of the rules, for every type and list length."""

from itertools import combinations
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from chanmesh.model.channel_sets import has_channel
from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Allowed, Forbidden, Intermodulation, MaxDistinct, Offset, Separation
from chanmesh.search.hard_regions.local_search.code_table import decode_planes, encode_codes
from chanmesh.search.hard_regions.local_search.penalties import build_penalty_function
from chanmesh.search.hard_regions.local_search.selection import decode_integers, encode_integers
from chanmesh.search.options import SearchOptions
from chanmesh.wire.search.local_search import LaneValues
from tests.support.lanes import list_lane_channels
from tests.support.populations import REGION, create_population, list_lanes, show_all_channels
from tests.support.random_instances import DIFFERENT, build_documents

LANE_COUNT = 32


def draw_rows(random, channels, cell_count, row_count):
    return tuple(tuple(random.choices(channels, k=cell_count)) for _ in range(row_count))


JOINT_RULES = {
    "two transmitters": lambda random, cells, band: Intermodulation(cells, random.randint(1, 2)),
    "three transmitters": lambda random, cells, band: Intermodulation(cells, random.randint(1, 2), 3),
    "max_distinct": lambda random, cells, band: MaxDistinct(cells, random.randint(1, len(cells))),
    "separation": lambda random, cells, band: Separation(cells, random.randint(0, 2)),
    "forbidden": lambda random, cells, band: Forbidden(cells, draw_rows(random, band, len(cells), 300)),
    "short allowed": lambda random, cells, band: Allowed(cells, draw_rows(random, band, len(cells), 200)),
    "long allowed": lambda random, cells, band: Allowed(cells, draw_rows(random, band, len(cells), 900)),
    "empty allowed": lambda random, cells, band: Allowed(cells, ()),
}


@pytest.mark.parametrize("raster", [1, 100_000])
@pytest.mark.parametrize("kind", JOINT_RULES)
def test_a_penalty_is_positive_for_exactly_the_conflicting_channels(kind, raster):
    random = Random(kind)
    for cell_count in (3, 3, 4, 5):
        band = [raster * each for each in random.sample(range(25), 8)]
        rule = JOINT_RULES[kind](random, tuple(map(str, range(cell_count))), band)
        position, domain = random.randrange(cell_count), sorted(random.sample(band, 6))
        rows = draw_rows(random, band, cell_count, 100)
        others = np.delete(np.array(rows), position, axis=1).T
        penalties = build_penalty_function(rule, position, np.array(domain))(others)
        expected = [[has_channel(rule.get_conflicts(position, row), each) for each in domain] for row in rows]
        assert (penalties > 0).tolist() == expected


def list_solved_lanes(population, document):
    rules = document.rules.values()
    return [
        all(rule.holds([lane[name] for name in rule.cells]) for rule in rules)
        for lane in list_lanes(population)
    ]


@pytest.mark.parametrize("channel_count", [6, 24, 40, 80])
@pytest.mark.parametrize("kind", ["two transmitters", "max_distinct", "forbidden", "short allowed"])
def test_a_lane_has_no_cost_exactly_if_it_satisfies_all_rules(kind, channel_count):
    random, band, names = Random(channel_count), list(range(channel_count)), tuple("abcdef")
    rules = {
        "ab": Offset(("a", "b"), 1),
        "site": JOINT_RULES[kind](random, ("a", "b", "c"), band),
        "other site": JOINT_RULES[kind](random, ("c", "d", "e"), band),
        **{"".join(pair): Separation(pair, 1 + channel_count // 6) for pair in combinations("adf", 2)},
    }
    document = Document("owner", dict.fromkeys(names, Cell(tuple(band), current=1)), rules)
    population = create_population([document], LANE_COUNT, SearchOptions(dead_ends_per_channel=10**-3))
    show_all_channels(population)
    outcomes = set()
    for wave in range(2, 20):
        if wave % 6 == 2:
            population.restart_lanes()
        population.enter_wave(wave, encode_integers(np.array(random.choices(range(64), k=LANE_COUNT))), {})
        for _ in range(3):
            expected = list_solved_lanes(population, document)
            for is_exact in (True, False):
                assert (decode_integers(population.take_totals(is_exact)[0]) == 0).tolist() == expected
            outcomes.update(expected)
            population.run_tick(1.0, is_restoring=wave > 10)
    assert outcomes == {False, True}


@pytest.mark.parametrize("channel_count", [2, 16, 17, 256])
@pytest.mark.parametrize("lane_count", [8, 64])
def test_codes_survive_their_encoding(channel_count, lane_count):
    codes = [0, channel_count - 1, *Random(0).choices(range(channel_count), k=lane_count - 2)]
    data = encode_codes(np.array(codes, np.uint8), channel_count)
    item = LaneValues(REGION, "cell", tuple(range(channel_count)), data)
    assert len(data) == {2: 1, 16: 4, 17: 5, 256: 8}[channel_count] * lane_count // 8
    planes = np.frombuffer(data, np.uint8).reshape(-1, lane_count // 8)
    assert decode_planes(planes).tolist() == list_lane_channels(item) == codes


def create_member_with_neighbour():
    """The member is locked on channel 0, and its neighbour is ("neighbour", "c1")."""
    documents = build_documents(["owner", "neighbour"], [(0,), (0, 1)], [(0, 1, DIFFERENT)])
    population = create_population(documents, 4)
    return population, *population.cells.values()


def list_conflicts(population):
    return (decode_integers(population.take_totals(is_exact=True)[0]) > 0).tolist()[:4]


FIRST_LANE_CONFLICT = LaneValues(REGION, "c1", (0, 1), bytes([0b0111_0111]), 1)


def test_values_of_the_previous_wave_are_resampled_and_those_of_the_next_one_wait():
    population, member = create_member_with_neighbour()
    population.enter_wave(2, encode_integers(np.array([1, 0, 0, 3])), {})
    population.store_values(("neighbour", "c1"), FIRST_LANE_CONFLICT)
    assert list_conflicts(population) == [False, True, True, False]
    assert not member.frozen_edges
    population.store_values(("neighbour", "c1"), replace(FIRST_LANE_CONFLICT, wave=3))
    assert list_conflicts(population) == [False, True, True, False]
    population.enter_wave(3, bytes(16), {})
    assert list_conflicts(population) == [True, False, False, False]


def test_a_neighbour_without_lanes_is_frozen_and_is_invited_once_it_blocks():
    population, member = create_member_with_neighbour()
    population._scope.problem.peers["neighbour"].view = {"c1": 0}
    assert all(list_conflicts(population))
    assert member.frozen_edges == {0}
    assert ("neighbour", "c1") in [cell for _ in range(20) for cell in population.run_tick(0.5, True)]
    assert population.list_heavy_edges(member.cell, 2.0) == [0]
    population.store_values(("neighbour", "c1"), FIRST_LANE_CONFLICT)
    assert list_conflicts(population) == [True, False, False, False]
    population.remove_values(("neighbour", "c1"))
    assert all(list_conflicts(population))


def test_only_a_cell_without_a_slot_needs_the_check_of_its_link():
    population, _ = create_member_with_neighbour()
    items = {("neighbour", "c1"): FIRST_LANE_CONFLICT}
    population.store_linked_values(items, lambda _: False)
    assert not population._inbox
    population.store_linked_values(items, lambda _: True)
    assert list_conflicts(population) == [True, False, False, False]
    population.store_linked_values(items, pytest.fail)
    population.remove_values(("neighbour", "c1"))
    population.store_linked_values(items, lambda _: False)
    assert not population._inbox


def test_a_member_at_rest_repeats_its_item_ever_more_rarely():
    population, member = create_member_with_neighbour()
    scope, sending_waves = population._scope, []
    population.set_receivers({member.cell: [scope.problem.peers["neighbour"]]})
    population.send_values()
    for wave in range(2, 20):
        scope.outbox.take_output()
        population.enter_wave(wave, bytes(16), {})
        population.run_tick(1.0, True)
        population.send_values()
        sending_waves += [wave] * len(scope.outbox.output.datagrams)
    assert sending_waves == [2, 3, 5, 9, 17]
