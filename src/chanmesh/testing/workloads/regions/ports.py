"""Ports: duplex links on shared masts, whose owners keep their tenants free of intermodulation.

A rule is private to one operator, so the owner of a mast has a cell of its own for each tenant's transmitter.
A constraint ties the two, and the owner's rules name its own cells.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from functools import cache
from itertools import combinations
from math import dist, sqrt
from random import Random
from typing import NamedTuple

from chanmesh.model.rules import Allowed, Intermodulation, Offset, Rule, Separation
from chanmesh.testing.workloads.regions.admission import AreaModel, Plans, Rows
from chanmesh.testing.workloads.regions.region import Region

MAST_COUNT = 22
TENANT_COUNT = 45
MASTS_PER_OWNER = 1.5
COMBINER_SPACING = 2
"""The least distance between the transmitters of one mast, in channels."""
FOREIGN_RECEIVER_FRACTION = 0.3
"""The links whose other end belongs to another tenant."""


class Mast(NamedTuple):
    owner: Hashable
    position: tuple[float, float]


class Link(NamedTuple):
    mast: Mast
    tenant: Hashable
    receiver_tenant: Hashable
    radius: float
    domain: Sequence[int]
    """The indices of the transmitter's channels in the band."""


@cache
def _list_products(channel_count: int, transmitter_count: int) -> list[tuple[int, ...]]:
    rule = Intermodulation((), transmitters=transmitter_count)
    triples = [each for each in combinations(range(channel_count), 3) if not rule.holds(each)]
    quadruples = combinations(range(channel_count), 4) if transmitter_count == 3 else ()
    return [*triples, *(each for each in quadruples if each[0] + each[3] == each[1] + each[2])]


class CopyPort(AreaModel[Link]):
    """Channels are numbered from 1. An `offset` of 0 ties the owner's cell to the tenant's."""

    channel_count = 24
    first_channel, channel_step, duplex_distance = 1, 1, 40
    transmitter_count = 2
    masts_per_unit_area = 3.0
    regions_per_full_town = 3

    def __init__(self, random: Random) -> None:
        super().__init__(random)
        side, owner_count = sqrt(MAST_COUNT / self.masts_per_unit_area), round(MAST_COUNT / MASTS_PER_OWNER)
        self._masts = [
            Mast(
                self.draw_hub() or ("owner", random.randrange(owner_count)),
                (random.uniform(0, side), random.uniform(0, side)),
            )
            for _ in range(MAST_COUNT)
        ]

    def _draw_tenant(self) -> Hashable:
        return self.draw_hub() or int(TENANT_COUNT * self.random.random() ** 1.4)

    def draw_candidate(self) -> Link:
        random, tenant = self.random, self._draw_tenant()
        receiver_tenant = self._draw_tenant() if random.random() < FOREIGN_RECEIVER_FRACTION else tenant
        domain = sorted(random.sample(range(self.channel_count), random.randint(8, 16)))
        return Link(random.choice(self._masts), tenant, receiver_tenant, random.uniform(0.7, 1.3), domain)

    def _get_separation(self, first: Link, second: Link) -> int:
        """Return the least distance between the channels of two links on different masts, or 0."""
        ratio = 2 * dist(first.mast.position, second.mast.position) / (first.radius + second.radius)
        return 2 if ratio < 0.25 else 1 if ratio < 1 else 0

    def list_forbidden_rows(self, first: Link, second: Link) -> Rows:
        distance = COMBINER_SPACING if first.mast == second.mast else self._get_separation(first, second)
        if not distance:
            return ()
        return [
            (own, other) for own in first.domain for other in second.domain if abs(own - other) < distance
        ]

    def list_forbidden_sets(self) -> Iterable[Sequence[int]]:
        return _list_products(self.channel_count, self.transmitter_count)

    def get_owner_channel(self, index: int) -> int:
        """Return the number by which the owner of a mast knows the channel with `index`."""
        return self._get_channel(index)

    def build_tie(self, link: Link) -> Rule:
        """Return the constraint between the transmitter of `link` and the owner's cell for it."""
        return Offset((), 0)

    def _get_channel(self, index: int) -> int:
        return self.first_channel + self.channel_step * index

    def _get_receiver_channel(self, index: int) -> int:
        return self._get_channel(index) + self.duplex_distance

    def build_region(self, admitted: Sequence[Link], plans: Plans) -> Region:
        region, band = Region(), range(self.channel_count)
        numberings = self._get_channel, self._get_receiver_channel, self.get_owner_channel
        owner_cells: defaultdict[Mast, list[int]] = defaultdict(list)
        link_cells = []
        for index, link in enumerate(admitted):
            transmitter = region.add_cell(link.tenant, map(self._get_channel, link.domain))
            receiver = region.add_cell(link.receiver_tenant, map(self._get_receiver_channel, link.domain))
            # The owner does not know the tenant's list.
            owner_cell = region.add_cell(link.mast.owner, map(self.get_owner_channel, band))
            region.relations += [
                ((transmitter, receiver), Offset((), self.duplex_distance, "above")),
                ((transmitter, owner_cell), self.build_tie(link)),
            ]
            owner_cells[link.mast].append(owner_cell)
            link_cells.append((transmitter, receiver, owner_cell))
            for channels, plan in zip((region.channels, region.final_channels), plans, strict=True):
                if index < len(plan):
                    channels.update(
                        zip(link_cells[-1], (get(plan[index]) for get in numberings), strict=True)
                    )
        step = self.get_owner_channel(1) - self.get_owner_channel(0)
        for cells in owner_cells.values():
            if len(cells) > 1:
                region.relations.append((tuple(cells), Separation((), COMBINER_SPACING * step)))
            if len(cells) > 2:
                region.relations.append((tuple(cells), Intermodulation((), step, self.transmitter_count)))
        for first, second in combinations(range(len(admitted)), 2):
            pair = admitted[first], admitted[second]
            if pair[0].mast != pair[1].mast and (distance := self._get_separation(*pair)):
                # The tenants protect the direction that has the smaller margin.
                end = self.random.randrange(2)
                ends = link_cells[first][end], link_cells[second][end]
                region.relations.append((ends, Separation((), distance * self.channel_step)))
        return region


class TablePort(CopyPort):
    """Tenants write kHz, and `allowed` tables tie them to the owners' numbers. Products have three terms."""

    channel_count = 30
    first_channel, channel_step, duplex_distance = 156_025, 25, 4_600
    transmitter_count = 3
    masts_per_unit_area = 5.0

    def get_owner_channel(self, index: int) -> int:
        return index + 1

    def build_tie(self, link: Link) -> Rule:
        return Allowed(
            (), tuple((self._get_channel(each), self.get_owner_channel(each)) for each in link.domain)
        )
