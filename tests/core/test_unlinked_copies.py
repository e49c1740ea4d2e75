"""A neighbour that lacks a link reveals an old disk only if it knows that the link was removed."""

import pytest

from chanmesh.core.leader.rows import RESTORED_KEY
from tests.core.cooperative import Cooperative, create_document
from tests.core.test_lost_entries import commit_patch, get_status

RESTORED = {RESTORED_KEY: b""}


def create_link():
    """a shares a cell with b. Return the cooperative, and the disk of b and the registry from before that."""
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [3]), create_document("c", [7]))
    cooperative.read_statuses()
    old_disk, snapshot = dict(cooperative.agents["b"].store.rows), dict(cooperative.cluster.registry)
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": ["b"]}}})
    return cooperative, old_disk, snapshot


def recover_neighbour(cooperative, disk, registry=None):
    """b runs on `disk` and applies later epochs, while a is offline."""
    cooperative.stop_agent("b", disk)
    if registry is not None:
        cooperative.replace_registry(registry)
    cooperative.start_agent("b")
    cooperative.run_for(10)
    cooperative.clients.supply_lost_document("b")
    cooperative.run_for(20)
    commit_patch(cooperative, "c", {"cells": {"x": {"channels": [8]}}})


def return_after_registry_losses(cooperative, loss_count):
    for _ in range(loss_count):
        cooperative.replace_registry(RESTORED)
        cooperative.run_for(20)
    cooperative.start_agent("a")
    cooperative.run_for(40)


@pytest.mark.parametrize("disk", ["empty", "old", "backup"])
@pytest.mark.parametrize("registry", ["intact", "empty", "backup", "snapshot"])
@pytest.mark.parametrize("loss_count", [1, 2])
def test_intact_member_lacks_no_revision_beside_a_neighbour_that_lost_their_link(disk, registry, loss_count):
    cooperative, old_disk, snapshot = create_link()
    cooperative.stop_agent("a")
    disks = {"empty": {}, "old": old_disk, "backup": old_disk | RESTORED}
    registries = {"intact": None, "empty": RESTORED, "backup": snapshot | RESTORED, "snapshot": snapshot}
    recover_neighbour(cooperative, disks[disk], registries[registry])
    return_after_registry_losses(cooperative, loss_count)
    assert get_status(cooperative).lost_revisions is None
    assert cooperative.read_statuses() == {"solved"}
    assert cooperative.agents["b"].agent.links["a"].peer.declaration.cells == ("x",)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_complete_backup_lacks_no_revision_beside_a_neighbour_that_lost_their_link(disk):
    cooperative, old_disk, _ = create_link()
    cooperative.stop_agent("a", cooperative.agents["a"].store.rows | RESTORED)
    recover_neighbour(cooperative, old_disk if disk == "old" else {})
    return_after_registry_losses(cooperative, 1)
    assert get_status(cooperative).lost_revisions is None
    assert cooperative.read_statuses() == {"solved"}


@pytest.mark.parametrize("marker", [{}, RESTORED], ids=["old disk", "backup"])
@pytest.mark.parametrize("disk", ["intact", "empty", "old", "upgraded"])
@pytest.mark.parametrize("loss_count", [1, 2])
def test_neighbour_that_knows_of_the_removal_reveals_an_old_disk(marker, disk, loss_count):
    """With another disk, b learns from the intact registry that a no longer names it."""
    cooperative, old_disk, _ = create_link()
    linked_disk = cooperative.agents["a"].store.rows | marker
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": None}}})
    cooperative.stop_agent("a", linked_disk)
    rows = cooperative.agents["b"].store.rows
    upgraded = {key: row for key, row in rows.items() if not key.startswith("unlinked/")}
    recover_neighbour(cooperative, {"intact": None, "empty": {}, "old": old_disk, "upgraded": upgraded}[disk])
    return_after_registry_losses(cooperative, loss_count)
    assert get_status(cooperative).lost_revisions == (3, 3)
    link = cooperative.agents["b"].agent.links.get("a")
    assert link is None or not link.peer.declaration.cells


def edit_neighbour(cooperative, is_deferred):
    """b commits a revision while a is offline. With `is_deferred` it names a, which the commit defers."""
    cell = {"shared_with": ["a"]} if is_deferred else {"channels": [4]}
    commit_patch(cooperative, "b", {"cells": {"x": cell}})
    assert cooperative.history.epochs[-1].in_force["b"].deferred == (("a",) if is_deferred else ())


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a recovered registry lists no unreported neighbour"
)
@pytest.mark.parametrize("disk", ["empty", "backup"])
@pytest.mark.parametrize("is_deferred", [False, True])
def test_intact_member_lacks_no_revision_after_two_disks_and_two_registries(disk, is_deferred):
    """Loss seed 14000000287 has a backup and a deferred neighbour."""
    cooperative, old_disk, _ = create_link()
    cooperative.stop_agent("a")
    recover_neighbour(cooperative, {}, RESTORED)
    edit_neighbour(cooperative, is_deferred)
    recover_neighbour(cooperative, old_disk | RESTORED if disk == "backup" else {})
    return_after_registry_losses(cooperative, 1)
    if lost := get_status(cooperative).lost_revisions:
        pytest.fail(f"the intact store of a reports lost_revisions={lost}")
    assert cooperative.read_statuses() == {"solved"}


@pytest.mark.parametrize("is_deferred", [False, True])
def test_recovered_registry_that_knows_of_the_removal_reveals_an_old_disk(is_deferred):
    cooperative, _, _ = create_link()
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(30)
    linked_disk = dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": None}}})
    cooperative.stop_agent("a", linked_disk)
    edit_neighbour(cooperative, is_deferred)
    recover_neighbour(cooperative, {})
    return_after_registry_losses(cooperative, 1)
    assert get_status(cooperative).lost_revisions == (3, 3)
