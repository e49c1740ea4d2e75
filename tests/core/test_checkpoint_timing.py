"""A large search in which hardly anybody has voted lacks CPU time, which a checkpoint would only take."""

import pytest

from chanmesh.core.leader.batch.attempt import BatchAttempt
from chanmesh.core.leader.batch.timing import CheckpointTimer
from chanmesh.core.options import DEFAULT_LEADER_OPTIONS


@pytest.mark.parametrize(
    ("member_count", "voter_count", "is_lasting", "expected_s"),
    [(2_000, 7, False, 40), (2_000, 200, False, 5), (2_000, 7, True, 4), (50, 0, False, 5)],
)
def test_checkpoint_waits_for_the_first_votes_of_a_large_search(
    member_count, voter_count, is_lasting, expected_s
):
    members = [f"op{index}" for index in range(member_count)]
    search = BatchAttempt(None, 0.0, 0.0, 0.0, dict.fromkeys(members[voter_count:]))
    search.voters, search.is_lasting = set(members[:voter_count]), is_lasting
    timer = CheckpointTimer(DEFAULT_LEADER_OPTIONS, members, 0.0)
    assert next(now for now in range(100) if timer.is_checkpoint_due(search, now)) == expected_s
