"""ABT's add-link for sealed literals: "tell me when the truth of this token changes".

The subscriber numbers the tokens that it follows at each owner, and states what it assumes about them.
The owner sends the whole bitmap whenever it differs from what the subscriber believes, so a wrong
assumption is corrected at once and a newer bitmap replaces an undelivered one.
"""

from collections.abc import Container, Iterable, Iterator

from chanmesh import limits
from chanmesh.errors import PeerProtocolError
from chanmesh.search.abt.store import Literal
from chanmesh.search.keyring import Keyring
from chanmesh.search.problem import Peer, iterate_bits
from chanmesh.wire.fields import decode_bitmap, encode_bitmap
from chanmesh.wire.search.abt import LiteralValues, Subscribe

_SEQUENCE_BITS = 22
_START_ID_LIMIT = 2**40


class _FollowedList:
    __slots__ = ("literals", "sent_count", "truths", "version")

    def __init__(self, version: int) -> None:
        self.version = version
        self.literals: list[Literal] = []
        self.sent_count = 0
        self.truths = 0


class Subscriber:
    """The tokens that this agent follows at their owners."""

    def __init__(self, seed: int, offline_peers: Container[Peer] = ()) -> None:
        """`seed` is random for each start. A stored counter would repeat after a restart on an old disk."""
        self._version = seed % _START_ID_LIMIT << _SEQUENCE_BITS
        self._offline_peers = offline_peers
        self._lists: dict[Peer, _FollowedList] = {}
        self._unsent: dict[Peer, _FollowedList] = {}

    def follow_literal(self, literal: Literal) -> None:
        owner = literal.owner
        if owner in self._offline_peers:
            return  # An offline owner's literal keeps its assumed truth.
        followed = self._lists.get(owner)
        if followed is None:
            followed = self._lists[owner] = _FollowedList(self._version)
        followed.truths |= literal.is_true << len(followed.literals)
        followed.literals.append(literal)
        self._unsent[owner] = followed

    def get_count(self, owner: Peer) -> int:
        return len(self._lists[owner].literals) if owner in self._lists else 0

    def replace_list(self, owner: Peer, literals: Iterable[Literal]) -> None:
        if owner in self._lists:
            self._unsent[owner] = self._lists[owner] = _FollowedList(self._lists[owner].version + 1)
            for literal in literals:
                self.follow_literal(literal)

    def find_flipped_literals(self, owner: Peer, item: LiteralValues) -> list[Literal]:
        """Record `item`, and return the literals whose truth it inverts."""
        followed = self._lists.get(owner)
        if followed is None or followed.version != item.version:
            return []
        if item.count > followed.sent_count:
            raise PeerProtocolError(
                f"LiteralValues.count is {item.count}; {followed.sent_count} tokens are followed"
            )
        flipped = (decode_bitmap(item.truths) ^ followed.truths) & (1 << item.count) - 1
        followed.truths ^= flipped
        return [followed.literals[index] for index in iterate_bits(flipped)]

    def take_items(self) -> Iterator[tuple[Peer, Subscribe]]:
        for owner, followed in self._unsent.items():
            start, followed.sent_count = followed.sent_count, len(followed.literals)
            tokens = tuple(literal.sealed[1] for literal in followed.literals[start:])
            yield (
                owner,
                Subscribe(followed.version, start, tokens, encode_bitmap(followed.truths >> start)),
            )
        self._unsent = {}


class _Subscription:
    __slots__ = ("believed", "masks", "tokens", "version", "watched_mask")

    def __init__(self, version: int) -> None:
        self.version = version
        self.masks: list[int] = []
        self.tokens: list[bytes] = []
        self.watched_mask = 0
        self.believed = 0


class Publisher:
    """The tokens about this agent that others follow."""

    def __init__(self, keyring: Keyring) -> None:
        self._keyring = keyring
        self._subscriptions: dict[Peer, _Subscription] = {}
        self._changed: dict[Peer, _Subscription] = {}
        self._state = 0

    def add_subscription(self, subscriber: Peer, item: Subscribe) -> None:
        subscription = self._subscriptions.get(subscriber)
        if item.start == 0 and (subscription is None or item.version != subscription.version):
            subscription = self._subscriptions[subscriber] = _Subscription(item.version)
        if subscription is None or (item.version, item.start) != (
            subscription.version,
            len(subscription.masks),
        ):
            return  # A duplicate, or the tail of a list that a restart lost and the subscriber will replace.
        if item.start + len(item.tokens) > limits.MAX_SUBSCRIPTION_COUNT:
            raise PeerProtocolError(f"Subscribe exceeds {limits.MAX_SUBSCRIPTION_COUNT} tokens")
        subscription.believed |= (decode_bitmap(item.truths) & (1 << len(item.tokens)) - 1) << item.start
        subscription.tokens += item.tokens
        self._open_tokens(subscriber, subscription)

    def reopen_tokens(self) -> None:
        for subscriber, subscription in self._subscriptions.items():
            subscription.masks, subscription.watched_mask = [], 0
            self._open_tokens(subscriber, subscription)

    def _open_tokens(self, subscriber: Peer, subscription: _Subscription) -> None:
        for token in subscription.tokens[len(subscription.masks) :]:
            subscription.masks.append(self._keyring.open_token(token))
            subscription.watched_mask |= subscription.masks[-1]
        self._changed[subscriber] = subscription

    def take_items(self, state: int) -> Iterator[tuple[Peer, LiteralValues]]:
        """Yield a bitmap for each subscriber whose belief differs from the truths under `state`."""
        if moved := state ^ self._state:
            self._state = state
            for subscriber, subscription in self._subscriptions.items():
                if subscription.watched_mask & moved:
                    self._changed[subscriber] = subscription
        for subscriber, subscription in self._changed.items():
            truths = sum([1 << index for index, mask in enumerate(subscription.masks) if mask & state])
            if truths != subscription.believed:
                subscription.believed = truths
                yield (
                    subscriber,
                    LiteralValues(subscription.version, len(subscription.masks), encode_bitmap(truths)),
                )
        self._changed = {}
