"""The local solver's work in one step."""

from itertools import combinations

from chanmesh.search.local_solver.restrictions import Layout
from chanmesh.search.local_solver.sat import LocalSolver
from chanmesh.search.options import SearchOptions
from chanmesh.search.problem import LocalProblem
from tests.search.scenarios import build_documents


def test_probes_stop_when_the_step_budget_is_spent_and_resume_in_the_next_step():
    cells = [f"own/c{index}" for index in range(12)]
    (document,) = build_documents(dict.fromkeys(cells, range(12)), list(combinations(cells, 2)))
    problem = LocalProblem()
    problem.set_document(document)
    solver = LocalSolver(problem, Layout(problem), SearchOptions())
    without_lowest_channel = sum(1 << cell.offset for cell in problem.cells.values())
    without_first_cell = problem.cells["c0"].full_mask
    assert solver.is_infeasible(without_first_cell)
    for _ in range(40):
        assert not solver.is_infeasible(without_lowest_channel)  # A pigeonhole problem: each probe times out.
    assert solver.is_exhausted
    assert not solver.is_infeasible(without_first_cell)
    solver.begin_step()
    assert solver.is_infeasible(without_first_cell)
