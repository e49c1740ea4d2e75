"""What an agent knows about whether its peers can take part in an attempt."""

from collections.abc import Iterable
from math import inf
from typing import NamedTuple

from chanmesh.backoff import Backoff
from chanmesh.core.agent.link.state import Link, LinkEnd
from chanmesh.wire.control import Presence
from chanmesh.wire.peer import AttemptId, Ping

_PING_BACKOFF = Backoff(1.0, 30.0)
"""A slow or paused peer answers the first ping when it continues, so the others only cover a loss."""


class RecordedEnd(NamedTuple):
    """The end in force of a peer that holds no state, from its shared record with `stamp`."""

    stamp: bytes
    end: LinkEnd


class PeerDirectory:
    def __init__(self) -> None:
        self.presence: dict[str, Presence] = {}
        """The directory's advice. A peer without any counts as online."""
        self.unreachable: dict[str, float] = {}
        """The peers that are not online or do not respond, each with the time at which that became known."""
        self.detached: dict[int, frozenset[str]] = {}
        """The members without which the large attempt with that number goes on."""
        self.pending: dict[str, Presence | None] = {}
        """The advice for the next step. None stands for a reconnection."""
        self.recorded_ends: dict[str, RecordedEnd | None] = {}
        """What each peer has sent since its presence became `RECOVERING`. None means it has no record."""
        self._unresponsive: dict[str, tuple[int, float]] = {}
        """The online peers that have timed out, each with the number of pings and the time of the next."""
        self._watched: set[str] = set()
        self.new_watched: list[str] = []
        """Until the step's output takes them."""

    def watch_peers(self, peers: Iterable[str]) -> None:
        for peer in peers:
            if peer not in self._watched:
                self._watched.add(peer)
                self.new_watched.append(peer)

    @property
    def is_complete(self) -> bool:
        return self._watched <= self.presence.keys()

    def apply_changes(self, senders: Iterable[str], now: float) -> list[str]:
        """Apply `pending`, and count `senders` as responsive. Return the changed peers."""
        retried = dict.fromkeys(filter(self._unresponsive.__contains__, senders))
        events, self.pending, changed = [*retried.items(), *self.pending.items()], {}, []
        for peer, advice in events:
            previous = self.presence.get(peer, Presence.ONLINE)
            if advice is not None:
                self.presence[peer] = advice
            if advice is not previous:
                changed.append(peer)
                self._unresponsive.pop(peer, None)
                if advice is not None:
                    self.recorded_ends.pop(peer, None)
                if advice or previous is Presence.ONLINE:
                    self.unreachable.pop(peer, None)
                if advice and advice is not Presence.ONLINE:
                    self.unreachable[peer] = now
        return changed

    def mark_unresponsive(self, peer: str, now: float) -> None:
        """Count `peer` as unreachable until a message from it arrives, or its presence changes."""
        if peer not in self.unreachable:
            self.unreachable[peer], self._unresponsive[peer] = now, (0, now)

    def take_due_pings(self, now: float) -> list[tuple[str, Ping]]:
        due = {peer: count + 1 for peer, (count, due_at) in self._unresponsive.items() if now >= due_at}
        for peer, count in due.items():
            self._unresponsive[peer] = count, now + _PING_BACKOFF.get_delay_s(count)
        return [(peer, Ping()) for peer in due]

    @property
    def ping_at(self) -> float:
        """When `take_due_pings` has the next ping. It is infinite unless a peer is unresponsive."""
        return min(due_at for _, due_at in self._unresponsive.values()) if self._unresponsive else inf

    def is_reachable(self, peer: str, attempt: AttemptId) -> bool:
        if self.detached and peer in self.get_detached(attempt):
            return False
        if attempt.is_batch:  # A joiner may be a member of the batch.
            return self.presence.get(peer, Presence.ONLINE).is_connected
        return peer not in self.unreachable or peer in attempt.initiators

    def get_detached(self, attempt: AttemptId) -> frozenset[str]:
        return self.detached.get(attempt.number, frozenset())

    def find_record_stamp(self, peer: str, link: Link | None) -> bytes:
        """Return the stamp of the record that shows `link.peer` to be the end in force of `peer`, or b""."""
        recorded = self.recorded_ends.get(peer)
        return recorded.stamp if recorded and link and recorded.end == link.peer else b""

    def is_absent(self, peer: str) -> bool:
        """Return whether `peer` has no revision in force."""
        return self.presence.get(peer) in (Presence.ABSENT, Presence.JOINING)

    def is_stateless(self, peer: str) -> bool:
        """Return whether `peer` has reported that it holds no state, so that waiting for it gains nothing."""
        return self.presence.get(peer) in (Presence.RECOVERING, Presence.JOINING)
