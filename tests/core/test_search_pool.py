"""Attempts that each need an engine at two agents do not wait for each other."""

from chanmesh.core.options import AgentOptions
from chanmesh.wire.peer import Frame
from tests.support.cooperative import Cooperative, create_document, create_separation


def create_hub_and_leaves(hub, other, leaves):
    """A leaf on channel 2 moves a cell of `hub`, and that moves a cell of `other`."""
    cells, constraints, documents = {}, {}, []
    for index, leaf in enumerate(leaves):
        cells[f"front{index}"] = {"channels": [2, 3], "current": 2, "shared_with": [leaf]}
        cells[f"back{index}"] = {"channels": [3, 4], "current": 3, "shared_with": [other]}
        constraints[f"k{index}"] = create_separation(f"front{index}", f"{other}/back{index}")
        constraint = create_separation("x", f"{hub}/front{index}")
        documents.append(create_document(leaf, [1]) | {"constraints": {"k": constraint}})
    return [{"operator": hub, "cells": cells, "constraints": constraints}, *documents]


def test_changes_commit_although_each_hub_has_given_all_engines_to_its_own_leaves():
    first, second = ([f"{hub}{index}" for index in range(24)] for hub in "ab")
    documents = create_hub_and_leaves("a", "b", first) + create_hub_and_leaves("b", "a", second)
    cooperative = Cooperative(*documents, agent_options=AgentOptions(max_search_count=6))
    holds = [cooperative.hold_messages(*pair, Frame) for pair in ("ab", "ba")]
    cooperative.set_channels_together({leaf: [2] for leaf in first + second})
    cooperative.run_for(0.2)
    assert 6 <= sum(each.is_searching for each in cooperative.agents["a"].agent.attempts.open.values()) < 12
    for hold in holds:
        hold.release()
    cooperative.run_for(5)
    assert [leaf for leaf in first + second if cooperative.agents[leaf].agent.in_force.revision < 2] == []
    assert not cooperative.sum_counters()["retry_count"]
    cooperative.check_promises()
