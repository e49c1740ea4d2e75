"""Incremental updates of an agent's own problem."""

from random import Random

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Offset, Separation
from chanmesh.search.problem import LocalProblem


def describe_cells(problem):
    return {
        name: (cell.channels, cell.offset, sorted(repr(entry[:2]) for entry in cell.rules))
        for name, cell in problem.cells.items()
    }


def test_a_sequence_of_documents_gives_the_same_problem_as_the_last_alone():
    random, problem, pruned_count = Random(1), LocalProblem(), 0
    cells, rules = {}, {}
    for _ in range(1_000):
        # Cell i always has channel 2i, which satisfies every rule, so that the pruning has one fixed point.
        first, second = random.sample(range(8), 2)
        pair, distance = (str(first), str(second)), 2 * abs(first - second)
        if random.random() < 0.1:
            cells = {name: cell for name, cell in cells.items() if name != pair[0]}
        elif random.random() < 0.5:
            cells = cells | {pair[0]: Cell(tuple({2 * first, *random.sample(range(16), 9)}))}
        else:
            rules = rules | {f"r{random.randrange(8)}": random.choice([Offset, Separation])(pair, distance)}
        rules = {name: rule for name, rule in rules.items() if cells.keys() >= set(rule.cells)}
        expected = LocalProblem()
        for each in (problem, expected):
            each.set_document(Document("a", cells, rules))
        assert describe_cells(problem) == describe_cells(expected)
        pruned_count += any(len(problem.cells[name].channels) < len(cells[name].channels) for name in cells)
    assert pruned_count > 500


def test_an_addition_leaves_the_other_cells_checked():
    cells, rules = dict.fromkeys("abc", Cell((1, 2, 3))), {"r": Separation(("a", "b", "c"), 1)}
    problem = LocalProblem()
    problem.set_document(Document("a", cells, rules))
    problem.unchecked_cells = {}
    problem.set_document(
        Document("a", cells | {"new": cells["a"]}, rules | {"s": Separation(("a", "new"), 1)})
    )
    assert {cell.name for cell in problem.unchecked_cells} == {"a", "new"}
