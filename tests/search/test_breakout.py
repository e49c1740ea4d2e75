"""Breakout after a divergence: who moves first, and how many frames a network needs."""

from random import Random

from chanmesh.search.hard_regions.local_search.breakout import Breakout
from chanmesh.search.options import SchedulerOptions, SearchOptions
from chanmesh.testing.workloads.generate import generate_workload
from chanmesh.wire.search.abt import Divergence
from tests.support.search_network import SearchNetwork


def start_diverged_network(kind, operator_count, seed):
    """Return a network whose agents have chosen their first values, and have heard of a divergence."""
    documents = generate_workload(kind, operator_count, seed).documents
    options = SearchOptions(cold_start_window_s=0, scheduler=SchedulerOptions(divergence_age_s=1e9))
    network = SearchNetwork(documents, options, seed).start()
    network.run(0.01)
    for operator, engine in network.engines.items():
        for peer in list(network.sharings[operator].declarations)[:1]:
            engine.receive(peer, (), [Divergence()])
            network.schedule_step(operator)
    return network


def test_a_diverged_network_is_solved_with_few_frames_and_without_regions():
    network = start_diverged_network("very-tight", 600, 1)
    assert network.run(120) == "solved"
    assert network.get_total("region_count") == 0
    assert network.frame_count < 35_000  # Min-conflicts needs over 40,000.


def test_an_engine_reports_a_divergence_only_in_the_attempt_that_had_it():
    engine = next(iter(start_diverged_network("very-tight", 30, 1).engines.values()))
    assert engine.has_diverged
    engine.end_attempt()
    assert not engine.has_diverged


def test_a_cell_of_high_degree_leaves_a_new_conflict_to_its_neighbours():
    network = start_diverged_network("small-operators", 600, 1)
    network.run(0.07)
    scopes = [engine._attempt.scope for engine in network.engines.values()]
    pairs = [(scope, arc.cell) for scope in scopes for arc in scope.assignment.violated_arcs]
    scope, cell = max(pairs, key=lambda pair: len(pair[1].arcs))
    breakout = Breakout(scope, Random(1), lambda arc: False, lambda cell: False)
    assert breakout.run_tick([cell]) == {}
    breakout.clear_waits()
    assert breakout.run_tick([cell]) == {}
    assert any(cell in breakout.run_tick([cell]) for _ in range(10))
