"""Links that stay deferred after a first night's checkpoint, although they have a solution."""

from itertools import combinations
from random import Random

import pytest

from chanmesh.core.agent.batch.search import BatchSearch
from tests.support.batches import (
    collect_statuses,
    create_country,
    list_rural_names,
    stall_searches,
    start_first_night,
    wait_until_solved,
)
from tests.support.cooperative import create_document, create_separation, wrap_method

CELL_COUNT, CHANNEL_COUNT = 48, 6
SAVERS = ("u5", "u11", "u20")


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def wait_for_checkpoint(cooperative):
    if not wait_until_solved(cooperative, list_rural_names(), 30):
        pytest.fail("no checkpoint within 30 s")


@pytest.mark.parametrize(
    "joins_region", [False, pytest.param(True, marks=expect_failure("an unsettled cell gets no probe"))]
)
def test_move_to_a_free_channel_commits_beside_an_undecidable_town(monkeypatch, joins_region):
    """p/x conflicts with q/x, has a constraint with the town, and has two free channels.

    A real region is too costly to simulate, so the town's search is stalled, and `joins_region` marks both
    cells as unsettled in the shared search, as their membership of the town's region would.
    """
    documents = {each["operator"]: each for each in create_country(towns="0")}
    documents["a0"]["cells"]["x"]["current"] = 1
    documents["b0"]["cells"]["x"]["shared_with"].append("p")
    documents["p"] = create_document("p", [1, 2, 3, 4, 5], differs_from=["q", "b0"])
    documents["q"] = create_document("q", [3], "p")
    for name in "pq":
        documents[name]["cells"]["x"]["current"] = 3
    stalled = {"a0", "b0", "p", "q"}
    stall_searches(monkeypatch, stalled)

    def list_unsettled_cells(original, search):
        is_member = joins_region and search.index.document.operator in ("p", "q")
        return {"x"} if is_member else original(search)

    wrap_method(BatchSearch, "list_unsettled_cells", list_unsettled_cells)(monkeypatch)
    cooperative = start_first_night(documents.values())
    wait_for_checkpoint(cooperative)
    if collect_statuses(cooperative, "q") != {"incomplete"}:
        pytest.fail("the checkpoint has not deferred the link between p and q")
    stalled -= {"p", "q"}
    assert wait_until_solved(cooperative, "q", 100)


def create_solvable_town():
    """Each member has two cells with random `current` channels. `1 + index % CHANNEL_COUNT` is a solution."""
    random, owners = Random(1), [f"u{index // 2}" for index in range(CELL_COUNT)]
    documents = {owner: {"operator": owner, "cells": {}, "constraints": {}} for owner in owners}
    for index, owner in enumerate(owners):
        documents[owner]["cells"][f"c{index}"] = {
            "channels": list(range(1, CHANNEL_COUNT + 1)),
            "current": random.randint(1, CHANNEL_COUNT),
            "shared_with": [peer for peer in documents if peer != owner],
        }
    for first, second in combinations(range(CELL_COUNT), 2):
        if (first - second) % CHANNEL_COUNT and owners[first] != owners[second] and random.random() < 0.4:
            separation = create_separation(f"c{second}", f"{owners[first]}/c{first}")
            documents[owners[second]]["constraints"][f"k{first}_{second}"] = separation
    return documents


@pytest.mark.parametrize(
    "has_saves", [False, pytest.param(True, marks=expect_failure("the saves starve the town's completion"))]
)
def test_town_completes_beside_unrelated_saves(has_saves):
    """With `has_saves`, each of `SAVERS` edits an unconstrained cell twice a second, for up to 45 s."""
    town = create_solvable_town()
    cooperative = start_first_night([*town.values(), *create_country()])
    cooperative.network.delays_s = dict.fromkeys(town, 0.15)
    wait_for_checkpoint(cooperative)
    others = [name for name in town if name not in SAVERS]
    for index in range(90):
        for name in SAVERS:
            if has_saves:
                cooperative.patch_document(name, {"cells": {"extra": {"channels": [100 + index % 2]}}})
            cooperative.run_for(0.5 / len(SAVERS))
        if collect_statuses(cooperative, others) == {"solved"}:
            break
    assert collect_statuses(cooperative, others) == {"solved"}
