"""The remainder's scheduler skips its work only while it has neither parts nor attempts."""

from math import inf

import pytest

from chanmesh.core.agent.remainder.groups import GroupTable
from chanmesh.core.agent.remainder.scheduler import ChangeSummary
from chanmesh.wire.peer import AttemptKind
from tests.support.cooperative import Cooperative, create_document


@pytest.fixture
def scheduler():
    return Cooperative(create_document("a", [1])).agents["a"].agent._change.remainder


def test_scheduler_without_parts_visits_no_table_and_resets_its_state(scheduler, monkeypatch):
    for name in ("iterate_groups", "merge_blocked"):
        monkeypatch.setattr(GroupTable, name, lambda *_: pytest.fail("an empty table was visited"))
    scheduler._next_table_index, scheduler._is_converging, scheduler.searched_number = 1, True, 2
    scheduler.on_peer_returned("b", 0.0)
    assert scheduler.schedule_attempts(ChangeSummary(), 0.0) == (inf, [])
    assert (scheduler._next_table_index, scheduler._is_converging, scheduler.searched_number) == (
        0,
        False,
        inf,
    )


def test_returned_peer_unblocks_a_part_that_is_tried_alone(scheduler):
    scheduler._variant_table.update_parts(frozenset(), ["part"])
    retry = scheduler._variant_table.singles["part"].retry
    retry.is_blocked, retry.waiting_for = True, ("b",)
    scheduler.on_peer_returned("b", 0.0)
    assert not retry.is_blocked


def test_cancellation_ends_the_attempt_of_a_variant_that_has_no_parts_left(scheduler, monkeypatch):
    table, left_numbers = scheduler._variant_table, []
    revision = scheduler._context.revisions.saved
    scheduler._open_goal(table, table.fresh, AttemptKind.CHANGE, revision, 0, 0, 0.0)
    monkeypatch.setattr(type(scheduler._attempts), "leave_attempt", lambda _, each: left_numbers.append(each))
    (number,) = scheduler._open
    scheduler.schedule_attempts(ChangeSummary(is_cancelled=True), 0.0)
    assert left_numbers == [number]
