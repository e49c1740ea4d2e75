"""Changes whose solution or refutation is a long forced chain.

A chain has two sides, of `span` operators and of half as many more. Its step joins them so that one side
must retune, and `final_channels` retunes the shorter one. A ring's step closes an odd cycle of band halves.
"""

from collections.abc import Hashable
from itertools import combinations, product
from random import Random

from chanmesh.model.rules import Allowed, Forbidden, Offset, Separation
from chanmesh.testing.workloads.regions.region import Region, Relation, Step

PAIR_COUNT = 15
"""The channels in each half of a microwave band."""
DUPLEX_SPACING = 20
SITE_SEPARATION = 2
BAND = range(1, 13)
CLASS_COUNT, CLASS_SIZE = 3, 4


def _draw_side_lengths(span: int, random: Random) -> list[int]:
    """Return the operator counts of the side of the step's owner, and of the other side."""
    return random.sample([span, span + (span + 1) // 2], 2)


class MicrowaveNetwork:
    """A hop's two radios transmit in opposite halves of the band, and all radios of a site in the same one.

    With `has_duplexers`, each hop has a spacing and a list of its own, and the site rules forbid, not allow.
    """

    def __init__(self, random: Random, has_duplexers: bool = False) -> None:
        self.region = Region()
        self.radios: list[list[int]] = []
        """For each site."""
        self._random = random
        self._has_duplexers = has_duplexers
        self._is_high: list[bool] = []
        self._pairs: dict[int, tuple[int, int]] = {}
        """The low and the high channel of each radio's hop."""

    def add_route(self, site_count: int, start: int | None = None) -> list[int]:
        """Add a line of sites that continues from `start`, or else begins in the low half."""
        sites = []
        for _ in range(site_count):
            sites.append(len(self.radios))
            self.radios.append([])
            self._is_high.append(start is not None and not self._is_high[start])
            if start is not None:
                self.region.relations += self.add_hop(start, sites[-1])
            start = sites[-1]
        return sites

    def add_hop(self, first: int, second: int) -> list[Relation]:
        """Add a radio to both sites. Return their site rules and, last, the relation between them."""
        random = self._random
        spacing = DUPLEX_SPACING + (random.randrange(4) if self._has_duplexers else 0)
        used = [self._pairs[radio] for site in (first, second) for radio in self.radios[site]]
        pairs = [(low, low + spacing) for low in range(1, PAIR_COUNT + 1)]
        free = [
            (low, high)
            for low, high in pairs
            if all(min(abs(low - a), abs(high - b)) >= SITE_SEPARATION for a, b in used)
        ]
        pair, relations = random.choice(free), []
        pairs = [each for each in pairs if each == pair or not self._has_duplexers or random.random() < 0.8]
        for site in (first, second):
            radio = self.region.add_cell(site, (channel for each in pairs for channel in each))
            self._pairs[radio], self.region.channels[radio] = pair, pair[self._is_high[site]]
            relations += [self._build_site_rule(radio, other) for other in self.radios[site]]
            self.radios[site].append(radio)
        return [*relations, ((self.radios[first][-1], self.radios[second][-1]), Offset((), spacing))]

    def swap_halves(self, sites: list[int]) -> dict[int, int]:
        """Return the channels of all radios, with those of `sites` in their other half."""
        radios = ((site, radio) for site in sites for radio in self.radios[site])
        return self.region.channels | {
            radio: self._pairs[radio][not self._is_high[site]] for site, radio in radios
        }

    def join_sites(self, first: int, second: int) -> None:
        """Add a hop whose radios exist, and a step in which the owner of `first` ties them together."""
        *site_rules, offset = self.add_hop(first, second)
        self.region.relations += site_rules
        self.region.steps.append(Step(offset[0][0], [offset], is_new_cell=False))

    def _build_site_rule(self, radio: int, other: int) -> Relation:
        rows: dict[bool, list[tuple[int, int]]] = {False: [], True: []}
        for a, b in product(self.region.domains[radio], self.region.domains[other]):
            rows[(a > PAIR_COUNT) == (b > PAIR_COUNT) and abs(a - b) >= SITE_SEPARATION].append((a, b))
        rule = Forbidden((), tuple(rows[False])) if self._has_duplexers else Allowed((), tuple(rows[True]))
        return (radio, other), rule


def build_half_chain(span: int, random: Random) -> Region:
    """Two microwave routes, and a new hop between two sites that transmit in the same half."""
    network = MicrowaveNetwork(random)
    routes = [network.add_route(length) for length in _draw_side_lengths(span, random)]
    region = network.region
    for route in routes:
        for near, far in zip(route, route[2:], strict=False):
            radios = network.radios[near][-1], network.radios[far][-1]
            if random.random() < 0.5 and region.channels[radios[0]] != region.channels[radios[1]]:
                region.relations.append((radios, Separation((), 1)))  # Overreach to the next site but one.
    network.join_sites(routes[0][0], routes[1][0])
    region.final_channels = network.swap_halves(min(routes, key=len))
    return region


def build_half_ring(span: int, random: Random) -> Region:
    network = MicrowaveNetwork(random)
    sites = network.add_route(span)
    network.join_sites(sites[0], sites[-1])
    return network.region


def build_duplexer_ring(span: int, random: Random) -> Region:
    """A ring whose hops have unequal spacings and lists, with spurs outside the contradiction."""
    network = MicrowaveNetwork(random, has_duplexers=True)
    sites = network.add_route(span)
    network.join_sites(sites[0], sites[-1])
    for site in random.sample(sites, span // 3):
        network.add_route(random.randint(1, 3), start=site)
    return network.region


def build_shift_chain(span: int, random: Random) -> Region:
    """Each cell's only alternative is the channel of the next one. A new cell needs either side's first."""
    region, first_channels = Region(), random.sample(BAND, 2)
    sides, alternatives = [], {}
    for channel, length in zip(first_channels, _draw_side_lengths(span, random), strict=True):
        cells: list[int] = []
        for _ in range(length):
            following = random.choice([each for each in BAND if each != channel])
            cell = region.add_cell(len(region.owners), (channel, following))
            region.channels[cell], alternatives[cell], channel = channel, following, following
            region.relations += [((cell, previous), Separation((), 1)) for previous in cells[-1:]]
            cells.append(cell)
        sides.append(cells)
    cell, shorter = region.add_cell(region.owners[0], first_channels), min(sides, key=len)
    region.steps.append(Step(cell, [((cell, side[0]), Separation((), 1)) for side in sides]))
    region.final_channels = region.channels | {each: alternatives[each] for each in shorter}
    region.final_channels[cell] = region.channels[shorter[0]]
    return region


def build_table_chain(span: int, random: Random) -> Region:
    """Two trees of `allowed` tables that preserve a hidden class of channels, and a table that rotates it."""
    region = Region()
    classes: dict[int, list[list[int]]] = {}

    def build_table(cell: int, other: int, rotation: int = 0) -> Relation:
        rows = [
            (a, b)
            for index, group in enumerate(classes[cell])
            for (i, a), (j, b) in product(
                enumerate(group), enumerate(classes[other][(index + rotation) % CLASS_COUNT])
            )
            if i == j or random.random() < 0.4
        ]
        return (cell, other), Allowed((), tuple(sorted(rows)))

    def add_cell(owner: Hashable, parent: int | None) -> int:
        channels = random.sample(range(1, 31), CLASS_COUNT * CLASS_SIZE)
        cell = region.add_cell(owner, channels)
        classes[cell] = [channels[index::CLASS_COUNT] for index in range(CLASS_COUNT)]
        region.channels[cell] = channels[0]
        if parent is not None:
            region.relations.append(build_table(cell, parent))
        return cell

    sides = []
    for length in _draw_side_lengths(span, random):
        first_cell, parent = len(region.owners), None
        for index in range(length):
            parent = add_cell(owner := len(region.owners), parent)
            if index % 3 == 1:  # The path continues from a private cell.
                parent = add_cell(owner, parent)
            if index % 5 == 4:
                add_cell(len(region.owners), parent)
        sides.append(range(first_cell, len(region.owners)))
    region.steps.append(Step(0, [build_table(0, sides[1][0], rotation=1)], is_new_cell=False))
    shorter = min(sides, key=len)
    final_class = -1 if shorter is sides[0] else 1
    region.final_channels = region.channels | {cell: classes[cell][final_class][0] for cell in shorter}
    return region


def build_corridor_chain(span: int, random: Random) -> Region:
    """Cells along a road reuse 3 or 4 channels in turn. An inserted cell shifts one side."""
    region, channels = Region(), random.sample(BAND, random.randint(3, 4))
    width, (left_count, right_count) = len(channels), _draw_side_lengths(span, random)
    cells = [region.add_cell(index, channels) for index in range(left_count + right_count)]
    region.channels = {cell: channels[cell % width] for cell in cells}
    new_cell = region.add_cell(left_count - 1, channels)
    cells.insert(left_count, new_cell)
    step = Step(new_cell, [])
    windows = (cells[index : index + width] for index in range(len(cells)))
    for second, first in sorted({pair for window in windows for pair in combinations(sorted(window), 2)}):
        (step.relations if first == new_cell else region.relations).append(
            ((first, second), Separation((), 1))
        )
    region.steps.append(step)
    shift = left_count < right_count
    region.final_channels = {cell: channels[(index - shift) % width] for index, cell in enumerate(cells)}
    return region
