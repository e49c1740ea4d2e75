"""Undecidable searches do not keep all of an agent's engines or CPU time."""

from functools import partial
from math import inf

import pytest

from chanmesh.core.agent.attempt import search_pool
from chanmesh.core.options import AgentOptions
from chanmesh.wire.peer import AttemptKind
from tests.core.cooperative import Cooperative, create_document, create_separation
from tests.core.test_merges import SlowHubSearch


def create_slow_star(monkeypatch, durations_s, *others, **options):
    """A leaf that takes channel 2 needs its own cell of the hub h to move, which takes its `durations_s`."""
    monkeypatch.setattr(search_pool, "SearchEngine", partial(SlowHubSearch, durations_s))
    cells = {name: {"channels": [2, 3], "shared_with": [name], "current": 2} for name in durations_s}
    leaves = [
        create_document(name, [1], differs_from=[each["operator"] for each in others]) for name in cells
    ]
    for leaf in leaves:
        leaf["constraints"]["h"] = create_separation("x", f"h/{leaf['operator']}")
    hub = {"operator": "h", "cells": cells}
    return Cooperative(hub, *leaves, *others, agent_options=AgentOptions(**options))


@pytest.mark.parametrize(
    "max_search_count",
    [
        7,
        pytest.param(
            6,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a search keeps its engine"),
        ),
    ],
)
def test_easy_changes_commit_beside_six_undecidable_ones(monkeypatch, max_search_count):
    durations_s = dict.fromkeys("abcdef", inf) | dict.fromkeys("pqr", 0)
    cooperative = create_slow_star(monkeypatch, durations_s, max_search_count=max_search_count)
    cooperative.set_channels_together({name: [2] for name in "abcdef"})
    cooperative.run_for(2)
    cooperative.set_channels_together({name: [2] for name in "pqr"})
    assert [name for name in "pqr" if not cooperative.wait_for_commit(name, 30)] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="relaxed attempts never yield")
def test_relaxed_attempts_yield_at_an_overloaded_agent(monkeypatch):
    """Channel 2 also conflicts with the offline z, so each leaf is blocked and starts a relaxed attempt."""
    leaves = "abcdefg"
    cooperative = create_slow_star(monkeypatch, dict.fromkeys(leaves, inf), create_document("z", [2], leaves))
    hub = cooperative.agents["h"].agent

    def count_relaxed_searches():
        states = hub.attempts.open.values()
        return sum(state.is_searching and state.id.kind is AttemptKind.RELAXED for state in states)

    cooperative.stop_agent("z")
    cooperative.set_channels_together({name: [2] for name in leaves})
    if not cooperative.run_until(lambda: count_relaxed_searches() == len(leaves), 30):
        pytest.fail(f"h has {count_relaxed_searches()} relaxed searches, expected {len(leaves)}")
    hub.load.inbox_delay_s = 0.5
    assert cooperative.run_until(lambda: count_relaxed_searches() < len(leaves), 120)
