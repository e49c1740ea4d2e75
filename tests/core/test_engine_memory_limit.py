"""An agent builds no search engine without the memory for it, and its searches still finish."""

import gc
import sys
from collections import Counter
from itertools import combinations
from math import inf

import pytest

from chanmesh.agent import memory
from chanmesh.core.agent.attempt.pacing import LoadMeter
from chanmesh.core.agent.attempt.search_pool import SearchPool
from chanmesh.core.options import AgentOptions
from chanmesh.model.parsing import parse_document
from chanmesh.wire.peer import AttemptId, AttemptKind, Frame
from tests.support.cooperative import Cooperative, create_separation
from tests.support.slow_searches import create_hub_and_leaves, create_slow_star


def create_large_document():
    cells = {f"p{index}": {"channels": [index]} for index in range(100)}
    rules = {"-".join(pair): create_separation(*pair) for pair in combinations(cells, 2)}
    return parse_document({"operator": "h", "cells": cells, "rules": rules})


def exhaust_memory(monkeypatch, load):
    monkeypatch.setattr(memory, "get_available_bytes", lambda: 0)
    documents = [create_large_document()]
    limit = memory.EngineLimit(lambda: documents)
    load.get_max_engine_count, load.can_add_engine = limit.get_max_count, limit.can_add_engine


def list_uncommitted(cooperative, names):
    return [name for name in names if cooperative.agents[name].agent.in_force.revision < 2]


@pytest.mark.parametrize("numbers", [range(6, 0, -1), range(1, 7)], ids=["exempt", "extra"])
def test_engine_beyond_the_limit_waits_for_memory(monkeypatch, numbers):
    exhaust_memory(monkeypatch, load := LoadMeter(1000))
    monkeypatch.setattr(memory, "_ENGINE_CHECK_INTERVAL_S", 0)
    pool = SearchPool("h", AgentOptions(), Counter(), bytes, load)
    attempts = [AttemptId(1, each, AttemptKind.CHANGE, ("a",), 0, each) for each in numbers]
    assert [bool(pool.acquire_adapter(each, (), 0, 3)) for each in attempts] == [True] * 2 + [False] * 4
    monkeypatch.setattr(memory, "get_available_bytes", lambda: 2**30)
    pool.cancel_request(attempts[-1].number)
    assert pool.acquire_adapter(attempts[-1], (), 0, 4)


def test_discarded_engines_free_their_rules_without_garbage_collection():
    pool = SearchPool("h", AgentOptions(), Counter(), bytes, LoadMeter(1000))
    document = create_large_document()
    adapters = [pool.acquire_adapter(AttemptId(1, each, AttemptKind.CHANGE), (), 0, 0) for each in range(10)]
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        base_count = sys.getallocatedblocks()
        for adapter in adapters:
            adapter.search.set_document(document)
        peak_count = sys.getallocatedblocks() - base_count
        while adapters:
            pool.release_adapter(adapters.pop(0), ())
        pool.discard_surplus_engines(pool.discard_surplus_engines(0))
        assert sys.getallocatedblocks() - base_count < peak_count / 2
    finally:
        if was_enabled:
            gc.enable()


@pytest.mark.slow
def test_cycle_of_waits_between_two_hubs_without_memory_ends(monkeypatch):
    first, second = ([f"{hub}{index}" for index in range(24)] for hub in "ab")
    documents = create_hub_and_leaves("a", "b", first) + create_hub_and_leaves("b", "a", second)
    cooperative = Cooperative(*documents)
    for hub in "ab":
        exhaust_memory(monkeypatch, cooperative.agents[hub].agent.load)
    holds = [cooperative.hold_messages(*pair, Frame) for pair in ("ab", "ba")]
    cooperative.set_channels_together({leaf: [2] for leaf in first + second})
    cooperative.run_for(0.2)
    for hold in holds:
        hold.release()
    assert cooperative.run_until(lambda: not list_uncommitted(cooperative, first + second), 120)
    cooperative.check_promises()


def test_short_and_long_searches_commit_beside_undecidable_ones_without_memory(monkeypatch):
    cooperative = create_slow_star(monkeypatch, dict.fromkeys("abcd", inf) | {"p": 0, "q": 0, "r": 20})
    exhaust_memory(monkeypatch, cooperative.agents["h"].agent.load)
    cooperative.set_channels_together({name: [2] for name in "abcd"})
    cooperative.run_for(2)
    cooperative.set_channels_together({name: [2] for name in "pqr"})
    assert cooperative.run_until(lambda: not list_uncommitted(cooperative, "pq"), 30)
    assert cooperative.wait_for_commit("r", 300)
    cooperative.check_promises()
