"""The parts of the local search: moves, selection and the validation of items."""

from itertools import combinations, product
from random import Random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from chanmesh.search.hard_regions.local_search.fixed_edges import FixedEdges
from chanmesh.search.hard_regions.local_search.lanes import Lanes, MoveRules
from chanmesh.search.hard_regions.local_search.selection import (
    decode_integers,
    encode_integers,
    find_best_lane,
    select_lanes,
    sum_integers,
)
from chanmesh.search.options import LaneOptions, SearchOptions
from chanmesh.wire.search import DatagramItem, SearchItem
from chanmesh.wire.search.local_search import LaneValues
from chanmesh.wire.search.regions import Echo, Phase, Plan, Probe
from tests.support.lanes import list_lane_channels
from tests.support.populations import create_population
from tests.support.random_instances import DIFFERENT, build_documents
from tests.support.search_network import SearchNetwork

OPTIONS = LaneOptions()


def encode_row(*integers):
    return encode_integers(np.array(integers))


def test_the_cheapest_lane_that_retunes_least_is_the_best():
    assert find_best_lane(encode_row(0, 1, 0, 0), encode_row(3, 0, 2, 3)) == (encode_row(2), 0, 2)


def test_copies_of_the_best_lanes_replace_the_worst_except_among_the_imported_lanes():
    sources = select_lanes(encode_row(50, 10, 40, 20, 30), bytes(20), 5, LaneOptions(replaced_fraction=0.4))
    assert decode_integers(sources).tolist() == [0, 1, 3, 3, 4]


def test_lanes_of_equal_cost_all_keep_their_index():
    assert select_lanes(bytes(64), bytes(64), 16, OPTIONS) == encode_row(*range(16))


def test_a_subtree_with_fewer_lanes_counts_in_each_lane():
    assert sum_integers([encode_row(1, 0, 0, 0), encode_row(5, 9)]) == encode_row(6, 9, 5, 9)


def create_lanes(masks, initial=None, allow_values=lambda _: True, channel_count=3):
    """Return one lane of a cell on channel 0, and its fixed edges, one for each of `masks`."""
    lanes = Lanes(
        0, MoveRules(np.zeros((channel_count, 1), np.float32), initial, allow_values), OPTIONS, Random(0)
    )
    edges = FixedEdges(len(masks), channel_count, OPTIONS)
    for index, mask in enumerate(masks):
        edges.set_mask(index, mask)
    lanes.groups = [edges]
    return lanes, edges


def run_lanes(masks, initial=None):
    """Return the values that the cell takes in 30 steps."""
    lanes, values = create_lanes(masks, initial)[0], set()
    for _ in range(30):
        lanes.step(None if initial is None else lanes.values != initial, ())
        values.update(lanes.values.tolist())
    return values


def test_weights_move_a_cell_out_of_a_local_minimum():
    masks = [0b001, 0b110, 0b110, 0b110]
    assert run_lanes(masks) > {0}


def test_violations_of_one_tuple_raise_the_cost_of_the_other_tuples_of_their_edge():
    lanes, edges = create_lanes([0b01, 0], allow_values=lambda values: values == 0, channel_count=2)
    for _ in range(100):
        lanes.step(None, ())
    edges.set_mask(0, 0b10)
    edges.set_mask(1, 0b01)
    costs = edges.compute_costs(np.zeros(1, np.intp))
    assert costs[1] > 100 * costs[0]


def test_a_cell_without_a_conflict_moves_only_to_its_free_initial_channel():
    assert run_lanes([0b010]) == run_lanes([0b010], initial=1) == {0}
    assert run_lanes([0b010], initial=2) - {0} == {2}


def test_a_lane_that_restores_a_channel_is_not_reported_as_solved():
    lanes, _ = create_lanes([0], initial=2)
    lanes.resample(np.zeros(100, np.intp))
    lanes.step(lanes.values != 2, ())
    assert set(lanes.values.tolist()) == {0, 2}
    assert lanes.has_work and lanes.costs.all()


def get_tuple_weight(member, channel, other, other_channel):
    (edge_index,) = member.edge_indices["owner", other.cell.name]
    weights = member._member_edges.entries[edge_index].weights
    return weights[other.shown.channels.index(other_channel), member.cell.channels.index(channel)]


def test_both_ends_of_a_rule_learn_about_the_same_tuple_weights():
    """Channels 1 to 3 of c0 exclude the same channel of c1, and own cells react within one tick."""
    edges = [(*pair, {"type": "separation", "distance": 3}) for pair in combinations(range(3), 2)]
    documents = build_documents(["owner"] * 3, [(1, 2, 3, 9), (2, 9), (2, 9)], edges)
    # The rates stay below `max_weight_rate`, which would hide a difference.
    options = SearchOptions(lanes=LaneOptions(tuple_weight_increment=0.2, edge_weight_increment=0))
    population = create_population(documents, 256, options)
    for _ in range(200):
        population.run_tick(1.0, is_restoring=True)
    for first, second in combinations(population.cells.values(), 2):
        for channel, other_channel in product(first.cell.channels, second.cell.channels):
            expected = get_tuple_weight(second, other_channel, first, channel)
            assert get_tuple_weight(first, channel, second, other_channel) == pytest.approx(expected, rel=0.5)


def start_receiver(seed=0, **cell_fields):
    """Return a solved network in which "receiver" has cell c0 on channel 3, and "sender" has c1."""
    documents = build_documents(["receiver", "sender"], [range(8)] * 2, [(0, 1, DIFFERENT)])
    documents[0] = replace(documents[0], cells={"c0": replace(documents[0].cells["c0"], **cell_fields)})
    network = SearchNetwork(documents, seed=seed, committed={"receiver": {"c0": 3}, "sender": {"c1": 0}})
    assert network.start().run() == "solved"
    return network


def answer_lane_value(network, channel, **plan_fields):
    """Return the receiver's lane value 3 s after the sender has invited it with the lane value `channel`."""
    engine, channels = network.engines["receiver"], ()
    probe = Probe(Plan(7, 1, bytes(4), **plan_fields), ("c1",), ("c0",))
    engine.receive("sender", (), [probe])
    for _ in range(30):
        network.now += 0.1
        for _, (item,) in engine.step(network.now).datagrams:
            channels = tuple(set(list_lane_channels(item)))
        engine.receive_datagram("sender", LaneValues(7, "c1", (channel,)))
    return channels


def test_a_member_moves_only_for_a_conflict_and_returns_to_its_committed_channel():
    network = start_receiver()
    assert answer_lane_value(network, 1) == (3,)
    assert answer_lane_value(network, 3) not in ((), (3,))
    assert answer_lane_value(network, 8) == (3,)
    assert network.get_values()["receiver"] == {"c0": 3}


def test_a_member_keeps_its_retuning_while_the_plan_is_not_restoring():
    network = start_receiver()
    retuned = answer_lane_value(network, 3, is_restoring=False)
    assert retuned not in ((), (3,))
    assert answer_lane_value(network, 8, is_restoring=False) in ((), retuned)


def test_a_cell_that_must_move_favours_its_preferred_channel():
    answers = [answer_lane_value(start_receiver(seed, preferred=(6,)), 3) for seed in range(20)]
    assert answers.count((6,)) > 10


def test_a_locked_cell_keeps_its_channel_in_every_lane():
    assert answer_lane_value(start_receiver(locked=3), 3) == (3,)


@pytest.mark.parametrize(
    "fields",
    [
        [20, 7, "c1", (1, 2), b""],
        [21, [7, 1, bytes(5)], ["c1"]],
        [22, 7, 1, bytes(8), bytes(4), 1],
    ],
    ids=["codes", "sources", "lengths"],
)
def test_a_malformed_item_is_refused_while_it_is_decoded(fields):
    with pytest.raises(msgspec.ValidationError, match=r"(?i)expected"):
        msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=SearchItem | DatagramItem)


def test_items_that_disagree_on_waves_and_lane_counts_leave_the_candidate_intact():
    random, network = Random(0), start_receiver(channels=(3,))
    engine = network.engines["receiver"]
    for index in range(30, 900):
        region, wave, lane_count = index // 100, index // 20 + random.randint(0, 2), random.randint(1, 9)
        row, phase = random.randbytes(4 * lane_count), random.choice([Phase.SEARCH] * 20 + list(Phase))
        plan = Plan(region, wave, row, phase, round_number=wave, solved_space=random.choice([None, 4_000]))
        names = [random.choice([(), ("unknown",), ("c0", "c1")]) for _ in range(2)]
        items = [
            LaneValues(region, "c1", (3, None) * random.randint(1, 40), random.randbytes(lane_count), wave),
            LaneValues(region, "unknown", (3,)),
            Probe(plan, *names, random.random() < 0.5),
            Echo(region, wave, row, row, random.randint(1, 9)),
        ]
        if isinstance(item := random.choice(items), LaneValues):
            engine.receive_datagram("sender", item)
        else:
            engine.receive("sender", (), [item])
        engine.step(index / 10)
    assert engine.counters["region_join_count"] > 0
    assert engine.values == {"c0": 3}
