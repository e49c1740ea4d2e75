"""Tables for people and JSON for scripts. Names are printed as text, never as markup or escape sequences."""

import sys
from collections.abc import Iterable, Mapping, Sequence

import click
import msgspec

from chanmesh.model.document import Cell
from chanmesh.model.notation import describe_relation, format_channels
from chanmesh.model.result import ConsentRequest, Result
from chanmesh.model.rules import Rule

MAX_LISTED_NAME_COUNT = 20
UNLIMITED_WIDTH = 100_000


def escape_controls(text: str) -> str:
    if text.isprintable():
        return text
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def print_line(text: str) -> None:
    click.echo(escape_controls(text))


def print_json(value: object) -> None:
    click.echo(msgspec.json.encode(value))


def format_count(count: int, noun: str) -> str:
    return f"{count} {noun}{'' if count == 1 else 's'}"


def format_names(names: Sequence[str]) -> str:
    hidden_count = len(names) - MAX_LISTED_NAME_COUNT
    return ", ".join(names[:MAX_LISTED_NAME_COUNT]) + (
        f" and {hidden_count} more" if hidden_count > 0 else ""
    )


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    # Imported on demand: scripts that pass --json start faster without rich.
    from rich.console import Console
    from rich.table import Column, Table
    from rich.text import Text

    table = Table(*(Column(name.upper(), overflow="fold") for name in header), box=None, pad_edge=False)
    for row in rows:
        table.add_row(*(Text("-" if value is None else escape_controls(str(value))) for value in row))
    Console(width=None if sys.stdout.isatty() else UNLIMITED_WIDTH).print(table)


def describe_result(result: Result) -> str:
    if result.status == "pending" and not result.saved_revision:
        return "Pending: no document is saved yet. Load one with `chanmesh apply`."
    if result.status == "pending":
        return f"Pending: no epoch covers revision {result.saved_revision} yet. Pass --wait to wait for one."
    summary = f"Epoch {result.epoch}, revision {result.revision}: {result.status}."
    if result.status == "unsatisfiable":
        return f"{summary} Run `chanmesh explain` to see which of your entries take part."
    if result.status == "incomplete":
        return f"{summary} Constraints that wait for a neighbour's consent: {format_names(result.unbound)}."
    return summary


def print_result(result: Result, is_json: bool) -> None:
    if is_json:
        print_json(result)
        return
    print_line(describe_result(result))
    if result.assignment:
        print_table(("cell", "channel"), sorted(result.assignment.items()))


def print_cells(cells: Mapping[str, Cell]) -> None:
    print_table(
        ("cell", "channels", "shared with"),
        (
            (name, format_channels(cell.channels), format_names(cell.shared_with))
            for name, cell in cells.items()
        ),
    )


def print_relations(noun: str, relations: Iterable[tuple[str, Rule]]) -> None:
    print_table(
        (noun, "cells", "requirement"),
        ((name, format_names(rule.cells), describe_relation(rule)) for name, rule in relations),
    )


def print_requests(requests: Iterable[ConsentRequest]) -> None:
    print_table(
        ("neighbour", "constraint", "its cell", "your cell", "requirement"),
        (
            (
                item.operator,
                item.name,
                item.constraint.cells[0],
                item.cell,
                describe_relation(item.constraint),
            )
            for item in requests
        ),
    )
