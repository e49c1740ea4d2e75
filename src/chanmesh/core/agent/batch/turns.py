"""When a member of a shared search may start an attempt of its own. No verdict depends on that search.

A *probe* yields as soon as it contends with another search. A *turn* does not, for a time that doubles with
each turn, so a change gets its verdict beside an undecidable one.
"""

from collections.abc import Callable
from math import inf

from chanmesh.core.options import FIRST_TURN_S
from chanmesh.wire.control import NO_REVISION, Revision
from chanmesh.wire.peer import MAX_YIELD_COUNT

FIRST_YIELD_COUNT = 3
"""The first turn lasts `FIRST_TURN_S * 2**FIRST_YIELD_COUNT`, which most full towns need."""
CONCURRENT_TURN_COUNT = 2
"""The members spread their turns at random, so that about this many of them have one at a time."""
SOLE_MEMBER_FACTOR = 4
"""Multiplies a sole member's wait for a turn, because its turn only repeats the shared search."""
BUSY_WAIT_FACTOR = 4
"""The wait for a turn passes this many times slower on a busy CPU, where a turn slows the shared search."""
FIRST_PROBE_DELAY_S = 8.0
MAX_PROBE_COUNT = 4


class TurnSchedule:
    def __init__(self, random_bytes: Callable[[int], bytes], has_checkpoint: bool, now: float) -> None:
        """With `has_checkpoint`, the first turn is later, because its commit would retune the town twice."""
        self._random_bytes = random_bytes
        self.tried = NO_REVISION
        """The goal, without its deferrals, that needs no probe for being new."""
        self._yield_count = FIRST_YIELD_COUNT + has_checkpoint
        self._probe_count, self._probed_at = 0, -inf
        self._has_checkpoint = has_checkpoint
        self._begin_waiting(now)

    def _begin_waiting(self, now: float) -> None:
        self._waiting_since, self._fraction = now, int.from_bytes(self._random_bytes(2)) / 2**16
        self._is_turn_due, self._load_recorded_at = False, now

    def record_load(self, is_cpu_busy: bool, now: float) -> None:
        """`is_cpu_busy` counts for the time since the last call."""
        self._waiting_since += is_cpu_busy * (now - self._load_recorded_at) * (1 - 1 / BUSY_WAIT_FACTOR)
        self._load_recorded_at = now

    def on_attempt_ended(self, yield_count: int, now: float) -> None:
        """An own attempt with `yield_count` has yielded or committed."""
        if yield_count >= self._yield_count:
            self._yield_count = min(self._yield_count + 1, MAX_YIELD_COUNT)
            self._begin_waiting(now)
        self._probe_count, self._probed_at = min(self._probe_count + 1, MAX_PROBE_COUNT), now

    def find_yield_count(
        self, goal: Revision, stuck_since: float, member_count: int, now: float
    ) -> int | None:
        """Return that of an own attempt that may start now, which is 0 for a probe, or None."""
        spread = self._fraction * max(member_count - 1, 0) / CONCURRENT_TURN_COUNT
        factor = 1 + spread if member_count > 1 else SOLE_MEMBER_FACTOR
        # A turn outlasts a change of `member_count`, so that it also covers retries and further variants.
        self._is_turn_due |= now >= self._waiting_since + FIRST_TURN_S * 2**self._yield_count * factor
        if self._is_turn_due:
            return self._yield_count
        # After a checkpoint, thousands of members can wait for one unsolved town, and each would search it.
        is_spread = self._has_checkpoint and stuck_since > -inf
        delay_s = FIRST_PROBE_DELAY_S * 2**self._probe_count * (1 + spread * is_spread)
        probe_at = max(stuck_since, self._probed_at) + delay_s
        return 0 if goal.completed != self.tried or now >= probe_at else None
