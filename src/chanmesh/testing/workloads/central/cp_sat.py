"""CP-SAT on integer variables, as a baseline and to find the least retuning. Needs the `benchmarks` extra."""

import time
from collections.abc import Iterable
from itertools import combinations
from typing import NamedTuple

from ortools.sat.python import cp_model

from chanmesh.checkers.central_sat import CentralResult, Stopwatch
from chanmesh.checkers.intermodulation import list_compared_pairs
from chanmesh.checkers.problem import Problem, Relation, is_satisfied, list_shifts
from chanmesh.errors import ChanmeshError
from chanmesh.testing.workloads.network import Solution

DEFAULT_WORKER_COUNT = 8


class Model:
    """A CP-SAT model of a subset of a problem's cells and relations."""

    def __init__(self, problem: Problem, cells: Iterable[int], relations: Iterable[Relation]) -> None:
        self._domains = problem.domains
        self.model = cp_model.CpModel()
        self.solver = cp_model.CpSolver()
        self.variables = {
            cell: self.model.new_int_var_from_domain(cp_model.Domain.from_values(problem.domains[cell]), "")
            for cell in cells
        }
        for relation in relations:
            self._add_relation(relation)

    def solve(self, timeout_s: float, worker_count: int) -> cp_model.CpSolverStatus:
        self.solver.parameters.max_time_in_seconds = max(0.0, timeout_s)
        self.solver.parameters.num_workers = worker_count
        status = self.solver.solve(self.model)
        if status == cp_model.MODEL_INVALID:
            raise ChanmeshError(f"CP-SAT refused the model: {self.model.validate()}")
        return status

    def _add_relation(self, relation: Relation) -> None:
        model, definition = self.model, relation.definition
        variables = [self.variables[cell] for cell in relation.cells]
        match definition["type"]:
            case "separation" if definition["distance"] == 1:
                model.add_all_different(variables)
            case "separation":
                too_close = cp_model.Domain(1 - definition["distance"], definition["distance"] - 1)
                for first, second in combinations(variables, 2):
                    model.add_linear_expression_in_domain(first - second, too_close.complement())
            case "offset":
                offsets = cp_model.Domain.from_values(list_shifts(definition))
                model.add_linear_expression_in_domain(variables[1] - variables[0], offsets)
            case "forbidden":
                model.add_forbidden_assignments(variables, definition.get("tuples", ()))
                for row in definition.get("ranges", ()):
                    outside = [model.new_bool_var("") for _ in row]
                    model.add_bool_or(outside)
                    for variable, (first, last), is_outside in zip(variables, row, outside, strict=True):
                        others = cp_model.Domain(first, last).complement()
                        model.add_linear_expression_in_domain(variable, others).only_enforce_if(is_outside)
            case "max_separation":
                for first, second in combinations(variables, 2):
                    model.add_linear_constraint(
                        first - second, -definition["distance"], definition["distance"]
                    )
            case "allowed":
                model.add_allowed_assignments(variables, definition["tuples"])
            case "max_distinct":
                channels = sorted({channel for cell in relation.cells for channel in self._domains[cell]})
                used = [model.new_bool_var("") for _ in channels]
                for channel, is_used in zip(channels, used, strict=True):
                    for variable in variables:
                        model.add(variable != channel).only_enforce_if(~is_used)
                model.add(sum(used) <= definition["count"])
            case "intermodulation":
                distance = definition.get("distance", 1)
                apart = cp_model.Domain(1 - distance, distance - 1).complement()
                for (i, j), (k, m) in list_compared_pairs(len(variables), definition):
                    difference = variables[i] + variables[j] - variables[k] - variables[m]
                    model.add_linear_expression_in_domain(difference, apart)
            case other:
                raise ValueError(f"the CP-SAT model has no encoding of rule type {other!r}")


def solve_with_cp_sat(
    problem: Problem, timeout_s: float, worker_count: int = DEFAULT_WORKER_COUNT
) -> CentralResult:
    stopwatch = Stopwatch()
    model = Model(problem, range(len(problem.cells)), problem.relations)
    # With the defaults, presolve takes most of the time: see journal/decisions/workloads.md.
    parameters = model.solver.parameters
    parameters.cp_model_presolve = False
    parameters.cp_model_probing_level = parameters.symmetry_level = parameters.linearization_level = 0
    encode_times = stopwatch.take_lap()
    status = model.solve(timeout_s - encode_times[0], worker_count)
    if status in (cp_model.OPTIMAL, cp_model.FEASIBLE):
        channels = [model.solver.value(variable) for variable in model.variables.values()]
        return CentralResult("solved", channels, *encode_times, *stopwatch.take_lap())
    is_refuted = status == cp_model.INFEASIBLE
    return CentralResult(
        "unsatisfiable" if is_refuted else "undecided", None, *encode_times, *stopwatch.take_lap()
    )


class Retuning(NamedTuple):
    cell_count: int | None
    """How many existing cells must change channel. None if the problem is unsatisfiable."""
    is_exact: bool
    """False after a timeout, when `cell_count` is only a lower bound."""


def compute_minimum_retuning(
    problem: Problem, previous: Solution, timeout_s: float = 60.0, worker_count: int = DEFAULT_WORKER_COUNT
) -> Retuning:
    """Find the fewest cells of `previous` to retune so that `problem`, the state after a change, is solved.

    The model holds only the relations of cells that are new or have moved so far. That gives a lower
    bound, and it grows until its optimum, with every other cell unchanged, satisfies all relations.
    """
    deadline = time.monotonic() + timeout_s
    old_channels = [previous.get(operator, {}).get(cell, -1) for operator, cell in problem.cells]
    incident: list[list[int]] = [[] for _ in problem.cells]
    active = {cell for cell, channel in enumerate(old_channels) if channel not in problem.domains[cell]}
    for index, (_, _, cells, definition) in enumerate(problem.relations):
        for cell in cells:
            incident[cell].append(index)
        if active.isdisjoint(cells) and not is_satisfied(definition, [old_channels[cell] for cell in cells]):
            active.update(cells)
    lower_bound = 0
    while True:
        indices = sorted({index for cell in active for index in incident[cell]})
        relations = [problem.relations[index] for index in indices]
        model = Model(problem, sorted(active.union(*(relation.cells for relation in relations))), relations)
        retuned = []
        for cell, variable in model.variables.items():
            if old_channels[cell] >= 0:
                retuned.append(is_retuned := model.model.new_bool_var(""))
                model.model.add(variable == old_channels[cell]).only_enforce_if(~is_retuned)
        model.model.minimize(sum(retuned))
        status = model.solve(deadline - time.monotonic(), worker_count)
        if status == cp_model.INFEASIBLE:
            return Retuning(None, is_exact=True)
        if status != cp_model.OPTIMAL:
            return Retuning(lower_bound, is_exact=False)
        lower_bound = round(model.solver.objective_value)
        channels = {cell: model.solver.value(variable) for cell, variable in model.variables.items()}
        moved = {cell for cell, channel in channels.items() if channel != old_channels[cell]}
        unchecked = (problem.relations[index] for cell in moved - active for index in incident[cell])
        if all(
            is_satisfied(definition, [channels.get(cell, old_channels[cell]) for cell in cells])
            for _, _, cells, definition in unchecked
        ):
            return Retuning(lower_bound, is_exact=True)
        active |= moved
