"""The kinds of region. A region depends only on its kind, size, seed and index, not on the network."""

from collections.abc import Callable
from random import Random

from chanmesh.errors import InputError
from chanmesh.testing.workloads.regions import chains, country, irregular, overfull, towns
from chanmesh.testing.workloads.regions.cache import SITE_MODELS, Area, GrowthCache
from chanmesh.testing.workloads.regions.embedding import Embedding, embed_regions
from chanmesh.testing.workloads.regions.propagation import MODELS
from chanmesh.testing.workloads.regions.region import Region

NO_CACHE = GrowthCache()
DEFAULT_INTERVAL_S = 10.0
DEFAULT_SPANS = {"overfull": 12, "private": 12, "ring": 15, "chain": 100}
OVERFULL_SPANS, PRIVATE_SPANS = range(5, 31), range(5, 21)
RING_SPANS, CHAIN_SPANS = range(3, 100, 2), range(3, 1001)

GROWN_FAMILIES: dict[str, tuple[Callable[..., towns.Growth], Callable[[towns.Growth], Region]]] = {
    "town": (towns.grow_town, towns.Growth.build_region),
    "city": (towns.grow_city, towns.Growth.build_region),
    "crowded": (towns.grow_town, towns.build_crowded_town),
    "excess": (towns.grow_overfull_town, towns.build_overfull_town),
}
COUNTRY_FAMILIES: dict[str, Callable[[country.CountryOptions], Embedding]] = {
    "country": country.generate_country,
    "onair": country.generate_on_air_country,
    "hubs": country.generate_hub_country,
    "firstnight": country.generate_first_night,
    "linked": country.generate_linked_towns,
    "additions": country.generate_additions,
    "withdrawal": country.generate_withdrawal,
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
    "ring-halves": (chains.build_half_ring, RING_SPANS),
    "ring-duplexers": (chains.build_duplexer_ring, RING_SPANS),
    "chain-halves": (chains.build_half_chain, CHAIN_SPANS),
    "chain-shift": (chains.build_shift_chain, CHAIN_SPANS),
    "chain-tables": (chains.build_table_chain, CHAIN_SPANS),
    "chain-corridor": (chains.build_corridor_chain, CHAIN_SPANS),
}
SITE_KINDS = {
    f"{prefix}{model}": (generate, model)
    for prefix, generate in (
        ("", country.generate_site_country),
        ("onair-", country.generate_on_air_site_country),
    )
    for model in SITE_MODELS
}
REGION_KINDS = (
    *(f"{family}-{model}" for family in (*GROWN_FAMILIES, *COUNTRY_FAMILIES) for model in MODELS),
    *SITE_KINDS,
    *SIZED_KINDS,
)
HELD_OUT_KINDS = frozenset(
    (
        *(kind for kind in REGION_KINDS if kind.endswith(("-shadowing", "-buildings"))),
        *(kind for kind in SITE_KINDS if kind.endswith(("metro-carriers", "port-tables"))),
        *("overfull-sites", "overfull-distances", "overfull-plans", "overfull-subset"),
        *("private-tables", "private-sites", "ring-duplexers", "chain-tables", "chain-corridor"),
    )
)
"""Never used to tune the search, so that they show how it does on networks that it has not seen."""


def is_contradictory(kind: str) -> bool:
    """Return whether the step of a region of `kind` makes the network unsatisfiable."""
    return kind.startswith(("excess-", "overfull-", "private-", "ring-"))


def generate_regions(
    kind: str, seed: int, region_count: int = 1, span: int | None = None, cache: GrowthCache = NO_CACHE
) -> list[Region]:
    """`span` is the cell count of an overfull set, or the operator count of a contradiction or a chain."""
    family, _, model = kind.partition("-")
    if family in GROWN_FAMILIES:
        grow_area, build_region = GROWN_FAMILIES[family]
        areas = [Area(grow_area, model, seed, index) for index in range(region_count)]
        return list(map(build_region, cache.grow_areas(areas)))
    build_sized_region, spans = SIZED_KINDS[kind]
    span = span or DEFAULT_SPANS[family]
    if span not in spans:
        parity = " or is even" if spans.step == 2 else ""
        raise InputError(f"span: {span} is outside {spans[0]} to {spans[-1]}{parity}")
    return [build_sized_region(span, Random(f"{kind}/{seed}/{index}")) for index in range(region_count)]


def generate_embedding(
    kind: str,
    operator_count: int | None,
    seed: int,
    region_count: int | None = None,
    span: int | None = None,
    rate: float | None = None,
    cache: GrowthCache = NO_CACHE,
) -> Embedding:
    """Return `region_count` regions among `operator_count` operators, or alone if that is None.

    `rate` is the number of steps a second, over all regions.
    """
    if span is not None and kind not in SIZED_KINDS:
        raise InputError(f"span: {span} does not apply to kind {kind!r}")
    family, _, model = kind.partition("-")
    generate_country, model = SITE_KINDS.get(kind) or (COUNTRY_FAMILIES.get(family), model)
    if generate_country is not None:
        return generate_country(
            country.CountryOptions(model, operator_count, seed, region_count, rate, cache)
        )
    if region_count is None:
        is_single = kind in SIZED_KINDS or is_contradictory(kind)
        region_count = 1 if is_single else max(1, (operator_count or 0) // country.OPERATORS_PER_FULL_TOWN)
    regions = generate_regions(kind, seed, region_count, span, cache)
    interval_s = region_count / rate if rate else DEFAULT_INTERVAL_S
    return embed_regions(regions, operator_count, interval_s, Random(f"embedding/{seed}"))
