"""A store or the registry is lost while a variant of a refuted revision is in force."""

import pytest

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.agent.held import variants
from chanmesh.core.agent.held.selector import VariantSelector
from chanmesh.testing.simulator.seeds import run_seed
from tests.support.cooperative import CONTRADICTION, LEADER, Cooperative, create_document, create_separation
from tests.support.losses import REGISTRY_FAULTS, damage_registry, damage_store, start_agents

LATER = {"cells": {"y": {"channels": [2, 3]}}, "constraints": {"later": create_separation("y", "b/x")}}
CORRECTION = {"cells": {"p": None, "q": None}, "rules": {"typo": None}}
CHANNELS = {"x": 1, "y": 3}


def save_patch(cooperative, operator, patch):
    cooperative.patch_document(operator, patch)
    cooperative.run_for(10)
    return cooperative.read_latest(operator)


@pytest.fixture
def cooperative():
    """a has a refuted save. b/x = 2 may move to 3."""
    b = create_document("b", [2, 3], "a")
    b["cells"]["x"] |= {"current": 2, "retune_cost": 100}
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), b)
    assert save_patch(cooperative, "a", CONTRADICTION).status == "unsatisfiable"
    return cooperative


def test_restored_store_resumes_with_its_variant(cooperative):
    expected = save_patch(cooperative, "a", LATER)
    cooperative.restore_backup("a", cooperative.take_backup("a"))
    start_agents(cooperative, "a")
    result = cooperative.read_latest("a")
    assert (result.channels, result.held) == (CHANNELS, expected.held)
    assert save_patch(cooperative, "a", CORRECTION).assignment == CHANNELS
    cooperative.check_promises()


@pytest.mark.parametrize("fault", REGISTRY_FAULTS[1:])
def test_variant_outlasts_the_registry(cooperative, fault):
    backup = cooperative.take_registry_backup()
    expected = save_patch(cooperative, "a", LATER)
    damage_registry(cooperative, fault, backup)
    cooperative.run_for(30)
    result = cooperative.read_latest("a")
    assert (result.status, result.channels, result.held) == ("unsatisfiable", CHANNELS, expected.held)
    cooperative.check_promises()


@pytest.mark.parametrize("is_restored", [False, True])
def test_record_protects_the_cells_of_a_lost_variant(cooperative, is_restored):
    backup = cooperative.take_backup("a")
    assert save_patch(cooperative, "a", LATER).channels == CHANNELS
    if is_restored:
        cooperative.restore_backup("a", backup)
    else:
        cooperative.lose_disk("a")
    start_agents(cooperative, "a")
    assert cooperative.is_frozen("a")
    cooperative.set_channels("b", [3])
    cooperative.run_for(30)
    assert cooperative.read_latest("b").channels == {"x": 2}
    cooperative.confirm_document("a", merge_patch(cooperative.documents["a"], CORRECTION))
    cooperative.run_for(60)
    assert [cooperative.read_latest(each).assignment for each in "ab"] == [{"x": 1, "y": 2}, {"x": 3}]
    cooperative.check_promises()


@pytest.mark.parametrize("earlier_patches", [[], [{"cells": {"z": {"channels": [9]}}}]])
@pytest.mark.parametrize("fault", ["restored", "rolled back"])
def test_store_from_before_its_variant_finds_it_again(cooperative, monkeypatch, fault, earlier_patches):
    for patch in earlier_patches:
        save_patch(cooperative, "a", patch)
    messages = cooperative.hold_messages("a", LEADER)
    with monkeypatch.context() as patcher:  # Otherwise the step of the save also stores its variant.
        patcher.setattr(VariantSelector, "select_variant", lambda *_: None)
        save_patch(cooperative, "a", LATER)
        backup = cooperative.take_backup("a")
    messages.release()
    cooperative.run_for(30)
    expected = cooperative.read_latest("a")
    assert expected.channels["y"] == 3
    damage_store(cooperative, "a", fault, backup)
    start_agents(cooperative, "a")
    result = cooperative.read_latest("a")
    assert (result.in_force, result.held) == (expected.in_force, expected.held)
    assert cooperative.agents["a"].get_counters()["restored_variant_count"] == 1
    assert save_patch(cooperative, "b", {"cells": {"x": {"channels": [3]}}}).assignment == {"x": 3}
    cooperative.check_promises()


def restore_copy_with_three_pending_saves():
    """The first save commits after the copy, so the held entries have the versions of revision 2."""
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [2], "a", "a"))
    updates = cooperative.hold_messages(LEADER, "a")
    for patch in ({"cells": {"z": {"channels": [9]}}}, CONTRADICTION, LATER):
        cooperative.patch_document("a", patch)
        cooperative.run_for(0.5)
    backup = cooperative.take_backup("a")
    updates.release()
    cooperative.run_for(30)
    expected = cooperative.read_latest("a")
    assert set(expected.held.values()) == {2}
    cooperative.restore_backup("a", backup)
    start_agents(cooperative, "a")
    return cooperative, expected


def test_store_finds_a_variant_that_followed_one_of_its_pending_revisions():
    cooperative, expected = restore_copy_with_three_pending_saves()
    result = cooperative.read_latest("a")
    assert (result.in_force, result.held) == (expected.in_force, expected.held)
    cooperative.check_promises()


def test_withdrawal_stays_pending_at_a_store_that_lacks_the_variant_in_force(monkeypatch):
    monkeypatch.setattr(variants, "MAX_TRIED_SUBSET_COUNT", 0)
    cooperative, _ = restore_copy_with_three_pending_saves()
    assert save_patch(cooperative, "a", {"cells": {"x": {"shared_with": []}}}).in_force is None
    assert cooperative.read_latest("b").status == "solved"
    assert cooperative.agents["a"].agent.editor.list_pending_withdrawals()
    cooperative.check_promises()


def test_store_finds_a_variant_of_a_revision_before_the_saved_one():
    assert run_seed(3508, has_faults=True, has_held_saves=True).violations == []


def test_store_from_before_a_deferred_entry_was_held_finds_that_variant():
    cooperative = Cooperative(create_document("b", [1], "a"))
    cooperative.stop_agent("b")
    document = create_document("a", [1], differs_from="b")
    document["cells"]["y"] = {"channels": [2]}
    document["constraints"]["other"] = create_separation("y", "b/x")
    cooperative.add_member(document)
    assert cooperative.wait_for_commit("a", 30)
    backup = cooperative.take_backup("a")
    cooperative.start_agent("b")
    cooperative.run_for(10)
    expected = cooperative.read_latest("a")
    assert expected.held == {"constraints.b": 0}
    damage_store(cooperative, "a", "restored", backup)
    start_agents(cooperative, "a")
    result = cooperative.read_latest("a")
    assert (result.in_force, result.held) == (expected.in_force, expected.held)
    cooperative.check_promises()
