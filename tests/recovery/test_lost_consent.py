"""No loss drops or revives a consent unless its operator confirms that."""

from contextlib import suppress

import pytest

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.agent.editing import Edit
from chanmesh.errors import ConflictError
from chanmesh.model.consent import ConsentChangeError
from tests.support.cooperative import CONTRADICTION, LEADER, Cooperative, create_document
from tests.support.losses import (
    FLEXIBLE_DOCUMENT,
    GRANTS,
    REGISTRY_FAULTS,
    STORE_FAULTS,
    WITHDRAWALS,
    commit_patch,
    confirm_frozen_members,
    create_request,
    damage_registry,
    damage_store,
    restart_agent,
    start_agents,
)

ACCEPTED = GRANTS["accepted"]["accepted"]
for_each_grant = pytest.mark.parametrize("kind", GRANTS)
for_each_store_fault = pytest.mark.parametrize("store_fault", STORE_FAULTS)
for_each_registry_fault = pytest.mark.parametrize("registry_fault", REGISTRY_FAULTS)


def is_bound(cooperative):
    """Return whether the constraint of b binds."""
    return "a" not in cooperative.read_latest("b").unbound


def lose_revision(cooperative, patch, store_fault, registry_fault, offline=""):
    """Commit `patch` of a after both backups, apply the faults, and return the file from before `patch`."""
    cooperative.read_statuses()
    old_file = {"accepted": {}} | cooperative.documents["a"]
    backup, registry_backup = cooperative.take_backup("a"), cooperative.take_registry_backup()
    commit_patch(cooperative, "a", patch)
    for operator in offline:
        cooperative.stop_agent(operator)
    damage_store(cooperative, "a", store_fault, backup)
    damage_registry(cooperative, registry_fault, registry_backup)
    start_agents(cooperative, "a")
    return old_file


def build_decision(kind, is_granted):
    """A withdrawal makes the cell private, so only `current` keeps its channel through a lost disk."""
    if is_granted:
        return GRANTS[kind]
    cell = WITHDRAWALS[kind].get("cells", {}).get("x", {}) | {"current": 2}
    return WITHDRAWALS[kind] | {"cells": {"x": cell}}


def lose_decision(kind, is_granted, *faults, offline=""):
    cooperative = create_request()
    if not is_granted:
        commit_patch(cooperative, "a", GRANTS[kind])
    return cooperative, lose_revision(cooperative, build_decision(kind, is_granted), *faults, offline)


@for_each_grant
@for_each_store_fault
@for_each_registry_fault
@pytest.mark.parametrize("is_granted", [False, True])
@pytest.mark.parametrize("offline", ["", "b"])
def test_old_file_undoes_a_lost_decision_only_if_it_is_forced(
    kind, store_fault, registry_fault, is_granted, offline
):
    cooperative, old_file = lose_decision(kind, is_granted, store_fault, registry_fault, offline=offline)
    if offline and store_fault == "rolled back" and registry_fault != "intact":
        start_agents(cooperative, offline)  # Only the store of b shows the rollback.
        offline = ""
    assert cooperative.is_frozen("a")
    assert cooperative.read_latest("a") is None
    with pytest.raises(ConsentChangeError):
        cooperative.submit_document("a", old_file)
    cooperative.confirm_document("a", {"accepted": {}} | cooperative.documents["a"])
    start_agents(cooperative, offline)
    assert is_bound(cooperative) == is_granted
    result = cooperative.read_latest("a")
    assert (result.status, result.assignment) == ("solved", {"x": 2})
    cooperative.check_promises()


@for_each_store_fault
@for_each_registry_fault
@pytest.mark.parametrize("is_granted", [False, True])
def test_file_without_the_section_takes_the_latest_acceptances(store_fault, registry_fault, is_granted):
    cooperative, _ = lose_decision("accepted", is_granted, store_fault, registry_fault)
    cooperative.confirm_document("a", FLEXIBLE_DOCUMENT)
    cooperative.run_for(20)
    assert is_bound(cooperative) == is_granted
    cooperative.check_promises()


@pytest.mark.parametrize("store_fault", ["lost", "restored", "rolled back"])
@pytest.mark.parametrize("is_granted", [False, True])
@pytest.mark.parametrize("neighbour_fault", ["intact", *STORE_FAULTS])
@pytest.mark.parametrize("order", ["ab", "ba"])
def test_record_has_the_acceptances_whatever_the_neighbour_has_lost(
    store_fault, is_granted, neighbour_fault, order
):
    cooperative = create_request()
    if not is_granted:
        commit_patch(cooperative, "a", GRANTS["accepted"])
    backups = {operator: cooperative.take_backup(operator) for operator in "ab"}
    commit_patch(cooperative, "a", (GRANTS if is_granted else WITHDRAWALS)["accepted"])
    damage_store(cooperative, "a", store_fault, backups["a"])
    damage_store(cooperative, "b", neighbour_fault, backups["b"])
    for operator in order:
        start_agents(cooperative, operator)
        if operator == "a":
            cooperative.submit_document("a", FLEXIBLE_DOCUMENT)
        else:
            confirm_frozen_members(cooperative, "b")
    cooperative.run_for(30)
    assert is_bound(cooperative) == is_granted
    assert not is_granted or cooperative.read_latest("a").assignment == {"x": 2}
    cooperative.check_promises()


@for_each_grant
@for_each_store_fault
@for_each_registry_fault
def test_latest_file_passes_unasked_only_beside_an_adopted_record(kind, store_fault, registry_fault):
    cooperative, _ = lose_decision(kind, True, store_fault, registry_fault)
    with suppress(ConsentChangeError):
        cooperative.submit_document("a", cooperative.documents["a"])
    cooperative.run_for(20)
    is_adopted = registry_fault == "intact" and store_fault != "lost with its key"
    assert cooperative.is_frozen("a") != is_adopted


@for_each_store_fault
@pytest.mark.parametrize("registry_fault", ["intact", "lost"])
@pytest.mark.parametrize("is_granted", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_confirmed_file_is_final(store_fault, registry_fault, is_granted, is_restarted):
    """The neighbour returns later, with a copy that has the opposite decision."""
    cooperative, old_file = lose_decision("accepted", is_granted, store_fault, registry_fault, offline="b")
    if not cooperative.is_frozen("a"):
        start_agents(cooperative, "b")
        cooperative.stop_agent("b")
    reply = cooperative.confirm_document("a", old_file)
    assert reply.changes
    cooperative.run_for(1)
    if is_restarted:
        restart_agent(cooperative, "a")
    start_agents(cooperative, "b")
    assert cooperative.agents["a"].agent.saved_revision == reply.revision
    assert is_bound(cooperative) != is_granted
    cooperative.check_promises()


@for_each_grant
@for_each_store_fault
@pytest.mark.parametrize("registry_fault", ["intact", "restored"])
@pytest.mark.parametrize("removed_cells", [{}, {"x": None}])
def test_withdrawn_consent_moves_no_cell_behind_a_refuted_replacement(
    kind, store_fault, registry_fault, removed_cells
):
    cooperative, _ = lose_decision(kind, False, store_fault, registry_fault)
    latest_file = cooperative.documents["a"]
    patch = CONTRADICTION | {"cells": CONTRADICTION["cells"] | removed_cells}
    cooperative.confirm_document("a", merge_patch({"accepted": {}} | latest_file, patch))
    cooperative.set_channels("b", [2])
    cooperative.run_for(60)
    assert cooperative.list_refuted() == "a"
    cooperative.submit_document("a", {"accepted": {}} | latest_file, is_forced=True)
    cooperative.run_for(60)
    assert [cooperative.read_latest(operator).assignment for operator in "ab"] == [{"x": 2}] * 2
    cooperative.check_promises()


@for_each_grant
@for_each_store_fault
@for_each_registry_fault
def test_lost_consent_protects_a_frozen_member(kind, store_fault, registry_fault):
    cooperative, _ = lose_decision(kind, True, store_fault, registry_fault)
    cooperative.set_channels("b", [2])
    assert not cooperative.wait_for_commit("b", 30)
    status = cooperative.agents["b"].agent.get_status()
    assert (status.state, status.waiting_for) == ("blocked", ("a",))
    confirm_frozen_members(cooperative, "a")
    assert [cooperative.read_latest(operator).assignment for operator in "ab"] == [{"x": 1}, {"x": 2}]
    cooperative.check_promises()


@for_each_store_fault
def test_frozen_member_takes_no_patch(store_fault):
    cooperative, _ = lose_decision("accepted", True, store_fault, "intact")
    with pytest.raises(ConflictError, match="frozen"):
        cooperative.agents["a"].agent.submit_edit(Edit(lambda saved: saved))


@pytest.mark.parametrize("store_fault", ["lost", "restored", "rolled back"])
@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize("peer", ["b", "stranger"])
def test_old_file_shares_no_cell_again_on_a_link_that_was_removed(store_fault, is_offline, peer):
    cooperative = Cooperative(create_document("a", [1], [peer]), create_document("b", [1]))
    offline = "b" * is_offline
    old_file = lose_revision(cooperative, WITHDRAWALS["standing"], store_fault, "intact", offline)
    with pytest.raises(ConsentChangeError, match=peer):
        cooperative.submit_document("a", old_file)
    start_agents(cooperative, offline)
    assert "a" not in cooperative.agents["b"].agent.links


@pytest.mark.parametrize("store_fault", ["lost", "restored", "rolled back"])
@pytest.mark.parametrize("is_withdrawn", [False, True])
@pytest.mark.parametrize("is_registry_restored", [False, True])
def test_record_has_the_decision_on_a_deferred_link(store_fault, is_withdrawn, is_registry_restored):
    """With `is_registry_restored`, the backup has that decision."""
    cooperative = Cooperative(create_document("b", [1], differs_from="a"))
    cooperative.stop_agent("b")
    cooperative.add_member(FLEXIBLE_DOCUMENT | {"accepted": ACCEPTED})
    assert cooperative.wait_for_commit("a", 30)
    backup = cooperative.take_backup("a")
    commit_patch(
        cooperative, "a", {"accepted": None} if is_withdrawn else {"cells": {"z": {"channels": [9]}}}
    )
    if is_registry_restored:
        cooperative.restore_registry(cooperative.take_registry_backup())
        cooperative.run_for(15)
    damage_store(cooperative, "a", store_fault, backup)
    start_agents(cooperative, "ba")
    cooperative.confirm_document("a", FLEXIBLE_DOCUMENT)
    cooperative.run_for(30)
    assert is_bound(cooperative) != is_withdrawn
    cooperative.check_promises()


@pytest.mark.parametrize("store_fault", ["restored", "rolled back"])
@pytest.mark.parametrize("registry_fault", ["intact", "lost"])
@pytest.mark.parametrize("is_granted", [False, True])
def test_store_from_before_the_first_epoch_undoes_no_decision(store_fault, registry_fault, is_granted):
    document = FLEXIBLE_DOCUMENT | {"accepted": {} if is_granted else ACCEPTED}
    cooperative = Cooperative(document, create_document("b", [1], differs_from="a"), is_solved=False)
    backup = cooperative.take_backup("a")
    cooperative.start_batch()
    cooperative.run_for(10)
    commit_patch(cooperative, "a", (GRANTS if is_granted else WITHDRAWALS)["accepted"])
    damage_store(cooperative, "a", store_fault, backup)
    damage_registry(cooperative, registry_fault, None)
    start_agents(cooperative, "a")
    cooperative.confirm_document("a", FLEXIBLE_DOCUMENT)
    cooperative.run_for(30)
    if (store_fault, registry_fault) != ("rolled back", "lost"):  # In the exclusion E2, the draft is advice.
        assert is_bound(cooperative) == is_granted
    cooperative.check_promises()


def test_acceptance_that_was_saved_without_a_coordinator_does_not_return_after_its_withdrawal():
    cooperative = create_request()
    messages = cooperative.hold_messages("a", LEADER)
    cooperative.patch_document("a", GRANTS["accepted"])
    cooperative.run_for(10)
    snapshot = cooperative.take_backup("a")
    messages.discard()
    assert cooperative.wait_for_commit("a", 30)
    commit_patch(cooperative, "a", WITHDRAWALS["accepted"])
    cooperative.roll_back_store("a", snapshot)
    start_agents(cooperative, "a")
    cooperative.confirm_document("a", FLEXIBLE_DOCUMENT)
    cooperative.run_for(30)
    assert not is_bound(cooperative)
    cooperative.check_promises()


@pytest.mark.parametrize("is_granted", [False, True])
def test_decision_that_no_copy_has_is_confirmed_with_the_name_of_the_offline_neighbour(is_granted):
    """The neighbour was offline during the decision, and both the store and the registry lost it."""
    cooperative = create_request()
    commit_patch(cooperative, "a", {"cells": {"y": {"channels": [5], "shared_with": ["b"]}}})
    if not is_granted:
        commit_patch(cooperative, "a", GRANTS["accepted"])
    cooperative.stop_agent("b")
    patch = (GRANTS if is_granted else WITHDRAWALS)["accepted"]
    lose_revision(cooperative, patch, "restored", "lost")
    with pytest.raises(ConsentChangeError, match=r"\bb\b"):
        cooperative.submit_document("a", FLEXIBLE_DOCUMENT)
    cooperative.confirm_document("a", {"accepted": {}} | cooperative.documents["a"])
    start_agents(cooperative, "b")
    assert is_bound(cooperative) == is_granted
    cooperative.check_promises()


def test_acceptance_that_makes_the_replacement_contradictory_can_be_withdrawn():
    cooperative, _ = lose_decision("accepted", True, "lost", "intact")
    document = create_document("a", [1])
    cooperative.confirm_document("a", document)
    cooperative.run_for(20)
    assert cooperative.list_refuted() == "a"
    cooperative.submit_document("a", document | {"accepted": {}}, is_forced=True)
    cooperative.run_for(20)
    assert not is_bound(cooperative)
    assert cooperative.read_latest("a").assignment == {"x": 1}
    cooperative.check_promises()
