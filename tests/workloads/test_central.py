"""Central solvers against exhaustive enumeration with the model's own rule definitions."""

from itertools import product
from random import Random

import pytest

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.problem import is_satisfied
from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Allowed, Forbidden, Intermodulation, MaxDistinct, Offset, Separation
from chanmesh.testing.workloads.central import flatten_documents
from chanmesh.testing.workloads.central.min_conflicts import solve_with_min_conflicts

NAMES = "abcde"


def draw_rule(random):
    cells = tuple(random.sample(NAMES, random.randint(2, 4)))
    rows = list(product(range(6), repeat=len(cells[:3])))
    tuples = tuple(random.sample(rows, len(rows) // 2))
    return random.choice(
        [
            Separation(cells[:3], random.randint(0, 2)),
            Separation(cells[:2], random.randint(1, 5)),
            Offset(cells[:2], random.randint(0, 3)),
            Forbidden(cells[:3], tuples),
            Allowed(cells[:3], tuples),
            MaxDistinct(cells, random.randint(1, 3)),
            Intermodulation(cells, random.randint(1, 2), random.randint(2, 3)),
        ]
    )


def draw_case(seed):
    """Return a problem and all of its solutions."""
    random = Random(seed)
    cells = {name: Cell(tuple(random.sample(range(6), random.randint(1, 5)))) for name in NAMES}
    rules = {f"r{index}": draw_rule(random) for index in range(4)}
    solutions = [
        list(channels)
        for channels in product(*(cell.channels for cell in cells.values()))
        if all(rule.holds([channels[NAMES.index(name)] for name in rule.cells]) for rule in rules.values())
    ]
    return flatten_documents([Document("op", cells, rules)]), solutions


@pytest.fixture(scope="module")
def cases():
    cases = [draw_case(seed) for seed in range(300)]
    assert 90 < sum(bool(solutions) for _, solutions in cases) < 210
    return cases


@pytest.fixture
def cp_sat():
    pytest.importorskip("ortools")
    from chanmesh.testing.workloads.central import cp_sat

    return cp_sat


def assert_correct(result, solutions):
    assert result.status == ("solved" if solutions else "unsatisfiable")
    assert result.channels in (solutions or [None])


def test_checker_definitions_agree_with_the_model(cases):
    for problem, solutions in cases:
        assert solutions == [
            list(channels)
            for channels in product(*problem.domains)
            if all(
                is_satisfied(relation.definition, [channels[cell] for cell in relation.cells])
                for relation in problem.relations
            )
        ]


def test_cadical(cases):
    for problem, solutions in cases:
        assert_correct(solve_with_cadical(problem), solutions)


def test_cadical_with_large_domains():
    cells = dict.fromkeys("abc", Cell(tuple(range(40))))
    for distance, expected in ((26, "solved"), (25, "unsatisfiable")):
        rules = {"x": Offset(("a", "b"), 13), "y": Offset(("b", "c"), 13), "z": Offset(("a", "c"), distance)}
        assert solve_with_cadical(flatten_documents([Document("op", cells, rules)])).status == expected


def test_cp_sat(cases, cp_sat):
    for problem, solutions in cases:
        assert_correct(cp_sat.solve_with_cp_sat(problem, 60, 1), solutions)


def test_min_conflicts_solves_but_never_refutes(cases):
    for problem, solutions in cases:
        if solutions:
            assert_correct(solve_with_min_conflicts(problem, 60), solutions)
        else:
            assert solve_with_min_conflicts(problem, 0.001).status == "undecided"


def test_minimum_retuning(cases, cp_sat):
    random = Random(1)
    for problem, solutions in cases:
        # The last cell is new, and the first may have lost its channel.
        old_channels = [random.randrange(6), *(random.choice(domain) for domain in problem.domains[1:-1])]
        counts = [sum(old != new for old, new in zip(old_channels, row, strict=False)) for row in solutions]
        previous = {"op": dict(zip(NAMES, old_channels, strict=False))}
        assert cp_sat.compute_minimum_retuning(problem, previous, 60, 1) == (min(counts, default=None), True)


def test_minimum_retuning_follows_a_chain(cp_sat):
    cells = {f"c{index}": Cell((0, 1) if index else (1,)) for index in range(12)}
    rules = {f"r{index}": Separation((f"c{index}", f"c{index + 1}"), 1) for index in range(9)}
    previous = {"op": {f"c{index}": index % 2 for index in range(12)}}
    problem = flatten_documents([Document("op", cells, rules)])
    assert cp_sat.compute_minimum_retuning(problem, previous, 60, 1) == (10, True)
