"""P1: the channels in force satisfy the revisions in force, and each status says what is left out."""

from collections.abc import Hashable, Iterator, Mapping

from chanmesh.checkers.problem import Problem, build_problem, get_neighbour, get_terms
from chanmesh.checkers.verify import check_relations
from chanmesh.model.result import Result
from chanmesh.testing.simulator.history import Epoch, History


def check_validity(history: History) -> Iterator[str]:
    rejoined: set[str] = set()
    for epoch in history.epochs:
        rejoined.update(epoch.resets)
        results = {
            operator: answers[0]
            for operator in epoch.in_force
            if (answers := history.results.get((operator, epoch.number)))
            # A refuted member that has lost its disk does not know its channels.
            and not (
                answers[0].channels is None and operator in history.lost_disks and operator in epoch.refuted
            )
        }
        for violation in _check_epoch(epoch, results, rejoined):
            yield f"epoch {epoch.number}: {violation}"


def _check_epoch(epoch: Epoch, results: Mapping[str, Result], rejoined: set[str]) -> Iterator[str]:
    """`results` may lack an operator that lost its disk. Relations with its cells are then skipped."""
    problem = build_problem(revision.document for revision in epoch.in_force.values())
    whole = build_problem(each.document for each in (epoch.in_force | epoch.refuted).values())
    for operator, result in results.items():
        if (result.channels or {}).keys() != epoch.in_force[operator].document["cells"].keys():
            yield f"{operator} reports {result.channels}, which are not the cells of its revision in force"
        if any(rejoined.isdisjoint((operator, peer)) for peer in result.unverified):
            yield f"{operator} has unverified links to {result.unverified}, but neither end lost its disk"
        if operator not in epoch.refuted:
            yield from _check_status(epoch, result, problem, whole)
    channels = [
        (results[operator].channels or {}).get(cell) if operator in results else None
        for operator, cell in problem.cells
    ]
    for (operator, cell), domain, channel in zip(problem.cells, problem.domains, channels, strict=True):
        if channel is not None and channel not in domain:
            yield f"{operator}/{cell} has channel {channel}, which is not in its domain"
    yield from check_relations(problem, channels)


def _check_status(epoch: Epoch, result: Result, problem: Problem, whole: Problem) -> Iterator[str]:
    operator = result.operator
    declared = epoch.in_force[operator].document.get("constraints", {})
    reported, expected = (
        sorted(name for name in names if get_neighbour(declared[name]) not in result.unverified)
        for names in (result.unbound, problem.unbound.get(operator, ()))
    )
    if reported != expected:
        yield f"{operator} reports unbound {reported}, expected {expected}"
    left_out = _list_constraints(whole, operator) - _list_constraints(problem, operator)
    unnamed = {name.removesuffix("/*") for name in result.excluded if name.endswith("/*")}
    inexact = unnamed | set(result.unverified)
    expected = sorted(name for peer, name, _ in left_out if peer not in inexact)
    reported = sorted(
        name
        for name in result.excluded
        if (name.split("/")[0] if "/" in name else get_neighbour(declared[name])) not in inexact
    )
    if reported != expected or not unnamed <= epoch.refuted.keys():
        yield f"{operator} reports excluded {result.excluded}, expected {expected}"
    if result.status != (
        "incomplete" if result.unbound or result.excluded or result.unverified else "solved"
    ):
        yield f"the status of {result} contradicts its lists"


def _list_constraints(problem: Problem, operator: str) -> set[tuple[str, str, Hashable]]:
    """Return (neighbour, name as `operator` reports it, terms) for the constraints that bind its cells."""
    constraints: set[tuple[str, str, Hashable]] = set()
    for relation in problem.relations:
        section, _, name = relation.entry.partition(".")
        if section == "constraints" and any(problem.cells[index][0] == operator for index in relation.cells):
            neighbour, terms = get_neighbour(relation.definition), get_terms(relation.definition)
            if relation.operator == operator:
                constraints.add((neighbour, name, terms))
            elif neighbour == operator:
                constraints.add((relation.operator, f"{relation.operator}/{name}", terms))
    return constraints
