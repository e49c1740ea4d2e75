"""A store from before 0.6.0 does not record the admission that dropped its links."""

import pytest

from tests.core.test_lost_entries import commit_patch
from tests.core.test_lost_histories import mark_open_bug
from tests.core.test_unlinked_copies import RESTORED
from tests.core.test_upgraded_recovery import restart_agent
from tests.support.cooperative import Cooperative, create_document


def readmit_member(cooperative, disk=None):
    """a is revoked and admitted again. `disk` replaces its store."""
    cooperative.stop_agent("a", disk)
    cooperative.cluster.revoke_member("a")
    cooperative.run_for(5)
    cooperative.cluster.removed_operators.remove("a")
    cooperative.start_agent("a")
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(20)


def upgrade_and_lose_registry(cooperative):
    """Return the lost revisions that the stopped b then reports."""
    restart_agent(cooperative, is_upgrade=True)
    commit_patch(cooperative, "c", {"cells": {"x": {"channels": [8]}}})
    restart_agent(cooperative, is_upgrade=False)
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(20)
    cooperative.start_agent("b")
    cooperative.run_for(40)
    return cooperative.agents["b"].agent.get_status().lost_revisions


def create_link(shared_with=()):
    """b shares a cell with a."""
    documents = (create_document("a", [1], shared_with), create_document("b", [3], ["a"]))
    cooperative = Cooperative(*documents, create_document("c", [7]))
    cooperative.read_statuses()
    return cooperative


@mark_open_bug("the upgraded store does not show that an admission dropped the link")
@pytest.mark.parametrize("marker", [{}, RESTORED], ids=["intact", "backup"])
@pytest.mark.parametrize("disk", [None, {}], ids=["kept disk", "empty disk"])
@pytest.mark.parametrize("step", ["none", "edit", "registry loss"])
def test_intact_member_lacks_no_revision_beside_a_readmitted_upgraded_neighbour(marker, disk, step):
    cooperative = create_link(["b"])
    cooperative.stop_agent("b", cooperative.agents["b"].store.rows | marker)
    readmit_member(cooperative, disk)
    if step == "edit":
        commit_patch(cooperative, "a", {"cells": {"x": {"channels": [2]}}})
    elif step == "registry loss":
        cooperative.replace_registry(RESTORED)
        cooperative.run_for(30)
    assert upgrade_and_lose_registry(cooperative) is None
    assert cooperative.read_statuses() == {"solved"}


@mark_open_bug("the upgraded store does not show that an admission dropped the link")
def test_intact_member_lacks_no_revision_beside_a_readmitted_neighbour_that_shares_no_cell():
    cooperative = create_link()
    cooperative.stop_agent("b")
    readmit_member(cooperative)
    assert upgrade_and_lose_registry(cooperative) is None


@pytest.mark.parametrize("marker", [{}, RESTORED], ids=["old disk", "backup"])
def test_removal_before_a_deferred_link_and_an_upgrade_reveals_an_old_disk(marker):
    cooperative = create_link()
    linked_disk = cooperative.agents["b"].store.rows | marker
    commit_patch(cooperative, "b", {"cells": {"x": {"shared_with": None}}})
    cooperative.stop_agent("b", linked_disk)
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": ["b"]}}})
    assert cooperative.history.epochs[-1].in_force["a"].deferred == ("b",)
    assert upgrade_and_lose_registry(cooperative) == (2, 2)


@pytest.mark.parametrize("marker", [{}, RESTORED], ids=["old disk", "backup"])
def test_removal_before_a_deferred_link_a_recovery_and_an_upgrade_reveals_an_old_disk(marker):
    cooperative = create_link()
    linked_disk = cooperative.agents["b"].store.rows | marker
    commit_patch(cooperative, "b", {"cells": {"x": {"shared_with": None}}})
    cooperative.stop_agent("b", linked_disk)
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": ["b"]}}})
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(30)
    assert upgrade_and_lose_registry(cooperative) == (2, 2)


@pytest.mark.parametrize("marker", [{}, RESTORED], ids=["old disk", "backup"])
def test_removal_between_a_readmission_and_an_upgrade_reveals_an_old_disk(marker):
    cooperative = create_link()
    readmit_member(cooperative)
    linked_disk = cooperative.agents["b"].store.rows | marker
    commit_patch(cooperative, "b", {"cells": {"x": {"shared_with": None}}})
    cooperative.stop_agent("b", linked_disk)
    assert upgrade_and_lose_registry(cooperative) == (2, 2)


@pytest.mark.parametrize("marker", [{}, RESTORED], ids=["old disk", "backup"])
def test_removal_after_an_upgrade_reveals_a_disk_from_before_an_earlier_recovery(marker):
    cooperative = create_link()
    linked_disk = cooperative.agents["b"].store.rows | marker
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(30)
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [2]}}})
    restart_agent(cooperative, is_upgrade=True)
    commit_patch(cooperative, "b", {"cells": {"x": {"shared_with": None}}})
    cooperative.stop_agent("b", linked_disk)
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(20)
    cooperative.start_agent("b")
    cooperative.run_for(40)
    assert cooperative.agents["b"].agent.get_status().lost_revisions == (2, 2)


@pytest.mark.parametrize("marker", [{}, RESTORED], ids=["old disk", "backup"])
def test_removal_between_a_recovery_and_an_upgrade_reveals_an_earlier_disk(marker):
    cooperative = create_link()
    linked_disk = cooperative.agents["b"].store.rows | marker
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(30)
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [2]}}})
    commit_patch(cooperative, "b", {"cells": {"x": {"shared_with": None}}})
    cooperative.stop_agent("b", linked_disk)
    assert upgrade_and_lose_registry(cooperative) == (2, 2)


def test_removal_before_a_lost_disk_and_an_upgrade_reveals_an_old_disk():
    cooperative = create_link()
    linked_disk = dict(cooperative.agents["b"].store.rows)
    commit_patch(cooperative, "b", {"cells": {"x": {"shared_with": None}}})
    cooperative.stop_agent("b", linked_disk)
    cooperative.stop_agent("a", {})
    cooperative.start_agent("a")
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["b"]}}})
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(30)
    assert upgrade_and_lose_registry(cooperative) == (2, 2)
