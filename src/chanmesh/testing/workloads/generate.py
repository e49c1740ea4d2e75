"""The kinds of generated scenario. A kind, an operator count and a seed determine the output."""

from collections.abc import Callable
from functools import partial
from random import Random

from chanmesh.errors import InputError
from chanmesh.model.document import Document
from chanmesh.testing.workloads.duplex import generate_duplex
from chanmesh.testing.workloads.geographic import generate_geographic
from chanmesh.testing.workloads.network import PlantedNetwork, Workload
from chanmesh.testing.workloads.scale_free import Level, generate_scale_free

MIN_OPERATOR_COUNT = 2
MAX_OPERATOR_COUNT = 1_000_000

SCENARIO_KINDS: dict[str, Callable[[int, Random], PlantedNetwork]] = {
    "loose": partial(generate_scale_free, Level(30, (10, 30), 2)),
    "medium": partial(generate_scale_free, Level(16, (6, 12), 3)),
    "many-hubs": partial(generate_scale_free, Level(16, (6, 12), 3, has_bounded_hubs=True)),
    "tight": partial(generate_scale_free, Level(16, (2, 8), 4)),
    "very-tight": partial(generate_scale_free, Level(8, (6, 8), 3)),
    "small-operators": partial(generate_scale_free, Level(7, (4, 6), 2, cell_scale=0.16)),
    "duplex": generate_duplex,
    "geographic": generate_geographic,
}


def generate_workload(kind: str, operator_count: int, seed: int) -> Workload:
    if kind not in SCENARIO_KINDS:
        raise InputError(f"kind: {kind!r} is not one of {', '.join(SCENARIO_KINDS)}")
    if not MIN_OPERATOR_COUNT <= operator_count <= MAX_OPERATOR_COUNT:
        raise InputError(
            f"operator_count: {operator_count} is outside {MIN_OPERATOR_COUNT} to {MAX_OPERATOR_COUNT}"
        )
    # Up to the reference size, `many-hubs` is the same network as `medium`.
    random = Random(f"{'medium' if kind == 'many-hubs' else kind}/{seed}")
    network = SCENARIO_KINDS[kind](operator_count, random)
    return Workload(network.build_documents(), network.build_solution())


def generate_scenario(kind: str, operator_count: int, seed: int) -> list[Document]:
    return generate_workload(kind, operator_count, seed).documents
