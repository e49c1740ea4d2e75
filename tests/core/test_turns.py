from math import inf

from chanmesh.core.agent.batch.turns import FIRST_YIELD_COUNT, TurnSchedule
from chanmesh.wire.control import NO_REVISION
from tests.support.towns import TownCooperative, TownSearch


def test_due_turn_outlasts_the_departure_of_the_other_members():
    turns = TurnSchedule(bytes, has_checkpoint=False, now=0)
    assert turns.find_yield_count(NO_REVISION, inf, 2, now=63) is None
    assert turns.find_yield_count(NO_REVISION, inf, 2, now=64) == FIRST_YIELD_COUNT
    assert turns.find_yield_count(NO_REVISION, inf, 1, now=70) == FIRST_YIELD_COUNT
    turns.on_attempt_ended(FIRST_YIELD_COUNT, now=130)
    assert turns.find_yield_count(NO_REVISION, inf, 2, now=131) is None


def test_the_wait_for_a_turn_is_four_times_as_long_on_a_busy_cpu():
    turns = TurnSchedule(bytes, has_checkpoint=False, now=0)
    turns.record_load(is_cpu_busy=False, now=32)
    turns.record_load(is_cpu_busy=True, now=159)
    assert turns.find_yield_count(NO_REVISION, inf, 2, now=159) is None
    turns.record_load(is_cpu_busy=True, now=160)
    assert turns.find_yield_count(NO_REVISION, inf, 2, now=160) == FIRST_YIELD_COUNT


def test_only_a_turn_of_the_own_attempts_delays_its_spaces(monkeypatch):
    cooperative = TownCooperative(monkeypatch, a1=inf, a2=inf)
    contexts, begin_attempt = [], TownSearch.begin_attempt

    def record_context(self, context, now):
        contexts.append((cooperative.cluster.scheduler.now, context))
        begin_attempt(self, context, now)

    monkeypatch.setattr(TownSearch, "begin_attempt", record_context)
    turn_at = cooperative.cluster.scheduler.now + 64
    cooperative.move_leaves("a1", "a2")
    cooperative.run_for(110)
    own = {(at >= turn_at, each.has_many_towns) for at, each in contexts if not each.is_shared}
    assert own == {(False, False), (True, True)}
