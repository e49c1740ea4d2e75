"""Consent that an operator loses with its disk, and that its replacement document lacks."""

import pytest

from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.model.parsing import parse_document
from tests.support.cooperative import LEADER, Cooperative, create_document, create_separation

ACCEPTED = {"b/a": create_separation("x", "b/x")}
NAMING_DOCUMENT = {
    "operator": "a",
    "cells": {"x": {"channels": [1, 2], "current": 1}, "y": {"channels": [5], "shared_with": ["b"]}},
}
OTHER_DOCUMENT = {"operator": "a", "cells": {"x": NAMING_DOCUMENT["cells"]["x"]}}
for_both_documents = pytest.mark.parametrize(
    "document", [NAMING_DOCUMENT, OTHER_DOCUMENT], ids=["names b", "does not name b"]
)


def create_cooperative(document):
    """a has accepted that its cell x differs from b/x = 1."""
    return Cooperative(document | {"accepted": ACCEPTED}, create_document("b", [1], differs_from="a"))


def replace_disk(cooperative, document, keeps_consent=True):
    cooperative.stop_agent("a", {})
    cooperative.start_agent("a")
    save_document(cooperative, document, keeps_consent=keeps_consent)


def save_document(cooperative, document, **options):
    driver = cooperative.agents["a"]
    driver.agent.save_document(parse_document(document), **options)
    driver.request_step()
    cooperative.run_for(10)


def assert_bound(cooperative, is_bound):
    assert set(cooperative.agents["a"].agent.document_in_force.accepted) == ({"b/a"} if is_bound else set())
    assert cooperative.read_latest("b").status == ("solved" if is_bound else "incomplete")
    assert not is_bound or cooperative.read_latest("a").assignment["x"] == 2
    assert not cooperative.agents["b"].store.scan("consent/")


def test_no_epoch_unbinds_the_constraint_of_a_neighbour_that_the_document_names():
    cooperative = create_cooperative(NAMING_DOCUMENT)
    replace_disk(cooperative, NAMING_DOCUMENT)
    assert_bound(cooperative, True)
    agent = cooperative.agents["b"].agent
    assert {agent.get_result(epoch.number).status for epoch in cooperative.history.epochs} == {"solved"}


@for_both_documents
@pytest.mark.parametrize("is_offline", [False, True])
def test_neighbour_returns_the_lost_consent(document, is_offline):
    cooperative = create_cooperative(document)
    if is_offline:
        cooperative.stop_agent("b")
    replace_disk(cooperative, document)
    if is_offline:
        cooperative.stop_agent("a")
        cooperative.start_agent("a")
        cooperative.start_agent("b")
        cooperative.run_for(10)
    assert_bound(cooperative, True)


def lose_disk_and_registry(document, keeps_consent=True):
    """Return a cooperative in which the replacement of a has come into force while b is offline."""
    cooperative = create_cooperative(document)
    cooperative.stop_agent("b")
    cooperative.stop_agent("a", {})
    cooperative.replace_registry({RESTORED_KEY: b""})
    cooperative.start_agent("a")
    save_document(cooperative, document, keeps_consent=keeps_consent)
    assert cooperative.agents["a"].agent.in_force.assignment["x"] == 1
    return cooperative


@for_both_documents
@pytest.mark.parametrize("keeps_consent", [True, False])
def test_neighbour_that_a_lost_registry_could_not_name_returns_the_consent_later(document, keeps_consent):
    cooperative = lose_disk_and_registry(document, keeps_consent)
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert_bound(cooperative, keeps_consent)
    save_document(cooperative, document, is_replacement=False)
    assert_bound(cooperative, False)


@for_both_documents
def test_later_replacement_that_lists_its_consent_regains_none(document):
    cooperative = lose_disk_and_registry(document)
    save_document(cooperative, document)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert_bound(cooperative, False)


@for_both_documents
def test_replacement_before_the_first_contact_with_the_leader_regains_the_consent(document):
    cooperative = create_cooperative(document)
    updates = cooperative.hold_messages(LEADER, "a")
    replace_disk(cooperative, document)
    updates.release()
    cooperative.run_for(10)
    assert_bound(cooperative, True)


@for_both_documents
@pytest.mark.parametrize(("sections", "keeps_consent"), [({"declined": ACCEPTED}, True), ({}, False)])
def test_replacement_that_declines_or_lists_its_consent_regains_none(document, sections, keeps_consent):
    cooperative = create_cooperative(document)
    replace_disk(cooperative, document | sections, keeps_consent)
    assert_bound(cooperative, False)


@for_both_documents
def test_consent_that_is_withdrawn_after_its_recovery_stays_withdrawn(document):
    cooperative = create_cooperative(document)
    replace_disk(cooperative, document)
    save_document(cooperative, document, is_replacement=False)
    assert_bound(cooperative, False)
    replace_disk(cooperative, document)
    assert_bound(cooperative, False)


def test_consent_that_makes_the_rejoin_contradictory_can_be_withdrawn():
    cooperative = create_cooperative(NAMING_DOCUMENT)
    document = NAMING_DOCUMENT | {"cells": NAMING_DOCUMENT["cells"] | {"x": {"channels": [1]}}}
    replace_disk(cooperative, document)
    assert cooperative.list_refuted() == "a"
    save_document(cooperative, document, is_replacement=False)
    assert_bound(cooperative, False)


@for_both_documents
def test_consent_that_only_an_old_disk_has_does_not_bind_again(document):
    cooperative = create_cooperative(document)
    backup = dict(cooperative.agents["a"].store.rows)
    save_document(cooperative, document)
    cooperative.stop_agent("a", backup)
    cooperative.start_agent("a")
    save_document(cooperative, document | {"accepted": ACCEPTED}, keeps_consent=True)
    assert_bound(cooperative, False)
