"""Receives, stores, forwards and evicts nogoods, and keeps the truth of their literals current.

It is created when an agent first meets a nogood or a subscription, which most agents never do.
"""

from collections.abc import Hashable, Iterable, Mapping
from itertools import islice
from math import inf
from typing import cast

from chanmesh import limits
from chanmesh.errors import PeerProtocolError
from chanmesh.search.abt.nogood_rows import NogoodRows
from chanmesh.search.abt.store import NogoodStore, StoredNogood
from chanmesh.search.abt.subscriptions import Publisher, Subscriber
from chanmesh.search.interface import AttemptContext
from chanmesh.search.options import MAX_CACHE_SIZE, PEERS_PER_NOGOOD_QUOTA
from chanmesh.search.priority import UNKNOWN_PRIORITY
from chanmesh.search.problem import Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.fields import TOKEN_BYTES, Nogood, SealedTerm
from chanmesh.wire.search.abt import Backtrack, Eviction, LiteralValues, Subscribe

NOGOOD_PEER_PREFIX = "contact/"
MAX_STEP_EVICTION_COUNT = 1_000
"""A hub evicts ten thousand nogoods at a time, which would hold up its input for 0.2 s in one step."""
MAX_EVICTION_ITEM_COUNT = 64
EVICTION_ITEM_INTERVAL_S = 0.02
"""A hub tells its peers of an eviction in such portions, or their frames would hold up its own input."""


def has_exchange_rows(context: AttemptContext) -> bool:
    """Whether the agent restarted in this attempt, and may have had nogood peers before."""
    return any(key.startswith(NOGOOD_PEER_PREFIX) for key in context.saved)


def _add_key(keys: set[Hashable], key: Hashable) -> bool:
    """Return whether `key` is new to the bounded set `keys`."""
    if key in keys:
        return False
    if len(keys) >= MAX_CACHE_SIZE:
        keys.clear()
    keys.add(key)
    return True


class NogoodExchange:
    def __init__(self, scope: AttemptScope) -> None:
        context = scope.context
        self._scope = scope
        self._outbox = scope.outbox
        self._subscriber = Subscriber(scope.seed, scope.offline_peers)
        self._publisher = Publisher(scope.keyring)
        self.store = NogoodStore(scope.ranks, self._subscriber.follow_literal)
        self._nogood_peers: dict[Peer, None] = {}
        """The agents that sent a nogood or subscribed. They are told of a restart and of an eviction."""
        self.has_stale_masks = False
        """Whether cells or links have changed since the tokens about this agent were opened."""
        self._pinned_count = 0
        """The nogoods that the last eviction had to keep."""
        self._unused: list[StoredNogood] = []
        """The nogoods that the running eviction has yet to remove. The peers are told when it ends."""
        self._uninformed_peers: dict[Peer, None] = {}
        """The nogood peers that have yet to be told of an eviction, longest waiting first."""
        self._inform_at = -inf
        self._sent: dict[Peer, set[Hashable]] = {}
        self._forwarded: dict[Peer, set[Hashable]] = {}
        self._has_forgotten = False
        """Whether deduplication was reset since the last forwarding."""
        self._rows = NogoodRows(scope.outbox)
        for item in self._rows.load_nogoods(context.saved):
            self._store_nogood(item, None)
        for peer in self._load_nogood_peers(context.saved):
            # The frame shows the restart, so the peer subscribes again. Its eviction may be lost too.
            self._nogood_peers[peer] = None
            self._send_eviction(peer)

    def _load_nogood_peers(self, rows: Mapping[str, bytes]) -> list[Peer]:
        keys = sorted(key for key in rows if key.startswith(NOGOOD_PEER_PREFIX))
        return [self._scope.learn_priority(key.removeprefix(NOGOOD_PEER_PREFIX), ()) for key in keys]

    def _build_backtrack(self, nogood: Nogood, owners: Iterable[Peer]) -> Backtrack:
        priorities = {peer.name: self._scope.get_priority(peer) for peer in owners}
        return Backtrack(nogood, cast("dict[str, tuple[int, int]]", priorities))

    def _remove_rows(self, nogood_ids: list[bytes]) -> None:
        for nogood_id in self._rows.remove_nogoods(nogood_ids):
            if stored := self.store.nogoods.get(nogood_id):
                self._rows.add_nogood(
                    self._build_backtrack(stored.nogood, [each.owner for each in stored.literals])
                )
        self._rows.write_row()

    def _add_nogood_peer(self, peer: Peer) -> None:
        if peer not in self._nogood_peers:
            self._nogood_peers[peer] = None
            self._outbox.output.writes[NOGOOD_PEER_PREFIX + peer.name] = b""

    def _send_eviction(self, peer: Peer) -> None:
        if peer not in self._scope.offline_peers:
            self._outbox.send_item(peer, "eviction", Eviction())

    def receive_nogood(self, sender: Peer, item: Backtrack) -> None:
        self._add_nogood_peer(sender)
        if self._store_nogood(item, sender):
            self._rows.add_nogood(item)

    def receive_subscription(self, sender: Peer, item: Subscribe) -> None:
        self._add_nogood_peer(sender)
        self._publisher.add_subscription(sender, item)

    def receive_literal_values(self, sender: Peer, item: LiteralValues) -> None:
        for literal in self._subscriber.find_flipped_literals(sender, item):
            self.store.set_truth(literal, not literal.is_true)

    def _store_nogood(self, item: Backtrack, sender: Peer | None) -> bool:
        """Return whether the nogood is new, so that it needs a row."""
        nogood, store, scope = item.nogood, self.store, self._scope
        for name, priority in item.priorities.items():
            if name == scope.operator:
                scope.raise_priority(priority)
            elif scope.learn_priority(name, priority) in scope.offline_peers and priority != UNKNOWN_PRIORITY:
                # Its literals may name tentative channels, which a resolvent would take for the fixed ones.
                self._outbox.output.needs_retry |= sender is not None
                return False
        if nogood.id in store.nogoods:
            return False
        if any(len(term) != 1 or len(term[0][1]) != TOKEN_BYTES for term in nogood.terms):
            raise PeerProtocolError(f"nogood {nogood.id.hex()} has a term that is not one sealed literal")
        own_tokens = [token for ((owner, token),) in nogood.terms if owner == scope.operator]
        if not own_tokens:
            raise PeerProtocolError(f"nogood {nogood.id.hex()} has no literal about {scope.operator}")
        literals = []
        for (sealed,) in nogood.terms:
            if sealed[0] != scope.operator:
                owner = scope.learn_priority(sealed[0], ())
                if self._subscriber.get_count(owner) >= limits.MAX_SUBSCRIPTION_COUNT:
                    raise PeerProtocolError(f"nogood {nogood.id.hex()} exceeds the subscription limit")
                literals.append(store.get_or_create_literal(sealed, owner))
        clause = tuple([scope.keyring.open_token(token, sender) for token in own_tokens])
        store.add_nogood(StoredNogood(nogood, literals, own_tokens, clause))
        return True

    def refresh_store(self) -> None:
        """Bring the store up to date with the links, the ranks and the values."""
        scope, store = self._scope, self.store
        if self.has_stale_masks:
            self.has_stale_masks = False
            self._publisher.reopen_tokens()
            for stored in store.nogoods.values():
                store.set_clause(stored, tuple(map(scope.keyring.open_token, stored.own_tokens)))
        store.update_ranks(scope.promoted_peers)
        scope.promoted_peers.clear()
        store.refresh(scope.rank, scope.assignment.state)

    def resubscribe(self, owner: Peer) -> None:
        self._subscriber.replace_list(owner, self.store.literals.get(owner, {}).values())

    def forget_sent(self, peer: Peer | None = None) -> None:
        """Reset deduplication for `peer`, or after a promotion that of all forwarded nogoods."""
        self._has_forgotten = True
        if peer is None:
            self._forwarded.clear()
        else:
            self._forwarded.pop(peer, None)
            self._sent.pop(peer, None)

    def mark_sent(self, target: Peer, terms: tuple[SealedTerm, ...]) -> bool:
        """Return False if this agent already derived `terms` for `target`."""
        return _add_key(self._sent.setdefault(target, set()), terms)

    def send_nogood(self, target: Peer, nogood: Nogood, owners: Iterable[Peer]) -> None:
        self._outbox.send_item(target, nogood.id, self._build_backtrack(nogood, owners))

    def finish_step(self, now: float) -> None:
        self._rows.write_row()
        self.refresh_store()
        self.forward_nogoods()
        self._evict_nogoods(now)
        if self._uninformed_peers:
            self._send_evictions(now)
        self._send_subscriptions()

    def forward_nogoods(self) -> None:
        """Pass each violated nogood whose lowest agent is another to that agent."""
        store = self.store
        pending = store.violated if self._has_forgotten else store.changed_violated
        store.changed_violated, self._has_forgotten = {}, False
        for stored in pending:
            if not stored.is_binding:
                self.store.mark_used(stored)
                self._forward_nogood(stored)

    def _forward_nogood(self, stored: StoredNogood) -> None:
        owners = [literal.owner for literal in stored.literals]
        target = min(owners, key=self._scope.ranks.__getitem__)
        if _add_key(self._forwarded.setdefault(target, set()), stored.nogood.id):
            self._scope.counters["forwarded_nogood_count"] += 1
            self.send_nogood(target, stored.nogood, owners)
        self._notify_owners(owners)

    def _notify_owners(self, owners: list[Peer]) -> None:
        """Without this agent's priority, holders with stale ones could each wait for the next to move."""
        for owner in owners:
            if owner not in self._scope.offline_peers:
                self._outbox.send_priority(owner)

    def _evict_nogoods(self, now: float) -> None:
        """An eviction costs a frame for each nogood peer, so an agent with many evicts less often."""
        store = self.store
        quota = self._scope.options.max_unpinned_nogoods * (
            1 + len(self._nogood_peers) // PEERS_PER_NOGOOD_QUOTA
        )
        if not self._unused:
            if len(store.nogoods) <= self._pinned_count + quota:
                return
            self._unused = store.select_unused_nogoods(quota // 2)
            self._pinned_count = max(0, len(store.nogoods) - len(self._unused) - quota // 2)
            if not self._unused:
                return
        evicted_ids = store.evict_nogoods(self._unused[-MAX_STEP_EVICTION_COUNT:])
        del self._unused[-MAX_STEP_EVICTION_COUNT:]
        self._scope.counters["evicted_nogood_count"] += len(evicted_ids)
        self._remove_rows(evicted_ids)
        if self._unused:
            self._outbox.request_step(now + EVICTION_ITEM_INTERVAL_S)
            return
        self._uninformed_peers.update(self._nogood_peers)
        for owner, literals in store.literals.items():
            if 2 * len(literals) < self._subscriber.get_count(owner):
                self.resubscribe(owner)

    def _send_evictions(self, now: float) -> None:
        if now >= self._inform_at:
            for peer in list(islice(self._uninformed_peers, MAX_EVICTION_ITEM_COUNT)):
                del self._uninformed_peers[peer]
                self._send_eviction(peer)
            self._inform_at = now + EVICTION_ITEM_INTERVAL_S if self._uninformed_peers else -inf
        if self._uninformed_peers:
            self._outbox.request_step(self._inform_at)

    def _send_subscriptions(self) -> None:
        for owner, subscribe in self._subscriber.take_items():
            self._outbox.send_item(owner, ("subscribe", subscribe.start), subscribe)
        for subscriber, truths in self._publisher.take_items(self._scope.assignment.state):
            self._outbox.send_item(subscriber, "truths", truths)
