"""A withdrawal of consent that is not in force pins its cell. A change that needs it to move is blocked."""

import pytest

from chanmesh.wire.control import Vote
from tests.support.cooperative import CONTRADICTION, LEADER, Cooperative, create_document, create_separation

TERMS = create_separation("x", "a/x")
CONSENT = {
    "standing": ({"cells": {"x": {"shared_with": ["a"]}}}, {"cells": {"x": {"shared_with": []}}}),
    "accepted": ({"accepted": {"a/b": TERMS}}, {"accepted": {"a/b": None}}),
    "mirrored": ({"constraints": {"a": TERMS}}, {"constraints": {"a": None}}),
}


def create_consent(kind):
    """b/x is on channel 2 and can move to 3. It differs from a/x, which is on channel 1."""
    document, grant = create_document("b", [2, 3]), CONSENT[kind][0]
    cell = document["cells"]["x"] | {"current": 2} | grant.get("cells", {}).get("x", {})
    return Cooperative(create_document("a", [1], differs_from="b"), document | grant | {"cells": {"x": cell}})


def withdraw_in_a_refuted_save(cooperative, kind):
    withdrawal = CONSENT[kind][1]
    cells = CONTRADICTION["cells"] | withdrawal.get("cells", {})
    cooperative.patch_document("b", CONTRADICTION | withdrawal | {"cells": cells})


@pytest.mark.parametrize("kind", CONSENT)
def test_change_that_needs_the_cell_is_blocked_until_the_withdrawal_commits(kind):
    cooperative = create_consent(kind)
    withdraw_in_a_refuted_save(cooperative, kind)
    cooperative.run_for(5)
    cooperative.set_channels("a", [2])
    cooperative.run_for(30)
    assert [(each.operator, each.waiting_for) for each in cooperative.get_leader_status().changes] == [
        ("b", ()),
        ("a", ("b",)),
    ]
    cooperative.patch_document("b", {"rules": {"typo": None}})
    assert cooperative.wait_for_commit("a", 70)
    assert cooperative.read_latest("b").assignment["x"] == 2
    cooperative.check_promises()


def test_change_that_fits_the_pinned_cell_commits():
    cooperative = create_consent("standing")
    withdraw_in_a_refuted_save(cooperative, "standing")
    cooperative.run_for(5)
    cooperative.set_channels("a", [2, 4])
    assert cooperative.wait_for_commit("a", 5)
    assert [cooperative.read_latest(name).channels["x"] for name in "ab"] == [4, 2]


def test_change_that_fails_wherever_the_pinned_cell_moves_is_refuted():
    cooperative = create_consent("standing")
    withdraw_in_a_refuted_save(cooperative, "standing")
    cooperative.run_for(5)
    patch = {"cells": {"x": {"channels": [2]}}, "constraints": {"b": create_separation("x", "b/x", 5)}}
    cooperative.patch_document("a", patch)
    cooperative.run_for(30)
    assert cooperative.list_refuted() == "ab"
    cooperative.check_promises()


def test_withdrawal_takes_back_a_vote_that_moves_its_cell():
    cooperative = create_consent("standing")
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.5)
    assert any(each.is_locking and each.revision.number == 1 for each in cooperative.list_messages(Vote)[-2:])
    withdraw_in_a_refuted_save(cooperative, "standing")
    cooperative.run_for(0.5)
    votes.release()
    cooperative.run_for(30)
    assert cooperative.read_latest("b").channels["x"] == 2
    cooperative.check_promises()


def test_consent_that_is_given_again_releases_the_cell():
    cooperative = create_consent("standing")
    withdraw_in_a_refuted_save(cooperative, "standing")
    cooperative.run_for(5)
    cooperative.patch_document("b", CONSENT["standing"][0])
    cooperative.set_channels("a", [2])
    assert cooperative.wait_for_commit("a", 10)


def test_dropped_constraint_that_a_neighbour_mirrors_later_moves_no_cell():
    a = create_document("a", [1, 2], differs_from="b")
    a["cells"]["x"]["current"] = 1
    cooperative = Cooperative(a, create_document("b", [1]))
    cooperative.patch_document("a", CONTRADICTION | {"constraints": None})
    cooperative.run_for(5)
    cooperative.patch_document("b", {"constraints": {"a": create_separation("x", "a/x")}})
    cooperative.run_for(10)
    assert cooperative.read_latest("a").channels == {"x": 1}
    assert cooperative.agents["b"].agent.get_status().waiting_for == ("a",)


def test_edited_constraint_moves_no_cell_for_a_neighbour_that_mirrors_its_old_terms():
    cooperative = Cooperative(create_document("a", [1, 3], differs_from="b"), create_document("b", [2], "a"))
    cooperative.patch_document("a", {"constraints": {"b": {"distance": 9}}})
    cooperative.run_for(10)
    channel = cooperative.read_latest("a").channels["x"]
    cell, mirror = {"channels": [channel], "shared_with": []}, create_separation("x", "a/x")
    cooperative.patch_document("b", {"cells": {"x": cell}, "constraints": {"k": mirror}})
    cooperative.run_for(10)
    assert cooperative.read_latest("a").channels["x"] == channel


@pytest.mark.parametrize("kind", CONSENT)
@pytest.mark.parametrize("is_moved", [False, True])
def test_withdrawal_is_unconfirmed_while_a_vote_may_move_its_cell(kind, is_moved):
    cooperative = create_consent(kind)
    attempts = cooperative.agents["b"].agent.attempts
    cooperative.hold_messages("a", LEADER, Vote)
    cooperative.set_channels("a", [2 if is_moved else 4])
    cooperative.run_for(0.5)
    uplink = cooperative.hold_messages("b", LEADER)
    cooperative.patch_document("b", CONSENT[kind][1])
    cooperative.run_for(0.5)
    assert attempts.list_unconfirmed_pins() == (["x"] if is_moved else [])
    uplink.release()
    cooperative.run_for(1)
    assert attempts.list_unconfirmed_pins() == []


def test_edited_request_pins_no_cell_for_a_neighbour_that_does_not_mirror_it():
    """The request `k` is unbound, and `b` has standing consent on a/x."""
    a = create_document("a", [1, 2], "b", differs_from="b")
    a["cells"]["x"]["current"] = 1
    cooperative = Cooperative(a, create_document("b", [3]))
    cooperative.patch_document("a", CONTRADICTION | {"constraints": {"b": {"distance": 2}}})
    cooperative.run_for(5)
    constraint = create_separation("y", "a/x")
    cooperative.patch_document("b", {"cells": {"y": {"channels": [1]}}, "constraints": {"k": constraint}})
    assert cooperative.wait_for_commit("b", 10)
    assert cooperative.read_latest("a").channels["x"] == 2
    cooperative.check_promises()


def test_pin_against_a_mirrored_constraint_is_listed_until_the_revision_changes():
    a = create_document("a", [1, 2], differs_from="b")
    a["cells"]["x"]["current"] = 1
    cooperative = Cooperative(a, create_document("b", [1]))
    attempts = cooperative.agents["a"].agent.attempts
    cooperative.patch_document("a", CONTRADICTION | {"constraints": None})
    cooperative.run_for(5)
    assert attempts.list_requested_withdrawals() == []
    cooperative.patch_document("b", {"constraints": {"k": create_separation("x", "a/x")}})
    cooperative.run_for(10)
    assert attempts.list_requested_withdrawals() == [("b", "x", "k")]
    cooperative.patch_document("a", {"rules": {"typo": None}})
    assert cooperative.wait_for_commit("a", 10)
    assert attempts.list_requested_withdrawals() == []


def test_neighbour_ends_the_attempt_if_the_withdrawal_cannot_overtake_the_vote():
    cooperative = create_consent("standing")
    uplink = cooperative.hold_messages("b", LEADER, Vote)
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.5)
    later_messages = cooperative.hold_messages("b", LEADER)
    cooperative.patch_document("b", CONSENT["standing"][1])
    cooperative.run_for(0.5)
    uplink.release()
    cooperative.run_for(0.5)
    later_messages.release()
    cooperative.run_for(10)
    assert cooperative.read_latest("b").channels["x"] == 2
