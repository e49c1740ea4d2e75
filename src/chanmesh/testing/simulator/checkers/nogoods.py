"""Every nogood that an agent logs is implied by the problem of its attempt.

One with premises from earlier attempts of its generation is implied by their problems and its own together.
"""

from collections.abc import Iterator, Sequence
from itertools import combinations

from pysat.solvers import Solver

from chanmesh.checkers.central_sat import Encoder
from chanmesh.checkers.problem import build_problem
from chanmesh.search.derivation import decode_derivation, open_literal
from chanmesh.search.messages import Nogood, SealedLiteral
from chanmesh.testing.simulator.checkers.counting_claims import index_variables_by_alias, iterate_violations
from chanmesh.testing.simulator.history import Attempt, History

Basis = tuple[int, ...]
"""Indexes into `History.attempts`, in order. The last is the attempt that derived the nogood."""


def group_nogoods(history: History) -> dict[Basis, list[Nogood]]:
    """Group the logged nogoods by the attempts of their own generation that contributed a step."""
    groups: dict[Basis, list[Nogood]] = {}
    generations: dict[bytes, dict[bytes, set[int]]] = {}
    for index, attempt in enumerate(history.attempts):
        sources = generations.setdefault(attempt.tag, {})
        derivations = [decode_derivation(row) for row in attempt.derivations]
        for derivation in derivations:
            basis = {index}.union(*(sources.get(premise.id, ()) for premise in derivation.premises))
            sources.setdefault(derivation.nogood.id, set()).update(basis)
            groups.setdefault(tuple(sorted(basis)), []).append(derivation.nogood)
    return groups


def check_nogoods(history: History) -> Iterator[str]:
    for basis, nogoods in group_nogoods(history).items():
        yield from _check_group(nogoods, [history.attempts[index] for index in basis], history)


def _encode_problems(
    attempts: Sequence[Attempt],
) -> tuple[list[list[int]], dict[tuple[str, str], dict[int, int]]]:
    """Return the clauses of all the problems, and each cell's variables by channel."""
    clauses: list[list[int]] = []
    variables: dict[tuple[str, str], dict[int, int]] = {}
    for attempt in attempts:
        problem = build_problem(revision.document for revision in attempt.revisions.values())
        encoder = Encoder(problem)
        own = [clause for batch in encoder.generate_clauses() for clause in batch]
        own += [[-a, -b] for cell in encoder.literals for a, b in combinations(cell.values(), 2)]
        offset = _count_variables(clauses)
        clauses += [[each + offset if each > 0 else each - offset for each in clause] for clause in own]
        for cell, literals in zip(problem.cells, encoder.literals, strict=True):
            shifted = {channel: variable + offset for channel, variable in literals.items()}
            known = variables.setdefault(cell, shifted)
            if known is not shifted:
                clauses += [
                    [-variable, known[channel]] if channel in known else [-variable]
                    for channel, variable in shifted.items()
                ]
    return clauses, variables


def _count_variables(clauses: list[list[int]]) -> int:
    return max((abs(literal) for clause in clauses for literal in clause), default=0)


def _check_group(nogoods: list[Nogood], attempts: list[Attempt], history: History) -> Iterator[str]:
    attempt = attempts[-1]
    clauses, variables = _encode_problems(attempts)
    selector = _count_variables(clauses)
    opened: dict[SealedLiteral, list[int] | None] = {}

    def find_variables(literal: SealedLiteral) -> list[int] | None:
        owner = literal[0]
        cells = [cell for operator, cell in variables if operator == owner]
        for key in history.link_keys.get(owner, ()):
            if (content := open_literal(literal, key, attempt.tag, cells)) is not None:
                cell, bounds = content
                return [
                    variable
                    for channel, variable in variables[owner, cell].items()
                    if sum(bound <= channel for bound in bounds) % 2
                ]
        return None

    with Solver(name="minisat22", bootstrap_with=clauses) as solver:
        for nogood in nogoods:
            fixed = _find_fixed_values(nogood, attempt, history)
            if fixed is None:
                continue
            name = f"nogood {nogood.id.hex()} of {nogood.author} in attempt {attempt.number}"
            if nogood.claim is not None:
                by_alias = index_variables_by_alias(variables, history.link_keys, attempt.tag)
                if any(map(solver.solve, iterate_violations(nogood.claim, by_alias))):
                    yield f"the claim of {name} excludes a solution"
                    return
                continue
            selector += 1
            for term in nogood.terms:
                clause = [-selector]
                for literal in term:
                    if literal not in opened:
                        opened[literal] = find_variables(literal)
                    if opened[literal] is None:
                        yield f"{name} has a literal about no cell of {literal[0]}"
                        return
                    clause += opened[literal] or ()
                solver.add_clause(clause)
            if any(channel not in variables[cell] for cell, channel in fixed):
                continue  # An earlier problem lacked that channel, so the problems exclude it together.
            if solver.solve([selector, *(variables[cell][channel] for cell, channel in fixed)]):
                yield f"{name} excludes a solution"
                return


def _find_fixed_values(
    nogood: Nogood, attempt: Attempt, history: History
) -> list[tuple[tuple[str, str], int]] | None:
    """Return the offline operators' committed values, or None if the nogood makes no checkable claim.

    It makes none if such an operator took part after all: its revision or values may then be other ones.
    """
    fixed = []
    for operator in nogood.offline:
        answers = history.results.get((operator, attempt.base_epoch))
        if not answers or operator in attempt.changed:
            return None
        fixed += [((operator, cell), channel) for cell, channel in (answers[0].assignment or {}).items()]
    return fixed
