"""A store that has missed epochs learns which revisions it lacks, and keeps the state that it holds."""

import pytest
from msgspec.structs import replace

from chanmesh.core.agent.storage import rows as agent_rows
from chanmesh.core.leader import rows as registry_rows
from chanmesh.errors import EpochUnavailableError
from chanmesh.testing.simulator.cluster import SimulatedLeaderOptions
from chanmesh.wire.control import Vote
from tests.support.cooperative import LEADER, create_pair

LATER_CHANNELS = {"in force": [4], "refuted": [2], "pending": [5]}


def revoke_and_enrol(cooperative, operator, rows):
    cooperative.stop_agent(operator, rows)
    cooperative.cluster.revoke_member(operator)
    cooperative.run_for(1)
    cooperative.replace_leader()
    cooperative.run_for(5)
    cooperative.cluster.removed_operators.remove(operator)
    cooperative.start_agent(operator)
    cooperative.run_for(5)


def save_revision_2(cooperative, state):
    """Return the hold that keeps a pending revision out of force."""
    votes = cooperative.hold_messages("a" if state == "pending" else "b", LEADER, Vote)
    cooperative.set_channels("a", LATER_CHANNELS[state])
    cooperative.run_for(3)
    return votes


@pytest.mark.parametrize("state", LATER_CHANNELS)
@pytest.mark.parametrize("has_backup", [True, False])
def test_readmitted_member_is_told_the_revisions_that_its_store_lacks(state, has_backup):
    cooperative = create_pair()
    backup = cooperative.agents["a"].store.rows | {agent_rows.RESTORED_KEY: b""}
    votes = save_revision_2(cooperative, state)
    revoke_and_enrol(cooperative, "a", backup if has_backup else {})
    votes.discard()
    agent = cooperative.agents["a"].agent
    assert (agent.get_status().lost_revisions, agent.in_force) == ((1 + has_backup, 2), None)
    cooperative.set_channels("a", [7])
    cooperative.run_for(5)
    result = cooperative.read_latest("a")
    assert (result.status, result.revision, result.assignment) == ("solved", 3, {"x": 7})
    assert not [key for key in cooperative.cluster.registry if key.startswith("dropped/")]


def test_readmitted_member_with_an_intact_store_has_lost_no_revision():
    cooperative = create_pair()
    save_revision_2(cooperative, "in force").discard()
    revoke_and_enrol(cooperative, "a", None)
    result = cooperative.read_latest("a")
    assert (result.status, result.revision) == ("solved", 2)


@pytest.mark.parametrize("state", ["refuted", "pending"])
def test_restored_registry_names_the_lost_revision_that_was_not_in_force(state):
    cooperative = create_pair()
    backup = cooperative.agents["a"].store.rows | {agent_rows.RESTORED_KEY: b""}
    save_revision_2(cooperative, state)
    cooperative.stop_agent("a", backup)
    cooperative.replace_registry(cooperative.cluster.registry | {registry_rows.RESTORED_KEY: b""})
    cooperative.run_for(5)
    cooperative.start_agent("a")
    assert cooperative.agents["a"].agent.get_status().lost_revisions == (2, 2)


def test_store_applies_its_committed_vote_that_the_log_has_dropped():
    cooperative = create_pair()
    cooperative.cluster.leader_options = SimulatedLeaderOptions(max_log_bytes=1000)
    cooperative.replace_leader()
    cooperative.run_for(5)
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.set_channels("a", [30, 31, 32])
    cooperative.run_for(0.5)
    committed = cooperative.history.epochs[-1].committed["a"]
    cooperative.stop_agent("a")
    updates.discard()
    for channel in range(3, 9):
        cooperative.set_channels("b", [channel])
        assert cooperative.wait_for_commit("b", 5)
    cooperative.stop_agent("b")
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.start_agent("a")
    result = cooperative.read_latest("a")
    assert (result.revision, result.assignment, result.unverified) == (2, committed, ("b",))
    votes.discard()
    cooperative.start_agent("b")
    assert cooperative.read_statuses() == {"solved"}


def test_backup_has_no_result_for_the_epochs_whose_votes_a_converted_log_lacks():
    """A registry of format 1 kept only each member's last vote."""
    cooperative = create_pair()
    backup = cooperative.agents["a"].store.rows | {agent_rows.RESTORED_KEY: b""}
    for channel in (3, 1):
        cooperative.set_channels("a", [channel])
        assert cooperative.wait_for_commit("a", 5)
    assert cooperative.agents["a"].agent.get_result(2).assignment == {"x": 3}
    cooperative.stop_agent("a", backup)
    records = cooperative.cluster.leader.leader._registry.records
    records.put("a", replace(records["a"], truncated_epoch=0))
    cooperative.start_agent("a")
    with pytest.raises(EpochUnavailableError, match="not in the history"):
        cooperative.agents["a"].agent.get_result(2)
