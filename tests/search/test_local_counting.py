"""Counting among one operator's own cells."""

from collections import Counter
from itertools import combinations
from random import Random

import msgspec
import pytest
from pysat.solvers import Solver

from chanmesh.checkers.central_sat import Encoder
from chanmesh.checkers.problem import build_problem
from chanmesh.search.cliques.full_cliques import Candidate, iterate_full_cliques
from chanmesh.search.derivation import Footprint
from chanmesh.search.local_solver.lemmas import LocalCounting
from chanmesh.search.options import SearchOptions
from chanmesh.search.problem import LocalProblem
from tests.support.overfull_instances import OVERFULL_BUILDERS, relax_instance
from tests.support.random_instances import DIFFERENT, build_documents, check_derivations
from tests.support.search_network import SearchNetwork
from tests.support.search_scenarios import assert_solution

pytestmark = pytest.mark.timeout(60)  # Without counting, the solver's slices never end.


def list_clique_edges(cells):
    return [(first, second, DIFFERENT) for first, second in combinations(cells, 2)]


@pytest.mark.parametrize("build_instance", OVERFULL_BUILDERS)
def test_overfull_clique_of_one_operator_is_refuted_and_passes_the_audit(build_instance):
    owners, domains, edges = build_instance(14, Random(1))
    network = SearchNetwork(build_documents(["a"] * len(owners), domains, edges)).start()
    assert network.run() == "unsatisfiable"
    assert network.get_total("counting_nogood_count") == 1
    check_derivations(network)


def test_clique_that_a_neighbours_value_overfills_gives_a_nogood_over_that_value():
    edges = list_clique_edges(range(15))
    documents = build_documents(["a"] * 14 + ["b"], [range(14)] * 14 + [[3, 20]], edges)
    network = SearchNetwork(documents, committed={"a": {}, "b": {"c14": 3}})
    network.context_fields["a"] = {"offline": frozenset({"b"})}
    assert network.start(["a"]).run() == "unsatisfiable" and network.refutation.offline == ("b",)
    # The operator that declares the constraints has the higher priority.
    documents = build_documents(["b"] + ["a"] * 14, [[3, 20]] + [range(14)] * 14, edges + edges[:14] * 9)
    network = SearchNetwork(documents, SearchOptions(max_level=0), committed={"a": {}, "b": {"c0": 3}})
    network.start().engines["a"].receive("b", network.engines["b"].priority, [])
    assert network.run() == "solved"
    assert network.get_total("counting_nogood_count") == 1
    assert_solution(documents, network.get_values())
    check_derivations(network)


def test_two_exactly_full_cliques_are_refuted_without_an_overfull_one():
    """Cells 13 and 14 each need the channel that a clique of 13 leaves, but a table forbids that."""
    edges = [edge for edge in list_clique_edges(range(15)) if edge[0] < 13]
    edges += [(13, 15, {"type": "allowed", "tuples": [[channel, 20 + channel % 2] for channel in range(14)]})]
    edges += [(14, 15, {"type": "allowed", "tuples": [[channel, 21 - channel % 2] for channel in range(14)]})]
    network = SearchNetwork(build_documents(["a"] * 16, [range(14)] * 15 + [[20, 21]], edges)).start()
    assert network.run() == "unsatisfiable"
    assert network.get_total("counting_nogood_count") == 1
    check_derivations(network)


def test_lemmas_exclude_no_solution():
    clause_count = 0
    for seed in range(60):
        random = Random(seed)
        instance = relax_instance(relax_instance(random.choice(OVERFULL_BUILDERS)(6, random), random), random)
        (document,) = build_documents(["a"] * len(instance[0]), *instance[1:])
        problem = LocalProblem()
        problem.set_document(document)
        encoder = Encoder(build_problem([msgspec.to_builtins(document)]))
        counting = LocalCounting(problem, SearchOptions())
        with Solver(
            bootstrap_with=[each for batch in encoder.generate_clauses() for each in batch]
        ) as solver:
            for _ in range(6) if solver.solve() else ():
                blocked = {
                    cell: 1 << random.randrange(20) & cell.full_mask for cell in problem.cells.values()
                }
                for clause in (each for lemma in counting.find_lemmas(blocked) for each in lemma.clauses):
                    clause_count += 1
                    assert not solver.solve(
                        [
                            -variables[channel]
                            for cell, variables in zip(problem.cells.values(), encoder.literals, strict=True)
                            for bit, channel in enumerate(cell.channels, cell.offset)
                            if clause >> bit & 1
                        ]
                    ), seed
    assert clause_count > 500


def test_branch_and_bound_finds_exactly_the_violations_of_halls_condition():
    totals = Counter()
    for seed in range(200):
        random = Random(seed)
        lists = [random.sample(range(6), random.randint(2, 4)) for _ in range(9)]
        edges = {pair for pair in combinations(range(9), 2) if random.random() < 0.85}
        adjacency = [sum(1 << b for b in range(9) if (min(a, b), max(a, b)) in edges) for a in range(9)]
        expected = {
            (0, *others)
            for size in range(9)
            for others in combinations(range(1, 9), size)
            if edges.issuperset(combinations((0, *others), 2))
            and len(set(lists[0]).union(*(lists[index] for index in others))) <= size
        }
        candidates = [Candidate(Footprint(1), channels) for channels in lists]
        found = {tuple(sorted(each.members)) for each in iterate_full_cliques(candidates, adjacency, 1, 500)}
        assert found <= expected and bool(found) == bool(expected), seed
        totals[bool(expected)] += 1
    assert min(totals[True], totals[False]) > 30
