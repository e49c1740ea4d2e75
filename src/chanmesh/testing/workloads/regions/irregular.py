"""Contradictions that pass through each operator's private rules.

Each builder takes the operator count. The constraints are a minimal unsatisfiable set, and one is a step.
"""

from collections.abc import Callable
from itertools import combinations, product
from random import Random

from chanmesh.model.rules import Allowed, Forbidden, Intermodulation, MaxDistinct, Offset, Rule, Separation
from chanmesh.testing.workloads.regions.region import IncrementalSolver, Region, Relation, Step

DUPLEX_OFFSET = 100
CONFLICT_LIMIT = 10**7

AddOperator = Callable[[Region, int], list[int]]
"""Adds an operator's cells and private rules, and returns the cells that constraints may name."""


def build_private_clique(operator_count: int, random: Random) -> Region:
    """A clique of private cells with one channel too few. Each edge joins two cells of its own."""
    channels = range(1, operator_count)
    region = Region()
    for operator in range(operator_count):
        region.add_cell(operator, [channel + DUPLEX_OFFSET for channel in channels])
        region.channels[operator] = max(1, operator) + DUPLEX_OFFSET
    for pair in combinations(range(operator_count), 2):
        cells = tuple(region.add_cell(operator, channels) for operator in pair)
        for operator, cell in zip(pair, cells, strict=True):
            region.relations.append(((operator, cell), Offset((), DUPLEX_OFFSET)))
            region.channels[cell] = max(1, operator)
        if pair == (0, 1):
            region.steps.append(Step(cells[0], [(cells, Separation((), 1))], is_new_cell=False))
        else:
            region.relations.append((cells, Separation((), 1)))
    return region


def build_private_graph(operator_count: int, random: Random) -> Region:
    """A random graph of separations. Each operator's shared cells are duplex partners of a private cell."""
    band = range(1, 4 + operator_count // 5)

    def add_operator(region: Region, operator: int) -> list[int]:
        domain = random.sample(band, random.randint(len(band) - 1, len(band)))
        private_cell = region.add_cell(operator, [channel + DUPLEX_OFFSET for channel in domain])
        cells = [region.add_cell(operator, band) for _ in range(random.randint(2, 3))]
        region.relations += [((private_cell, cell), Offset((), DUPLEX_OFFSET)) for cell in cells]
        return cells

    return _grow_contradiction(
        operator_count, random, add_operator, lambda: Separation((), random.choice((1, 1, 1, 2)))
    )


def build_private_tables(operator_count: int, random: Random) -> Region:
    """Random `forbidden` tables between operators that each allow a secret list of configurations."""
    band = range(1, 7)

    def add_operator(region: Region, operator: int) -> list[int]:
        cells = [region.add_cell(operator, band) for _ in range(3)]
        rows = random.sample(list(product(band, repeat=3)), random.randint(8, 20))
        region.relations.append((tuple(cells), Allowed((), tuple(sorted(rows)))))
        return cells

    def draw_constraint() -> Rule:
        return Forbidden((), tuple(sorted(random.sample(list(product(band, band)), random.randint(8, 16)))))

    return _grow_contradiction(operator_count, random, add_operator, draw_constraint)


def build_private_sites(operator_count: int, random: Random) -> Region:
    """Separations between sites whose private rules limit the distinct channels and intermodulation."""
    band = range(1, 9)

    def add_operator(region: Region, operator: int) -> list[int]:
        cells = [region.add_cell(operator, random.sample(band, random.randint(6, 7))) for _ in range(4)]
        region.relations += [
            (tuple(cells[:3]), MaxDistinct((), 2)),
            (tuple(cells[1:]), Intermodulation(())),
            ((cells[0], cells[3]), Offset((), random.randint(1, 3))),
            ((cells[1], cells[3]), Separation((), 2)),
        ]
        return cells[:3]

    return _grow_contradiction(
        operator_count, random, add_operator, lambda: Separation((), random.randint(1, 3))
    )


def _grow_contradiction(
    operator_count: int, random: Random, add_operator: AddOperator, draw_constraint: Callable[[], Rule]
) -> Region:
    """Add random constraints until there is no solution, and delete those that the refutation does not need.

    Start again unless the remaining constraints involve all `operator_count` operators.
    """
    while True:
        region, solver = Region(), IncrementalSolver()
        shared_cells = [add_operator(region, operator) for operator in range(operator_count)]
        for cell, domain in enumerate(region.domains):
            solver.set_cell(cell, domain)
        solver.fix_selector(solver.add_relations(region.relations), True)
        constraints: dict[int, Relation] = {}
        while solver.solve(list(constraints), CONFLICT_LIMIT) is not False:
            # Operators declare in turn, so that none has too few constraints to take part.
            first = len(constraints) % operator_count
            second = (first + random.randrange(1, operator_count)) % operator_count
            cells = random.choice(shared_cells[first]), random.choice(shared_cells[second])
            relation: Relation = cells, draw_constraint()
            constraints[solver.add_relations([relation])] = relation
        for selector in random.sample(list(constraints), len(constraints)):
            if solver.solve([other for other in constraints if other != selector], CONFLICT_LIMIT) is False:
                del constraints[selector]
        owners = {region.owners[cell] for pair, _ in constraints.values() for cell in pair}
        if len(owners) == operator_count:
            trigger = constraints.pop(random.choice(list(constraints)))
            if solver.solve(list(constraints), CONFLICT_LIMIT):
                region.channels = solver.get_channels()
                region.relations += constraints.values()
                region.steps.append(Step(trigger[0][0], [trigger], is_new_cell=False))
                return region
