"""A running cluster with its generated workload. Each measurement ends by verifying every agent's answer."""

import asyncio
import contextlib
import gc
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Sequence
from functools import cache, cached_property, reduce
from itertools import groupby, islice
from operator import attrgetter
from pathlib import Path
from random import Random
from typing import Any, Literal, NamedTuple

import msgspec

from chanmesh.checkers.problem import JsonObject, build_problem, get_neighbour, merge_patch
from chanmesh.checkers.refuted import get_in_force
from chanmesh.checkers.verify import DEFAULT_TIMEOUT_S, check_assignments, verify_results
from chanmesh.errors import ChanmeshError, EpochUnavailableError
from chanmesh.model.document import Document
from chanmesh.model.parsing import apply_patch
from chanmesh.model.result import Result
from chanmesh.testing.launcher.driver import ChangeOutcome, ClusterDriver
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.report import Report, sum_counters, summarize_distribution
from chanmesh.testing.workloads.changes import ChangeStream, Patch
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
        self.documents = {document.operator: document for document in workload.documents}
        self.changes: list[Change] = []
        self._plain_documents = msgspec.to_builtins(workload.documents)
        # A full collection would traverse the documents, and its pause would count as latency.
        gc.freeze()

    @cached_property
    def stream(self) -> ChangeStream:
        return ChangeStream(self.workload, Random(self.seed))

    def generate_changes(self, change_count: int, is_mixed: bool = False) -> list[Change]:
        """Continue the Zipf-skewed stream with cell additions, or with additions and tightenings."""
        weights: dict[Any, int] = {self.stream.add_cell: 1, self.stream.tighten: int(is_mixed)}
        changes = list(islice(self.stream.generate_poisson(weights, CHANGE_RATE), change_count))
        return [Change(change.at_s - changes[0].at_s, change.operator, change.patch) for change in changes]

    def generate_additions(
        self, excluded: set[str], committed: dict[str, int], rate: float, duration_s: float
    ) -> list[Change]:
        """Return additions by operators outside `excluded`, with Poisson arrivals at `rate` a second.

        `committed` maps the references of faulty operators' cells to their channels. An addition that fits
        them on no channel loses its constraints on them.
        """
        random, at_s, changes = Random(self.seed), 0.0, []

        def add_cell(document: Document) -> Patch | None:
            return None if document.operator in excluded else self.stream.add_cell(document)

        stream = self.stream.generate_poisson({add_cell: 1}, rate)
        while at_s < duration_s:
            change = next(stream)
            (cell,) = filter(None, change.patch["cells"].values())
            constraints = change.patch.get("constraints", {})
            fixed = {
                name: entry for name, entry in constraints.items() if entry and entry["cells"][1] in committed
            }
            if not any(
                all(
                    abs(channel - committed[entry["cells"][1]]) >= entry["distance"]
                    for entry in fixed.values()
                )
                for channel in cell["channels"]
            ):
                constraints = {name: entry for name, entry in constraints.items() if name not in fixed}
            changes.append(Change(at_s, change.operator, change.patch | {"constraints": constraints}))
            at_s += random.expovariate(rate)
        return changes

    async def apply_changes(self, changes: Sequence[Change]) -> list[ChangeOutcome]:
        outcomes = await self.driver.apply_changes(changes)
        self.record_changes(changes)
        return outcomes

    def record_changes(self, changes: Sequence[Change]) -> None:
        """Add saved `changes` to the documents that answers are verified against."""
        self.changes += changes
        for change in changes:
            self.documents[change.operator] = apply_patch(self.documents[change.operator], change.patch)
        gc.freeze()

    async def verify_solution(self, results: Sequence[Result] | None = None) -> list[Result]:
        """Raise unless `results`, by default the latest epoch's, solve the latest documents."""
        results = await self.driver.read_results() if results is None else results
        if statuses := {result.status for result in results} - {"solved"}:
            raise ChanmeshError(f"expected the status 'solved', got {sorted(statuses)}")
        self.verify_results(results)
        return list(results)

    async def verify_epoch(self, epoch: int, confirmation_timeout_s: float | None = None) -> None:
        """Raise unless every agent's answer for `epoch` is correct, including those that are refuted."""
        results = await self.driver.read_epoch(epoch)
        if missing_count := len(self.documents) - len(results):
            raise EpochUnavailableError(f"epoch {epoch} is not in the history of {missing_count} agents")
        self.verify_results(
            results, allow_earlier_revisions=True, confirmation_timeout_s=confirmation_timeout_s
        )

    async def verify_outcomes(self, outcomes: Sequence[ChangeOutcome]) -> Report:
        """Check each answer with those of the neighbours that its change names. Return the coverage."""
        documents = {document["operator"]: document for document in self._plain_documents}
        applied_counts: Counter[str] = Counter()
        patches = defaultdict(list)
        for change in self.changes:
            patches[change.operator].append(change.patch)

        @cache
        def group_constraint_names(operator: str) -> dict[str, set[str]]:
            """Return for each neighbour the constraints that name it in any revision of `operator`."""
            names = defaultdict(set)
            for source in (documents[operator], *patches[operator]):
                for name, entry in source.get("constraints", {}).items():
                    if entry and "cells" in entry:
                        names[get_neighbour(entry)].add(name)
            return names

        def restrict_document(operator: str, neighbours: list[str]) -> JsonObject:
            """Omit the constraints on other operators, which cannot be checked without their answers."""
            entries, by_peer = documents[operator].get("constraints", {}), group_constraint_names(operator)
            names = [
                name for neighbour in neighbours for name in by_peer.get(neighbour, ()) if name in entries
            ]
            return documents[operator] | {"constraints": {name: entries[name] for name in names}}

        counts, get_epoch = Counter[str](), attrgetter("result.epoch")
        groups = [list(group) for _, group in groupby(sorted(outcomes, key=get_epoch), get_epoch)]

        async def read_neighbours(group: list[ChangeOutcome]) -> tuple[set[str], list[Result]]:
            operators = set()
            for outcome in group:
                constraints = filter(None, outcome.change.patch.get("constraints", {}).values())
                operators |= {outcome.change.operator, *map(get_neighbour, constraints)}
            return operators, await self.driver.read_epoch(group[0].result.epoch, sorted(operators))

        reads = await self.driver.map_concurrently(read_neighbours, groups)
        for group, (operators, replies) in zip(groups, reads, strict=True):
            epoch, answers = group[0].result.epoch, [outcome.result for outcome in group]
            results = {result.operator: result for result in (*answers, *replies)}
            counts["unavailable_neighbour_count"] += len(operators) - len(results)
            in_force = list(filter(None, map(get_in_force, msgspec.to_builtins(list(results.values())))))
            for answer in in_force:
                operator, patch_count = answer["operator"], answer["revision"] - 1
                if not applied_counts[operator] <= patch_count <= len(patches[operator]):
                    raise ChanmeshError(
                        f"epoch {epoch}: {operator}: revision {answer['revision']} is out of order"
                    )
                new_patches = patches[operator][applied_counts[operator] : patch_count]
                documents[operator] = reduce(merge_patch, new_patches, documents[operator])
                applied_counts[operator] = patch_count
            answered = [answer["operator"] for answer in in_force]
            problem = build_problem(restrict_document(operator, answered) for operator in answered)
            violations = [
                f"{each.operator}: the answer changed" for each in answers if each != results[each.operator]
            ]
            if violations := [*violations, *check_assignments(problem, in_force)]:
                raise ChanmeshError(f"epoch {epoch}: {violations[:5]}")
            counts["checked_relation_count"] += len(problem.relations)
        return dict(counts)

    def verify_results(
        self,
        results: Sequence[Result],
        allow_earlier_revisions: bool = False,
        confirmation_timeout_s: float | None = None,
    ) -> None:
        """With `confirmation_timeout_s`, the caller knows the verdict, and CaDiCaL need not reach it."""
        gc.disable()  # Collections would take most of the verifier's time.
        verification = verify_results(
            self._plain_documents,
            msgspec.to_builtins(results),
            msgspec.to_builtins(self.changes),
            confirmation_timeout_s or DEFAULT_TIMEOUT_S,
            allow_earlier_revisions,
        )
        gc.enable()
        if verification.outcome == "rejected" or (
            verification.outcome == "undecided" and confirmation_timeout_s is None
        ):
            raise ChanmeshError(f"the result is {verification.outcome}: {verification.violations[:5]}")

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
        if refuted.result.status != "unsatisfiable":
            raise ChanmeshError(f"the contradiction got the status {refuted.result.status!r}")
        await self.verify_epoch(refuted.result.epoch)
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
    kind: str,
    operator_count: int,
    seed: int,
    options: ClusterOptions,
    timeout_s: float,
    cluster_type: type[LocalCluster] = LocalCluster,
    hub_count: int = 1,
) -> AsyncIterator[LocalSession]:
    """Start a cluster in which each of the `hub_count` largest hubs has a process of its own."""
    workload = generate_workload(kind, operator_count, seed)
    operators = [document.operator for document in workload.rank_operators()]
    hubs, others = operators[:hub_count], operators[hub_count:]
    offline = Random(seed).sample(others, max(round(operator_count * OFFLINE_FRACTION), 1))
    with tempfile.TemporaryDirectory(prefix="chanmesh-benchmark-") as directory:
        launched_at = time.monotonic()
        cluster = cluster_type(
            workload.documents, Path(directory), options, dedicated_groups=[*([hub] for hub in hubs), offline]
        )
        async with asyncio.timeout(timeout_s), cluster:
            startup_s = round(time.monotonic() - launched_at, 2)
            names = (cluster.get_operator_process(operator).name for operator in (hubs[0], offline[0]))
            yield LocalSession(Session(cluster.driver, workload, seed), cluster, startup_s, *names)
