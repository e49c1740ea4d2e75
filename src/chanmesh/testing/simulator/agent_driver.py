"""Drives one `Agent` as `core/io.py` prescribes, over a simulated disk, network and control session."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from random import Random
from time import perf_counter
from typing import TYPE_CHECKING

from msgspec import msgpack

from chanmesh.backoff import Backoff
from chanmesh.clearance import Clearance
from chanmesh.core.agent import Agent
from chanmesh.core.agent.editing import Edit
from chanmesh.core.io import DATAGRAM_PREFIX, AgentOutput, is_batched
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.consent import CHANGE_KINDS
from chanmesh.model.document import Document
from chanmesh.model.plan_schedule import NO_SCHEDULE, PlanSchedule
from chanmesh.model.replies import WriteReply
from chanmesh.testing.simulator.network import COORDINATOR
from chanmesh.testing.simulator.process import Process
from chanmesh.testing.simulator.store import SimulatedStore
from chanmesh.wire.clearance import ClearanceMessage
from chanmesh.wire.control import AgentMessage, LeaderMessage, Presence
from chanmesh.wire.peer import Datagram, PeerMessage

if TYPE_CHECKING:
    from chanmesh.testing.simulator.cluster import Cluster
    from chanmesh.testing.simulator.leader_driver import LeaderDriver

_encode = msgpack.Encoder().encode
_decode_peer_message = msgpack.Decoder(PeerMessage | ClearanceMessage).decode
_decode_datagram = msgpack.Decoder(Datagram).decode
_decode_leader_message = msgpack.Decoder(LeaderMessage).decode

_RECONNECT_INTERVAL_S = 0.5
_LAZY_COMMIT_DELAY_S = 3.0
_TICK_SLACK_S = 1e-9
"""Without it, rounding can leave the local clock just before the tick."""
_RESTART_BACKOFF = Backoff(0.05, 5.0)


class AgentDriver(Process):
    agent: Agent
    clearance: Clearance
    """Both are valid while `is_running`."""

    def __init__(self, cluster: "Cluster", operator: str, store: SimulatedStore) -> None:
        super().__init__(cluster.scheduler)
        self.cluster = cluster
        self.operator = operator
        self.store = store
        self.session: LeaderDriver | None = None
        self.presence_overrides: dict[str, Presence] = {}
        """Presence that replaces the directory's: an unreachable peer, or wrong advice."""
        self.band_plan: tuple[BandPlan | None, int, PlanSchedule] = (None, 0, NO_SCHEDULE)
        """The agent's copy, with its version."""
        self.wall_clock_error_s = 0.0
        self.fails_next_write = False
        self.disk_full_until = 0.0
        self.sent_count = 0
        self.sent_byte_count = 0
        self.received_count = 0
        self.control_message_count = 0
        self._earlier_counters: Counter[str] = Counter()
        self._watched: dict[str, None] = {}
        self._is_vote_granted = self._needs_sync = False
        self._batched_attempts: list[int] = []
        self._tick_at: float | None = None
        self._failed_write_count = 0
        self._inbox: list[tuple[str, bytes]] = []
        self._saves: list[Callable[[], None]] = []
        self._step_callbacks: list[Callable[[], bool]] = []

    def start(self, has_failed_write: bool = False) -> None:
        cluster = self.cluster
        self.agent = Agent(
            self.operator,
            self.store,
            cluster.random.randbytes,
            cluster.agent_options,
            self._request_vote,
            has_failed_write=has_failed_write,
        )
        clocks = (self.read_clock, lambda: self.scheduler.now + self.wall_clock_error_s)
        self.clearance = Clearance(
            self.agent.view, self.store, self.request_step, *clocks, cluster.random.randbytes
        )
        self.agent.set_band_plan(*self.band_plan)
        self.is_running, self._batched_attempts, self._durable_epoch = True, [], self.agent.applied_epoch
        cluster.observer.on_agent_start(self)
        self.request_step()
        if self.session is None:
            self._connect(self.generation)
        else:
            self.agent.session.set_connected(True)

    def crash(self, random: Random) -> int:
        """Stop without notice, and return the number of unsynced transactions that were lost."""
        if self.session is not None:
            self.session.close_session(self.operator, random.choice([0.05, 3.0]) * random.random())
        self.session = None
        self._failed_write_count = 0  # A new process does not know of them, so it syncs before it answers.
        return self._discard_agent(random)

    def _discard_agent(self, random: Random) -> int:
        self._earlier_counters.update(self.agent.counters)
        self._halt()
        self._tick_at = None
        self._watched, self._inbox, self._saves, self._step_callbacks = {}, [], [], []
        return self.store.lose_unsynced(random)

    def _restart_if_disk_full(self, generation: int) -> None:
        """Rebuild the agent from its store and keep the control session, as `agent.runner` does."""
        if generation != self.generation or self.scheduler.now >= self.disk_full_until:
            return
        self.cluster.counters["full_disk_restart_count"] += 1
        self._discard_agent(self.cluster.random)
        self.pause()
        self.scheduler.call_later(_RESTART_BACKOFF.get_delay_s(self._failed_write_count), self.resume)
        self._failed_write_count += 1
        history, clearance = self.agent.history, self.clearance
        self.start(has_failed_write=True)
        self.clearance.keep_timers(clearance)
        self.agent.history.keep_results(history, self.agent.applied_epoch)

    @property
    def epoch_on_full_disk(self) -> int | None:
        """The last durable epoch, or None unless the last write failed."""
        return self._durable_epoch if self._failed_write_count else None

    def get_counters(self) -> Counter[str]:
        """Return the sum of `Agent.counters` over all starts."""
        counters = self._earlier_counters.copy()
        if self.is_running:
            counters.update(self.agent.counters)
        return counters

    # Clients

    def submit_edit(
        self, edit: Edit, on_saved: Callable[[], None] | None = None, has_current_links: bool = False
    ) -> WriteReply:
        """`on_saved` is the acknowledgement, which a crash can prevent. A guard raises its error."""
        reply = self.agent.submit_edit(edit, has_current_links)
        if on_saved is not None:
            self._saves.append(on_saved)
        self.request_step()
        return reply

    def save_document(self, document: Document, on_saved: Callable[[], None] | None = None) -> int:
        """Submit `document` as a forced edit of the saved one, and return the new revision."""
        return self.submit_edit(Edit(lambda _: document, confirmed=CHANGE_KINDS), on_saved).revision

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        """Call `callback` once everything that the agent has accepted is on disk, unless it crashes first."""
        self._saves.append(callback)
        self.request_step()

    def call_after_steps(self, callback: Callable[[], bool]) -> None:
        """Call `callback` after each step until it returns true or the agent crashes."""
        self._step_callbacks.append(callback)

    def establish_read_index(self, on_established: Callable[[], None]) -> None:
        ticket = self.agent.request_read()

        def check_ticket() -> bool:
            if self.agent.completed_read < ticket:
                return False
            required_epoch = self.agent.state_epoch if self._failed_write_count else self.agent.applied_epoch
            if self._durable_epoch < required_epoch:
                self._needs_sync = True
                self.request_step()
                return False
            on_established()
            return True

        self.call_after_steps(check_ticket)
        self.request_step()

    # The control session and the directory

    def lose_session(self, leader: "LeaderDriver") -> None:
        """Notice that the session to `leader` is broken, and connect to the current leader."""
        if self.session is leader:
            self.session = None
            self.agent.session.set_connected(False)
            self.request_step()
            self.scheduler.call_later(self.cluster.timing.lookup_s, self._connect, self.generation)

    def break_session(self, delay_s: float) -> None:
        """Lose the control session at once. The leader notices after `delay_s`."""
        if (leader := self.session) is not None:
            leader.close_session(self.operator, delay_s)
            self.lose_session(leader)

    def refresh_presence(self, peers: Iterable[str]) -> None:
        for peer in peers:
            if peer not in self._watched:
                continue
            presence = self.presence_overrides.get(peer)
            if presence is None and self.session is not None:
                presence = self.session.presence.get(peer, Presence.ABSENT)
            if presence is not None:
                self.agent.set_presence(peer, presence)
                if presence is Presence.ONLINE:
                    self.clearance.on_peer_reconnected(peer)
                self.request_step()

    def fetch_band_plan(self) -> None:
        """The plan arrives over the control session. An agent without one gets it with the next."""
        cluster = self.cluster
        if self.session is not None and self.band_plan[1] < cluster.band_plan_version:
            self.band_plan = (cluster.band_plan, cluster.band_plan_version, cluster.band_plan_schedule)
            self.agent.set_band_plan(*self.band_plan)
            self.request_step()

    def notify_reconnected(self, peer: str) -> None:
        if self.is_running:
            self.agent.on_peer_reconnected(peer)
            self.clearance.on_peer_reconnected(peer)
            self.request_step()

    def _connect(self, generation: int) -> None:
        if generation != self.generation:
            return
        leader = self.cluster.leader
        if (
            not leader.is_serving
            or self.pause_count
            or not self.cluster.network.is_connected(self.operator, COORDINATOR)
        ):
            self.scheduler.call_later(_RECONNECT_INTERVAL_S, self._connect, generation)
            return
        self.session = leader
        leader.open_session(self)
        self.fetch_band_plan()
        self.agent.session.set_connected(True)
        self.request_step()
        self.scheduler.call_later(self.cluster.timing.lookup_s, self.refresh_presence, list(self._watched))

    # Steps

    def deliver(self, sender: str, payload: bytes) -> None:
        if self.is_running and sender != COORDINATOR and payload.startswith(DATAGRAM_PREFIX):
            started_at = perf_counter()
            self.agent.receive_datagram(sender, _decode_datagram(payload))
            self.cpu_s += perf_counter() - started_at
            self.received_count += 1
        elif self.is_running:
            self._inbox.append((sender, payload))
            if sender == COORDINATOR or not is_batched(payload, self._batched_attempts):
                self.request_step()

    def _request_vote(self) -> bool:
        if self._is_vote_granted or not self.cluster.timing.vote_grant_s:
            return True
        self.cluster.counters["postponed_vote_count"] += 1
        self.scheduler.call_later(self.cluster.timing.vote_grant_s, self._grant_vote)
        return False

    def _grant_vote(self) -> None:
        self._is_vote_granted = True
        self.request_step()

    def _set_tick_timer(self, tick_at: float | None) -> None:
        if tick_at is not None and tick_at != self._tick_at:
            delay_s = max(tick_at - self.read_clock(), 0.0) / self._clock_rate
            self.scheduler.call_later(delay_s + _TICK_SLACK_S, self._run_ticks, self.generation, tick_at)
        self._tick_at = tick_at

    def _run_ticks(self, generation: int, tick_at: float) -> None:
        if generation != self.generation or tick_at != self._tick_at:
            return
        self._tick_at = None
        if self._is_busy or self.pause_count or self._inbox:
            self.request_step()
            return
        started_at = perf_counter()
        output = self.agent.run_ticks(self.read_clock())
        cpu_s = perf_counter() - started_at
        self.cpu_s += cpu_s
        self._set_tick_timer(output.tick_at)
        self._is_busy, self._needs_step = True, output.needs_step
        delay_s = cpu_s if self.cluster.timing.charges_cpu else 0.0
        self.scheduler.call_later(delay_s, self._finish_ticks, generation, output.datagrams)

    def _finish_ticks(self, generation: int, datagrams: list[tuple[Sequence[str], Datagram]]) -> None:
        if generation == self.generation:
            self._send_datagrams(datagrams)
            self._run_step(generation)

    def _step(self) -> None:
        agent, cluster = self.agent, self.cluster
        started_at = perf_counter()
        inbox = self._inbox[: cluster.timing.max_step_message_count]
        for sender, payload in inbox:
            if sender == COORDINATOR:
                agent.receive_control(_decode_leader_message(payload))
            elif isinstance(message := _decode_peer_message(payload), ClearanceMessage):
                self.clearance.receive_peer(sender, message)
            else:
                agent.receive_peer(sender, message)
        self.received_count += len(inbox)
        del self._inbox[: len(inbox)]
        agent.load.is_cpu_busy = bool(self._inbox)
        output = agent.step(self.read_clock(), bool(self._inbox))
        self._send(self.clearance.step(self.read_clock(), output), [])
        cpu_s = perf_counter() - started_at
        self.cpu_s += cpu_s

        cluster.observer.on_agent_step(self, output)
        self._is_vote_granted = False
        if self._inbox:
            self.request_step()
        self._set_timer(output.wake_at)
        self._set_tick_timer(output.tick_at)
        self._batched_attempts = output.batched_attempts
        if output.watched:
            self._watched.update(dict.fromkeys(output.watched))
            cluster.watch_presence(self, output.watched)
        self.store.rows.update(output.disclosure_writes)  # Their fsync counts as delay of the network.
        if output.writes or output.deleted_prefixes:
            self.store.write(output.deleted_prefixes, output.writes)
            if self.scheduler.now < self.disk_full_until:
                self.scheduler.call_later(_LAZY_COMMIT_DELAY_S, self._restart_if_disk_full, self.generation)
        saves, self._saves = self._saves, []
        if cluster.timing.charges_cpu:
            self.scheduler.call_later(cpu_s, self._apply_output, self.generation, output, saves)
        else:
            self._apply_output(self.generation, output, saves)

    def _apply_output(self, generation: int, output: AgentOutput, saves: list[Callable[[], None]]) -> None:
        if generation != self.generation:
            return
        self._send([] if output.delays_peer_messages else output.peer_messages, output.control_messages)
        self._send_datagrams([] if output.delays_peer_messages else output.datagrams)
        self._run_step_callbacks()
        timing = self.cluster.timing
        if output.needs_sync or self._needs_sync or saves:
            self.scheduler.call_later(timing.sync_s, self._finish_sync, generation, output, saves)
        else:
            self._finish_step(output, saves)
            self.scheduler.call_later(timing.step_s, self._run_step, generation)

    def _run_step_callbacks(self) -> None:
        if self._step_callbacks:
            callbacks, self._step_callbacks = self._step_callbacks, []
            remaining = [callback for callback in callbacks if not callback()]
            self._step_callbacks += remaining

    def _finish_sync(self, generation: int, output: AgentOutput, saves: list[Callable[[], None]]) -> None:
        self._restart_if_disk_full(generation)
        if generation != self.generation:
            return
        if self.fails_next_write:
            self.fails_next_write = False
            self.crash(self.cluster.random)
            self.start()
            return
        self.store.sync()
        self._needs_sync = False
        self._failed_write_count, self._durable_epoch = 0, self.agent.applied_epoch
        self._finish_step(output, saves)
        self._run_step_callbacks()
        self._run_step(generation)

    def _finish_step(self, output: AgentOutput, saves: list[Callable[[], None]]) -> None:
        self._send(
            output.peer_messages if output.delays_peer_messages else [], output.synced_control_messages
        )
        self._send_datagrams(output.datagrams if output.delays_peer_messages else [])
        for on_saved in saves:
            on_saved()

    def _send_datagrams(self, datagrams: Iterable[tuple[Sequence[str], Datagram]]) -> None:
        self._send([(peer, datagram) for receivers, datagram in datagrams for peer in receivers], [])

    def _send(
        self,
        peer_messages: Iterable[tuple[str, PeerMessage | ClearanceMessage]],
        control_messages: list[AgentMessage],
    ) -> None:
        cluster, operator = self.cluster, self.operator
        network = cluster.network
        for peer, frame in peer_messages:
            payload = _encode(frame)
            self.sent_count += 1
            self.sent_byte_count += len(payload)
            cluster.observer.on_send(operator, peer, payload)
            if peer not in self._watched:
                network.open_flow(operator, peer)
            receiver = cluster.agents.get(peer)
            if receiver is not None:
                network.send(operator, peer, receiver.deliver, operator, payload)
        if self.session is not None:
            for message in control_messages:
                payload = _encode(message)
                self.control_message_count += 1
                cluster.observer.on_send(operator, COORDINATOR, payload)
                network.send(operator, COORDINATOR, self.session.deliver, operator, payload)
