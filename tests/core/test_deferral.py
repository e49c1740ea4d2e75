"""A first constraint on an offline member waits alone, and its declarer gets channels."""

import pytest

from chanmesh.core.agent.attempt.overlay import LinkOverlay
from chanmesh.wire.control import Presence, Vote
from tests.support.cooperative import CONTRADICTION, LEADER, Cooperative, create_document, create_separation


def declare_on_an_offline_member(channels, is_first_document=True):
    """h differs from a on channel 1 and from m on channel 2. It prefers channel 2."""
    cooperative = Cooperative(create_document("a", [1], "h"), create_document("m", [2], "h"))
    cooperative.stop_agent("m")
    document = create_document("h", channels, differs_from="am")
    document["cells"]["x"]["preferred"] = [2]
    if is_first_document:
        cooperative.add_member(document)
    else:
        cooperative.add_member(create_document("h", [9]))
        assert cooperative.wait_for_commit("h", 0.5)
        cooperative.patch_document("h", document)
    assert cooperative.wait_for_commit("h", 0.5)
    result = cooperative.read_latest("h")
    assert (result.status, result.assignment) == ("incomplete", {"x": 2})
    assert (result.unbound, result.unverified) == (("m",), ("m",))
    return cooperative


@pytest.mark.parametrize("is_first_document", [True, False])
def test_constraint_binds_when_the_member_returns(is_first_document):
    cooperative = declare_on_an_offline_member([1, 2, 3], is_first_document)
    assert [change.waiting_for for change in cooperative.get_leader_status().changes] == [("m",)]
    cooperative.stop_agent("h")
    cooperative.start_agent("h")
    cooperative.patch_document("h", {"cells": {"y": {"channels": [7]}}})
    assert cooperative.wait_for_commit("h", 0.5)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"solved"}
    assert cooperative.read_latest("h").assignment == {"x": 3, "y": 7}
    assert not cooperative.get_leader_status().changes


def test_contradictory_constraint_refutes_its_declarer_and_keeps_all_channels():
    cooperative = declare_on_an_offline_member([1, 2])
    cooperative.check_promises()
    declarer, member = cooperative.read_latest("h"), cooperative.read_latest("m")
    assert (declarer.status, declarer.revision, declarer.channels) == ("unsatisfiable", 1, {"x": 2})
    assert (member.status, member.excluded, member.channels) == ("incomplete", ("h/m",), {"x": 2})
    cooperative.set_channels("m", [4])
    cooperative.run_for(2)
    assert cooperative.read_statuses() == {"solved"}


def test_each_returning_member_is_bound_without_the_others():
    cooperative = Cooperative(*(create_document(name, [index], "h") for index, name in enumerate("abc")))
    for name in "abc":
        cooperative.stop_agent(name)
    cooperative.add_member(create_document("h", [0, 1, 2, 3], differs_from="abc"))
    cooperative.run_for(1)
    for name, expected in (("b", ("a", "c")), ("a", ("c",)), ("c", ())):
        cooperative.start_agent(name)
        assert cooperative.read_latest("h").unbound == expected
    cooperative.check_promises()
    assert cooperative.read_latest("h").assignment == {"x": 3}


def test_consent_to_an_offline_member_is_not_reported_as_solved():
    cooperative = Cooperative(create_document("m", [1], differs_from="h"))
    cooperative.stop_agent("m")
    cooperative.add_member(create_document("h", [1, 2], "m"))
    cooperative.run_for(1)
    result = cooperative.read_latest("h")
    assert (result.status, result.unbound, result.unverified) == ("incomplete", (), ("m",))
    cooperative.check_promises()
    assert cooperative.read_latest("h").assignment == {"x": 2}


def test_deferral_does_not_unbind_what_an_older_revision_commits_meanwhile(monkeypatch):
    monkeypatch.setattr(LinkOverlay, "is_link_postponed", lambda *_: False)
    cooperative = Cooperative(create_document("h", [1]))
    cooperative.add_member(create_document("m", [2]))
    cooperative.run_for(1)
    votes = cooperative.hold_messages("h", LEADER, Vote)
    cooperative.patch_document("h", {"cells": {"x": {"shared_with": ["m"]}}})
    cooperative.run_for(4.5)
    cooperative.misreport_presence("h", "m")
    cooperative.set_channels("h", [3])
    cooperative.run_for(0.5)
    votes.release()
    assert cooperative.wait_for_commit("h", 2)
    assert cooperative.read_latest("h").status == "solved"
    assert cooperative.agents["m"].agent.links["h"].peer.values == (3,)


def test_constraint_on_a_linked_offline_member_is_never_deferred():
    cooperative = Cooperative(create_document("h", [1], differs_from="m"), create_document("m", [2, 9], "h"))
    channel = cooperative.read_latest("m").assignment["x"]
    cooperative.stop_agent("m")
    patch = {"cells": {"y": {"channels": [channel]}}, "constraints": {"y": create_separation("y", "m/x")}}
    cooperative.patch_document("h", patch)
    assert not cooperative.wait_for_commit("h", 10)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"solved"}


def test_refuted_owner_stops_listing_a_deferred_member_that_is_revoked():
    cooperative = declare_on_an_offline_member([1, 2, 3])
    cooperative.patch_document("h", CONTRADICTION)
    cooperative.run_for(10)
    assert cooperative.read_latest("h").unverified == ("m",)
    cooperative.cluster.remove_agent("m")
    cooperative.run_for(5)
    result = cooperative.read_latest("h")
    assert (result.status, result.unverified, result.channels) == ("unsatisfiable", (), {"x": 2})
    cooperative.check_promises()


def test_revoked_member_is_not_listed_while_the_repair_of_another_link_cannot_finish():
    cooperative = declare_on_an_offline_member([1, 2, 3])
    cooperative.stop_agent("a")
    cooperative.lose_registry()
    cooperative.run_for(10)
    cooperative.misreport_presence("h", "a", Presence.ONLINE)
    cooperative.cluster.remove_agent("m")
    assert cooperative.run_until(lambda: cooperative.agents["h"].agent.get_status().unverified == ("a",), 2)
