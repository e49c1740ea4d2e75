"""Seals the declarations of a refuted revision, so that each neighbour can list what it leaves out.

The key is the neighbour's nonce. The owner asks each connected neighbour whose nonce it lacks, and delays the
refutation for up to a peer timeout. A neighbour offers its nonce until it can open the declarations.
"""

from collections.abc import Iterable, Sequence
from math import inf

from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.sealing import UNKNOWN_CONSENT, Exclusion, seal_exclusion
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.observation import collect_observed
from chanmesh.wire.control import NO_REVISION, Presence
from chanmesh.wire.peer import NonceMessage

OFFER_INTERVAL_S = 10.0


class ExclusionSealer:
    def __init__(self, context: AgentContext) -> None:
        self._context = context
        self._sealed: dict[str, bytes] = {}
        self._sealed_for: object = None
        self._nonces: dict[str, bytes] = {}
        self._keyless_peers: list[str] = []
        self._is_delayed = False
        self._deadline = inf
        self._request_at = self._offer_at = -inf

    @property
    def exclusions(self) -> dict[str, bytes] | None:
        """None without a proof against the saved revision, and until a step has sealed its declarations."""
        return self._sealed if self._sealed_for == self._get_versions() and not self._is_delayed else None

    def _get_versions(self) -> object:
        return self._context.revisions.saved, self._context.committed.header.state_epoch

    def receive_nonce(self, sender: str, message: NonceMessage) -> None:
        if message.nonce is None:
            self._send_nonce(sender)
        elif sender in self._sealed:
            self._nonces[sender], self._sealed_for = message.nonce, None

    def on_links_changed(self, peers: Iterable[str]) -> None:
        """A repaired link may have a new nonce, and the neighbour's next offer may be seconds away."""
        if not self._sealed.keys().isdisjoint(peers):
            self._sealed_for = None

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

    def step(self, owned: Sequence[UnsatCore], now: float) -> float:
        """`owned` has the cores of the proofs against the saved revision. Return when to step again."""
        context, presence, offer_at = self._context, self._context.peers.presence, self._offer_nonces(now)
        if not owned:
            self._sealed_for, self._deadline = None, inf
            return offer_at
        if self._sealed_for != self._get_versions():
            self._seal_declarations(owned)
        awaited = [peer for peer in self._keyless_peers if presence.get(peer, Presence.ONLINE).is_connected]
        self._deadline = min(self._deadline, now + context.options.peer_timeout_s) if awaited else inf
        self._is_delayed = now < self._deadline < inf
        if awaited and now >= self._request_at:
            self._request_at = now + context.options.retransmit_timeout_s
            context.output.peer_messages += [(peer, NonceMessage()) for peer in awaited]
        return min(self._request_at, offer_at) if awaited else offer_at

    def _collect_corrections(self, index: DeclarationIndex) -> dict[str, dict[str, int]]:
        """Return `Exclusion.corrections` by neighbour, and record their disclosure."""
        committed, corrections = self._context.committed, dict[str, dict[str, int]]()
        in_force = committed.header.values if committed.is_in_force else {}  # A held cell is observed there.
        for cell, channel in collect_observed(index.document).items() if in_force else ():
            if in_force.get(cell, channel) != channel:
                for peer in filter(committed.links.__contains__, index.peers_by_cell.get(cell, ())):
                    corrections.setdefault(peer, {})[cell] = channel
                    self._context.disclosure.add_channel(peer, cell, channel)
        return corrections

    def _seal_declarations(self, owned: Sequence[UnsatCore]) -> None:
        context, committed = self._context, self._context.committed
        index = committed.get_index(context.revisions.saved)
        base = committed.index if committed.is_in_force else None
        if not committed.header.state_epoch:  # The declarations in force are empty, and not unknown.
            base = committed.get_index(NO_REVISION)
        nonces = {peer: end.nonce for core in owned for peer, end in core.declarations.items()} | self._nonces
        nonces |= {peer: end.nonce for peer, end in committed.collect_verified_declarations().items()}
        self._sealed, self._sealed_for = {}, self._get_versions()
        corrections = self._collect_corrections(index)
        changed = index.find_changed_peers(base) if base else index.declarations
        for peer in dict.fromkeys((*changed, *corrections)):
            if peer in index.declarations:
                in_force = base.get_declaration(peer) if base else None
                exclusion = Exclusion(index.declarations[peer], in_force, corrections.get(peer, {}))
                self._sealed[peer] = seal_exclusion(exclusion, nonces.get(peer), context.operator)
        self._keyless_peers = [peer for peer in self._sealed if peer not in nonces]
        context.peers.watch_peers(self._keyless_peers)
