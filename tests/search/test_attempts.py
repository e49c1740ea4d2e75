"""Whole attempts: restarts, determinism and malformed priorities."""

import pytest

from chanmesh.errors import PeerProtocolError
from chanmesh.search.options import SearchOptions
from tests.support.search_network import SearchNetwork
from tests.support.search_scenarios import assert_solution, build_documents, build_planted_colouring


def build_odd_wheel(rim_size):
    rim = [f"op{index}/c" for index in range(rim_size)]
    edges = [*zip(rim, rim[1:] + rim[:1], strict=True), *((cell, "centre/c") for cell in rim)]
    return build_documents(dict.fromkeys([*rim, "centre/c"], (1, 2, 3)), edges)


@pytest.mark.parametrize("options", [SearchOptions(), SearchOptions.textbook()], ids=["default", "textbook"])
@pytest.mark.parametrize("seed", range(5))
def test_a_planted_colouring_is_solved(options, seed):
    documents = build_planted_colouring(seed, 12, 3, 3, 75)
    network = SearchNetwork(documents, options, seed).start()
    assert network.run(10_000) == "solved"
    assert_solution(documents, network.get_values())


def test_a_seed_determines_the_run():
    documents = build_planted_colouring(3, 10, 3, 3, 70)
    first, second = (SearchNetwork(documents, seed=7).start() for _ in range(2))
    assert first.run() == second.run() == "solved"
    assert (first.now, first.frame_count, first.rows) == (second.now, second.frame_count, second.rows)


def test_a_restart_resumes_with_the_values_the_level_and_the_nogoods():
    domains = {"upper/c": [1, 2, 3], "upper/d": [1, 2], "first/c": [1], "second/c": [2]}
    edges = [("first/c", "upper/c"), ("second/c", "upper/c"), ("first/c", "upper/d")]
    network = SearchNetwork(
        build_documents(domains, edges), SearchOptions(cold_start_window_s=0, max_level=3)
    ).start()
    assert network.run() == "solved"
    before = {operator: (engine.values, engine.priority) for operator, engine in network.engines.items()}
    assert before["upper"][0] == {"c": 3, "d": 2}
    for operator in before:
        network.restart(operator)
    assert network.run() == "solved"
    assert {
        operator: (engine.values, engine.priority) for operator, engine in network.engines.items()
    } == before
    assert network.get_total("nogood_count") == network.engines["upper"].counters["move_count"] == 0


@pytest.mark.parametrize("seed", range(20))
def test_a_refutation_completes_while_agents_restart(seed):
    network = SearchNetwork(build_odd_wheel(7), seed=seed).start()
    operators = list(network.engines)
    restart_count = 0
    while (verdict := network.run(0.3 * (restart_count + 1))) == "timeout":
        restart_count += 1
        network.restart(operators[(seed + restart_count) % len(operators)])
    assert verdict == "unsatisfiable"
    assert restart_count > 0


@pytest.mark.parametrize("priority", [(1,), (1, 2, 3), (1, 2, 3, 4), (-1, 2), (1, 2**40)])
def test_a_malformed_priority_is_refused_and_the_search_goes_on(priority):
    network = SearchNetwork(build_odd_wheel(3)).start()
    with pytest.raises(PeerProtocolError, match="priority"):
        network.engines["centre"].receive("op0", priority, [])
    assert network.run() == "unsatisfiable"
