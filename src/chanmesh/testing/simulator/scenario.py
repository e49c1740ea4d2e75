"""Runs a scenario and its change stream over the simulated WAN, and measures it."""

import gc
import resource
from collections import Counter, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from math import ceil
from random import Random
from time import process_time
from typing import Any, NamedTuple

from chanmesh.core.options import AgentOptions, LeaderOptions
from chanmesh.errors import UndecidedError
from chanmesh.model.document import Document
from chanmesh.model.parsing import apply_patch
from chanmesh.model.result import Result
from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.first_night import FirstNight, build_refuted_results, is_final
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.cluster import Cluster, Timing
from chanmesh.testing.simulator.network import REFERENCE_WAN, TcpNetwork
from chanmesh.testing.simulator.observer import Observer
from chanmesh.testing.simulator.scheduler import Scheduler
from chanmesh.testing.workloads.files import Change

_PROGRESS_INTERVAL_S = 0.25
"""Simulated seconds between calls of `on_progress`."""
_COLLECTION_THRESHOLD = 2_000_000
"""New objects after which garbage is collected. The survivors are never scanned again."""


@dataclass(frozen=True, slots=True)
class ScenarioOptions:
    seed: int = 0
    conditions: NetworkConditions = REFERENCE_WAN
    agent_options: AgentOptions = field(default_factory=AgentOptions)
    leader_options: LeaderOptions = field(default_factory=LeaderOptions)
    timing: Timing = field(default_factory=Timing)
    first_contact_rtt_count: float = 1.0
    """Round trips before the first message to a non-neighbour: 1 for the lookup, 3 with a handshake."""
    timeout_s: float = 600.0
    """Simulated seconds for the first night, and again after the last change."""
    cpu_limit_s: float | None = None
    """Real CPU seconds after which the run ends undecided."""


@dataclass(frozen=True, slots=True)
class ScenarioOutcome:
    results: list[Result]
    """Each agent's result. The list is empty if the run ended undecided."""
    documents: list[Document]
    """The documents after the changes."""
    report: dict[str, Any]


class CoveredChange(NamedTuple):
    operator: str
    submitted_at: float
    latency_s: float


class ScenarioRun:
    """The phases of one run. Each method returns false if it ends undecided."""

    def __init__(
        self,
        documents: Sequence[Document],
        options: ScenarioOptions,
        on_progress: Callable[["ScenarioRun"], None] | None = None,
        observer: Observer | None = None,
    ) -> None:
        self.options = options
        self.documents = {document.operator: document for document in documents}
        self.phase = "startup"
        self.scheduler = Scheduler()
        random = Random(options.seed)
        first_contact_s = options.first_contact_rtt_count * options.conditions.rtt_ms / 1000
        network = TcpNetwork(self.scheduler, random, options.conditions, first_contact_s)
        self.cluster = Cluster(
            self.scheduler,
            random,
            network,
            options.timing,
            options.agent_options,
            options.leader_options,
            observer or Observer(),
        )
        self.results: list[Result] = []
        self.is_refuted = False
        """The first revisions contradict each other."""
        self.first_night: FirstNight | None = None
        """None until the documents are saved."""
        self.submitted_changes: list[Change] = []
        self.covered_changes: list[CoveredChange] = []
        self._on_progress = on_progress
        self._started_cpu_s = process_time()
        self._waiting_count = self._first_retuned_count = 0
        self._figures: dict[str, Any] = {}
        self._uncovered: dict[str, deque[tuple[int, float]]] = {}

    def start_agents(self) -> bool:
        for operator in self.documents:
            driver = self.cluster.add_agent(operator)
            self._wait_for_agent(driver, partial(lambda agent: agent.is_ready, driver.agent))
        is_ready = self._run_until_answered(self.options.timeout_s)
        # Every session is confirmed before the first save.
        self.scheduler.run_until(self.scheduler.now + 2.0)
        self._figures["startup_cpu_s"] = round(process_time() - self._started_cpu_s, 2)
        return is_ready

    def save_documents(self) -> FirstNight:
        """Save every first revision now. The returned object follows the agents' answers."""
        night = self.first_night = FirstNight(self.documents.values())
        night.started_at = self.scheduler.now
        for operator, document in self.documents.items():
            driver = self.cluster.agents[operator]
            driver.save_document(document)
            driver.call_after_steps(partial(self._record_first_answer, night, driver, [0]))
        return night

    def _record_first_answer(
        self, night: FirstNight, driver: AgentDriver, last_seen_epoch: list[int]
    ) -> bool:
        if driver.agent.applied_epoch == last_seen_epoch[0]:
            return False
        try:
            result = driver.agent.get_result()
        except UndecidedError:
            return False
        last_seen_epoch[0] = result.epoch
        night.add_answer(result, self.scheduler.now)
        return is_final(result)

    def run_first_night(self) -> bool:
        """Save every first revision, and wait until each has a verdict or they are known to contradict."""
        self.phase, night = "first night", self.save_documents()

        def is_decided() -> bool:
            self.is_refuted = self.cluster.leader.leader.has_contradiction
            return self.is_refuted or night.is_complete

        has_ended = self._run_until(is_decided, self.options.timeout_s)
        if self.is_refuted:
            night.refuted_at = self.scheduler.now
        if has_ended and not self.is_refuted:
            night.update_channels(driver.agent.get_result() for driver in self.cluster.agents.values())
        self._figures |= night.build_figures()
        self._first_retuned_count = sum(
            driver.agent.counters["retuned_cell_count"] for driver in self.cluster.agents.values()
        )
        return has_ended

    def solve(self, is_cold: bool = True) -> bool:
        """The first call is the first night."""
        if self.first_night is None:
            return self.run_first_night()
        self.phase = "cold solve" if is_cold else "nightly run"
        started_at = self.scheduler.now
        epoch = self.get_epoch() + 1
        self.cluster.leader.request_solve(is_cold)
        if is_cold:
            for driver in self.cluster.agents.values():
                self._wait_for_agent(
                    driver, partial(lambda agent: agent.applied_epoch >= epoch, driver.agent)
                )
            is_decided = self._run_until_answered(self.options.timeout_s)
        else:
            is_decided = self.scheduler.run_until(
                started_at + self.options.timeout_s, lambda: self.get_epoch() >= epoch
            )
        duration_s = round(self.scheduler.now - started_at, 3)
        self._figures["solve_s" if is_cold else "nightly_s"] = duration_s if is_decided else None
        return is_decided

    def apply_changes(self, changes: Sequence[Change]) -> bool:
        self.phase = "changes"
        self._waiting_count += len(changes)
        for change in changes:
            self.scheduler.call_later(change.at_s, self._submit_change, change)
        return self._run_until_answered(changes[-1].at_s + self.options.timeout_s)

    def submit_change(self, change: Change) -> None:
        """Submit `change` now, whatever its `at_s`."""
        self._waiting_count += 1
        self._submit_change(change)

    def wait_for_verdicts(self) -> bool:
        """After a contradiction, wait until every first revision has its own verdict."""
        self.phase, night = "joins", self.first_night
        assert night is not None
        return self._run_until(lambda: night.is_complete, self.options.timeout_s)

    def read_results(self) -> bool:
        if self.is_refuted and self.submitted_changes and not self.wait_for_verdicts():
            return False
        self.phase = "reading"
        drivers = self.cluster.agents.values()
        self._waiting_count += len(drivers)
        for driver in drivers:
            driver.establish_read_index(self._count_answer)
        if not self._run_until_answered(self.options.timeout_s):
            return False
        self.results = [driver.agent.get_result() for driver in drivers]
        if self.is_refuted and (self.results[0].refuted_count or not self.submitted_changes):
            self.results = build_refuted_results(self.results, max(self.get_epoch(), 1))
        return True

    def get_epoch(self) -> int:
        return self.cluster.leader.leader.epoch

    def build_report(self) -> dict[str, Any]:
        drivers = list(self.cluster.agents.values())
        leader = self.cluster.leader
        counters: Counter[str] = Counter()
        for driver in drivers:
            counters.update(driver.agent.counters)
        message_count = sum(driver.sent_count for driver in drivers)
        agent_cpu_s = sum(driver.cpu_s for driver in drivers)
        statuses = {result.status for result in self.results}
        status = next((s for s in ("unsatisfiable", "incomplete", "solved") if s in statuses), "undecided")
        return {
            "status": status,
            "operator_count": len(drivers),
            "epoch": self.get_epoch(),
            "simulated_s": self.scheduler.now,
            **self._figures,
            "change_latency_s": summarize_latencies([change.latency_s for change in self.covered_changes]),
            "retuned_cells": counters["retuned_cell_count"] - self._first_retuned_count,
            "message_count": message_count,
            "message_bytes": sum(driver.sent_byte_count for driver in drivers),
            "control_message_count": leader.sent_count + sum(d.control_message_count for d in drivers),
            "nogood_count": counters["nogood_count"],
            "messages_per_agent": round(message_count / len(drivers), 2),
            "cpu_ms_per_agent": round(1000 * agent_cpu_s / len(drivers), 3),
            "busiest_agent": _describe_agent(max(drivers, key=lambda driver: driver.cpu_s)),
            "leader_cpu_s": round(leader.cpu_s, 2),
            "agent_cpu_s": round(agent_cpu_s, 2),
            "cpu_s": round(process_time() - self._started_cpu_s, 2),
            "peak_rss_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024,
            "agent_counters": dict(sorted(counters.items())),
            "leader_counters": dict(sorted(leader.leader.counters.items())),
        }

    def _submit_change(self, change: Change) -> None:
        self.submitted_changes.append(change)
        driver = self.cluster.agents[change.operator]
        document = self.documents[change.operator] = apply_patch(
            self.documents[change.operator], change.patch
        )
        uncovered = self._uncovered.setdefault(change.operator, deque())
        if not uncovered:
            driver.call_after_steps(partial(self._record_covered_changes, driver, [0]))
        uncovered.append((driver.save_document(document), self.scheduler.now))

    def _record_covered_changes(self, driver: AgentDriver, last_seen_epoch: list[int]) -> bool:
        epoch = driver.agent.applied_epoch
        if epoch == last_seen_epoch[0]:
            return False
        last_seen_epoch[0] = epoch
        covered_revision = driver.agent.get_result(epoch).revision
        uncovered = self._uncovered[driver.operator]
        while uncovered and uncovered[0][0] <= covered_revision:
            _, submitted_at = uncovered.popleft()
            latency_s = self.scheduler.now - submitted_at
            self.covered_changes.append(CoveredChange(driver.operator, submitted_at, latency_s))
            self._count_answer()
        return not uncovered

    def _wait_for_agent(self, driver: AgentDriver, is_answered: Callable[[], bool]) -> None:
        def check_agent() -> bool:
            if not is_answered():
                return False
            self._count_answer()
            return True

        self._waiting_count += 1
        driver.call_after_steps(check_agent)

    def _count_answer(self) -> None:
        self._waiting_count -= 1

    def _run_until_answered(self, timeout_s: float) -> bool:
        return self._run_until(lambda: not self._waiting_count, timeout_s)

    def _run_until(self, is_done: Callable[[], bool], timeout_s: float) -> bool:
        scheduler, cpu_limit_s = self.scheduler, self.options.cpu_limit_s
        deadline = scheduler.now + timeout_s
        while scheduler.now < deadline:
            if scheduler.run_until(scheduler.now + _PROGRESS_INTERVAL_S, is_done):
                return True
            if not gc.isenabled() and gc.get_count()[0] > _COLLECTION_THRESHOLD:
                gc.collect()
                gc.freeze()
            if self._on_progress is not None:
                self._on_progress(self)
            if cpu_limit_s is not None and process_time() - self._started_cpu_s > cpu_limit_s:
                break
        return False


def simulate_scenario(
    documents: Sequence[Document],
    changes: Sequence[Change] = (),
    options: ScenarioOptions | None = None,
    has_nightly_run: bool = False,
    on_progress: Callable[[ScenarioRun], None] | None = None,
) -> ScenarioOutcome:
    """Run the first night, apply `changes`, optionally run a nightly solve, and read every agent."""
    # A collection over all agents' objects takes seconds, which would be charged to whichever agent ran.
    was_collecting = gc.isenabled()
    gc.disable()
    try:
        run = ScenarioRun(documents, options or ScenarioOptions(), on_progress)
        is_decided = run.start_agents() and run.solve()
        if is_decided and changes:
            is_decided = run.apply_changes(changes)
        if is_decided and has_nightly_run:
            is_decided = run.solve(is_cold=False)
        if is_decided:
            run.read_results()
        return ScenarioOutcome(run.results, list(run.documents.values()), run.build_report())
    finally:
        gc.unfreeze()
        if was_collecting:
            gc.enable()


def summarize_latencies(latencies_s: list[float]) -> dict[str, float | None]:
    ordered = sorted(latencies_s)
    return {
        name: round(ordered[ceil(quantile * len(ordered)) - 1], 3) if ordered else None
        for name, quantile in (("p50", 0.5), ("p99", 0.99), ("max", 1.0))
    }


def _describe_agent(driver: AgentDriver) -> dict[str, Any]:
    return {
        "operator": driver.operator,
        "cpu_s": round(driver.cpu_s, 3),
        "step_count": driver.step_count,
        "received_count": driver.received_count,
        "sent_count": driver.sent_count,
        "nogood_count": driver.agent.counters.get("nogood_count", 0),
    }
