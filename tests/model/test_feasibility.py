"""`solve_document` against enumeration with the independent checker."""

import itertools
import random
from collections import Counter

import msgspec

from chanmesh.checkers.problem import is_satisfied
from chanmesh.model.document import Cell, Document
from chanmesh.model.feasibility import Contradiction, solve_document
from chanmesh.model.rules import Allowed, Forbidden, Intermodulation, MaxDistinct, Offset, Separation


def create_document(generator):
    cells = {}
    for name in "abcde":
        channels = tuple(generator.sample(range(6), generator.randint(1, 4)))
        locked = channels[-1] if generator.random() < 0.1 else None
        cells[name] = Cell(
            channels, locked=locked, retune_cost=generator.choice([1, 1, 9]), preferred=channels[2:]
        )
    rules = {}
    for index in range(generator.randrange(5)):
        pair, group = (tuple(generator.sample(list(cells), size)) for size in (2, 3))
        rows = tuple(generator.sample(list(itertools.product(range(6), repeat=2)), 15))
        rules[f"r{index}"] = generator.choice(
            [
                Separation(group, generator.randrange(3)),
                Offset(pair, generator.randrange(3)),
                Allowed(pair, rows),
                Forbidden(pair, rows),
                MaxDistinct(group, 2),
                Intermodulation(group),
            ]
        )
    return Document("own", cells, rules)


def list_solutions(document, rule_names):
    rules = [msgspec.to_builtins(document.rules[name]) for name in rule_names]
    rows = itertools.product(*(cell.domain for cell in document.cells.values()))
    assignments = (dict(zip(document.cells, row, strict=True)) for row in rows)
    return [
        values
        for values in assignments
        if all(is_satisfied(rule, [values[cell] for cell in rule["cells"]]) for rule in rules)
    ]


def find_moved_cells(start, values):
    return {cell for cell, channel in start.items() if values[cell] != channel}


def test_solutions_move_no_cell_needlessly_and_contradictions_are_minimal():
    generator, outcome_counts = random.Random(3), Counter()
    for _ in range(600):
        document = create_document(generator)
        start = {name: generator.choice([*document.cells[name].channels, 7]) for name in "abcd"}
        outcome, solutions = solve_document(document, start), list_solutions(document, document.rules)
        outcome_counts[type(outcome)] += 1
        if isinstance(outcome, Contradiction):
            assert not list_solutions(document, outcome.rules)
            assert all(list_solutions(document, set(outcome.rules) - {name}) for name in outcome.rules)
        else:
            assert outcome in solutions
            moved = find_moved_cells(start, outcome)
            assert not any(find_moved_cells(start, other) < moved for other in solutions)
    assert min(outcome_counts[dict], outcome_counts[Contradiction]) > 100


def test_cheap_cells_move_first_and_to_preferred_channels():
    cells = {
        "critical": Cell((1, 2, 3), retune_cost=3),
        "left": Cell((1, 2, 3), preferred=(3,)),
        "right": Cell((1, 2, 3), preferred=(2,)),
    }
    rules = {name: Separation((name, "critical"), 1) for name in ("left", "right")}
    outcome = solve_document(Document("own", cells, rules), dict.fromkeys(cells, 1))
    assert outcome == {"critical": 1, "left": 3, "right": 2}


def test_overfull_site_is_found_by_counting_and_a_hard_group_hides_no_other(monkeypatch):
    monkeypatch.setattr("chanmesh.model.feasibility.MAX_CONFLICT_COUNT", 100)
    cells = {f"c{index}": Cell(tuple(range(12))) for index in range(13)}
    pairs = {
        "-".join(pair): Forbidden(pair, tuple((n, n) for n in range(12)))
        for pair in itertools.combinations(cells, 2)
    }
    assert solve_document(Document("own", cells, pairs), {}) is None
    site = {"site": Separation(tuple(cells), 1)}
    assert solve_document(Document("own", cells, site), {}) == (tuple(cells), ("site",))
    cells |= {"x": Cell((1,)), "y": Cell((2,))}
    rules = {**pairs, "duplex": Offset(("x", "y"), 5)}
    assert solve_document(Document("own", cells, rules), {}) == (("x", "y"), ("duplex",))


def test_lists_that_are_too_long_to_encode_are_solved_by_backtracking():
    cells = {"a": Cell((0, 9_000)), "b": Cell(tuple(range(1, 10_000))), "c": Cell((5,))}
    rules = {"pair": Offset(("a", "b"), 1), "apart": Separation(("b", "c"), 100)}
    assert solve_document(Document("alder", cells, rules), {}) == {"a": 9_000, "b": 8_999, "c": 5}
