"""Drives a running cluster, on one machine or many, through its public HTTP APIs alone."""

import asyncio
import contextlib
import re
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import cached_property
from math import inf
from typing import Literal, Self, TypeVar

import aiohttp
from msgspec import Struct, to_builtins

from chanmesh.client import AgentClient
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.core.leader.status import EpochSummary, LeaderStatus
from chanmesh.errors import ChanmeshError, EpochUnavailableError
from chanmesh.model.document import Document
from chanmesh.model.result import Result
from chanmesh.net.descriptors import get_open_file_limit
from chanmesh.testing.first_night import FirstNight
from chanmesh.testing.launcher.layout import ProcessSpec
from chanmesh.testing.launcher.manifests import Access
from chanmesh.testing.launcher.polling import (
    RETRY_INTERVAL_S,
    TRANSIENT_ERRORS,
    Answer,
    Poll,
    create_session,
    join_tasks,
    poll_agents,
    retry_request,
    save_first_revision,
)
from chanmesh.testing.launcher.progress import ProgressCallback, ignore_progress
from chanmesh.testing.launcher.submitting import Submission, submit_changes
from chanmesh.testing.workloads.files import Change

T = TypeVar("T")
Item = TypeVar("Item")

STATUS_INTERVAL_S = 0.5
OPERATOR_DELAY_S = 0.000_02
"""Each operator adds this to the interval between two statuses in a first night."""
PROBE_TIMEOUT_S = 10.0
MAX_CONCURRENT_REQUESTS = 1000
BARRIER_PROCESS_COUNT = 100
_UNLABELLED_SAMPLE = re.compile(r"^(\w+) (\S+)$", re.MULTILINE)
"""prometheus_client's parser takes milliseconds per response, which is too slow for 20,000 processes."""


class SolveOutcome(Struct, frozen=True):
    results: list[Result]
    """Each polled agent's answer for the solve's epoch."""
    latencies_s: list[float]
    """The time from the start until each answer or, in a contradictory scenario, until that was known."""
    started_at: float
    """`time.monotonic()` at the solve request, or at the first save."""

    @property
    def duration_s(self) -> float:
        return max(self.latencies_s)


class ChangeOutcome(Struct, frozen=True):
    change: Change
    revision: int
    result: Result
    """The owner's first answer that commits or refutes `revision` or a later one."""
    latency_s: float
    """The time from the change's scheduled submission until `result`."""


class ClusterDriver:
    """Methods wait through crashes and partitions without limit: wrap them in `asyncio.timeout`."""

    def __init__(
        self,
        access: Access,
        on_progress: ProgressCallback = ignore_progress,
        documents: Sequence[Document] = (),
    ) -> None:
        """The first `solve` saves `documents`."""
        self.access = access
        self.unsaved_documents = documents
        self.first_night: FirstNight | None = None
        """Follows the agents' answers from the first save on."""
        self.agent_processes = [process for process in access.processes if process.role == "agent"]
        self.coordinators = [process for process in access.processes if process.role == "coordinator"]
        self.urls = {
            operator: f"http://{process.api_address}"
            for process in self.agent_processes
            for operator in process.operators
        }
        self._on_progress = on_progress
        self._coordinator_index = 0
        self._cooperative_clients: dict[int, CooperativeClient] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    @cached_property
    def session(self) -> aiohttp.ClientSession:
        """Keeps connections open unless one for each process could exhaust the open-file limit."""
        return create_session(is_keeping_alive=len(self.agent_processes) < get_open_file_limit() // 2)

    async def close(self) -> None:
        while self._cooperative_clients:
            await self._cooperative_clients.popitem()[1].close()
        if "session" in vars(self):
            await self.session.close()
            del self.session

    def get_agent_client(self, operator: str) -> AgentClient:
        return AgentClient(self.urls[operator], operator, self.access.operator_tokens[operator], self.session)

    def get_cooperative_client(self, index: int = 0) -> CooperativeClient:
        """Return the client of one replica. The driver closes it."""
        if index not in self._cooperative_clients:
            url = f"http://{self.coordinators[index].api_address}"
            self._cooperative_clients[index] = CooperativeClient(url, self.access.cooperative_token)
        return self._cooperative_clients[index]

    async def get_leader_status(self, lists_changes: bool = True) -> LeaderStatus:
        return (await self._find_leader(lists_changes))[1]

    async def find_leader(self) -> str:
        """Return the name of the coordinator process that leads."""
        return self.coordinators[(await self._find_leader())[0]].name

    async def check_health(self, process: ProcessSpec) -> bool:
        """Return whether the process answers, and all its agents have a session with the leader."""
        try:
            async with (
                asyncio.timeout(PROBE_TIMEOUT_S),
                self.session.get(f"http://{process.api_address}/healthz") as response,
            ):
                await response.read()
                return response.status == 200
        except TRANSIENT_ERRORS:
            return False

    async def wait_until_ready(self, processes: Sequence[ProcessSpec] | None = None) -> None:
        async def wait_for_process(process: ProcessSpec) -> None:
            while not await self.check_health(process):
                await asyncio.sleep(RETRY_INTERVAL_S)

        await self.map_concurrently(wait_for_process, processes or self.agent_processes, "Starting processes")

    async def load_documents(self, documents: Sequence[Document]) -> None:
        """Save each document as revision 1, unless its agent already has one."""

        async def load_document(document: Document) -> None:
            await save_first_revision(self.get_agent_client(document.operator), document)

        # Sorting by name interleaves the processes, which then work in parallel.
        documents = sorted(documents, key=lambda document: document.operator)
        await self.map_concurrently(load_document, documents, "Saving documents")

    async def wait_for_connections(self) -> None:
        """Wait until every process has a connection to each process that hosts a neighbour."""
        remaining = self.agent_processes
        while remaining:
            metrics = await self.read_metrics(remaining)
            remaining = [
                process
                for process in remaining
                if metrics[process.name]["chanmesh_host_unconnected_neighbour_hosts"]
            ]
            process_count = len(self.agent_processes)
            self._on_progress("Connecting neighbours", process_count - len(remaining), process_count)
            await asyncio.sleep(RETRY_INTERVAL_S if remaining else 0)

    async def run_first_night(
        self, on_start: Callable[[], object] | None = None, quiet_s: float = 0.0
    ) -> SolveOutcome:
        """Save every first revision, and time each agent's verdict from the first save.

        Every agent is long-polled beforehand. Once the scenario is known to be contradictory, the wait for
        the agents' own verdicts ends when none has arrived for `quiet_s`.
        """
        documents, self.unsaved_documents = self.unsaved_documents, ()
        night, tokens = FirstNight(documents), self.access.operator_tokens
        # Sorting by name interleaves the processes, which then work in parallel.
        ordered = sorted(documents, key=lambda each: each.operator)
        polls = [
            Poll(self.urls[name := each.operator], name, tokens[name], None, to_builtins(each))
            for each in ordered
        ]
        are_polls_sent, may_save, is_complete = asyncio.Event(), asyncio.Event(), asyncio.Event()

        def record_answer(answer: Answer) -> None:
            night.add_answer(answer.result, answer.received_at)
            self._on_progress("Solving: first verdicts", night.finished_count, len(polls))
            if night.is_complete:
                is_complete.set()

        async def wait_for_verdicts() -> None:
            await are_polls_sent.wait()
            await self._drain_reads(set(self.urls))
            self.first_night, night.started_at = night, time.monotonic()
            may_save.set()
            if on_start is not None:
                on_start()
            self._on_progress("Solving: first verdicts", 0, len(polls))
            while not is_complete.is_set():
                interval_s = RETRY_INTERVAL_S + OPERATOR_DELAY_S * len(polls)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(interval_s):
                        await is_complete.wait()
                is_unknown = night.refuted_at == inf and not is_complete.is_set()
                if is_unknown and (await self.get_leader_status(lists_changes=False)).has_contradiction:
                    night.refuted_at = min(night.refuted_at, time.monotonic())
                if time.monotonic() >= max(night.refuted_at, night.answered_at) + quiet_s:
                    return

        polling = asyncio.create_task(poll_agents(polls, are_polls_sent.set, record_answer, may_save))
        waiting = asyncio.create_task(wait_for_verdicts())
        try:
            for task in (await asyncio.wait([polling, waiting], return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        finally:
            polling.cancel()
            waiting.cancel()
            await asyncio.gather(polling, waiting, return_exceptions=True)
        if night.refuted_at < inf:
            results = night.build_refuted_results()
            return SolveOutcome(
                results, [night.refuted_at - night.started_at] * len(results), night.started_at
            )
        results, latencies_s = await self.read_results(), night.compute_latencies()
        night.update_channels(results)
        return SolveOutcome(results, [latencies_s[each.operator] for each in results], night.started_at)

    async def solve(
        self,
        kind: Literal["cold", "nightly"],
        operators: Sequence[str] | None = None,
        on_start: Callable[[], object] | None = None,
    ) -> SolveOutcome:
        """Request a solve, and time each agent's report of it. Without saved documents, run the first night.

        Every agent is long-polled beforehand, so that the time includes no request of the measurement. An
        agent that answers with the epoch of a change is read again, and its time includes that request.
        """
        if self.unsaved_documents:
            return await self.run_first_night(on_start)
        operators = list(self.urls) if operators is None else operators
        epoch = (await self.get_leader_status(lists_changes=False)).epoch
        polls = [Poll(self.urls[name], name, self.access.operator_tokens[name], epoch) for name in operators]
        answers: list[Answer] = []
        are_polls_sent, is_decided = asyncio.Event(), asyncio.Event()
        started_at = 0.0

        def record_answer(answer: Answer) -> None:
            answers.append(answer)
            if len(answers) == len(polls):
                is_decided.set()

        async def request_solve() -> EpochSummary:
            nonlocal started_at
            await are_polls_sent.wait()
            await self._drain_reads(set(operators))
            client = self.get_cooperative_client((await self._find_leader())[0])
            started_at = time.monotonic()
            receipt = await client.request_solve(kind)
            if on_start is not None:
                on_start()
            delay_s = None if self._on_progress is ignore_progress else 0
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(delay_s):
                        await is_decided.wait()
                status = await self.get_leader_status(lists_changes=False)
                if summaries := [item for item in status.history if receipt.is_answered_by(item, kind)]:
                    return summaries[0]
                if status.attempts:
                    vote_count = max(attempt.voter_count for attempt in status.attempts)
                    self._on_progress("Solving: votes", vote_count, len(polls))
                if polling.done():
                    await asyncio.sleep(RETRY_INTERVAL_S)
                await asyncio.wait([polling], timeout=STATUS_INTERVAL_S)

        async def read_solve_epoch(answer: Answer) -> Answer:
            if answer.result.epoch == solve_epoch:
                return answer
            client = self.get_agent_client(answer.result.operator)
            return Answer(
                await retry_request(lambda: client.get_assignment(epoch=solve_epoch)), time.monotonic()
            )

        polling = asyncio.create_task(poll_agents(polls, are_polls_sent.set, record_answer))
        solving = asyncio.create_task(request_solve())
        try:
            for task in (await asyncio.wait([polling, solving], return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
            solve_epoch = (await solving).epoch
            await polling
        finally:
            polling.cancel()
            solving.cancel()
            await asyncio.gather(polling, solving, return_exceptions=True)
        answers = await self.map_concurrently(read_solve_epoch, answers)
        results = [answer.result for answer in answers]
        self._on_progress("Solving: votes", len(polls), len(polls))
        latencies_s = [answer.received_at - started_at for answer in answers]
        return SolveOutcome(results, latencies_s, started_at)

    async def apply_changes(
        self,
        changes: Sequence[Change],
        starts_at: float | None = None,
        outcomes: dict[int, ChangeOutcome] | None = None,
    ) -> list[ChangeOutcome]:
        """Submit each change `at_s` seconds from now, and return once each is committed or refuted.

        The load is open loop: a change waits only for the acknowledgement of its operator's previous one.
        `starts_at`, on the monotonic clock, replaces the current time. `outcomes` gets each one by its index,
        so that they outlast a cancellation.
        """
        outcomes = {} if outcomes is None else outcomes

        def record_outcome(index: int, revision: int, result: Result, latency_s: float) -> None:
            outcomes[index] = ChangeOutcome(changes[index], revision, result, latency_s)
            self._on_progress("Applying changes", len(outcomes), len(changes))

        tokens = self.access.operator_tokens
        submissions = [
            Submission(index, self.urls[each.operator], tokens[each.operator], each)
            for index, each in enumerate(changes)
        ]
        await submit_changes(submissions, self.session, starts_at, record_outcome)
        return [outcomes[index] for index in range(len(changes))]

    async def read_results(self, operators: Sequence[str] | None = None) -> list[Result]:
        """Read the latest epoch from every agent, again if another was decided in the meantime."""
        operators = list(self.urls) if operators is None else operators
        results: dict[str, Result] = {}

        def record_answer(answer: Answer) -> None:
            results[answer.result.operator] = answer.result
            self._on_progress("Reading results", len(results), len(operators))

        while True:
            epoch = max((result.epoch for result in results.values()), default=1)
            stale = [name for name in operators if name not in results or results[name].epoch < epoch]
            if not stale:
                return [results[name] for name in operators]
            polls = [Poll(self.urls[name], name, self.access.operator_tokens[name], None) for name in stale]
            await poll_agents(polls, lambda: None, record_answer)

    async def read_epoch(self, epoch: int, operators: Sequence[str] | None = None) -> list[Result]:
        """Read what was in force in `epoch` from `operators`, by default from every agent.

        An agent whose history lacks `epoch` is omitted.
        """

        async def read_result(operator: str) -> Result | None:
            with contextlib.suppress(EpochUnavailableError):
                return await retry_request(
                    lambda: self.get_agent_client(operator).get_assignment(epoch=epoch)
                )
            return None

        results = await self.map_concurrently(
            read_result, list(self.urls) if operators is None else operators
        )
        return list(filter(None, results))

    async def read_metrics(
        self, processes: Sequence[ProcessSpec] | None = None
    ) -> dict[str, dict[str, float]]:
        """Return the unlabelled Prometheus samples of each agent or coordinator process."""

        async def read_process_metrics(process: ProcessSpec) -> dict[str, float]:
            operators, access = process.operators, self.access
            token = access.operator_tokens[operators[0]] if operators else access.cooperative_token
            url, headers = f"http://{process.api_address}/metrics", {"Authorization": f"Bearer {token}"}
            async with asyncio.timeout(PROBE_TIMEOUT_S), self.session.get(url, headers=headers) as response:
                response.raise_for_status()
                samples = _UNLABELLED_SAMPLE.findall(await response.text())
            return {name: float(value) for name, value in samples}

        processes = processes or self.agent_processes
        metrics = await self.map_concurrently(
            lambda process: retry_request(lambda: read_process_metrics(process)), processes
        )
        return {process.name: samples for process, samples in zip(processes, metrics, strict=True)}

    async def map_concurrently(
        self, operation: Callable[[Item], Awaitable[T]], items: Sequence[Item], phase: str | None = None
    ) -> list[T]:
        """Return `operation` of each item, with a bounded number of requests in flight."""
        values: dict[int, T] = {}
        queue = enumerate(items)

        async def run_worker() -> None:
            for index, item in queue:
                values[index] = await operation(item)
                if phase:
                    self._on_progress(phase, len(values), len(items))

        if phase and items:
            self._on_progress(phase, 0, len(items))
        limit = min(MAX_CONCURRENT_REQUESTS, get_open_file_limit() // 4, 16 * len(self.agent_processes))
        await join_tasks([asyncio.create_task(run_worker()) for _ in range(min(limit, len(items)))])
        return [values[index] for index in range(len(items))]

    async def _drain_reads(self, operators: set[str]) -> None:
        """Read from a sample of processes. Each read queues behind the read indexes of the long polls."""
        stride = len(self.agent_processes) // BARRIER_PROCESS_COUNT + 1
        sample: Iterable[str] = (process.operators[-1] for process in self.agent_processes[::stride])
        clients = [self.get_agent_client(operator) for operator in sample if operator in operators]
        for _ in range(2):
            await self.map_concurrently(lambda client: retry_request(client.get_assignment), clients)

    async def _find_leader(self, lists_changes: bool = False) -> tuple[int, LeaderStatus]:
        while True:
            index = self._coordinator_index
            with contextlib.suppress(ChanmeshError, TimeoutError):
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    status = await self.get_cooperative_client(index).get_status(lists_changes)
                addresses = [process.address for process in self.coordinators]
                if status.leader in addresses:
                    self._coordinator_index = addresses.index(status.leader)
                    return self._coordinator_index, status
            self._coordinator_index = (index + 1) % len(self.coordinators)
            await asyncio.sleep(RETRY_INTERVAL_S)
