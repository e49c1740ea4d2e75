"""After a loss, an unconfirmed older export unbinds no constraint that was accepted since."""

from chanmesh.core.leader.rows import RESTORED_KEY
from tests.core.cooperative import create_separation
from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT, save_document
from tests.core.test_lost_entries import commit_patch, create_backups, create_cooperative, restore_backups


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
