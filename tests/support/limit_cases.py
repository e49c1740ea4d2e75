"""Solvable documents at the documented limits, each with a neighbour's change that contradicts it."""

from itertools import product
from random import Random
from typing import NamedTuple

from chanmesh import limits

LONG_LIST = range(1, limits.MAX_CHANNEL_COUNT + 1)


class Case(NamedTuple):
    """The sections of the operator a, and patches of its neighbour b."""

    document: dict
    neighbour: dict
    what_if: dict
    """It needs a cell of a to move."""
    contradiction: dict


def build_cells(domains, prefix="c"):
    return {f"{prefix}{index}": {"channels": list(domain)} for index, domain in enumerate(domains)}


def build_rule_case(domains, rules, moved_channel, violation, current=()):
    """The neighbour copies the first cells. `violation` has channels of those that break a rule."""
    cells = build_cells(domains)
    for cell, channel in zip(cells.values(), current, strict=False):
        cell["current"] = channel
    constraints = {}
    for index in range(len(violation)):
        cells[f"c{index}"]["shared_with"] = ["b"]
        constraints[f"k{index}"] = {"type": "offset", "cells": [f"y{index}", f"a/c{index}"], "distance": 0}
    return Case(
        {
            "cells": cells,
            "rules": {f"r{index}": {"cells": list(cells)} | rule for index, rule in enumerate(rules)},
        },
        {"cells": build_cells(domains[: len(violation)], "y"), "constraints": constraints},
        {"cells": build_cells([[moved_channel]], "y")},
        {"cells": build_cells([[channel] for channel in violation], "y")},
    )


def build_long_separation():
    return build_rule_case([LONG_LIST] * 10, [{"type": "separation", "distance": 1815}], 8000, [8000])


def build_wide_separation():
    domains = [range(index, index + 30) for index in range(limits.MAX_CELL_COUNT)]
    return build_rule_case(domains, [{"type": "separation", "distance": 1}], 20, [20, 20])


def build_many_rules():
    pairs = Random(1).sample(list(product(range(0, 2000, 2), range(1, 2000, 2))), limits.MAX_RULE_COUNT - 1)
    rules = [{"type": "separation", "cells": [f"c{i}", f"c{j}"], "distance": 1} for i, j in [(0, 1), *pairs]]
    return build_rule_case([range(30)] * limits.MAX_CELL_COUNT, rules, 7, [7, 7], [0, 1] * 1000)


def build_offset_chain():
    fields = {"type": "offset", "distance": 1, "direction": "above"}
    rules = [fields | {"cells": [f"c{index}", f"c{index + 1}"]} for index in range(49)]
    return build_rule_case([LONG_LIST] * 50, rules, 2000, [2000, 2001, 2005])


def build_table(rule_type):
    """Half of all combinations, which are `MAX_TUPLE_COUNT`."""
    domains = [range(200), range(100), range(100)]
    rows = [row for row in product(*domains) if sum(row) % 2 == (rule_type == "forbidden")]
    return build_rule_case(domains, [{"type": rule_type, "tuples": rows}], 7, [7, 7, 7])


def build_max_distinct():
    """Each cell shares one channel with one other."""
    count = limits.MAX_CELL_COUNT // 2
    domains = [
        [index // 2, *range(30 * index + count, 30 * index + count + 29)] for index in range(2 * count)
    ]
    rules = [
        {"type": "max_distinct", "count": count},
        {"type": "max_distinct", "cells": ["c0", "c1"], "count": 1},
    ]
    return build_rule_case(domains, rules, count, [count])


def build_intermodulation(cell_count, transmitters):
    """The channels 2pi + (i^2 mod p) of a prime p have no product."""
    current = [1000 * (134 * index + index**2 % 67) for index in range(cell_count)]
    domains = [{channel, *range(0, 25 * (limits.MAX_CHANNEL_COUNT - 1), 25)} for channel in current]
    rule = {"type": "intermodulation", "distance": 50, "transmitters": transmitters}
    return build_rule_case(domains, [rule], 500, [500, 600, 700], current)


def build_max_separation():
    rules = [{"type": "max_separation", "distance": 500}]
    return build_rule_case([LONG_LIST] * 10, rules, 9000, [9000, 9501])


def build_ranges():
    """The rows forbid windows of 16 channels around the diagonal."""
    rows = [[[start, start + 15]] * 2 for start in range(1, 8 * limits.MAX_RANGE_COUNT, 16)]
    return build_rule_case([LONG_LIST] * 2, [{"type": "forbidden", "ranges": rows}], 20, [100, 101])


def build_receivers(cell_count, transmitters):
    """Half of the cells only receive."""
    case = build_intermodulation(cell_count, transmitters)
    cells = case.document["cells"]
    case.document["rules"]["r0"]["receivers"] = ["c2", *list(cells)[cell_count // 2 + 1 :]]
    return case


def build_constraint_case(domain, constraints, moved_channel, contradicting_channels, cell_count=1):
    fields = {"cells": ["y0", "a/c0"]}
    return Case(
        {"cells": {"c0": {"channels": list(LONG_LIST), "shared_with": ["b"]}}},
        {
            "cells": build_cells([domain] * cell_count, "y"),
            "constraints": {f"k{index}": fields | each for index, each in enumerate(constraints)},
        },
        {"cells": build_cells([[moved_channel]], "y")},
        {"cells": build_cells(contradicting_channels, "y")},
    )


def build_many_constraints():
    """They nearly fill `MAX_LINK_BYTES`, as the rows of each shared table do."""
    constraints = [
        {"type": "separation", "cells": [f"y{index % 2000}", "a/c0"], "distance": 1 + index // 2000}
        for index in range(50_000)
    ]
    count = limits.MAX_CHANNEL_COUNT
    constraints[1]["distance"] = count
    return build_constraint_case([3 * count], constraints, 1, [[3 * count], [count // 2]], 2000)


def build_shared_offset():
    constraint = {"type": "offset", "distance": 40_000}
    domain = [40_000 + channel for channel in LONG_LIST]
    return build_constraint_case(domain, [constraint], 42_000, [range(100)])


def build_shared_max_separation():
    constraint = {"type": "max_separation", "distance": 100}
    return build_constraint_case(LONG_LIST, [constraint], 9000, [range(40_000, 40_100)])


def build_shared_table(constraint_type):
    constraint = {"type": constraint_type, "tuples": list(product(range(20), LONG_LIST))[1:]}
    if constraint_type == "allowed":
        return build_constraint_case(range(1, 20), [constraint], 0, [range(80, 160)])
    return build_constraint_case([100], [constraint], 1, [range(1, 20)])


CASES = {
    "separation-of-long-lists": build_long_separation,
    "separation-of-all-cells": build_wide_separation,
    "most-rules": build_many_rules,
    "offset": build_offset_chain,
    "forbidden": lambda: build_table("forbidden"),
    "allowed": lambda: build_table("allowed"),
    "max-distinct": build_max_distinct,
    "two-transmitters": lambda: build_intermodulation(limits.MAX_INTERMODULATION_CELL_COUNT, 2),
    "three-transmitters": lambda: build_intermodulation(limits.MAX_THREE_TRANSMITTER_CELL_COUNT, 3),
    "max-separation": build_max_separation,
    "forbidden-ranges": build_ranges,
    "receivers-of-two-transmitters": lambda: build_receivers(limits.MAX_INTERMODULATION_CELL_COUNT, 2),
    "receivers-of-three-transmitters": lambda: build_receivers(limits.MAX_THREE_TRANSMITTER_CELL_COUNT, 3),
    "shared-max-separation": build_shared_max_separation,
    "shared-separations": build_many_constraints,
    "shared-offset": build_shared_offset,
    "shared-forbidden": lambda: build_shared_table("forbidden"),
    "shared-allowed": lambda: build_shared_table("allowed"),
}
