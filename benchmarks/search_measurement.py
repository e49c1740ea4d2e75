"""Measures one search in the simulator, with each agent's CPU time added to simulated time."""

import gc
from collections import Counter
from collections.abc import Sequence
from time import process_time
from typing import Any

import click
import msgspec

from chanmesh.checkers.verify import verify_results
from chanmesh.cli.simulate import parse_search_options
from chanmesh.core.io import AgentOutput
from chanmesh.core.leader.status import LeaderStatus
from chanmesh.core.options import AgentOptions
from chanmesh.errors import ChanmeshError
from chanmesh.model.document import Document
from chanmesh.search.abt.nogood_rows import decode_nogood_row
from chanmesh.search.derivation import LOG_PREFIX, decode_derivation
from chanmesh.search.options import SearchOptions
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.cluster import Timing
from chanmesh.testing.simulator.observer import Observer
from chanmesh.testing.simulator.scenario import ScenarioOptions, ScenarioRun

TIMEOUT_S = 600.0
AUDIT_CPU_LIMIT_S = 60.0

add_search_option = click.option(
    "--search-option", "assignments", multiple=True, metavar="NAME=VALUE", help="Override one search option."
)


class SearchObserver(Observer):
    def __init__(self) -> None:
        self.step_times_s: list[float] = []
        self.stored_counts: Counter[str] = Counter()
        """The nogoods that each agent holds now."""
        self.max_stored_count = 0
        self.log_byte_counts: Counter[str] = Counter()
        self.is_local_refutation = False
        """Whether an operator derived the empty nogood from its own document alone."""
        self._cpu_s: dict[str, float] = {}

    def on_agent_step(self, driver: AgentDriver, output: AgentOutput) -> None:
        operator = driver.operator
        self.step_times_s.append(driver.cpu_s - self._cpu_s.get(operator, 0.0))
        self._cpu_s[operator] = driver.cpu_s
        for key, row in output.writes.items():
            if "/state/nogood/" in key:
                rows = (row, driver.store.get(key))
                new_count, old_count = (len(decode_nogood_row(each)) if each else 0 for each in rows)
                self.stored_counts[operator] += new_count - old_count
            elif row is not None and f"/{LOG_PREFIX}" in key:
                self.log_byte_counts[operator] += len(row)
                derivation = decode_derivation(row)
                self.is_local_refutation |= derivation.nogood.is_empty and not derivation.premises
        self.max_stored_count = max(self.max_stored_count, self.stored_counts[operator])


class SearchMeasurement:
    """Starts the agents. Use one in a process of its own, because it turns the garbage collector off."""

    def __init__(
        self, documents: Sequence[Document], seed: int, assignments: tuple[str, ...], cpu_limit_s: float
    ) -> None:
        # A collection would scan all agents, and be charged to the one that happens to be stepping.
        gc.disable()
        options = ScenarioOptions(
            seed=seed,
            agent_options=AgentOptions(search=parse_search_options(SearchOptions(), assignments)),
            timing=Timing(step_s=0.0049, charges_cpu=True),
            timeout_s=TIMEOUT_S,
            cpu_limit_s=cpu_limit_s,
        )
        self._documents = documents
        self.observer = SearchObserver()
        self.run = ScenarioRun(documents, options, observer=self.observer)
        if not self.run.start_agents():
            raise ChanmeshError(f"the agents did not start within {cpu_limit_s} CPU seconds")
        self.start_interval()

    def start_interval(self) -> None:
        """`build_report` covers what happens after the last call."""
        self._started_at, self._started_cpu_s = self.run.scheduler.now, process_time()
        self._counters = self._sum_counters()
        self.observer.step_times_s.clear()

    def _sum_counters(self) -> Counter[str]:
        counters: Counter[str] = Counter()
        for driver in self.run.cluster.agents.values():
            counters.update(driver.agent.counters)
        return counters

    def get_counters(self) -> Counter[str]:
        """Return the sums over all agents since `start_interval`."""
        return self._sum_counters() - self._counters

    def _get_status(self) -> LeaderStatus:
        leader = self.run.cluster.leader
        return leader.leader.get_status(leader.read_clock())

    def build_report(self, is_decided: bool) -> dict[str, Any]:
        """Return the interval's figures. A solution is verified and a refutation is audited."""
        observer, counters = self.observer, self.get_counters()
        step_times_s = sorted(observer.step_times_s)
        report = {
            "verdict": self._get_status().verdict if is_decided else "undecided",
            "simulated_s": round(self.run.scheduler.now - self._started_at, 1),
            "cpu_s": round(process_time() - self._started_cpu_s, 1),
            **{
                name: counters[name] for name in ("nogood_count", "message_count", "move_count", "join_count")
            },
            "p99_step_ms": round(1000 * step_times_s[len(step_times_s) * 99 // 100], 1),
            "max_step_ms": round(1000 * step_times_s[-1]),
            "max_stored_nogood_count": observer.max_stored_count,
            "max_log_mib": round(max(observer.log_byte_counts.values(), default=0) / 2**20, 1),
        }
        if report["verdict"] == "unsatisfiable":
            report |= {"is_local_refutation": observer.is_local_refutation, **self._wait_for_audit()}
        elif is_decided:
            self._verify_solution()
        return report

    def _wait_for_audit(self) -> dict[str, Any]:
        scheduler, started_at = self.run.scheduler, self.run.scheduler.now
        cpu_deadline_s = process_time() + AUDIT_CPU_LIMIT_S
        while (audit := self._get_status().audit) is not None and audit.state == "running":
            if process_time() > cpu_deadline_s or scheduler.now > started_at + TIMEOUT_S:
                break
            scheduler.run_until(scheduler.now + 0.25)
        if audit is None or audit.state == "failed":
            raise ChanmeshError(f"the audit of the refutation is {audit}")
        return {"audit": audit.state, "audit_s": round(scheduler.now - started_at, 1)}

    def _verify_solution(self) -> None:
        if not self.run.read_results():
            raise ChanmeshError("the results of a solved epoch could not be read")
        inputs = (self._documents, self.run.results, self.run.submitted_changes)
        violations = verify_results(*map(msgspec.to_builtins, inputs)).violations
        if violations:
            raise ChanmeshError(f"the solution is invalid: {violations[0]}")
