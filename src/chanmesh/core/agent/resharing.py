"""Finds the consent that a replacement of lost revisions may give again after a withdrawal.

The record of withdrawals is lost with the revisions. So every cell and consent that the replacement has for
a neighbour, and that the last state in force lacked, counts as withdrawn.
"""

from collections.abc import Callable, Iterator, Mapping

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.state import UNKNOWN_END
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.consent import ConsentChange
from chanmesh.model.terms import get_terms, have_same_terms, mirror_constraint
from chanmesh.wire.control import Standing
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.peer import CopyReply

_NEIGHBOURS_KEY = "lost_state_neighbours"
_NO_END = UNKNOWN_END.declaration


def _find_added_cells(
    old: Declaration, other: Declaration | None, peer: str, new: Declaration, keeps_consent: bool
) -> set[str]:
    """Return the cells that `new` shows, or gives any consent on, beyond `old`. `other` is the peer's end."""
    requested = {
        get_terms(mirror_constraint(terms, peer)) for _, terms in (other.constraints if other else ())
    }
    consented = {get_terms(terms) for _, terms in (*old.constraints, *old.accepted)}
    cells, accepted = set(new.cells).difference(new.restricted), dict(old.accepted)
    for _, terms in new.constraints:
        may_mirror = get_terms(terms) not in consented and (other is None or get_terms(terms) in requested)
        if may_mirror or terms.cells[0] not in old.cells:
            cells.add(terms.cells[0])
    for name, terms in () if keeps_consent else new.accepted:
        if not have_same_terms(accepted.get(name), terms):
            cells.add(terms.cells[0])
    return cells - set(old.cells).difference(old.restricted)


class ResharingGuard:
    def __init__(self, context: AgentContext, awaits_copy: Callable[[str], bool]) -> None:
        """`awaits_copy` says whether a linked peer's copy is compared before it gets any consent."""
        self._transaction = context.transaction
        self._committed = context.committed
        self._awaits_copy = awaits_copy
        self._neighbours = set(context.transaction.load(_NEIGHBOURS_KEY, tuple[str, ...]) or ())
        """As in the last `ReportAnswer`."""

    def set_neighbours(self, neighbours: tuple[str, ...]) -> None:
        if self._neighbours != set(neighbours):
            self._neighbours = set(neighbours)
            self._transaction.put(_NEIGHBOURS_KEY, neighbours)

    def is_listed_neighbour(self, peer: str) -> bool:
        """Return whether the registry has listed `peer` as a neighbour of the lost state."""
        return peer in self._neighbours

    def _find_ends(self, peer: str, copy: CopyReply | None) -> tuple[Declaration, Declaration | None] | None:
        """Return both ends in the last state in force.

        None if a copy will show them, or if that state named `peer`, and no link shows for which cells.
        """
        committed, header = self._committed, self._committed.header
        if (link := committed.links.get(peer)) is not None and not link.state:
            return link.own.declaration, link.peer.declaration
        if copy is not None and copy.declaration is not None and not copy.declaration.is_suspended:
            return copy.declaration, copy.sender_declaration
        if link is not None and not link.is_assumed:
            # A peer that came into force after a state which is known to be the last one never had a link.
            is_new = copy is not None and copy.admitted_epoch > header.state_epoch > header.recovery_epoch
            if copy is not None and copy.is_unlinked and not is_new:
                return _NO_END, _NO_END
            if self._awaits_copy(peer):
                return None
        # A state in force that follows `_neighbours` is a replacement, which says nothing about the lost one.
        if peer in self._neighbours and (committed.is_in_force or not committed.held_revision.number):
            return None
        if committed.held_revision.number:
            return committed.get_index(header.in_force.whole).get_declaration(peer), None
        return None if peer in header.in_force.deferred else (_NO_END, _NO_END)

    def compare_end(
        self, peer: str, new: Declaration, copy: CopyReply | None, keeps_consent: bool
    ) -> Iterator[ConsentChange]:
        """With `keeps_consent`, the acceptances of `new` are left out, because the copies replace them."""
        ends = self._find_ends(peer, copy)
        for cell in sorted(_find_added_cells(*ends, peer, new, keeps_consent)) if ends else ():
            message = f"gives {peer} consent on {cell!r}, which a lost revision may have withdrawn"
            yield ConsentChange("reshare", message)

    def compare_index(
        self, index: DeclarationIndex, copies: Mapping[str, CopyReply], keeps_consent: bool
    ) -> Iterator[ConsentChange]:
        """Yield nothing before the leader has answered a report, or if no state is in force."""
        header = self._committed.header
        if header.standing is Standing.LOST or self._committed.is_in_force:
            for peer, end in sorted(index.declarations.items()):
                yield from self.compare_end(peer, end, copies.get(peer), keeps_consent)
