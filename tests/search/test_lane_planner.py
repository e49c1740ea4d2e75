"""The root's decisions about the lanes, and their effect on the retuned cells."""

from itertools import combinations
from math import inf

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.lanes import Settings, run_scenario
from chanmesh.search.hard_regions.local_search.code_table import build_item
from chanmesh.search.hard_regions.local_search.lane_planner import LanePlanner
from chanmesh.search.hard_regions.local_search.selection import encode_integers
from chanmesh.search.options import LaneOptions, SearchOptions
from chanmesh.testing.workloads.files import write_scenario
from chanmesh.wire.search.regions import Echo
from tests.support.populations import REGION, create_population, list_lanes, show_all_channels
from tests.support.random_instances import DIFFERENT, build_documents

OPTIONS = LaneOptions(count=8, max_count=32, doubling_wave_count=5, restart_wave_count=20)


def plan_wave(planner, cost=1, retuning_count=0, is_dense=True, cell_count=100):
    costs, retunings = (encode_integers(np.full(8, each)) for each in (cost, retuning_count))
    total = Echo(1, 1, costs, retunings, OPTIONS.max_count, cell_count=cell_count)
    planner.record_wave(total, cost == 0, may_improve=True, is_dense=is_dense)
    return planner.plan_lanes(total)


def test_only_an_unsolved_dense_region_widens_its_lanes():
    planner = LanePlanner(OPTIONS)
    assert {len(plan_wave(planner, is_dense=False).sources) // 4 for _ in range(30)} == {8}
    counts = [len(plan_wave(planner, cell_count=500).sources) // 4 for _ in range(30)]
    assert counts == [8] * 4 + [16] * 5 + [32] * 21


def test_a_town_widens_its_lanes_sooner_unless_it_grows_into_a_city():
    planner = LanePlanner(OPTIONS)
    counts = [len(plan_wave(planner, cell_count=each).sources) // 4 for each in [100] * 4 + [500]]
    assert counts == [8, 16, 16, 32, 16]


@pytest.mark.parametrize(("cell_count", "expected_count"), [(100, 32), (500, 8)])
def test_with_late_frames_only_a_town_widens_its_lanes_and_only_fourfold(cell_count, expected_count):
    planner, total = (
        LanePlanner(OPTIONS),
        Echo(1, 1, b"\1" * 32, bytes(32), 64, cell_count=cell_count, delay_s=0.3),
    )
    for _ in range(15):
        planner.record_wave(total, is_solved=False, may_improve=True, is_dense=True)
    assert len(planner.plan_lanes(total).sources) // 4 == expected_count


def test_the_lanes_are_narrow_only_while_the_spaces_have_priority():
    planner = LanePlanner(OPTIONS)
    for _ in range(10):
        plan_wave(planner)
    total = Echo(1, 1, bytes(128), bytes(128), OPTIONS.max_count)
    assert [len(planner.plan_lanes(total, each).sources) // 4 for each in (True, False)] == [8, 32]


def test_a_town_restores_ever_less_and_restarts_but_a_city_does_not_restart():
    planner, city_planner = LanePlanner(OPTIONS), LanePlanner(OPTIONS)
    plans = dict(enumerate((plan_wave(planner) for _ in range(45)), 1))
    assert [wave for wave, plan in plans.items() if plan.is_restoring] == [*range(1, 9), 12, 16]
    assert all(plan.restart_count == wave // 20 for wave, plan in plans.items())
    assert {plan_wave(city_planner, cell_count=500).restart_count for _ in range(45)} == {0}


def test_the_selection_prefers_few_retunings_only_until_a_restart():
    planner = LanePlanner(OPTIONS)
    total = Echo(1, 1, encode_integers(np.full(8, 1)), encode_integers(np.arange(8)), 8, cell_count=100)
    has_copies = []
    for _ in range(25):
        planner.record_wave(total, is_solved=False, may_improve=True, is_dense=True)
        has_copies.append(planner.plan_lanes(total).sources != encode_integers(np.arange(8)))
    assert has_copies == [True] * 19 + [False] * 6


def test_a_solution_is_improved_for_as_long_as_that_undoes_retunings():
    planner, states = LanePlanner(OPTIONS), []
    for retuning_count in (40, 40, 40, 30, 30, 30, 30):
        plan = plan_wave(planner, 0, retuning_count)
        states.append((planner.is_improving, plan.return_probability > 0))
    assert states == [(True, True), (True, False), (True, False)] * 2 + [(False, False)]


def test_a_solution_with_few_retunings_is_adopted_at_once():
    planner = LanePlanner(OPTIONS)
    plan_wave(planner, 0, 3)
    assert not planner.is_improving


def set_current_channels(documents, channels):
    return [
        replace(
            each,
            cells={name: replace(cell, current=channels[int(name[1:])]) for name, cell in each.cells.items()},
        )
        for each in documents
    ]


def test_an_improvement_undoes_a_swap_that_no_single_move_can_and_keeps_the_first_lane():
    documents = build_documents(["owner"] * 2, [(0, 1), (1, 0, 2)], [(0, 1, DIFFERENT)])
    population = create_population(set_current_channels(documents, (0, 1)), 16)
    first, second = population.cells.values()
    second.shown.show_channels([1])
    for member, index in ((first, 1), (second, 0)):
        member.set_values(np.full(16, index))
        population._record_change(member)
    for probability, expected in ((None, {(1, 0)}), (0.5, {(1, 0), (0, 1)})):
        if probability:
            population.perturb_lanes(probability)
        for _ in range(30):
            population.run_tick(1.0, is_restoring=False)
        lanes = list(zip(first.get_values().tolist(), second.get_values().tolist(), strict=True))
        assert set(lanes) == expected and lanes[0] == (1, 0)
    assert second.shown.channels == (0, 1)


def test_the_lanes_retune_the_fewest_cells_of_each_clique(tmp_path):
    """Two cells share a channel in each of six cliques."""
    edges = [(6 * k + a, 6 * k + b, DIFFERENT) for k in range(6) for a, b in combinations(range(6), 2)]
    documents = build_documents([f"op{index}" for index in range(36)], [range(6)] * 36, edges)
    write_scenario(tmp_path / "cliques.jsonl", set_current_channels(documents, [1, 1, 2, 3, 4, 5] * 6))
    settings = Settings(SearchOptions(lanes=LaneOptions(count=64, max_count=64)), 8, 7, 400)
    result = run_scenario(settings, (tmp_path / "cliques.jsonl", 0))
    assert (result.is_solved, result.retuned_count) == (True, 6)


def test_restarted_lanes_do_not_return_to_fit_a_neighbour_that_has_not_restarted():
    documents = build_documents(["a", "b"], [(1, 2)] * 2, [(0, 1, DIFFERENT)])
    population = create_population(documents, 64)
    show_all_channels(population)
    population.store_values(("b", "c1"), build_item(REGION, "c1", (2,), bytes(8), 1))
    for _ in range(5):
        population.run_tick(inf, is_restoring=False)
    population.restart_lanes()
    population.enter_wave(2, encode_integers(np.arange(64)), {})
    restarted = list_lanes(population)
    assert {lane["c0"] for lane in restarted} == {1, 2}
    for _ in range(5):
        population.run_tick(inf, is_restoring=False)
    assert list_lanes(population) == restarted
    population.store_values(("b", "c1"), build_item(REGION, "c1", (2,), bytes(8), 2))
    for _ in range(20):
        population.run_tick(inf, is_restoring=False)
    assert list_lanes(population) == [{"c0": 1}] * 64
