"""A full clique that loses a channel to the cells of an offline member."""

from itertools import combinations

from chanmesh.search.derivation import LOG_PREFIX, decode_derivation
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import SearchOutput
from tests.support.cooperative import Cooperative, create_separation, wrap_method

CLIQUE_SIZE = 9


def fill_clique():
    """The offline c is on channel 1. The clique of a and b then loses its spare channel."""
    owners = {f"x{index}": "ab"[2 * index // CLIQUE_SIZE] for index in range(CLIQUE_SIZE)}
    documents = {name: {"operator": name, "cells": {}, "rules": {}, "constraints": {}} for name in "abc"}
    for index, (cell, owner) in enumerate(owners.items()):
        documents[owner]["cells"][cell] = {
            "channels": [*range(1, CLIQUE_SIZE + 1), *[99] * (index == 0)],
            "current": index + 1 if index else 99,
            "shared_with": sorted({*"abc"} - {owner}),
        }
        documents[owner]["constraints"][cell] = create_separation(cell, f"c/{owner}")
        documents["c"]["cells"][owner] = {"channels": [1, 50], "current": 1, "shared_with": [owner]}
    for first, second in combinations(owners, 2):
        is_rule = owners[first] == owners[second]
        entry = create_separation(first, second if is_rule else f"{owners[second]}/{second}")
        documents[owners[first]]["rules" if is_rule else "constraints"][first + second] = entry
    cooperative = Cooperative(*documents.values())
    assert cooperative.read_latest("c").assignment == {"a": 1, "b": 1}
    cooperative.stop_agent("c")
    patch = {"cells": {"x0": {"channels": list(range(1, CLIQUE_SIZE + 1)), "current": None}}}
    cooperative.patch_document("a", patch)
    return cooperative


def test_change_is_blocked_and_commits_when_the_member_returns():
    cooperative = fill_clique()
    get_status = cooperative.agents["a"].agent.get_status
    assert cooperative.run_until(lambda: get_status().state == "blocked", 20)
    assert get_status().waiting_for == ("c",)
    attempts = cooperative.history.attempts.values()
    assert any(nogood.claim and nogood.offline for attempt in attempts for nogood in attempt.nogoods)
    cooperative.start_agent("c")
    assert cooperative.wait_for_commit("a", 20)
    cooperative.check_promises()


def test_endless_search_is_restarted_after_a_member_returns_whose_channels_it_assumes(monkeypatch):
    stalled_scopes = set()

    def stall_after_assumption(step, engine, now):
        scope = engine._attempt.scope
        if scope in stalled_scopes:
            engine.is_due = not engine.is_due  # The core takes a wake-up at `now` as progress.
            return SearchOutput(wake_at=now if engine.is_due else now + 0.5)
        output = step(engine, now)
        rows = [row for key, row in output.writes.items() if row and key.startswith(LOG_PREFIX)]
        if any(decode_derivation(row).nogood.offline for row in rows):
            stalled_scopes.add(scope)
            engine.is_due, output.wake_at = False, now
        return output

    wrap_method(SearchEngine, "step", stall_after_assumption)(monkeypatch)
    cooperative = fill_clique()
    cooperative.run_for(300)
    assert [attempt.age_s > 299 for attempt in cooperative.get_leader_status().attempts] == [True]
    cooperative.start_agent("c")
    assert cooperative.wait_for_commit("a", 150)
    cooperative.check_promises()
