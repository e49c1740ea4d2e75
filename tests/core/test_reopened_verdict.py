"""A wait for a revision returns no result whose refutation has ended, also behind a later save."""

from chanmesh.agent.reads import _find_verdict
from chanmesh.wire.control import Vote
from tests.support.cooperative import LEADER, Cooperative, create_document, create_separation


def test_wait_outlasts_a_variant_whose_refutation_has_ended():
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [1], "a"))
    agent = cooperative.agents["a"].agent
    cooperative.patch_document("a", {"constraints": {"k": create_separation("x", "b/x")}})
    cooperative.run_for(5)
    cooperative.patch_document("a", {"cells": {"y": {"channels": [7]}}})
    cooperative.run_for(5)
    assert _find_verdict(agent, 3).status == "unsatisfiable"
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.set_channels("b", [2])
    cooperative.run_for(2)
    assert agent.get_result(agent.applied_epoch).status == "incomplete"
    cooperative.patch_document("a", {"cells": {"z": {"channels": [8]}}})
    assert _find_verdict(agent, 3) is None
    votes.release()
    cooperative.run_for(30)
    assert _find_verdict(agent, 3).status == "solved"
