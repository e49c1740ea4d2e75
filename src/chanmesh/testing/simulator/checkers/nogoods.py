"""Every nogood that an agent sends or logs is implied by the problem of its attempt.

An epoch can replace a participant's document, and a participant uses a committed link until it hears of the
tentative one. A nogood can combine steps from before and after, so the problem is the conjunction of all
those versions. It is exact for an attempt during which nothing is relaxed.

A nogood that names offline operators assumes the channels that the participants' links held for them.
One that names an operator's pins assumes the channels in force of the cells whose consent it has withdrawn.
"""

from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from itertools import combinations, islice, product

from pysat.solvers import Solver

from chanmesh.checkers.central_sat import Encoder
from chanmesh.checkers.neighbours import list_named_neighbours, list_withdrawn_cells, remove_neighbours
from chanmesh.checkers.problem import JsonObject, Problem, build_problem, get_domain
from chanmesh.search.derivation import open_literal
from chanmesh.testing.simulator.checkers.counting_claims import (
    Variables,
    index_variables_by_alias,
    iterate_violations,
)
from chanmesh.testing.simulator.history import Attempt, Cell, Epoch, History
from chanmesh.wire.fields import PIN_SUFFIX, decode_coded_token
from chanmesh.wire.search import Nogood, SealedLiteral

_CONTRADICTION = [1, -1]
"""Stands for a premise that no assignment of the conjunction satisfies."""


def check_nogoods(history: History) -> Iterator[str]:
    numbers = [epoch.number for epoch in history.epochs]
    for tag, attempt in history.attempts.items():
        first, last = (bisect_right(numbers, each) for each in (attempt.first_epoch, attempt.last_epoch))
        offline = {name for nogood in attempt.nogoods for name in nogood.offline}
        ends = {name: [*_iterate_deferred_ends(name, attempt, history.epochs[:last])] for name in offline}
        groups: dict[tuple[str, ...], list[Nogood]] = {}
        for nogood in attempt.nogoods:  # Only one that names an operator may use its deferred ends.
            groups.setdefault(tuple(name for name in nogood.offline if ends[name]), []).append(nogood)
        for names, nogoods in groups.items():
            epochs = history.epochs[max(first - 1, 0) : last]
            problem = _build_conjunction(
                attempt, epochs, history, [end for name in names for end in ends[name]]
            )
            yield from _check_attempt(tag, attempt, epochs, history, problem, nogoods)


def _list_offline_documents(attempt: Attempt, history: History) -> list[JsonObject]:
    """A link outlasts a lost registry, so its end can be of any lost epoch: the last that it applied.

    On an old disk, it can be of any earlier epoch.
    """
    offline = sorted({name for nogood in attempt.nogoods for name in nogood.offline})
    earlier = [epoch for epoch in history.epochs if epoch.number <= attempt.last_epoch]
    is_intact = history.disk_faults.keys().isdisjoint(attempt.documents)
    last = {
        (
            name,
            None if is_intact and each.history_id == earlier[-1].history_id else each.number,
        ): each.in_force[name]
        for each in earlier
        for name in offline
        if name in each.in_force
    }
    return [revision.strictest for revision in last.values()]


def _iterate_deferred_ends(operator: str, attempt: Attempt, epochs: Sequence[Epoch]) -> Iterator[JsonObject]:
    """A participant that `operator` has deferred keeps the previous end, as an unverified link."""
    revisions = [each.in_force[operator] for each in reversed(epochs) if operator in each.in_force]
    holders = {name for name, _ in attempt.pinned_channels.get(operator, ())}
    for peer in sorted(holders.intersection(revisions[0].deferred if revisions else ())):
        for document in [each.strictest for each in revisions if peer not in each.deferred][:1]:
            yield remove_neighbours(document, list_named_neighbours(document) - {peer})


def _build_conjunction(
    attempt: Attempt, epochs: Sequence[Epoch], history: History, deferred_ends: list[JsonObject]
) -> Problem:
    versions: dict[str, list[JsonObject]] = {}
    committed = [revision.strictest for epoch in epochs for revision in epoch.in_force.values()]
    committed += _list_offline_documents(attempt, history) + deferred_ends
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


def _iterate_removed_entry_cells(old: JsonObject, new: JsonObject) -> Iterator[str]:
    """An agent pins the cell of a removed entry, even if an entry with another name has the same terms."""
    for section in ("accepted", "constraints"):
        for name, entry in old.get(section, {}).items():
            if name not in new.get(section, {}):
                yield entry["cells"][0]


def _find_pins(
    operator: str, attempt: Attempt, epochs: Sequence[Epoch], history: History
) -> dict[Cell, set[int]]:
    """Return the channels in `epochs` of each cell on which a later save withdraws consent of `attempt`."""
    in_force = [(name, each) for epoch in epochs for name, each in epoch.in_force.items()]
    first_index = min((each.save_index for name, each in in_force if name == operator), default=0)
    later = [each.revision.document for each in history.saves[operator][first_index:]]
    cells = {
        cell
        for document, saved in product(attempt.documents[operator], later)
        for cell in (*list_withdrawn_cells(document, saved), *_iterate_removed_entry_cells(document, saved))
    }
    pins: dict[Cell, set[int]] = {}
    for epoch in epochs:
        for state in islice(history.iterate_states(operator, epoch), 1):
            for cell in cells & state.channels.keys():
                pins.setdefault((operator, cell), set()).add(state.channels[cell])
    return pins


def _check_attempt(
    tag: bytes,
    attempt: Attempt,
    epochs: Sequence[Epoch],
    history: History,
    problem: Problem,
    nogoods: Sequence[Nogood],
) -> Iterator[str]:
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
    pin_names = {name for nogood in attempt.nogoods for name in nogood.offline if name.endswith(PIN_SUFFIX)}
    pins = {name: _find_pins(name.removesuffix(PIN_SUFFIX), attempt, epochs, history) for name in pin_names}
    with Solver(name="minisat22", bootstrap_with=clauses) as solver:
        first_selector = 1 + max((abs(literal) for clause in clauses for literal in clause), default=0)
        for selector, nogood in enumerate(nogoods, first_selector):
            name = f"nogood {nogood.id.hex()} of {nogood.author} in attempt {int.from_bytes(tag[8:])}"
            if any(opened[literal] is None for term in nogood.terms for literal in term):
                yield f"{name} has a literal about an unknown cell"
                return
            for term in nogood.terms:
                solver.add_clause([-selector, *(each for literal in term for each in opened[literal] or ())])
            claim, slots = nogood.claim, attempt.claim_slots.get(nogood.id, ())
            if all(
                any(
                    solver.solve(premise + each)
                    for each in (iterate_violations(claim, slots, aliases) if claim else [[selector]])
                )
                for premise in _iterate_premises(nogood, attempt, variables, pins)
            ):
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


def _iterate_premises(
    nogood: Nogood,
    attempt: Attempt,
    variables: Mapping[Cell, Variables],
    pins: Mapping[str, Mapping[Cell, set[int]]],
) -> Iterator[list[int]]:
    """Yield the channels that `nogood` may assume for its offline operators, as variables that are true.

    If such an operator took part after all, a sealed literal can name a channel that it sent instead. A
    participant with an unverified link to one assumes that its own end keeps its channels. The pins of
    all such links hold together, although a lost member's copies of them can differ.
    """
    options: dict[tuple[Cell, str], list[int]] = {}
    for channels in (attempt.linked_channels, attempt.sent_channels):
        for cell in variables:
            if cell[0] in nogood.offline and cell in channels:
                options.setdefault((cell, cell[0]), []).extend(sorted(channels[cell]))
    for operator in nogood.offline:
        for cell, pinned in (pins.get(operator) or attempt.pinned_channels.get(operator, {})).items():
            if cell in variables:
                source = cell[0] if cell[0] in nogood.offline else operator
                options.setdefault((cell, source), []).extend(sorted(pinned))
    if any(
        len(attempt.linked_channels.get(cell, ())) > 1 for cell, _ in options if cell[0] in nogood.offline
    ):
        yield _CONTRADICTION  # An epoch moved the cell meanwhile, and steps may assume either channel.
    literals = (
        [variables[cell].get(each, 0) for each in dict.fromkeys(values)]
        for (cell, _), values in options.items()
    )
    for premise in product(*literals):
        yield list(premise) if all(premise) else _CONTRADICTION
