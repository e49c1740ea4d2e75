"""Receives, stores, forwards and evicts nogoods, and keeps the truth of their literals current.

It is created when an agent first meets a nogood or a subscription, which most agents never do.
"""

from collections import deque
from collections.abc import Callable, Iterable, Mapping

from chanmesh import limits
from chanmesh.errors import PeerProtocolError
from chanmesh.search.abt.messages import Backtrack, Eviction, LiteralValues, Subscribe
from chanmesh.search.abt.nogood_rows import NogoodRows
from chanmesh.search.abt.store import Literal, NogoodStore, StoredNogood, Term, is_clause_violated
from chanmesh.search.abt.subscriptions import Publisher, Subscriber
from chanmesh.search.interface import CONTACT_PREFIX, AttemptContext
from chanmesh.search.priority import TOP_RANK
from chanmesh.search.problem import Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.wire_types import Nogood, SealedLiteral, SealedTerm, decode_bitmap, encode_bitmap

_MAX_UNOPENED_COUNT = 10_000
_CONTACTS_PER_QUOTA = 256
_MAX_SENT_COUNT = 4_096
_MAX_STEP_EVICTION_COUNT = 1_024


def has_exchange_rows(context: AttemptContext) -> bool:
    """Whether the agent restarted in this attempt, and may have had contacts before."""
    rows = (*context.saved, *(context.inherited or ())) if context.saved else ()
    return any(key.startswith(CONTACT_PREFIX) for key in rows)


def build_backtrack(
    nogood: Nogood,
    owners: Iterable[Peer],
    is_false: Callable[[SealedLiteral], bool],
    is_clique_step: bool = False,
) -> Backtrack:
    priorities = {peer.name: (peer.priority[0], peer.priority[1]) for peer in owners}
    # The receiver of a clique step can guess its tokens' channels, so their truths would reveal values.
    literals = (literal for term in (() if is_clique_step else nogood.terms) for literal in term)
    false_literals = sum([1 << index for index, literal in enumerate(literals) if is_false(literal)])
    return Backtrack(nogood, priorities, encode_bitmap(false_literals), is_clique_step)


def _add_key(keys: set[bytes], key: bytes) -> bool:
    """Return whether `key` is new to the bounded set `keys`."""
    if key in keys:
        return False
    if len(keys) >= _MAX_SENT_COUNT:
        keys.clear()
    keys.add(key)
    return True


class NogoodExchange:
    def __init__(self, scope: AttemptScope) -> None:
        context = scope.context
        self._operator = scope.operator
        self._problem = scope.problem
        self._keyring = scope.keyring
        self._outbox = scope.outbox
        self._counters = scope.counters
        self._learn_priority = scope.learn_priority
        self._subscriber = Subscriber(scope.seed)
        self._publisher = Publisher(scope.keyring)
        self.store = NogoodStore(self._subscriber.follow_literal)
        self._contacts: dict[Peer, None] = {}
        """The agents that sent a nogood or subscribed. They are told of a restart and of an eviction."""
        self._unopened: dict[bytes, Backtrack] = {}
        """Nogoods with a literal of a link that has not arrived yet."""
        self.clique_steps: deque[StoredNogood] = deque(maxlen=_MAX_UNOPENED_COUNT)
        """Those that arrived since the clique elimination last took them."""
        self._detached_terms: dict[SealedTerm, Term] = {}
        self._pinned_count = 0
        """The nogoods that the last eviction had to keep."""
        self._sent: dict[Peer, set[bytes]] = {}
        self._forwarded: dict[Peer, set[bytes]] = {}
        self._has_forgotten = False
        """Whether deduplication was reset since the last forwarding."""
        self._rows = NogoodRows(scope.outbox)
        if context.inherited:
            self._inherit_rows(context.inherited)
        for item in self._rows.load_nogoods(context.saved):
            self._store_nogood(item, None)
        for contact in self._load_contacts(context.saved):
            # The frame shows the restart, so the contact subscribes again. Its eviction may be lost too.
            self._contacts[contact] = None
            self._send_eviction(contact)

    def _load_contacts(self, rows: Mapping[str, bytes]) -> list[Peer]:
        keys = sorted(key for key in rows if key.startswith(CONTACT_PREFIX))
        return [self._learn_priority(key.removeprefix(CONTACT_PREFIX), ()) for key in keys]

    def _inherit_rows(self, rows: Mapping[str, bytes]) -> None:
        """Priorities, truths and offline operators' values hold for one attempt only.

        Each literal is assumed false, so that an owner who makes it true answers, with its priority.
        """
        dropped_ids = []
        for item in self._rows.load_nogoods(rows):
            if item.nogood.offline:
                dropped_ids.append(item.nogood.id)
            else:
                self._counters["inherited_nogood_count"] += 1
                false_literals = encode_bitmap((1 << sum(map(len, item.nogood.terms))) - 1)
                self._store_nogood(Backtrack(item.nogood, {}, false_literals), None)
        self._remove_rows(dropped_ids)
        for contact in self._load_contacts(rows):
            self._send_eviction(contact)  # It loads its own nogoods, so the search resumes within a few hops.

    def _remove_rows(self, nogood_ids: list[bytes]) -> None:
        state = self._problem.compute_state()
        for nogood_id in self._rows.remove_nogoods(nogood_ids):
            if stored := self.store.nogoods.get(nogood_id):
                self._rows.add_nogood(self._describe_nogood(stored, state))
            elif nogood_id in self._unopened:
                self._rows.add_nogood(self._unopened[nogood_id])

    def _add_contact(self, peer: Peer) -> None:
        if peer not in self._contacts:
            self._contacts[peer] = None
            self._outbox.output.writes[CONTACT_PREFIX + peer.name] = b""

    def _send_eviction(self, contact: Peer) -> None:
        if contact.rank != TOP_RANK:
            self._outbox.send_item(contact, "eviction", Eviction())

    def receive_nogood(self, sender: Peer, item: Backtrack) -> None:
        self._add_contact(sender)
        if item.is_clique_step:
            self._receive_clique_step(sender, item)
        elif self._store_nogood(item, sender):
            self._rows.add_nogood(item)

    def _receive_clique_step(self, sender: Peer, item: Backtrack) -> None:
        """It is only a premise for the next clique member's nogoods, so it is not stored or followed."""
        for name, priority in item.priorities.items():
            if name != self._operator:
                self._learn_priority(name, priority)
        if len(self._detached_terms) > _MAX_SENT_COUNT:
            self._detached_terms.clear()
        for sealed in item.nogood.terms:
            if sealed not in self._detached_terms:
                own_mask, literals = None, []
                for literal in sealed:
                    if literal[0] == self._operator:
                        own_mask = (own_mask or 0) | (self._keyring.open_token(literal[1], sender) or 0)
                    else:
                        literals.append(Literal(literal, self._learn_priority(literal[0], ()), False))
                self._detached_terms[sealed] = Term(sealed, own_mask, tuple(literals))
        terms = [self._detached_terms[sealed] for sealed in item.nogood.terms]
        if terms:
            self.clique_steps.append(StoredNogood(item.nogood, terms))

    def receive_subscription(self, sender: Peer, item: Subscribe) -> None:
        self._add_contact(sender)
        self._publisher.add_subscription(sender, item)

    def receive_truths(self, sender: Peer, item: LiteralValues) -> None:
        for literal in self._subscriber.find_flipped_literals(sender, item):
            self.store.set_truth(literal, not literal.is_true)

    def _store_nogood(self, item: Backtrack, sender: Peer | None) -> bool:
        """Return whether the nogood is new, so that it needs a row."""
        nogood, store, operator = item.nogood, self.store, self._operator
        for name, priority in item.priorities.items():
            if name != operator:
                self._learn_priority(name, priority)
        if nogood.id in store.nogoods:
            store.mark_received(store.nogoods[nogood.id])
            return False
        terms = [store.find_term(sealed) for sealed in nogood.terms]
        own_masks: dict[bytes, int] = {}
        for sealed, term in zip(nogood.terms, terms, strict=True):
            for owner, token in sealed if term is None else ():
                if owner == operator:
                    if (mask := self._keyring.open_token(token, sender)) is None:
                        return self._defer_nogood(item)
                    own_masks[token] = mask
        if not own_masks and all(term is None or term.own_mask is None for term in terms):
            raise PeerProtocolError(f"nogood {nogood.id.hex()} has no literal about {operator}")
        false_literals, index = decode_bitmap(item.false_literals), 0
        resolved: list[Term] = []
        for sealed, term in zip(nogood.terms, terms, strict=True):
            if term is None and (term := store.find_term(sealed)) is None:
                own_mask, literals = None, []
                for position, literal in enumerate(sealed, index):
                    if literal[0] == operator:
                        own_mask = (own_mask or 0) | own_masks[literal[1]]
                    else:
                        peer = self._learn_priority(literal[0], ())
                        if self._subscriber.get_count(peer) > limits.MAX_SUBSCRIPTION_COUNT - len(sealed):
                            raise PeerProtocolError(
                                f"nogood {nogood.id.hex()} exceeds the subscription limit"
                            )
                        literals.append((literal, peer, not false_literals >> position & 1))
                term = store.add_term(sealed, own_mask, literals)
            resolved.append(term)
            index += len(sealed)
        return store.add_nogood(nogood, resolved)

    def _defer_nogood(self, item: Backtrack) -> bool:
        if len(self._unopened) >= _MAX_UNOPENED_COUNT:
            raise PeerProtocolError(f"more than {_MAX_UNOPENED_COUNT} nogoods have literals of no known link")
        self._counters["deferred_nogood_count"] += 1
        is_new = item.nogood.id not in self._unopened
        self._unopened[item.nogood.id] = item
        return is_new

    def retry_unopened(self) -> None:
        """A link arrived, whose key may open literals."""
        self._publisher.retry_unopened()
        unopened, self._unopened = self._unopened, {}
        for item in unopened.values():
            self._store_nogood(item, None)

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

    def mark_sent(self, target: Peer, digest: bytes) -> bool:
        """Return False if this agent already derived the terms with `digest` for `target`."""
        return _add_key(self._sent.setdefault(target, set()), digest)

    def send_nogood(self, target: Peer, item: Backtrack) -> None:
        item.priorities.pop(target.name, None)
        self._outbox.send_item(target, item.nogood.id, item)

    def _describe_nogood(self, stored: StoredNogood, state: int) -> Backtrack:
        literals = {literal.sealed: literal for term in stored.terms for literal in term.literals}

        def is_false(sealed: SealedLiteral) -> bool:
            if sealed in literals:
                return not literals[sealed].is_true
            return not (self._keyring.open_token(sealed[1], None) or 0) & state

        return build_backtrack(stored.nogood, [literal.owner for literal in literals.values()], is_false)

    def forward_nogoods(self, state: int) -> None:
        """Pass each violated nogood whose lowest agent is another to that agent."""
        store = self.store
        pending, store.changed_violated = (
            store.violated if self._has_forgotten else store.changed_violated,
            {},
        )
        self._has_forgotten = False
        for stored in pending:
            if not (stored.is_binding and is_clause_violated(stored.clause, state)):
                self.store.mark_used(stored)
                self._forward_nogood(stored, state)

    def _forward_nogood(self, stored: StoredNogood, state: int) -> None:
        needed = [term for term in stored.terms if not (term.own_mask or 0) & state]
        target = min(needed, key=lambda term: term.rank).witness
        assert target is not None
        if _add_key(self._forwarded.setdefault(target, set()), stored.nogood.id):
            self._counters["forwarded_nogood_count"] += 1
            self.send_nogood(target, self._describe_nogood(stored, state))
        # Without this, holders with stale priorities could each wait for the next one to move.
        told = self._outbox.notified_peers
        for term in stored.terms:
            for literal in term.literals:
                if literal.is_true and literal.owner not in told and literal.owner.rank != TOP_RANK:
                    self._outbox.send_priority(literal.owner)

    def evict_nogoods(self, max_unpinned_count: int) -> None:
        """A hub removes the selected nogoods over several steps, but tells its contacts at the start.

        A nogood that a contact then sends again is either stored anew or no longer removed.
        """
        store = self.store
        if not store.eviction_queue:
            # An eviction costs a frame for each contact, so a hub evicts less often.
            max_unpinned_count *= 1 + len(self._contacts) // _CONTACTS_PER_QUOTA
            if len(store.nogoods) <= self._pinned_count + max_unpinned_count:
                return
            store.select_evictions(max_unpinned_count // 2)
            kept_count = len(store.nogoods) - len(store.eviction_queue)
            self._pinned_count = max(0, kept_count - max_unpinned_count // 2)
            if not store.eviction_queue:
                return
            for contact in self._contacts:
                self._send_eviction(contact)
        evicted_ids = store.evict_nogoods(_MAX_STEP_EVICTION_COUNT)
        self._counters["evicted_nogood_count"] += len(evicted_ids)
        self._remove_rows(evicted_ids)
        if not store.eviction_queue:
            for owner, literals in store.literals.items():
                if 2 * len(literals) < self._subscriber.get_count(owner):
                    self.resubscribe(owner)

    def send_subscriptions(self, state: int) -> None:
        for owner, subscribe in self._subscriber.take_items():
            self._outbox.send_item(owner, ("subscribe", subscribe.start), subscribe)
        for subscriber, truths in self._publisher.take_items(state):
            self._outbox.send_item(subscriber, "truths", truths)
