"""Variants of recovery bugs. Each expected failure passes without its trigger."""

import pytest

from chanmesh.core.agent import state_machine
from chanmesh.core.agent.attempt.vote_builder import VoteBuilder
from chanmesh.core.agent.link.copies import build_copy
from chanmesh.core.agent.link.key_delivery import KeyDelivery
from chanmesh.wire.peer import CopyReply
from tests.core.test_documented_limits import parametrize_trigger
from tests.core.test_lost_entries import (
    LOST_PATCHES,
    commit_patch,
    create_backups,
    create_cooperative,
    get_status,
    restore_backups,
)
from tests.core.test_outdated_ends import CONSENT, SHARED_CELL, restore_before_withdrawal
from tests.core.test_recovery_key_delivery import replace_lost_disk
from tests.core.test_superseded_terms import run_as_0_5_0
from tests.core.test_unlinked_copies import (
    RESTORED,
    create_link,
    recover_neighbour,
    return_after_registry_losses,
)
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation


def send_copies_as_0_5_0(monkeypatch, operators):
    def build_old_copy(context, peer):
        copy = build_copy(context, peer)
        old_copy = CopyReply(copy.epoch, copy.declaration, copy.values, copy.recovery_key)
        return old_copy if context.operator in operators else copy

    monkeypatch.setattr(state_machine, "build_copy", build_old_copy)


@pytest.mark.parametrize(
    ("is_registry_restored", "patch"),
    [(False, {}), (True, {}), (True, CONTRADICTION)],
    ids=["control", "satisfiable", "refuted"],
)
def test_lost_withdrawal_of_a_mirrored_constraint_moves_no_cell(patch, is_registry_restored):
    cooperative = create_cooperative()
    commit_patch(cooperative, "a", LOST_PATCHES["mirrored"] | {"cells": {"v": SHARED_CELL}})
    store, registry = create_backups(cooperative)
    commit_patch(cooperative, "a", {"constraints": None})
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [2]}}})
    restore_backups(cooperative, store, registry if is_registry_restored else None)
    cooperative.patch_document("a", patch)
    cooperative.run_for(90)
    assert cooperative.read_latest("a").channels["x"] == 2


@pytest.mark.parametrize("kind", CONSENT)
@parametrize_trigger("is_removed", "no mark voids consent on a cell that the saved revision removes")
def test_lost_withdrawal_moves_no_cell_that_the_replacement_removes(kind, is_removed):
    patch = CONTRADICTION | {"cells": CONTRADICTION["cells"] | ({"x": None} if is_removed else {})}
    cooperative, _ = restore_before_withdrawal(kind, patch)
    assert cooperative.read_latest("a").channels["x"] == 2


@pytest.mark.parametrize("kind", CONSENT)
@parametrize_trigger("is_neighbour_old", "0.5.0 ignores the mark that voids consent")
def test_lost_withdrawal_moves_no_cell_beside_0_5_0(monkeypatch, kind, is_neighbour_old):
    run_as_0_5_0(monkeypatch, old_operators := {"b"} if is_neighbour_old else set())
    send_copies_as_0_5_0(monkeypatch, old_operators)
    cooperative, _ = restore_before_withdrawal(kind, CONTRADICTION)
    assert cooperative.read_latest("a").channels["x"] == 2


def replace_recovery_key(monkeypatch, is_ignored):
    """a accepts the constraints of b and c, and replaces its key by unsharing its cell from d."""
    accepted = {f"{peer}/a": create_separation("x", f"{peer}/x") for peer in "bc"}
    cooperative = Cooperative(
        create_document("a", [1], "d") | {"accepted": accepted},
        *(create_document(peer, [2], differs_from="a") for peer in "bc"),
        create_document("d", [3]),
    )
    if is_ignored:  # 0.5.0 decodes neither `recovery_keys` nor `CopyRequest.recovery_key`.
        monkeypatch.setattr(VoteBuilder, "_seal_recovery_keys", lambda *_: {})
        monkeypatch.setattr(KeyDelivery, "receive_key", lambda *_: None)
        send_copies_as_0_5_0(monkeypatch, {"b", "c"})
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": []}}})
    return cooperative


@parametrize_trigger("is_ignored", "a replaced key refutes the copies, as an outdated copy would")
def test_exact_document_is_not_stopped_by_a_replaced_key_on_0_5_0(monkeypatch, is_ignored):
    cooperative = replace_recovery_key(monkeypatch, is_ignored)
    replace_lost_disk(cooperative)
    assert get_status(cooperative).lost_revisions is None
    assert cooperative.read_latest("a").assignment == {"x": 1}


@parametrize_trigger("is_ignored", "no online neighbour has the key that confirms the offline one's end")
def test_recovery_is_not_blocked_by_a_replaced_key_on_0_5_0(monkeypatch, is_ignored):
    cooperative = replace_recovery_key(monkeypatch, is_ignored)
    cooperative.stop_agent("c")
    cooperative.stop_agent("a", {})
    cooperative.start_agent("a")
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(60)
    assert get_status(cooperative).waiting_for == ()
    assert cooperative.read_latest("a").assignment == {"x": 1}


@parametrize_trigger("predates_link", "no remaining store or registry has a record of the removal")
def test_lost_link_removal_is_reported_after_two_old_disks_and_registry_losses(predates_link):
    cooperative, old_disk, _ = create_link()
    linked_disk = dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": None}}})
    cooperative.stop_agent("a", linked_disk)
    disk = old_disk if predates_link else dict(cooperative.agents["b"].store.rows)
    recover_neighbour(cooperative, disk, RESTORED)
    return_after_registry_losses(cooperative, 1)
    assert get_status(cooperative).lost_revisions == (3, 3)


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("loss_count", [1, 2])
def test_intact_member_lacks_no_revision_beside_an_unlinked_0_5_0(monkeypatch, disk, loss_count):
    send_copies_as_0_5_0(monkeypatch, {"b"})
    cooperative, old_disk, _ = create_link()
    cooperative.stop_agent("a")
    recover_neighbour(cooperative, old_disk if disk == "old" else {})
    return_after_registry_losses(cooperative, loss_count)
    assert get_status(cooperative).lost_revisions is None
    assert cooperative.read_statuses() == {"solved"}
