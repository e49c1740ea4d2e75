"""A new leader continues a recovery with what the earlier reports have shown."""

import pytest

from chanmesh.core.agent.storage.rows import RESTORED_KEY
from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT
from tests.core.test_lost_entries import (
    LOST_PATCHES,
    commit_patch,
    create_backups,
    get_status,
    restore_backups,
)
from tests.core.test_lost_histories import mark_open_bug
from tests.core.test_unmarked_disks import RESTORED
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation


def test_old_disk_is_detected_after_a_failover():
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("b", [1]))
    old_disk = dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "b", {"constraints": {"a": create_separation("x", "a/x")}})
    commit_patch(cooperative, "a", LOST_PATCHES["accepted"])
    cooperative.stop_agent("a", old_disk)
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(20)
    cooperative.replace_leader()
    cooperative.run_for(20)
    cooperative.start_agent("a")
    cooperative.run_for(20)
    assert get_status(cooperative).lost_revisions == (2, 2)


def test_restored_member_is_solved_beside_a_member_whose_only_revision_is_refuted():
    cooperative = Cooperative(
        create_document("a", [1], "b"),
        create_document("b", [2], differs_from="a"),
        {"operator": "c"} | CONTRADICTION,
    )
    cooperative.run_for(5)
    backups = create_backups(cooperative)
    cooperative.stop_agent("c")
    restore_backups(cooperative, *backups)
    assert cooperative.read_latest("a").unverified == ("c",)
    cooperative.start_agent("c")
    cooperative.run_for(20)
    assert cooperative.read_latest("a").status == "solved"


@pytest.mark.parametrize("order", ["bd", "db"])
@pytest.mark.parametrize("has_record", [False, True])
def test_restored_member_lists_a_stateless_old_disk_whose_state_a_link_shows(order, has_record):
    """After both backups, b comes into force beside a and d. Its disk then returns to before that."""
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("d", [5], "b"))
    backups = create_backups(cooperative)
    cooperative.add_member({"operator": "b"} | CONTRADICTION)
    cooperative.run_for(10)
    backups = create_backups(cooperative) if has_record else backups
    old_disk = dict(cooperative.agents["b"].store.rows)
    cooperative.clients.save_document(create_document("b", [1], differs_from="ad"))
    assert cooperative.wait_for_commit("b", 10)
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    cooperative.stop_agent("b", old_disk)
    cooperative.stop_agent("d")
    restore_backups(cooperative, *backups)
    for operator in order:
        cooperative.start_agent(operator)
        cooperative.run_for(20)
    assert cooperative.read_latest("a").unverified == ("b",)
    cooperative.clients.save_document(create_document("b", [1], differs_from="ad"))
    cooperative.run_for(30)
    assert cooperative.read_latest("b").unbound == ("a",)
    assert cooperative.read_latest("a").unverified == ()


@mark_open_bug("the backup of c may predate its first channels")
@pytest.mark.parametrize("order", ["ac", "ca"])
def test_restored_member_is_solved_beside_a_restored_member_without_a_state(order):
    cooperative = Cooperative(OTHER_DOCUMENT, {"operator": "c"} | CONTRADICTION)
    cooperative.run_for(5)
    for operator in order:
        cooperative.stop_agent(operator, cooperative.agents[operator].store.rows | {RESTORED_KEY: b""})
    cooperative.replace_registry(cooperative.cluster.registry | RESTORED)
    for operator in order:
        cooperative.start_agent(operator)
        cooperative.run_for(20)
    assert cooperative.read_latest("a").status == "solved"


@pytest.mark.parametrize("order", ["ab", "ba"])
@pytest.mark.parametrize("kind", ["backup without a record", "backup with a record", "empty disk"])
def test_restored_member_lists_a_member_whose_later_channels_are_lost(order, kind):
    """After all backups, b takes channel 1 and a accepts to avoid it. No remaining disk has that link."""
    cooperative = Cooperative(OTHER_DOCUMENT)
    backups = create_backups(cooperative)
    cooperative.add_member(create_document("b", [1]) | ({} if kind == "empty disk" else CONTRADICTION))
    cooperative.run_for(10)
    store, registry = backups if kind == "backup without a record" else create_backups(cooperative)
    disk = {} if kind == "empty disk" else cooperative.agents["b"].store.rows | {RESTORED_KEY: b""}
    cooperative.clients.save_document(create_document("b", [1], differs_from="a"))
    assert cooperative.wait_for_commit("b", 10)
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    cooperative.stop_agent("a", store)
    cooperative.stop_agent("b", disk)
    cooperative.replace_registry(registry)
    for operator in order:
        cooperative.start_agent(operator)
        cooperative.run_for(20)
    assert cooperative.read_latest("a").unverified == ("b",)
    cooperative.clients.save_document(create_document("b", [3]))
    cooperative.run_for(30)
    assert cooperative.read_statuses() == {"solved"}


def test_restored_member_is_solved_after_an_intact_member_without_channels_has_reported():
    cooperative = Cooperative(OTHER_DOCUMENT, {"operator": "c"} | CONTRADICTION)
    cooperative.run_for(5)
    store, registry = create_backups(cooperative)
    cooperative.stop_agent("a", store)
    cooperative.replace_registry(registry)
    cooperative.run_for(20)
    cooperative.start_agent("a")
    cooperative.run_for(20)
    assert cooperative.read_latest("a").status == "solved"
