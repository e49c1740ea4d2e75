"""The memory that a save was checked for also suffices while neighbours change at the same time."""

import tracemalloc
from itertools import combinations

import pytest

from chanmesh.agent.memory import estimate_growth_bytes
from chanmesh.model.document import Document
from chanmesh.model.parsing import parse_document
from chanmesh.wire.control import Vote
from tests.core.cooperative import LEADER, Cooperative, create_document, create_separation


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each open search has its own copy of the rules"
)
def test_concurrent_searches_stay_within_the_memory_estimate_of_the_document():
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
    cooperative.hold_messages("h", LEADER, Vote)
    cooperative.set_channels_together({name: [2] for name in names})
    tracemalloc.start()
    try:
        cooperative.run_for(0.5)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes <= estimate_growth_bytes(Document("h", {}), parse_document(hub))
