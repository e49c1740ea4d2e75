"""Undoing a removal that never came into force keeps the accepted terms."""

import pytest

from chanmesh.wire.control import NO_REVISION
from tests.support.cooperative import create_document, create_separation
from tests.support.terms import assert_earlier_distance, create_accepted_constraint, save_refuted_revision


def test_undone_removal_of_a_pending_edit_keeps_the_accepted_terms():
    cooperative, edited = create_accepted_constraint(), create_separation("x", "b/x")
    for terms in (edited, None, edited):
        cooperative.patch_document("a", {"constraints": {"k": terms}})
    assert_earlier_distance(cooperative, 3)
    cooperative.check_promises()


def test_checker_does_not_follow_a_wrong_header():
    cooperative = create_accepted_constraint()
    agent, messages = cooperative.agents["a"].agent, cooperative.hold_messages("a")
    cooperative.patch_document("a", {"constraints": {"k": None}})
    agent._committed.header.refuted = agent.revisions.saved  # No epoch has refuted it.
    cooperative.run_for(1)
    cooperative.patch_document("a", {"constraints": {"k": create_separation("x", "b/x")}})
    cooperative.run_for(1)
    agent._committed.header.refuted = NO_REVISION
    messages.discard()
    assert_earlier_distance(cooperative, 3)
    with pytest.raises(AssertionError, match="P3"):
        cooperative.check_promises()


def test_what_if_that_undoes_a_removal_keeps_the_accepted_terms():
    cooperative = create_accepted_constraint()
    save_refuted_revision(cooperative, None)
    document = create_document("a", [5]) | {"constraints": {"k": create_separation("x", "b/x")}}
    results = cooperative.clients.ask_what_if(document, 20)
    cooperative.run_for(20)
    assert [each.status for each in results] == ["unsatisfiable"]
