"""An acceptance returns or is dropped after a disk returns to a snapshot without `restore`."""

import pytest

from chanmesh.core.agent.storage import rows as agent_rows
from chanmesh.core.leader.rows import RESTORED_KEY
from tests.core.test_lost_consent import ACCEPTED, NAMING_DOCUMENT, assert_bound, save_document
from tests.core.test_lost_entries import commit_patch, get_status, restore_backups
from tests.support.cooperative import LEADER, Cooperative, create_document

DECLARER_DOCUMENT = create_document("b", [1], differs_from="a")


def parametrize_trigger(name, reason):
    """Only `check_acceptance` raises the expected exception, so a broken precondition fails the test."""
    mark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)
    return pytest.mark.parametrize(name, [False, pytest.param(True, marks=mark)])


def check_acceptance(cooperative, is_expected):
    if ("b/a" in cooperative.agents["a"].agent.document_in_force.accepted) != is_expected:
        pytest.fail(f"a has {'lost its' if is_expected else 'regained its withdrawn'} acceptance of b/a")
    assert_bound(cooperative, is_expected)


def copy_disk(cooperative):
    return dict(cooperative.agents["a"].store.rows)


def force_file_without_consent(cooperative):
    """The file takes the store's acceptances, as in `PUT`."""
    assert get_status(cooperative).lost_revisions
    accepted = ACCEPTED if cooperative.agents["a"].agent.document.accepted else {}
    save_document(cooperative, NAMING_DOCUMENT | {"accepted": accepted}, keeps_consent=True)
    cooperative.run_for(30)


def accept_while_cut_off(cooperative, disk=None):
    """Restart a without a coordinator, on `disk` if given, save the acceptance and stop a."""
    cooperative.stop_agent("a", disk)
    holds = [cooperative.hold_messages("a", LEADER), cooperative.hold_messages(LEADER, "a")]
    cooperative.start_agent("a")
    save_document(cooperative, NAMING_DOCUMENT | {"accepted": ACCEPTED}, is_replacement=False)
    cooperative.stop_agent("a")
    for hold in holds:
        hold.discard()


@parametrize_trigger("is_cut_off", "the snapshot's acceptance looks like one from after the loss")
def test_snapshot_returns_no_withdrawn_acceptance_saved_without_a_coordinator(is_cut_off):
    """journal/bugs/recovery/offline-acceptance-returns-from-snapshot.md"""
    cooperative = Cooperative(NAMING_DOCUMENT, DECLARER_DOCUMENT)
    if is_cut_off:
        accept_while_cut_off(cooperative)
    else:
        commit_patch(cooperative, "a", {"accepted": ACCEPTED})
        cooperative.stop_agent("a")
    snapshot = copy_disk(cooperative)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert_bound(cooperative, True)
    commit_patch(cooperative, "a", {"accepted": None})
    assert_bound(cooperative, False)

    restore_backups(cooperative, snapshot)
    force_file_without_consent(cooperative)
    check_acceptance(cooperative, False)


def test_acceptance_saved_on_a_snapshot_without_a_coordinator_is_kept():
    """The decisions and revision numbers are as in the expected failure above."""
    cooperative = Cooperative(NAMING_DOCUMENT, DECLARER_DOCUMENT)
    cooperative.read_statuses()
    snapshot = copy_disk(cooperative)
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    commit_patch(cooperative, "a", {"accepted": None})

    accept_while_cut_off(cooperative, snapshot)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    force_file_without_consent(cooperative)
    check_acceptance(cooperative, True)


@parametrize_trigger("is_unmarked", "a store without a state compares no copy")
def test_disk_from_before_the_first_commit_drops_no_withdrawal(is_unmarked):
    """journal/bugs/recovery/disk-from-before-the-first-commit-drops-consent.md"""
    cooperative = Cooperative(NAMING_DOCUMENT | {"accepted": ACCEPTED}, DECLARER_DOCUMENT, is_solved=False)
    snapshot = copy_disk(cooperative) | ({} if is_unmarked else {agent_rows.RESTORED_KEY: b""})
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(10)
    commit_patch(cooperative, "a", {"accepted": None})

    restore_backups(cooperative, snapshot, {RESTORED_KEY: b""})
    cooperative.run_for(60)
    if get_status(cooperative).lost_revisions:
        force_file_without_consent(cooperative)
    check_acceptance(cooperative, False)


@parametrize_trigger("is_declarer_offline", "no remaining disk has the acceptance")
def test_file_without_the_section_drops_no_acceptance_of_a_lost_epoch(is_declarer_offline):
    """journal/bugs/recovery/withdrawn-consent-returns-after-double-loss.md"""
    cooperative = Cooperative(NAMING_DOCUMENT, DECLARER_DOCUMENT)
    cooperative.read_statuses()
    snapshot = copy_disk(cooperative)
    if is_declarer_offline:
        cooperative.stop_agent("b")
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    assert cooperative.read_latest("a").assignment["x"] == 2

    restore_backups(cooperative, snapshot)
    cooperative.replace_registry({RESTORED_KEY: b""})
    if is_declarer_offline:
        cooperative.start_agent("b")
    cooperative.run_for(30)
    force_file_without_consent(cooperative)
    check_acceptance(cooperative, True)
