"""Keeps a cell on its channel in force while a saved withdrawal of consent on that cell is not in force.

The withdrawn terms keep binding until their revision commits, but they must not retune the cell any more.
A pin is an assumption of the search, like the channel of an offline neighbour, and is no entry of a document.
A change that needs the cell to move is therefore blocked, and never refuted.
"""

from collections.abc import Iterable, Mapping

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.consent.grants import GrantKey, diff_ends
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.fields import PIN_SUFFIX
from chanmesh.wire.peer import AttemptId, AttemptKind


def _find_saved_index(
    context: AgentContext, attempt: AttemptId, index: DeclarationIndex
) -> DeclarationIndex | None:
    """Return the index of the saved revision, if that can withdraw consent that `index` gives."""
    committed, saved = context.committed, context.revisions.saved
    is_unsaved = context.operator in attempt.initiators and attempt.kind is AttemptKind.WHAT_IF
    if is_unsaved or not committed.is_in_force or saved == committed.header.in_force:
        return None
    saved_index = committed.get_index(saved)
    return None if index is saved_index else saved_index


def may_get_pins(
    context: AgentContext, attempt: AttemptId, index: DeclarationIndex, peers: Iterable[str]
) -> bool:
    """Return whether one of `peers` can mirror a constraint of `index` that the saved revision changes."""
    saved = _find_saved_index(context, attempt, index)
    return saved is not None and any(
        index.get_declaration(peer).constraints not in ((), saved.get_declaration(peer).constraints)
        for peer in filter(index.declarations.__contains__, peers)
    )


def find_pins(
    context: AgentContext,
    attempt: AttemptId,
    index: DeclarationIndex,
    proposed: Iterable[tuple[str, Declaration]],
) -> dict[str, int]:
    """Return the channel in force of each cell on which `index` gives consent that the saved revision lacks.

    `proposed` has the ends that peers have sent in this attempt. The operator's own attempt still moves a
    cell that its list or the band plan forces to move.
    """
    if (saved := _find_saved_index(context, attempt, index)) is None:
        return {}
    requested_cells: list[str] = []
    for peer, end in proposed:
        if may_get_pins(context, attempt, index, [peer]):
            diff = diff_ends([(peer, index.get_declaration(peer), saved.get_declaration(peer), end)])
            keys = [grant.key for grant in diff.list_withdrawals() if grant.kind in ("bound", "superseded")]
            requested_cells += (cell for _, cell, _ in keys)
            if attempt.kind is not AttemptKind.WHAT_IF:
                context.requested_withdrawals[peer] = (context.revisions.saved.number, keys)
    is_initiator = context.operator in attempt.initiators
    return find_withdrawn_channels(context.committed, index, saved, is_initiator, requested_cells)


def find_withdrawn_channels(
    committed: CommittedState,
    index: DeclarationIndex,
    saved_index: DeclarationIndex,
    is_initiator: bool,
    requested_cells: Iterable[str] = (),
) -> dict[str, int]:
    """Return the result of `find_pins` if the saved revision has `saved_index`. A preview uses it too."""
    values, cells = committed.header.values, index.document.cells
    withdrawn = committed.withdrawals.collect_cells(index, saved_index).union(requested_cells)
    pins = {cell: values[cell] for cell in sorted(withdrawn) if values.get(cell) in cells[cell].domain}
    outside = committed.restrictions.find_withdrawn(pins) if is_initiator else {}
    return {cell: channel for cell, channel in pins.items() if cell not in outside}


def list_requested_withdrawals(context: AgentContext) -> list[GrantKey]:
    """Return the neighbours' pending constraints to which only the revision in force consents."""
    saved = context.revisions.saved
    if saved == context.committed.header.in_force:
        return []
    rows = context.requested_withdrawals.values()
    return sorted(key for number, keys in rows if number == saved.number for key in keys)


def list_unconfirmed_pins(context: AgentContext) -> list[str]:
    """Return the cells that a stored vote moves under consent that is withdrawn. A read settles that."""
    committed, revisions = context.committed, context.revisions
    saved, values, cells = committed.get_index(revisions.saved), committed.header.values, set[str]()
    for vote in committed.candidates.values():
        moved = {cell for cell, each in (vote.values or {}).items() if values.get(cell, each) != each}
        if moved and vote.revision.number < revisions.saved.number and revisions.find_document(vote.revision):
            index = committed.get_index(vote.revision)
            ends = {peer: link.peer for peer, link in vote.links.items() if link and link.peer}
            diff = diff_ends(
                (peer, index.get_declaration(peer), saved.get_declaration(peer), end.declaration)
                for peer, end in ends.items()
            )
            withdrawn = committed.withdrawals.collect_cells(index, saved)
            cells |= moved & withdrawn.union(grant.cell for grant in diff.list_withdrawals())
    return sorted(cells)


def has_moved_pin(pins: Mapping[str, int], values: Mapping[str, int] | None) -> bool:
    return values is not None and any(values.get(cell, each) != each for cell, each in pins.items())


def list_assumed_operators(names: Iterable[str]) -> tuple[str, ...]:
    """Return the operators that the `offline` names of a nogood stand for."""
    return tuple(dict.fromkeys(name.removesuffix(PIN_SUFFIX) for name in names))
