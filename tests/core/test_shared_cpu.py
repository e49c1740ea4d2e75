"""Concurrent changes at an agent whose searches share one CPU, as in chaos runs of `small-operators`."""

from functools import partial

import pytest

from tests.support.slow_searches import SlowHubSearch, create_slow_star

RECOVERY_TIMEOUT_S = 120
MAX_STEP_INTERVAL_S = 0.15
"""A busy `SlowSearch` steps every 0.1 s."""


class SharedCpuSearch(SlowHubSearch):
    """`durations_s` are CPU seconds, which all of the hub's busy searches share equally."""

    def __init__(self, busy_times, *arguments):
        super().__init__(*arguments)
        self._busy_times = busy_times

    def begin_attempt(self, context, now):
        super().begin_attempt(context, now)
        self._busy_times.pop(self, None)

    def step(self, now):
        elapsed_s = now - self._busy_times.pop(self, now)
        other_count = sum(now - time <= MAX_STEP_INTERVAL_S for time in self._busy_times.values())
        self._started_at += elapsed_s * other_count / (other_count + 1)
        output = super().step(now)
        if self._is_busy:
            self._busy_times[self] = now
        return output


@pytest.mark.parametrize("are_concurrent", [False, True])
def test_changes_that_need_100_cpu_seconds_commit_within_the_recovery_timeout(monkeypatch, are_concurrent):
    monkeypatch.setattr("tests.support.slow_searches.SlowHubSearch", partial(SharedCpuSearch, {}))
    durations_s = {"a": 60} | dict.fromkeys("bcde", 10)
    cooperative = create_slow_star(monkeypatch, durations_s)
    cooperative.agents["h"].agent.load.inbox_delay_s = 0.5
    started_at = cooperative.cluster.scheduler.now
    for name in durations_s:
        cooperative.set_channels(name, [2])
        cooperative.wait_for_commit(name, 2 if are_concurrent else RECOVERY_TIMEOUT_S)
    if not all(cooperative.wait_for_commit(name, 600) for name in durations_s):
        pytest.fail("a change has no verdict after 600 s")
    assert cooperative.cluster.scheduler.now - started_at <= RECOVERY_TIMEOUT_S
