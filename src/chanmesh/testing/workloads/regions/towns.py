"""Towns and cities, grown cell by cell. A central solver admits a cell if any retuning makes room for it."""

from collections import deque
from dataclasses import replace
from random import Random

from chanmesh.testing.workloads.regions.propagation import PropagationModel, Transmitter
from chanmesh.testing.workloads.regions.region import IncrementalSolver, Region, Relation, Step

TOWN_SIZES = range(100, 171)
TOWN_CONFLICT_LIMIT = 10_000
FULL_REJECTION_COUNT = 60
"""A town is full after this many consecutive rejections."""
CITY_SIZES = range(800, 1401)
"""The cell count of a city if it were full."""
CITY_CONFLICT_LIMIT = 300
CITY_WINDOW, CITY_REJECTION_COUNT = 60, 42
"""A city is dense once `CITY_REJECTION_COUNT` of the last `CITY_WINDOW` candidates were rejected."""
ADDITION_COUNT = 5
OPEN_OCCUPANCY = 0.4, 0.75
"""The range of an open town's cell count, relative to that of a full one."""
CORRIDOR_OCCUPANCY = 0.5
"""At about this fraction of a full town's density, a corridor rejects as many candidates as a city."""
CORRIDOR_WIDTH = 1.5
"""The corridor's width, in interference radii."""


class Growth:
    """The admitted transmitters of one area, with the solution after each admission."""

    def __init__(self, model: PropagationModel, conflict_limit: int) -> None:
        self._model = model
        self._conflict_limit = conflict_limit
        self.transmitters: list[Transmitter] = []
        self.relations: list[list[Relation]] = []
        """For each cell, its relations to earlier cells."""
        self.solutions: list[dict[int, int]] = []
        self.refuted: tuple[Transmitter, list[Relation]] | None = None
        """The first candidate since the last admission that provably does not fit."""

    def try_candidate(self, solver: IncrementalSolver) -> bool:
        """Draw a transmitter, and return whether `solver` admitted it."""
        candidate, cell = self._model.draw_transmitter(), len(self.transmitters)
        relations: list[Relation] = [
            ((cell, index), rule)
            for index, other in enumerate(self.transmitters)
            if (rule := self._model.draw_rule(candidate, other)) is not None
        ]
        # The order is random so that solutions do not favour low channels.
        solver.set_cell(cell, self._model.random.sample(candidate.domain, len(candidate.domain)))
        selector = solver.add_relations(relations)
        verdict = solver.solve([selector], self._conflict_limit)
        if verdict:
            self.transmitters.append(candidate)
            self.relations.append(relations)
            self.solutions.append(solver.get_channels())
            self.refuted = None
        elif verdict is False and self.refuted is None:
            self.refuted = candidate, relations
        solver.fix_selector(selector, bool(verdict))
        return bool(verdict)

    def build_region(self, cell_count: int | None = None) -> Region:
        """Return the first `cell_count` cells, by default all."""
        region = Region()
        for transmitter, relations in zip(self.transmitters[:cell_count], self.relations, strict=False):
            region.channels = self.solutions[region.add_cell(transmitter.owner, transmitter.domain)]
            region.relations += relations
        return region

    def has_free_channel(self, cell: int, channels: dict[int, int]) -> bool:
        """Return whether `cell` fits the cells in `channels` without a retuning."""
        rules = [(rule, channels[other]) for (_, other), rule in self.relations[cell] if other in channels]
        return any(
            all(rule.holds((channel, other_channel)) for rule, other_channel in rules)
            for channel in self.transmitters[cell].domain
        )


def grow_town(model_type: type[PropagationModel], random: Random) -> Growth:
    """Fill an area. If its cell count is outside `TOWN_SIZES`, start again with a corrected area."""
    nominal_size = target_size = random.uniform(TOWN_SIZES[10], TOWN_SIZES[-10])
    while True:
        growth, solver = Growth(model_type(nominal_size, random), TOWN_CONFLICT_LIMIT), IncrementalSolver()
        rejection_count = 0
        while rejection_count < FULL_REJECTION_COUNT:
            rejection_count = 0 if growth.try_candidate(solver) else rejection_count + 1
        if len(growth.transmitters) in TOWN_SIZES:
            return growth
        nominal_size *= target_size / len(growth.transmitters)


def grow_overfull_town(model_type: type[PropagationModel], random: Random) -> Growth:
    """Return a full town whose last rejected candidates include a refuted one."""
    growth = grow_town(model_type, random)
    while growth.refuted is None:
        growth = grow_town(model_type, random)
    return growth


def grow_open_town(model_type: type[PropagationModel], random: Random) -> Growth:
    """Return a town that still has room."""
    nominal_size = random.choice(TOWN_SIZES)
    return _grow_area(model_type(nominal_size, random), round(nominal_size * random.uniform(*OPEN_OCCUPANCY)))


def grow_dense_town(model_type: type[PropagationModel], random: Random) -> Growth:
    """Return a town that is as dense as a city, and so easier than a full one."""
    return _grow_area(model_type(random.choice(TOWN_SIZES), random), None)


def grow_city(model_type: type[PropagationModel], random: Random) -> Growth:
    return _grow_area(model_type(random.choice(CITY_SIZES), random), None)


def grow_corridor(model_type: type[PropagationModel], random: Random, cell_count: int) -> Growth:
    """Return a strip along a road, in which each cell interferes only with those of nearby sections."""
    return _grow_area(model_type(cell_count / CORRIDOR_OCCUPANCY, random, CORRIDOR_WIDTH), cell_count)


def _grow_area(model: PropagationModel, cell_count: int | None) -> Growth:
    """Admit `cell_count` cells, or with None until the area is dense. Keep only the last solution."""
    growth, solver = Growth(model, CITY_CONFLICT_LIMIT), IncrementalSolver()
    admissions: deque[bool] = deque(maxlen=CITY_WINDOW)
    rejection_limit = CITY_REJECTION_COUNT if cell_count is None else CITY_WINDOW
    while admissions.count(False) < rejection_limit and len(growth.transmitters) != cell_count:
        admissions.append(growth.try_candidate(solver))
    for solution in growth.solutions[:-1]:
        solution.clear()
    return growth


def build_overfull_town(growth: Growth) -> Region:
    """Return a full town, with one step that adds a refuted cell."""
    assert growth.refuted is not None
    (transmitter, relations), region = growth.refuted, growth.build_region()
    return replace(region, steps=[Step(region.add_cell(transmitter.owner, transmitter.domain), relations)])


def build_outgrown_town(growth: Growth) -> Region:
    """Return a full town whose `channels` omit the latest cells, some of which have no free channel."""
    cell_count, _ = _find_crowded_state(growth, ADDITION_COUNT)
    return replace(
        growth.build_region(), channels=growth.solutions[cell_count - 1], final_channels=growth.solutions[-1]
    )


def _find_crowded_state(growth: Growth, addition_count: int) -> tuple[int, list[int]]:
    """Return the last cell count whose solution has no room for `addition_count` later cells, and those."""
    additions: list[int] = []
    cell_count = len(growth.transmitters)
    while len(additions) < addition_count and cell_count > len(growth.transmitters) * 3 // 4:
        cell_count -= 1
        later_cells, channels = range(cell_count, len(growth.transmitters)), growth.solutions[cell_count - 1]
        additions = [cell for cell in later_cells if not growth.has_free_channel(cell, channels)]
    return cell_count, additions[:addition_count]


def build_crowded_town(growth: Growth, addition_count: int = ADDITION_COUNT) -> Region:
    """Return a town shortly before it was full, with steps that add later cells without a free channel."""
    cell_count, additions = _find_crowded_state(growth, addition_count)
    region = growth.build_region(cell_count)
    indices = {cell: cell for cell in range(cell_count)}
    for cell in additions:
        transmitter = growth.transmitters[cell]
        indices[cell] = index = region.add_cell(transmitter.owner, transmitter.domain)
        relations: list[Relation] = [
            ((index, indices[other]), rule) for (_, other), rule in growth.relations[cell] if other in indices
        ]
        region.steps.append(Step(index, relations))
    region.final_channels = {index: growth.solutions[-1][cell] for cell, index in indices.items()}
    return region
