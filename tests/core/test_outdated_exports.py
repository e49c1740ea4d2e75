"""After a loss, an unconfirmed older export unbinds no constraint that was accepted since."""

import pytest

from chanmesh.core.leader.rows import RESTORED_KEY
from tests.core.test_decisions_after_loss import save_patch
from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT, save_document
from tests.core.test_lost_entries import (
    commit_patch,
    create_backups,
    create_cooperative,
    get_status,
    restore_backups,
)
from tests.support.cooperative import Cooperative, create_document, create_pair, create_separation


def replace_store(cooperative, store, registry, *documents, keeps_consent=False):
    """Save `documents` as unconfirmed replacements before the copy of b arrives."""
    messages = cooperative.hold_messages("b", "a")
    restore_backups(cooperative, store, registry)
    for document in documents:
        save_document(cooperative, document, is_confirmed=False, keeps_consent=keeps_consent)
    messages.discard()
    cooperative.run_for(60)


def test_export_with_a_refusal_keeps_a_later_acceptance():
    cooperative = create_cooperative()
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    replace_store(cooperative, {}, None, OTHER_DOCUMENT | {"declined": ACCEPTED}, keeps_consent=True)
    assert cooperative.read_latest("b").unbound == ()


def test_two_outdated_exports_keep_a_later_acceptance():
    cooperative = create_cooperative()
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    other_terms = OTHER_DOCUMENT | {"accepted": {"b/a": create_separation("x", "b/x", 3)}}
    replace_store(cooperative, {}, None, OTHER_DOCUMENT, other_terms)
    assert cooperative.read_latest("b").unbound == ()


def test_export_after_two_restores_keeps_a_later_acceptance():
    cooperative = create_cooperative()
    backups = create_backups(cooperative)
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    replace_store(cooperative, *backups, OTHER_DOCUMENT)
    assert cooperative.read_latest("b").unbound == ()


def test_export_after_a_lost_disk_and_registry_keeps_a_later_acceptance():
    cooperative = create_cooperative()
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    replace_store(cooperative, {}, {RESTORED_KEY: b""}, OTHER_DOCUMENT)
    assert cooperative.read_latest("b").unbound == ()


def test_late_copy_stops_an_export_with_withdrawn_consent():
    cooperative = create_cooperative(accepted=ACCEPTED)
    commit_patch(cooperative, "a", {"accepted": None})
    replace_store(cooperative, {}, None, OTHER_DOCUMENT | {"accepted": ACCEPTED})
    assert cooperative.read_latest("b").unbound == ("a",)
    assert "may have withdrawn" in cooperative.agents["a"].agent.get_status().loss_cause


SHARING_DOCUMENT = OTHER_DOCUMENT | {"cells": {"x": OTHER_DOCUMENT["cells"]["x"] | {"shared_with": ["b"]}}}


@pytest.mark.parametrize("is_withdrawn", [False, True])
@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize("loss", ["empty disk", "backup", "backup and registry", "old disk and registry"])
def test_file_stops_only_if_it_shares_with_an_unlinked_member_again(loss, is_offline, is_withdrawn):
    cooperative = Cooperative(SHARING_DOCUMENT, create_document("b", [1]))
    cooperative.read_statuses()
    stores = {"empty": {}, "old": dict(cooperative.agents["a"].store.rows)}
    stores["backup"], registry = create_backups(cooperative)
    patch = {"x": {"shared_with": []}} if is_withdrawn else {"private": {"channels": [9]}}
    commit_patch(cooperative, "a", {"cells": patch})
    if is_offline:
        cooperative.stop_agent("b")
    restore_backups(cooperative, stores[loss.split()[0]], registry if "registry" in loss else None)
    save_document(cooperative, SHARING_DOCUMENT, keeps_consent=True, is_confirmed=False)
    if is_offline:
        cooperative.start_agent("b")
    cooperative.run_for(30)
    assert ("may have withdrawn" in get_status(cooperative).loss_cause) == is_withdrawn
    assert bool(get_status(cooperative).lost_revisions) == is_withdrawn
    save_document(cooperative, SHARING_DOCUMENT, keeps_consent=True, is_confirmed=True)
    cooperative.run_for(30)
    assert cooperative.read_latest("a").status == "solved"


def test_latest_file_is_not_stopped_by_a_deferred_member():
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("b", [1]))
    cooperative.stop_agent("b")
    save_document(cooperative, SHARING_DOCUMENT)
    restore_backups(cooperative, {})
    save_document(cooperative, SHARING_DOCUMENT, keeps_consent=True, is_confirmed=False)
    cooperative.start_agent("b")
    cooperative.run_for(60)
    assert cooperative.read_latest("a").status == "solved"


RULE = {"rules": {"apart": create_separation("x", "private")}}


def edit_restored_store(backup_patch, lost_patch, patches):
    """The copy of the offline b has a/x on channel 3, and the backup has it on 1, which b now uses."""
    cooperative = create_pair()
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [1, 3]}, "private": {"channels": [3]}}})
    if backup_patch:
        commit_patch(cooperative, "a", backup_patch)
    backups = create_backups(cooperative)
    if lost_patch:
        commit_patch(cooperative, "a", lost_patch)
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    cooperative.stop_agent("b")
    restore_backups(cooperative, *backups)
    for patch in patches:
        save_patch(cooperative, patch, is_replacement=False)
        cooperative.stop_agent("a")
        cooperative.start_agent("a")
    cooperative.start_agent("b")
    cooperative.run_for(30)
    return cooperative


@pytest.mark.parametrize("patches", [[RULE], [RULE, {"cells": {"other": {"channels": [9]}}}]])
def test_rule_that_is_added_after_a_restore_shows_no_lost_revision(patches):
    cooperative = edit_restored_store(None, None, patches)
    assert get_status(cooperative).lost_revisions is None
    assert "b" in cooperative.read_latest("a").unverified
    save_patch(cooperative, {"rules": None}, is_replacement=False)
    cooperative.run_for(30)
    assert cooperative.read_statuses() == {"solved"}
    assert cooperative.read_latest("a").channels["x"] == 3


def test_edit_after_a_restore_hides_no_lost_removal_of_a_rule():
    patch = {"rules": {"apart": None, "wider": create_separation("x", "private", 2)}}
    assert get_status(edit_restored_store(RULE, {"rules": None}, [patch])).lost_revisions
