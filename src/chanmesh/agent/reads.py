"""Linearizable reads and long polls of one agent's results."""

import asyncio
import contextlib
from collections.abc import Callable

from msgspec.structs import replace

from chanmesh.agent.runner import AgentRunner
from chanmesh.core.agent import Agent
from chanmesh.errors import EpochUnavailableError, UndecidedError
from chanmesh.model.result import AgentStatus, Result, Retuning

READ_TIMEOUT_S = 10.0
"""How long a read waits for the registry by default. It covers a change of leader."""
POLL_TIMEOUT_S = 30.0
MIN_POLL_READ_TIMEOUT_S = 0.5
"""A long poll with a shorter timeout gives the registry this long, in order to return the latest result."""
LATER_REVISION_TIMEOUT_S = 1.0
"""Once the requested revision is covered, a poll waits this long for the verdict of a later one."""


async def establish_read(
    runner: AgentRunner, timeout_s: float | None = None, awaits_verdict: bool = False
) -> Agent:
    """Return the core once it has applied every epoch that was decided before this call.

    With `awaits_verdict`, that may take as long as the verdict on the saved revision.
    """
    timeout_s = timeout_s or READ_TIMEOUT_S
    core, ticket = None, 0
    try:
        async with asyncio.timeout(timeout_s):
            while True:
                if runner.core is None or runner.core is not core:
                    core = await runner.wait_for_core()
                    if awaits_verdict:
                        ticket = runner.request_verdict_read(core)
                    else:
                        ticket = core.request_read()
                        runner.request_step()
                if core.completed_read >= ticket:
                    return core
                await runner.wait_for_progress(ticket)
    except TimeoutError:
        runner.get_core()  # Raises the failure that keeps the agent down, if there is one.
        raise UndecidedError(
            f"the registry did not answer within {timeout_s:g} s, so the latest epoch is unknown; "
            "earlier epochs are readable by number"
        ) from None


def list_durable_retunings(runner: AgentRunner) -> list[Retuning]:
    epoch, _ = runner.get_durable_state()
    return [each for each in runner.get_core().history.list_retunings() if each.epoch <= epoch]


def add_durable_state(runner: AgentRunner, status: AgentStatus) -> AgentStatus:
    """Set `last_known`. While a later state waits for the disk, the fields about channels go back with it."""
    epoch, state = runner.get_durable_state()
    if epoch == status.epoch:
        return replace(status, last_known=state)
    retunings = list_durable_retunings(runner)
    last = [each for each in retunings if each.epoch == retunings[-1].epoch]
    return replace(
        status,
        epoch=epoch,
        last_known=state,
        solved_revision=state.revision if state else 0,
        retuned={each.cell: (each.previous_channel, each.channel) for each in last},
        retuned_epoch=last[0].epoch if last else None,
    )


async def read_result(
    runner: AgentRunner, epoch: int | None, after: int | None, revision: int | None, timeout_s: float | None
) -> Result:
    """Return the result of `epoch`, or of the latest epoch.

    With `revision`, wait for an epoch above `after` that covers it. A `revision` of 0 is the saved one.
    With only `after`, wait for the next result of the feed. At `timeout_s`, a wait returns the latest result.
    """
    result = await _find_result(runner, epoch, after, revision, timeout_s)
    core = runner.get_core()
    await runner.wait_for_durable_epoch(result.epoch)
    if runner.core is core:
        return result
    # The write failed. The leader keeps an unstored epoch readable only once the new core has reported that.
    await establish_read(runner)
    return await read_result(runner, epoch, after, revision, timeout_s)


async def _find_result(
    runner: AgentRunner, epoch: int | None, after: int | None, revision: int | None, timeout_s: float | None
) -> Result:
    if epoch is not None:
        core = runner.get_core()
        if epoch > core.applied_epoch:
            core = await establish_read(runner, timeout_s)
        return core.get_result(epoch)
    if after is None and revision is None:
        return (await establish_read(runner, timeout_s)).get_result()
    # Changes that are saved after the poll began do not prolong it, or a stream of them would starve it.
    minimum_revision = max(revision or 0, runner.get_core().saved_revision)

    def find_result(core: Agent) -> Result | None:
        if after is not None and core.applied_epoch <= after:
            return None
        try:
            if revision is None:
                return _find_next_change(core, after or 0)
            return _find_verdict(core, minimum_revision)
        except (UndecidedError, EpochUnavailableError):
            return None

    def is_covered(core: Agent) -> bool:
        if not revision or core.applied_epoch <= (after or 0):
            return False
        if core.is_searching_variant(revision) or core.has_blocked_entries(revision):
            return False
        result = core.history.find_result(core.applied_epoch)
        return result is not None and result.revision >= revision

    # The leader pushes a revision's verdict anyway. Only the wait for an unrelated epoch has to follow them.
    is_verdict_enough = revision is not None and minimum_revision > 0
    awaited = 0 if revision is None else revision or minimum_revision
    if after is None or (is_verdict_enough and after < max(runner.get_core().applied_epoch, 1)):
        timeout_s = timeout_s or POLL_TIMEOUT_S
        awaits_verdict = is_verdict_enough and timeout_s >= READ_TIMEOUT_S
        return await _poll_result(runner, find_result, is_covered, awaited, timeout_s, awaits_verdict)
    runner.change_follower_count(1)
    try:
        return await _poll_result(runner, find_result, is_covered, awaited, timeout_s or POLL_TIMEOUT_S)
    finally:
        runner.change_follower_count(-1)


async def _poll_result(
    runner: AgentRunner,
    find_result: Callable[[Agent], Result | None],
    is_covered: Callable[[Agent], bool],
    awaited_revision: int,
    timeout_s: float,
    awaits_verdict: bool = False,
) -> Result:
    """Neither `find_result` nor `is_covered` succeeds before the latest result covers `awaited_revision`."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_s
    core = await establish_read(runner, max(timeout_s, MIN_POLL_READ_TIMEOUT_S), awaits_verdict)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout_at(deadline) as timeout:
            while True:
                if (result := find_result(core)) is not None:
                    return result
                if is_covered(core):
                    timeout.reschedule(deadline := min(deadline, loop.time() + LATER_REVISION_TIMEOUT_S))
                await runner.wait_for_progress(revision=awaited_revision)
                if runner.core is not core:
                    core = await establish_read(runner, timeout_s)
    if runner.core is not core or not core.is_ready:
        raise UndecidedError("the agent lost its session to the registry, so the latest epoch is unknown")
    return find_result(core) or core.get_result()


def _find_verdict(core: Agent, revision: int) -> Result | None:
    """Return the latest result if it covers `revision`, awaits no new verdict, and no variant is searched."""
    result = core.get_result()
    if core.is_searching_variant(revision or core.saved_revision) or core.is_reopened:
        return None
    if result.status == "pending" and 0 < revision <= result.revision < core.saved_revision:
        result = core.get_result(result.epoch)
    return result if result.status != "pending" and result.revision >= revision else None


def _find_next_change(core: Agent, after: int) -> Result | None:
    """Return the latest result, or the first change above `after` if the latest would hide it.

    A client with `after` 0 has seen no epoch, so old channels are not replayed to it.
    """
    latest, change = core.get_result(), core.history.find_next_result(after)
    if change is None:
        return None if latest.status == "pending" else latest
    # A pending result has its epoch's channels and lists, but not the status of the covered revision.
    seen = core.history.find_result(after)
    has_new_verdict = seen is None or (seen.revision, seen.status) != (change.revision, change.status)
    is_hidden = latest.status == "pending" and has_new_verdict
    if after and (is_hidden or core.history.find_next_result(change.epoch) is not None):
        return replace(change, latest_epoch=latest.epoch)
    return latest
