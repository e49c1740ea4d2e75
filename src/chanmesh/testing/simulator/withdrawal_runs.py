"""The withdrawal mix: announcements, cancellations, deadlines and wrong clocks, added to another mix."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from random import Random
from typing import Self

from chanmesh.errors import ConflictError
from chanmesh.testing.simulator.administrator import Administrator
from chanmesh.testing.simulator.checkers.completeness import names_fixed_member
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.history import Snapshot
from chanmesh.testing.simulator.radios.run import RadioRun
from chanmesh.testing.simulator.recorder import Recorder
from chanmesh.testing.simulator.seed_run import SeedRun
from chanmesh.testing.simulator.snapshots import LivelockError

_LAST_REQUEST_AT = 15.0
_DAY_S = 86_400.0
"""A clock that is wrong by whole days leaves the windows as they are."""


class WithdrawalEvents:
    def __init__(self, cluster: Cluster, recorder: Recorder, random: Random, channels: Sequence[int]) -> None:
        self.administrator = Administrator(cluster, recorder)
        self._cluster = cluster
        self._random = random
        self._channels = channels

    def schedule_events(self, first_at: float, last_at: float) -> None:
        random, call_at = self._random, self._cluster.scheduler.call_at
        for _ in range(random.randint(1, 3)):
            time = random.uniform(first_at, last_at)
            start_s = random.choice([None, 0.5, 5.0, 5.0, 20.0])
            deadline_s = random.choice([None, *((start_s or 0.0) + each for each in (0.5, 5.0, 20.0))])
            call_at(time, self.publish_plan, self.draw_channels(), start_s, deadline_s)
            if random.random() < 0.3:
                call_at(time + random.uniform(0.0, deadline_s or 5.0), self._cancel_withdrawal)
        if random.random() < 0.3:
            call_at(
                random.uniform(first_at, last_at), self._set_wrong_clock, random.choice([-_DAY_S, _DAY_S])
            )

    def draw_channels(self) -> frozenset[int]:
        return frozenset(self._random.sample(self._channels, self._random.choice([0, 1, 1, 1, 1, 2])))

    def publish_plan(
        self, withdrawn: frozenset[int], start_s: float | None = None, deadline_s: float | None = None
    ) -> None:
        with suppress(ConflictError):
            self.administrator.publish_plan(withdrawn, start_s, deadline_s)

    def _cancel_withdrawal(self) -> None:
        with suppress(ConflictError):
            self.administrator.cancel_withdrawal()

    def _set_wrong_clock(self, error_s: float) -> None:
        if drivers := list(self._cluster.agents.values()):
            self._random.choice(drivers).wall_clock_error_s = error_s


def _find_retried_variants(snapshot: Snapshot) -> Iterable[str]:
    """A variant that only lost messages have blocked commits at a retry, whatever is announced."""
    for operator, status in snapshot.statuses.items():
        if status.state == "refuted" and status.waiting_for and not names_fixed_member(snapshot, operator):
            yield f"the variant of {operator} waits for {status.waiting_for}, which are not fixed members"


class WithdrawalSeedRun(SeedRun):
    """Once it has settled, it announces a plan and takes that back."""

    def add_withdrawals(self, random: Random) -> Self:
        self._withdrawals = WithdrawalEvents(self.cluster, self.recorder, random, self._generator.channels)
        self._withdrawals.schedule_events(0.0, _LAST_REQUEST_AT)
        self._events.publish_plan = self._withdrawals.publish_plan
        return self

    def _wait_for_quiescence(self) -> Snapshot | None:
        administrator = self._withdrawals.administrator
        while self._scheduler.now < _LAST_REQUEST_AT or not administrator.is_idle:
            self._reader.run_for(5.0)
        before = super()._wait_for_quiescence()
        if before is None or self.history.cancelled_announcements:
            return before
        if any(_find_retried_variants(before)):
            if not self._wait_for_snapshot(_find_retried_variants)[1]:
                raise LivelockError("a variant keeps waiting for members that are not fixed")
            if (before := super()._wait_for_quiescence()) is None:
                return None
        administrator.publish_plan(self._withdrawals.draw_channels(), _DAY_S)
        self._reader.run_for(20.0)
        administrator.cancel_withdrawal()
        self._reader.run_for(5.0)
        if (after := super()._wait_for_quiescence()) is not None:
            self.history.cancelled_announcements.append((before, after))
        return after


class WithdrawalRadioRun(RadioRun):
    def add_withdrawals(self, random: Random) -> Self:
        WithdrawalEvents(self.cluster, self.recorder, random, range(4)).schedule_events(5.0, 60.0)
        return self
