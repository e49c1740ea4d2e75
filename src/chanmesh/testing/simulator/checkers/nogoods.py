"""Every nogood that an agent sends or logs is implied by the problem of its attempt.

An epoch can replace a participant's document, and a participant uses a committed link until it hears of the
tentative one. A nogood can combine steps from before and after, so the problem is the conjunction of all
those versions. It is exact for an attempt during which nothing is relaxed.
"""

from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from itertools import combinations, product

from pysat.solvers import Solver

from chanmesh.checkers.central_sat import Encoder
from chanmesh.checkers.problem import JsonObject, Problem, build_problem, get_domain
from chanmesh.search.derivation import open_literal
from chanmesh.search.messages import Nogood, SealedLiteral
from chanmesh.search.wire_types import decode_coded_token
from chanmesh.testing.simulator.checkers.counting_claims import (
    Variables,
    index_variables_by_alias,
    iterate_violations,
)
from chanmesh.testing.simulator.history import Attempt, Epoch, History

Cell = tuple[str, str]


def check_nogoods(history: History) -> Iterator[str]:
    numbers = [epoch.number for epoch in history.epochs]
    for tag, attempt in history.attempts.items():
        if attempt.nogoods:
            first, last = (bisect_right(numbers, each) for each in (attempt.first_epoch, attempt.last_epoch))
            yield from _check_attempt(tag, attempt, history.epochs[max(first - 1, 0) : last], history)


def _build_conjunction(attempt: Attempt, epochs: Sequence[Epoch]) -> Problem:
    versions: dict[str, list[JsonObject]] = {}
    committed = [revision.document for epoch in epochs for revision in epoch.in_force.values()]
    tentative = [document for documents in attempt.documents.values() for document in documents]
    for document in tentative + committed:
        if document not in versions.setdefault(document["operator"], []):
            versions[document["operator"]].append(document)
    domains: dict[Cell, list[int]] = {}
    for operator, documents in versions.items():
        for document in documents:
            for name, cell in document["cells"].items():
                domain = domains.setdefault((operator, name), get_domain(cell))
                if document in attempt.documents.get(operator, ()):
                    domain[:] = [channel for channel in domain if channel in get_domain(cell)]
    problem = Problem(list(domains), list(domains.values()), [], {})
    indexes = {cell: index for index, cell in enumerate(domains)}
    parts = [("rules", [document]) for document in tentative]
    parts += [
        ("constraints", [*ends]) for pair in combinations(versions.values(), 2) for ends in product(*pair)
    ]
    for section, documents in parts:
        part = build_problem(documents)
        problem.relations.extend(
            relation._replace(cells=tuple(indexes[part.cells[index]] for index in relation.cells))
            for relation in part.relations
            if relation.entry.startswith(section)
        )
    return problem


def _check_attempt(tag: bytes, attempt: Attempt, epochs: Sequence[Epoch], history: History) -> Iterator[str]:
    problem = _build_conjunction(attempt, epochs)
    if not all(problem.domains):
        return
    encoder = Encoder(problem)
    clauses = [clause for batch in encoder.generate_clauses() for clause in batch]
    clauses += [[-a, -b] for cell in encoder.literals for a, b in combinations(cell.values(), 2)]
    variables = dict(zip(problem.cells, encoder.literals, strict=True))
    literals = {literal for nogood in attempt.nogoods for term in nogood.terms for literal in term}
    opened = {literal: _find_variables(literal, tag, attempt, variables, history) for literal in literals}
    has_claim = any(nogood.claim for nogood in attempt.nogoods)
    aliases = index_variables_by_alias(variables, history.link_keys, tag) if has_claim else {}
    with Solver(name="minisat22", bootstrap_with=clauses) as solver:
        first_selector = 1 + max((abs(literal) for clause in clauses for literal in clause), default=0)
        for selector, nogood in enumerate(attempt.nogoods, first_selector):
            fixed = _find_fixed_channels(nogood, attempt, epochs, history)
            if fixed is None or any(channel not in variables[cell] for cell, channel in fixed):
                continue
            name = f"nogood {nogood.id.hex()} of {nogood.author} in attempt {int.from_bytes(tag[8:])}"
            if any(opened[literal] is None for term in nogood.terms for literal in term):
                yield f"{name} has a literal about an unknown cell"
                return
            for term in nogood.terms:
                solver.add_clause([-selector, *(each for literal in term for each in opened[literal] or ())])
            excluded = [[selector]] if nogood.claim is None else iterate_violations(nogood.claim, aliases)
            assumptions = [variables[cell][channel] for cell, channel in fixed]
            if any(solver.solve(assumptions + each) for each in excluded):
                yield f"{name} excludes a solution"
                return


def _find_variables(
    literal: SealedLiteral,
    tag: bytes,
    attempt: Attempt,
    variables: Mapping[Cell, Variables],
    history: History,
) -> list[int] | None:
    """Return the variables that make `literal` true, or None if no link key or codebook opens it."""
    owner, token = literal
    if (coded := decode_coded_token(token)) is not None:
        handle, codes = coded
        if (codebook := attempt.codebooks.get((owner, handle))) is None:
            return None
        channels = {channel for code, channel in enumerate(codebook.channels) if codes >> code & 1}
        return [each for channel, each in variables[owner, codebook.cell].items() if channel in channels]
    cells = [cell for operator, cell in variables if operator == owner]
    for key in history.link_keys.get(owner, ()):
        if (content := open_literal(literal, key, tag, cells)) is not None:
            cell, bounds = content
            return [
                each for channel, each in variables[owner, cell].items() if bisect_right(bounds, channel) % 2
            ]
    return None


def _find_fixed_channels(
    nogood: Nogood, attempt: Attempt, epochs: Sequence[Epoch], history: History
) -> list[tuple[Cell, int]] | None:
    """Return the committed channels of the offline operators of `nogood`, or None if they are not on record.

    After a lost link or registry, an agent assumes whatever it remembers. If the operator took part after
    all, a premise can name its tentative channel.
    """
    earlier = [epoch for epoch in history.epochs if epoch.number <= attempt.last_epoch]
    fixed = []
    for operator in nogood.offline:
        if any(
            history.has_lost_disk or history.revocations or epoch.history_id != earlier[0].history_id
            for epoch in earlier
        ):
            return None
        if operator in attempt.documents or attempt.documents.keys() & history.lost_disks:
            return None
        if not epochs or epochs[-1].number != attempt.last_epoch:
            return None
        for epoch in epochs:
            if not (answers := history.results.get((operator, epoch.number))):
                return None
            if answers[0].channels is None and operator in history.lost_disks:
                return None  # Its neighbours still assume the channels that it has lost.
            fixed += [((operator, cell), channel) for cell, channel in (answers[0].channels or {}).items()]
    return fixed
