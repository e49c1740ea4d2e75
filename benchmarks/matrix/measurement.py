"""Times one case on a started cluster, and verifies its answers."""

import asyncio
import contextlib
import secrets
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Sequence

from benchmarks.matrix.inputs import Inputs, is_region_cell
from benchmarks.session import Session
from chanmesh.errors import ChanmeshError
from chanmesh.model.result import Result
from chanmesh.testing.launcher.driver import ChangeOutcome, ClusterDriver
from chanmesh.testing.launcher.polling import retry_request
from chanmesh.testing.launcher.report import Report, get_verdict, sum_counters, summarize_distribution
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.network import Workload

PROGRESS_INTERVAL_S = 30.0
PROBE_TIMEOUT_S = 20.0
UNFINISHED_READ_TIMEOUT_S = 60.0
SETUP_TIMEOUT_S = 120.0
"""The least timeout of the solve from valid channels that precedes the changes."""
MIN_ORDINARY_S = 10.0
"""Ordinary additions continue for at least this long, and until every hard change is decided."""
CONFIRMATION_TIMEOUT_S = 2.0
"""For CaDiCaL on a refutation whose verdict is already known from its construction or its source."""


class WrongAnswerError(ChanmeshError):
    pass


class ChangeLog:
    """Submits changes in open loop, and keeps what was saved and decided if it is cancelled."""

    def __init__(self, driver: ClusterDriver) -> None:
        self._driver = driver
        self._locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self.started_at = time.monotonic()
        self.submitted: list[Change] = []
        """In the order of each operator's revisions."""
        self.outcomes: dict[int, ChangeOutcome] = {}
        """By `id` of the change."""

    async def apply_stream(self, changes: Sequence[Change], is_due: Callable[[Change], bool]) -> None:
        async with asyncio.TaskGroup() as group:
            for change in changes:
                await asyncio.sleep(max(self.started_at + change.at_s - time.monotonic(), 0))
                if not is_due(change):
                    break
                self.submitted.append(change)
                group.create_task(self._apply_change(change))

    def list_latencies(self, changes: Sequence[Change]) -> list[float]:
        """A submitted change without an answer counts with its age."""
        elapsed_s, submitted = time.monotonic() - self.started_at, set(map(id, self.submitted))
        return [
            self.outcomes[id(each)].latency_s if id(each) in self.outcomes else elapsed_s - each.at_s
            for each in changes
            if id(each) in submitted
        ]

    async def _apply_change(self, change: Change) -> None:
        client, key = self._driver.get_agent_client(change.operator), secrets.token_hex(16)
        async with self._locks[change.operator]:
            revision = await retry_request(
                lambda: client.patch_document(change.patch, idempotency_key=key, force=True)
            )
        result = await client.wait_for_assignment(revision=revision)
        latency_s = time.monotonic() - self.started_at - change.at_s
        self.outcomes[id(change)] = ChangeOutcome(change, revision, result, latency_s)


class Measurement:
    """Fills `record`, so that a run which fails or times out keeps the figures that it reached."""

    def __init__(
        self, driver: ClusterDriver, inputs: Inputs, record: Report, print_progress: Callable[[str], None]
    ) -> None:
        self._driver = driver
        self._inputs = inputs
        self._record = record
        self._print_progress = print_progress
        self._session = Session(driver, Workload(inputs.documents, {}), record["seed"])

    async def measure_case(self, timeout_s: float) -> None:
        inputs, record, results = self._inputs, self._record, None
        async with self._measure_phase(max(timeout_s, SETUP_TIMEOUT_S) if inputs.changes else timeout_s):
            outcome = await self._driver.solve("cold")
            results, record["time_s"] = outcome.results, round(outcome.duration_s, 2)
        if results is None:
            record["progress"] = f"first solve: {record['progress']}"
            return
        self._verify_results(results, "solved" if inputs.changes else inputs.verdict)
        previous = {
            document.operator: {name: cell.current for name, cell in document.cells.items()}
            for document in inputs.documents
        }
        if inputs.changes:
            record["first_solve_s"] = record.pop("time_s")
            previous = {result.operator: result.channels for result in results}
            if (results := await self._measure_changes(timeout_s)) is None:
                return
        record["outcome"] = inputs.verdict
        if inputs.verdict == "solved":
            # Ordinary additions retune rural cells too.
            record["retuned_count"] = sum(
                previous[result.operator].get(cell) not in (None, channel)
                for result in results
                for cell, channel in result.channels.items()
                if not inputs.ordinary_changes or is_region_cell(cell)
            )

    async def _measure_changes(self, timeout_s: float) -> list[Result] | None:
        """Return the answers for the last epoch, or None if a change has no verdict."""
        inputs, record = self._inputs, self._record
        async with self._measure_phase(inputs.changes[-1].at_s + timeout_s):
            log = ChangeLog(self._driver)
            try:
                async with asyncio.TaskGroup() as group:
                    hard = group.create_task(log.apply_stream(inputs.changes, lambda _: True))
                    await log.apply_stream(
                        inputs.ordinary_changes, lambda each: each.at_s < MIN_ORDINARY_S or not hard.done()
                    )
            finally:
                self._record_latencies(log)
        outcomes = list(log.outcomes.values())
        self._session.record_changes(log.submitted)
        refuted = inputs.changes[-1] if inputs.verdict == "unsatisfiable" else None
        for each in outcomes:
            if (each.result.status == "unsatisfiable") != (each.change is refuted):
                raise WrongAnswerError(f"{each.change.operator}: a change got status {each.result.status!r}")
        if undecided_count := len(log.submitted) - len(outcomes):
            record["progress"] = (
                f"{record['decided_count']} of {len(inputs.changes)} hard changes decided, "
                f"{undecided_count} changes open; {record['progress']}"
            )
            await self._verify_unfinished_run(outcomes)
            return None
        with self._report_violations():
            await self._session.verify_outcomes(outcomes)
        results = await self._driver.read_results()
        self._verify_results(results, "partial" if refuted else "solved")
        return results

    async def _verify_unfinished_run(self, outcomes: Sequence[ChangeOutcome]) -> None:
        """The run is a miss in any case, and agents that are still searching can take minutes to be read."""
        try:
            async with asyncio.timeout(UNFINISHED_READ_TIMEOUT_S):
                with self._report_violations():
                    epoch = (await self._driver.get_leader_status()).epoch
                    await self._session.verify_epoch(epoch, CONFIRMATION_TIMEOUT_S)
                    await self._session.verify_outcomes(outcomes)
        except TimeoutError:
            self._record["progress"] += f"; not verified within {UNFINISHED_READ_TIMEOUT_S:g} s"

    def _record_latencies(self, log: ChangeLog) -> None:
        changes, ordinary = self._inputs.changes, log.list_latencies(self._inputs.ordinary_changes)
        latencies_s = log.list_latencies(changes)
        ends_s = [each.at_s + latency_s for each, latency_s in zip(changes, latencies_s, strict=False)]
        self._record |= {
            "time_s": round(max(latencies_s, default=0), 2),
            "median_s": summarize_distribution(latencies_s)["p50"],
            "all_decided_s": round(max(ends_s, default=0) - changes[0].at_s, 2),
            "change_count": len(changes),
            "decided_count": sum(id(change) in log.outcomes for change in changes),
        }
        if ordinary:
            self._record["ordinary_count"] = len(ordinary)
            self._record["ordinary_p99_s"] = summarize_distribution(ordinary)["p99"]

    def _verify_results(self, results: Sequence[Result], expected_verdict: str) -> None:
        # A cold solve of a contradictory network may put the revisions outside the contradiction in force.
        allowed = {expected_verdict, "partial"} if expected_verdict == "unsatisfiable" else {expected_verdict}
        if (verdict := get_verdict(results)[0]) not in allowed:
            raise WrongAnswerError(f"the verdict is {verdict!r}; expected {expected_verdict!r}")
        with self._report_violations():
            self._session.verify_results(results, confirmation_timeout_s=CONFIRMATION_TIMEOUT_S)

    @contextlib.contextmanager
    def _report_violations(self):
        try:
            yield
        except ChanmeshError as error:
            if type(error) is not ChanmeshError:
                raise
            raise WrongAnswerError(str(error)) from error

    @contextlib.asynccontextmanager
    async def _measure_phase(self, timeout_s: float) -> AsyncIterator[None]:
        """Record the block's CPU time and counters. After `timeout_s`, cancel it and record its progress."""
        initial_totals, started_at = await self._read_totals(), time.monotonic()

        async def describe_progress() -> str:
            try:
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    totals = await self._read_totals() - initial_totals
                    self._record["cpu_s"] = round(totals.pop("cpu_s", 0), 1)
                    self._record["counters"] = dict(sorted(totals.items()))
                    status = await self._driver.get_leader_status()
            except TimeoutError:
                return f"no status or metrics within {PROBE_TIMEOUT_S:g} s"
            return (
                f"epoch {status.epoch}, {len(status.attempts)} attempts, "
                f"{sum(each.voter_count for each in status.attempts)} votes, "
                f"{sum(each.searching_count for each in status.attempts)} agents searching, "
                f"{totals['nogood_count']} nogoods, {totals['message_count']} messages, "
                f"{self._record['cpu_s']:.0f} CPU s"
            )

        async def print_periodically() -> None:
            while True:
                await asyncio.sleep(PROGRESS_INTERVAL_S)
                self._print_progress(f"{time.monotonic() - started_at:.0f} s: {await describe_progress()}")

        printing = asyncio.create_task(print_periodically())
        try:
            async with asyncio.timeout(timeout_s):
                yield
        except TimeoutError:
            self._record |= {"outcome": "timeout", "progress": await describe_progress()}
        else:
            await describe_progress()
        finally:
            printing.cancel()

    async def _read_totals(self) -> Counter[str]:
        metrics = await self._driver.read_metrics()
        cpu_s = sum(samples.get("process_cpu_seconds_total", 0) for samples in metrics.values())
        return sum_counters(metrics) + Counter(cpu_s=cpu_s)
