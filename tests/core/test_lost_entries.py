"""An outdated store or file neither replaces later revisions, nor drops or revives consent unnoticed."""

import pytest

from chanmesh.core.agent.lost_entries import LostEntries
from chanmesh.core.agent.storage import rows as agent_rows
from chanmesh.core.leader import rows as registry_rows
from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT, assert_bound, save_document
from tests.support.cooperative import LEADER, Cooperative, create_document, create_separation

MAST = {"mast": {"channels": [7], "shared_with": ["b"]}}
STANDING = {"cells": {"x": {"shared_with": ["b"]}}}
LOST_PATCHES = {
    "accepted": {"accepted": ACCEPTED},
    "standing": STANDING,
    "mirrored": {"constraints": {"k": create_separation("x", "b/x")}},
    "cell": {"cells": MAST},
}


def create_cooperative(**sections):
    return Cooperative(OTHER_DOCUMENT | sections, create_document("b", [1], differs_from="a"))


def commit_patch(cooperative, operator, patch):
    cooperative.patch_document(operator, patch)
    assert cooperative.wait_for_commit(operator, 10)
    cooperative.read_statuses()  # Each agent stores the epoch.


def create_backups(cooperative):
    return (
        cooperative.agents["a"].store.rows | {agent_rows.RESTORED_KEY: b""},
        cooperative.cluster.registry | {registry_rows.RESTORED_KEY: b""},
    )


def restore_backups(cooperative, store, registry=None):
    cooperative.stop_agent("a", store)
    if registry is not None:
        cooperative.replace_registry(registry)
    cooperative.start_agent("a")
    cooperative.run_for(10)


def get_status(cooperative):
    return cooperative.agents["a"].agent.get_status()


def test_paused_agent_does_not_replace_the_revision_of_its_successor():
    cooperative = create_cooperative()
    save_document(cooperative, OTHER_DOCUMENT, is_replacement=True)
    driver = cooperative.agents["a"]
    paused, store = driver.agent, driver.store
    restore_backups(cooperative, create_backups(cooperative)[0])
    commit_patch(cooperative, "a", {"cells": MAST})
    cooperative.stop_agent("a")
    driver.store = store
    driver.start()
    driver.agent = paused
    paused.session.set_connected(True)
    driver.request_step()
    cooperative.run_for(20)
    assert (paused.saved_revision, paused.get_status().lost_revisions) == (2, (3, 3))
    assert "mast" in cooperative.history.epochs[-1].in_force["a"].document["cells"]


@pytest.mark.parametrize("kind", LOST_PATCHES)
@pytest.mark.parametrize("is_offline", [False, True])
def test_neighbour_shows_a_revision_that_both_backups_lack(kind, is_offline):
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("b", [1]))
    backups = create_backups(cooperative)
    commit_patch(cooperative, "b", {"constraints": {"a": create_separation("x", "a/x")}})
    commit_patch(cooperative, "a", LOST_PATCHES[kind])
    last_epoch = cooperative.history.epochs[-1].number
    if is_offline:
        cooperative.stop_agent("b")
    restore_backups(cooperative, *backups)
    if is_offline:
        assert cooperative.read_latest("a").unverified == ("b",)
        cooperative.replace_registry(create_backups(cooperative)[1])
        cooperative.run_for(20)
        assert cooperative.read_latest("a").unverified == ("b",)
        cooperative.start_agent("b")
        cooperative.run_for(20)
    assert get_status(cooperative).lost_revisions == (2, 2)
    results = [each[0] for (_, epoch), each in cooperative.history.results.items() if epoch > last_epoch]
    assert {result.status for result in results} == {"incomplete"}
    if kind == "accepted":
        save_document(cooperative, OTHER_DOCUMENT, keeps_consent=True, is_confirmed=False)
        assert_bound(cooperative, True)


def test_checker_reports_consent_that_a_restore_drops(monkeypatch):
    monkeypatch.setattr(LostEntries, "on_unconfirmed_restore", lambda *_: None)
    cooperative = create_cooperative()
    backups = create_backups(cooperative)
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    restore_backups(cooperative, *backups)
    with pytest.raises(AssertionError, match="drops the consent of a to b"):
        cooperative.check_promises()


def test_neighbour_shows_a_withdrawal_that_both_backups_lack():
    cooperative = create_cooperative(accepted=ACCEPTED)
    backups = create_backups(cooperative)
    commit_patch(cooperative, "a", {"accepted": None})
    commit_patch(cooperative, "b", {"constraints": None})
    restore_backups(cooperative, *backups)
    assert get_status(cooperative).lost_revisions == (2, 2)


def test_latest_backup_is_solved_once_the_other_members_have_reported():
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("b", [1]), create_document("c", [3], "a"))
    cooperative.stop_agent("b")
    restore_backups(cooperative, *create_backups(cooperative))
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


@pytest.mark.parametrize("has_backup", [False, True])
def test_replacement_beside_a_restored_registry_lists_the_members_that_have_not_reported(has_backup):
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("b", [1]))
    store, registry = create_backups(cooperative)
    commit_patch(cooperative, "b", {"constraints": {"a": create_separation("x", "a/x")}})
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    cooperative.stop_agent("b")
    restore_backups(cooperative, store if has_backup else {}, registry)
    save_document(cooperative, OTHER_DOCUMENT, keeps_consent=True)
    assert cooperative.read_latest("a").unverified == ("b",)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert_bound(cooperative, True)


@pytest.mark.parametrize("is_in_force", [False, True])
@pytest.mark.parametrize("is_restored", [False, True])
def test_acceptance_that_was_never_in_force_outlasts_a_restored_registry(is_in_force, is_restored):
    cooperative = Cooperative(create_document("b", [1], differs_from="a"))
    cooperative.cluster.add_agent("a")
    if is_in_force:
        save_document(cooperative, OTHER_DOCUMENT, is_replacement=False)
    save_document(cooperative, create_document("a", [1]) | {"accepted": ACCEPTED}, is_replacement=False)
    assert cooperative.list_refuted() == "a"
    store, registry = create_backups(cooperative)
    commit_patch(cooperative, "b", {"cells": {"other": {"channels": [9], "shared_with": ["a"]}}})
    copies = cooperative.hold_messages("b", "a")
    restore_backups(cooperative, store if is_restored else None, registry)
    save_document(cooperative, OTHER_DOCUMENT | {"accepted": ACCEPTED}, keeps_consent=True)
    copies.discard()
    cooperative.run_for(60)
    assert_bound(cooperative, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no remaining disk has the acceptance")
def test_acceptance_returns_after_both_neighbours_lose_their_disks():
    cooperative = create_cooperative(accepted=ACCEPTED)
    cooperative.stop_agent("b", {})
    restore_backups(cooperative, {})
    cooperative.start_agent("b")
    cooperative.clients.supply_lost_document("b")
    save_document(cooperative, OTHER_DOCUMENT, keeps_consent=True)
    cooperative.run_for(60)
    assert_bound(cooperative, True)


def test_refusal_of_a_backup_yields_to_the_returned_acceptance():
    cooperative = create_cooperative(declined=ACCEPTED)
    store, _ = create_backups(cooperative)
    commit_patch(cooperative, "a", {"accepted": ACCEPTED, "declined": None})
    restore_backups(cooperative, store)
    save_document(
        cooperative, OTHER_DOCUMENT | {"declined": ACCEPTED}, keeps_consent=True, keeps_refusals=True
    )
    assert_bound(cooperative, True)


@pytest.mark.parametrize("offline", "bc")
@pytest.mark.parametrize("is_applied_again", [False, True])
def test_no_copy_undoes_a_withdrawal_while_the_replacement_waits(offline, is_applied_again):
    other = {"c/a": create_separation("x", "c/x")}
    neighbours = (create_document(name, [1], differs_from="a") for name in "bc")
    cooperative = Cooperative(document := OTHER_DOCUMENT | {"accepted": ACCEPTED | other}, *neighbours)
    store, _ = create_backups(cooperative)
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [9], "current": None}}})
    cooperative.stop_agent(offline)
    restore_backups(cooperative, store)
    save_document(cooperative, document, keeps_consent=True)
    save_document(cooperative, document | {"accepted": other}, is_replacement=False)
    if is_applied_again:
        save_document(cooperative, document | {"accepted": other}, keeps_consent=True)
    cooperative.start_agent(offline)
    cooperative.run_for(20)
    assert list(cooperative.agents["a"].agent.document_in_force.accepted) == ["c/a"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no remaining disk has the withdrawal")
def test_file_without_the_section_regains_no_consent_that_a_lost_epoch_withdrew():
    cooperative = create_cooperative(accepted=ACCEPTED)
    cooperative.read_statuses()
    cooperative.stop_agent("b")
    commit_patch(cooperative, "a", {"accepted": None})
    restore_backups(cooperative, {}, {registry_rows.RESTORED_KEY: b""})
    save_document(cooperative, OTHER_DOCUMENT, keeps_consent=True)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert_bound(cooperative, False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no running process knows of the neighbour")
def test_restored_member_is_not_solved_beside_an_offline_neighbour_that_joined_after_both_backups():
    cooperative = Cooperative(OTHER_DOCUMENT)
    backups = create_backups(cooperative)
    cooperative.add_member(create_document("b", [1], differs_from="a"))
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    cooperative.stop_agent("b")
    restore_backups(cooperative, *backups)
    result = cooperative.read_latest("a")
    assert (result.status, result.assignment) != ("solved", {"x": 1})


def test_restored_member_lists_an_offline_member_that_a_late_report_reveals():
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("c", [5], "b"))
    backups = create_backups(cooperative)
    cooperative.add_member(create_document("b", [1], differs_from="ac"))
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    for operator in "bc":
        cooperative.stop_agent(operator)
    restore_backups(cooperative, *backups)
    cooperative.start_agent("c")
    cooperative.run_for(20)
    assert cooperative.read_latest("a").unverified == ("b",)


def test_unmarked_old_disk_drops_no_consent_beside_a_restored_registry():
    cooperative = create_cooperative()
    store, registry = dict(cooperative.agents["a"].store.rows), create_backups(cooperative)[1]
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    restore_backups(cooperative, store, registry)
    assert cooperative.read_latest("b").unbound == ()


@pytest.mark.parametrize("is_revoked", [False, True])
def test_acceptance_of_a_backup_is_dropped_if_its_link_is_gone(is_revoked):
    cooperative = create_cooperative(accepted=ACCEPTED)
    store, _ = create_backups(cooperative)
    commit_patch(cooperative, "a", {"accepted": None})
    commit_patch(cooperative, "b", {"constraints": None})
    if is_revoked:
        cooperative.stop_agent("b")
        cooperative.cluster.revoke_member("b")
    restore_backups(cooperative, store)
    save_document(cooperative, OTHER_DOCUMENT | {"accepted": ACCEPTED}, keeps_consent=True)
    agent = cooperative.agents["a"].agent
    assert (agent.get_result().status, agent.document.accepted) == ("solved", {})


@pytest.mark.parametrize("kind", ["standing", "mirrored", "cell"])
@pytest.mark.parametrize("offline", [LEADER, "b"])
def test_replacement_that_could_not_be_checked_waits_for_confirmation(kind, offline):
    cooperative = create_cooperative()
    commit_patch(cooperative, "a", LOST_PATCHES[kind])
    cooperative.stop_agent("a", {})
    messages = cooperative.hold_messages(offline, "a")
    cooperative.start_agent("a")
    save_document(cooperative, OTHER_DOCUMENT, is_confirmed=False)
    messages.discard()
    cooperative.run_for(60)
    assert get_status(cooperative).lost_revisions == (2, 2)
    assert cooperative.history.epochs[-1].in_force["a"].number == 2
    save_document(cooperative, OTHER_DOCUMENT, is_confirmed=True)
    assert cooperative.read_latest("a").status == "solved"
