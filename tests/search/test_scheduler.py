"""When the scheduler starts and stops each search, and its two rules in the completeness argument."""

from dataclasses import replace
from math import inf
from random import Random
from types import SimpleNamespace

import pytest

from chanmesh.search.hard_regions.regions.planner import Planner
from chanmesh.search.hard_regions.regions.region import Region
from chanmesh.search.options import RegionOptions, SchedulerOptions, SearchOptions
from chanmesh.search.scheduler import Scheduler
from chanmesh.search.stall import StallDetector
from chanmesh.testing.workloads.contradictions import add_contradiction
from chanmesh.testing.workloads.generate import generate_workload
from chanmesh.wire.search.regions import Echo, Phase, Plan
from tests.support.random_instances import DIFFERENT, build_clique, build_documents
from tests.support.regions import (
    BOARD_SIZE,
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

ALWAYS_DENSE = RegionOptions(dense_cell_count=1, dense_degree=0)
LATE_STALL = SchedulerOptions(stall_dead_end_count=2, global_stall_level=inf, global_stall_age_s=inf)


@pytest.mark.parametrize("kind", ["tight", "duplex"])
def test_a_search_that_converges_runs_backtracking_alone(kind):
    network = SearchNetwork(generate_workload(kind, 300, 1).documents).start()
    assert network.run() == "solved"
    assert network.get_total("dead_end_count") > 0 == network.get_total("stall_count")


@pytest.mark.parametrize("kind", ["odd-cycle", "wheel", "offset-cycle", "precedence", "private-cycle"])
def test_the_default_is_never_much_slower_than_backtracking_alone(kind):
    documents = add_contradiction(generate_workload("medium", 40, 2), kind, 2, span=9)
    network = SearchNetwork(documents).start()
    assert network.run(60) == "unsatisfiable"
    plain = SearchNetwork(documents, BACKTRACKING_ONLY).start()
    assert plain.run(max(0, network.now - 5) / 1.5) == "timeout"


def start_overfull_change(operator_count, is_cpu_busy):
    """The last of a clique's operators adds its cell, for which no channel is left."""
    names = [f"op{index}" for index in range(operator_count)]
    documents = build_clique(names, operator_count - 1)
    committed = {
        document.operator: dict.fromkeys(document.cells, index)
        for index, document in enumerate(documents[:-1])
    }
    network = SearchNetwork(documents, LANES, committed=committed | {names[-1]: {}})
    for fields in network.context_fields.values():
        fields["load"] = SimpleNamespace(is_cpu_busy=is_cpu_busy)
    return network.start(names[-1:])


@pytest.mark.parametrize(
    ("operator_count", "is_cpu_busy", "is_deferred"), [(9, False, False), (9, True, True), (14, True, False)]
)
def test_a_busy_cpu_defers_the_regions_of_sparse_cells_for_a_while(operator_count, is_cpu_busy, is_deferred):
    network = start_overfull_change(operator_count, is_cpu_busy)
    network.run(LANES.regions.failure_timeout_s - 1)
    assert (network.get_total("region_count") == 0) == is_deferred
    network.run(LANES.regions.failure_timeout_s + 5)
    assert network.get_total("region_count") > 0


def test_members_of_a_region_that_started_on_a_spare_cpu_defer_nothing_on_a_busy_one():
    network = start_overfull_change(9, is_cpu_busy=False)
    network.run(8.0)
    for fields in network.context_fields.values():
        fields["load"].is_cpu_busy = True
    network.run(9.0)
    assert not any(engine._attempt.hard_regions._is_deferring for engine in network.engines.values())


def test_the_candidate_is_at_rest_in_a_dense_region():
    options = replace(LANES, regions=ALWAYS_DENSE)
    network = SearchNetwork(build_clique([f"op{index}" for index in range(8)], 7), options).start()
    network.run(8.0)
    move_count, item_count = network.get_total("move_count"), network.item_counts["LaneValues"]
    network.run(12.0)
    assert network.get_total("move_count") == move_count
    assert network.item_counts["LaneValues"] > item_count


def test_two_hard_parts_that_share_a_hub_and_a_cell_are_solved_in_separate_regions():
    owners, domains, edges = build_queen_graph()
    edges += [(first + SQUARE_COUNT, second + SQUARE_COUNT, rule) for first, second, rule in edges]
    edges += [
        (cell, 2 * SQUARE_COUNT, DIFFERENT) for start in (0, SQUARE_COUNT) for cell in range(start, start + 3)
    ]
    owners = [*owners, "op0", "op0", *(f"second-{owner}" for owner in owners[2:]), "op0"]
    documents = build_documents(owners, domains * 2 + [range(12)], edges)
    network = SearchNetwork(documents, LANES)
    records = record_items(network)
    assert network.start().run(60) == "solved"
    assert_solution(documents, network.get_values())
    assert SQUARE_COUNT <= max(plan.cell_count for plan in list_plans(records)) <= SQUARE_COUNT + 4


def test_a_region_starts_from_the_committed_channels_and_undoes_what_thrashing_retuned():
    owners, domains, edges = build_queen_graph()
    committed = {owner: {} for owner in (*owners, "new")}
    for cell, owner in enumerate(owners):
        committed[owner][f"c{cell}"] = (2 * (cell // BOARD_SIZE) + cell % BOARD_SIZE) % CHANNEL_COUNT
    # Only an eighth channel for cell 14 makes room, and backtracking tries the others first.
    domains[14] = range(8)
    edges += [(SQUARE_COUNT, cell, DIFFERENT) for cell in range(12, 18)]
    taken = [committed[owners[cell]][f"c{cell}"] for cell in range(12, 18)]
    documents = build_documents([*owners, "new"], [*domains, taken], edges)
    options = SearchOptions(scheduler=SchedulerOptions(stall_activity=0.5), regions=ALWAYS_DENSE)
    network = SearchNetwork(documents, options, committed=committed).start(["new"])
    assert network.run(30) == "solved"
    assert network.get_total("adoption_count") > 0
    values = committed | network.get_values()
    assert (
        sum(
            values[owner][name] != channel
            for owner in committed
            for name, channel in committed[owner].items()
        )
        <= 3
    )


@pytest.mark.parametrize(("max_suspension_s", "verdict"), [(0.3, "unsatisfiable"), (inf, "timeout")])
def test_backtracking_decides_during_a_suspension(max_suspension_s, verdict):
    scheduler = replace(EAGER_SPACES.scheduler, max_suspension_s=max_suspension_s)
    options = replace(LANES, scheduler=scheduler, regions=ALWAYS_DENSE, lanes=replace(LANES.lanes, count=4))
    network = SearchNetwork(build_clique(list("abcde"), 4), options).start()
    assert network.run(60) == verdict


@pytest.mark.parametrize(("max_adoption_count", "verdict"), [(2, "unsatisfiable"), (10**9, "timeout")])
def test_adoptions_are_finite(max_adoption_count, verdict, monkeypatch):
    """Every region hands over the same wrong values at once, and the pause after each is long."""

    def hand_over_first_channels(region, now):
        region.is_over, region.result = True, dict.fromkeys(region.cells, 1)

    monkeypatch.setattr(Region, "advance_wave", hand_over_first_channels)
    scheduler = SchedulerOptions(
        stall_activity=0.01,
        global_stall_level=1,
        min_conflicts_tick_count=0,
        max_adoption_count=max_adoption_count,
    )
    options = SearchOptions(has_counting=False, scheduler=scheduler)
    assert SearchNetwork(build_clique(list("abcde"), 4), options).start().run(30) == verdict


def test_a_crowded_cell_starts_a_region_long_before_a_global_attempt_stalls():
    options = replace(LANES, scheduler=LATE_STALL)
    network = SearchNetwork(build_clique([f"op{index}" for index in range(18)], 17), options)
    records = record_items(network)
    network.start().run(12.0)
    plan = list_plans(records)[-1]
    assert (plan.cell_count, plan.is_tentative, network.get_total("stall_count")) == (18, False, 0)


def test_a_busy_cpu_defers_the_counting_in_the_young_regions_of_a_global_attempt(monkeypatch):
    counted_waves = []

    def record_count(scheduler, cells, now):
        regions = (
            filter(None, map(scheduler.hard_regions._find_region, cells)) if scheduler.hard_regions else ()
        )
        counted_waves.extend(region.plan.wave for region in regions if region.plan.is_dense and now > 6)

    monkeypatch.setattr(Scheduler, "_start_counting", record_count)
    options = replace(LANES, regions=ALWAYS_DENSE, lanes=replace(LANES.lanes, count=4, max_count=4))
    network = SearchNetwork(build_clique(list("abcdefgh"), 7), options)
    for fields in network.context_fields.values():
        fields["load"] = SimpleNamespace(is_cpu_busy=True)
    network.start().run(20.0)
    assert min(counted_waves) == 20


def test_a_tentative_region_takes_no_sparse_cell_and_ends(monkeypatch):
    monkeypatch.setattr(StallDetector, "_is_crowded", lambda *_: True)
    options = replace(LANES, scheduler=LATE_STALL)
    network = SearchNetwork(build_clique([f"op{index}" for index in range(8)], 7), options).start()
    network.run(10.0)
    assert 0 < network.get_total("region_count") == network.get_total("region_join_count") <= 8
    assert not any(map(list_regions, network.engines.values()))


def test_an_old_global_attempt_stalls_after_less_work():
    stall_counts = []
    for age_s in (0.3, 30.0):
        options = SearchOptions(has_counting=False, scheduler=SchedulerOptions(global_stall_age_s=age_s))
        network = SearchNetwork(build_clique(list("abcdefgh"), 7), options).start()
        network.run(1.5)
        stall_counts.append(network.get_total("stall_count"))
    assert stall_counts[0] > stall_counts[1]


@pytest.mark.parametrize(("best_cost", "expected"), [(84, Phase.SEARCH), (20, Phase.ADOPT)])
def test_a_full_region_hands_over_only_a_lane_far_better_than_the_candidate(best_cost, expected):
    """A city that handed over a slightly better lane started again every 50 s, and never finished."""
    (engine,) = SearchNetwork(build_clique(["a"], 1)).start().engines.values()
    planner = Planner(engine._attempt.scope, Random(1), 0)
    total = Echo(1, 9, best_cost.to_bytes(4, "little"), bytes(4), 1, cell_count=620, conflict_count=196)
    assert planner.plan_wave(Plan(1, 9, bytes(4), Phase.COUNT), total, 1, 20).phase is expected


EAGER_DIVERGENCE = SchedulerOptions(divergence_age_s=1, divergence_conflict_count=1, divergence_duration_s=6)


def test_every_agent_hears_of_a_divergence_once_from_each_neighbour_and_starts_no_region():
    documents = generate_workload("small-operators", 100, 1).documents
    network = SearchNetwork(documents, SearchOptions(scheduler=EAGER_DIVERGENCE)).start()
    network.run(5.9)
    link_count = sum(len(sharing.declarations) for sharing in network.sharings.values())
    assert network.item_counts["Divergence"] == link_count
    assert network.get_total("min_conflicts_tick_count") > 0 == network.get_total("region_count")


@pytest.mark.parametrize(("kind", "expected"), [("small-operators", True), ("medium", False)])
@pytest.mark.parametrize("step_s", [0.0, 20.0])
def test_divergence_depends_on_the_network_and_not_on_the_speed_of_the_machines(
    monkeypatch, kind, expected, step_s
):
    monkeypatch.setattr("chanmesh.search.stall._MIN_LEVEL", 0.1)
    scheduler = SchedulerOptions(divergence_age_s=0, divergence_conflict_count=4)
    documents = generate_workload(kind, 300, 1).documents
    network = SearchNetwork(documents, SearchOptions(scheduler=scheduler), step_s=step_s).start()
    network.run(3.0 + 20 * step_s)
    assert bool(network.item_counts["Divergence"]) is expected


def test_slow_machines_do_not_stall_a_converging_solve():
    network = SearchNetwork(generate_workload("tight", 300, 1).documents, step_s=20.0).start()
    assert (network.run(10_000), network.get_total("stall_count")) == ("solved", 0)


def test_a_contradiction_is_refuted_after_a_divergence():
    options = SearchOptions(has_counting=False, scheduler=EAGER_DIVERGENCE)
    network = SearchNetwork(build_clique(list("abcdef"), 5), options).start()
    assert network.run(120) == "unsatisfiable"
    assert network.item_counts["Divergence"] > 0
