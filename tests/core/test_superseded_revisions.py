"""A registry can name a revision that the store lacks because it holds a later one."""

import pytest

from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.model.parsing import parse_document
from chanmesh.testing.simulator.store import SimulatedStore
from tests.support.cooperative import CONTRADICTION, LEADER, create_document, create_pair


def test_pruned_revision_that_an_old_registry_names_after_a_readmission_is_not_lost():
    cooperative = create_pair()
    backup = cooperative.cluster.registry | {RESTORED_KEY: b""}
    cooperative.set_channels("a", [1, 3])
    assert cooperative.read_statuses() and cooperative.wait_for_commit("a", 5)
    cooperative.stop_agent("a")
    cooperative.replace_registry(backup)
    cooperative.run_for(5)
    cooperative.cluster.revoke_member("a")
    cooperative.run_for(5)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert not cooperative.agents["a"].agent.get_status().lost_revisions
    assert cooperative.read_statuses() == {"solved"}


def save_document(cooperative, is_replacement=True):
    document = parse_document(create_document("a", [1, 3], differs_from="b"))
    cooperative.agents["a"].save_document(document, is_replacement=is_replacement)
    cooperative.run_for(1)
    return document


@pytest.mark.parametrize("is_replacement", [True, False])
def test_only_a_whole_document_supersedes_an_earlier_revision_that_a_restored_registry_names(is_replacement):
    cooperative = create_pair()
    old_disk = dict(cooperative.agents["a"].store.rows)
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.run_for(5)
    backup = cooperative.cluster.registry | {RESTORED_KEY: b""}
    cooperative.stop_agent("a", old_disk)
    cooperative.replace_registry({RESTORED_KEY: b""})
    cooperative.start_agent("a")
    assert cooperative.read_statuses() == {"solved"}
    hold = cooperative.hold_messages("a")
    document = save_document(cooperative, is_replacement)
    hold.discard()
    cooperative.replace_registry(backup)
    cooperative.run_for(20)
    agent = cooperative.agents["a"].agent
    assert bool(agent.get_status().lost_revisions) != is_replacement
    if is_replacement:
        assert (agent.in_force.revision, agent.document) == (3, document)


def test_whole_document_of_an_old_disk_supersedes_no_later_revision():
    cooperative = create_pair()
    save_document(cooperative)
    old_disk = dict(cooperative.agents["a"].store.rows)
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.run_for(5)
    cooperative.stop_agent("a", old_disk)
    cooperative.replace_registry(cooperative.cluster.registry | {RESTORED_KEY: b""})
    cooperative.start_agent("a")
    assert cooperative.agents["a"].agent.get_status().lost_revisions


def test_replacement_supersedes_the_state_in_a_delayed_report_of_the_lost_disk():
    cooperative = create_pair()
    cooperative.replace_registry({RESTORED_KEY: b""})
    assert cooperative.run_until(lambda: not cooperative.agents["a"].agent.is_ready, 5)
    updates = cooperative.hold_messages(LEADER, "a")
    assert cooperative.run_until(lambda: updates.deliveries, 5)
    old_report = cooperative.hold_messages("a", LEADER)
    updates.release()
    assert cooperative.run_until(lambda: old_report.deliveries, 5)
    old_report.discard()
    driver = cooperative.agents["a"]
    driver.crash(cooperative.cluster.random)
    driver.store = SimulatedStore()
    cooperative.clients.forget_saves("a")
    driver.start()
    document = save_document(cooperative)
    for deliver, arguments in old_report.deliveries:
        deliver(*arguments)
    syncs = cooperative.hold_messages("a", LEADER)
    cooperative.run_for(1)
    syncs.release()
    cooperative.run_for(20)
    assert not driver.agent.get_status().lost_revisions
    assert (driver.agent.in_force.revision, driver.agent.document) == (2, document)
