"""The kinds of region. A region depends only on its kind, size, seed and index, not on the network."""

from collections.abc import Callable
from functools import partial
from random import Random

from chanmesh.errors import InputError
from chanmesh.testing.workloads.regions import irregular, overfull, propagation, towns
from chanmesh.testing.workloads.regions.embedding import Embedding, embed_regions
from chanmesh.testing.workloads.regions.region import Region

OPERATORS_PER_REGION = 2_000
DEFAULT_INTERVAL_S = 10.0
DEFAULT_SPAN = 12
OVERFULL_SPANS, PRIVATE_SPANS = range(5, 31), range(5, 21)

MODELS: dict[str, type[propagation.PropagationModel]] = {
    "disk": propagation.DiskModel,
    "sectors": propagation.SectorModel,
    "shadowing": propagation.ShadowingModel,
    "buildings": propagation.BuildingModel,
}
GROWN_KINDS: dict[str, Callable[[Random], Region]] = {
    f"{family}-{name}": partial(build_region, model_type)
    for family, build_region in (
        ("town", towns.build_full_town),
        ("city", towns.build_city),
        ("crowded", towns.build_crowded_town),
        ("excess", towns.build_overfull_town),
    )
    for name, model_type in MODELS.items()
}
SIZED_KINDS: dict[str, tuple[Callable[[int, Random], Region], range]] = {
    "overfull-clique": (overfull.build_overfull_clique, OVERFULL_SPANS),
    "overfull-lists": (overfull.build_overfull_lists, OVERFULL_SPANS),
    "overfull-blocks": (overfull.build_overfull_blocks, OVERFULL_SPANS),
    "overfull-operator": (overfull.build_overfull_operator, OVERFULL_SPANS),
    "overfull-sites": (overfull.build_overfull_sites, OVERFULL_SPANS),
    "overfull-distances": (overfull.build_overfull_distances, OVERFULL_SPANS),
    "overfull-plans": (overfull.build_overfull_plans, OVERFULL_SPANS),
    "overfull-subset": (overfull.build_overfull_subset, OVERFULL_SPANS),
    "private-clique": (irregular.build_private_clique, PRIVATE_SPANS),
    "private-graph": (irregular.build_private_graph, PRIVATE_SPANS),
    "private-tables": (irregular.build_private_tables, PRIVATE_SPANS),
    "private-sites": (irregular.build_private_sites, PRIVATE_SPANS),
}
REGION_KINDS = (*GROWN_KINDS, *SIZED_KINDS)


def is_contradictory(kind: str) -> bool:
    """Return whether the step of a region of `kind` makes the network unsatisfiable."""
    return kind in SIZED_KINDS or kind.startswith("excess-")


def generate_region(kind: str, seed: int, index: int = 0, span: int | None = None) -> Region:
    """`span` is the cell count of an overfull set, or the operator count of a private contradiction."""
    if kind in GROWN_KINDS:
        if span is not None:
            raise InputError(f"span: {span} does not apply to kind {kind!r}")
        return GROWN_KINDS[kind](Random(f"{kind.partition('-')[2]}/{seed}/{index}"))
    build_region, spans = SIZED_KINDS[kind]
    if span is not None and span not in spans:
        raise InputError(f"span: {span} is outside {spans[0]} to {spans[-1]}")
    return build_region(span or DEFAULT_SPAN, Random(f"{kind}/{seed}/{index}"))


def generate_embedding(
    kind: str,
    operator_count: int | None,
    seed: int,
    region_count: int | None = None,
    span: int | None = None,
    rate: float | None = None,
) -> Embedding:
    """Return `region_count` regions among `operator_count` operators, or alone if that is None.

    `rate` is the number of steps a second, over all regions.
    """
    if region_count is None:
        region_count = 1 if is_contradictory(kind) else max(1, (operator_count or 0) // OPERATORS_PER_REGION)
    regions = [generate_region(kind, seed, index, span) for index in range(region_count)]
    interval_s = region_count / rate if rate else DEFAULT_INTERVAL_S
    return embed_regions(regions, operator_count, interval_s, Random(f"embedding/{seed}"))
