"""Metros: about 500 sectors with carriers of mixed widths, whose overlaps are `forbidden` tables."""

from collections.abc import Hashable, Sequence
from itertools import combinations
from math import atan2, cos, dist, sqrt, tau
from random import Random
from typing import NamedTuple

from chanmesh.model.rules import Forbidden
from chanmesh.testing.workloads.regions.admission import AreaModel, Plans, Rows
from chanmesh.testing.workloads.regions.region import Region

SITE_COUNT = 235
SITES_PER_OPERATOR = 2.5
GUARD_RATIO = 0.3
"""Sectors within this fraction of their interference radius need a free slot between their carriers."""


class Site(NamedTuple):
    owner: Hashable
    position: tuple[float, float]
    slots: frozenset[int]
    """The slots that the owner is licensed for and that no incumbent blocks."""


class Sector(NamedTuple):
    mast: Site
    azimuth: float
    width: int
    """The carrier's width, in slots."""
    domain: Sequence[int]


class SlotMetro(AreaModel[Sector]):
    """A channel is the lowest of the 1, 2 or 4 slots that a carrier occupies, in a band of 20 slots."""

    slot_count = 20
    widths: Sequence[int] = (1, 1, 2, 2, 2, 4)
    sites_per_unit_area = 2.3
    regions_per_full_town = 1

    def __init__(self, random: Random) -> None:
        super().__init__(random)
        self._side = sqrt(SITE_COUNT / self.sites_per_unit_area)
        band = range(self.slot_count)
        offices = [self._draw_position() for _ in range(round(SITE_COUNT / SITES_PER_OPERATOR))]
        licences = [frozenset(band) - set(random.sample(band, random.randint(0, 3))) for _ in offices]
        incumbents = [(self._draw_position(), random.choice(band)) for _ in range(round(self._side**2 / 4))]
        self._sites = []
        for position in (self._draw_position() for _ in range(SITE_COUNT)):
            nearest = sorted(range(len(offices)), key=lambda index: dist(offices[index], position))
            owner = random.choice(nearest[:4])
            blocked = {slot for centre, slot in incumbents if dist(centre, position) < 1.3}
            self._sites.append(Site(self.draw_hub() or owner, position, licences[owner] - blocked))

    def _draw_position(self) -> tuple[float, float]:
        return self.random.uniform(0, self._side), self.random.uniform(0, self._side)

    def get_channel(self, first_slot: int, width: int) -> int:
        return first_slot + 1

    def list_first_slots(self, width: int) -> range:
        return range(self.slot_count - width + 1)

    def draw_candidate(self) -> Sector:
        while True:
            site, width = self.random.choice(self._sites), self.random.choice(self.widths)
            starts = self.list_first_slots(width)
            domain = [start for start in starts if site.slots.issuperset(range(start, start + width))]
            if len(domain) > 1:
                return Sector(site, self.random.uniform(0, tau), width, domain)

    def list_forbidden_rows(self, first: Sector, second: Sector) -> Rows:
        (x, y), (other_x, other_y) = first.mast.position, second.mast.position
        if (distance := dist((x, y), (other_x, other_y))) > 1.2:
            return ()
        bearing = atan2(other_y - y, other_x - x)
        radius = 0.7 + 0.5 * max(cos(bearing - first.azimuth), -cos(bearing - second.azimuth))
        if distance >= radius:
            return ()
        # The sectors of one site are synchronized, so they need no guard.
        guard = int(0 < distance < GUARD_RATIO * radius)
        return [
            (own, other)
            for own in first.domain
            for other in second.domain
            if -second.width - guard < other - own < first.width + guard
        ]

    def build_region(self, admitted: Sequence[Sector], plans: Plans) -> Region:
        region = Region()
        channels = [{slot: self.get_channel(slot, each.width) for slot in each.domain} for each in admitted]
        for sector, numbers in zip(admitted, channels, strict=True):
            region.add_cell(sector.mast.owner, numbers.values())
        for first, second in combinations(range(len(admitted)), 2):
            if rows := self.list_forbidden_rows(admitted[first], admitted[second]):
                tuples = tuple((channels[first][own], channels[second][other]) for own, other in rows)
                region.relations.append(((first, second), Forbidden((), tuples)))
        region.channels, region.final_channels = (
            {cell: channels[cell][slot] for cell, slot in enumerate(plan)} for plan in plans
        )
        return region


class CarrierMetro(SlotMetro):
    """A channel is the centre in kHz of a carrier of 5 to 40 MHz. From 20 MHz, the raster is 10 MHz."""

    slot_count = 30
    widths = (1, 2, 2, 2, 3, 4, 4, 8)

    def get_channel(self, first_slot: int, width: int) -> int:
        return 3_550_000 + 5_000 * first_slot + 2_500 * width

    def list_first_slots(self, width: int) -> range:
        return range(0, self.slot_count - width + 1, 2 if width >= 4 else 1)
