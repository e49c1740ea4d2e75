"""The checkers report a wrong history of a constraint after its declarer has lost its disk."""

import pytest
from chanmesh.testing.simulator.checkers.regained_terms import check_regained_terms

from chanmesh.checkers.problem import SUPERSEDED
from chanmesh.core.agent.storage.superseded_log import SupersededLog
from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.testing.simulator.seeds import run_seed
from tests.core.test_lost_entries import commit_patch, create_backups, restore_backups
from tests.core.test_lost_links import replace_disks
from tests.core.test_superseded_terms import create_cooperative, declare_distance
from tests.support.cooperative import Cooperative, create_document, create_separation, wrap_method


def replace_disk_after_edits(distances, has_backup):
    """b has accepted distance 3, and the backup of a has distance 2."""
    cooperative = create_cooperative()
    declare_distance(cooperative, 2)
    backup = dict(cooperative.agents["a"].store.rows) if has_backup else {}
    for distance in distances:
        declare_distance(cooperative, distance)
    cooperative.stop_agent("a", backup)
    cooperative.start_agent("a")
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(10)
    cooperative.set_channels("a", [5])
    cooperative.run_for(10)
    return cooperative


def test_checker_reports_forgotten_terms(monkeypatch):
    replace_disk_after_edits([1], has_backup=False).check_promises()
    monkeypatch.setattr(SupersededLog, "adopt_entries", lambda *_: False)
    with pytest.raises(AssertionError, match="forgets the terms of 'k' that bound b"):
        replace_disk_after_edits([1], has_backup=False).check_promises()


def test_checker_reports_revived_terms(monkeypatch):
    def add_successor(add_revision, log, number, document, _, header):
        add_revision(log, number, document, True, header)

    replace_disk_after_edits([None, 1], has_backup=True).check_promises()
    wrap_method(SupersededLog, "add_revision", add_successor)(monkeypatch)
    with pytest.raises(AssertionError, match="revives removed terms"):
        replace_disk_after_edits([None, 1], has_backup=True).check_promises()


@pytest.mark.parametrize("earlier_loss", ["registry", "neighbour's disk"])
def test_checker_reports_forgotten_terms_after_an_earlier_recovery(monkeypatch, earlier_loss):
    def run_losses():
        cooperative = create_cooperative()
        declare_distance(cooperative, 2)
        if earlier_loss == "registry":
            cooperative.replace_registry({RESTORED_KEY: b""})
            cooperative.run_for(60)
        else:
            replace_disks(cooperative, "b")
        cooperative.read_statuses()
        replace_disks(cooperative, "a")
        cooperative.check_promises()

    run_losses()
    monkeypatch.setattr(SupersededLog, "adopt_entries", lambda *_: False)
    with pytest.raises(AssertionError, match="forgets the terms of 'k' that bound b"):
        run_losses()


def test_checker_reports_terms_that_are_forgotten_with_both_disks(monkeypatch):
    monkeypatch.setattr(SupersededLog, "adopt_entries", lambda *_: False)
    cooperative = create_cooperative()
    declare_distance(cooperative, 2)
    replace_disks(cooperative, "ab")
    with pytest.raises(AssertionError, match="forgets the terms of 'k' that bound b"):
        cooperative.check_promises()


def test_checker_accepts_unremoved_terms_that_a_late_copy_returns():
    assert run_seed(12773000009, has_faults=True, has_losses=True).violations == []


def restore_earlier_revision(later_patch=None, has_rollback=False):
    """As in loss seed 14000001929. The backup has revision 2 in force and revision 3 saved."""
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [9], "a"))
    commit_patch(cooperative, "a", {"constraints": {"k": create_separation("x", "b/x", 1)}})
    hold = cooperative.hold_messages("a")
    cooperative.patch_document("a", {"constraints": {"k": {"distance": 2}}})
    cooperative.run_for(0.5)
    store, registry = create_backups(cooperative)
    assert cooperative.agents["a"].agent.links["b"].own.declaration.superseded == ()
    hold.release()
    assert cooperative.wait_for_commit("a", 10)
    if later_patch:
        commit_patch(cooperative, "a", later_patch)
    cooperative.check_promises()

    if has_rollback:  # As in loss seed 15440000040 at 813cf779: an epoch names revision 2 again.
        for operator in "ab":
            cooperative.stop_agent(operator)
        cooperative.replace_registry({key: row for key, row in registry.items() if key != RESTORED_KEY})
        cooperative.add_member(create_document("c", [7]))
        assert cooperative.wait_for_commit("c", 30)
        assert cooperative.history.epochs[-1].in_force["a"].number == 2
        cooperative.start_agent("b")
    cooperative.stop_agent("a", store)
    cooperative.replace_registry(registry)
    cooperative.run_for(20)
    cooperative.start_agent("a")
    cooperative.run_for(30)
    return cooperative


@pytest.mark.parametrize("has_rollback", [False, True])
def test_checker_accepts_later_terms_that_a_restored_revision_regains(has_rollback):
    cooperative = restore_earlier_revision(has_rollback=has_rollback)
    result = cooperative.read_latest("a")
    assert (result.status, result.revision) == ("solved", 3)
    assert cooperative.list_violations() == []


@pytest.mark.parametrize(
    ("later_patch", "distance"),
    [({"constraints": {"k": None}}, 2), (None, 3)],
    ids=["removed before the loss", "never in force"],
)
@pytest.mark.parametrize("has_rollback", [False, True])
def test_checker_reports_other_terms_that_a_restored_revision_regains(later_patch, distance, has_rollback):
    cooperative = restore_earlier_revision(later_patch, has_rollback)
    cooperative.check_promises()
    revision = next(each for _, each in cooperative.recorder.history.saves["a"] if each.number == 2)
    revision.document[SUPERSEDED]["k"] = [create_separation("x", "b/x", distance)]
    assert "P11: revision 2 of a in epoch 2 revives removed terms of ['k']" in cooperative.list_violations()


def replace_revision_before_the_copy_returns():
    """As in loss seed 15200001816. Revision 3 is in force only while b, which has the copy, is offline."""
    cooperative = create_cooperative()
    store, _ = create_backups(cooperative)
    declare_distance(cooperative, 2)
    cooperative.read_statuses()
    cooperative.stop_agent("b")
    restore_backups(cooperative, store)
    cooperative.clients.supply_lost_document("a")
    assert cooperative.wait_for_commit("a", 10)
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [1, 9]}}})
    cooperative.run_for(30)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    return cooperative


def test_checker_accepts_a_revision_that_is_replaced_before_the_copy_returns():
    cooperative = replace_revision_before_the_copy_returns()
    assert cooperative.agents["a"].agent.get_status().earlier_terms["k"].distance == 3
    cooperative.check_promises()


def test_checker_reports_terms_that_a_late_copy_does_not_return(monkeypatch):
    monkeypatch.setattr(SupersededLog, "adopt_entries", lambda *_: False)
    with pytest.raises(AssertionError, match="forgets the terms of 'k' that bound b"):
        replace_revision_before_the_copy_returns().check_promises()


def test_checker_reports_a_cell_that_moves_before_the_terms_return():
    history = replace_revision_before_the_copy_returns().history
    epoch = next(each for each in history.epochs if each.in_force["a"].number == 3)
    epoch.committed["a"] = {"x": 3}
    assert list(check_regained_terms(history)) == [
        f"revision 3 of a in epoch {epoch.number} forgets the terms of 'k' that bound b"
    ]
