"""A checkpoint goes on if a member that its votes skip as absent comes into force by its own attempt."""

from functools import partial

from chanmesh.core.options import LeaderOptions
from chanmesh.wire.control import Update, Vote
from tests.support.batches import wait_until_solved
from tests.support.cooperative import LEADER, Cooperative
from tests.support.radios import create_cell_document

NAMES = [f"m{index}" for index in range(10)]


def test_checkpoint_commits_without_a_skipped_member_that_has_joined_alone(monkeypatch):
    options = partial(LeaderOptions, min_unsearched_count=len(NAMES))
    monkeypatch.setattr("tests.support.cooperative.LeaderOptions", options)
    cooperative = Cooperative(create_cell_document("first", [1]))
    cooperative.cluster.add_agent("hub")
    cooperative.run_for(1)
    own_vote = cooperative.hold_messages("hub", LEADER, Vote)
    cooperative.clients.save_document(create_cell_document("hub", [1]))
    assert cooperative.run_until(lambda: own_vote.deliveries, 5)
    updates = cooperative.hold_messages(LEADER, "hub", Update)
    last_vote = cooperative.hold_messages(NAMES[-1], LEADER, Vote)
    for name in NAMES:
        cooperative.add_member(create_cell_document(name, [2], ["hub"]))

    def has_all_skips():
        votes = [each for each in cooperative.list_messages(Vote) if each.attempt.is_batch]
        return sum("hub" in each.links for each in votes) >= len(NAMES)

    assert cooperative.run_until(has_all_skips, 5)
    own_vote.release()
    assert cooperative.run_until(lambda: "hub" in cooperative.history.epochs[-1].in_force, 1)
    last_vote.release()
    assert cooperative.run_until(lambda: cooperative.history.epochs[-1].in_force.keys() >= set(NAMES), 10)
    updates.release()
    assert wait_until_solved(cooperative, cooperative.agents, 10)
    cooperative.check_promises()
