"""Whole countries: a rural network with many towns, in each of which the same three hubs own cells."""

from collections.abc import Callable, Sequence
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from chanmesh.model.rules import Forbidden
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.network import Network, Workload, set_current_channels
from chanmesh.testing.workloads.regions import admission, towns
from chanmesh.testing.workloads.regions.admission import HUB_SHARES
from chanmesh.testing.workloads.regions.cache import SITE_MODELS, Area, GrowthCache
from chanmesh.testing.workloads.regions.embedding import (
    NO_CHANNEL,
    Embedding,
    Placement,
    extract_changes,
    place_regions,
)
from chanmesh.testing.workloads.regions.links import add_hub_links, add_region_links
from chanmesh.testing.workloads.regions.region import Hub, Region, Relation

OPERATORS_PER_FULL_TOWN = 2_000
OPEN_TOWNS_PER_FULL_TOWN = 3
LINKED_TOWNS_PER_FULL_TOWN = 7
CORRIDOR_CELLS_PER_FULL_TOWN = 150
CONFLICT_FRACTION = 0.015
ADDITIONS_PER_TOWN = 3
CROWDED_TOWN_RATIO = 1.2
"""Crowded towns for each full town of a country, which gives 36 additions at 20,000 operators."""
ADDITION_DURATION_S = 120.0
WITHDRAWN_CHANNELS = (17, 18, 19)
"""These channels are above the band of every model and of the rural network."""
WITHDRAWAL_DURATION_S = 30.0
RURAL_SWEEP_COUNT, TOWN_SWEEP_COUNT = 2, 200
"""Random moves tried for each cell, to make the plan before a withdrawal unrelated to the one after it."""


class CountryOptions(NamedTuple):
    model: str
    operator_count: int | None
    """None omits the rural network."""
    seed: int
    region_count: int | None
    """The number of full or crowded towns. None scales it with `operator_count`."""
    rate: float | None
    """Changes a second. None spreads them over the family's duration."""
    cache: GrowthCache

    def count_towns(self, ratio: float = 1.0) -> int:
        return self.region_count or max(1, int(ratio * (self.operator_count or 0) / OPERATORS_PER_FULL_TOWN))


class ChannelPlan:
    """A channel for each cell of a network, which need not satisfy its relations."""

    def __init__(self, network: Network, channels: Sequence[int]) -> None:
        self.channels = list(channels)
        self._relations: list[list[Relation]] = [[] for _ in channels]
        for relation in network.relations:
            for cell in relation[0]:
                self._relations[cell].append(relation)

    def list_conflicts(self, cell: int, channel: int) -> list[int]:
        """Return the cells of the relations that `cell` would violate on `channel`, with repetitions."""
        conflicts: list[int] = []
        for cells, rule in self._relations[cell]:
            channels = [channel if each == cell else self.channels[each] for each in cells]
            if NO_CHANNEL not in channels and not rule.holds(channels):
                conflicts += cells
        return conflicts


def generate_country(options: CountryOptions) -> Embedding:
    """Return full towns, three times as many open ones and a corridor, without current channels."""
    return Embedding(_build_workload(_place_country(options, has_corridor=True), None), [])


def generate_on_air_country(options: CountryOptions) -> Embedding:
    """Return the network of `generate_country`, with current channels of which some conflict."""
    return _build_on_air_embedding(_place_country(options, has_corridor=True))


def generate_hub_country(options: CountryOptions) -> Embedding:
    """Return full and dense towns and a corridor, with hub cells in and between them, without channels."""
    return Embedding(_build_workload(_place_hub_country(options), None), [])


def generate_first_night(options: CountryOptions) -> Embedding:
    """Return the network of `generate_hub_country`, with current channels of which some conflict."""
    return _build_on_air_embedding(_place_hub_country(options))


def generate_linked_towns(options: CountryOptions) -> Embedding:
    """Return dense towns that have constraints with each other, without current channels."""
    numbers = range(options.count_towns() * LINKED_TOWNS_PER_FULL_TOWN)
    areas = [Area(towns.grow_dense_town, options.model, options.seed, number) for number in numbers]
    placement = _place_with_hubs([each.build_region() for each in options.cache.grow_areas(areas)], options)
    add_region_links(placement)
    return Embedding(_build_workload(placement, None), [])


def generate_site_country(options: CountryOptions) -> Embedding:
    """Return metros or ports, with hub cells in and between them, without current channels."""
    return Embedding(_build_workload(_place_site_country(options), None), [])


def generate_on_air_site_country(options: CountryOptions) -> Embedding:
    """Return the network of `generate_site_country`, with current channels of which some conflict."""
    return _build_on_air_embedding(_place_site_country(options))


def _place_site_country(options: CountryOptions) -> Placement:
    numbers = range(options.count_towns(SITE_MODELS[options.model].regions_per_full_town))
    areas = [Area(admission.grow_region, options.model, options.seed, number) for number in numbers]
    random = Random(f"country/{options.seed}")
    placement = place_regions(options.cache.grow_areas(areas), options.operator_count, random)
    add_hub_links(placement)
    return placement


def _build_on_air_embedding(placement: Placement) -> Embedding:
    """Return the network of `placement` with an imperfect plan as its current channels.

    The latest cells of the full towns took their least conflicting channel, without a retuning. Then random
    cells moved to a conflicting channel, until `CONFLICT_FRACTION` of all cells were in a conflict.
    """
    network, random = placement.network, placement.network.random
    plan, cell_count = ChannelPlan(network, network.planted), len(network.owners)
    conflicted: set[int] = set()
    for cell in (cell for cell in range(cell_count) if network.planted[cell] == NO_CHANNEL):
        conflicts = {channel: plan.list_conflicts(cell, channel) for channel in network.domains[cell]}
        plan.channels[cell] = channel = min(
            conflicts, key=lambda each: (len(conflicts[each]), random.random())
        )
        conflicted.update(conflicts[channel])
    for cell in random.sample(range(cell_count), cell_count):
        if len(conflicted) >= CONFLICT_FRACTION * cell_count:
            break
        channel = random.choice(network.domains[cell])
        if cell not in conflicted and (cells := plan.list_conflicts(cell, channel)):
            plan.channels[cell] = channel
            conflicted.update(cells)
    return Embedding(_build_workload(placement, plan.channels), [])


def generate_additions(options: CountryOptions) -> Embedding:
    """Return crowded towns, and additions at random times that have no free channel in the solution."""
    numbers = range(options.count_towns(CROWDED_TOWN_RATIO))
    growths = options.cache.grow_areas(
        [Area(towns.grow_town, options.model, options.seed, n) for n in numbers]
    )
    regions = [towns.build_crowded_town(growth, ADDITIONS_PER_TOWN) for growth in growths]
    network, step_lists, *_ = _place_with_hubs(regions, options)
    duration_s = sum(map(len, step_lists)) / options.rate if options.rate else ADDITION_DURATION_S
    schedule = [
        entry
        for steps in step_lists
        for entry in zip(_draw_times(len(steps), duration_s, network.random), steps, strict=True)
    ]
    return extract_changes(network, sorted(schedule, key=lambda entry: entry[0]))


def generate_withdrawal(options: CountryOptions) -> Embedding:
    """Return towns with three further channels in use, and a change for each operator that withdraws them.

    The full towns were grown without those channels, so every mix of revisions is satisfiable.
    """
    placement = _place_country(options, has_corridor=False)
    network, random = placement.network, placement.network.random
    network.domains = [(*domain, *WITHDRAWN_CHANNELS) for domain in network.domains]
    rows = tuple((channel, channel) for channel in WITHDRAWN_CHANNELS)
    network.relations = [
        (cells, replace(rule, tuples=rule.tuples + rows) if isinstance(rule, Forbidden) else rule)
        for cells, rule in network.relations
    ]
    plan, cells = ChannelPlan(network, placement.final_channels), range(len(network.owners))
    town_cells = [cell for cell in cells if network.cell_names[cell].startswith("x")]
    for cell in [*cells] * RURAL_SWEEP_COUNT + town_cells * TOWN_SWEEP_COUNT:
        if not plan.list_conflicts(cell, channel := random.choice(network.domains[cell])):
            plan.channels[cell] = channel
    workload = _build_workload(placement, plan.channels)
    documents = random.sample(workload.documents, len(workload.documents))
    duration_s = len(documents) / options.rate if options.rate else WITHDRAWAL_DURATION_S
    changes = []
    for at_s, document in zip(_draw_times(len(documents), duration_s, random), documents, strict=True):
        entries = {
            name: {"channels": list(cell.channels[: -len(WITHDRAWN_CHANNELS)]), "current": None}
            for name, cell in document.cells.items()
        }
        changes.append(Change(at_s, document.operator, {"cells": entries}))
    return Embedding(workload, changes)


def _draw_times(count: int, duration_s: float, random: Random) -> list[float]:
    return sorted(round(random.uniform(0, duration_s), 3) for _ in range(count))


def _place_hub_country(options: CountryOptions) -> Placement:
    placement = _place_country(options, has_corridor=True, grow_other_town=towns.grow_dense_town)
    add_hub_links(placement)
    return placement


def _place_country(
    options: CountryOptions,
    has_corridor: bool,
    grow_other_town: Callable[..., towns.Growth] = towns.grow_open_town,
) -> Placement:
    full_count = options.count_towns()
    town_count = full_count * (1 + OPEN_TOWNS_PER_FULL_TOWN)
    areas = [
        Area(
            towns.grow_town if number < full_count else grow_other_town,
            options.model,
            options.seed,
            number,
        )
        for number in range(town_count)
    ]
    if has_corridor:
        cell_count = full_count * CORRIDOR_CELLS_PER_FULL_TOWN
        areas.insert(0, Area(towns.grow_corridor, options.model, options.seed, town_count, (cell_count,)))
    regions = [
        towns.build_outgrown_town(growth) if area.grow is towns.grow_town else growth.build_region()
        for area, growth in zip(areas, options.cache.grow_areas(areas), strict=True)
    ]
    return _place_with_hubs(regions, options)


def _place_with_hubs(regions: Sequence[Region], options: CountryOptions) -> Placement:
    random = Random(f"country/{options.seed}")
    for region in regions:
        cells = random.sample(range(len(region.owners)), len(region.owners))
        for rank, share in enumerate(HUB_SHARES):
            for _ in range(max(1, round(share * len(region.owners)))):
                region.owners[cells.pop()] = Hub(rank)
    return place_regions(regions, options.operator_count, random)


def _build_workload(placement: Placement, current_channels: Sequence[int] | None) -> Workload:
    network = placement.network
    documents = network.build_documents()
    if current_channels is not None:
        documents = set_current_channels(documents, network.build_solution(current_channels))
    return Workload(documents, network.build_solution(placement.final_channels))
