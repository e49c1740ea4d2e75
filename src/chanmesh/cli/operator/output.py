"""Tables for people and JSON for scripts. Names are printed as text, never as markup or escape sequences."""

import shutil
import sys
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime

import click
import msgspec

from chanmesh import limits
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.consent import CellDisclosure, IncomingConstraint
from chanmesh.model.document import Cell, split_reference
from chanmesh.model.entries import split_entry_key
from chanmesh.model.glossary import (
    CONSENT_STATES,
    NEIGHBOUR_ACTIONS,
    RETUNING_CAUSES,
    SECTION_NOUNS,
    UNBOUND_CAUSES,
    UNVERIFIED_ADVICE,
)
from chanmesh.model.notation import describe_relation, format_channels
from chanmesh.model.result import ChannelChanges, ConsentRequest, Result, Retuning, UnboundCause
from chanmesh.model.rules import Rule

UnboundCauses = Mapping[UnboundCause, Sequence[str]]

MAX_LISTED_NAME_COUNT = 20
MAX_WRAPPED_ROW_COUNT = 200
"""rich takes about 1 ms for each row."""


def escape_controls(text: str) -> str:
    if text.isprintable():
        return text
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def print_line(text: str, is_error: bool = False) -> None:
    click.echo(escape_controls(text), err=is_error)


def print_json(value: object) -> None:
    click.echo(msgspec.json.encode(value))


def format_count(count: int, noun: str) -> str:
    return f"{count} {noun}{'' if count == 1 else 's'}"


def format_names(names: Sequence[str], total_count: int = 0) -> str:
    """`total_count` is the length of the list that `names` was cut from."""
    shown = names[:MAX_LISTED_NAME_COUNT]
    hidden_count = max(len(names), total_count) - len(shown)
    return ", ".join(shown) + (f" and {hidden_count} more" if hidden_count > 0 else "")


def format_waiting_for(names: Sequence[str]) -> str:
    """An agent cuts the list of the operators that a change waits for, and does not count the others."""
    return format_names(names) + (", at least" if len(names) >= limits.MAX_WAITING_FOR_COUNT else "")


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """A table that is wider than the terminal has its columns wrapped, unless it is long."""
    # Imported on demand: scripts that pass --json start faster without rich.
    from rich.cells import cell_len

    lines = [[name.upper() for name in header]]
    lines += (["-" if value is None else escape_controls(str(value)) for value in row] for row in rows)
    widths = [max(map(cell_len, column)) + 2 for column in zip(*lines, strict=True)]
    is_too_wide = sys.stdout.isatty() and sum(widths) - 2 > shutil.get_terminal_size().columns
    if is_too_wide and len(lines) <= MAX_WRAPPED_ROW_COUNT:
        _print_wrapped_table(lines)
        return
    padded = (
        (text + " " * (width - cell_len(text)) for text, width in zip(line, widths, strict=True))
        for line in lines
    )
    click.echo("\n".join("".join(texts).rstrip() for texts in padded))


def _print_wrapped_table(lines: Sequence[Sequence[str]]) -> None:
    from rich.console import Console
    from rich.table import Column, Table
    from rich.text import Text

    table = Table(*(Column(name, overflow="fold") for name in lines[0]), box=None, pad_edge=False)
    for line in lines[1:]:
        table.add_row(*map(Text, line))
    Console().print(table)


def _describe_verdict(result: Result) -> str:
    if result.status == "unconfirmed":
        return (
            f"Unconfirmed: epoch {result.epoch} is the last known, and a later one may have moved your cells."
        )
    if result.status == "pending" and not result.saved_revision:
        return "Pending: no document is saved yet. Load one with `chanmesh apply`."
    if result.status == "pending":
        return f"Pending: no epoch covers revision {result.saved_revision} yet."
    summary = f"Epoch {result.epoch}, revision {result.revision}: {result.status}."
    if result.status == "unsatisfiable":
        changes = "held changes" if result.held else "change"
        can_revert = result.in_force and (result.held or result.in_force.revision != result.revision)
        if result.conflicts and all(key.startswith("cells.") for key in result.held):  # As at a cut-over.
            return f"{summary} It ends once either side of the conflict makes room; run `chanmesh explain`."
        undo = f", or `chanmesh revert` to withdraw the {changes}" if can_revert else ""
        return f"{summary} Run `chanmesh explain` to see why{undo}."
    if result.held and result.refuted_count:
        return f"{summary} There is no room for what you accepted; `chanmesh explain` shows why."
    return summary


def describe_held(keys: Iterable[str]) -> str:
    return format_names([f"{SECTION_NOUNS[section]} {name}" for section, name in map(split_entry_key, keys)])


def is_partial(revision: int, held: Mapping[str, int]) -> bool:
    """Return whether the `revision` in force has some entries as an earlier one has them."""
    return any(number != revision for number in held.values())


def describe_unbound(causes: UnboundCauses) -> list[str]:
    return [f"{format_names(names)} ({UNBOUND_CAUSES[cause]})" for cause, names in causes.items()]


def describe_unverified(names: Sequence[str]) -> str:
    return f"{format_names(names)} ({UNVERIFIED_ADVICE})"


def describe_result(result: Result, causes: UnboundCauses | None = None) -> str:
    sentences = [_describe_verdict(result)]
    if result.held:
        sentences.append(f"Held, so not in force as saved: {describe_held(result.held)}.")
        if result.status != "pending" and result.revision == (result.in_force or result).revision:
            sentences.append("Every other change is in force.")
    if result.unbound:
        groups = describe_unbound(causes) if causes else [format_names(result.unbound)]
        sentences.append(f"Unbound, so not enforced: {'; '.join(groups)}.")
    if excluded := sorted(set(result.excluded).difference(result.unbound if causes else ())):
        sentences.append(
            f"Constraints that are not enforced, because they are part of an unsatisfiable change: "
            f"{format_names(excluded)}."
        )
    if result.unverified:
        sentences.append(f"Unverified neighbours: {describe_unverified(result.unverified)}.")
    if result.conflicts:
        names = format_names(result.conflicts)
        sentences.append(f"Violated on the air, as `chanmesh get conflicts` shows: {names}.")
    if result.outside_band_plan:
        cells = format_names(result.outside_band_plan)
        sentences.append(f"Still on a channel that the band plan has withdrawn: {cells}.")
    if result.refuted_count:
        owners = format_count(result.refuted_count, "operator")
        sentences.append(f"This epoch leaves out the unsatisfiable changes of {owners}.")
    if result.latest_epoch is not None:
        sentences.append(f"Later changes follow, up to epoch {result.latest_epoch}.")
    if result.in_force is not None:
        revision = result.in_force.revision
        suffix = " without its held changes" * is_partial(revision, result.held)
        sentences.append(
            f"Use the channels of revision {revision}{suffix}, in force in epoch {result.epoch}."
        )
    elif result.assignment is None and (result.saved_revision or result.revision):
        sentences.append(
            "No channels are in force, unless the agent is recovering and has yet to regain them."
        )
    return " ".join(sentences)


def format_channel(channel: int | None, plan: BandPlan | None) -> int | str | None:
    return channel if channel is None or plan is None else plan.format_channel(channel)


def print_result(
    result: Result, is_json: bool, plan: BandPlan | None, causes: UnboundCauses | None = None
) -> None:
    if is_json:
        print_json(result)
        return
    print_line(describe_result(result, causes))
    if result.channels and plan is not None:
        rows = ((*item, plan.format_channel(item[1])) for item in sorted(result.channels.items()))
        print_table(("cell", "channel", "frequency"), rows)
    elif result.channels:
        print_table(("cell", "channel"), sorted(result.channels.items()))


def print_channel_changes(changes: ChannelChanges, plan: BandPlan | None) -> None:
    if changes:
        rows = (
            (cell, *(format_channel(channel, plan) for channel in pair)) for cell, pair in changes.items()
        )
        print_table(("cell", "from", "to"), rows)


def print_cells(cells: Mapping[str, Cell], plan: BandPlan | None, constraints: Iterable[Rule] = ()) -> None:
    """A column of retuning control appears only if some cell sets it.

    `constraints` are the declared and accepted ones, which show a cell to their neighbours too.
    """
    audiences = {name: dict.fromkeys(cell.shared_with) for name, cell in cells.items()}
    for cell_name, reference in (each.cells for each in constraints):
        audiences[cell_name][split_reference(reference)[0]] = None
    optional: dict[str, list[object]] = {
        "initial channel": [format_channel(cell.current, plan) for cell in cells.values()],
        "locked": [format_channel(cell.locked, plan) for cell in cells.values()],
        "retune cost": [cell.retune_cost if cell.retune_cost != 1 else None for cell in cells.values()],
        "preferred": [format_channels(cell.preferred, plan) or None for cell in cells.values()],
        "window": [cell.window for cell in cells.values()],
    }
    columns: dict[str, Sequence[object]] = {
        "cell": list(cells),
        "channels": [format_channels(cell.channels, plan) for cell in cells.values()],
        "shared with": [format_names(list(names)) for names in audiences.values()],
        **{name: values for name, values in optional.items() if any(value is not None for value in values)},
    }
    print_table(list(columns), zip(*columns.values(), strict=True))


def print_relations(noun: str, relations: Iterable[tuple[str, Rule]], plan: BandPlan | None) -> None:
    print_table(
        (noun, "cells", "requirement"),
        ((name, format_names(rule.cells), describe_relation(rule, plan)) for name, rule in relations),
    )


_REQUEST_HEADER = ("neighbour", "constraint", "its cell", "your cell", "requirement")


def _describe_request(item: ConsentRequest | IncomingConstraint, plan: BandPlan | None) -> tuple[str, ...]:
    return (
        item.operator,
        item.name,
        item.constraint.cells[0],
        f"{item.cell} ({CONSENT_STATES[item.consent]})" if item.consent == "unknown_cell" else item.cell,
        describe_relation(item.constraint, plan),
    )


def print_requests(requests: Iterable[ConsentRequest | IncomingConstraint], plan: BandPlan | None) -> None:
    print_table(_REQUEST_HEADER, (_describe_request(item, plan) for item in requests))


def _describe_consent(item: IncomingConstraint, plan: BandPlan | None) -> str:
    text = CONSENT_STATES[item.consent]
    if item.bound == item.constraint:
        return text
    if item.is_consented:
        text += ", but that is not in force"
    if item.bound is None:
        return text
    terms = f"{describe_relation(item.bound, plan)} ({', '.join(item.bound.cells)})"
    return f"{text}; the accepted terms bind: {terms}"


def print_neighbour_constraints(constraints: Iterable[IncomingConstraint], plan: BandPlan | None) -> None:
    rows = (
        (*_describe_request(item, plan), item.retuning_count, _describe_consent(item, plan))
        for item in constraints
    )
    print_table((*_REQUEST_HEADER, "retunings", "consent"), rows)


def format_time(timestamp: float | None) -> str | None:
    return None if timestamp is None else f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%d %H:%M:%S} UTC"


def describe_cause(retuning: Retuning) -> str:
    entries = f"{RETUNING_CAUSES[retuning.cause]} {format_names(retuning.causes + retuning.rules)}".rstrip()
    actions = [
        f"{text} {format_names(names)}"
        for action, text in NEIGHBOUR_ACTIONS.items()
        if (names := sorted(name for name, each in retuning.neighbours.items() if each == action))
    ]
    return f"{'; '.join(actions)} ({entries})" if actions else entries


def print_retunings(retunings: Iterable[Retuning], plan: BandPlan | None, plan_epoch: int = 0) -> None:
    """`plan` gives the frequencies after `plan_epoch`."""
    print_table(
        ("epoch", "time", "cell", "from", "to", "caused by"),
        (
            (
                item.epoch,
                format_time(item.time),
                item.cell,
                format_channel(item.previous_channel, plan if item.epoch > plan_epoch else None),
                format_channel(item.channel, plan if item.epoch > plan_epoch else None),
                describe_cause(item),
            )
            for item in retunings
        ),
    )


def print_history_gaps(gaps: Iterable[tuple[int, int]]) -> None:
    for first, last in gaps:
        print_line(f"The history lacks any retunings of the epochs {first} to {last}.", is_error=True)


def print_band_plan(plan: BandPlan | None) -> None:
    if plan is None:
        print_line("The cooperative publishes no band plan, so every channel number is valid.")
        return
    print_line(f"In the band plan, {plan.describe_unit()}. The valid channels:")
    for band in plan.bands:
        print_line(f"  {plan.describe_band(band)}")


def print_disclosure(disclosure: Mapping[str, CellDisclosure]) -> None:
    print_table(
        ("cell", "neighbour", "channels shown"),
        (
            (name, neighbour, f"{'at least ' * cell.is_lower_bound}{count} of {cell.channel_count}")
            for name, cell in disclosure.items()
            for neighbour, count in cell.shown.items() or [("(unknown)", 0)] * cell.is_lower_bound
        ),
    )
