"""A neighbour that lacks a link reveals an old disk only if it knows that the link was removed."""

import pytest

from chanmesh.core.leader import Leader
from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.testing.simulator.recorder import Recorder
from chanmesh.testing.simulator.seeds import run_seeds
from tests.core.test_lost_entries import commit_patch, get_status
from tests.core.test_lost_histories import mark_open_bug
from tests.support.cooperative import Cooperative, create_document, wrap_method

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


@pytest.fixture
def member_names(monkeypatch):
    """Each leader has the members' names, as from a backup or a replica's copy."""
    names, initialize = set("abc"), Leader.__init__

    def initialize_with_names(leader, *arguments, **options):
        initialize(leader, *arguments, **options)
        leader.set_member_names(names)

    monkeypatch.setattr(Leader, "__init__", initialize_with_names)
    return names


LACKS_NAME = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the recovered registry lacks the member's name"
)
PREDATES_MEMBER = pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="a registry that was silently rolled back looks complete",
)


@pytest.mark.parametrize("disk", ["empty", "backup"])
@pytest.mark.parametrize("is_deferred", [False, True])
@pytest.mark.parametrize("has_names", [True, pytest.param(False, marks=LACKS_NAME)])
def test_intact_member_lacks_no_revision_after_two_disks_and_two_registries(
    member_names, has_names, disk, is_deferred
):
    if not has_names:
        member_names.clear()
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


@pytest.mark.parametrize("first_disk", ["intact", "old", "backup"])
@pytest.mark.parametrize("marker", [{}, RESTORED], ids=["intact", "backup"])
def test_link_to_an_unreported_member_shows_no_loss(member_names, first_disk, marker):
    """b shares no cell with a, so only the report of a could name their link."""
    cooperative, old_disk, _ = create_link()
    cooperative.stop_agent("a", cooperative.agents["a"].store.rows | marker)
    disks = {"intact": None, "old": old_disk, "backup": old_disk | RESTORED}
    recover_neighbour(cooperative, disks[first_disk], RESTORED)
    edit_neighbour(cooperative, is_deferred=False)
    recover_neighbour(cooperative, {})
    return_after_registry_losses(cooperative, 1)
    assert get_status(cooperative).lost_revisions is None
    assert cooperative.read_statuses() == {"solved"}


NO_WITNESS = pytest.param("none", marks=mark_open_bug("no remaining store or registry has the removal"))


@pytest.mark.parametrize("witness", ["store", "backup", "record", "report", NO_WITNESS])
@pytest.mark.parametrize("marker", [{}, RESTORED], ids=["old disk", "backup"])
@pytest.mark.parametrize("is_deferred", [False, True])
def test_lost_link_removal_is_reported_after_a_second_disk_loss(member_names, witness, marker, is_deferred):
    """The recovered registry learns of it from the store or backup of b, or the record or report of a."""
    cooperative, _, _ = create_link()
    linked_disk = cooperative.agents["a"].store.rows | marker
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": None}}})
    cooperative.read_statuses()
    if witness != "report":
        cooperative.stop_agent("a", linked_disk)
    disk = {"store": None, "backup": cooperative.agents["b"].store.rows | RESTORED}.get(witness, {})
    recover_neighbour(
        cooperative, disk, (cooperative.cluster.registry if witness == "record" else {}) | RESTORED
    )
    if witness == "report":
        cooperative.stop_agent("a", linked_disk)
    edit_neighbour(cooperative, is_deferred)
    recover_neighbour(cooperative, {})
    return_after_registry_losses(cooperative, 1)
    assert get_status(cooperative).lost_revisions == (3, 3)


@pytest.mark.parametrize("seed", [14000000287, 14300004817])
def test_intact_member_of_a_loss_seed_lacks_no_revision(seed):
    assert run_seeds(range(seed, seed + 1), has_faults=True, has_losses=True).failures == {}


def test_loss_seed_passes_if_the_leaders_have_the_member_names(member_names, monkeypatch):
    """The simulator gives its leaders no names, so without them this seed shows `LACKS_NAME`."""

    def add_name(on_agent_start, recorder, driver):
        member_names.add(driver.operator)
        on_agent_start(recorder, driver)

    member_names.clear()
    wrap_method(Recorder, "on_agent_start", add_name)(monkeypatch)
    assert run_seeds(range(15100002918, 15100002919), has_faults=True, has_losses=True).failures == {}


@PREDATES_MEMBER
def test_intact_member_lacks_no_revision_after_a_snapshot_a_disk_and_a_registry(member_names):
    cooperative, old_disk, snapshot = create_link()
    for operator in "ac":
        cooperative.stop_agent(operator)
    cooperative.stop_agent("b", old_disk)
    cooperative.replace_registry(snapshot)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    edit_neighbour(cooperative, is_deferred=False)
    cooperative.stop_agent("b", {})
    cooperative.start_agent("b")
    cooperative.run_for(10)
    cooperative.clients.supply_lost_document("b")
    cooperative.run_for(20)
    return_after_registry_losses(cooperative, 1)
    if lost := get_status(cooperative).lost_revisions:
        pytest.fail(f"the intact store of a reports lost_revisions={lost}")
