"""The memory that a save was checked for also suffices while neighbours change at the same time."""

import tracemalloc
from itertools import combinations

import pytest

from chanmesh.agent import memory
from chanmesh.model.document import Document
from chanmesh.model.parsing import parse_document
from chanmesh.testing.simulator import attempt_recorder
from chanmesh.wire.control import Vote
from tests.support.cooperative import LEADER, Cooperative, create_document, create_separation


@pytest.mark.slow
def test_concurrent_searches_stay_within_the_memory_estimate_of_the_document(monkeypatch):
    names = [f"n{index}" for index in range(24)]
    private = {f"p{index}": {"channels": [index]} for index in range(100)}
    rules = {"-".join(pair): create_separation(*pair) for pair in combinations(private, 2)}
    shared = {name: {"channels": [2, 3], "shared_with": [name], "current": 2} for name in names}
    hub = {"operator": "h", "cells": private | shared, "rules": rules}
    leaves = [
        create_document(name, [1]) | {"constraints": {"h": create_separation("x", f"h/{name}")}}
        for name in names
    ]
    cooperative = Cooperative(hub, *leaves)
    limit_bytes = memory.estimate_growth_bytes(Document("h", {}), parse_document(hub))
    monkeypatch.setattr(
        memory, "get_available_bytes", lambda: limit_bytes - tracemalloc.get_traced_memory()[0]
    )
    monkeypatch.setattr(memory, "_ENGINE_CHECK_INTERVAL_S", 3600)
    agent = cooperative.agents["h"].agent
    agent.load.get_max_engine_count = memory.EngineLimit(lambda: [agent.document]).get_max_count
    # The recorder would copy the hub's document for each vote, which no real agent does.
    convert_document, converted = (
        attempt_recorder.convert_document,
        attempt_recorder.convert_document(agent.document),
    )
    monkeypatch.setattr(
        attempt_recorder,
        "convert_document",
        lambda each: converted if each == agent.document else convert_document(each),
    )
    hold = cooperative.hold_messages("h", LEADER, Vote)
    cooperative.set_channels_together({name: [2] for name in names})
    tracemalloc.start()
    try:
        cooperative.run_for(0.5)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes <= limit_bytes
    hold.release()
    assert all(cooperative.wait_for_commit(name, 60) for name in names)
