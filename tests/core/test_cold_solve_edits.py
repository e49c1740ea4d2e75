"""A cold solve outlives the nogoods that a member's edit invalidates."""

from functools import partial

import pytest

from chanmesh.core.agent.attempt import search_pool
from chanmesh.wire.control import Vote
from chanmesh.wire.peer import TraceRequest
from tests.support.cold_solves import SlowColdSearch, crash_agent, run_cold_solve
from tests.support.cooperative import Cooperative, create_document, create_pair, create_separation

INDICES = range(8)


def build_cells(channel):
    return {f"x{index}": {"channels": [channel]} for index in INDICES}


@pytest.fixture
def cooperative(monkeypatch):
    """The cells of b differ from those of e, on 1, and of a, on 2. An unrelated search takes 20 s."""
    monkeypatch.setattr(search_pool, "SearchEngine", SlowColdSearch)
    constraints = {f"k{index}": create_separation(f"x{index}", f"b/y{index}") for index in INDICES}
    names = [f"{prefix}{index}" for prefix in "yp" for index in INDICES]
    cooperative = Cooperative(
        {
            "operator": "b",
            "cells": {name: {"channels": [1, 2, 3], "shared_with": ["a", "e"]} for name in names},
        },
        {"operator": "e", "cells": build_cells(1), "constraints": constraints},
        {"operator": "a", "cells": build_cells(2), "constraints": constraints},
        {"operator": "slow", "cells": {"hard": {"channels": [20]}}},
    )
    monkeypatch.setattr(SlowColdSearch, "is_enabled", True)
    return cooperative


def create_edit(cooperative, channel):
    return partial(cooperative.patch_document, "a", {"cells": build_cells(channel)})


@pytest.mark.parametrize("delay_s", [0.01, 0.1])
def test_cold_solve_commits_while_a_member_keeps_retuning_shared_cells(cooperative, delay_s):
    cooperative.network.delays_s["a"] = delay_s
    edits = [(2 * count, create_edit(cooperative, 2 + count % 2)) for count in range(1, 30)]
    assert run_cold_solve(cooperative, 40, edits).unanswered == ()
    assert cooperative.list_messages(TraceRequest)


def test_cold_solve_commits_if_the_author_of_an_invalid_nogood_crashes(cooperative):
    """Only some orders of the first values lead to a nogood, so the solve is repeated until one has."""
    cooperative.hold_messages(None, "a", TraceRequest)
    for index in range(10):
        faults = [(3, create_edit(cooperative, 3 - index % 2)), (4, partial(crash_agent, cooperative, "a"))]
        run_cold_solve(cooperative, 30, faults)
        if cooperative.list_messages(TraceRequest):
            break
    assert cooperative.list_messages(TraceRequest)


def test_member_beside_an_offline_one_stays_in_the_solve_after_an_edit():
    """The nogood of b against a/x = 2 becomes invalid. With it, only the channel of f would be left for a."""
    cooperative = Cooperative(
        create_document("a", [1, 2, 3], "b", "f"),
        create_document("b", [2], differs_from="a"),
        create_document("f", [1], "a"),
        create_document("slow", [1]),
    )
    cooperative.stop_agent("f")
    votes = cooperative.hold_messages("slow", message_type=Vote)
    faults = [(3, partial(cooperative.set_channels, "b", [3])), (6, votes.release)]
    assert run_cold_solve(cooperative, 10, faults).unanswered == ("f",)


def test_silent_member_is_detached_although_changes_keep_arriving():
    cooperative = create_pair(create_document("silent", [1]))
    votes = cooperative.hold_messages("silent", message_type=Vote)
    faults = [(10 * index, partial(cooperative.set_channels, "b", [2 + index % 2])) for index in range(1, 60)]
    assert "silent" in run_cold_solve(cooperative, 500, [*faults, (600, votes.release)]).unanswered
