"""Networks and steps that the tests of cold solves share."""

from functools import partial

from chanmesh.core.agent.attempt import search_pool
from chanmesh.wire.control import Vote
from tests.support.cooperative import Cooperative, SlowSearch, create_document

NAMES = [f"m{index:02}" for index in range(40)]


class SlowColdSearch(SlowSearch):
    """A cell "hard" takes as many seconds as its channel in each cold search, once `is_enabled`."""

    is_enabled = False

    def begin_attempt(self, context, now):
        super().begin_attempt(context, now)
        self._is_busy = self._is_busy and self.is_enabled
        self._deadline = self._deadline if self._is_busy else now


def create_ring(monkeypatch, duration_s=0, is_solved=True):
    """Each member differs from the next. The search of the unrelated member "slow" takes `duration_s`."""
    monkeypatch.setattr(search_pool, "SearchEngine", SlowColdSearch)
    ring = (
        create_document(name, [1, 2, 3], [NAMES[index - 1]], [NAMES[(index + 1) % len(NAMES)]])
        for index, name in enumerate(NAMES)
    )
    slow = {"operator": "slow", "cells": {"hard": {"channels": [duration_s]}}}
    cooperative = Cooperative(*ring, slow, is_solved=is_solved)
    monkeypatch.setattr(SlowColdSearch, "is_enabled", True)
    return cooperative


def crash_agent(cooperative, operator, downtime_s=None):
    driver = cooperative.agents[operator]
    driver.crash(cooperative.cluster.random)
    if downtime_s is not None:
        cooperative.cluster.scheduler.call_later(downtime_s, driver.start)


def run_cold_solve(cooperative, timeout_s, faults=()):
    """Apply each (delay, function) of `faults`. Return the summary of the first attempt's epoch."""
    leader, votes = cooperative.cluster.leader, partial(cooperative.list_messages, Vote)
    cooperative.network.sent.clear()
    leader.request_solve(is_cold=True)
    for delay_s, apply_fault in faults:
        cooperative.cluster.scheduler.call_later(delay_s, apply_fault)

    def list_solves():
        return [each for each in cooperative.cluster.leader.leader.list_summaries() if each.kind == "cold"]

    solve_count = len(list_solves())
    assert cooperative.run_until(lambda: len(list_solves()) > solve_count, timeout_s), (
        "the solve has no verdict"
    )
    assert len({vote.attempt for vote in votes() if vote.attempt.is_global}) == 1, "the solve started again"
    summary = list_solves()[-1]
    cooperative.run_for(max((delay_s for delay_s, _ in faults), default=0) + 30)
    cooperative.check_promises()
    assert not cooperative.sum_counters()["rejoin_count"]
    return summary
