"""A start needs current links, because a neighbour's constraint can bind without this agent's vote.

The leader's answer to a sync shows that they are. Without one, each neighbour that shares the cell can show
it for their link, which changes only with a vote of one of its two ends.
"""

from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from math import inf

from chanmesh.backoff import Backoff
from chanmesh.clearance.retries import RetryQueue
from chanmesh.core.agent.committed_view import CommittedView
from chanmesh.wire.clearance import ClearanceMessage, LinkAnswer, LinkQuery

LEADER_VALIDITY_S = 0.5
PEER_VALIDITY_S = 2.0
"""How long an answer permits starts. A cell with many neighbours needs all their answers at once."""
MAX_ANSWER_DELAY_S = 5.0
"""A later answer may have waited in a queue. It counts only if the previous one took half as long."""
LEADER_TIMEOUT_S = 1.0
"""After this long without the leader's answer, the neighbours are asked."""
PEER_TIMEOUT_S = 1.5
"""After this long without a neighbour's answer too, the cells' states name that neighbour."""
READINESS_VALIDITY_S = 60.0
"""How long a neighbour's answer lets a cell agree to the waves of a cycle, which are up to 30 s apart."""
QUERY_BACKOFF = Backoff(0.5, 5.0)


@dataclass(slots=True)
class _Source:
    """The leader or a neighbour."""

    asked_at: float = inf
    """When the oldest unanswered request was sent."""
    answered_at: float = -inf
    delay_s: float = 0.0
    number: int = 0
    """Of the last request."""

    def record_answer(self, now: float) -> None:
        previous_s, self.delay_s, self.asked_at = self.delay_s, now - self.asked_at, inf
        if self.delay_s <= max(MAX_ANSWER_DELAY_S, 2 * previous_s):
            self.answered_at = now


@dataclass(eq=False)
class Freshness:
    _view: CommittedView
    _random_bytes: Callable[[int], bytes]
    _send: Callable[[str, ClearanceMessage], None]

    def __post_init__(self) -> None:
        self.version = 0
        """Grows with each answer that a start or a read waits for."""
        self.silent_peers: set[str] = set()
        """While no leader answers: the neighbours that do not show that their link is unchanged."""
        self._leader = _Source()
        self._peers: dict[str, _Source] = {}
        self._queries = RetryQueue(QUERY_BACKOFF)
        self._awaited: set[str] = set()
        """The neighbours of the cells that wait for an answer."""

    def follow_session(self, now: float) -> None:
        """Call it after each step of the agent. Any sync serves, so most starts need no further one."""
        leader, view = self._leader, self._view
        if leader.asked_at < inf and view.answered_sequence >= leader.number and view.has_leader:
            leader.record_answer(now)
            if self._awaited or self._peers:
                self._awaited, self._peers, self.silent_peers = set(), {}, set()
                self._queries, self.version = RetryQueue(QUERY_BACKOFF), self.version + 1
        if leader.asked_at == inf and view.sent_sequence > view.answered_sequence:
            leader.asked_at, leader.number = now, view.sent_sequence

    def _get_isolation_time(self) -> float:
        return self._leader.asked_at + LEADER_TIMEOUT_S if self._view.has_leader else -inf

    def check_cells(self, cells: Iterable[str], now: float) -> bool:
        """Return whether the links of `cells` are current. Otherwise ask, and `version` grows later."""
        if self._view.has_leader and now <= self._leader.answered_at + LEADER_VALIDITY_S:
            return True
        peers = {peer for cell in cells for peer in self._view.list_declared_peers(cell)}
        outdated = {
            peer
            for peer in peers
            if peer not in self._peers or now > self._peers[peer].answered_at + PEER_VALIDITY_S
        }
        if not outdated <= self._awaited:
            self._awaited |= outdated
            self.version += 1
            self._view.request_catch_up()
        return not outdated

    def expects_answers(self, cells: Collection[str], now: float) -> bool:
        """Return whether `cells` would pass `check_cells` once they are clear. Without a leader, it asks."""
        if now < self._get_isolation_time() + 2 * min(self._leader.delay_s, MAX_ANSWER_DELAY_S):
            return True
        self.check_cells(cells, now)
        sources = (self._peers.get(peer) for cell in cells for peer in self._view.list_declared_peers(cell))
        return all(each is not None and now <= each.answered_at + READINESS_VALIDITY_S for each in sources)

    @property
    def is_waiting(self) -> bool:
        """Whether an answer that `check_cells` needs may still arrive in time."""
        return not self._awaited <= self.silent_peers

    def send_queries(self, needed: Callable[[], Collection[str]], now: float) -> float:
        """Return when to call again. `needed` returns the neighbours of the cells that have yet to start."""
        if not self._awaited or now < self._get_isolation_time():
            return self._get_isolation_time() if self._awaited else inf
        self._awaited.intersection_update(needed())
        for peer in sorted(self._awaited):
            if peer not in self._queries:
                self._queries.start_timer(peer, now)
        for peer in self._queries.take_due_names(now):
            if peer in self._awaited:
                self._send_query(peer, now)
            else:
                self._queries.cancel_timer(peer)
        timeouts = {peer: self._peers[peer].asked_at + PEER_TIMEOUT_S for peer in self._awaited}
        silent = {peer for peer, time in timeouts.items() if time <= now or peer in self.silent_peers}
        if silent != self.silent_peers:
            self.silent_peers, self.version = silent, self.version + 1
        return min([self._queries.get_next_time(), *(time for time in timeouts.values() if time > now)])

    def _send_query(self, peer: str, now: float) -> None:
        source = self._peers.setdefault(peer, _Source())
        if source.asked_at == inf:
            source.asked_at, source.number = now, int.from_bytes(self._random_bytes(7))
        self._send(
            peer, LinkQuery(source.number, self._view.compute_link_digest(peer), self._view.plan_version)
        )

    def receive_query(self, sender: str, query: LinkQuery) -> None:
        view = self._view
        is_settled = (view.is_current or view.is_absent) and not view.has_open_vote(sender)
        is_unchanged = is_settled and query.digest == view.compute_link_digest(sender)
        self._send(sender, LinkAnswer(query.number, is_unchanged and view.plan_version <= query.plan_version))

    def receive_answer(self, sender: str, answer: LinkAnswer, now: float) -> None:
        if (source := self._peers.get(sender)) is None or source.asked_at == inf:
            return
        if source.number != answer.number or sender not in self._awaited:
            return
        if not answer.is_unchanged or self._view.has_open_vote(sender):
            self.version += sender not in self.silent_peers
            self.silent_peers.add(sender)
            source.asked_at = inf
            return
        source.record_answer(now)
        if source.answered_at == now:
            self._awaited.discard(sender)
            self.silent_peers.discard(sender)
            self._queries.cancel_timer(sender)
            self.version += 1
