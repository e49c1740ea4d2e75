"""Separated cells under `max_distinct` or `intermodulation` get an audited verdict in bounded work."""

from collections import Counter
from dataclasses import replace
from itertools import combinations
from random import Random

import pytest
from msgspec import structs

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Forbidden, Intermodulation, MaxDistinct, Separation
from chanmesh.search.derivation import (
    Certificate,
    CountedCell,
    Derivation,
    Footprint,
)
from chanmesh.search.local_solver.lemmas import LocalCounting
from chanmesh.search.local_solver.sat import LocalSolver
from chanmesh.search.local_solver.usage_bounds import encode_usage_bound
from chanmesh.search.options import SearchOptions, SolverOptions
from chanmesh.search.problem import LocalProblem
from chanmesh.wire.fields import Nogood
from tests.support.random_instances import solve_centrally
from tests.support.usage_bounds import build_site, run_audit, run_search

SOLVER_OPTIONS = {
    "whole": SearchOptions(),
    "lazy": replace(SearchOptions(), solver=SolverOptions(max_channel_count=0)),
}


@pytest.mark.parametrize("solver", SOLVER_OPTIONS)
@pytest.mark.parametrize(("cell_count", "channel_count"), [(7, 30), (25, 30), (7, 4_096)])
def test_max_distinct_below_the_size_of_a_separation_is_refuted(cell_count, channel_count, solver):
    document = build_site(cell_count, MaxDistinct, cell_count - 1, channel_count=channel_count)
    assert run_audit(document, run_search(document, SOLVER_OPTIONS[solver], 20)) == {"site", "usage"}


@pytest.mark.parametrize("solver", SOLVER_OPTIONS)
@pytest.mark.parametrize(("cell_count", "transmitters", "separation"), [(8, 3, 1), (13, 2, 1), (7, 3, 3)])
def test_too_many_separated_cells_under_intermodulation_are_refuted(
    cell_count, transmitters, separation, solver
):
    document = build_site(cell_count, Intermodulation, 1, transmitters, separation=separation)
    assert run_audit(document, run_search(document, SOLVER_OPTIONS[solver])) == {"site", "usage"}


@pytest.mark.parametrize("solver", SOLVER_OPTIONS)
def test_largest_set_without_intermodulation_is_solved(solver):
    assert run_search(build_site(12, Intermodulation), SOLVER_OPTIONS[solver]) is None


def draw_site(random):
    """Most pairs of five cells differ. The rule "usage" has four or all of the cells."""
    names = ("p", "q", "r", "s", "t")
    cells = {name: Cell(tuple(random.sample(range(13), random.randint(3, 9)))) for name in names}
    members = tuple(random.sample(names, random.randint(4, 5)))
    intermodulation = Intermodulation(members, random.randint(1, 2), random.randint(2, 3))
    rules = {
        "usage": intermodulation if random.random() < 0.7 else MaxDistinct(members, random.randint(3, 4))
    }
    distance = random.randint(1, 2)
    for pair in combinations(names, 2):
        if (draw := random.random()) < 0.8:
            rules["".join(pair)] = Separation(pair, distance)
        elif draw < 0.9:
            rules["".join(pair)] = Forbidden(
                pair, tuple((each, each) for each in range(random.randint(11, 13)))
            )
    return Document("a", cells, rules)


def test_solver_with_its_bounds_agrees_with_the_central_solver():
    statuses = Counter()
    for seed in range(300):
        document, problem = draw_site(Random(seed)), LocalProblem()
        problem.set_document(document)
        for _, certificate in LocalCounting(problem, SearchOptions()).find_lemmas({}):
            if certificate.rule is not None:
                solver = LocalSolver(problem, SearchOptions())
                encode_usage_bound(solver, certificate, selector := solver.add_variable())
                solver.add_clause([selector])
                statuses[status := solve_centrally([document])] += 1
                assert solver.probe(0).core is None or status == "unsatisfiable", seed
    assert min(statuses["solved"], statuses["unsatisfiable"]) > 30


def test_audit_accepts_no_false_refutation_with_arbitrary_bounds():
    outcomes = Counter()
    for seed in range(400):
        document, certificates = draw_site(random := Random(seed)), []
        document.rules["other"] = draw_site(random).rules["usage"]
        for rule in random.sample(
            [document.rules["usage"], document.rules["other"], MaxDistinct(tuple(document.cells), 1)], 2
        ):
            names = random.choice([rule.cells, rule.cells, document.cells, rule.cells + rule.cells[:1]])
            footprint = Footprint(random.choice([0, 1, 1, 1, 2, 4]))
            certificates.append(
                Certificate(tuple(CountedCell(name, footprint, ()) for name in names), (), rule)
            )
        used = run_audit(document, Derivation(Nogood(bytes(16), "a", ()), (), (), tuple(certificates)))
        outcomes[used is None] += 1
        if used is not None:
            core = structs.replace(document, rules={name: document.rules[name] for name in used})
            assert solve_centrally([core]) == "unsatisfiable", seed
    assert min(outcomes[True], outcomes[False]) > 50


def test_audit_accepts_no_false_refutation_with_pairs_that_may_share_a_channel():
    outcomes = Counter()
    for seed in range(300):
        random, names = Random(seed), tuple("pqrstuv")
        all_pairs = list(combinations(range(len(names)), 2))
        pairs = random.sample(all_pairs, random.randint(2, 8))
        rules = {f"{a}-{b}": Separation((names[a], names[b]), 1) for a, b in all_pairs if (a, b) not in pairs}
        rules["usage"] = MaxDistinct(names, random.randint(3, 5))
        document = Document("a", dict.fromkeys(names, Cell(tuple(range(7)))), rules)
        cells = tuple(CountedCell(name, Footprint(1), ()) for name in names)
        certificate = Certificate(cells, tuple(pairs[seed % 2 :]), rules["usage"])
        is_accepted = run_audit(document, Derivation(Nogood(bytes(16), "a", ()), (), (), (certificate,)))
        outcomes[bool(is_accepted)] += 1
        assert not is_accepted or solve_centrally([document]) == "unsatisfiable", seed
    assert min(outcomes.values()) > 50


def test_bound_of_joined_odd_cycles_passes_the_audit():
    names = tuple(f"c{index}" for index in range(20))
    rules = {
        f"s{first}-{second}": Separation((names[first], names[second]), 1)
        for first, second in combinations(range(20), 2)
        if first // 5 != second // 5 or second - first in (1, 4)
    }
    rules["usage"] = MaxDistinct(names, 11)
    document = Document("a", dict.fromkeys(names, Cell(tuple(range(30)))), rules)
    assert run_audit(document, run_search(document, SearchOptions(), 20)) == rules.keys()


def test_bound_of_three_transmitters_over_a_long_list_passes_the_audit():
    document = build_site(8, Intermodulation, 1, 3, separation=20, channel_count=150)
    assert run_audit(document, run_search(document, SearchOptions())) == {"site", "usage"}
