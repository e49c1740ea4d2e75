"""A running cluster with its generated workload. Each measurement ends by verifying every agent's answer."""

import asyncio
import contextlib
import gc
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from itertools import islice
from pathlib import Path
from random import Random
from typing import Any, Literal, NamedTuple

import msgspec

from chanmesh.checkers.verify import verify_results
from chanmesh.errors import ChanmeshError
from chanmesh.model.parsing import apply_patch
from chanmesh.model.result import Result
from chanmesh.testing.launcher.driver import ChangeOutcome, ClusterDriver
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.report import Report, sum_counters, summarize_distribution
from chanmesh.testing.workloads.central import solve_centrally
from chanmesh.testing.workloads.changes import ChangeStream
from chanmesh.testing.workloads.contradictions import generate_contradiction_changes
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.generate import generate_workload
from chanmesh.testing.workloads.network import Workload

CHANGE_RATE = 10.0
OFFLINE_FRACTION = 0.01


class Session:
    def __init__(self, driver: ClusterDriver, workload: Workload, seed: int) -> None:
        self.driver = driver
        self.workload = workload
        self.seed = seed
        self.stream = ChangeStream(workload, Random(seed))
        self.documents = {document.operator: document for document in workload.documents}
        self.changes: list[Change] = []
        self._plain_documents = msgspec.to_builtins(workload.documents)
        # A full collection would traverse the documents, and its pause would count as latency.
        gc.freeze()

    def generate_changes(self, change_count: int, is_mixed: bool = False) -> list[Change]:
        """Continue the Zipf-skewed stream with cell additions, or with additions and tightenings."""
        weights: dict[Any, int] = {self.stream.add_cell: 1, self.stream.tighten: int(is_mixed)}
        changes = list(islice(self.stream.generate_poisson(weights, CHANGE_RATE), change_count))
        return [Change(change.at_s - changes[0].at_s, change.operator, change.patch) for change in changes]

    async def apply_changes(self, changes: Sequence[Change]) -> list[ChangeOutcome]:
        outcomes = await self.driver.apply_changes(changes)
        self.changes += changes
        for change in changes:
            self.documents[change.operator] = apply_patch(self.documents[change.operator], change.patch)
        return outcomes

    async def verify_solution(self, results: Sequence[Result] | None = None) -> list[Result]:
        """Raise unless `results`, by default the latest epoch's, solve the latest documents."""
        results = await self.driver.read_results() if results is None else results
        if statuses := {result.status for result in results} - {"solved"}:
            raise ChanmeshError(f"expected the status 'solved', got {sorted(statuses)}")
        plain_results, plain_changes = msgspec.to_builtins(results), msgspec.to_builtins(self.changes)
        verification = verify_results(self._plain_documents, plain_results, plain_changes)
        if verification.outcome != "accepted":
            raise ChanmeshError(f"the result is {verification.outcome}: {verification.violations[:5]}")
        return list(results)

    async def measure_solve(self, kind: Literal["cold", "nightly"]) -> Report:
        before = await self.driver.read_metrics()
        outcome = await self.driver.solve(kind)
        after = await self.driver.read_metrics()
        await self.verify_solution(outcome.results)
        counters = sum_counters(after) - sum_counters(before)
        cpu_s = {
            name: samples.get("process_cpu_seconds_total", 0)
            - before[name].get("process_cpu_seconds_total", 0)
            for name, samples in after.items()
        }
        return {
            "started_at": round(time.time() - time.monotonic() + outcome.started_at, 3),
            "solve_s": round(outcome.duration_s, 3),
            "report_latency_s": summarize_distribution(outcome.latencies_s),
            "agent_cpu_s": round(sum(cpu_s.values()), 2),
            "process_cpu_s": summarize_distribution(cpu_s.values()),
            "counters": dict(sorted(counters.items())),
        }

    async def measure_changes(self, changes: Sequence[Change]) -> Report:
        """The last epoch is verified in full, and each change's answer for its status."""
        before = sum_counters(await self.driver.read_metrics())
        outcomes = await self.apply_changes(changes)
        counters = sum_counters(await self.driver.read_metrics()) - before
        await self.verify_solution()
        return summarize_changes(outcomes) | {"counters": dict(sorted(counters.items()))}

    async def measure_refutation(self, kind: str, span: int = 10) -> Report:
        """Add a contradiction among `span` operators, time its refutation, and time its retraction."""
        *preparation, trigger, retraction = generate_contradiction_changes(
            self.workload, kind, self.seed, span
        )
        await self.apply_changes(preparation)
        (refuted,) = await self.apply_changes([Change(0, trigger.operator, trigger.patch)])
        statuses = Counter(result.status for result in await self.driver.read_results())
        # If the participants' documents alone are unsatisfiable, so is the network.
        participants = {change.operator for change in (*preparation, trigger)}
        expected = solve_centrally(self.documents[operator] for operator in participants).status
        if {expected, refuted.result.status, *statuses} != {"unsatisfiable"}:
            raise ChanmeshError(f"the central verdict is {expected!r} and the agents report {dict(statuses)}")
        (restored,) = await self.apply_changes([Change(0, retraction.operator, retraction.patch)])
        await self.verify_solution()
        return {
            "kind": kind,
            "span": span,
            "refutation_s": round(refuted.latency_s, 3),
            "retraction_s": round(restored.latency_s, 3),
        }


def summarize_changes(outcomes: Sequence[ChangeOutcome]) -> Report:
    if statuses := {outcome.result.status for outcome in outcomes} - {"solved"}:
        raise ChanmeshError(f"a satisfiable change got the status {sorted(statuses)}")
    return {
        "change_count": len(outcomes),
        "epoch_count": len({outcome.result.epoch for outcome in outcomes}),
        "latency_s": summarize_distribution(outcome.latency_s for outcome in outcomes),
        "all_decided_s": round(max(outcome.change.at_s + outcome.latency_s for outcome in outcomes), 3),
        "samples": " ".join(f"{outcome.change.at_s:.2f},{outcome.latency_s:.3f}" for outcome in outcomes),
    }


class LocalSession(NamedTuple):
    session: Session
    cluster: LocalCluster
    startup_s: float
    hub_process: str
    """Hosts only the operator with the most neighbours."""
    offline_process: str
    """Hosts only a random 1% of the operators."""


@contextlib.asynccontextmanager
async def open_local_session(
    kind: str, operator_count: int, seed: int, options: ClusterOptions, timeout_s: float
) -> AsyncIterator[LocalSession]:
    workload = generate_workload(kind, operator_count, seed)
    hub, *others = (document.operator for document in workload.rank_operators())
    offline = Random(seed).sample(others, max(round(operator_count * OFFLINE_FRACTION), 1))
    with tempfile.TemporaryDirectory(prefix="chanmesh-benchmark-") as directory:
        launched_at = time.monotonic()
        cluster = LocalCluster(
            workload.documents, Path(directory), options, dedicated_groups=[[hub], offline]
        )
        async with asyncio.timeout(timeout_s), cluster:
            startup_s = round(time.monotonic() - launched_at, 2)
            names = (cluster.get_operator_process(operator).name for operator in (hub, offline[0]))
            yield LocalSession(Session(cluster.driver, workload, seed), cluster, startup_s, *names)
