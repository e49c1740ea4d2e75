"""The local search beside backtracking, on whole networks."""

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
from chanmesh.search.heuristics.messages import HeuristicItem, LaneValues, Probe, Status
from chanmesh.search.options import LocalSearchOptions
from tests.search.network import BACKTRACKING_ONLY, SearchNetwork
from tests.search.random_instances import (
    DIFFERENT,
    assert_central_verdict,
    build_clique,
    build_cycle,
    build_documents,
    build_near_clique,
)
from tests.search.scenarios import assert_solution

BOARD_SIZE, CHANNEL_COUNT = 6, 7
SQUARE_COUNT = BOARD_SIZE**2
TIMEOUT_S = 20.0


def create_options(**fields):
    return replace(BACKTRACKING_ONLY, local_search=LocalSearchOptions(**fields))


def build_queen_graph():
    """Return (owners, domains, edges) of a colouring with few solutions. Each operator has two cells."""
    edges = []
    for first, second in combinations(range(SQUARE_COUNT), 2):
        rows, columns = second // BOARD_SIZE - first // BOARD_SIZE, second % BOARD_SIZE - first % BOARD_SIZE
        if rows == 0 or columns == 0 or rows == abs(columns):
            edges.append((first, second, DIFFERENT))
    return [f"op{index // 2}" for index in range(SQUARE_COUNT)], [range(CHANNEL_COUNT)] * SQUARE_COUNT, edges


def record_items(network):
    """Return a list that receives (time, sender, receiver, item) for each item of the local search."""
    records = []

    def record_frame(sender, receiver, items):
        records.extend(
            (network.now, sender, receiver, each) for each in items if isinstance(each, HeuristicItem)
        )
        return items

    network.on_frame = record_frame
    return records


def solve_by_population(documents, seed=0):
    network = SearchNetwork(documents, create_options(), seed)
    records = record_items(network)
    assert network.start().run(TIMEOUT_S) == "solved"
    assert_solution(documents, network.get_values())
    assert any(isinstance(item, Probe) and item.status is Status.SOLVED for *_, item in records)
    return network, records


@pytest.mark.parametrize("seed", range(2))
def test_a_population_solves_a_colouring_on_which_backtracking_times_out(seed):
    documents = build_documents(*build_queen_graph())
    network, _ = solve_by_population(documents, seed)
    assert SearchNetwork(documents, BACKTRACKING_ONLY, seed).start().run(network.now) == "timeout"


def test_both_cells_of_a_duplex_pair_move_in_each_lane():
    owners, domains, edges = build_queen_graph()
    edges += [
        (index, SQUARE_COUNT + index, {"type": "offset", "distance": 100}) for index in range(SQUARE_COUNT)
    ]
    edges.append((SQUARE_COUNT, SQUARE_COUNT + 2, DIFFERENT))
    uplink_domains = [range(100, 100 + CHANNEL_COUNT)] * SQUARE_COUNT
    _, records = solve_by_population(build_documents(owners * 2, domains + uplink_domains, edges))
    frames = defaultdict(dict)
    for now, sender, receiver, item in records:
        if (sender, receiver) == ("op0", "op1") and isinstance(item, LaneValues) and item.indices:
            frames[now, item.wave][item.cell] = [item.channels[index] % 100 for index in item.indices]
    pairs = [
        (each["c0"], each[f"c{SQUARE_COUNT}"])
        for each in frames.values()
        if {"c0", f"c{SQUARE_COUNT}"} <= each.keys()
    ]
    assert len(pairs) > 3
    assert sum(downlinks == uplinks for downlinks, uplinks in pairs) > len(pairs) / 2


def test_a_population_satisfies_rules_over_three_cells():
    owners, domains, edges = build_queen_graph()
    documents = build_documents(owners + ["op0"] * 2, domains + domains[:2], edges)
    rule = MaxDistinct(("c0", f"c{SQUARE_COUNT}", f"c{SQUARE_COUNT + 1}"), 1)
    documents[0] = replace_fields(documents[0], rules=documents[0].rules | {"site": rule})
    solve_by_population(documents)


def test_lane_values_reach_only_neighbours_are_reported_and_grow_one_channel_at_a_time():
    owners, domains, edges = build_queen_graph()
    edges.append((0, SQUARE_COUNT, DIFFERENT))
    documents = build_documents([*owners, "op0"], [*domains, range(2)], edges)
    network, records = solve_by_population(documents)
    cells = {document.operator: document.cells for document in documents}
    received = defaultdict(set)
    for _, sender, receiver, item in records:
        assert receiver in cells[sender][item.cell].shared_with
        if isinstance(item, Probe) and item.parent is not None:
            assert sender in cells[receiver][item.parent].shared_with
        if isinstance(item, LaneValues):
            assert set(item.indices or [0]) == set(range(len(item.channels)))
            assert len(set(item.channels) - received[sender, receiver, item.cell]) <= 1
            received[sender, receiver, item.cell].update(item.channels)
    assert max(map(len, received.values())) > 2
    assert all(channels <= network.shown[key] for key, channels in received.items())


def test_a_link_that_has_earned_nothing_sees_one_lane_value():
    options = replace(create_options(), dead_ends_per_channel=10**6)
    network = SearchNetwork(build_documents(*build_queen_graph()), options)
    records = record_items(network)
    network.start().run(5.0)
    values = {(item.cell, *item.channels) for *_, item in records if isinstance(item, LaneValues)}
    assert set(Counter(cell for cell, _ in values).values()) == {1}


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
    assert {item.cell for now, _, _, item in records if now > TIMEOUT_S} == {f"c{index}" for index in clique}
    channels = {cell: channel for values in network.get_values().values() for cell, channel in values.items()}
    assert all(channels[f"c{first}"] != channels[f"c{second}"] for first, second, _ in build_queen_graph()[2])


@pytest.mark.parametrize("seed", range(3))
def test_a_population_outlives_restarts_and_changed_documents(seed):
    random, documents = Random(seed), build_documents(*build_queen_graph())
    network = SearchNetwork(documents, create_options(), seed).start()
    while network.get_total("population_join_count") < SQUARE_COUNT:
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
    assert any(isinstance(item, Probe) and item.status is Status.SOLVED for *_, item in records)


@pytest.mark.parametrize("build_instance", [build_near_clique, build_cycle])
def test_an_eager_local_search_keeps_the_central_verdict(build_instance):
    options = create_options(
        start_activity=0.0, first_adoption_delay_s=0.0, adoption_delay_s=0.1, max_lane_count=4
    )
    adoption_count = 0
    for seed in range(6):
        network = SearchNetwork(build_instance(Random(seed)), options, seed).start()
        assert_central_verdict(network)
        adoption_count += network.get_total("adoption_count")
    assert adoption_count > 0


def test_the_bound_on_adoptions_lets_backtracking_finish():
    options = create_options(
        start_activity=0.0,
        first_adoption_delay_s=0.0,
        adoption_delay_s=0.05,
        adoption_backoff_factor=1.0,
        adoption_pause_s=2.0,
        population_ticks=10**6,
        max_adoption_count=2,
    )
    network = SearchNetwork(build_clique([f"op{index}" for index in range(5)], 4), options).start()
    assert network.run(60.0) == "unsatisfiable"
    assert max(engine.counters["adoption_count"] for engine in network.engines.values()) == 2


def test_widespread_conflict_starts_no_population_and_slows_backtracking():
    random, move_counts = Random(0), []
    edges = [(*pair, DIFFERENT) for pair in random.sample(list(combinations(range(120), 2)), 600)]
    documents = build_documents([f"op{index // 2}" for index in range(120)], [range(4)] * 120, edges)
    for cell_count in (10, 10_000):
        options = create_options(widespread_cell_count=cell_count, start_activity=1.0)
        network = SearchNetwork(documents, options).start()
        network.run(3.0)
        assert (network.get_total("population_join_count") > 0) == (cell_count > 120)
        move_counts.append(network.get_total("move_count"))
    assert 2 * move_counts[0] < move_counts[1]


def test_waves_complete_when_they_take_longer_than_their_first_timeout():
    options = create_options(wave_s=2.0, wave_timeout_s=0.5, max_lane_count=2)
    network = SearchNetwork(build_clique([f"op{index}" for index in range(8)], 7), options)
    records = record_items(network)
    network.start().run(15.0)
    assert any(isinstance(item, Probe) and item.sources for *_, item in records)


def test_the_tick_follows_the_delay_that_the_waves_measure(monkeypatch):
    monkeypatch.setattr(sys.modules[SearchNetwork.__module__], "HOP_S", 0.3)
    network = SearchNetwork(build_clique([f"op{index}" for index in range(8)], 7), create_options())
    records = record_items(network)
    network.start().run(60.0)
    items = [item for now, *link, item in records if now > 40.0 and link == ["op0", "op1"]]
    assert median(item.delay_s for item in items if isinstance(item, Probe)) == pytest.approx(0.3, rel=0.2)
    assert 20 < sum(isinstance(item, LaneValues) for item in items) < 60


def test_an_easy_search_does_not_import_numpy():
    program = (
        "import sys\n"
        "from chanmesh.model.document import Cell, Document\n"
        "from tests.search.network import SearchNetwork\n"
        "assert SearchNetwork([Document('op', {'x': Cell((1, 2))})]).start().run() == 'solved'\n"
        "assert 'numpy' not in sys.modules\n"
    )
    subprocess.run([sys.executable, "-c", program], check=True, cwd=Path(__file__).parents[2])
