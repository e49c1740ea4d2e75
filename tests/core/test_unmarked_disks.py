"""A neighbour's copy reveals an old disk that `restore` did not mark, beside a recovering registry."""

import pytest
from msgspec.structs import replace

from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.wire.control import Update
from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT, assert_bound, save_document
from tests.core.test_lost_entries import (
    LOST_PATCHES,
    commit_patch,
    create_backups,
    create_cooperative,
    get_status,
    restore_backups,
)
from tests.support.cooperative import LEADER, Cooperative, create_document, create_pair, create_separation

RESTORED = {RESTORED_KEY: b""}


@pytest.mark.parametrize("kind", LOST_PATCHES)
@pytest.mark.parametrize("offline_recovery_count", [0, 1, 2])
def test_neighbour_shows_a_revision_that_an_old_disk_lacks(kind, offline_recovery_count):
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("b", [1]))
    old_disk = dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "b", {"constraints": {"a": create_separation("x", "a/x")}})
    commit_patch(cooperative, "a", LOST_PATCHES[kind])
    last_epoch = cooperative.history.epochs[-1].number
    cooperative.stop_agent("a", old_disk)
    if offline_recovery_count:
        cooperative.stop_agent("b")
    for _ in range(max(offline_recovery_count, 1)):
        cooperative.replace_registry(RESTORED)
        restore_backups(cooperative, None)
    if offline_recovery_count:
        cooperative.start_agent("b")
    cooperative.run_for(20)
    assert get_status(cooperative).lost_revisions == (2, 2)
    if not offline_recovery_count:
        results = [each[0] for (_, epoch), each in cooperative.history.results.items() if epoch > last_epoch]
        assert {result.status for result in results} == {"incomplete"}
    if kind == "accepted":
        save_document(cooperative, OTHER_DOCUMENT, keeps_consent=True, is_confirmed=False)
        assert_bound(cooperative, True)


def test_old_disk_revives_no_withdrawn_consent():
    cooperative = create_cooperative(accepted=ACCEPTED)
    old_disk = dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "a", {"accepted": None})
    restore_backups(cooperative, old_disk, RESTORED)
    assert get_status(cooperative).lost_revisions == (2, 2)
    save_document(cooperative, OTHER_DOCUMENT | {"accepted": ACCEPTED}, keeps_consent=True)
    assert_bound(cooperative, False)


def test_document_that_is_supplied_before_the_detection_regains_the_consent():
    cooperative = create_cooperative()
    old_disk = dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    cooperative.stop_agent("b")
    restore_backups(cooperative, old_disk, RESTORED)
    save_document(cooperative, OTHER_DOCUMENT, keeps_consent=True, is_confirmed=False)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert get_status(cooperative).lost_revisions is None
    assert_bound(cooperative, True)


def test_detection_revives_no_consent_that_was_withdrawn_after_the_replacement():
    cooperative = create_cooperative(accepted=ACCEPTED)
    old_disk = dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "a", LOST_PATCHES["cell"])
    cooperative.stop_agent("b")
    restore_backups(cooperative, old_disk, RESTORED)
    save_document(cooperative, OTHER_DOCUMENT | {"accepted": ACCEPTED}, keeps_consent=True, is_confirmed=True)
    save_document(cooperative, OTHER_DOCUMENT, is_replacement=False)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert not cooperative.agents["a"].agent.document.accepted


def test_old_disk_that_missed_only_a_retuning_lacks_no_revision():
    cooperative = create_pair()
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [1, 3]}}})
    old_disk = dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    restore_backups(cooperative, old_disk, RESTORED)
    assert cooperative.read_statuses() == {"solved"}
    assert cooperative.read_latest("a").assignment == {"x": 3}
    cooperative.check_promises()


@pytest.mark.parametrize("uninformed", "ab")
@pytest.mark.parametrize("recovery_count", [1, 2])
def test_intact_disk_is_not_old_although_one_end_missed_a_commit(uninformed, recovery_count):
    cooperative = create_pair()
    cooperative.read_statuses()
    updates = cooperative.hold_messages(LEADER, uninformed)
    cooperative.patch_document("a", LOST_PATCHES["cell"])
    cooperative.read_statuses()
    cooperative.stop_agent("b")
    cooperative.patch_document("a", {"cells": {"mast": {"channels": [8]}}})
    for index in range(recovery_count):
        cooperative.replace_registry(RESTORED)
        if not index:
            updates.discard()
        cooperative.run_for(20)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert cooperative.read_statuses() == {"solved"}
    assert not cooperative.sum_counters()["old_disk_count"]
    cooperative.check_promises()


RESTRICTIONS = {
    "list": {"cells": {"x": {"channels": [1]}}},
    "lock": {"cells": {"x": {"locked": 1}}},
    "rule": {"cells": {"private": {"channels": [3]}}, "rules": {"r": create_separation("x", "private")}},
}


@pytest.mark.parametrize("marker", [{}, RESTORED], ids=["old disk", "backup"])
@pytest.mark.parametrize(
    ("restriction", "neighbour_channel"), [("list", 1), ("list", 2), ("lock", 1), ("lock", 2), ("rule", 1)]
)
def test_later_channel_that_the_store_forbids_shows_a_lost_revision(marker, restriction, neighbour_channel):
    cooperative = create_pair()
    cooperative.set_channels("a", [1, 3])
    commit_patch(cooperative, "a", RESTRICTIONS[restriction])
    old_disk = cooperative.agents["a"].store.rows | marker
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [3], "locked": None}}, "rules": None})
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [neighbour_channel]}}})
    restore_backups(cooperative, old_disk, RESTORED)
    cooperative.run_for(10)
    assert get_status(cooperative).lost_revisions == (4, 4)
    assert cooperative.read_latest("a") is None
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(10)
    assert [cooperative.read_latest(name).assignment["x"] for name in "ab"] == [3, neighbour_channel]
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_old_disk_shares_no_cell_on_a_link_that_a_lost_revision_removed():
    cooperative = Cooperative(create_document("a", [1, 2], "b"), create_document("b", [1]))
    old_disk = dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": None}}})
    assert "a" not in cooperative.agents["b"].agent.links
    restore_backups(cooperative, old_disk, RESTORED)
    cooperative.run_for(10)
    assert get_status(cooperative).lost_revisions == (2, 2)
    link = cooperative.agents["b"].agent.links.get("a")
    assert link is None or not link.peer.declaration.cells
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(10)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


@pytest.mark.parametrize("is_shared_again", [False, True])
def test_intact_disk_is_not_old_although_it_missed_the_removal_of_a_link(is_shared_again):
    cooperative = Cooperative(create_document("a", [1, 2], "b"), create_document("b", [1]))
    cooperative.read_statuses()
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": None}}})
    cooperative.run_for(2)
    cooperative.read_latest("b")
    assert "a" not in cooperative.agents["b"].agent.links
    cooperative.stop_agent("b")
    if is_shared_again:
        cooperative.patch_document("a", LOST_PATCHES["standing"])
    cooperative.replace_registry(RESTORED)
    updates.discard()
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert cooperative.read_statuses() == {"solved"}
    assert not cooperative.sum_counters()["old_disk_count"]
    cooperative.check_promises()


@pytest.mark.parametrize("is_link_new", [False, True])
@pytest.mark.parametrize("has_committed", [False, True])
def test_old_disk_that_followed_a_silent_rollback_drops_no_consent(is_link_new, has_committed):
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("b", [1]))
    constraint = {"constraints": {"a": create_separation("x", "a/x")}}
    if not is_link_new:
        commit_patch(cooperative, "b", constraint)
    old_disk, snapshot = dict(cooperative.agents["a"].store.rows), dict(cooperative.cluster.registry)
    if is_link_new:
        commit_patch(cooperative, "b", constraint)
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    cooperative.stop_agent("b")
    restore_backups(cooperative, old_disk, snapshot)
    if has_committed:
        cells = OTHER_DOCUMENT["cells"] | {"private": {"channels": [9]}}
        save_document(cooperative, OTHER_DOCUMENT | {"cells": cells}, is_replacement=False)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert get_status(cooperative).lost_revisions
    assert not cooperative.agents["b"].agent.get_status().lost_revisions
    save_document(cooperative, OTHER_DOCUMENT, keeps_consent=True, is_confirmed=False)
    assert_bound(cooperative, True)


@pytest.mark.parametrize("is_link_new", [False, True])
def test_latest_document_on_an_old_disk_binds_again_after_a_silent_rollback(is_link_new):
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("b", [1]))
    constraint = {"constraints": {"a": create_separation("x", "a/x")}}
    if not is_link_new:
        commit_patch(cooperative, "b", constraint)
    old_disk, snapshot = dict(cooperative.agents["a"].store.rows), dict(cooperative.cluster.registry)
    if is_link_new:
        commit_patch(cooperative, "b", constraint)
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    cooperative.stop_agent("b")
    restore_backups(cooperative, old_disk, snapshot)
    cooperative.patch_document("a", {"cells": {"private": {"channels": [9]}}})
    cooperative.run_for(10)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert_bound(cooperative, True)


@pytest.mark.parametrize("has_committed", [False, True])
def test_old_disk_that_followed_a_silent_rollback_keeps_no_removed_link(has_committed):
    cooperative = Cooperative(create_document("a", [1, 2], "b"), create_document("b", [1]))
    cooperative.read_statuses()
    old_disk, snapshot = dict(cooperative.agents["a"].store.rows), dict(cooperative.cluster.registry)
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": None}}})
    cooperative.stop_agent("b")
    restore_backups(cooperative, old_disk, snapshot)
    if has_committed:
        save_document(cooperative, create_document("a", [2], "b"), is_replacement=False)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert get_status(cooperative).lost_revisions
    link = cooperative.agents["b"].agent.links.get("a")
    assert link is None or not link.peer.declaration.cells


@pytest.mark.parametrize("patch", [LOST_PATCHES["cell"], {"cells": {"x": {"shared_with": None}}}])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_intact_disk_is_not_old_although_a_silent_rollback_hid_its_commit(patch, is_restarted):
    """Only b applies the epoch that commits `patch`. a then replaces that revision twice."""
    cooperative = Cooperative(create_document("a", [1, 2], "b"), create_document("b", [1]))
    cooperative.read_statuses()
    snapshot, updates = dict(cooperative.cluster.registry), cooperative.hold_messages(LEADER, "a", Update)
    cooperative.patch_document("a", patch)
    cooperative.run_for(2)
    cooperative.read_latest("b")
    cooperative.stop_agent("b")
    cooperative.clients.save_document(create_document("a", [3], "b"))
    cooperative.run_for(1)
    if is_restarted:
        cooperative.stop_agent("a")
    cooperative.replace_registry(snapshot)
    updates.discard()
    if is_restarted:
        cooperative.start_agent("a")
    cooperative.run_for(20)
    cooperative.clients.save_document(create_document("a", [4], "b"))
    assert cooperative.wait_for_commit("a", 20)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert cooperative.sum_counters()["new_history_count"]
    assert not cooperative.sum_counters()["old_disk_count"]
    assert cooperative.read_statuses() == {"solved"}


def remove_written_epochs(cooperative):
    """Leave the links as an upgrade from 0.5.0 does."""
    for driver in [each for each in cooperative.agents.values() if each.is_running]:
        for peer, link in list(driver.agent.links.items()):
            driver.agent.links.put(peer, replace(link, peer_epoch=0))
        driver.request_step()
        cooperative.run_for(0.1)
        driver.store.sync()


@pytest.mark.parametrize("marker", [{}, RESTORED], ids=["old disk", "backup"])
@pytest.mark.parametrize("recovery_count", [1, 2])
def test_link_of_0_5_0_shows_which_of_two_conflicting_states_is_old(marker, recovery_count):
    cooperative = create_pair()
    remove_written_epochs(cooperative)
    old_disk = cooperative.agents["a"].store.rows | marker
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [3]}}})
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    cooperative.stop_agent("a", old_disk)
    remove_written_epochs(cooperative)
    for _ in range(recovery_count):
        cooperative.replace_registry(RESTORED)
        cooperative.run_for(10)
    cooperative.start_agent("a")
    cooperative.run_for(30)
    assert get_status(cooperative).lost_revisions == (2, 2)
    assert cooperative.read_latest("b").channels == {"x": 1}
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(10)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


@pytest.mark.parametrize("is_silent", [False, True])
def test_link_of_0_5_0_on_an_old_disk_does_not_outdate_an_intact_neighbour(is_silent):
    """The old disk of b applies later epochs than a, which is offline."""
    cooperative = create_pair(create_document("c", [7]))
    cooperative.read_statuses()
    remove_written_epochs(cooperative)
    old_disk, snapshot = dict(cooperative.agents["b"].store.rows), dict(cooperative.cluster.registry)
    cooperative.stop_agent("c")
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [3]}}})
    cooperative.stop_agent("a")
    cooperative.stop_agent("b", old_disk)
    cooperative.replace_registry(snapshot if is_silent else RESTORED)
    for name in "bc":
        cooperative.start_agent(name)
    commit_patch(cooperative, "c", {"cells": {"x": {"channels": [8]}}})
    if not is_silent:
        cooperative.replace_registry(RESTORED)
        cooperative.run_for(10)
    cooperative.start_agent("a")
    cooperative.run_for(30)
    assert not cooperative.sum_counters()["old_disk_count"]
    assert cooperative.read_statuses() == {"solved"}


def test_intact_disk_is_not_old_beside_a_regained_state_that_lacks_their_link():
    """A restored registry does not name a to the empty disk of b. A second one loses the epochs of b."""
    cooperative = Cooperative(create_document("b", [2]))
    registry = cooperative.cluster.registry | RESTORED
    cooperative.add_member(create_document("a", [1], differs_from="b"))
    assert cooperative.wait_for_commit("a", 10)
    commit_patch(cooperative, "b", {"cells": {"x": {"shared_with": ["a"]}}})
    cooperative.stop_agent("a")
    cooperative.stop_agent("b", {})
    cooperative.replace_registry(registry)
    cooperative.start_agent("b")
    cooperative.clients.save_document(cooperative.documents["b"])
    assert cooperative.wait_for_commit("b", 30)
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(10)
    cooperative.start_agent("a")
    cooperative.run_for(30)
    assert not cooperative.sum_counters()["old_disk_count"]
    assert cooperative.read_statuses() == {"solved"}


def lose_neighbours_disk_while_offline():
    """Only a names b. Return once b has replaced its lost disk, and lacks the end of the offline a."""
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [2]))
    cooperative.stop_agent("a")
    cooperative.stop_agent("b", {})
    cooperative.start_agent("b")
    cooperative.run_for(10)
    cooperative.clients.save_document(cooperative.documents["b"])
    assert cooperative.wait_for_commit("b", 30)
    return cooperative


@pytest.mark.parametrize("is_restored", [False, True], ids=["intact", "restored"])
def test_link_that_a_neighbour_lost_with_its_disk_shows_no_lost_revision(is_restored):
    cooperative = lose_neighbours_disk_while_offline()
    store = create_backups(cooperative)[0] if is_restored else None
    cooperative.stop_agent("b")
    cooperative.start_agent("b")
    restore_backups(cooperative, store, RESTORED)
    cooperative.run_for(20)
    assert get_status(cooperative).lost_revisions is None
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_removal_of_a_link_that_the_neighbour_has_regained_shows_an_old_disk():
    cooperative = lose_neighbours_disk_while_offline()
    old_disk = dict(cooperative.agents["a"].store.rows)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": []}}})
    restore_backups(cooperative, old_disk, RESTORED)
    assert get_status(cooperative).lost_revisions == (2, 2)
