"""Measures a cluster on separate machines: `python -m benchmarks.machines SCENARIO PHASE...`.

SCENARIO and --solution are from `chanmesh generate`, and --data-dir from `chanmesh cluster prepare`. Start
the bundles with `benchmarks.host_clients start`, so that `night` saves the documents. The machines' clocks
must agree.

Each phase prints one JSON line, which names no host. --data-dir keeps the saved changes, so faults can be
injected between runs. All phases but `start`, `night` and `usage` work around offline members and stuck hubs.
`results` writes every agent's answer to `results.jsonl` in --data-dir, for `chanmesh verify`.
"""

import asyncio
import contextlib
import json
import math
import re
import time
from collections import Counter
from collections.abc import Awaitable, Sequence
from itertools import pairwise
from operator import itemgetter
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Literal

import click
import msgspec
import uvloop

from benchmarks import isolation
from benchmarks.session import CHANGE_RATE, Session
from chanmesh.checkers.problem import build_problem, get_neighbour, merge_patch
from chanmesh.checkers.refuted import get_in_force
from chanmesh.checkers.verify import check_assignments
from chanmesh.cli.parameters import DIRECTORY, EXISTING_FILE
from chanmesh.errors import ChanmeshError
from chanmesh.model.document import Document
from chanmesh.model.result import Result
from chanmesh.net.descriptors import raise_open_file_limit
from chanmesh.testing.launcher.chaos.clients import ClientLoad
from chanmesh.testing.launcher.chaos.radios import add_rotations
from chanmesh.testing.launcher.chaos.recorder import Recorder
from chanmesh.testing.launcher.chaos.remote_losses import serve_loss_reports
from chanmesh.testing.launcher.chaos.run import LoadOptions, record_history
from chanmesh.testing.launcher.chaos.workload import generate_chaos_changes, generate_what_ifs
from chanmesh.testing.launcher.driver import ChangeOutcome, ClusterDriver
from chanmesh.testing.launcher.layout import estimate_loads
from chanmesh.testing.launcher.manifests import ACCESS_FILE, Access, read_manifest
from chanmesh.testing.launcher.polling import retry_request
from chanmesh.testing.launcher.report import Report, summarize_distribution
from chanmesh.testing.workloads import files
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.network import Workload

PHASES = (
    "start",
    "night",
    "contradictions",
    "additions",
    "nightly",
    "faults",
    "drop-current",
    "cold",
    "results",
    "usage",
)
TAIL_S = 15.0
"""An addition that has no verdict this long after the stream counts as blocked."""
STATUS_INTERVAL_S = 2.0
RECONNECTION_TIMEOUT_S = 60.0
"""The recording ends this long after its duration even if members are faulty. The checker reports them."""
MIN_OUTAGE_S = 2.0
BULK_RATE = 400.0


class MachineSession(Session):
    """A session that continues the earlier runs in `directory`."""

    def __init__(self, driver: ClusterDriver, workload: Workload, seed: int, directory: Path) -> None:
        changes_path = directory / "changes.jsonl"
        lines = changes_path.read_bytes() if changes_path.exists() else b""
        changes = msgspec.json.Decoder(Change).decode_lines(lines)
        super().__init__(driver, workload, seed + len(changes))
        super().record_changes(changes)
        self.directory = directory
        self.faulty: set[str] = set()
        self.refuted: set[str] = set()
        results_path = directory / "results.jsonl"
        results = files.read_results(results_path) if results_path.exists() else []
        self.last_results = {result.operator: result for result in results}

    def record_changes(self, changes: Sequence[Change]) -> None:
        super().record_changes(changes)
        with (self.directory / "changes.jsonl").open("ab") as file:
            file.write(msgspec.json.Encoder().encode_lines(changes))

    async def find_faults(self, stuck_hub_count: int) -> Report:
        """The largest hubs are the first agents of the last hosts."""
        status = await self.driver.get_leader_status()
        hubs: dict[str, str] = {}
        for process in self.driver.agent_processes:
            hubs.setdefault(process.host, process.operators[0])
        self.faulty = {*status.offline, *status.unavailable, *list(hubs.values())[:stuck_hub_count]}
        self.refuted = set(status.refuted)
        return {"faulty_operator_count": len(self.faulty), "refuted_count": len(self.refuted)}

    def generate_unrelated_additions(self, duration_s: float, rate: float) -> list[Change]:
        """Return additions that need no faulty operator. Their names differ from those of earlier runs."""
        committed = {
            f"{operator}/{cell}": channel
            for operator in self.faulty
            for cell, channel in self.last_results[operator].channels.items()
        }
        excluded = self.faulty | self.refuted
        changes = self.generate_additions(excluded, committed, rate, duration_s)
        text = re.sub(rb'"n(?=\d)', b'"n%d_' % self.seed, msgspec.json.encode(changes))
        return msgspec.json.decode(text, type=list[Change])

    def verify_channels(self, results: Sequence[Result]) -> Report:
        """Raise unless `results` and the last results of all other operators are one solution."""
        retuned_count = sum(
            previous.get(cell, channel) != channel
            for result in results
            for previous in [self._get_last_channels(result.operator)]
            for cell, channel in result.channels.items()
        )
        self.last_results |= {result.operator: result for result in results}
        files.write_results(self.directory / "results.jsonl", self.last_results.values())
        answers = [get_in_force(result) for result in msgspec.to_builtins(list(self.last_results.values()))]
        patch_counts = {answer["operator"]: answer["revision"] - 1 for answer in answers}
        documents = {document["operator"]: document for document in self._plain_documents}
        for change in self.changes:
            if patch_counts[change.operator]:
                patch_counts[change.operator] -= 1
                documents[change.operator] = merge_patch(documents[change.operator], change.patch)
        problem = build_problem(documents.values())
        if violations := list(check_assignments(problem, answers)):
            raise ChanmeshError(f"epoch {results[0].epoch}: {violations[:5]}")
        return {
            "statuses": Counter(result.status for result in results),
            "checked_relation_count": len(problem.relations),
            "retuned_since_last_solve_count": retuned_count,
        }

    def _get_last_channels(self, operator: str) -> dict[str, int]:
        result = self.last_results.get(operator)
        return result.channels if result else self.workload.solution[operator]


async def measure_solve(
    session: MachineSession, kind: Literal["cold", "nightly"], timeout_s: float
) -> Report:
    """A cold solve without a verdict after `timeout_s` is cancelled, and has `solve_s` None."""
    driver = session.driver
    operators = [operator for operator in driver.urls if operator not in session.faulty]
    try:
        async with asyncio.timeout(None) as timeout:
            loop = asyncio.get_running_loop()
            outcome = await driver.solve(kind, operators, lambda: timeout.reschedule(loop.time() + timeout_s))
    except TimeoutError:
        attempts = [each for each in (await driver.get_leader_status()).attempts if each.kind == "cold"]
        for attempt in attempts:
            await driver.get_cooperative_client().cancel_attempt(attempt.id)
        return {"solve_s": None, "timeout_s": timeout_s, "attempts": msgspec.to_builtins(attempts)}
    history = (await driver.get_leader_status()).history
    (summary,) = (each for each in history if each.epoch == outcome.results[0].epoch)
    return {
        "started_at": round(time.time() - time.monotonic() + outcome.started_at, 3),
        "solve_s": round(outcome.duration_s, 3),
        "decision_s": round(summary.duration_s, 3),
        "verdict": summary.verdict,
        "unanswered_count": len(summary.unanswered),
        "report_latency_s": summarize_distribution(outcome.latencies_s),
    } | session.verify_channels(outcome.results)


async def time_request(request: Awaitable[object]) -> float:
    started_at = time.monotonic()
    await request
    return time.monotonic() - started_at


async def measure_additions(session: MachineSession, duration_s: float, rate: float) -> Report:
    """Time unrelated additions, and their hops.

    `save_s` ends at the acknowledgement and includes the client's connection, and `verdict_s` is the rest.
    Two probes follow: `local_read_s` reaches only the agent, and `latest_read_s` the leader and its lease.
    """
    changes = session.generate_unrelated_additions(duration_s, rate)
    outcomes: list[ChangeOutcome] = []
    hops: list[dict[str, float]] = []
    locks = {change.operator: asyncio.Lock() for change in changes}
    started_at = time.monotonic()

    async def apply_change(index: int, change: Change) -> None:
        due_at, key = started_at + change.at_s, f"{started_at}-{index}"
        await asyncio.sleep(due_at - time.monotonic())
        client = session.driver.get_agent_client(change.operator)
        async with locks[change.operator]:
            revision = await retry_request(
                lambda: client.patch_document(change.patch, idempotency_key=key, force=True)
            )
        save_s = time.monotonic() - due_at
        result = await client.wait_for_assignment(revision=revision)
        latency_s = time.monotonic() - due_at
        outcomes.append(ChangeOutcome(change, revision, result, latency_s))
        hops.append(
            {
                "save_s": save_s,
                "verdict_s": latency_s - save_s,
                "local_read_s": await time_request(retry_request(client.get_band_plan)),
                "latest_read_s": await time_request(retry_request(client.get_assignment)),
            }
        )

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(duration_s + TAIL_S):
            await asyncio.gather(*(apply_change(*item) for item in enumerate(changes)))
    session.record_changes(changes)
    if wrong := [each.result for each in outcomes if each.result.assignment is None or each.result.unbound]:
        raise ChanmeshError(f"{len(wrong)} answers of unrelated operators are not solutions: {wrong[0]}")
    status = await session.driver.get_leader_status()
    return {
        "change_count": len(changes),
        "blocked_count": len(changes) - len(outcomes),
        "undecided": msgspec.to_builtins([each for each in status.changes if each.state != "refuted"][:10]),
        "latency_s": summarize_distribution(
            [each.latency_s for each in outcomes] + [math.inf] * (len(changes) - len(outcomes))
        ),
        **{name: summarize_distribution(each[name] for each in hops) for name in hops[0]},
        **await session.verify_outcomes(
            [each for each in outcomes if not names_any(each.change, session.faulty)]
        ),
        "samples": " ".join(f"{each.change.at_s:.2f},{each.latency_s:.3f}" for each in outcomes),
    }


def names_any(change: Change, operators: set[str]) -> bool:
    """Return whether a constraint of `change` is on a cell of `operators`."""
    constraints = filter(None, change.patch.get("constraints", {}).values())
    return not operators.isdisjoint(map(get_neighbour, constraints))


async def measure_contradictions(session: MachineSession, count: int) -> Report:
    """Leave `count` contradictions standing, each among five operators."""
    options = SimpleNamespace(seed=session.seed, contradiction_count=count, undecidable_count=0)
    duration_s = await time_request(isolation.start_disturbances(session, session.faulty, options))
    return {"contradiction_count": count, "duration_s": round(duration_s, 2)}


def select_radio_operators(documents: Sequence[Document], count: int) -> list[str]:
    """Return the operators with the fewest constraints, which seldom wait for one without radios."""
    loads = estimate_loads(documents)
    return sorted(loads, key=loads.__getitem__)[:count]


async def record_faults(
    session: MachineSession, duration_s: float, rate: float, radio_count: int, loss_address: str
) -> Report:
    """Write `history.jsonl` for `chanmesh chaos check`.

    Inject faults meanwhile, and report lost stores to `loss_address`. The recording ends once `duration_s`
    has passed and no member is faulty, other than through such a loss. Times in the report count from
    `started_at`.
    """
    excluded = session.faulty | session.refuted
    documents = session.workload.documents
    healthy = Workload(
        [each for each in documents if each.operator not in excluded], session.workload.solution
    )
    changes = session.generate_unrelated_additions(duration_s, rate)
    changes += generate_chaos_changes(healthy, session.seed, duration_s, rate=0)
    changes.sort(key=lambda change: change.at_s)
    radio_operators = select_radio_operators(healthy.documents, radio_count)
    if radio_operators:
        changes = add_rotations(changes, radio_operators, session.seed, duration_s)
    report: Report = {"online_counts": []}

    async def wait_for_repair(recorder: Recorder, load: ClientLoad) -> None:
        report["started_at"], counts = round(time.time() - recorder.get_time(), 2), report["online_counts"]
        click.echo(f"Recording since {report['started_at']}", err=True)
        async with serve_loss_reports(loss_address, load, session.driver.access.operator_tokens) as lost:
            while True:
                status = await session.driver.get_leader_status()
                if not counts or counts[-1][1] != status.online_count:
                    counts.append((round(recorder.get_time(), 1), status.online_count))
                    click.echo(f"{counts[-1][0]} s: {status.online_count} online", err=True)
                is_repaired = not status.offline and lost.issuperset(status.unavailable)
                if recorder.get_time() > duration_s + (0 if is_repaired else RECONNECTION_TIMEOUT_S):
                    report["lost_store_count"] = len(lost)
                    return
                await asyncio.sleep(STATUS_INTERVAL_S)

    options = LoadOptions(
        session.seed,
        duration_s,
        what_ifs=generate_what_ifs(healthy, session.seed, duration_s),
        radio_operators=radio_operators,
    )
    path = session.directory / "history.jsonl"
    timings = await record_history(
        session.driver, documents, changes, options, path, wait_for_repair, earlier_changes=session.changes
    )
    session.record_changes(changes)
    covered = [timing for timing in timings if timing.covered_at is not None]
    times = sorted(round(timing.covered_at, 2) for timing in covered)
    return report | {
        "change_count": len(timings),
        "covered_count": len(covered),
        "latency_s": summarize_distribution(timing.covered_at - timing.due_at for timing in covered),
        "intervals_without_verdict": [pair for pair in pairwise(times) if pair[1] - pair[0] > MIN_OUTAGE_S],
    }


async def drop_current_channels(session: MachineSession) -> Report:
    """Remove `current` from every document, because a cold solve would start from it."""
    documents = [each for each in session.workload.documents if each.operator not in session.faulty]
    changes = [
        Change(index / BULK_RATE, each.operator, {"cells": {name: {"current": None} for name in each.cells}})
        for index, each in enumerate(documents)
    ]
    outcomes = await session.apply_changes(changes)
    return {
        "change_count": len(changes),
        "latency_s": summarize_distribution(outcome.latency_s for outcome in outcomes),
    } | session.verify_channels([outcome.result for outcome in outcomes])


async def measure_start(session: MachineSession) -> Report:
    """Times count from the start of the first agent process."""
    driver = session.driver
    await driver.wait_until_ready()
    ready_at = time.time()
    start_times = [each["process_start_time_seconds"] for each in (await driver.read_metrics()).values()]
    return {
        "machine_count": len({process.host for process in driver.access.processes}),
        "process_counts": Counter(process.role for process in driver.access.processes),
        "last_process_started_s": round(max(start_times) - min(start_times), 2),
        "sessions_open_s": round(ready_at - min(start_times), 2),
    }


async def measure_night(session: MachineSession, timeout_s: float) -> Report:
    """Save every document. The answers are verified unless `timeout_s` passes after the first save."""
    driver, report = session.driver, {}
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None) as timeout:
            loop = asyncio.get_running_loop()
            outcome = await driver.run_first_night(lambda: timeout.reschedule(loop.time() + timeout_s))
        report["is_verified"] = bool(await session.verify_solution(outcome.results))
        session.last_results = {result.operator: result for result in outcome.results}
        files.write_results(session.directory / "results.jsonl", outcome.results)
    started_at = round(time.time() - time.monotonic() + driver.first_night.started_at, 3)
    return {"started_at": started_at, "is_verified": False} | report | driver.first_night.build_figures()


async def measure_usage(session: Session) -> Report:
    """Return the distribution over machines of CPU time since the start, and of resident memory."""
    driver, report = session.driver, {}
    for role, processes in (("agents", driver.agent_processes), ("coordinators", driver.coordinators)):
        metrics = await driver.read_metrics(processes)
        if role == "agents":
            counts = (samples["chanmesh_host_peer_connections"] for samples in metrics.values())
            report["connections_per_process"] = summarize_distribution(counts)
        for name, metric, scale in (
            ("cpu_s", "process_cpu_seconds_total", 1),
            ("rss_mib", "process_resident_memory_bytes", 2**20),
        ):
            totals = dict.fromkeys((process.host for process in processes), 0.0)
            for process in processes:
                totals[process.host] += metrics[process.name][metric] / scale
            report[f"{role}_{name}"] = summarize_distribution(totals.values())
    return report


@click.command(context_settings={"show_default": True})
@click.argument("scenario_path", metavar="SCENARIO", type=EXISTING_FILE)
@click.argument("phases", metavar="PHASE...", type=click.Choice(PHASES), nargs=-1, required=True)
@click.option("--data-dir", "directory", type=DIRECTORY, required=True)
@click.option("--solution", "solution_path", type=EXISTING_FILE, required=True, help="The changes fit it.")
@click.option("--seed", default=1)
@click.option("--rate", default=CHANGE_RATE, help="Additions a second in `additions` and in `faults`.")
@click.option("--listen", "loss_address", default="127.0.0.1:0", help="For reports of lost stores.")
@click.option("--duration", "duration_s", default=100.0, help="Seconds of `additions` and of `faults`.")
@click.option("--contradictions", "contradiction_count", default=20)
@click.option("--radios", "radio_count", default=0, help="How many operators have radios in `faults`.")
@click.option("--stuck-hubs", "stuck_hub_count", default=0, help="How many of the largest hubs are stuck.")
@click.option("--timeout", "timeout_s", default=600.0, help="For each solve.")
def main(scenario_path: Path, phases: tuple[str, ...], directory: Path, seed: int, **options: Any) -> None:
    """Run the phases in the given order."""
    documents = files.read_scenario(scenario_path)
    solution = {each.operator: each.channels for each in files.read_results(options["solution_path"])}

    async def measure_phase(session: MachineSession, phase: str) -> Report:
        if phase == "start":
            return await measure_start(session)
        if phase == "night":
            return await measure_night(session, options["timeout_s"])
        report = await session.find_faults(options["stuck_hub_count"])
        match phase:
            case "cold" | "nightly":
                return report | await measure_solve(session, phase, options["timeout_s"])
            case "contradictions":
                return report | await measure_contradictions(session, options["contradiction_count"])
            case "additions":
                return report | await measure_additions(session, options["duration_s"], options["rate"])
            case "results":
                results = await session.driver.read_results()
                files.write_results(directory / "results.jsonl", results)
                return report | {"statuses": Counter(result.status for result in results)}
            case "drop-current":
                return report | await drop_current_channels(session)
            case "faults":
                return report | await record_faults(
                    session, *itemgetter("duration_s", "rate", "radio_count", "loss_address")(options)
                )
        return await measure_usage(session)

    async def run_phases() -> None:
        unsaved = documents if "night" in phases else ()
        async with ClusterDriver(read_manifest(directory / ACCESS_FILE, Access), documents=unsaved) as driver:
            session = MachineSession(driver, Workload(documents, solution), seed, directory)
            for phase in phases:
                record = {"phase": phase, "operator_count": len(driver.urls), "seed": seed}
                click.echo(json.dumps(record | {"figures": await measure_phase(session, phase)}))

    raise_open_file_limit()
    uvloop.run(run_phases())


if __name__ == "__main__":
    main()
