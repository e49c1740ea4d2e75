"""Drives one sans-I/O `Agent` and its `Clearance`: steps them, commits their writes and sends messages.

The core does not step while one of its commits is in flight. Any failure of a commit or of the core is
handled as a crash of this agent alone: staged writes and held messages are dropped, waiting clients get
an error, and a new core starts from the store.
"""

import asyncio
import contextlib
import logging
import random
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

import msgspec

from chanmesh.agent.commit_pool import CommitPool
from chanmesh.agent.document_size import LARGE_MESSAGE_BYTES, DocumentSize
from chanmesh.agent.memory import EngineLimit
from chanmesh.agent.mirror.sync import Mirror, MirrorError, StoreOpener
from chanmesh.agent.scheduler import Job, Scheduler
from chanmesh.agent.store import DamagedStoreError, StorageError, Store
from chanmesh.agent.store_setup import stage_freeze
from chanmesh.backoff import Backoff
from chanmesh.clearance import Clearance
from chanmesh.control_protocol.band_plan_file import VersionedBandPlan
from chanmesh.core.agent import Agent
from chanmesh.core.agent.storage.history import History
from chanmesh.core.agent.storage.rows import HEADER_KEY
from chanmesh.core.io import DATAGRAM_PREFIX, AgentOutput, is_batched
from chanmesh.core.options import AgentOptions
from chanmesh.errors import ChanmeshError, UndecidedError
from chanmesh.limits import MAX_INBOX_BYTES, MAX_INBOX_MESSAGE_COUNT
from chanmesh.migration.converting_agent import ConvertingAgent
from chanmesh.migration.store import convert_store
from chanmesh.model.result import InForce
from chanmesh.wire.clearance import ClearanceMessage
from chanmesh.wire.control import AgentMessage, LeaderMessage, Presence, Sync
from chanmesh.wire.peer import Datagram, PeerMessage

logger = logging.getLogger(__name__)

MAX_STEP_MESSAGE_COUNT = 256
MAX_STEP_BYTES = 24 << 10
"""Peer messages per step. They bound how long a hub's step holds up clients and co-hosted agents."""
URGENT_MESSAGE_COUNT = 64
"""An inbox of this length is received before any co-hosted agent searches, which would add to the inboxes."""
MAX_TOTAL_INBOX_BYTES = 4 * MAX_INBOX_BYTES
"""Beyond this total for a process, each inbox takes only the messages of about one step."""
_INBOX_ENTRY_BYTES = 200
MAX_HELD_DATAGRAM_COUNT = 64
MAX_HELD_DATAGRAM_BYTES = 32 << 10
"""Datagrams up to this size wait for the next tick, so that the core's objects are fetched once for all."""
DRAIN_FACTOR = 4
"""While its inbox is not empty, an agent only receives, for up to this multiple of its last search step."""
LAZY_COMMIT_DELAY_S = 4.0
"""Writes that need no sync are committed after one to two times this, unless a sync takes them along."""
DELETION_INTERVAL_S = 0.05
"""The core has this long between two commits that only continue the deletion of a derivation log."""
MAX_LAZY_COMMIT_DELAY_S = 30.0
"""During an attempt they wait this long, because the agent cannot apply the decision while it commits."""
UNFOLLOW_DELAY_S = 0.25
"""A client that polls again within this time saves two exchanges with the leader."""
JOINER_DELAY_S = 2.0
"""An agent that waits for a batch takes note of its joining neighbours within this time, in one step."""
READ_DELAY_S = 0.01
"""A save's sync waits this long for the client's request of the verdict, which then needs no other sync."""
COMMIT_TIMEOUT_S = 5.0
MIRROR_READ_TIMEOUT_S = 1.0
"""A read waits this long for the saves and the facts about radios behind it to reach a working mirror."""
MAX_STAGED_BYTES = 4 << 20
RESTART_BACKOFF = Backoff(0.05, 5.0)

_peer_decoder = msgspec.msgpack.Decoder(PeerMessage | ClearanceMessage)
_decode_datagram = msgspec.msgpack.Decoder(Datagram).decode
_DECODING_ERRORS = (msgspec.DecodeError, ChanmeshError, ValueError, RecursionError)
_encoder = msgspec.msgpack.Encoder()


class Transport(Protocol):
    def send_peer(self, sender: str, receiver: str, payload: bytes) -> None: ...

    def send_datagram(self, sender: str, receivers: Sequence[str], payload: bytes) -> None: ...

    def send_control(self, operator: str, message: AgentMessage) -> None: ...

    def expedite_session(self, operator: str) -> None: ...

    def announce_long_step(self) -> None: ...

    def watch_peers(self, operator: str, peers: Iterable[str]) -> None: ...


@dataclass(slots=True)
class InboxTotal:
    """The memory of all inboxes of a process."""

    byte_count: int = 0


@dataclass(frozen=True, slots=True)
class Runtime:
    """What the agents of one process share. None of it holds problem state."""

    transport: Transport
    scheduler: Scheduler
    commit_pool: CommitPool
    options: AgentOptions
    metrics: Counter[str]
    inbox_total: InboxTotal = field(default_factory=InboxTotal)


class AgentRunner:
    _clearance: Clearance
    """Built with each core, and valid while `core` is not None."""

    def __init__(self, operator: str, store: Store, runtime: Runtime, mirror: Mirror | None = None) -> None:
        self.operator = operator
        self.mirror = mirror
        self._is_store_open = True
        """False while the mirror replaces the store. No core runs then."""
        self._store_lock = asyncio.Lock()
        self.core: Agent | None = None
        """None before the first step, between a failure and the restart, and after `close`."""
        self.inbox: deque[tuple[str, bytes, float]] = deque()
        """(sender, payload, time of arrival)."""
        self._inbox_bytes = 0
        self._datagrams: list[tuple[str, bytes]] = []
        self._batched_attempts: list[int] = []
        self._store = store
        self._runtime = runtime
        self._step_job = Job(self._step)
        self._tick_job = Job(self._run_ticks)
        self._receive_job = Job(partial(self._step, may_search=False))
        self._lazy_commit_job = Job(self._commit_lazy_writes, is_background=True)
        self._vote_job = Job(self._step_with_vote, is_background=True)
        self._unfollow_job = Job(self._update_following, is_background=True)
        self._commit_timeout_job = Job(self._report_stuck_commit)
        self._presence_job = Job(self._step)
        self._release_job = Job(self._release_messages)
        self._held_messages: list[AgentMessage] = []
        """See `READ_DELAY_S`."""
        self._document_size = DocumentSize()
        self._last_sync: Sync | None = None
        self._is_session_expedited = False
        self._is_committing = self._is_vote_granted = self._has_tick = False
        self._has_missed_step = self._is_closed = self._is_control_connected = False
        self._sync_waiters: list[asyncio.Future[None]] = []
        self._committing_waiters: list[asyncio.Future[None]] = []
        self._progress: tuple[object, ...] = ()
        self._progress_waiters: dict[asyncio.Future[None], tuple[int, int]] = {}
        """With the arguments of `wait_for_progress`."""
        self._follower_count = self._failure_count = self._durable_epoch = self._durable_revision = 0
        self._durable_state: InForce | None = None
        self._history: History | None = None
        """That of the last core."""
        self._resume_at = self._lazy_commit_deadline = self._drain_deadline = 0.0
        self.band_plan = VersionedBandPlan()
        self._error = ChanmeshError(f"the agent of {operator!r} is starting")
        self._retired_counters: Counter[str] = Counter()
        if mirror is not None:
            mirror.start(self._replace_store)
        self.request_step()

    @property
    def counters(self) -> Counter[str]:
        """The core's counters, summed over its restarts in this process."""
        counters = self._retired_counters.copy()
        if self.core is not None:
            counters.update(self.core.counters)
        return counters

    @property
    def has_unsynced_request(self) -> bool:
        return bool(self._sync_waiters or self._committing_waiters)

    def get_core(self) -> Agent:
        """A core whose steps keep failing is rebuilt on demand, so that its document can be corrected."""
        is_restartable = self._failure_count and not (self._is_closed or self._is_committing)
        if self.core is None and is_restartable and self._is_store_open:
            try:
                self._restart_core()
            except Exception as error:
                self._handle_failure(error)
        if self.core is None:
            raise self._error
        return self.core

    def get_clearance(self) -> Clearance:
        """After a change through it, await `wait_until_durable` before replying to the client."""
        self.get_core()
        return self._clearance

    @contextlib.contextmanager
    def guard_change(self) -> Iterator[None]:
        """Discard the core if a request fails halfway through changing it. The block must not await."""
        self.get_core()
        try:
            yield
        except Exception as error:
            if isinstance(error, ChanmeshError) and not isinstance(error, StorageError):
                raise  # A refusal precedes any change.
            self._handle_failure(error)
            raise self._error from None

    def receive_peer(self, sender: str, payload: bytes) -> None:
        """`sender` is authenticated. The core retransmits whatever a full inbox drops."""
        if payload.startswith(DATAGRAM_PREFIX):
            self._datagrams.append((sender, payload))
            is_full = (
                len(self._datagrams) >= MAX_HELD_DATAGRAM_COUNT or len(payload) > MAX_HELD_DATAGRAM_BYTES
            )
            if is_full or not self._has_tick:
                self._deliver_datagrams()
            return
        total = self._runtime.inbox_total
        if (
            len(self.inbox) >= MAX_INBOX_MESSAGE_COUNT
            or self._inbox_bytes >= MAX_INBOX_BYTES
            or (
                total.byte_count >= MAX_TOTAL_INBOX_BYTES
                and (len(self.inbox) >= URGENT_MESSAGE_COUNT or self._inbox_bytes >= MAX_STEP_BYTES)
            )
        ):
            self._runtime.metrics["inbox_dropped_message_count"] += 1
            return
        self._runtime.metrics["received_message_count"] += 1
        if len(payload) >= LARGE_MESSAGE_BYTES:
            self._runtime.transport.announce_long_step()
        self.inbox.append((sender, payload, time.monotonic()))
        self._inbox_bytes += len(payload)
        total.byte_count += len(payload) + _INBOX_ENTRY_BYTES
        if self._inbox_bytes >= MAX_STEP_BYTES or len(self.inbox) >= URGENT_MESSAGE_COUNT:
            self._runtime.scheduler.enqueue(self._receive_job, is_urgent=True)
        elif not (self._batched_attempts and is_batched(payload, self._batched_attempts)):
            self._runtime.scheduler.enqueue(self._step_job)

    def _deliver_datagrams(self) -> None:
        datagrams, self._datagrams, core = self._datagrams, [], self.core
        self._runtime.metrics["received_message_count"] += len(datagrams)
        if core is None:
            return
        try:
            for sender, payload in datagrams:
                try:
                    datagram = _decode_datagram(payload)
                except _DECODING_ERRORS:
                    self._runtime.metrics["malformed_message_count"] += 1
                else:
                    core.receive_datagram(sender, datagram)
        except Exception as error:
            self._handle_failure(error)

    def receive_control(self, message: LeaderMessage) -> None:
        self._notify_core(lambda core: core.receive_control(message), is_urgent=True)

    def on_control_connected(self) -> None:
        self._is_control_connected, self._is_session_expedited = True, False
        self._notify_core(lambda core: core.session.set_connected(True), is_urgent=True)

    def on_control_lost(self) -> None:
        self._is_control_connected = False
        self._notify_core(lambda core: core.session.set_connected(False), is_urgent=True)

    def on_key_replaced(self) -> None:
        self._notify_core(lambda core: core.on_key_replaced(), is_urgent=True)

    def set_presence(self, peer: str, presence: Presence) -> None:
        core = self.core
        if presence is Presence.JOINING and core and core.attempts.batches.notice and not core.is_in_attempt:
            core.set_presence(peer, presence)
            if self._presence_job.wake_at is None:
                self._runtime.scheduler.set_timer(self._presence_job, time.monotonic() + JOINER_DELAY_S)
            return
        self._notify_core(lambda core: core.set_presence(peer, presence))
        if presence is Presence.ONLINE:
            self._notify_core(lambda _: self._clearance.on_peer_reconnected(peer))

    def on_peer_reconnected(self, peer: str) -> None:
        self._notify_core(lambda core: core.on_peer_reconnected(peer))
        self._notify_core(lambda _: self._clearance.on_peer_reconnected(peer))

    def on_peer_transfer(self, peer: str) -> None:
        self._notify_core(lambda core: core.attempts.on_peer_transfer(peer, time.monotonic()))

    def set_band_plan(self, published: VersionedBandPlan) -> None:
        if published.version > self.band_plan.version:
            self.band_plan = published
            self._notify_core(
                lambda core: core.set_band_plan(published.plan, published.version, published.schedule)
            )

    def change_follower_count(self, change: int) -> None:
        """While a long poll follows the epochs, the leader pushes each one to this agent."""
        self._follower_count += change
        if self._follower_count:
            self._update_following()
        else:
            self._runtime.scheduler.set_timer(self._unfollow_job, time.monotonic() + UNFOLLOW_DELAY_S)

    def request_step(self) -> None:
        self._runtime.scheduler.enqueue(self._step_job, is_urgent=True)

    def request_verdict_read(self, core: Agent) -> int:
        """Return a ticket like `Agent.request_read`. Any sync that leaves after this call can answer it."""
        for message in self._held_messages:
            if isinstance(message, Sync):
                self._release_messages()
                return message.sequence
        ticket = core.session.request_verdict_read()
        if core.session.is_sync_requested:
            self.request_step()
        return ticket

    async def wait_until_durable(self, subject: str = "the change") -> None:
        """Return once everything that the current core has accepted is in the store and in any mirror.

        Every reply that acknowledges a write waits for this. `subject` names that write in an error.
        """
        await self.wait_until_stored()
        if self.mirror is not None:
            try:
                await self.mirror.sync()
            except MirrorError as error:
                raise MirrorError(
                    f"{error}; {subject} is only on the first disk, so repeat the write"
                ) from None

    async def wait_for_working_mirror(self, timeout_s: float = MIRROR_READ_TIMEOUT_S) -> None:
        """Give the saves and the facts about radios in the store `timeout_s` to reach the mirror."""
        if (mirror := self.mirror) is not None and mirror.lacks_urgent_commit and not mirror.error:
            with contextlib.suppress(MirrorError, TimeoutError):  # The status then has the error.
                async with asyncio.timeout(timeout_s):
                    await mirror.sync()

    async def wait_until_stored(self) -> None:
        """Return once everything that the current core has accepted is on the first disk."""
        waiter = asyncio.get_running_loop().create_future()
        self._sync_waiters.append(waiter)
        self.request_step()
        await waiter

    async def wait_for_durable_epoch(self, epoch: int) -> None:
        """Return once the applied `epoch` is on disk. An agent whose disk fails still gives its channels.

        Raise if its own state is not on disk, because a lost registry would leave nothing that protects it.
        """
        state_epoch = self.get_core().state_epoch
        if epoch > self._durable_epoch and not self._failure_count:
            with contextlib.suppress(StorageError, TimeoutError):
                async with asyncio.timeout(COMMIT_TIMEOUT_S):
                    await self.wait_until_stored()
        if min(epoch, state_epoch) > self._durable_epoch:
            raise UndecidedError(f"the store of {self.operator!r} cannot write the channels of epoch {epoch}")
        await self.wait_for_working_mirror()

    def get_durable_state(self) -> tuple[int, InForce | None]:
        """Return the last epoch whose state in force is on disk, and that state."""
        core = self.get_core()
        if core.state_epoch <= self._durable_epoch:
            return core.applied_epoch, core.in_force
        return self._durable_epoch, self._durable_state

    @property
    def last_applied_epoch(self) -> int:
        """Also known while a failing store has stopped the core."""
        return self._durable_epoch if self.core is None else self.core.applied_epoch

    def _record_durable_state(self, core: Agent) -> None:
        self._durable_epoch, self._durable_state = core.applied_epoch, core.in_force
        self._durable_revision = core.saved_revision

    async def wait_for_progress(self, ticket: int = 0, revision: int = 0) -> None:
        """Return when the epoch, read index, revision, session or a cell changes, or the core is replaced.

        Changes are ignored until the read with `ticket` is complete, and the latest result covers `revision`.
        """
        waiter = asyncio.get_running_loop().create_future()
        self._progress_waiters[waiter] = ticket, revision
        try:
            await waiter
        finally:
            del self._progress_waiters[waiter]

    async def wait_for_core(self) -> Agent:
        while self.core is None and not self._is_closed:
            await self.wait_for_progress()
        return self.get_core()

    async def close(self) -> None:
        """Refuse what was not yet stepped, finish the commit in flight, and close the store."""
        if self._is_closed:
            return
        self._is_closed = True
        self._retire_core(ChanmeshError(f"the agent of {self.operator!r} is stopping"))
        async with self._store_lock:
            if self.mirror is not None:
                await self.mirror.stop_refreshes()
            await self._wait_for_commit()
            await asyncio.to_thread(self._close_store)
        if self.mirror is not None:
            await self.mirror.write_last_changes()

    async def _wait_for_commit(self) -> None:
        if self._is_committing:
            self._committing_waiters.append(waiter := asyncio.get_running_loop().create_future())
            await asyncio.gather(waiter, return_exceptions=True)

    async def _replace_store(self, open_store: StoreOpener) -> None:
        """Stop the core, and start a new one on the result of `open_store`. After a failure, none runs."""
        async with self._store_lock:
            if self._is_closed:
                raise self._error
            self._is_store_open = False
            self._retire_core(
                UndecidedError("the store is being restored from its mirror; repeat the request")
            )
            if self._last_sync is not None:
                self._send_unavailable_sync(self._last_sync)
            await self._wait_for_commit()
            self._store.discard_staged_writes()
            await asyncio.to_thread(self._store.close)
            self._store = await asyncio.to_thread(open_store)
            self._is_store_open, self._history, self._failure_count, self._resume_at = True, None, 0, 0.0
            self.request_step()

    def _close_store(self) -> None:
        try:
            if self._store.has_staged_writes:
                self._store.commit()
        except StorageError as error:
            logger.warning("final commit failed", extra={"operator": self.operator, "error": str(error)})
        self._store.close()

    def _notify_core(self, notify: Callable[[Agent], None], is_urgent: bool = False) -> None:
        if self.core is not None:
            try:
                notify(self.core)
            except Exception as error:
                self._handle_failure(error)
            self._runtime.scheduler.enqueue(self._step_job, is_urgent)

    def _update_following(self) -> None:
        is_following = self._follower_count > 0
        self._notify_core(lambda core: core.session.set_following(is_following), is_urgent=is_following)

    def _request_vote(self) -> bool:
        """Return whether the core may vote now. Otherwise it steps again when it may."""
        if self._is_vote_granted or self._runtime.scheduler.has_spare_capacity:
            return True
        self._runtime.scheduler.enqueue(self._vote_job)
        return False

    def _step_with_vote(self) -> None:
        self._is_vote_granted = True
        self._step()
        self._is_vote_granted = False

    def _run_ticks(self) -> None:
        """Held frames need a step, and during a commit a datagram could overtake its disclosure record."""
        self._deliver_datagrams()
        if self.core is None or self.inbox or self._is_committing:
            self._step()
            return
        now = time.monotonic()
        try:
            output = self.core.run_ticks(now)
            self._send_datagrams(output.datagrams)
        except Exception as error:
            self._handle_failure(error)
            return
        self._runtime.metrics["tick_count"] += 1
        if output.needs_step:
            self._step()
        else:
            self._schedule_tick(output.tick_at, now)

    def _schedule_tick(self, tick_at: float | None, now: float) -> None:
        self._has_tick = tick_at is not None
        self._schedule_job(self._tick_job, tick_at, now)

    def _schedule_job(self, job: Job, due_at: float | None, now: float) -> None:
        if due_at is not None and due_at <= now:
            self._runtime.scheduler.enqueue(job)
        else:
            self._runtime.scheduler.set_timer(job, due_at)

    def _step(self, may_search: bool = True) -> None:
        if self._is_closed or not self._is_store_open:
            return
        if self._is_committing:
            self._has_missed_step = True
            return
        if self._datagrams:
            self._deliver_datagrams()
        now = time.monotonic()
        runtime = self._runtime
        try:
            if self.core is None and now >= self._resume_at:
                self._restart_core()
            core = self.core
            if core is None:
                runtime.scheduler.set_timer(self._step_job, self._resume_at)
                return
            if self._document_size.is_large(core):
                runtime.transport.announce_long_step()
            self._drain_inbox(core)
            core.load.inbox_delay_s = now - self.inbox[0][2] if self.inbox else 0.0
            core.load.is_cpu_busy = runtime.scheduler.is_busy(now)
            has_backlog = not may_search or (bool(self.inbox) and now < self._drain_deadline)
            output = core.step(now, has_backlog)
            if messages := self._clearance.step(now, output):
                self._send_messages(messages, [])
            self._apply_output(output, now)
        except Exception as error:
            self._handle_failure(error)
            return
        runtime.metrics["step_count"] += 1
        runtime.scheduler.set_timer(self._presence_job, None)
        if not (self._is_control_connected or self._is_session_expedited) and core.session.is_needed:
            self._is_session_expedited = True
            runtime.transport.expedite_session(self.operator)
        self._batched_attempts = output.batched_attempts
        if not has_backlog:
            self._drain_deadline = now + (1 + DRAIN_FACTOR) * (time.monotonic() - now)
        if self.inbox:
            runtime.scheduler.enqueue(self._receive_job, is_urgent=True)
        self._schedule_job(self._step_job, output.wake_at, now)
        self._schedule_tick(output.tick_at, now)
        if not self._is_committing:
            self._publish_progress(core)

    def _publish_progress(self, core: Agent) -> None:
        """Wake the waiting clients. A result that the core wants durable has been committed by now."""
        progress = (
            core.applied_epoch,
            core.completed_read,
            core.saved_revision,
            core.is_ready,
            core.what_ifs.finished_count,
            self._clearance.version,
        )
        if progress != self._progress:
            self._progress = progress
            if self._progress_waiters:
                self._wake_waiters(core)

    def _wake_waiters(self, core: Agent) -> None:
        read_index, covered = core.completed_read, core.history.find_covered_number(core.applied_epoch)
        waiters = self._progress_waiters.items()
        _resolve_waiters(
            [each for each, (ticket, number) in waiters if ticket <= read_index and number <= covered]
        )

    def _drain_inbox(self, core: Agent) -> None:
        inbox, total = self.inbox, self._runtime.inbox_total
        remaining_bytes = self._inbox_bytes - MAX_STEP_BYTES
        for _ in range(min(len(inbox), MAX_STEP_MESSAGE_COUNT)):
            if self._inbox_bytes <= remaining_bytes:
                break
            sender, payload, _ = inbox.popleft()
            self._inbox_bytes -= len(payload)
            total.byte_count -= len(payload) + _INBOX_ENTRY_BYTES
            try:
                message = _peer_decoder.decode(payload)
            except _DECODING_ERRORS:
                self._runtime.metrics["malformed_message_count"] += 1
                continue
            if isinstance(message, ClearanceMessage):
                self._clearance.receive_peer(sender, message)
            else:
                core.receive_peer(sender, message, len(payload))

    def _apply_output(self, output: AgentOutput, now: float) -> None:
        store = self._store
        if output.writes or output.deleted_prefixes:
            store.stage(output.deleted_prefixes, output.writes)
        if output.disclosure_writes:
            store.stage((), output.disclosure_writes)
        if output.watched:
            core = self.core
            self._runtime.transport.watch_peers(self.operator, output.watched)
            if self.core is not core:
                return  # The core failed on a presence report, which discarded this output.
        output.delays_peer_messages |= bool(output.disclosure_writes)
        if not output.delays_peer_messages:
            self._send_peer_output(output)
        self._send_messages([], output.control_messages)
        needs_sync = output.needs_sync or self._sync_waiters or store.staged_bytes > MAX_STAGED_BYTES
        if output.delays_peer_messages or (needs_sync and store.has_staged_writes):
            self._committing_waiters, self._sync_waiters = self._sync_waiters, []
            self._start_commit(output)
            return
        self._send_messages([], output.synced_control_messages)
        if self._sync_waiters:
            _resolve_waiters(self._sync_waiters)
            self._sync_waiters = []
        # Each update changes the applied epoch in the header. That alone waits for a read or a write.
        if not self._lazy_commit_deadline and (
            store.has_staged_writes_besides(HEADER_KEY) or store.has_pending_deletions
        ):
            self._lazy_commit_deadline = now + MAX_LAZY_COMMIT_DELAY_S
            self._schedule_lazy_commit(now)

    def _send_peer_output(self, output: AgentOutput) -> None:
        self._send_messages(output.peer_messages, [])
        self._send_datagrams(output.datagrams)

    def _send_datagrams(self, datagrams: Iterable[tuple[Sequence[str], Datagram]]) -> None:
        for receivers, datagram in datagrams:
            self._runtime.transport.send_datagram(self.operator, receivers, _encoder.encode(datagram))

    def _send_messages(
        self, peer: Iterable[tuple[str, PeerMessage | ClearanceMessage]], control: list[AgentMessage]
    ) -> None:
        transport = self._runtime.transport
        for receiver, peer_message in peer:
            transport.send_peer(self.operator, receiver, _encoder.encode(peer_message))
        if control and self._held_messages:
            self._release_messages()
        for control_message in control:
            transport.send_control(self.operator, control_message)
            if isinstance(control_message, Sync):
                self._last_sync = control_message

    def _release_messages(self) -> None:
        messages, self._held_messages = self._held_messages, []
        self._runtime.scheduler.set_timer(self._release_job, None)
        self._send_messages([], messages)

    @property
    def _is_deletion_due(self) -> bool:
        return self.core is not None and not self._is_committing and self._store.has_pending_deletions

    @property
    def _is_sync_expected(self) -> bool:
        """Whether a vote or the first save will probably take the staged writes along."""
        return self.core is not None and (self.core.is_in_attempt or not self.core.saved_revision)

    def _schedule_lazy_commit(self, now: float) -> None:
        delay_s = (
            DELETION_INTERVAL_S if self._is_deletion_due else LAZY_COMMIT_DELAY_S * (1 + random.random())
        )
        self._runtime.scheduler.set_timer(self._lazy_commit_job, now + delay_s)

    def _commit_lazy_writes(self) -> None:
        now = time.monotonic()
        if self._is_deletion_due:
            self._start_commit(AgentOutput())
        elif self._is_committing or self._is_closed or not self._store.has_staged_writes:
            self._lazy_commit_deadline = 0.0
        elif self._is_sync_expected and now < self._lazy_commit_deadline:
            self._schedule_lazy_commit(now)
        else:
            self._start_commit(AgentOutput())

    def _start_commit(self, output: AgentOutput) -> None:
        runtime = self._runtime
        runtime.scheduler.set_timer(self._lazy_commit_job, None)
        self._is_committing, self._lazy_commit_deadline = True, 0.0
        runtime.scheduler.set_timer(self._commit_timeout_job, time.monotonic() + COMMIT_TIMEOUT_S)
        runtime.commit_pool.submit(self._store.commit, partial(self._finish_commit, output))

    def _report_stuck_commit(self) -> None:
        """The core cannot step, so the runner tells the leader that the agent is unavailable.

        A commit in a queue that advances is only slow, and all co-hosted agents may be in that queue.
        """
        if self.core is None or self._last_sync is None or not self._is_committing:
            return
        runtime, now = self._runtime, time.monotonic()
        if now >= (due_at := runtime.commit_pool.get_progress_time(self._store.commit) + COMMIT_TIMEOUT_S):
            self._send_unavailable_sync(self._last_sync)
            self.core.request_read()  # Its next step then reports the true state.
            self._has_missed_step, due_at = True, now + COMMIT_TIMEOUT_S
        runtime.scheduler.set_timer(self._commit_timeout_job, due_at)

    def _send_unavailable_sync(self, sync: Sync) -> None:
        self._send_messages([], [msgspec.structs.replace(sync, is_available=False)])

    def _finish_commit(self, output: AgentOutput, commit_error: Exception | None) -> None:
        self._is_committing = False
        self._runtime.scheduler.set_timer(self._commit_timeout_job, None)
        waiters, self._committing_waiters = self._committing_waiters, []
        try:
            if commit_error is not None:
                raise commit_error
            _resolve_waiters(waiters)
            if self.mirror is not None and self.mirror.lacks_urgent_commit and not self.mirror.error:
                self.mirror.request_refresh()
            if self.core is not None:
                self._failure_count, has_saved = 0, self.core.saved_revision != self._durable_revision
                self._record_durable_state(self.core)
                if output.delays_peer_messages:
                    self._send_peer_output(output)
                if has_saved and output.synced_control_messages and not self._held_messages:
                    self._held_messages = output.synced_control_messages
                    self._runtime.scheduler.set_timer(self._release_job, time.monotonic() + READ_DELAY_S)
                else:
                    self._send_messages([], output.synced_control_messages)
                self._publish_progress(self.core)
        except Exception as error:
            self._sync_waiters += waiters
            self._handle_failure(error)
        if self._is_deletion_due:
            self._schedule_lazy_commit(time.monotonic())
        if self._has_missed_step or self.core is None:
            self._has_missed_step = False
            self._runtime.scheduler.enqueue(self._step_job, is_urgent=bool(self._sync_waiters))

    def _handle_failure(self, error: Exception) -> None:
        """The first restart is immediate. Further ones without a successful commit back off."""
        fields = {"operator": self.operator}
        if isinstance(error, StorageError):
            self._runtime.metrics["storage_error_count"] += 1
            logger.error("store failed", extra={**fields, "error": str(error)})
            client_error: ChanmeshError = StorageError(f"the store failed, nothing was acknowledged: {error}")
        else:
            self._runtime.metrics["core_error_count"] += 1
            logger.error("agent failed and restarts from its store", exc_info=error, extra=fields)
            client_error = ChanmeshError("the agent restarts after an internal error; repeat the request")
        if self.core is None and self._last_sync is not None:  # No core can start, and report that.
            self._send_unavailable_sync(self._last_sync)
        self._retire_core(client_error)
        if self.mirror is not None:
            self.mirror.request_verification(is_damaged=isinstance(error, DamagedStoreError))
        if not self._is_committing:
            self._store.discard_staged_writes()
        self._resume_at = time.monotonic() + RESTART_BACKOFF.get_delay_s(self._failure_count)
        self._failure_count += 1
        self.request_step()

    def _retire_core(self, error: ChanmeshError) -> None:
        self._retired_counters = self.counters
        self._release_messages()
        self.core, self._error, self._progress = None, error, ()
        _resolve_waiters(self._sync_waiters, error)
        self._sync_waiters = []
        _resolve_waiters(self._progress_waiters)

    def _verify_store(self) -> None:
        """As at a start, the mirror replaces a damaged store, and without a mirror it is frozen."""
        try:
            self._store.verify_rows()
        except DamagedStoreError:
            if self.mirror is not None:
                raise
            self._store.accept_damaged_rows()
        if self._store.was_damaged:
            stage_freeze(self._store, self.operator)

    def _restart_core(self) -> None:
        if self._failure_count:  # Otherwise the store was just opened, which verifies it.
            self._verify_store()
        with self._store.preload_rows():
            self._build_core()

    def _build_core(self) -> None:
        self._store.stage([], convert_store(self._store))
        self.core = ConvertingAgent(
            self.operator,
            self._store,
            options=self._runtime.options,
            request_vote=self._request_vote,
            wall_clock=time.time,
            has_failed_write=isinstance(self._error, StorageError),
        )
        clearance = Clearance(self.core.view, self._store, self.request_step, time.monotonic, time.time)
        if self._history is not None:
            self.core.history.keep_results(self._history, self.core.applied_epoch)
            clearance.keep_timers(self._clearance)
        self._clearance, self._history = clearance, self.core.history
        self.core.load.has_spare_disk_space = self._store.has_spare_disk_space
        engine_limit = EngineLimit(lambda: (self.get_core().document, self.get_core().document_in_force))
        self.core.load.get_max_engine_count = engine_limit.get_max_count
        self.core.load.can_add_engine = engine_limit.can_add_engine
        self.core.set_band_plan(self.band_plan.plan, self.band_plan.version, self.band_plan.schedule)
        self._record_durable_state(self.core)
        if self._follower_count:
            self.core.session.set_following(True)
        if self._is_control_connected:
            self.core.session.set_connected(True)


def _resolve_waiters(waiters: Iterable[asyncio.Future[None]], error: Exception | None = None) -> None:
    for waiter in waiters:
        if waiter.done():
            continue
        if error is None:
            waiter.set_result(None)
        else:
            waiter.set_exception(error)
