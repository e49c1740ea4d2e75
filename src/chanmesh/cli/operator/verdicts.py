"""The text of explanations, what-ifs and contradictions within one document."""

from collections.abc import Iterable, Mapping

import click

from chanmesh.cli.operator import output
from chanmesh.errors import ChanmeshError, ExitCode, InputError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.feasibility import Contradiction, solve_document
from chanmesh.model.frequencies import format_frequency
from chanmesh.model.input_errors import ErrorCollector
from chanmesh.model.rules import Constraint, Offset, Separation
from chanmesh.model.what_if import WhatIfResult

WHAT_IF_EXIT_CODES = {
    "fits": ExitCode.DONE,
    "fits_alone": ExitCode.DONE,
    "retunes_neighbours": ExitCode.DONE,
    "unchecked": ExitCode.INCOMPLETE,
    "unsatisfiable": ExitCode.UNSATISFIABLE,
    "undecided": ExitCode.UNDECIDED,
}
_FIT_CONDITIONS = {
    "fits": "as things are",
    "fits_alone": "by itself; the neighbours' channels and consent are known after the first save",
}


class ContradictionError(ChanmeshError):
    """The rules of a document have no solution, whatever the neighbours do. Nothing was saved."""

    exit_code = ExitCode.UNSATISFIABLE


def _is_saved_contradiction(contradiction: Contradiction, document: Document, saved: Document) -> bool:
    rules = {name: document.rules[name] for name in contradiction.rules}
    if not rules or any(saved.rules.get(name) != rule for name, rule in rules.items()):
        return False
    cells = {cell: saved.cells[cell] for rule in rules.values() for cell in rule.cells}
    return isinstance(solve_document(Document(saved.operator, cells, rules), {}), Contradiction)


def check_distances(constraints: Mapping[str, Constraint], plan: BandPlan | None) -> None:
    """Refuse a constraint that no two channels of `plan` satisfy."""
    if plan is None:
        return
    width = plan.last_channel - plan.bands[0].first
    ErrorCollector(
        InputError(
            f"constraint {name!r}: the distance is {entry.distance} channels "
            f"({format_frequency(entry.distance * plan.unit_hz)}), but no two channels of the band plan are "
            f"more than {width} ({format_frequency(width * plan.unit_hz)}) apart"
        )
        for name, entry in constraints.items()
        if isinstance(entry, Separation | Offset) and entry.distance > width
    ).raise_errors()


def describe_contradiction(document: Document, saved: Document | None = None) -> str | None:
    """Return the entries of `document` that contradict each other, or None if none were found.

    A contradiction that `saved` has too is held by itself, so the search goes on without its rules.
    """
    outcome = solve_document(document, {})
    while saved and isinstance(outcome, Contradiction) and _is_saved_contradiction(outcome, document, saved):
        others = {name: rule for name, rule in document.rules.items() if name not in outcome.rules}
        outcome = solve_document(document := Document(document.operator, document.cells, others), {})
    if outcome is None:
        output.print_line("The rules are too hard to check for a contradiction here.", is_error=True)
    if not isinstance(outcome, Contradiction):
        return None
    cells = [
        name if (channel := document.cells[name].locked) is None else f"{name} (locked to {channel})"
        for name in outcome.cells
    ]
    rules = f"rule{'s' * (len(outcome.rules) > 1)} {output.format_names(outcome.rules)}"
    return f"no channels of {output.format_names(cells)} satisfy {rules}"


def print_involved_entries(explanation: Explanation, plan: BandPlan | None) -> None:
    if not explanation.is_complete:
        click.echo("The trace has not reached every participant, so entries may be missing. Repeat it later.")
    constraints = [
        *explanation.constraints.items(),
        *((f"{item.name} of {item.operator}", item.constraint) for item in explanation.neighbour_constraints),
    ]
    if not explanation.has_entries:
        click.echo(f"None of your entries {'takes' if explanation.is_complete else 'is known to take'} part.")
        return
    click.echo("These entries take part in the contradiction:")
    if explanation.cells:
        click.echo()
        output.print_cells(explanation.cells, plan)
    for noun, relations in (("rule", list(explanation.rules.items())), ("constraint", constraints)):
        if relations:
            click.echo()
            output.print_relations(noun, relations, plan)
    if locked := [name for name, cell in explanation.cells.items() if cell.domain != cell.channels]:
        click.echo()
        output.print_line(
            f"Locks that take part: {output.format_names(locked)}. `chanmesh unlock` lifts one."
        )
    if explanation.neighbours:
        click.echo()
        output.print_line(f"Neighbours to call: {', '.join(explanation.neighbours)}")


def _describe_solution(answer: WhatIfResult) -> str:
    count = answer.retuned_neighbour_count
    condition = f"if {output.format_count(count, 'neighbour')} retune{'s' * (count == 1)}"
    if answer.status != "unchecked":
        return f"Fits {_FIT_CONDITIONS.get(answer.status, condition)}."
    return (
        f"Not checked: {output.format_names(answer.unbound)}. A constraint can be checked only once the "
        "neighbour consents, and a new cell stays off until then. "
        f"The rest has a solution{f' {condition}' if count else ''}."
    )


def _describe_moves(answer: WhatIfResult) -> str:
    moves = f"{len(answer.retuned) or 'None'} of your cells would be retuned"
    if answer.retuned.keys() & answer.declarers.keys():
        moves = f"Up to {moves}"
    if not answer.released_neighbours:
        return f"{moves}."
    return (
        f"{moves} at first. Saving it can release a refuted or blocked change "
        f"that involves {output.format_names(answer.released_neighbours)}, which may then retune your cells."
    )


def print_what_if(answer: WhatIfResult, added_cells: Iterable[str], plan: BandPlan | None) -> None:
    """The requests come first, because a hub's would push the verdict off the screen."""
    if answer.requests:
        click.echo(f"Saving it asks this of {output.format_count(len(answer.requests), 'neighbour')}:")
        output.print_table(
            ("neighbour", "consent to", "sees the channel of"),
            (
                (
                    peer,
                    output.format_names(request.constraints) or None,
                    output.format_names(request.cells) or None,
                )
                for peer, request in answer.requests.items()
            ),
        )
    if answer.status == "undecided":
        output.print_line(f"Undecided: {answer.reason}.")
        if answer.disclosures:
            shown = "; ".join(answer.disclosures)
            output.print_line(f"Asking the neighbours shows {shown}. --dry-run --disclose asks them.")
    elif answer.status == "unsatisfiable":
        click.echo(f"Unsatisfiable{': the document contradicts itself' if answer.is_local else ''}.")
    else:
        output.print_line(f"{_describe_solution(answer)} {_describe_moves(answer)}")
        assignment = answer.assignment or {}
        output.print_channel_changes(
            {cell: (None, assignment.get(cell)) for cell in added_cells} | answer.retuned, plan
        )
    if answer.conflicts:
        output.print_line(f"Violated on the air until the cut-over: {output.format_names(answer.conflicts)}.")
    if answer.held:
        output.print_line(f"Left out, because it stays held: {output.describe_held(answer.held)}.")
    if answer.explanation is not None:
        print_involved_entries(answer.explanation, plan)
    if answer.declarers:
        neighbours = output.format_count(len(set().union(*answer.declarers.values())), "neighbour")
        click.echo(
            f"Conflicts with {neighbours}. A neighbour moves first if it can, and your cell then stays:"
        )
        rows = ((cell, output.format_names(names)) for cell, names in answer.declarers.items())
        output.print_table(("your cell", "conflicts with"), rows)
    if answer.unbound and answer.status != "unchecked":
        output.print_line(f"Left out until a neighbour consents: {output.format_names(answer.unbound)}.")
