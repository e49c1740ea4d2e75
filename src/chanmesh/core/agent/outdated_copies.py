"""Finds the copies that may differ from the lost state, so that none returns or drops consent unnoticed.

A neighbour that has missed epochs, or has an old disk, holds the own end from before its gap. Only the
registry's fingerprint shows whether that is still the end of the lost state.
"""

from collections.abc import Callable, Mapping

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.fingerprint import hash_declarations
from chanmesh.core.transaction import Table
from chanmesh.wire.control import Standing
from chanmesh.wire.peer import CopyReply

_LOST_STATE = ""
"""No operator has that name."""


class OutdatedCopies:
    def __init__(self, context: AgentContext) -> None:
        self._context = context
        self._committed = context.committed
        self._epochs = Table(context.transaction, "outdated_copy/", str, int)
        """The state epoch of the last lost document, under `_LOST_STATE` and each peer reported for it."""

    def take_peers(
        self, replies: Mapping[str, CopyReply], is_used: Callable[[str, CopyReply], bool]
    ) -> list[str]:
        """Return the peers whose copies may be wrong, each once for a lost state."""
        committed, header = self._committed, self._committed.header
        if not committed.is_in_force:
            if header.standing is not Standing.LOST or committed.held_revision.number:
                return []
            if self._epochs.get(_LOST_STATE) != header.state_epoch:
                self._epochs.remove(*self._epochs)
                self._epochs.put(_LOST_STATE, header.state_epoch)
        if not (epoch := self._epochs.get(_LOST_STATE)):
            return []
        is_refuted = self._are_copies_refuted(replies)
        peers = [
            peer
            for peer, copy in sorted(replies.items())
            if copy.declaration is not None
            and (0 < copy.gap_epoch < epoch or (is_refuted and copy.declaration.accepted))
            and peer not in self._epochs
            and is_used(peer, copy)
            and not self._is_confirmed(peer, copy)
        ]
        for peer in peers:
            self._epochs.put(peer, epoch)
        return peers

    def _is_confirmed(self, peer: str, copy: CopyReply) -> bool:
        committed = self._committed
        if not committed.is_in_force or copy.declaration is None:
            return committed.has_confirmed_ends
        # Beside an offline neighbour, a replacement has come into force only with a confirmed end.
        ends = (copy.declaration, committed.index.get_declaration(peer))
        return len({hash_declarations(b"", [(peer, end)]) for end in ends}) == 1

    def _are_copies_refuted(self, replies: Mapping[str, CopyReply]) -> bool:
        """Return whether the fingerprint differs from the copies, although no end had to be guessed."""
        committed, header = self._committed, self._committed.header
        if committed.is_in_force or committed.has_confirmed_ends or not committed.fingerprint:
            return False
        named = committed.get_index(self._context.revisions.saved).declarations.keys()
        return (
            header.state_epoch > header.recovery_epoch  # A recovered registry may lack a later state.
            and named <= committed.links.keys()
            and all(peer in replies and replies[peer].declaration is not None for peer in committed.links)
            and any(self._has_key(peer, replies[peer]) for peer in committed.links)
        )

    def _has_key(self, peer: str, copy: CopyReply) -> bool:
        """Return whether `copy` has a key, or its nonce shows that the own secret derives the lost one."""
        end, own = copy.declaration, self._committed.index.get_declaration(peer)
        return end is not None and (bool(end.cells and copy.recovery_key) or end.nonce == own.nonce)
