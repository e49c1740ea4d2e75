"""P1: a reported solution satisfies every rule and constraint of the revisions that its epoch covers."""

from collections.abc import Iterator, Mapping

from chanmesh.checkers.problem import build_problem
from chanmesh.checkers.verify import check_relations
from chanmesh.model.result import Result
from chanmesh.testing.simulator.history import History, SavedRevision


def check_validity(history: History) -> Iterator[str]:
    for epoch in history.epochs:
        if epoch.is_solved:
            results = {
                operator: answers[0]
                for operator in epoch.covered
                if (answers := history.results.get((operator, epoch.number)))
            }
            for violation in check_solution(epoch.covered, results):
                yield f"epoch {epoch.number}: {violation}"


def check_solution(covered: Mapping[str, SavedRevision], results: Mapping[str, Result]) -> Iterator[str]:
    """`results` may lack an operator that lost its disk. Relations with its cells are then skipped."""
    problem = build_problem(revision.document for revision in covered.values())
    for operator, result in results.items():
        cells, assignment = covered[operator].document["cells"], result.assignment or {}
        unbound = sorted(problem.unbound.get(operator, ()))
        if (result.status, sorted(result.unbound)) != ("incomplete" if unbound else "solved", unbound):
            yield f"{operator} reports {result.status} with unbound {result.unbound}, expected {unbound}"
        if assignment.keys() != cells.keys() or any(assignment[n] not in cells[n]["channels"] for n in cells):
            yield f"{operator} reports {assignment}, which does not fit the domains of its cells"
    channels = [
        (results[operator].assignment or {}).get(cell) if operator in results else None
        for operator, cell in problem.cells
    ]
    yield from check_relations(problem, channels)
