"""Seals the declarations of a refuted revision, so that each neighbour can list what it leaves out.

The key is the neighbour's nonce. Without a link, the owner asks for it whenever that neighbour connects.
A neighbour that cannot open the declarations also offers its nonce, in case the owner has missed that.
"""

from collections.abc import Container, Sequence
from math import inf

from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.sealing import UNKNOWN_CONSENT, Exclusion, seal_exclusion
from chanmesh.wire.control import Presence
from chanmesh.wire.peer import NonceMessage

OFFER_INTERVAL_S = 10.0


class ExclusionSealer:
    def __init__(self, context: AgentContext) -> None:
        self._exclusions: dict[str, bytes] | None = None
        self._sealed_for: object = None
        self._context = context
        self._nonces: dict[str, bytes] = {}
        self._answered: set[str] = set()
        self._receivers: Container[str] = ()
        self._awaited: list[str] = []
        self._inputs: object = None
        self._deadline = self._retry_at = inf
        self._offer_at = -inf

    @property
    def exclusions(self) -> dict[str, bytes] | None:
        """None without a proof against the saved revision, and until a step has sealed its declarations."""
        is_current = self._exclusions is not None and self._sealed_for == self._get_versions()
        return self._exclusions if is_current else None

    def _get_versions(self) -> object:
        return self._context.revisions.saved, self._context.committed.header.state_epoch

    def receive_nonce(self, sender: str, message: NonceMessage) -> None:
        if message.nonce is None:
            self._send_nonce(sender)
        elif sender in self._receivers:
            self._nonces[sender], self._inputs = message.nonce, None
            self._answered.add(sender)

    def _send_nonce(self, peer: str) -> None:
        nonce = self._context.committed.index.get_declaration(peer).nonce
        self._context.output.peer_messages.append((peer, NonceMessage(nonce)))

    def _offer_nonces(self, now: float) -> float:
        """Return when to offer them again."""
        exclusions = self._context.committed.exclusions
        owners = [peer for peer, each in exclusions.items() if each.refuted in (None, UNKNOWN_CONSENT)]
        if owners and now >= self._offer_at:
            self._offer_at = now + OFFER_INTERVAL_S
            for owner in owners:
                self._send_nonce(owner)
        return self._offer_at if owners else inf

    def on_peer_changed(self, peer: str) -> None:
        """The presence or the link of `peer` has changed, so it may have another nonce."""
        self._answered.discard(peer)
        if peer in self._receivers:
            self._inputs = None

    def step(self, owned: Sequence[UnsatCore], now: float) -> float:
        """`owned` has the cores of the proofs against the saved revision. Return when to step again."""
        context, offer_at = self._context, self._offer_nonces(now)
        if not owned:
            self._exclusions, self._inputs, self._deadline, self._awaited = None, None, inf, []
            return offer_at
        self._deadline = min(self._deadline, now + context.options.peer_timeout_s)
        inputs = (self._get_versions(), now < self._deadline)
        if inputs != self._inputs:
            self._inputs, previous = inputs, set(self._awaited)
            self._seal_declarations(owned, may_wait=now < self._deadline)
            self._retry_at = self._retry_at if previous.issuperset(self._awaited) else now
        if not self._awaited:
            self._deadline = inf
            return offer_at
        if now >= self._retry_at:
            self._retry_at = now + context.options.retransmit_timeout_s
            context.output.peer_messages += [(peer, NonceMessage()) for peer in self._awaited]
        return min(self._retry_at, offer_at)

    def _seal_declarations(self, owned: Sequence[UnsatCore], may_wait: bool) -> None:
        context, committed = self._context, self._context.committed
        index = committed.get_index(context.revisions.saved)
        base = committed.index if committed.is_in_force else None
        changed = index.find_changed_peers(base) if base else index.declarations
        peers = [peer for peer in changed if peer in index.declarations]
        self._receivers = set(peers)
        context.peers.watch_peers(peers)
        linked = committed.collect_verified_declarations()
        nonces = {peer: end.nonce for core in owned for peer, end in core.declarations.items()}
        nonces |= self._nonces | {peer: end.nonce for peer, end in linked.items()}
        self._awaited = [
            peer
            for peer in peers
            if not (peer in linked or peer in self._answered)
            and context.peers.presence.get(peer, Presence.ONLINE).is_connected
        ]
        self._exclusions, self._sealed_for = None, self._get_versions()
        if not may_wait or all(peer in nonces for peer in self._awaited):
            self._exclusions = {}
            for peer in peers:
                in_force = base.get_declaration(peer) if base else None
                exclusion = Exclusion(index.get_declaration(peer), in_force)
                self._exclusions[peer] = seal_exclusion(exclusion, nonces.get(peer), context.operator)
