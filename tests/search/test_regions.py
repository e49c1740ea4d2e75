"""Regions and their lanes beside backtracking, on whole networks."""

import subprocess
import sys
from collections import Counter, defaultdict
from dataclasses import replace
from itertools import combinations
from pathlib import Path
from random import Random
from statistics import median

import pytest
from msgspec.structs import replace as replace_fields

from chanmesh.model.rules import MaxDistinct
from chanmesh.search.engine import SearchEngine
from chanmesh.search.hard_regions.local_search import lane_planner
from chanmesh.search.hard_regions.local_search.population import Population
from chanmesh.search.options import LaneOptions, RegionOptions
from chanmesh.wire.search.local_search import LaneValues
from chanmesh.wire.search.regions import Phase, Probe
from tests.support.lanes import list_lane_channels
from tests.support.random_instances import (
    DIFFERENT,
    assert_central_verdict,
    build_clique,
    build_cycle,
    build_documents,
    build_near_clique,
    solve_centrally,
)
from tests.support.regions import (
    CHANNEL_COUNT,
    LANES,
    SQUARE_COUNT,
    build_queen_graph,
    list_plans,
    list_regions,
    record_items,
)
from tests.support.search_network import BACKTRACKING_ONLY, EAGER_SPACES, SearchNetwork
from tests.support.search_scenarios import assert_solution

TIMEOUT_S = 20.0


def create_options(**region_fields):
    return replace(LANES, regions=RegionOptions(**region_fields))


def solve_by_region(documents, seed=0):
    network = SearchNetwork(documents, create_options(), seed)
    records = record_items(network)
    assert network.start().run(TIMEOUT_S) == "solved"
    assert_solution(documents, network.get_values())
    assert any(plan.phase is Phase.ADOPT for plan in list_plans(records))
    return network, records


@pytest.mark.parametrize("seed", range(2))
def test_a_region_solves_a_colouring_on_which_backtracking_times_out(seed):
    documents = build_documents(*build_queen_graph())
    network, _ = solve_by_region(documents, seed)
    assert SearchNetwork(documents, BACKTRACKING_ONLY, seed).start().run(network.now) == "timeout"


def test_both_cells_of_a_duplex_pair_move_in_each_lane():
    owners, domains, edges = build_queen_graph()
    edges += [
        (index, SQUARE_COUNT + index, {"type": "offset", "distance": 100}) for index in range(SQUARE_COUNT)
    ]
    edges.append((SQUARE_COUNT, SQUARE_COUNT + 2, DIFFERENT))
    uplink_domains = [range(100, 100 + CHANNEL_COUNT)] * SQUARE_COUNT
    _, records = solve_by_region(build_documents(owners * 2, domains + uplink_domains, edges))
    frames = defaultdict(dict)
    for now, sender, receiver, item in records:
        if (sender, receiver) == ("op0", "op1") and isinstance(item, LaneValues) and len(item.codes) > 1:
            frames[now, item.wave][item.cell] = [each and each % 100 for each in list_lane_channels(item)]
    pairs = [
        (each["c0"], each[f"c{SQUARE_COUNT}"])
        for each in frames.values()
        if {"c0", f"c{SQUARE_COUNT}"} <= each.keys()
    ]
    assert len(pairs) > 3
    assert sum(downlinks == uplinks for downlinks, uplinks in pairs) > len(pairs) / 2


def test_a_region_satisfies_rules_over_three_cells():
    owners, domains, edges = build_queen_graph()
    documents = build_documents(owners + ["op0"] * 2, domains + domains[:2], edges)
    rule = MaxDistinct(("c0", f"c{SQUARE_COUNT}", f"c{SQUARE_COUNT + 1}"), 1)
    documents[0] = replace_fields(documents[0], rules=documents[0].rules | {"site": rule})
    solve_by_region(documents)


def test_lane_values_reach_only_neighbours_and_are_reported():
    owners, domains, edges = build_queen_graph()
    edges.append((0, SQUARE_COUNT, DIFFERENT))
    documents = build_documents([*owners, "op0"], [*domains, range(2)], edges)
    network, records = solve_by_region(documents)
    cells = {document.operator: document.cells for document in documents}
    received = defaultdict(set)
    for _, sender, receiver, item in records:
        if isinstance(item, Probe):
            assert all(receiver in cells[sender][name].shared_with for name in item.cells)
            assert all(sender in cells[receiver][name].shared_with for name in item.invited_cells)
        if isinstance(item, LaneValues):
            assert receiver in cells[sender][item.cell].shared_with
            held = received[sender, receiver, item.cell]
            held.update(set(list_lane_channels(item)) - {None})
            assert set(item.channels) - {None} <= held
    assert max(map(len, received.values())) > 2
    assert all(channels <= network.shown[key] for key, channels in received.items())


def test_lane_values_grow_one_channel_at_a_time(monkeypatch):
    received, new_counts = defaultdict(set), []
    set_view, receive = SearchEngine.set_view, SearchEngine.receive_datagram

    def record_view(engine, sender, view):
        for cell, channel in (view or {}).items():
            received[engine, sender, cell].add(channel)
        set_view(engine, sender, view)

    def record_lane_values(engine, sender, item):
        new_counts.append(len(set(item.channels) - {None} - received[engine, sender, item.cell]))
        received[engine, sender, item.cell].update(item.channels)
        receive(engine, sender, item)

    monkeypatch.setattr(SearchEngine, "set_view", record_view)
    monkeypatch.setattr(SearchEngine, "receive_datagram", record_lane_values)
    solve_by_region(build_documents(*build_queen_graph()))
    assert max(new_counts) == 1


def test_a_link_that_has_earned_nothing_sees_only_earlier_candidate_values_in_the_lanes(monkeypatch):
    held, step = defaultdict(set), SearchEngine.step

    def record_values(engine, now):
        output = step(engine, now)
        for cell, channel in (engine.values or {}).items():
            held[cell].add(channel)
        return output

    monkeypatch.setattr(SearchEngine, "step", record_values)
    options = replace(create_options(), dead_ends_per_channel=10**6)
    network = SearchNetwork(build_documents(*build_queen_graph()), options)
    records = record_items(network)
    network.start().run(5.0)
    items = [item for *_, item in records if isinstance(item, LaneValues)]
    assert all(set(item.channels) - {None} <= held[item.cell] for item in items)
    assert any(len(held[item.cell]) < CHANNEL_COUNT - 1 for item in items)


def test_every_member_restarts_its_lanes_periodically_on_channels_that_it_has_held(monkeypatch):
    restart_counts, restart_lanes = Counter(), Population.restart_lanes

    def record_restart(population):
        restart_lanes(population)
        for cell, member in population.cells.items():
            restart_counts[cell.name] += 1
            assert set(member.get_values().tolist()) == set(member.shown.indices)

    monkeypatch.setattr(Population, "restart_lanes", record_restart)
    regions = RegionOptions(dense_cell_count=10)
    options = replace(LANES, regions=regions, lanes=LaneOptions(restart_wave_count=8))
    network = SearchNetwork(build_clique(list("abcdefghij"), 9), options)
    records = record_items(network)
    assert network.start().run(TIMEOUT_S) == "timeout"
    plans = list_plans(records)
    first_wave = min(plan.wave for plan in plans if plan.is_dense) - 1
    assert all(plan.restart_count == (plan.wave - first_wave) // 8 for plan in plans if plan.is_dense)
    assert len(restart_counts) == 10
    assert min(restart_counts.values()) >= 2


@pytest.mark.parametrize("seed", range(2))
def test_a_solution_after_a_restart_is_adopted_without_needless_retunings(seed, monkeypatch):
    owners, domains, edges = build_queen_graph()
    leaves = range(SQUARE_COUNT, 2 * SQUARE_COUNT)
    edges += [(index - SQUARE_COUNT, index, DIFFERENT) for index in leaves]
    documents = build_documents(owners * 2, domains * 2, edges)
    committed = {document.operator: dict.fromkeys(document.cells, 0) for document in documents}
    options = replace(
        create_options(dense_cell_count=2, dense_degree=0),
        lanes=LaneOptions(count=16, max_count=1_024, restart_wave_count=5, doubling_wave_count=1),
    )
    network = SearchNetwork(documents, options, seed, committed)
    records = record_items(network)
    network.start()
    while not any(plan.restart_count for plan in list_plans(records)):
        assert network.run(network.now + 0.2) == "timeout" and network.now < TIMEOUT_S
    monkeypatch.setattr(lane_planner, "_MAX_RESTART_CELL_COUNT", 0)  # Five waves rarely reach a solution.
    assert network.run(3 * TIMEOUT_S) == "solved"
    assert_solution(documents, network.get_values())
    plans = list_plans(records)
    assert not all(plan.is_restoring for plan in plans)
    assert {plan.is_restoring for plan in plans if plan.phase is Phase.ADOPT and plan.restart_count} == {True}
    channels = {cell: channel for values in network.get_values().values() for cell, channel in values.items()}
    assert all(0 in (channels[f"c{index}"], channels[f"c{index - SQUARE_COUNT}"]) for index in leaves)


def test_a_solved_region_goes_quiet_while_a_connected_one_is_undecided():
    owners, domains, edges = build_queen_graph()
    clique = range(SQUARE_COUNT, SQUARE_COUNT + 8)
    owners += ["op0", *(f"clique{index}" for index in range(7)), "rural"]
    domains += [range(7)] * 8 + [range(9)]
    edges += [
        (*pair, DIFFERENT) for pair in (*combinations(clique, 2), (5, clique.stop), (clique[1], clique.stop))
    ]
    network = SearchNetwork(build_documents(owners, domains, edges), create_options())
    records = record_items(network)
    assert network.start().run(TIMEOUT_S + 5) == "timeout"
    searched = {item.cell for now, _, _, item in records if now > TIMEOUT_S and isinstance(item, LaneValues)}
    assert searched - {f"c{clique.stop}"} == {f"c{index}" for index in clique}
    channels = {cell: channel for values in network.get_values().values() for cell, channel in values.items()}
    assert all(channels[f"c{first}"] != channels[f"c{second}"] for first, second, _ in build_queen_graph()[2])


@pytest.mark.parametrize("seed", range(3))
def test_a_region_outlives_restarts_and_changed_documents(seed):
    random, documents = Random(seed), build_documents(*build_queen_graph())
    network = SearchNetwork(documents, create_options(), seed).start()
    while network.get_total("region_join_count") < SQUARE_COUNT:
        assert network.run(network.now + 0.5) == "timeout"
    records = record_items(network)
    for document in random.sample(documents, 3):
        network.run(network.now + random.uniform(0.1, 0.4))
        network.restart(random.choice(documents).operator, is_disk_lost=random.random() < 0.5)
        name, cell = next(iter(document.cells.items()))
        cells = document.cells | {name: replace_fields(cell, channels=cell.channels[1:])}
        constraints = dict(list(document.constraints.items())[1:])
        network.rebase(replace_fields(document, cells=cells, constraints=constraints), delay_s=0.05)
    assert assert_central_verdict(network, network.now + TIMEOUT_S) == "solved"
    assert any(plan.phase is Phase.ADOPT for plan in list_plans(records))


def test_an_eager_local_search_keeps_the_central_verdict():
    options = replace(
        create_options(dense_cell_count=2, dense_degree=0),
        scheduler=EAGER_SPACES.scheduler,
        lanes=LaneOptions(count=4),
    )
    adoption_count = 0
    for seed in range(50):
        documents = (build_near_clique, build_cycle)[seed % 2](Random(seed))
        if solve_centrally(documents) == "unsatisfiable":
            continue  # The spaces are off.
        network = SearchNetwork(documents, options, seed).start()
        assert_central_verdict(network)
        adoption_count += network.get_total("adoption_count")
    assert adoption_count > 0


def build_band(cell_count, seed=0):
    """Return a planted 5-colouring in which each cell has constraints only with the 12 next ones."""
    random = Random(seed)
    colours = [random.randrange(5) for _ in range(cell_count)]
    pairs = [(first, first + step) for first in range(cell_count) for step in range(1, 13)]
    edges = [
        (first, second, DIFFERENT)
        for first, second in pairs
        if second < cell_count and colours[first] != colours[second] and random.random() < 0.6
    ]
    return build_documents([f"op{index // 3}" for index in range(cell_count)], [range(5)] * cell_count, edges)


def test_regions_that_are_far_smaller_than_a_corridor_solve_it():
    documents = build_band(200)
    network = SearchNetwork(documents, create_options(size_limit=30, failure_timeout_s=3.0))
    records = record_items(network)
    assert network.start().run(60) == "solved"
    assert_solution(documents, network.get_values())
    assert 20 < max(plan.cell_count for plan in list_plans(records)) < 100


def test_a_region_that_cannot_lower_the_conflicts_grows_and_keeps_its_root():
    options = create_options(size_limit=4, failure_timeout_s=1.0, dense_cell_count=2, dense_degree=1)
    network = SearchNetwork(build_clique([f"op{index}" for index in range(9)], 8), options)
    records = record_items(network)
    assert network.start().run(25.0) == "timeout"
    plans = list_plans(record for record in records if record[0] > 20.0)
    assert {plan.cell_count for plan in plans} == {9} and len({plan.region for plan in plans}) == 1


def test_the_members_leave_a_region_whose_root_has_lost_it():
    network = SearchNetwork(build_clique([f"op{index}" for index in range(8)], 7), create_options())
    records = record_items(network)
    network.start().run(10.0)
    lost_plan = list_plans(records)[-1]
    (root,) = (name for name, each in network.engines.items() if any(r.is_root for r in list_regions(each)))
    network.restart(root)
    network.run(35.0)
    plan = list_plans(records)[-1]
    assert plan.region != lost_plan.region and plan.cell_count == 8


def test_waves_complete_when_they_take_longer_than_their_first_timeout():
    options = create_options(min_wave_s=2.0, wave_timeout_s=1.0)
    network = SearchNetwork(build_clique([f"op{index}" for index in range(8)], 7), options)
    records = record_items(network)
    network.start().run(15.0)
    assert any(plan.cell_count > 1 for plan in list_plans(records))


def test_the_tick_follows_the_delay_that_the_waves_measure(monkeypatch):
    monkeypatch.setattr(sys.modules[SearchNetwork.__module__], "HOP_S", 0.3)
    network = SearchNetwork(build_clique([f"op{index}" for index in range(8)], 7), create_options())
    records = record_items(network)
    network.start().run(60.0)
    items = [item for now, *link, item in records if now > 40.0 and link == ["op0", "op1"]]
    assert (
        0.25 <= median(plan.tick_s for plan in list_plans(each for each in records if each[0] > 40.0)) <= 0.6
    )
    assert 30 < sum(isinstance(item, LaneValues) for item in items) < 100


def test_a_region_with_constant_members_sends_its_waves_over_a_tree_and_its_sources_once_to_each():
    network = SearchNetwork(build_clique([f"op{index}" for index in range(12)], 11), create_options())
    network.start().run(8.0)
    records = record_items(network)
    network.run(12.0)
    wave = list_plans(records)[-1].wave - 1
    plans = [plan for plan in list_plans(records) if plan.wave == wave]
    assert {plan.cell_count for plan in plans} == {12}
    assert (len(plans), sum(bool(plan.sources) for plan in plans)) == (2 * 11, 11)


def test_an_easy_search_does_not_import_numpy():
    program = (
        "import sys\n"
        "from chanmesh.model.document import Cell, Document\n"
        "from tests.support.search_network import SearchNetwork\n"
        "assert SearchNetwork([Document('op', {'x': Cell((1, 2))})]).start().run() == 'solved'\n"
        "assert 'numpy' not in sys.modules\n"
    )
    subprocess.run([sys.executable, "-c", program], check=True, cwd=Path(__file__).parents[2])
