"""No neighbour's copy undoes a decision that the operator saved after a loss, in any order of writes."""

import pytest

from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.model.parsing import apply_patch
from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT, assert_bound, save_document
from tests.core.test_lost_entries import (
    STANDING,
    commit_patch,
    create_cooperative,
    get_status,
    restore_backups,
)
from tests.support.cooperative import LEADER, Cooperative, create_document, create_pair, create_separation

RESTORED = {RESTORED_KEY: b""}
for_both_stores = pytest.mark.parametrize("marker", [{}, RESTORED], ids=["old disk", "backup"])
ACCEPT = {"accepted": ACCEPTED, "declined": None}
DECLINE = {"accepted": None, "declined": ACCEPTED}
WITHDRAW = {"accepted": None}
UNSHARE = {"cells": {"x": {"shared_with": []}}}
HISTORIES = {
    "decline": ([], [ACCEPT], DECLINE),
    "withdraw": ([ACCEPT], [WITHDRAW, ACCEPT | {"cells": {"x": {"channels": [1, 3]}}}], WITHDRAW),
    "withdraw without a lost revision": ([ACCEPT], [], WITHDRAW),
    "unshare": ([STANDING], [ACCEPT | UNSHARE], UNSHARE),
    "accept": ([], [STANDING, UNSHARE], ACCEPT),
}
"""The patches before the snapshot, the lost ones, and the decision after the loss."""


def save_patch(cooperative, patch, **options):
    driver = cooperative.agents["a"]
    driver.agent.save_document(apply_patch(driver.agent.document, patch), **options)
    driver.request_step()
    cooperative.run_for(10)


def apply_file(cooperative):
    """Save an unconfirmed replacement without consent sections."""
    save_patch(cooperative, {}, keeps_consent=True, keeps_refusals=True, is_confirmed=False)


def create_snapshot(stored_patches, lost_patches):
    cooperative = create_cooperative()
    for patch in stored_patches:
        commit_patch(cooperative, "a", patch)
    snapshot = dict(cooperative.agents["a"].store.rows)
    for patch in lost_patches:
        commit_patch(cooperative, "a", patch)
    commit_patch(cooperative, "b", {"cells": {"private": {"channels": [9]}}})
    cooperative.stop_agent("b")
    return cooperative, snapshot


def finish_recovery(cooperative):
    cooperative.start_agent("b")
    cooperative.run_for(30)
    if get_status(cooperative).lost_revisions:
        apply_file(cooperative)
    assert get_status(cooperative).lost_revisions is None


@for_both_stores
@pytest.mark.parametrize("history", HISTORIES)
@pytest.mark.parametrize("order", ["decide", "apply decide", "decide apply", "apply decide restart apply"])
def test_copy_undoes_no_decision_after_the_loss(marker, history, order):
    stored_patches, lost_patches, decision = HISTORIES[history]
    cooperative, snapshot = create_snapshot(stored_patches, lost_patches)
    restore_backups(cooperative, snapshot | marker, RESTORED)
    for action in order.split():
        if action == "decide":
            save_patch(cooperative, decision, is_replacement=False)
        elif action == "apply":
            apply_file(cooperative)
        else:
            cooperative.stop_agent("a")
            cooperative.start_agent("a")
    finish_recovery(cooperative)
    assert_bound(cooperative, decision is ACCEPT)
    assert bool(cooperative.agents["a"].agent.document.declined) == (decision is DECLINE)


@for_both_stores
@pytest.mark.parametrize("has_own_constraint", [False, True])
@pytest.mark.parametrize("decision", ["withdraw", "decline", "unshare", "end standing consent"])
def test_withdrawal_covers_a_lost_acceptance_only_if_it_names_the_cell(marker, has_own_constraint, decision):
    own = {"constraints": {"own": create_separation("x", "b/x", 9)}} if has_own_constraint else {}
    cooperative, snapshot = create_snapshot(
        [own | (STANDING if decision == "end standing consent" else ACCEPT)],
        [{"accepted": {"b/later": create_separation("x", "b/x", 2)}} | UNSHARE],
    )
    restore_backups(cooperative, snapshot | marker, RESTORED)
    apply_file(cooperative)
    patch = {"decline": DECLINE, "end standing consent": UNSHARE}.get(decision, WITHDRAW)
    save_patch(cooperative, patch, is_replacement=False, is_unsharing=decision == "unshare")
    finish_recovery(cooperative)
    expected = ["b/later"] if decision in ("withdraw", "decline") else []
    assert list(cooperative.agents["a"].agent.document_in_force.accepted) == expected


def test_copy_undoes_no_refusal_from_before_the_registry_names_the_loss():
    cooperative, snapshot = create_snapshot([], [ACCEPT])
    cooperative.stop_agent("a", snapshot)
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.start_agent("a")
    save_patch(cooperative, DECLINE, is_replacement=False)
    updates.discard()
    cooperative.replace_leader()
    finish_recovery(cooperative)
    assert_bound(cooperative, False)


@for_both_stores
def test_confirmed_section_outlasts_a_later_file_without_it(marker):
    cooperative, snapshot = create_snapshot([], [ACCEPT])
    restore_backups(cooperative, snapshot | marker, RESTORED)
    save_document(cooperative, OTHER_DOCUMENT | {"accepted": {}}, is_confirmed=True)
    apply_file(cooperative)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert not cooperative.agents["a"].agent.document.accepted


@for_both_stores
@pytest.mark.parametrize("registry", [None, RESTORED], ids=["intact registry", "lost registry"])
@pytest.mark.parametrize("decision", [DECLINE, WITHDRAW], ids=["decline", "withdraw"])
def test_copy_overrides_a_decision_that_a_lost_revision_reversed(marker, registry, decision):
    cooperative, snapshot = create_snapshot([ACCEPT, decision], [ACCEPT])
    restore_backups(cooperative, snapshot | marker, registry)
    apply_file(cooperative)
    finish_recovery(cooperative)
    assert_bound(cooperative, True)


@pytest.mark.parametrize("decision", [DECLINE, WITHDRAW], ids=["decline", "withdraw"])
def test_file_from_before_the_first_update_regains_a_lost_acceptance(decision):
    cooperative, snapshot = create_snapshot([ACCEPT, decision], [ACCEPT])
    cooperative.stop_agent("a", snapshot)
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.start_agent("a")
    apply_file(cooperative)
    updates.discard()
    cooperative.replace_leader()
    finish_recovery(cooperative)
    assert_bound(cooperative, True)


@for_both_stores
def test_channel_that_is_removed_after_the_loss_shows_no_lost_revision(marker):
    cooperative = create_pair()
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [1, 3]}}})
    snapshot = cooperative.agents["a"].store.rows | marker
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    cooperative.stop_agent("b")
    restore_backups(cooperative, snapshot, RESTORED)
    save_patch(cooperative, {"cells": {"x": {"channels": [1, 5]}}}, is_replacement=False)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert get_status(cooperative).lost_revisions is None
    assert cooperative.read_latest("a").assignment == {"x": 5}


def test_disconnected_replacement_on_an_old_disk_shares_no_cell_again():
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("b", [1]))
    commit_patch(cooperative, "a", STANDING)
    snapshot = dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "a", UNSHARE)
    cooperative.stop_agent("a", snapshot)
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.start_agent("a")
    apply_file(cooperative)
    updates.discard()
    cooperative.replace_leader()
    cooperative.run_for(30)
    assert get_status(cooperative).lost_revisions
