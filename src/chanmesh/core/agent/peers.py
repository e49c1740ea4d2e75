"""What an agent knows about whether its peers can take part in an attempt."""

from collections.abc import Container, Iterable
from math import inf
from typing import NamedTuple

from chanmesh.backoff import Backoff
from chanmesh.core.agent.link.state import Link, LinkEnd
from chanmesh.wire.control import Presence
from chanmesh.wire.peer import AttemptId, Ping

_PING_BACKOFF = Backoff(1.0, 30.0)
"""A slow or paused peer answers the first ping when it continues, so the others only cover a loss."""
PRESUMED_PRESENCE_S = 10.0
"""For this long after a reconnection, `ONLINE` may be what a new leader presumes of every member."""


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
        self.recovering: set[str] = set()
        """The peers whose `presence` is `RECOVERING`."""
        self.detached: dict[int, frozenset[str]] = {}
        """The members without which the large attempt with that number goes on."""
        self.pending: dict[str, Presence | None] = {}
        """The advice for the next step. None stands for a reconnection."""
        self.recorded_ends: dict[str, RecordedEnd | None] = {}
        """What each peer has sent since its presence became `RECOVERING`. None means it has no record."""
        self._unresponsive: dict[str, tuple[int, float]] = {}
        """The online peers that have timed out, each with the number of pings and the time of the next."""
        self._suspects: dict[str, float] = {}
        """The peers that have been sent a ping, each with the time at which it counts as unresponsive."""
        self.has_new_session = False
        self._presumed_until = -inf
        self._watched: set[str] = set()
        self.new_watched: list[str] = []
        """The newly watched peers, until the step's output takes them."""

    def watch_peers(self, peers: Iterable[str]) -> None:
        for peer in peers:
            if peer not in self._watched:
                self._watched.add(peer)
                self.new_watched.append(peer)

    @property
    def is_complete(self) -> bool:
        return self._watched <= self.presence.keys()

    def apply_changes(self, senders: Iterable[str], now: float, blockers: Container[str] = ()) -> list[str]:
        """Apply `pending`, and count `senders` as responsive. Return the changed peers.

        One of `blockers` that may only be presumed online stays unreachable until it answers a ping. A search
        that counts on it would show the other neighbours further channels in vain.
        """
        if self.has_new_session:
            self.has_new_session, self._presumed_until = False, now + PRESUMED_PRESENCE_S
        is_presumed = now < self._presumed_until
        responsive = dict.fromkeys(senders if self._unresponsive or self._suspects else ())
        changed = self._resolve_suspects(responsive, now) if self._suspects else []
        retried = dict.fromkeys(filter(self._unresponsive.__contains__, responsive))
        events, self.pending = [*retried.items(), *self.pending.items()], {}
        for peer, advice in events:
            previous = self.presence.get(peer, Presence.ONLINE)
            if advice is not None:
                self.presence[peer] = advice
                (self.recovering.add if advice is Presence.RECOVERING else self.recovering.discard)(peer)
            if advice is not previous:
                changed.append(peer)
                self._unresponsive.pop(peer, None)
                if advice is not None:
                    self.recorded_ends.pop(peer, None)
                if advice or previous is Presence.ONLINE:
                    self.unreachable.pop(peer, None)
                if advice and advice is not Presence.ONLINE:
                    self.unreachable[peer] = now
                elif advice and previous is Presence.OFFLINE and peer in blockers and is_presumed:
                    self.mark_unresponsive(peer, now)
        return changed

    def try_suspect(self, peer: str, deadline: float) -> bool:
        """Return whether `peer` needs a ping. Without a message by `deadline`, it becomes unresponsive."""
        if peer in self._suspects or peer in self.unreachable:
            return False
        self._suspects[peer] = deadline
        return True

    def clear_suspicion(self, peer: str) -> None:
        self._suspects.pop(peer, None)

    def _resolve_suspects(self, responsive: Container[str], now: float) -> list[str]:
        """Return those that have become unresponsive."""
        suspects = {peer: deadline for peer, deadline in self._suspects.items() if peer not in responsive}
        self._suspects = {peer: deadline for peer, deadline in suspects.items() if now < deadline}
        expired = [peer for peer in suspects if peer not in self._suspects and peer not in self.unreachable]
        for peer in expired:
            self.mark_unresponsive(peer, now)
        return expired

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
        """When the next ping is due or times out."""
        if not (self._unresponsive or self._suspects):
            return inf
        return min([*self._suspects.values(), *(due_at for _, due_at in self._unresponsive.values())])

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

    def lacks_record(self, peer: str) -> bool:
        """Return whether `peer` has answered that it holds neither its state nor its record."""
        return peer in self.recorded_ends and self.recorded_ends[peer] is None

    def is_online(self, peer: str) -> bool:
        return self.presence.get(peer) is Presence.ONLINE and peer not in self.unreachable

    def is_absent(self, peer: str) -> bool:
        """Return whether `peer` has no revision in force."""
        return self.presence.get(peer) in (Presence.ABSENT, Presence.JOINING)

    def is_stateless(self, peer: str) -> bool:
        """Return whether `peer` has reported that it holds no state, so that waiting for it gains nothing."""
        return self.presence.get(peer) in (Presence.RECOVERING, Presence.JOINING)
