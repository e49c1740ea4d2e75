"""Decides a whole `Problem` with CaDiCaL, in a direct encoding: one variable per cell and channel.

Clauses that only forbid combinations are sound with several channels of a cell true, so at-most-one
clauses are added only for the cells of `offset` and `allowed`, whose support clauses need them.
"""

import gc
import multiprocessing
import signal
import time
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator, Sequence
from itertools import combinations, pairwise
from multiprocessing.connection import Connection
from typing import Literal, NamedTuple

from pysat.card import CardEnc, EncType
from pysat.solvers import Solver

from chanmesh.checkers.intermodulation import encode_products
from chanmesh.checkers.problem import CONFLICT, JsonObject, Problem, list_shifts
from chanmesh.errors import ChanmeshError

Clause = list[int]
Literals = dict[int, int]
"""One cell's channels, each with its variable."""

MAX_PAIRWISE_LITERAL_COUNT = 16


class CentralResult(NamedTuple):
    status: Literal["solved", "unsatisfiable", "undecided"]
    channels: list[int] | None = None
    """With status `solved`: the channel of each of the problem's cells."""
    encode_s: float | None = None
    encode_cpu_s: float | None = None
    search_s: float | None = None
    search_cpu_s: float | None = None


class Stopwatch:
    def __init__(self) -> None:
        self._wall_s, self._cpu_s = time.perf_counter(), time.process_time()

    def take_lap(self) -> tuple[float, float]:
        """Return the wall and CPU seconds, over all threads, since the previous lap."""
        wall_s, cpu_s = self._wall_s, self._cpu_s
        self._wall_s, self._cpu_s = time.perf_counter(), time.process_time()
        return self._wall_s - wall_s, self._cpu_s - cpu_s


class Encoder:
    def __init__(self, problem: Problem) -> None:
        self._problem = problem
        self._variable_count = 0
        self.literals = [{channel: self._add_variable() for channel in domain} for domain in problem.domains]

    def generate_clauses(self) -> Iterator[list[Clause]]:
        """Yield the formula in batches, which bounds the memory that Python holds."""
        yield [list(literals.values()) for literals in self.literals]
        exact_cells: set[int] = set()
        for _, _, cells, definition in self._problem.relations:
            if CONFLICT in definition:
                continue
            encode: Callable[[list[Literals], JsonObject], list[Clause]]
            encode = getattr(self, f"_encode_{definition['type']}")
            yield encode([self.literals[cell] for cell in cells], definition)
            if definition["type"] in ("offset", "allowed"):
                exact_cells.update(cells)
        for cell in sorted(exact_cells):
            yield self._encode_at_most(list(self.literals[cell].values()), 1)

    def decode_model(self, model: Sequence[int]) -> list[int]:
        return [
            next(channel for channel, variable in literals.items() if model[variable - 1] > 0)
            for literals in self.literals
        ]

    def _add_variable(self) -> int:
        self._variable_count += 1
        return self._variable_count

    def _encode_at_most(self, variables: list[int], bound: int) -> list[Clause]:
        if len(variables) <= bound:
            return []
        if bound == 1 and len(variables) <= MAX_PAIRWISE_LITERAL_COUNT:
            return [[-first, -second] for first, second in combinations(variables, 2)]
        formula = CardEnc.atmost(variables, bound, self._variable_count, encoding=EncType.seqcounter)
        self._variable_count = max(self._variable_count, formula.nv)
        return list(formula.clauses)

    def _encode_separation(self, cells: list[Literals], definition: JsonObject) -> list[Clause]:
        distance = definition["distance"]
        clauses: list[Clause] = []
        for first, second in combinations(cells, 2):
            if 2 * distance < len(second):
                clauses += [
                    [-variable, -second[other]]
                    for channel, variable in first.items()
                    for other in range(channel - distance + 1, channel + distance)
                    if other in second
                ]
            else:
                clauses += [
                    [-variable, -other_variable]
                    for channel, variable in first.items()
                    for other, other_variable in second.items()
                    if -distance < channel - other < distance
                ]
        return clauses

    def _encode_max_separation(self, cells: list[Literals], definition: JsonObject) -> list[Clause]:
        channels = sorted(set().union(*cells))
        is_minimum_at_most = [self._add_variable() for _ in channels]
        clauses = [[-lower, higher] for lower, higher in pairwise(is_minimum_at_most)]
        for channel, variable in (item for cell in cells for item in cell.items()):
            clauses.append([-variable, is_minimum_at_most[bisect_left(channels, channel)]])
            if far_count := bisect_left(channels, channel - definition["distance"]):
                clauses.append([-variable, -is_minimum_at_most[far_count - 1]])
        return clauses

    def _encode_offset(self, cells: list[Literals], definition: JsonObject) -> list[Clause]:
        shifts = list_shifts(definition)
        sides = ((cells[0], cells[1], shifts), (cells[1], cells[0], [-shift for shift in shifts]))
        return [
            [-variable, *(second[channel + offset] for offset in offsets if channel + offset in second)]
            for first, second, offsets in sides
            for channel, variable in first.items()
        ]

    def _encode_forbidden(self, cells: list[Literals], definition: JsonObject) -> list[Clause]:
        clauses = [[-variable for variable in row] for row in _map_tuples(cells, definition)]
        domains = list(map(sorted, cells)) if "ranges" in definition else []
        for row in definition.get("ranges", ()):
            outside = [self._add_variable() for _ in cells]
            clauses.append(outside)
            for cell, domain, (first, last), is_outside in zip(cells, domains, row, outside, strict=True):
                inside = domain[bisect_left(domain, first) : bisect_right(domain, last)]
                clauses += [[-is_outside, -cell[channel]] for channel in inside]
        return clauses

    def _encode_allowed(self, cells: list[Literals], definition: JsonObject) -> list[Clause]:
        clauses: list[Clause] = []
        supports: dict[int, Clause] = {variable: [] for cell in cells for variable in cell.values()}
        for row in _map_tuples(cells, definition):
            if len(row) == 2:
                supports[row[0]].append(row[1])
                supports[row[1]].append(row[0])
                continue
            selector = self._add_variable()
            for variable in row:
                clauses.append([-selector, variable])
                supports[variable].append(selector)
        return clauses + [[-variable, *support] for variable, support in supports.items()]

    def _encode_max_distinct(self, cells: list[Literals], definition: JsonObject) -> list[Clause]:
        used = {channel: self._add_variable() for channel in sorted(set().union(*cells))}
        clauses = [[-variable, used[channel]] for cell in cells for channel, variable in cell.items()]
        return clauses + self._encode_at_most(list(used.values()), definition["count"])

    def _encode_intermodulation(self, cells: list[Literals], definition: JsonObject) -> list[Clause]:
        return encode_products(cells, definition, self._add_variable)


def _map_tuples(cells: list[Literals], definition: JsonObject) -> list[list[int]]:
    """Return the variables of each of the tuples that lie inside the domains."""
    rows = (
        [cell.get(channel, 0) for cell, channel in zip(cells, row, strict=True)]
        for row in definition.get("tuples", ())
    )
    return [row for row in rows if all(row)]


def solve_with_cadical(problem: Problem, timeout_s: float | None = None) -> CentralResult:
    """Decide `problem`. CaDiCaL cannot be interrupted, so with `timeout_s` it runs in a child process."""
    if timeout_s is None:
        return _run_cadical(problem)
    context = multiprocessing.get_context("spawn")
    connection, child_connection = context.Pipe()
    process = context.Process(target=_serve_problem, args=(child_connection, timeout_s), daemon=True)
    process.start()
    child_connection.close()
    try:
        connection.send(problem)
        connection.recv()
        result: CentralResult = (
            connection.recv() if connection.poll(timeout_s) else CentralResult("undecided")
        )
        return result
    except (EOFError, OSError):
        process.join()
        raise ChanmeshError(f"the CaDiCaL process ended with exit code {process.exitcode}") from None
    finally:
        process.kill()
        process.join()
        connection.close()


def _serve_problem(connection: Connection, timeout_s: float) -> None:
    gc.disable()
    problem = connection.recv()
    # SIGALRM's default action ends this process if the parent is killed before it can.
    signal.setitimer(signal.ITIMER_REAL, timeout_s + 60)
    connection.send("started")
    connection.send(_run_cadical(problem))


def _run_cadical(problem: Problem) -> CentralResult:
    stopwatch = Stopwatch()
    encoder = Encoder(problem)
    with Solver(name="cadical195") as solver:
        add_clause = solver.solver.add_clause
        for clauses in encoder.generate_clauses():
            for clause in clauses:
                add_clause(clause)
        encode_times = stopwatch.take_lap()
        if not solver.solve():
            return CentralResult("unsatisfiable", None, *encode_times, *stopwatch.take_lap())
        channels = encoder.decode_model(solver.get_model())
        return CentralResult("solved", channels, *encode_times, *stopwatch.take_lap())
