"""Random documents with every kind of rule, for the tests of the local solver and of its audit."""

from itertools import product

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import (
    Allowed,
    Forbidden,
    Intermodulation,
    MaxDistinct,
    MaxSeparation,
    Offset,
    Separation,
)

NAMES = ("a", "b", "c", "d", "e")
CHANNELS = range(12)


def draw_rule(random, domains):
    rule_type = random.choice(
        [Separation, MaxSeparation, Offset, Forbidden, Allowed, MaxDistinct, Intermodulation]
    )
    cell_count = 2 if rule_type is Offset else random.randint(1 if rule_type is Forbidden else 2, 4)
    cells = tuple(random.sample(NAMES, cell_count))
    if rule_type in (Forbidden, Allowed):
        fraction = 0.25 if rule_type is Forbidden else 0.6
        rows = product(*(domains[cell] for cell in cells))
        return rule_type(cells, tuple(row for row in rows if random.random() < fraction))
    if rule_type is Intermodulation:
        return Intermodulation(cells, random.randint(1, 2), random.randint(2, 3))
    if rule_type is Offset:
        return Offset(cells, random.randint(0, 3), random.choice(["either", "above", "below"]))
    if rule_type is MaxSeparation:
        return MaxSeparation(cells, random.randint(0, 8))
    return rule_type(cells, random.randint(1, 3))


def draw_document(random, operator="solo", max_rule_count=6):
    domains = {name: tuple(random.sample(CHANNELS, random.randint(2, 5))) for name in NAMES}
    rules = {f"r{index}": draw_rule(random, domains) for index in range(random.randint(1, max_rule_count))}
    return Document(operator, {name: Cell(domain) for name, domain in domains.items()}, rules)
