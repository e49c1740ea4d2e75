"""The parts of the local search: moves, selection, the census and the validation of items."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from chanmesh.errors import PeerProtocolError
from chanmesh.search.heuristics.census import Census
from chanmesh.search.heuristics.lanes import Lanes, MoveRules
from chanmesh.search.heuristics.messages import Echo, LaneValues, Probe, Sketch, Status
from chanmesh.search.heuristics.selection import decode_integers, encode_integers, merge_echoes, select_lanes
from chanmesh.search.options import LocalSearchOptions
from tests.search.network import SearchNetwork
from tests.search.random_instances import DIFFERENT, build_documents

OPTIONS = LocalSearchOptions()


def create_echo(costs, retunings=None, lane_count=5, is_contested=True):
    rows = (np.array(costs), np.array(retunings or [0] * len(costs)))
    return Echo("x", 1, *map(encode_integers, rows), lane_count, is_contested)


def select_sources(echo):
    status, sources = select_lanes(echo, OPTIONS)
    return status, decode_integers(sources).tolist()


def test_the_lane_without_a_conflict_that_retunes_least_wins():
    own, child = create_echo([0, 0, 0, 0], [3, 0, 1, 1]), create_echo([0, 1, 0, 0], [0, 0, 1, 2])
    assert select_sources(merge_echoes(own, [child])) == (Status.SOLVED, [2])


def test_copies_of_the_best_lanes_replace_the_worst():
    assert select_sources(create_echo([50, 10, 40, 20, 30])) == (Status.RUNNING, [1, 3, 4, 1, 3])


def test_a_subtree_with_fewer_lanes_counts_in_each_lane_and_limits_the_next_wave():
    total = merge_echoes(create_echo([1, 0, 0, 0]), [create_echo([5, 9], lane_count=2)])
    assert select_sources(total) == (Status.RUNNING, [2, 0])


def test_a_population_ends_when_backtracking_has_settled_all_its_cells():
    settled = create_echo([1, 2], is_contested=False)
    assert select_sources(merge_echoes(settled, [settled]))[0] is Status.OBSOLETE
    assert select_sources(merge_echoes(settled, [create_echo([1, 2])]))[0] is Status.RUNNING


def run_lanes(masks, initial=None, is_protected=False):
    """Return the values that a cell on channel 0 of 3 takes in 30 steps, with an edge for each of `masks`."""
    lanes = Lanes(3, len(masks), 0, OPTIONS, np.random.default_rng(0))
    for index, mask in enumerate(masks):
        lanes.set_rows(index, lanes.get_row(index, mask))
    values = set()
    for _ in range(30):
        lanes.step(MoveRules(np.zeros(3, np.float32), initial, is_protected, lambda _: True), None)
        values.update(lanes.values.tolist())
    return values


def test_weights_move_a_cell_out_of_a_local_minimum_unless_it_is_protected():
    masks = [0b001, 0b110, 0b110, 0b110]
    assert run_lanes(masks) > {0}
    assert run_lanes(masks, is_protected=True) == {0}


def test_a_cell_without_a_conflict_moves_only_to_its_free_initial_channel():
    assert run_lanes([0b010]) == run_lanes([0b010], initial=1) == {0}
    assert run_lanes([0b010], initial=2) == {2}


@pytest.mark.parametrize(("ratio", "is_widespread"), [(0.5, False), (2, True)])
def test_the_census_adds_up_the_cells_of_all_agents(ratio, is_widespread):
    random, total = Random(0), Census(OPTIONS)
    for _ in range(10):
        census = Census(OPTIONS)
        for _ in range(int(ratio * OPTIONS.widespread_cell_count / 10)):
            census.count_cell(random)
        total.merge_sketch(census.sketch)
    assert total.is_widespread == is_widespread


def test_widespread_conflict_ends_after_a_round_without_it():
    random, census, verdicts = Random(0), Census(OPTIONS), []
    for _ in range(2 * OPTIONS.widespread_cell_count):
        census.count_cell(random)
    for index in range(3):
        census.advance_round(index * OPTIONS.census_round_s)
        verdicts.append(census.is_widespread)
    assert verdicts == [True, True, False]


def test_an_agent_with_an_outdated_sketch_does_not_end_widespread_conflict():
    census = Census(OPTIONS)
    census.merge_sketch(Sketch(1, 2**40 - 1))
    census.merge_sketch(Sketch(2, 0, was_full=False))
    assert census.is_widespread


def start_receiver(seed=0, **cell_fields):
    """Return a solved network in which "receiver" has cell c0 on channel 3, and "sender" has c1."""
    documents = build_documents(["receiver", "sender"], [range(8)] * 2, [(0, 1, DIFFERENT)])
    documents[0] = replace(documents[0], cells={"c0": replace(documents[0].cells["c0"], **cell_fields)})
    network = SearchNetwork(documents, seed=seed, committed={"receiver": {"c0": 3}, "sender": {"c1": 0}})
    assert network.start().run() == "solved"
    return network


def answer_lane_value(network, channel):
    """Return the receiver's lane value 3 s after the sender's has become `channel`."""
    engine, channels = network.engines["receiver"], ()
    engine.receive("sender", (), [LaneValues("c1", (channel,))])
    for _ in range(30):
        network.now += 0.1
        for _, _, item in engine.step(network.now).items:
            channels = item.channels if isinstance(item, LaneValues) else channels
    return channels


def test_a_cell_joins_only_for_a_conflict_and_returns_to_its_committed_channel():
    network = start_receiver()
    assert answer_lane_value(network, 1) == ()
    assert answer_lane_value(network, 3) not in ((), (3,))
    assert answer_lane_value(network, 8) == (3,)
    assert network.get_values()["receiver"] == {"c0": 3}


def test_a_cell_that_must_move_favours_its_preferred_channel():
    answers = [answer_lane_value(start_receiver(seed, preferred=(6,)), 3) for seed in range(20)]
    assert answers.count((6,)) > 10


def test_a_locked_cell_keeps_its_channel_in_every_lane():
    assert answer_lane_value(start_receiver(locked=3), 3) == (3,)


@pytest.mark.parametrize(
    "item",
    [
        LaneValues("c1", (1, 2), bytes([0, 2])),
        Probe("c1", 1, 1, bytes(5)),
        Echo("c1", 1, bytes(8), bytes(4), 1, True),
    ],
    ids=["index", "sources", "lengths"],
)
def test_a_malformed_item_is_a_protocol_error(item):
    with pytest.raises(PeerProtocolError, match="expected"):
        start_receiver().engines["receiver"].receive("sender", (), [item])


def test_items_that_disagree_on_waves_and_lane_counts_leave_the_candidate_intact():
    random, network = Random(0), start_receiver(channels=(3,))
    engine = network.engines["receiver"]
    answer_lane_value(network, 3)
    for index in range(30, 600):
        wave, lane_count = random.randint(0, 2), random.randint(1, 9)
        row, status = random.randbytes(4 * lane_count), random.choice([Status.RUNNING] * 20 + list(Status))
        items = [
            LaneValues("c1", (3, 3), bytes(random.choices((0, 1), k=lane_count)), wave),
            LaneValues("unknown", (3,)),
            Probe("c1", index // 20, wave, row, status, random.choice(["c0", "unknown", None])),
            Echo("c1", wave, row, row, random.randint(1, 9), True),
        ]
        engine.receive("sender", (), [random.choice(items)])
        engine.step(index / 10)
    assert engine.counters["population_join_count"] > 0
    assert engine.values == {"c0": 3} and engine.is_consistent
