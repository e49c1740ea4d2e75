"""Scripted members. They send the messages of real agents, with the same sizes, and search nothing."""

import asyncio
import os
import time
from collections import deque
from collections.abc import Callable, Sequence
from random import Random

from chanmesh.backoff import Backoff
from chanmesh.core.options import DEFAULT_AGENT_OPTIONS as OPTIONS
from chanmesh.wire.control import (
    NO_REVISION,
    AgentMessage,
    BatchNotice,
    ChangeState,
    LinkReport,
    LinkVote,
    Rechecked,
    Revision,
    SealedRecord,
    StateSummary,
    Sync,
    Update,
    Vote,
)
from chanmesh.wire.peer import AttemptId, AttemptKind

LINKS_PER_MEMBER = 7
HUB_FRACTION = 0.1
"""The first member is the neighbour of this fraction of the others."""
PAGE_PEER_COUNT = 64
HEAD = bytes(272)
SEALED_END = bytes(156)
DIGEST = bytes(range(16))
TIMER_INTERVAL_S = 0.25


def create_graph(member_count: int, seed: int) -> dict[str, list[str]]:
    """Return a scale-free graph."""
    random, graph, ends = Random(seed), dict[str, list[str]](), ["op0"]
    for name in (f"op{index}" for index in range(member_count)):
        peers = {*random.choices(ends, k=LINKS_PER_MEMBER), *["op0"] * (random.random() < HUB_FRACTION)}
        graph[name] = sorted(peers - {name})
        for peer in graph[name]:
            graph[peer].append(name)
            ends += (name, peer) if peer != "op0" else (name,)
    return graph


def create_page(peer_count: int) -> bytes:
    return os.urandom(272 + 256 * (min(peer_count, PAGE_PEER_COUNT) // 6))


class ScriptedMember:
    """`latencies` gets the start and the duration of each save and read that the leader has answered."""

    def __init__(self, name: str, peers: Sequence[str], host: "ScriptedHost") -> None:
        self.name, self._peers, self._host = name, peers, host
        self.is_connected = self.is_answered = False
        self._last = Update(0, (0, 0), 0, 0, 0)
        self._sequence = self._vote_count = self._retry_count = 0
        self.sync_at = float("inf")
        self._saved = NO_REVISION
        self._saves: deque[tuple[int, float]] = deque()
        self._reads: deque[tuple[int, float]] = deque()
        self._attempt: AttemptId | None = None
        self._vote: Vote | None = None
        self._vote_sequence = 0
        self._batch: BatchNotice | None = None

    @property
    def is_waiting(self) -> bool:
        return bool(self._saves or self._reads)

    def save_revision(self, due_at: float) -> None:
        self._saved = Revision(self._saved.number + 1, os.urandom(14))
        self._saves.append((self._saved.number, due_at))
        if self._last.state_epoch and self._attempt is None:
            self._start_change()
        elif not self._last.state_epoch:
            self.send_sync()

    def request_read(self, due_at: float) -> None:
        self._reads.append((self._sequence + 1, due_at))
        self.send_sync()

    def _start_change(self) -> None:
        """The second sync is that of the client which waits for the verdict."""
        random = self._host.random
        self._attempt = AttemptId(
            self._last.cluster_id, random.getrandbits(56), AttemptKind.CHANGE, (self.name,)
        )
        self.send_sync()
        peers = random.sample(self._peers, min(len(self._peers), random.choice((0, 1, 1, 2))))
        pages = {0: create_page(len(self._peers))} if peers else {}
        self._cast_vote(dict.fromkeys(peers, LinkVote(DIGEST, SEALED_END)), pages, None)
        self.send_sync()

    def _cast_vote(
        self, links: dict[str, LinkVote], pages: dict[int, bytes], neighbours: tuple[str, ...] | None
    ) -> None:
        assert self._attempt is not None
        self._vote_count += 1
        vote_id, record = os.urandom(14), SealedRecord(HEAD, len(self._peers) // PAGE_PEER_COUNT + 1, pages)
        summary = StateSummary(self._saved, vote_id, record, neighbours)
        self._vote = Vote(0, 0, self._attempt, self._vote_count, vote_id, self._saved, links, b"", summary)
        self._send_vote()

    def _send_vote(self) -> None:
        if (vote := self._vote) is not None and self.is_answered:
            fields = (vote.attempt, vote.number, vote.vote_id, vote.revision, vote.links, b"", vote.summary)
            self._vote_sequence = self._sequence
            self._host.send(self.name, Vote(self._last.session_id, self._last.epoch, *fields))

    def _build_link_report(self) -> LinkReport | None:
        last = self._last
        return LinkReport(last.epoch, dict.fromkeys(self._peers, DIGEST)) if last.state_epoch else None

    def send_sync(self, is_retry: bool = False) -> None:
        if not self.is_connected:
            self._host.expedite(self.name)
            return
        last, self._retry_count = self._last, self._retry_count + 1 if is_retry else 0
        self._sequence += 1
        is_bulk = not (last.state_epoch and self.is_answered)
        self._schedule_sync(OPTIONS.sync_timeout_s + is_bulk * last.answer_delay_s)
        state = ChangeState.SEARCHING if self._attempt else ChangeState.QUEUED
        sync = Sync(
            1,
            self._sequence,
            last.cluster_id,
            last.epoch,
            last.epoch,
            last.state_epoch,
            self._saved,
            state if self._saves else ChangeState.COMMITTED,
            attempts=(self._attempt,) if self._attempt else (),
            vote_count=self._vote_count,
            live_votes=(self._vote.number,) if self._vote else (),
            session_id=last.session_id,
            link_report=None if self.is_answered else self._build_link_report(),
            batch=self._batch,
            accepts_batch=bool(self._saves) and not last.state_epoch,
        )
        self._host.send(self.name, sync)

    def _schedule_sync(self, first_delay_s: float) -> None:
        delay_s = Backoff(first_delay_s, OPTIONS.max_retry_interval_s, 1.5).get_delay_s(self._retry_count + 1)
        self._host.schedule_sync(self, delay_s)

    def receive_update(self, update: Update) -> None:
        last, now = self._last, time.monotonic()
        if (update.sequence, update.version) <= (last.sequence, last.version):
            return
        if update.previous_epoch > last.epoch:
            self.send_sync()
            return
        self._last, self._batch, self.is_answered = update, update.batch, self.is_connected
        while self._reads and self._reads[0][0] <= update.sequence:
            self._host.record_latency("read", self._reads.popleft()[1], now)
        while self._saves and self._saves[0][0] <= update.in_force.number:
            number, due_at = self._saves.popleft()
            self._host.record_latency("change" if number > 1 else "join", due_at, now)
        if update.nightly_number:
            self._host.send(self.name, Rechecked(update.nightly_number, self._build_link_report()))
        if update.sequence == self._sequence > last.sequence or not self._saves:
            self._schedule_poll(update, last)
        self._continue_attempt(update, is_new_session=update.session_id != last.session_id)

    def _schedule_poll(self, update: Update, last: Update) -> None:
        if update.sequence < self._sequence:
            return
        if self._saves:
            self._schedule_sync(OPTIONS.poll_interval_s * OPTIONS.get_timer_factor(self._batch is not None))
        elif update.sequence > last.sequence or update.in_force != last.in_force:
            self.sync_at = float("inf")
        if self.sync_at == float("inf") and any(entry.link_updates for entry in update.entries):
            self._host.schedule_sync(self, OPTIONS.log_ack_delay_s)

    def _continue_attempt(self, update: Update, is_new_session: bool) -> None:
        if (attempt := self._attempt) is not None and (vote := self._vote) is not None:
            is_lost = update.sequence > self._vote_sequence and vote.number not in update.held_votes
            is_closed = any(closure.attempt == attempt.number for closure in update.closures)
            if is_closed or update.in_force.number >= vote.revision.number:
                self._attempt = self._vote = None
            elif is_new_session or is_lost or vote.number in update.stale_votes:
                self._send_vote()
        if update.state_epoch and self._saves and self._attempt is None:
            self._start_change()
        elif not update.state_epoch and update.attempts and update.attempts[-1] != self._attempt:
            self._attempt, peers = update.attempts[-1], self._peers
            indexes = range(len(peers) // PAGE_PEER_COUNT + 1)
            pages = {index: create_page(len(peers) - index * PAGE_PEER_COUNT) for index in indexes}
            self._cast_vote(dict.fromkeys(peers, LinkVote(DIGEST)), pages, tuple(peers))
        elif self._saved.number > update.saved.number and update.sequence == self._sequence:
            self.send_sync()


class ScriptedHost:
    """The members of one replica. `send_messages` gets their messages of one event loop iteration."""

    def __init__(
        self,
        graph: dict[str, list[str]],
        send_messages: Callable[[list[tuple[str, AgentMessage]]], None],
        expedite: Callable[[str], None],
    ) -> None:
        self.random, self.expedite = Random(), expedite
        self.members = {name: ScriptedMember(name, peers, self) for name, peers in graph.items()}
        self.latencies: list[tuple[str, float, float]] = []
        """The kind, the start and the duration of each request that has been answered."""
        self._send_messages = send_messages
        self._unsent: list[tuple[str, AgentMessage]] = []
        self._timers: dict[int, list[ScriptedMember]] = {}

    def record_latency(self, kind: str, due_at: float, now: float) -> None:
        self.latencies.append((kind, due_at, now - due_at))

    def send(self, operator: str, message: AgentMessage) -> None:
        if not self._unsent:
            asyncio.get_running_loop().call_soon(self._flush)
        self._unsent.append((operator, message))

    def _flush(self) -> None:
        messages, self._unsent = self._unsent, []
        self._send_messages(messages)

    def schedule_sync(self, member: ScriptedMember, delay_s: float) -> None:
        slot = int((time.monotonic() + delay_s) / TIMER_INTERVAL_S) + 1
        if slot not in self._timers:
            asyncio.get_running_loop().call_later(delay_s + TIMER_INTERVAL_S, self._run_timers, slot)
        member.sync_at = slot
        self._timers.setdefault(slot, []).append(member)

    def _run_timers(self, slot: int) -> None:
        for member in self._timers.pop(slot):
            if member.sync_at == slot:
                member.sync_at = float("inf")
                member.send_sync(is_retry=True)

    def set_connected(self, names: Sequence[str], is_connected: bool) -> None:
        for member in map(self.members.__getitem__, names):
            member.is_connected, member.is_answered = is_connected, False
            if is_connected or member.is_waiting:
                member.send_sync()
