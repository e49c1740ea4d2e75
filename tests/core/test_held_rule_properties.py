"""Random saves beside blocked and refuted ones, against a brute-force oracle on the plain documents."""

from itertools import combinations, product
from random import Random

import pytest

from chanmesh.checkers.problem import merge_patch
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation
from tests.support.held_saves import NEW_CELL

CELLS = ("u", "v", "w")
PAIRS = list(combinations(CELLS, 2))
CHANNELS = range(1, 7)
BLOCKER = {"cells": {"x": {"channels": [2]}}}
"""It needs the offline b to leave channel 2."""


def get_distance(document, pair):
    rules = document["rules"].values()
    return max((rule["distance"] for rule in rules if set(pair) <= set(rule["cells"])), default=0)


def list_allowed(document, pair):
    rows = product(*(document["cells"][cell]["channels"] for cell in pair))
    return {row for row in rows if abs(row[0] - row[1]) >= get_distance(document, pair)}


def draw_rule(random):
    cells = random.sample(CELLS, random.choice([2, 2, 2, 3]))
    return {"type": "separation", "cells": cells, "distance": random.choice([1, 1, 2, 9])}


def draw_edit(random, document, index):
    kind = random.choice(["list", "list", "list", "add", "add", "remove", "edit"])
    if kind == "list":
        return {"cells": {random.choice(CELLS): {"channels": random.sample(CHANNELS, random.randint(1, 2))}}}
    names = sorted(document["rules"].keys() - {"typo"})
    if kind == "add" or not names:
        return {"rules": {f"r{index}": draw_rule(random)}}
    return {"rules": {random.choice(names): None if kind == "remove" else draw_rule(random)}}


def read_state(cooperative):
    """Return the lists and the rules in force as a plain document, and the channels."""
    agent = cooperative.agents["a"].agent
    document = agent.document_in_force
    cells = {name: {"channels": cell.channels} for name, cell in document.cells.items()}
    rules = {name: {"cells": rule.cells, "distance": rule.distance} for name, rule in document.rules.items()}
    return {"cells": cells, "rules": rules}, agent.in_force.assignment


def check_pair(pair, revisions, states):
    """The document in force lets `pair` come closer than a rule only on channels that a revision allows."""
    document, _ = states[-1]
    allowed = set().union(*(list_allowed(each, pair) for each in revisions))
    # The rules count since the last revision whose lists and distance were in force together.
    views = [(list_allowed(each, pair), get_distance(each, pair)) for each, _ in states[:-1]]
    if (list_allowed(document, pair), get_distance(document, pair)) == views[-1]:
        return
    first = max(
        index
        for index, each in enumerate(revisions)
        if (list_allowed(each, pair), get_distance(each, pair)) in views
    )
    distance = max(get_distance(each, pair) for each in revisions[first:])
    tolerated = min(abs(channels[pair[0]] - channels[pair[1]]) for _, channels in states[:-1])
    for row in list_allowed(document, pair) - allowed:
        assert abs(row[0] - row[1]) >= min(distance, tolerated), (pair, row)


def run_saves(seed, hold):
    random = Random(seed)
    first = create_document("a", [1], differs_from="b")
    first["cells"] |= {cell: {"channels": [2 * index + 1]} for index, cell in enumerate(CELLS)}
    first["rules"] = {"old": create_separation(*random.choice(PAIRS))}
    cooperative = Cooperative(first, create_document("b", [2, 3], "a"))
    cooperative.stop_agent("b")
    revisions, states = [first], [read_state(cooperative)]

    def check_state():
        if (state := read_state(cooperative)) != states[-1]:
            states.append(state)
            for pair in PAIRS:
                check_pair(pair, revisions, states)

    for index in range(6):
        patch = draw_edit(random, revisions[-1], index)
        if index == 0:
            patch = {key: patch.get(key, {}) | hold.get(key, {}) for key in ("cells", "rules")}
        cooperative.patch_document("a", patch)
        revisions.append(merge_patch(revisions[-1], patch))
        cooperative.run_until(check_state, random.choice([0.1, 3, 3]))
    cooperative.patch_document("a", NEW_CELL)
    cooperative.run_until(check_state, 20)
    assert "y" in states[-1][1]
    cooperative.agents["b"].start()
    cooperative.run_until(check_state, 30)
    cooperative.check_promises()


@pytest.mark.parametrize("hold", [BLOCKER, CONTRADICTION], ids=["blocked", "refuted"])
@pytest.mark.parametrize("first_seed", range(0, 60, 10))
def test_no_variant_allows_channels_that_break_a_rule_and_that_every_revision_forbids(first_seed, hold):
    for seed in range(first_seed, first_seed + 10):
        run_saves(seed, hold)
