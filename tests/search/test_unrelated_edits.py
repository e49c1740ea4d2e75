"""An edit discards only what the search has derived about the cells that rules connect to the edited ones."""

from itertools import combinations, product
from random import Random

import pytest
from msgspec.structs import replace

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Separation
from chanmesh.search.assignment import Assignment
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import AttemptContext
from chanmesh.search.local_solver import lazy_solver, sat
from chanmesh.search.local_solver.restrictions import RankedClause, Restrictions
from chanmesh.search.options import SearchOptions, SolverOptions
from chanmesh.search.problem import LocalProblem, find_connected_cells
from tests.support.random_instances import check_derivations
from tests.support.search_network import SearchNetwork


def edit_unrelated_cells(engine, document, index):
    """The new cells come first and vary in size, so they shift the wide masks of all others."""
    cells = {name: Cell(tuple(range(index, index + 2 + index % 3))) for name in ("u", f"v{index}")}
    rules = {"unrelated": Separation(tuple(cells), 1)}
    edited = replace(document, cells=cells | document.cells, rules=rules | dict(document.rules))
    engine.rebase(edited, {"u": index, f"v{index}": index + 1})


@pytest.mark.parametrize(
    "solver",
    [
        SolverOptions(),
        SolverOptions(max_channel_count=0),
        SolverOptions(max_channel_count=0, max_formula_size=400),
    ],
    ids=["whole", "lazy", "lazy with splits"],
)
def test_local_search_ends_although_unrelated_cells_keep_changing(solver, monkeypatch):
    monkeypatch.setattr(sat, "STEP_CONFLICT_COUNT", 10)
    monkeypatch.setattr(lazy_solver, "STEP_WORK", 500)
    cells = {f"c{index}": Cell(tuple(range(5))) for index in range(6)}
    document = Document("a", cells, {"site": Separation(tuple(cells), 1)})
    engine = SearchEngine("a", SearchOptions(has_counting=False, solver=solver), 0)
    engine.set_document(document)
    engine.begin_attempt(AttemptContext(b"tag", False, {}, set(), {}), 0.0)
    for index in range(1000):
        if any(engine.step(0.0).refutation for _ in range(2)):
            break
        edit_unrelated_cells(engine, document, index)
    assert 1 < index < 999


def test_counting_ends_although_unrelated_cells_keep_changing():
    names = [f"n{index:02}" for index in range(12)]
    documents = [
        Document(
            name,
            {"x": Cell(tuple(range(11)), shared_with=tuple(each for each in names if each != name))},
            constraints={peer: Separation(("x", f"{peer}/x"), 1) for peer in names if peer < name},
        )
        for name in names
    ]
    network = SearchNetwork(documents).start()
    for index in range(400):
        if network.run(0.03 * (index + 1)) == "unsatisfiable":
            break
        for document in documents:
            edit_unrelated_cells(network.engines[document.operator], document, index)
            network.schedule_step(document.operator)
    assert network.refutation is not None
    check_derivations(network)


def edit_document(document, random):
    cells, rules = dict(document.cells), dict(document.rules)
    name = random.choice("abcdef")
    if random.random() < 0.15 and len(cells) > 3:
        cells.pop(name, None)
    elif random.random() < 0.6:
        cells[name] = Cell(tuple(random.sample(range(4), random.randint(1, 3))))
    else:
        rules[random.choice("rst")] = Separation(
            random.choice(list(combinations(cells, 2))), random.randint(1, 3)
        )
    return Document("a", cells, {key: rule for key, rule in rules.items() if set(rule.cells) <= cells.keys()})


def is_solution(problem, values, clauses):
    state = sum(value << cell.offset for cell, value in values.items())
    channels = {cell.name: cell.get_channel(value) for cell, value in values.items() if value}
    return (
        channels.keys() == problem.cells.keys()
        and all(rule.holds([channels[name] for name in rule.cells]) for rule in problem.rules)
        and not any(all(part & state for part in clause) for clause in clauses)
    )


@pytest.mark.parametrize(
    ("solver_type", "max_formula_size"),
    [(sat.LocalSolver, 0), (lazy_solver.LazySolver, 20), (lazy_solver.LazySolver, 10**6)],
)
def test_solver_answers_for_the_latest_document(solver_type, max_formula_size, monkeypatch):
    monkeypatch.setattr(lazy_solver, "STEP_WORK", 150)
    outcome_types = []
    for seed in range(60):
        random, problem = Random(seed), LocalProblem()
        problem.set_document(Document("a", {name: Cell((0, 1, 2)) for name in "abcde"}))
        solver = solver_type(problem, SearchOptions(solver=SolverOptions(max_formula_size=max_formula_size)))
        pairs = [random.sample("abcde", 2) for _ in range(5)]
        nogoods = [{name: random.randint(1, 7) for name in pair} for pair in pairs]
        for _ in range(40):
            changed = problem.set_document(edit_document(problem.document, random))
            assert solver.update_cells(find_connected_cells(changed))
            cells, assignment = problem.cells, Assignment(problem, {})
            clauses = [
                tuple((mask & cells[name].full_mask) << cells[name].offset for name, mask in each.items())
                for each in nogoods
                if each.keys() <= cells.keys()
            ]
            reasons = [RankedClause(clause) for clause in clauses if all(clause)]
            for reason in reasons:
                reason.is_binding = True
            for _ in range(random.randint(0, 6) * all(cell.channels for cell in cells.values())):
                solver.begin_step()
                outcome = solver.solve(Restrictions(assignment, reasons, 0, set()), assignment.values)
                outcome_types.append(type(outcome))
                if isinstance(outcome, sat.Core):
                    used = [each.clause for each in outcome.clauses]
                    rows = product(
                        *(
                            [(cell, cell.find_value(each)) for each in cell.channels]
                            for cell in cells.values()
                        )
                    )
                    assert not any(is_solution(problem, dict(row), used) for row in rows)
                elif outcome is not None:
                    assert is_solution(problem, outcome, clauses)
    assert min(outcome_types.count(dict), outcome_types.count(sat.Core)) > 100
