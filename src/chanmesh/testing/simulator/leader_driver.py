"""Drives one `Leader` for one term, against the cluster's fenced registry."""

from time import perf_counter
from typing import TYPE_CHECKING

from msgspec import msgpack

from chanmesh.core.io import LeaderOutput
from chanmesh.core.leader import Leader
from chanmesh.core.leader.term_start import DatedRevision, Removal, TermStart
from chanmesh.testing.simulator.network import COORDINATOR
from chanmesh.testing.simulator.process import Process
from chanmesh.wire.control import AgentMessage, Presence

if TYPE_CHECKING:
    from chanmesh.testing.simulator.agent_driver import AgentDriver
    from chanmesh.testing.simulator.cluster import Cluster

_encode = msgpack.Encoder().encode
_decode_agent_message = msgpack.Decoder(AgentMessage).decode


class LeaderDriver(Process):
    """Once deposed, it keeps its sessions and runs on until a transaction or a fence fails."""

    def __init__(self, cluster: "Cluster") -> None:
        super().__init__(cluster.scheduler)
        self.cluster = cluster
        start = TermStart(
            kind=cluster.start_kind,
            minimum_epoch=int(cluster.scheduler.now * 1000) + 1,
            seen_epoch=cluster.replica_files.seen_epoch,
            removals=dict(cluster.removals),
            saved_revisions=dict(cluster.replica_files.saved_revisions),
            list_member_names=lambda: cluster.agents.keys() - cluster.removed_operators,
        )
        self.leader = Leader(
            dict(cluster.registry), self.read_clock(), start, cluster.random.randbytes, cluster.leader_options
        )
        self.presence: dict[str, Presence] = {}
        """The directory, as this leader has published it."""
        self.is_serving = False
        self.fails_next_write = False
        self.sent_count = 0
        self._stepped_epoch = 0
        self.sessions: dict[str, AgentDriver] = {}
        self._session_numbers: dict[str, int] = {}
        self._removals: dict[str, Removal] = {}
        """The removals that the next step's transaction commits."""
        self._stepped_removals: dict[str, Removal] = {}
        """The removals that the running transaction commits."""
        self.is_running = True
        for operator in cluster.removed_operators:
            if not (operator in cluster.removals and cluster.removals[operator].is_current):
                self.remove_member(operator)  # The administrator repeats a request that got no reply.
        self.request_step()

    def crash(self) -> None:
        """Stop. Agents notice after a random delay."""
        self._halt()
        self.is_serving = False
        random = self.cluster.random
        for driver in self.sessions.values():
            self.scheduler.call_later(random.choice([0.1, 2.0]) * random.random(), driver.lose_session, self)
        self.sessions = {}

    def open_session(self, driver: "AgentDriver") -> None:
        self.sessions[driver.operator] = driver
        self._session_numbers[driver.operator] = self._session_numbers.get(driver.operator, 0) + 1

    def close_session(self, operator: str, delay_s: float) -> None:
        """Notice after `delay_s` that the session is broken, unless a new one has replaced it."""
        self.scheduler.call_later(delay_s, self._end_session, operator, self._session_numbers[operator])

    def remove_member(self, operator: str) -> None:
        self.sessions.pop(operator, None)
        self.leader.remove_member(operator)
        removal = self._removals[operator] = Removal(self.leader.next_epoch, is_current=True)
        self.leader.set_removal(operator, removal)
        self.request_step()

    def enrol_member(self, operator: str) -> None:
        known = self.cluster.removals | self._stepped_removals | self._removals
        if operator in known:
            removal = self._removals[operator] = known[operator]._replace(is_current=False)
            self.leader.set_removal(operator, removal)
            self.request_step()

    def confirm_registry(self) -> None:
        """Raises `ConflictError` if the leader knows that the registry has lost epochs."""
        self.leader.confirm_registry()
        self.request_step()

    def request_solve(self, is_cold: bool) -> None:
        self.leader.request_solve(is_cold)
        self.request_step()

    def deliver(self, operator: str, payload: bytes) -> None:
        if operator in self.sessions:
            started_at = perf_counter()
            self.leader.receive(operator, _decode_agent_message(payload))
            self.cpu_s += perf_counter() - started_at
            self.request_step()

    def _end_session(self, operator: str, session_number: int) -> None:
        if operator in self.sessions and self._session_numbers[operator] == session_number:
            del self.sessions[operator]
            self.leader.on_disconnected(operator)
            self.request_step()

    def _step(self) -> None:
        started_at = perf_counter()
        has_announcement = self.cluster.band_plan_schedule.announcement is not None
        self.leader.set_band_plan(self.cluster.band_plan, self.cluster.band_plan_version, has_announcement)
        output = self.leader.step(self.read_clock())
        self.cpu_s += perf_counter() - started_at
        self._set_timer(output.wake_at)
        self._stepped_epoch = self.leader.epoch
        timing = self.cluster.timing
        self._stepped_removals, self._removals = self._removals, {}
        if output.writes or output.needs_fence or self._stepped_removals:
            self.scheduler.call_later(timing.registry_s / 2, self._commit, self.generation, output)
        else:
            self._publish(self.generation, output)

    def _commit(self, generation: int, output: LeaderOutput) -> None:
        if generation != self.generation:
            return
        cluster = self.cluster
        if cluster.leader is not self:
            cluster.counters["fenced_leader_count"] += 1
            self.crash()
            return
        is_failing = self.fails_next_write and bool(output.writes)
        if not (is_failing and cluster.random.random() < 0.5):
            for operator, removal in self._stepped_removals.items():
                cluster.removals[operator] = removal._replace(
                    is_current=operator in cluster.removed_operators
                )
            if output.writes:
                cluster.write_registry(output.writes)
        if is_failing:
            self.crash()
            cluster.elect_leader()
            return
        self.scheduler.call_later(cluster.timing.registry_s / 2, self._publish, generation, output)

    def _publish(self, generation: int, output: LeaderOutput) -> None:
        if generation != self.generation:
            return
        cluster = self.cluster
        self.is_serving = True
        files = cluster.replica_files if cluster.leader is self else None
        if files is not None:
            files.seen_epoch = max(files.seen_epoch, self._stepped_epoch)
        if output.presence:
            self.presence.update(output.presence)
            cluster.publish_presence(output.presence)
        for operator, message in output.messages:
            if files is not None and message.saved.number:
                files.saved_revisions[operator] = DatedRevision(message.saved, message.saved_epoch)
            driver = self.sessions.get(operator)
            if driver is not None:
                self.sent_count += 1
                payload = _encode(message)
                cluster.observer.on_send(COORDINATOR, operator, payload)
                cluster.network.send(COORDINATOR, operator, driver.deliver, COORDINATOR, payload)
        self.scheduler.call_later(cluster.timing.step_s, self._run_step, generation)
