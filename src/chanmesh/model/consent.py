"""An operator's consent to its neighbours' constraints: what it reads, and the edits that change it."""

import shlex
from collections.abc import Collection, Iterable, Sequence
from typing import Literal, get_args

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.errors import ConflictError, ExitCode, InputError
from chanmesh.model.diagnostics import format_value, suggest_name
from chanmesh.model.document import Document, split_reference
from chanmesh.model.editing import create_patch, require_entry
from chanmesh.model.explanation import NeighbourConstraint
from chanmesh.model.parsing import apply_patch, prefix_errors
from chanmesh.model.rules import Constraint
from chanmesh.model.terms import get_terms, have_same_terms, mirror_constraint

ConsentState = Literal[
    "standing", "accepted", "mirrored", "waiting", "declined", "withdrawing", "unknown_cell"
]
ChangeKind = Literal["unbind", "reshare", "recovery", "start", "drop"]
"""A `drop` of a lock, a decision or a shared cell is reported, and needs no confirmation.

`recovery` is a doubt about the draft with which a frozen member's replacement is compared.
`start` is a revert that keeps a new cell, and removes a held entry that keeps the cell off the air.
"""

CHANGE_KINDS: tuple[ChangeKind, ...] = get_args(ChangeKind)
MAX_DESCRIBED_CHANGE_COUNT = 10


class IncomingConstraint(NeighbourConstraint, frozen=True):
    """A neighbour's constraint on the own `cell`."""

    cell: str
    consent: ConsentState
    """`standing` is consent through `shared_with`, and `mirrored` through an equal own constraint.

    `withdrawing`: the constraint still binds, because the revision that withdraws consent is not in force.
    `unknown_cell`: it waits, but cannot be accepted, because the document lacks `cell`.
    """
    bound: Constraint | None
    """The terms that bind in force: `constraint`, or earlier terms until consent to an edit is in force."""
    retuning_count: int = 0
    """How many retunings in the agent's history name this constraint as a cause."""

    @property
    def is_consented(self) -> bool:
        """Whether the saved revision consents to `constraint`."""
        return self.consent in ("standing", "accepted", "mirrored")


class CellDisclosure(Struct, frozen=True, omit_defaults=True):
    channel_count: int
    shown: dict[str, int]
    """Neighbour to the number of the cell's channels that it has been shown."""
    is_lower_bound: bool = False
    """A lost store may have counted more."""


class ConsentDecision(Struct, frozen=True, forbid_unknown_fields=True):
    decision: Literal["accept", "decline"]
    constraints: tuple[NeighbourConstraint, ...]
    """The terms that the operator saw. A later edit by the neighbour is a new request."""


class ConsentChange(Struct, frozen=True):
    """An effect of a write on what protects the operator's cells."""

    kind: ChangeKind
    message: str
    """A clause that continues "this change ..."."""


def join_effects(messages: Sequence[str]) -> str:
    listed = list(messages[:MAX_DESCRIBED_CHANGE_COUNT])
    if len(messages) > len(listed):
        listed.append(f"and has {len(messages) - len(listed)} more such effects")
    return ", ".join(listed)


class ConsentChangeError(ConflictError):
    """A write would unbind a neighbour's constraint or repeat a withdrawn consent. Nothing was changed."""

    exit_code = ExitCode.BAD_INPUT

    def __init__(self, changes: Sequence[ConsentChange], remedy: str = "pass force=true to confirm") -> None:
        super().__init__(f"this change {join_effects([change.message for change in changes])}; {remedy}")
        self.changes = tuple(changes)


def keep_consent(document: Document, saved: Document, sections: Collection[str]) -> Document:
    """Return the replacement `document` with the `sections`, among `accepted` and `declined`, of `saved`.

    An entry is dropped if its cell is gone, or if `document` gives the opposite decision on its terms.
    """
    accepted, declined = document.accepted, document.declined
    if "accepted" in sections:
        accepted = {
            key: entry
            for key, entry in saved.accepted.items()
            if entry.cells[0] in document.cells and not have_same_terms(document.declined.get(key), entry)
        }
    if "declined" in sections:
        declined = {
            key: entry
            for key, entry in saved.declined.items()
            if not have_same_terms(accepted.get(key), entry)
        }
    return replace(document, accepted=accepted, declined=declined)


def describe_recovery(document: Document) -> str:
    """Return what replacing lost revisions by `document` can cost, beyond what the guards can list."""
    warning = (
        "This document replaces lost revisions, whose private entries cannot be compared with it. "
        "Cells that no neighbour sees go to their `current`, so check that it is the channel on the air."
    )
    names = [name for name, cell in document.cells.items() if cell.current is None and len(cell.domain) > 1]
    return f"{warning} Cells without `current` may be retuned: {', '.join(names)}." if names else warning


def share_cell(document: Document, cell: str, operators: Iterable[str]) -> Document:
    require_entry(document, "cells", cell)
    shared_with = [*document.cells[cell].shared_with, *operators]
    return apply_patch(document, {"cells": {cell: {"shared_with": shared_with}}})


def unshare_cell(
    document: Document, cell: str, operators: Sequence[str], withdrawing: Collection[str] = ()
) -> Document:
    """Withdraw the standing consent of `operators` on `cell`, and their accepted constraints on it.

    `withdrawing` are the operators whose consent on `cell` is still in force, although `document` lacks it.
    """
    require_entry(document, "cells", cell)
    shared_with = document.cells[cell].shared_with
    accepted = {
        key: split_reference(key)[0] for key, entry in document.accepted.items() if entry.cells[0] == cell
    }
    consented = {*shared_with, *accepted.values(), *withdrawing}
    for operator in operators:
        if operator in consented:
            continue
        for name, constraint in document.constraints.items():
            if constraint.cells[0] == cell and split_reference(constraint.cells[1])[0] == operator:
                raise InputError(f"constraint {name!r} shares {cell!r} with {operator}; remove it instead")
        hint = suggest_name(operator, sorted(consented))
        raise InputError(f"cell {cell!r} is not shared with {format_value(operator)}{hint}")
    remaining = [operator for operator in shared_with if operator not in operators]
    removed = {key: None for key, operator in accepted.items() if operator in operators}
    return apply_patch(document, {"cells": {cell: {"shared_with": remaining}}, "accepted": removed})


def select_constraints(
    incoming: Sequence[IncomingConstraint], operator: str | None, names: Sequence[str]
) -> list[IncomingConstraint]:
    """Return the constraints of `operator` in `names`, or its requests if `names` is empty.

    If `operator` is None, return every neighbour's requests.
    """
    requests = [item for item in incoming if item.consent in ("waiting", "unknown_cell")]
    if operator is None:
        return requests
    declared = {item.name: item for item in incoming if item.operator == operator}
    operator_hint = "" if declared else suggest_name(operator, (item.operator for item in incoming))
    for name in names:
        if name not in declared:
            raise InputError(
                f"{format_value(operator)} has no constraint {format_value(name)} on your cells"
                f"{operator_hint or suggest_name(name, declared)}"
            )
    selected = [declared[name] for name in names] or [item for item in requests if item.operator == operator]
    if not selected:
        raise InputError(f"no constraint of {format_value(operator)} waits for consent{operator_hint}")
    return selected


def _create_entry(document: Document, item: NeighbourConstraint) -> tuple[str, Constraint]:
    """Return the key and the entry that record a decision on `item` in `document`."""
    cells = item.constraint.cells
    with prefix_errors(f"constraint {format_value(item.name)} of {format_value(item.operator)}"):
        if len(cells) != 2 or split_reference(cells[1])[0] != document.operator:
            raise InputError(
                f"cells is {format_value(cells)}; expected [its cell, '{document.operator}/cell']"
            )
    return f"{item.operator}/{item.name}", mirror_constraint(item.constraint, item.operator)


def _validate_edit(old: Document, new: Document) -> Document:
    return apply_patch(old, create_patch(old, new))


def accept_constraints(document: Document, constraints: Iterable[NeighbourConstraint]) -> Document:
    """Consent to each of `constraints` on its exact terms, which replace any terms accepted before."""
    accepted, declined = dict(document.accepted), dict(document.declined)
    for item in constraints:
        key, entry = _create_entry(document, item)
        if (cell := entry.cells[0]) not in document.cells:
            raise InputError(
                f"constraint {format_value(item.name)} of {format_value(item.operator)} names the unknown "
                f"cell {format_value(cell)}{suggest_name(cell, document.cells)}"
            )
        accepted[key] = entry
        declined.pop(key, None)
    return _validate_edit(document, replace(document, accepted=accepted, declined=declined))


def _format_unshare_command(cell: str, operator: str) -> str:
    option = "--keep-constraints"
    arguments = (option, "--", cell, operator) if cell.startswith("-") else (cell, operator, option)
    return shlex.join(("chanmesh", "unshare", *arguments))


def decline_constraints(document: Document, constraints: Iterable[NeighbourConstraint]) -> Document:
    """Refuse the exact terms of each of `constraints`. Other terms that were accepted before stay."""
    accepted, declined = dict(document.accepted), dict(document.declined)
    own_names = {get_terms(constraint): name for name, constraint in document.constraints.items()}
    for item in constraints:
        key, entry = _create_entry(document, item)
        cell = entry.cells[0]
        if cell in document.cells and item.operator in document.cells[cell].shared_with:
            raise InputError(
                f"{format_value(key)} binds because shared_with of {cell!r} lists {item.operator}; first run "
                f"`{_format_unshare_command(cell, item.operator)}`"
            )
        if (own_name := own_names.get(get_terms(entry))) is not None:
            raise InputError(
                f"{format_value(key)} binds because your constraint {own_name!r} has the same terms; "
                "remove that one first"
            )
        declined[key] = entry
        if have_same_terms(accepted.get(key), entry):
            del accepted[key]
    return _validate_edit(document, replace(document, accepted=accepted, declined=declined))
