"""The parts of the local search: moves, selection and the validation of items."""

from itertools import combinations, product
from operator import mul
from random import Random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Forbidden
from chanmesh.search.hard_regions.local_search.selection import (
    decode_integers,
    encode_integers,
    find_best_lane,
    select_lanes,
    sum_integers,
)
from chanmesh.search.hard_regions.local_search.terms import Terms
from chanmesh.search.options import LaneOptions, SearchOptions
from chanmesh.wire.search import DatagramItem, SearchItem
from chanmesh.wire.search.local_search import LaneValues, count_code_bits
from chanmesh.wire.search.regions import Echo, Phase, Plan, Probe
from tests.support.lanes import list_lane_channels
from tests.support.populations import create_population, list_lanes, show_all_channels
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


def create_lanes(masks, initial=None):
    """Return 8 lanes of a cell on channel 0 of three. A frozen cell forbids each of `masks`."""
    names = [f"frozen{index}" for index in range(len(masks))]
    rules = {
        name: Forbidden(("cell", name), tuple((channel, 9) for channel in range(3) if mask >> channel & 1))
        for name, mask in zip(names, masks, strict=True)
    }
    cells = {"cell": Cell((0, 1, 2), current=initial), **dict.fromkeys(names, Cell((9, 10), current=9))}
    population = create_population([Document("owner", cells, rules)], 8, excluded_names=names)
    population._scope.assignment.channels.update({population._scope.problem.cells[each]: 9 for each in names})
    show_all_channels(population)
    return population


def run_lanes(population, tick_count=30):
    """Return the channels that the cell has after each of `tick_count` ticks."""
    channels = set()
    for _ in range(tick_count):
        population.run_tick(1.0, is_restoring=True)
        channels.update(lane["cell"] for lane in list_lanes(population))
    return channels


def test_weights_move_a_cell_out_of_a_local_minimum():
    population = create_lanes([0b001, 0b110, 0b110, 0b110])
    assert run_lanes(population, 3) == {0}  # The first three ticks have the initial weights.
    assert run_lanes(population) > {0}


def test_violations_of_one_tuple_raise_the_weight_of_their_edge():
    population = create_lanes([0b111, 0])
    run_lanes(population, 100)
    (group,) = population._batches
    assert group.edge_weights[0] > 100 * group.edge_weights[1]


def test_a_cell_without_a_conflict_moves_only_to_its_free_initial_channel():
    assert run_lanes(create_lanes([0b010])) == run_lanes(create_lanes([0b010], initial=1)) == {0}
    assert run_lanes(create_lanes([0b010], initial=2)) - {0} == {2}


def test_a_lane_that_restores_a_channel_is_not_reported_as_solved():
    population = create_lanes([0], initial=2)
    population.enter_wave(2, bytes(4 * 128), {})
    assert run_lanes(population, 3) == {0, 2}
    assert decode_integers(population.take_totals(is_exact=False)[0]).all()


def test_a_cell_leaves_and_does_not_restore_a_channel_with_a_soft_edge_which_costs_nothing():
    population = create_lanes([0b011, 0b101], initial=0)
    (cell,) = population.cells
    population.set_soft_edges(cell, {0: 1.0, 1: 8.0})
    run_lanes(population)
    assert run_lanes(population) == {1}
    assert not decode_integers(population.take_totals(is_exact=False)[0]).any()
    population.set_soft_edges(cell, {0: 0.0, 1: 0.0})
    run_lanes(population)
    assert run_lanes(population) == {0}


@pytest.mark.parametrize("depth", [2, 5])
def test_the_level_of_a_state_follows_from_its_heaviest_violations(depth):
    random, options = np.random.default_rng(0), LaneOptions(level_base=2, second_violation_factor=4)
    states, weights = random.integers(6, size=40), 2 ** random.integers(10, size=40).astype(np.float32)
    is_violated = np.vstack(([False] * 64, [True] * 64, random.random((40, 64)) < 0.4))
    terms = Terms(states, np.arange(2, 42), (1, 6), options, Random(0))
    terms.set_weights(weights, None, np.arange(6)[:, None], depth)
    is_blocked, levels = terms.evaluate_planes(np.packbits(is_violated, axis=1))
    levels = np.unpackbits(levels, axis=3).sum(axis=0)[:, 0]
    for state, lane in product(range(6), range(64)):
        heaviest = sorted(weights[(states == state) & is_violated[2:, lane]], reverse=True)[:depth]
        cost = max(map(mul, heaviest, (1, 4, 8, 16, 32)), default=0) / weights.max()
        assert levels[state, lane] == (cost and options.level_count + np.log2(cost))
        assert np.unpackbits(is_blocked[state])[lane] == (cost > 0)


def test_a_cell_whose_channels_all_have_many_violations_takes_the_one_with_the_fewest():
    neighbour_channels = [channel for channel, count in enumerate((7, 5, 6)) for _ in range(count)]
    domains = [range(3), *[(channel,) for channel in neighbour_channels]]
    edges = [(0, index, DIFFERENT) for index in range(1, len(domains))]
    documents = build_documents(["owner", *["neighbour"] * len(edges)], domains, edges)
    options = SearchOptions(lanes=LaneOptions(tuple_weight_increment=0, edge_weight_increment=0))
    population = create_population(documents, 64, options)
    show_all_channels(population)
    for index, channel in enumerate(neighbour_channels, 1):
        population.store_values(("neighbour", f"c{index}"), LaneValues(1, f"c{index}", (channel,)))
    for _ in range(30):
        population.run_tick(1.0, is_restoring=True)
    assert {lane["c0"] for lane in list_lanes(population)} == {1}


def get_tuple_weight(population, member, channel, other, other_channel):
    (edge_index,) = member.edge_indices["owner", other.cell.name]
    weights = population._groups[member].member_edges[edge_index].weights
    return weights[other.shown.channels.index(other_channel), member.cell.channels.index(channel)]


def test_both_ends_of_a_rule_learn_about_the_same_tuple_weights():
    """Channels 1 to 3 of c0 exclude the same channel of c1."""
    edges = [(*pair, {"type": "separation", "distance": 3}) for pair in combinations(range(3), 2)]
    documents = build_documents(["owner"] * 3, [(1, 2, 3, 9), (2, 9), (2, 9)], edges)
    # The rates stay below `max_weight_rate`, which would hide a difference.
    options = SearchOptions(lanes=LaneOptions(tuple_weight_increment=0.2, edge_weight_increment=0))
    population = create_population(documents, 256, options)
    for _ in range(200):
        population.run_tick(1.0, is_restoring=True)
    for first, second in combinations(population.cells.values(), 2):
        for channel, other_channel in product(first.cell.channels, second.cell.channels):
            expected = get_tuple_weight(population, second, other_channel, first, channel)
            assert get_tuple_weight(population, first, channel, second, other_channel) == pytest.approx(
                expected, rel=0.5
            )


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
        [20, 7, "c1", (1, 2, 3), bytes(3)],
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
        channels = (3, None) * random.randint(1, 40)
        code_size = count_code_bits(len(channels)) * (lane_count - 1)
        items = [
            LaneValues(region, "c1", channels, random.randbytes(code_size), wave, common_code=index % 256),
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
