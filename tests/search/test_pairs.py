"""Cells that breakout moves together."""

import pytest

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Offset, Separation
from chanmesh.search.options import SearchOptions
from chanmesh.search.pairs import find_pair
from chanmesh.search.problem import LocalProblem
from chanmesh.testing.workloads.generate import generate_scenario
from tests.search.network import SearchNetwork
from tests.search.scenarios import assert_solution


@pytest.mark.parametrize(
    ("rule", "expected_supports"),
    [(Offset(("a", "b"), 10), [[3], [4], [5], [0], [1], [2]]), (Separation(("a", "b"), 2), None)],
)
def test_only_a_nearly_functional_rule_makes_a_pair(rule, expected_supports):
    problem = LocalProblem()
    problem.set_document(Document("op", dict.fromkeys("ab", Cell((1, 2, 3, 11, 12, 13))), {"rule": rule}, {}))
    pair = find_pair(problem.cells["a"])
    assert (pair and pair.supports) == expected_supports


@pytest.mark.parametrize("seed", range(3))
def test_breakout_alone_solves_a_duplex_network(seed):
    documents = generate_scenario("duplex", 150, seed)
    options = SearchOptions(cold_start_window_s=0, max_disturbance_ratio=0, first_breakout_s=600)
    network = SearchNetwork(documents, options, seed, step_s=0.02).start()
    assert network.run(60) == "solved"
    assert_solution(documents, network.get_values())
    assert network.get_total("nogood_count") == 0
