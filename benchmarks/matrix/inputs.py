"""The documents, changes and expected verdict of a case, and its least retuning."""

import hashlib
import json
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import takewhile
from pathlib import Path
from random import Random
from typing import Literal, NamedTuple

import msgspec

from benchmarks.instances import INSTANCES
from benchmarks.matrix.rows import DISTRICT_OPERATOR_COUNT, DISTRICT_REGION_COUNT, Case
from chanmesh.checkers.problem import Problem, is_satisfied
from chanmesh.model.document import Document
from chanmesh.testing.launcher.layout import count_cores
from chanmesh.testing.workloads.central import flatten_documents
from chanmesh.testing.workloads.changes import ChangeStream, Patch, apply_changes
from chanmesh.testing.workloads.contradictions import CONTRADICTION_KINDS, add_contradiction
from chanmesh.testing.workloads.files import Change, read_scenario
from chanmesh.testing.workloads.generate import SCENARIO_KINDS, generate_workload
from chanmesh.testing.workloads.network import Solution, Workload, set_current_channels
from chanmesh.testing.workloads.regions.cache import GrowthCache
from chanmesh.testing.workloads.regions.kinds import REGION_KINDS, generate_embedding, is_contradictory

FULL_OPERATOR_COUNT = 20_000
ORDINARY_RATE = 5.0
HARD_DELAY_S = 1.0
"""Ordinary additions start this long before the first hard change."""
RETUNING_TIMEOUT_S = 20.0
RETUNING_WORKER_COUNT = 4


class Inputs(NamedTuple):
    documents: list[Document]
    verdict: Literal["solved", "unsatisfiable"]
    """After the last of `changes`. Every earlier change is satisfiable."""
    changes: tuple[Change, ...] = ()
    ordinary_changes: tuple[Change, ...] = ()


def is_region_cell(name: str) -> bool:
    return name.startswith("x")


def build_inputs(
    case: Case, seed: int, scale: float, timeout_s: float, shared_directory: Path, cache_directory: Path
) -> Inputs:
    operator_count = DISTRICT_OPERATOR_COUNT if case.is_district else round(FULL_OPERATOR_COUNT * scale)
    if case.kind in SCENARIO_KINDS:
        return Inputs(generate_workload(case.kind, operator_count, seed).documents, "solved")
    if case.kind in CONTRADICTION_KINDS:
        workload = generate_workload("medium", operator_count, seed)
        return Inputs(add_contradiction(workload, case.kind, seed), "unsatisfiable")
    if case.kind.endswith(".jsonl"):
        return Inputs(read_scenario(shared_directory / "cases" / case.kind), "unsatisfiable")
    if case.kind not in REGION_KINDS:
        (instance,) = (each for each in INSTANCES if each.name == case.kind)
        return Inputs(instance.load_documents(seed, shared_directory / "data"), instance.verdict)
    workload, changes = generate_embedding(
        case.kind,
        None if case.is_alone else operator_count,
        seed,
        region_count=DISTRICT_REGION_COUNT if case.is_district else None,
        span=case.span,
        cache=GrowthCache(cache_directory, count_cores()),
    )
    verdict = "unsatisfiable" if is_contradictory(case.kind) else "solved"
    if case.start == "cold":
        return Inputs(apply_changes(workload.documents, changes), verdict)
    documents = workload.documents
    if all(cell.current is None for cell in documents[0].cells.values()):
        documents = set_current_channels(documents, workload.solution)
    if case.start == "current":
        return Inputs(documents, verdict)
    changes = [Change(each.at_s + HARD_DELAY_S, each.operator, each.patch) for each in changes]
    ordinary_changes = generate_ordinary_changes(workload, changes, seed, changes[-1].at_s + timeout_s)
    return Inputs(documents, verdict, tuple(changes), ordinary_changes)


def generate_ordinary_changes(
    workload: Workload, changes: list[Change], seed: int, duration_s: float
) -> tuple[Change, ...]:
    """Return Zipf-skewed additions that name only rural cells, and so never alter a hard change's verdict.

    An operator's revisions are decided in order, so the owners of changes to regions add nothing.
    """
    excluded = {
        change.operator
        for change in changes
        if change.patch.keys() != {"cells"} or any(map(is_region_cell, change.patch["cells"]))
    }
    documents = [
        Document(each.operator, {name: cell for name, cell in each.cells.items() if not is_region_cell(name)})
        for each in apply_changes(workload.documents, changes)
    ]
    solution = {
        each.operator: {name: workload.solution[each.operator][name] for name in each.cells}
        for each in documents
    }
    stream = ChangeStream(Workload(documents, solution), Random(f"ordinary/{seed}"))

    def add_cell(document: Document) -> Patch | None:
        return None if document.operator in excluded else stream.add_cell(document)

    additions = stream.generate_poisson({add_cell: 1}, ORDINARY_RATE)
    return tuple(takewhile(lambda change: change.at_s < duration_s, additions))


def split_regions(problem: Problem) -> list[Problem]:
    """Return each region, and the rural network, without the relations between them."""
    parts: dict[str, Problem] = defaultdict(lambda: Problem([], [], [], {}))
    labels = [name.partition("_")[0] if is_region_cell(name) else "" for _, name in problem.cells]
    indices = []
    for label, cell, domain in zip(labels, problem.cells, problem.domains, strict=True):
        indices.append(len(parts[label].cells))
        parts[label].cells.append(cell)
        parts[label].domains.append(domain)
    for relation in problem.relations:
        if len({labels[cell] for cell in relation.cells}) == 1:
            cells = tuple(indices[cell] for cell in relation.cells)
            parts[labels[relation.cells[0]]].relations.append(relation._replace(cells=cells))
    return list(parts.values())


def count_disjoint_conflicts(problem: Problem, current: Solution) -> int:
    """Return a number of violated relations that share no cell, each of which needs a retuning."""
    channels = [current[operator].get(name) for operator, name in problem.cells]
    covered: set[int] = set()
    conflict_count = 0
    for _, _, cells, definition in problem.relations:
        values = [channels[cell] for cell in cells]
        if None not in values and covered.isdisjoint(cells) and not is_satisfied(definition, values):
            covered.update(cells)
            conflict_count += 1
    return conflict_count


def compute_retuning_bound(inputs: Inputs, cache_directory: Path) -> tuple[int, bool]:
    """Return the sum of the regions' least retunings from `current`, and whether CP-SAT proved each one."""
    from chanmesh.testing.workloads.central.cp_sat import compute_minimum_retuning

    digest = hashlib.sha256(msgspec.json.encode([inputs.documents, inputs.changes])).hexdigest()
    path = cache_directory / f"retuning-{digest[:16]}.json"
    if not path.exists():
        current: Solution = {
            each.operator: {name: cell.current for name, cell in each.cells.items()}
            for each in inputs.documents
        }
        parts = split_regions(flatten_documents(apply_changes(inputs.documents, inputs.changes)))
        with ThreadPoolExecutor(max(count_cores() // RETUNING_WORKER_COUNT, 1)) as executor:
            retunings = list(
                executor.map(
                    lambda part: compute_minimum_retuning(
                        part, current, RETUNING_TIMEOUT_S, RETUNING_WORKER_COUNT
                    ),
                    parts,
                )
            )
        # After a timeout, CP-SAT's lower bound can be 0.
        cell_count = sum(
            max(each.cell_count, count_disjoint_conflicts(part, current))
            for each, part in zip(retunings, parts, strict=True)
        )
        bound = cell_count, all(each.is_exact for each in retunings)
        cache_directory.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps(bound))
    return tuple(json.loads(path.read_text()))
