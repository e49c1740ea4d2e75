"""Measures how busy a host process is, so that it can ask for a longer heartbeat timeout."""

import math
import time

from chanmesh import limits

_AGENTS_PER_EXTRA_SECOND = 100
"""A full garbage collection pauses a host without warning, for a time that grows with its agents."""
_BUSY_LAG_S = 0.2
_BUSY_CPU_S = 0.3
"""A host is busy if a one-second timer fires this late, or if it used this much CPU time meanwhile."""
_LAG_DECAY = 0.8
_EXPECTED_LAG_S = limits.MAX_EXTRA_HEARTBEAT_TIMEOUT_S / 2


class LoadMeter:
    def __init__(self) -> None:
        self._lag_s = self._cpu_time_s = self._tick_due_at = 0.0

    def restart_ticks(self, now: float) -> None:
        self._tick_due_at = now

    def expect_long_step(self) -> None:
        """Count a lag that has yet to happen. It decays like a measured one."""
        self._lag_s = max(self._lag_s, _EXPECTED_LAG_S)

    def measure_extra_timeout_s(self, now: float, agent_count: int) -> int:
        """Call once a second."""
        self._lag_s = max(now - self._tick_due_at, self._lag_s * _LAG_DECAY)
        self._tick_due_at = now + 1
        cpu_time_s, self._cpu_time_s = self._cpu_time_s, time.process_time()
        if self._lag_s <= _BUSY_LAG_S and self._cpu_time_s - cpu_time_s <= _BUSY_CPU_S:
            return 0
        extra_timeout_s = 2 + agent_count // _AGENTS_PER_EXTRA_SECOND + math.ceil(4 * self._lag_s)
        return min(extra_timeout_s, limits.MAX_EXTRA_HEARTBEAT_TIMEOUT_S)
