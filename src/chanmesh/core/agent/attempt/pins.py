"""Keeps a cell on its channel in force while a saved withdrawal of consent on that cell is not in force.

The withdrawn terms keep binding until their revision commits, but they must not retune the cell any more.
A pin is an assumption of the search, like the channel of an offline neighbour, and is no entry of a document.
A change that needs the cell to move is therefore blocked, and never refuted.
"""

from collections.abc import Iterable, Iterator, Mapping

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.state import UNKNOWN_END
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.consent.binding import find_unbound
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.terms import have_same_terms
from chanmesh.wire.fields import PIN_SUFFIX
from chanmesh.wire.peer import AttemptId, AttemptKind


def _iterate_dropped_requests(
    committed: CommittedState, peer: str, index: DeclarationIndex, saved: DeclarationIndex
) -> Iterator[str]:
    """Yield the cells of the unbound constraints that `saved` lacks. A change of `peer` can mirror them."""
    link, kept = committed.links.get(peer), dict(saved.get_declaration(peer).constraints)
    other = (link.peer if link else UNKNOWN_END).declaration
    for name, terms in find_unbound(index.get_declaration(peer), other):
        if not have_same_terms(kept.get(name), terms):
            yield terms.cells[0]


def find_pins(context: AgentContext, attempt: AttemptId, index: DeclarationIndex) -> dict[str, int]:
    """Return the channel in force of each cell on which `index` gives consent that the saved revision lacks.

    The operator's own attempt still moves a cell that its list or the band plan forces to move.
    """
    committed, saved = context.committed, context.revisions.saved
    is_initiator = context.operator in attempt.initiators
    is_unsaved = is_initiator and attempt.kind is AttemptKind.WHAT_IF
    if is_unsaved or not committed.is_in_force or saved == committed.header.in_force:
        return {}
    saved_index = committed.get_index(saved)
    if index is saved_index:
        return {}
    return find_withdrawn_channels(committed, index, saved_index, is_initiator, attempt.initiators)


def find_withdrawn_channels(
    committed: CommittedState,
    index: DeclarationIndex,
    saved_index: DeclarationIndex,
    is_initiator: bool,
    initiators: Iterable[str] = (),
) -> dict[str, int]:
    """Return the result of `find_pins` if the saved revision has `saved_index`. A preview uses it too."""
    values, cells = committed.header.values, index.document.cells
    withdrawn = committed.withdrawals.collect_cells(index, saved_index)
    for peer in filter(index.declarations.__contains__, initiators):
        withdrawn.update(_iterate_dropped_requests(committed, peer, index, saved_index))
    pins = {cell: values[cell] for cell in sorted(withdrawn) if values.get(cell) in cells[cell].domain}
    outside = committed.restrictions.find_withdrawn(pins) if is_initiator else {}
    return {cell: channel for cell, channel in pins.items() if cell not in outside}


def has_moved_pin(pins: Mapping[str, int], values: Mapping[str, int] | None) -> bool:
    return values is not None and any(values.get(cell, each) != each for cell, each in pins.items())


def list_assumed_operators(names: Iterable[str]) -> tuple[str, ...]:
    """Return the operators that the `offline` names of a nogood stand for."""
    return tuple(dict.fromkeys(name.removesuffix(PIN_SUFFIX) for name in names))
