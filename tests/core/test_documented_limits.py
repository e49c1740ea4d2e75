"""Promises that a caveat in the docs excepts. Each test has a passing case without the trigger."""

import pytest

from chanmesh.wire.control import Vote
from chanmesh.wire.peer import Frame
from tests.core.test_lost_entries import commit_patch, create_backups
from tests.core.test_lost_histories import mark_open_bug
from tests.core.test_silent_rollback import create_cooperative
from tests.support.cooperative import Cooperative, create_document, create_separation


def parametrize_trigger(name, reason):
    return pytest.mark.parametrize(name, [False, pytest.param(True, marks=mark_open_bug(reason))])


@parametrize_trigger("is_neighbour_lost", "no remaining disk has the later channel")
def test_channel_stays_protected_if_both_ends_roll_back_with_the_registry(is_neighbour_lost):
    """m was told to use channel 3, and `other` knows that epoch."""
    cooperative = create_cooperative()
    cooperative.read_statuses()
    registry = dict(cooperative.cluster.registry)
    disks = {name: dict(cooperative.agents[name].store.rows) for name in "mn"}
    commit_patch(cooperative, "m", {"cells": {"x": {"channels": [3]}}})
    cooperative.stop_agent("m", disks["m"])
    cooperative.stop_agent("n", disks["n"] if is_neighbour_lost else None)
    cooperative.replace_registry(registry)
    for name in "mn":
        cooperative.start_agent(name)
    cooperative.run_for(30)
    result = cooperative.read_latest("m")
    assert result is None or result.status != "solved" or result.channels == {"x": 3}


@pytest.mark.parametrize("has_crash", [False, True])
def test_disclosure_counts_the_latest_value_of_an_attempt(has_crash):
    document = create_document("b", [2, 3], "a")
    document["cells"]["x"]["current"] = 2
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), document)
    cooperative.hold_messages("a", message_type=Vote)
    cooperative.set_channels("a", [2])
    if not cooperative.run_until(
        lambda: {"x": 3} in [each.values for each in cooperative.list_messages(Frame)], 1
    ):
        pytest.fail("b has not sent channel 3")
    if has_crash:
        for name in "ba":
            cooperative.stop_agent(name)
        cooperative.start_agent("b")
        cooperative.run_for(60)
    assert cooperative.agents["b"].agent.get_disclosure() == {"x": {"a": 2}}


@parametrize_trigger("keeps_acceptance", "accepted terms could bind on unknown channels")
def test_standing_consent_ends_beside_an_acceptance_on_an_unverified_link(keeps_acceptance):
    document = create_document("a", [1], "b") | {"accepted": {"b/a": create_separation("x", "b/x")}}
    cooperative = Cooperative(document, create_document("b", [2], differs_from="a"))
    cooperative.stop_agent("b")
    cooperative.replace_registry(create_backups(cooperative)[1])
    cooperative.run_for(10)
    accepted = {} if keeps_acceptance else {"b/a": None}
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": []}}, "accepted": accepted})
    assert cooperative.wait_for_commit("a", 60)
