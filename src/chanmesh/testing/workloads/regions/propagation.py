"""Interference models: where a transmitter may appear, and which rule two transmitters need."""

from abc import ABC, abstractmethod
from collections.abc import Hashable, Sequence
from math import atan2, cos, dist, sqrt, tau
from random import Random
from typing import NamedTuple

from chanmesh.model.rules import Forbidden, Rule, Separation


class Transmitter(NamedTuple):
    owner: Hashable
    domain: Sequence[int]
    position: tuple[float, ...]
    radius: float = 1.0
    azimuth: float = 0.0
    width: int = 1


class PropagationModel(ABC):
    cells_per_unit_area: float
    """The approximate density of a full town."""

    def __init__(self, cell_count: float, random: Random, width: float | None = None) -> None:
        """The area holds about `cell_count` cells when it is full. Without a `width`, it is a square."""
        self.random = random
        self.area = cell_count / self.cells_per_unit_area
        self._length, self._width = (self.area / width, width) if width else (sqrt(self.area),) * 2

    def draw_position(self) -> tuple[float, float]:
        return self.random.uniform(0, self._length), self.random.uniform(0, self._width)

    @abstractmethod
    def draw_transmitter(self) -> Transmitter: ...

    @abstractmethod
    def draw_rule(self, first: Transmitter, second: Transmitter) -> Rule | None:
        """Return the rule between `first` and `second`, or None if they do not interfere."""


class DiskModel(PropagationModel):
    """A unit-disk graph on 10 channels. An operator owns the transmitters of one small square."""

    cells_per_unit_area = 11.5

    def draw_transmitter(self) -> Transmitter:
        x, y = position = self.draw_position()
        domain = self.random.sample(range(1, 11), self.random.randint(5, 10))
        return Transmitter((int(3 * x), int(3 * y)), domain, position)

    def draw_rule(self, first: Transmitter, second: Transmitter) -> Rule | None:
        distance = dist(first.position, second.position)
        return Separation((), 2 if distance < 0.25 else 1) if distance < 1 else None


class SectorModel(PropagationModel):
    """Directional antennas on shared masts, with 16 channels, short lists and a co-site separation of 3."""

    cells_per_unit_area = 14.0

    def __init__(self, cell_count: float, random: Random, width: float | None = None) -> None:
        super().__init__(cell_count, random, width)
        self._masts = [self.draw_position() for _ in range(round(cell_count / 3))]

    def draw_transmitter(self) -> Transmitter:
        random = self.random
        mast = random.choice(self._masts)
        domain = random.sample(range(1, 17), random.randint(5, 10))
        return Transmitter((mast, random.randrange(2)), domain, mast, azimuth=random.uniform(0, tau))

    def draw_rule(self, first: Transmitter, second: Transmitter) -> Rule | None:
        if first.position == second.position:
            return Separation((), 3)
        bearing = atan2(second.position[1] - first.position[1], second.position[0] - first.position[0])
        radius = 0.8 + 0.6 * max(cos(bearing - first.azimuth), -cos(bearing - second.azimuth))
        ratio = dist(first.position, second.position) / radius
        return Separation((), 2 if ratio < 0.3 else 1) if ratio < 1 else None


class ShadowingModel(PropagationModel):
    """Macro and small cells under log-normal shadowing, on 10 channels that incumbents block by area.

    Operator sizes are skewed, and an operator's cells are spread over the whole area.
    """

    cells_per_unit_area = 14.0

    def __init__(self, cell_count: float, random: Random, width: float | None = None) -> None:
        super().__init__(cell_count, random, width)
        self._operator_count = cell_count / 2
        incumbent_count = round(self.area / 2)
        self._incumbents = [(self.draw_position(), random.randint(3, 10)) for _ in range(incumbent_count)]

    def draw_transmitter(self) -> Transmitter:
        position = self.draw_position()
        blocked = {channel for centre, channel in self._incumbents if dist(centre, position) < 1.3}
        domain = [channel for channel in range(1, 11) if channel not in blocked]
        owner = int(self._operator_count * self.random.random() ** 1.7)
        return Transmitter(owner, domain, position, radius=1.6 if self.random.random() < 0.15 else 0.7)

    def draw_rule(self, first: Transmitter, second: Transmitter) -> Rule | None:
        radius = (first.radius + second.radius) / 2 * self.random.lognormvariate(0, 0.35)
        ratio = dist(first.position, second.position) / radius
        return Separation((), 3 if ratio < 0.1 else 2 if ratio < 0.25 else 1) if ratio < 1 else None


class BuildingModel(PropagationModel):
    """Access points on five floors. Each occupies an aligned block of 1, 2 or 4 of 12 channels."""

    cells_per_unit_area = 22.0

    def draw_transmitter(self) -> Transmitter:
        random = self.random
        (x, y), floor = self.draw_position(), random.randrange(5)
        domain = sorted(random.sample(range(1, 13), random.randint(6, 10)))
        owner = int(1.5 * x), int(1.5 * y), floor
        return Transmitter(owner, domain, (x, y, 0.6 * floor), width=random.choice((1, 1, 2, 2, 4)))

    def draw_rule(self, first: Transmitter, second: Transmitter) -> Rule | None:
        if dist(first.position, second.position) >= 1:
            return None
        width = max(first.width, second.width)
        rows = [(a, b) for a in first.domain for b in second.domain if (a - 1) // width == (b - 1) // width]
        return Forbidden((), tuple(rows)) if rows else None


MODELS: dict[str, type[PropagationModel]] = {
    "disk": DiskModel,
    "sectors": SectorModel,
    "shadowing": ShadowingModel,
    "buildings": BuildingModel,
}
