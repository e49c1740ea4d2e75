"""An old disk holds an acceptance of a neighbour with which the lost state in force had no link."""

import pytest

from chanmesh.core.agent.storage import rows as agent_rows
from chanmesh.core.leader.rows import RESTORED_KEY
from tests.core.test_lost_consent import (
    ACCEPTED,
    NAMING_DOCUMENT,
    assert_bound,
    for_both_documents,
    save_document,
)
from tests.core.test_lost_histories import mark_open_bug
from tests.support.cooperative import Cooperative, create_document


def restore_registry(cooperative):
    cooperative.replace_registry(cooperative.cluster.registry | {RESTORED_KEY: b""})
    cooperative.run_for(10)


def create_deferred_acceptance(document):
    """Return a cooperative in which a has accepted a constraint of the offline b, and the disk of a."""
    cooperative = Cooperative(create_document("b", [1], differs_from="a"))
    cooperative.stop_agent("b")
    cooperative.add_member(document | {"accepted": ACCEPTED})
    assert cooperative.wait_for_commit("a", 30)
    assert cooperative.read_latest("a").unverified == ("b",)
    return cooperative, dict(cooperative.agents["a"].store.rows)


def commit_patch(cooperative, patch):
    cooperative.patch_document("a", patch)
    assert cooperative.wait_for_commit("a", 30)
    cooperative.run_for(30)


def replace_old_disk(cooperative, old_disk, document, is_neighbour_late=False, keeps_consent=True):
    """With `keeps_consent`, the file has no section `accepted`, so it takes that of `old_disk`."""
    cooperative.stop_agent("a", old_disk)
    if not is_neighbour_late:
        cooperative.start_agent("b")
    cooperative.start_agent("a")
    cooperative.run_for(10)
    save_document(cooperative, document | {"accepted": ACCEPTED}, keeps_consent=keeps_consent)
    if is_neighbour_late:
        cooperative.stop_agent("a")
        cooperative.start_agent("a")
        cooperative.start_agent("b")
    cooperative.run_for(30)


@for_both_documents
@pytest.mark.parametrize("is_neighbour_late", [False, True])
@pytest.mark.parametrize("is_registry_restored", [False, True])
@pytest.mark.parametrize("marker", [{}, {agent_rows.RESTORED_KEY: b""}], ids=["snapshot", "backup"])
def test_old_disk_returns_no_acceptance_that_was_withdrawn_on_a_deferred_link(
    document, is_neighbour_late, is_registry_restored, marker
):
    cooperative, old_disk = create_deferred_acceptance(document)
    if is_registry_restored:
        restore_registry(cooperative)
    commit_patch(cooperative, {"accepted": {"b/a": None}})
    replace_old_disk(cooperative, old_disk | marker, document, is_neighbour_late)
    assert_bound(cooperative, False)


@mark_open_bug("a restored registry may lack a later state, in which the acceptance bound")
def test_old_disk_returns_no_deferred_acceptance_withdrawn_before_a_restore():
    cooperative, old_disk = create_deferred_acceptance(NAMING_DOCUMENT)
    commit_patch(cooperative, {"accepted": {"b/a": None}})
    restore_registry(cooperative)
    replace_old_disk(cooperative, old_disk, NAMING_DOCUMENT)
    assert cooperative.agents["a"].agent.document_in_force.accepted == {}


def test_acceptance_that_a_file_states_binds_on_a_deferred_link():
    cooperative, old_disk = create_deferred_acceptance(NAMING_DOCUMENT)
    restore_registry(cooperative)
    commit_patch(cooperative, {"accepted": {"b/a": None}})
    replace_old_disk(cooperative, old_disk, NAMING_DOCUMENT, keeps_consent=False)
    assert_bound(cooperative, True)


@pytest.mark.parametrize("is_registry_restored", [False, True])
def test_acceptance_that_bound_outlasts_old_disks_at_both_ends(is_registry_restored):
    cooperative, old_disk = create_deferred_acceptance(NAMING_DOCUMENT)
    commit_patch(cooperative, {"cells": {"z": {"channels": [9]}}})
    backup, neighbour_disk = dict(cooperative.cluster.registry), dict(cooperative.agents["b"].store.rows)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert_bound(cooperative, True)
    cooperative.stop_agent("a")
    cooperative.stop_agent("b", neighbour_disk)
    if is_registry_restored:
        cooperative.replace_registry(backup | {RESTORED_KEY: b""})
    replace_old_disk(cooperative, old_disk, NAMING_DOCUMENT)
    assert set(cooperative.agents["a"].agent.document_in_force.accepted) == {"b/a"}
