"""Every nogood that an agent logs is implied by the problem of its attempt."""

from collections.abc import Iterator
from itertools import combinations

from pysat.solvers import Solver

from chanmesh.checkers.central_sat import Encoder
from chanmesh.checkers.problem import build_problem
from chanmesh.search.derivation import decode_derivation, open_literal
from chanmesh.search.messages import Nogood, SealedLiteral
from chanmesh.simulator.history import Attempt, History


def check_nogoods(history: History) -> Iterator[str]:
    for attempt in history.attempts:
        if attempt.derivations:
            yield from _check_attempt(attempt, history)


def _check_attempt(attempt: Attempt, history: History) -> Iterator[str]:
    problem = build_problem(revision.document for revision in attempt.revisions.values())
    encoder = Encoder(problem)
    variables = dict(zip(problem.cells, encoder.literals, strict=True))
    clauses = [clause for batch in encoder.generate_clauses() for clause in batch]
    clauses += [[-a, -b] for cell in encoder.literals for a, b in combinations(cell.values(), 2)]
    selector = max((abs(literal) for clause in clauses for literal in clause), default=0)
    opened: dict[SealedLiteral, list[int] | None] = {}

    def find_variables(literal: SealedLiteral) -> list[int] | None:
        owner = literal[0]
        cells = attempt.revisions[owner].document["cells"] if owner in attempt.revisions else ()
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
        for row in attempt.derivations:
            nogood = decode_derivation(row).nogood
            fixed = _find_fixed_values(nogood, attempt, history)
            if fixed is None:
                continue
            name = f"nogood {nogood.id.hex()} of {nogood.author} in attempt {attempt.number}"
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
