"""Sends the recovery key to each neighbour that may lack it, until it confirms it.

The log delivers a replaced key too, but a leader or a neighbour that runs 0.5.0 ignores it there.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.fingerprint import derive_recovery_key
from chanmesh.core.transaction import Table
from chanmesh.wire.peer import CopyReply, CopyRequest

_UPGRADE_KEY = "upgrade_key_delivery"


class KeyDelivery:
    def __init__(self, context: AgentContext) -> None:
        self._context = context
        self._committed = context.committed
        self.unconfirmed = Table(context.transaction, "unconfirmed_key/", str, bool)
        self._unsent: dict[str, None] = {}
        self._is_upgrade_checked = context.store.get(_UPGRADE_KEY) is not None

    def _get_key(self) -> bytes:
        return derive_recovery_key(self._committed.header.secret, self._committed.header.shared_generation)

    def on_key_replaced(self) -> None:
        self.unconfirmed.remove(*self.unconfirmed)
        for peer in filter(self._committed.links.__contains__, self._committed.index.declarations):
            self.unconfirmed.put(peer, True)

    def schedule_delivery(self, peer: str) -> None:
        """The link to `peer` was written without a message that carries the key."""
        self.unconfirmed.put(peer, True)
        self._unsent[peer] = None

    def on_update_applied(self) -> None:
        committed, header = self._committed, self._committed.header
        if not committed.is_in_force or header.has_implied_consent:
            return
        if not (header.shared_generation or self._is_upgrade_checked):
            # The links of an earlier release may lack the key, which only the next state would replace.
            self._is_upgrade_checked = True
            self._context.transaction.put(_UPGRADE_KEY, True)
            for peer in filter(committed.links.__contains__, committed.index.declarations):
                self.schedule_delivery(peer)
        peers, self._unsent = self._unsent, {}
        self.send_key(peer for peer in peers if peer in committed.links and not committed.links[peer].state)

    def send_key(self, peers: Iterable[str]) -> None:
        """Send it to those of `peers` that are reachable, are given a cell and have not confirmed it."""
        context, committed, header = self._context, self._committed, self._committed.header
        # Until the next state, a later epoch's handshake may have given the neighbour that state's key.
        is_replaced = header.shared_generation != header.key_generation
        epoch = header.applied_epoch if is_replaced else header.state_epoch
        for peer in filter(self.unconfirmed.__contains__, peers) if committed.is_in_force else ():
            if peer not in context.peers.unreachable and committed.index.get_declaration(peer).cells:
                request = CopyRequest(epoch, self._get_key())
                context.output.peer_messages.append((peer, request))

    def receive_key(self, peer: str, request: CopyRequest) -> None:
        link = self._committed.links.get(peer)
        if link and request.recovery_key not in (b"", link.recovery_key) and request.epoch >= link.peer_epoch:
            self._committed.set_link(peer, replace(link, recovery_key=request.recovery_key))
            self._context.transaction.require_sync()

    def receive_confirmation(self, peer: str, reply: CopyReply) -> None:
        if peer in self.unconfirmed and reply.recovery_key == self._get_key():
            self.unconfirmed.remove(peer)
