"""Turns regions into documents and a change stream."""

from collections.abc import Sequence
from random import Random
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from chanmesh.errors import InputError
from chanmesh.model.rules import Allowed, Forbidden, Offset, Rule, Separation
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.network import PlantedNetwork, Workload
from chanmesh.testing.workloads.regions.region import Hub, Region, Step
from chanmesh.testing.workloads.scale_free import HUB_COUNT, Level, generate_scale_free

RURAL_LEVEL = Level(12, (6, 12), 2)
HUBS_PER_REGION = 2
NO_CHANNEL = -1


class Embedding(NamedTuple):
    workload: Workload
    """The network before the first step, with a solution."""
    changes: list[Change]
    """One change for each step."""


class Placement(NamedTuple):
    """Regions in a network, whose `planted` holds their `channels`, or else `NO_CHANNEL`."""

    network: PlantedNetwork
    steps: list[list[Step]]
    """For each region, in the network's cell numbers."""
    final_channels: list[int]
    """For each cell, its channel after the last step."""
    cells: list[range]
    """For each region, its cell numbers. The rural cells precede them."""


def embed_regions(
    regions: Sequence[Region], operator_count: int | None, interval_s: float, random: Random
) -> Embedding:
    """Place `regions`, and schedule each region's steps `interval_s` apart."""
    placement = place_regions(regions, operator_count, random)
    schedule = [
        (interval_s * (rank + index / len(regions)), step)
        for index, steps in enumerate(placement.steps)
        for rank, step in enumerate(steps)
    ]
    return extract_changes(placement.network, sorted(schedule, key=lambda entry: entry[0]))


def place_regions(regions: Sequence[Region], operator_count: int | None, random: Random) -> Placement:
    """Give the cells of `regions` to operators of a rural network, or to new ones if there is none."""
    hub_ranks = {owner: owner.rank for region in regions for owner in region.owners if isinstance(owner, Hub)}
    owner_lists = [
        [each for each in dict.fromkeys(region.owners) if each not in hub_ranks] for region in regions
    ]
    owner_count = sum(map(len, owner_lists))
    hubs = range(len(hub_ranks) if operator_count is None else HUB_COUNT)
    if operator_count is None:
        network = PlantedNetwork(owner_count + len(hubs), random)
    elif operator_count < owner_count + HUB_COUNT:
        raise InputError(
            f"operator_count: {operator_count} is less than the {owner_count + HUB_COUNT} needed"
        )
    else:
        network = generate_scale_free(RURAL_LEVEL, operator_count, random)
    free_operators = random.sample(range(len(hubs), len(network.operator_cells)), owner_count)
    rural_cells = [list(cells) for cells in network.operator_cells]
    placement = Placement(network, [], list(network.planted), [])
    for region, owners in zip(regions, owner_lists, strict=True):
        # Without a rural network, an operator that was left out here would have no cell.
        hub_count = 0 if operator_count is None else min(HUBS_PER_REGION, len(owners) - 1)
        operators = random.sample(hubs, hub_count)
        operators += [free_operators.pop() for _ in owners[len(operators) :]]
        mapping = dict(zip(random.sample(owners, len(owners)), operators, strict=True)) | hub_ranks
        _add_region(placement, region, [mapping[owner] for owner in region.owners], rural_cells)
    return placement


def _add_region(
    placement: Placement, region: Region, operators: list[int], rural_cells: list[list[int]]
) -> None:
    """Add all cells, relations and steps of `region`.

    Names, order and declarers are shuffled, so that they do not show the order of growth. One cell of each
    operator must also differ from one of its rural cells.
    """
    network, random, index = placement.network, placement.network.random, len(placement.steps)
    cells: dict[int, int] = {}
    tied_operators: set[int] = set()
    placement.cells.append(range(len(network.owners), len(network.owners) + len(operators)))
    for cell in random.sample(range(len(operators)), len(operators)):
        operator = operators[cell]
        cells[cell] = network.add_cell(operator, region.domains[cell], f"x{index}_{len(cells)}")
        network.planted.append(region.channels.get(cell, NO_CHANNEL))
        placement.final_channels.append(region.final_channels.get(cell, network.planted[-1]))
        if cell in region.channels and rural_cells[operator] and operator not in tied_operators:
            rural_cell = random.choice(rural_cells[operator])
            if network.planted[rural_cell] not in (region.channels[cell], region.final_channels.get(cell)):
                network.add_relation((cells[cell], rural_cell), Separation((), 1))
                tied_operators.add(operator)
    for members, rule in random.sample(region.relations, len(region.relations)):
        if random.random() < 0.5:
            members, rule = members[::-1], _reverse_rule(rule)
        network.add_relation([cells[cell] for cell in members], rule)
    placement.steps.append(
        [
            Step(
                cells[step.cell],
                [(tuple(cells[cell] for cell in members), rule) for members, rule in step.relations],
                step.is_new_cell,
            )
            for step in region.steps
        ]
    )


def _reverse_rule(rule: Rule) -> Rule:
    """Return the rule that is equivalent to `rule` on its cells in reverse order."""
    if isinstance(rule, Allowed | Forbidden):
        return replace(rule, tuples=tuple(sorted(row[::-1] for row in rule.tuples)))
    if isinstance(rule, Offset) and rule.direction != "either":
        return replace(rule, direction="below" if rule.direction == "above" else "above")
    return rule


def extract_changes(network: PlantedNetwork, schedule: list[tuple[float, Step]]) -> Embedding:
    """Build the final documents, and move each step's entries into a patch. The consents stay."""
    for _, step in schedule:
        network.relations += step.relations
    documents = {document.operator: document for document in network.build_documents()}
    solution = network.build_solution()
    changes = []
    for at_s, step in reversed(schedule):
        owner = network.owners[step.cell]
        document = documents[network.get_operator_name(owner)]
        patch: dict[str, dict[str, Any]] = {}
        if step.is_new_cell:
            name = network.cell_names[step.cell]
            patch["cells"] = {name: document.cells.pop(name)}
            del solution[document.operator][name]
        for cells, _ in step.relations:
            section = "rules" if network.owners[cells[-1]] == owner else "constraints"
            name, entry = getattr(document, section).popitem()
            patch.setdefault(section, {})[name] = entry
        changes.append(
            Change(round(at_s, 3), document.operator, msgspec.json.decode(msgspec.json.encode(patch)))
        )
    return Embedding(Workload(list(documents.values()), solution), changes[::-1])
