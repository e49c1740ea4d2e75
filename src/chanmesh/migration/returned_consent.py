"""Finishes the recovery by which 0.3.0 returned the acceptances that a member had lost with its disk.

That member rejoined with a reset. A neighbour that the reset unlinked *holds* the member's acceptances. The
member *awaits* them, and asks each neighbour once, when their link exists again. It takes only those of its
own last reset, and none from a neighbour on whose constraints its operator has decided since.
"""

from collections.abc import Callable, Iterable
from math import inf

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.state import UNKNOWN_END
from chanmesh.core.transaction import Transaction
from chanmesh.model.document import Document
from chanmesh.model.terms import have_same_terms, mirror_constraint
from chanmesh.wire.declaration import NamedConstraints
from chanmesh.wire.peer import CopyMessage, CopyReply, CopyRequest

MARKER = b"returned consent"
"""The `record_stamp` of the copy messages that this module exchanges."""
_HELD_PREFIX = "consent/held/"
_AWAITED_KEY = "consent/awaited"
_RETRY_INTERVAL_S = 5.0


class _Awaited(Struct, frozen=True, array_like=True):
    reset_epoch: int
    """0 if a release after 0.3.0 has converted the store, which kept no epoch."""
    settled_peers: frozenset[str]


def await_consent(transaction: Transaction, reset_epoch: int, settled_peers: Iterable[str]) -> None:
    transaction.put(_AWAITED_KEY, _Awaited(reset_epoch, frozenset(settled_peers)))


def hold_consent(context: AgentContext) -> None:
    """Hold those of every link, because the converted log does not name the members that rejoined."""
    for peer, link in context.committed.links.items():
        if accepted := link.peer.declaration.accepted:
            context.transaction.put(_HELD_PREFIX + peer, (0, accepted))


def build_reply(context: AgentContext, peer: str) -> CopyReply:
    epoch, accepted = context.transaction.load(_HELD_PREFIX + peer, tuple[int, NamedConstraints]) or (0, ())
    end = (replace(UNKNOWN_END.declaration, accepted=accepted), ())
    return CopyReply(0, receiver_end=end, written_epoch=epoch, record_stamp=MARKER)


class ConsentRequester:
    def __init__(self, context: AgentContext, awaited: _Awaited, save: Callable[[Document], object]) -> None:
        self._context, self._awaited, self._save = context, awaited, save
        self._retry_at: dict[str, float] = {}

    @classmethod
    def load(cls, context: AgentContext, save: Callable[[Document], object]) -> "ConsentRequester | None":
        """Return None unless the store awaits any acceptances."""
        awaited = context.transaction.load(_AWAITED_KEY, _Awaited)
        return None if awaited is None else cls(context, awaited, save)

    def try_end_recovery(self) -> bool:
        """A later loss or a removal ends it, because the operator then confirms a whole document."""
        committed = self._context.committed
        if has_ended := not committed.tracker.is_intact or committed.header.is_removed:
            self._context.transaction.delete(_AWAITED_KEY)
        return has_ended

    def _settle_peer(self, peer: str) -> None:
        self._awaited = replace(self._awaited, settled_peers=self._awaited.settled_peers | {peer})
        self._context.transaction.put(_AWAITED_KEY, self._awaited)
        self._retry_at.pop(peer, None)

    def send_requests(self, now: float) -> float:
        """Return when to call again."""
        context, committed = self._context, self._context.committed
        saved, previous, self._retry_at = committed.get_index(context.revisions.saved), self._retry_at, {}
        for peer in sorted(committed.links.keys() - self._awaited.settled_peers):
            if (own := saved.get_declaration(peer)).accepted or own.declined:
                self._settle_peer(peer)
            elif committed.links[peer].state:
                continue  # `receive_reply` needs the constraints of `peer`.
            elif now < (retry_at := previous.get(peer, now)):
                self._retry_at[peer] = retry_at
            else:
                self._retry_at[peer] = now + _RETRY_INTERVAL_S
                context.output.peer_messages.append((peer, CopyRequest(0, record_stamp=MARKER)))
        return min(self._retry_at.values(), default=inf)

    def receive_reply(self, peer: str, reply: CopyMessage) -> None:
        """Call `send_requests` first, which settles the peers that the operator has decided on."""
        if peer not in self._retry_at or not isinstance(reply, CopyReply) or reply.receiver_end is None:
            return
        self._settle_peer(peer)
        if len({self._awaited.reset_epoch, reply.written_epoch} - {0}) > 1:  # 0 matches any reset.
            return
        document, link = self._context.revisions.saved_document, self._context.committed.links[peer]
        # The terms in the link have passed the checks of a handshake, and those of `reply` have not.
        declared = {name: mirror_constraint(terms, peer) for name, terms in link.peer.declaration.constraints}
        accepted = {
            f"{peer}/{name}": declared[name]
            for name, entry in reply.receiver_end[0].accepted
            if have_same_terms(declared.get(name), entry) and entry.cells[0] in document.cells
        }
        if accepted:
            self._save(replace(document, accepted=document.accepted | accepted))
