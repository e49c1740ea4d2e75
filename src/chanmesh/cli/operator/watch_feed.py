"""The input of `watch`: the feed of results, and the changes that no epoch announces.

A save that stays pending, a band plan, a revocation and a lost store end no long poll. The agent's status
shows them and costs the coordinator nothing, so it is polled while a long poll waits.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from typing import NamedTuple

from msgspec.structs import replace

from chanmesh.client import (
    POLL_TIMEOUT_S,
    RETRY_INTERVAL_S,
    SHORT_POLL_TIMEOUT_S,
    TRANSIENT_ERRORS,
    AgentClient,
)
from chanmesh.errors import UndecidedError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.connectivity import REPLACED_AUTHORITY_HINT
from chanmesh.model.glossary import FROZEN_REASON
from chanmesh.model.result import AgentStatus, InForce, Result

STATUS_INTERVAL_S = 1.0
STATUS_INTERVAL_FACTOR = 20
"""The interval is at least this multiple of a request's duration, because a hub's status is expensive."""


_STALLED_STATES = ("connecting", "unavailable")


class Loss(NamedTuple):
    """Why the agent gives no channels."""

    reason: str
    is_removed: bool = False
    """The operator is out of force. Otherwise the channels that it was given stay in force."""
    is_outage: bool = False
    """Only the coordinator is missing, so the agent can still clear cells."""


class Observation(NamedTuple):
    """What one poll of the agent found: a `result`, a `loss` or both."""

    result: Result | None
    loss: Loss | None
    plan: BandPlan | None
    predates_plan: bool = False
    """`result` is a replay from before the first band plan, so it has no frequencies."""
    confirmed_at: float | None = None
    """When the request for `result` began, in seconds since 1970. A coordinator confirmed it afterwards."""


def _find_loss(status: AgentStatus, result: Result | None = None) -> Loss | None:
    """`result`, if given, was read before `status`."""
    if status.state == "revoked" and (connectivity := status.connectivity) is not None:
        return Loss(f"the coordinator refuses this agent: {connectivity.reason}", connectivity.is_removed)
    if status.needs_replacement:
        return Loss(FROZEN_REASON)
    if result is None or result.channels is not None:
        return None
    if status.is_frozen:
        return Loss("the agent is frozen until its new document is in force")
    if result.status == "unsatisfiable" and not (status.solved_revision or status.unverified):
        return Loss("no revision is in force, and the saved one is unsatisfiable", is_removed=True)
    return Loss("the agent has not regained its channels since a lost store or a revocation")


def _summarize_status(status: AgentStatus) -> tuple[object, ...]:
    is_stalled = status.state in _STALLED_STATES
    return status.saved_revision, status.band_plan, is_stalled, status.is_out_of_force, _find_loss(status)


def _is_pending(status: AgentStatus) -> bool:
    return status.saved_revision > status.covered_revision


def _explain_failed_read(status: AgentStatus) -> Loss | None:
    """Return None for a mere outage of the coordinator, which changes neither channels nor enforcement."""
    if status.state == "unavailable":
        return Loss("the agent cannot write to its disk, and a later epoch may have moved its cells")
    if status.connectivity is not None and status.connectivity.reason.endswith(REPLACED_AUTHORITY_HINT):
        return Loss(f"a revocation could not reach this agent: {status.connectivity.reason}")
    if _is_pending(status):
        return Loss(
            f"revision {status.saved_revision} is saved, and no epoch can be confirmed", is_outage=True
        )
    return None


def _mark_pending(result: Result, status: AgentStatus) -> Result:
    """A replay has the status of its epoch, which says nothing about a revision that is pending now."""
    if not _is_pending(status) or result.latest_epoch is None or result.assignment is None:
        return result
    in_force = InForce(result.revision, result.assignment)
    return replace(
        result, status="pending", assignment=None, in_force=in_force, saved_revision=status.saved_revision
    )


def _strip_epochs(result: Result) -> Result:
    return replace(result, epoch=0, latest_epoch=None, refuted_count=0)


class Feed:
    """Gives each change above the epoch `after`, through any outage."""

    def __init__(self, client: AgentClient, after: int, confirmation_interval_s: float | None = None) -> None:
        """With `confirmation_interval_s`, no poll is longer, and the agent need not run at the start."""
        self._client = client
        self._after = after
        self._confirmation_interval_s = confirmation_interval_s
        self._previous: Result | None = None
        self._before_renumbering: Result | None = None
        self._timeout_s = SHORT_POLL_TIMEOUT_S
        self._status_due_at = 0.0
        self._scheduled_summary: tuple[object, ...] = ()
        """That of the last `_refresh_status`, which alone decides when a poll starts.

        The coordinator sees each poll, so the status that follows a changed result must not affect them.
        """

    async def iterate_observations(self) -> AsyncIterator[Observation]:
        """The latest result is repeated from time to time, whatever its epoch."""
        startup_errors = TRANSIENT_ERRORS if self._confirmation_interval_s else UndecidedError
        while not self._status_due_at:
            try:
                await self._refresh_status()
            except startup_errors:
                await asyncio.sleep(RETRY_INTERVAL_S)
        while True:
            if (loss := _find_loss(self._status)) is not None:
                self._scheduled_summary = _summarize_status(self._status)
                yield self._observe_loss(loss)
                await self._wait_for_status_change()
                continue
            started_at = time.time()
            try:
                result = await self._read_result()
            except TRANSIENT_ERRORS as error:
                # A short poll ends soon after an outage, but a slow coordinator needs a longer one.
                is_slow = isinstance(error, UndecidedError) and self._timeout_s < POLL_TIMEOUT_S / 2
                self._timeout_s = self._timeout_s * 2 if is_slow else SHORT_POLL_TIMEOUT_S
                if isinstance(error, UndecidedError) and (loss := _explain_failed_read(self._status)):
                    yield self._observe_loss(loss)
                await asyncio.sleep(RETRY_INTERVAL_S)
                continue
            status = self._status
            if result is None or _find_loss(status) is not None:
                continue
            is_withdrawn = result.channels is not None and status.last_known is None
            if result.latest_epoch is not None and is_withdrawn:
                # No channels in force would follow the replay.
                self._after = 0
                continue
            # The latest epoch can be below `after`, such as that of a state file from another cooperative.
            self._after = result.epoch if result.latest_epoch is None else max(self._after, result.epoch)
            for each in self._select_results(result):
                predates_plan = (
                    each.latest_epoch is not None and each.epoch < status.replay_bounds.first_plan_epoch
                )
                loss = _find_loss(status, each)
                yield Observation(
                    _mark_pending(each, status), loss, status.band_plan, predates_plan, started_at
                )

    def _select_results(self, result: Result) -> list[Result]:
        """Of the results before another unit or origin, only the one in force at that epoch is replayed."""
        bounds, earlier = self._status.replay_bounds, self._before_renumbering
        self._before_renumbering = None
        if result.latest_epoch is not None:
            if result.epoch < bounds.removal_epoch:
                return []
            if result.channels is None and self._status.last_known is not None:
                return []  # A later result has the channels that this store had yet to regain.
            if result.epoch < bounds.renumbering_epoch:
                self._before_renumbering = result
                return []
        if (
            earlier is not None
            and bounds.removal_epoch <= earlier.epoch < bounds.renumbering_epoch < result.epoch
        ):
            return [earlier, result]
        return [result]

    @property
    def is_out_of_force(self) -> bool:
        return self._status.is_out_of_force

    def _observe_loss(self, loss: Loss) -> Observation:
        if loss.is_removed:
            self._after = 0  # Nothing from before a removal is replayed after it.
        return Observation(None, loss, self._status.band_plan)

    async def _read_result(self) -> Result | None:
        """Return the next result, or None if the status changes first. A new result has a newer status."""
        summary = self._scheduled_summary
        try:
            result = await self._poll_result()
        except UndecidedError:
            await self._refresh_status()
            raise
        if result is not None:
            if time.monotonic() >= self._status_due_at:
                await self._refresh_status()
            elif _strip_epochs(result) != self._previous:
                self._status = await self._client.get_status()
            self._previous = _strip_epochs(result)
            is_current = result.latest_epoch is None and summary == self._scheduled_summary
            self._timeout_s = POLL_TIMEOUT_S if is_current else SHORT_POLL_TIMEOUT_S
        return result

    async def _poll_result(self) -> Result | None:
        timeout_s = min(self._timeout_s, self._confirmation_interval_s or POLL_TIMEOUT_S)
        request = self._client.get_assignment(after=self._after, timeout_s=timeout_s)
        if self._timeout_s == SHORT_POLL_TIMEOUT_S:
            return await request  # A stream of saves must not interrupt every poll.
        poll, monitor = asyncio.create_task(request), asyncio.create_task(self._wait_for_status_change())
        try:
            await asyncio.wait((poll, monitor), return_when=asyncio.FIRST_COMPLETED)
            return poll.result() if poll.done() else monitor.result()
        finally:
            poll.cancel()
            monitor.cancel()
            await asyncio.gather(poll, monitor, return_exceptions=True)

    async def _wait_for_status_change(self) -> None:
        summary = self._scheduled_summary
        while summary == self._scheduled_summary:
            await asyncio.sleep(max(self._status_due_at - time.monotonic(), RETRY_INTERVAL_S))
            with contextlib.suppress(*TRANSIENT_ERRORS):
                await self._refresh_status()
        self._timeout_s = SHORT_POLL_TIMEOUT_S

    async def _refresh_status(self) -> None:
        started_at = time.monotonic()
        self._status = await self._client.get_status()
        self._scheduled_summary = _summarize_status(self._status)
        interval_s = max(STATUS_INTERVAL_S, STATUS_INTERVAL_FACTOR * (time.monotonic() - started_at))
        self._status_due_at = started_at + min(interval_s, POLL_TIMEOUT_S)
