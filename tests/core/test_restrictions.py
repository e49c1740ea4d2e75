"""A lock and a withdrawal of channels, against votes and attempts that are already open."""

import pytest

from chanmesh.core.agent.attempt import search_pool
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.wire.control import Vote
from tests.support.cooperative import LEADER, Cooperative, SlowSearch, create_document

LOCK = {"cells": {"x": {"locked": 1}}}


def create_pair():
    """a/x = 1 may also use 9, and differs from b/x = 2."""
    first = create_document("a", [1, 9], "b")
    first["cells"]["x"]["current"] = 1
    return Cooperative(first, create_document("b", [2], differs_from="a"))


def hold_move(cooperative, voter):
    """Have b claim channel 1, until the leader lacks only the vote of `voter` to move a/x to 9."""
    hold = cooperative.hold_messages(voter, LEADER, Vote)
    cooperative.set_channels("b", [1])
    cooperative.run_for(0.5)
    assert hold.deliveries
    return hold


def get_channel(cooperative):
    return cooperative.agents["a"].agent.in_force.assignment["x"]


@pytest.mark.parametrize("voter", "ab")
def test_lock_withdraws_a_vote_that_would_move_the_cell(monkeypatch, voter):
    monkeypatch.setattr(search_pool, "SearchEngine", SlowSearch)
    cooperative = create_pair()
    hold = hold_move(cooperative, voter)
    cooperative.patch_document("a", {"cells": {**LOCK["cells"], "hard": {"channels": [1_000]}}})
    cooperative.run_for(0.2)
    hold.release()
    cooperative.run_for(20)
    assert (get_channel(cooperative), cooperative.list_refuted()) == (1, "b")


def test_lock_is_unconfirmed_until_the_leader_has_answered():
    cooperative = create_pair()
    hold_move(cooperative, "b")
    hold = cooperative.hold_messages("a", LEADER)
    cooperative.patch_document("a", LOCK)
    cooperative.run_for(0.5)
    assert cooperative.agents["a"].agent.has_unconfirmed_lock
    hold.release()
    cooperative.run_for(0.5)
    assert not cooperative.agents["a"].agent.has_unconfirmed_lock


def test_lock_ends_the_attempt_at_an_earlier_revision_that_moves_the_cell(monkeypatch):
    monkeypatch.setattr(search_pool, "SearchEngine", SlowSearch)
    cooperative = create_pair()
    cooperative.patch_document("a", {"cells": {"x": {"channels": [9]}, "hard": {"channels": [3]}}})
    cooperative.run_for(1)
    cooperative.patch_document(
        "a", {"cells": {"x": {"channels": [1, 9], "locked": 1}, "hard": {"channels": [1_000]}}}
    )
    cooperative.run_for(20)
    assert get_channel(cooperative) == 1


def test_lock_that_an_unapplied_epoch_fulfils_ends_the_attempt_at_an_earlier_revision(monkeypatch):
    monkeypatch.setattr(search_pool, "SearchEngine", SlowSearch)
    cooperative = create_pair()
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.set_channels("a", [5])
    cooperative.run_for(1)
    cooperative.patch_document("a", {"cells": {"x": {"channels": [9]}, "hard": {"channels": [3]}}})
    cooperative.run_for(1)
    cooperative.patch_document(
        "a", {"cells": {"x": {"channels": [5, 9], "locked": 5}, "hard": {"channels": [1_000]}}}
    )
    updates.release()
    cooperative.run_for(20)
    assert get_channel(cooperative) == 5


def test_vote_from_before_a_band_plan_does_not_commit_after_it():
    cooperative = create_pair()
    hold = hold_move(cooperative, "b")
    cooperative.cluster.band_plan_version = 1
    cooperative.cluster.leader.request_step()
    hold.release()
    cooperative.run_for(1)
    assert get_channel(cooperative) == 1
    for driver in cooperative.agents.values():
        driver.agent.set_band_plan(BandPlan(1, (Band(1, 8),)), 1)
    cooperative.run_for(20)
    assert (get_channel(cooperative), cooperative.list_refuted()) == (1, "b")


def test_lock_holds_against_the_attempt_that_binds_a_deferred_member(monkeypatch):
    monkeypatch.setattr(search_pool, "SearchEngine", SlowSearch)
    cooperative = Cooperative(create_document("m", [1], "a"))
    cooperative.stop_agent("m")
    document = create_document("a", [1, 9], differs_from="m")
    document["cells"]["x"]["current"] = 1
    cooperative.add_member(document)
    assert cooperative.wait_for_commit("a", 1)
    hold = cooperative.hold_messages("m", "a")
    cooperative.start_agent("m")
    cooperative.patch_document("a", {"cells": {**LOCK["cells"], "hard": {"channels": [1_000]}}})
    cooperative.run_for(0.2)
    hold.release()
    cooperative.run_for(20)
    assert get_channel(cooperative) == 1
