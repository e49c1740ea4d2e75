"""A change continues when the cause of its delay ends, and waits for no timer afterwards."""

import pytest

from chanmesh.core.agent.attempt.overlay import LinkOverlay
from chanmesh.core.agent.editing import Edit
from chanmesh.model.parsing import apply_patch
from chanmesh.wire.control import Presence, Sync, Vote
from chanmesh.wire.peer import Frame, Ping
from tests.support.cooperative import (
    DELAY_S,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
    create_star,
)

PROMPT_S = 0.5
"""Below every timeout and backoff, and above the few message delays of a retry."""


def get_state(cooperative, operator):
    return cooperative.agents[operator].agent.get_status().state


def test_peer_that_is_silent_because_their_attempt_has_closed_blocks_no_later_change():
    birch = {
        "east": {"channels": [1, 2], "current": 1, "shared_with": ["a"]},
        "west": {"channels": [4], "shared_with": ["a"]},
    }
    alder = {"north": {"channels": [2]}, "south": {"channels": [3, 4]}}
    constraints = {
        "north": create_separation("north", "b/east"),
        "south": create_separation("south", "b/west"),
    }
    cooperative = Cooperative(
        {"operator": "a", "cells": alder, "constraints": constraints}, {"operator": "b", "cells": birch}
    )
    hold = cooperative.hold_messages(LEADER, "b")
    cooperative.patch_document("a", {"cells": {"north": {"channels": [1]}}})
    cooperative.run_for(6)
    assert cooperative.sum_counters()["peer_timeout_count"]
    hold.release()
    cooperative.patch_document("b", {"cells": {"west": {"channels": [3]}}})
    assert cooperative.wait_for_commit("b", PROMPT_S)
    cooperative.check_promises()


def test_change_that_is_blocked_by_a_silent_peer_continues_when_that_peer_answers():
    cooperative = create_star()
    frames, pings = cooperative.hold_messages("a", "h", Frame), cooperative.hold_messages("a", "h", Ping)
    cooperative.set_channels("a", [2])
    cooperative.run_for(100)
    assert get_state(cooperative, "a") == "blocked"
    assert len(pings.deliveries) < 10
    frames.discard()
    pings.release()
    assert cooperative.wait_for_commit("a", PROMPT_S)
    ping_count = len(cooperative.list_messages(Ping))
    cooperative.run_for(100)
    assert len(cooperative.list_messages(Ping)) == ping_count
    cooperative.check_promises()


def test_change_is_retried_if_its_blocker_returns_before_the_attempt_has_closed():
    cooperative = create_star()
    cooperative.misreport_presence("a", "h", Presence.OFFLINE)
    hold = cooperative.hold_messages(LEADER, "a")
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.05)
    cooperative.misreport_presence("a", "h", None)
    cooperative.run_for(0.05)
    hold.release()
    assert cooperative.wait_for_commit("a", PROMPT_S)
    assert cooperative.sum_counters()["blocked_count"]


def test_blocked_change_is_retried_when_a_neighbour_frees_a_channel():
    cooperative = Cooperative(
        create_document("a", [1], differs_from="bc"),
        create_document("b", [2], "a"),
        create_document("c", [3], "a"),
    )
    cooperative.set_channels("b", [2, 4])
    cooperative.run_for(1)
    cooperative.stop_agent("b")
    cooperative.set_channels("a", [2, 3])
    cooperative.run_for(100)
    assert get_state(cooperative, "a") == "blocked"
    cooperative.set_channels("c", [5])
    assert cooperative.wait_for_commit("a", PROMPT_S)
    cooperative.check_promises()


def test_neighbour_that_keeps_changing_causes_few_retries_of_a_blocked_change():
    cooperative = Cooperative(
        create_document("a", [1], differs_from="bc"),
        create_document("b", [2], "a"),
        create_document("c", [3], "a"),
    )
    cooperative.stop_agent("b")
    cooperative.set_channels("a", [2])
    cooperative.set_channels("c", [4])
    for channel in range(5, 305):
        cooperative.set_channels("c", [channel])
        cooperative.run_for(0.2)
    assert cooperative.sum_counters()["blocked_count"] < 50


def test_time_for_which_a_peer_was_offline_does_not_count_towards_its_timeout_after_it_returns():
    cooperative = create_star()
    hold = cooperative.hold_messages("a", "h", Frame)
    cooperative.set_channels("a", [2])
    cooperative.run_for(3.5)
    for presence in (Presence.OFFLINE, None):
        cooperative.misreport_presence("a", "h", presence)
        cooperative.run_for(0.05)
    cooperative.run_for(2)
    hold.release()
    assert cooperative.wait_for_commit("a", PROMPT_S)
    assert not cooperative.sum_counters()["peer_timeout_count"]


def test_member_whose_votes_take_almost_the_disk_timeout_commits_beside_a_busy_neighbour():
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [10], differs_from="a"))
    cooperative.network.delays_s["a"] = 4.5
    cooperative.set_channels("a", [2])
    for index in range(45):
        cooperative.set_channels("b", [11 + index % 9])
        cooperative.run_for(2)
    assert cooperative.wait_for_commit("a", 0)
    cooperative.check_promises()


def test_saves_behind_a_running_attempt_and_their_waits_share_the_sync_of_the_next_attempt():
    cooperative = create_pair()
    driver, hold = cooperative.agents["a"], cooperative.hold_messages(LEADER, "a")
    cooperative.set_channels("a", [3])
    cooperative.run_for(0.05)
    sync_count = len(cooperative.list_messages(Sync))
    for channel in range(4, 9):
        cooperative.set_channels("a", [channel])
        ticket = driver.agent.session.request_verdict_read()
        cooperative.run_for(0.05)
    assert len(cooperative.list_messages(Sync)) == sync_count
    hold.release()
    assert cooperative.wait_for_commit("a", 5 * DELAY_S)
    assert driver.agent.completed_read >= ticket
    cooperative.check_promises()


def test_attempt_that_creates_a_link_takes_four_message_delays(monkeypatch):
    monkeypatch.setattr(LinkOverlay, "is_link_postponed", lambda *_: False)
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [2]))
    cooperative.network.delays_s = dict.fromkeys(("a", "b", LEADER), 0.1)
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["b"]}}})
    assert cooperative.wait_for_commit("a", 0.45)
    assert "b" in cooperative.agents["a"].agent.links
    cooperative.check_promises()


def create_choice_of_neighbours():
    """Return a cooperative, the channels for which `a` must move `b` or `c`, and the one that it asks."""

    def create_cooperative():
        documents = [
            create_document(name, [channel, channel + 2], "a") for name, channel in (("b", 2), ("c", 3))
        ]
        return Cooperative(create_document("a", [1], differs_from="bc"), *documents)

    trial = create_cooperative()
    before = {name: trial.agents[name].agent.in_force.assignment["x"] for name in "bc"}
    trial.set_channels("a", sorted(before.values()))
    assert trial.wait_for_commit("a", 1)
    trial.run_for(1)
    (moved,) = [name for name in "bc" if trial.agents[name].agent.in_force.assignment["x"] != before[name]]
    return create_cooperative(), sorted(before.values()), moved


@pytest.mark.parametrize(("is_reported", "timeout_s"), [(True, PROMPT_S), (False, 2.5)])
def test_change_moves_another_neighbour_soon_after_the_first_one_hangs(is_reported, timeout_s):
    cooperative, channels, asked = create_choice_of_neighbours()
    cooperative.agents[asked].pause()
    cooperative.set_channels("a", channels)
    assert not cooperative.wait_for_commit("a", 0.1)
    if is_reported:
        cooperative.misreport_presence("a", asked, Presence.OFFLINE)
    assert cooperative.wait_for_commit("a", timeout_s)
    assert not cooperative.sum_counters()["blocked_count"]


@pytest.mark.parametrize(
    ("patch", "confirmed", "expected"),
    [
        ({"constraints": None}, (), True),
        ({"constraints": None}, ("unbind",), False),
        ({"cells": {"y": {"shared_with": []}}}, ("unbind",), True),
    ],
)
def test_only_a_forced_removal_of_own_constraints_skips_the_read_of_the_links(patch, confirmed, expected):
    cooperative = create_pair()
    cooperative.patch_document("a", {"cells": {"y": {"channels": [9], "shared_with": ["b"]}}})
    assert cooperative.wait_for_commit("a", PROMPT_S)
    edit = Edit(lambda saved: apply_patch(saved, patch), confirmed=confirmed)
    assert cooperative.agents["a"].agent.needs_current_links(edit) == expected


def test_one_update_answers_the_vote_and_the_sync_of_a_change():
    cooperative = create_pair()
    cooperative.run_for(1)
    cooperative.network.sent.clear()
    cooperative.set_channels("a", [3])
    assert cooperative.wait_for_commit("a", 1)
    assert [type(each) for each in cooperative.list_messages(Sync | Vote)] == [Vote, Sync]


def test_commit_ends_the_attempt_at_a_neighbour_that_has_only_checked_it():
    hub = create_document("h", [1], differs_from="ab")
    cooperative = Cooperative(hub, create_document("a", [2, 3], "h"), create_document("b", [5], "h"))
    bystander = cooperative.agents["b"].agent
    join_count, sequence = bystander.counters["join_count"], bystander.session.sequence
    cooperative.set_channels("h", [cooperative.read_latest("a").assignment["x"]])
    assert cooperative.wait_for_commit("h", 1)
    cooperative.run_for(0.1)
    assert bystander.counters["join_count"] == join_count + 1
    assert not bystander.attempts.open and bystander.session.sequence == sequence


@pytest.mark.parametrize(("save_count", "expected_count"), [(1, 2), (20, 1)])
def test_queued_saves_postpone_the_attempt_that_overtakes_a_slow_one(save_count, expected_count):
    cooperative = create_pair()
    cooperative.hold_messages(LEADER, "a")
    for index in range(1 + save_count):
        cooperative.patch_document("a", {"cells": {f"n{index}": {"channels": [7]}}})
        cooperative.run_for(0.01)
    cooperative.run_for(1.5)
    attempts = cooperative.agents["a"].agent.attempts.open
    assert len(attempts) == expected_count
    cooperative.run_for(1.5)
    assert len(attempts) == 2
