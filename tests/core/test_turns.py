from math import inf

from chanmesh.core.agent.batch.turns import FIRST_YIELD_COUNT, TurnSchedule
from chanmesh.wire.control import NO_REVISION


def test_due_turn_outlasts_the_departure_of_the_other_members():
    turns = TurnSchedule(bytes, has_checkpoint=False, now=0)
    assert turns.find_yield_count(NO_REVISION, inf, 2, now=63) is None
    assert turns.find_yield_count(NO_REVISION, inf, 2, now=64) == FIRST_YIELD_COUNT
    assert turns.find_yield_count(NO_REVISION, inf, 1, now=70) == FIRST_YIELD_COUNT
    turns.on_attempt_ended(FIRST_YIELD_COUNT, now=130)
    assert turns.find_yield_count(NO_REVISION, inf, 2, now=131) is None
