"""Linearizable reads and long polls of one agent's results."""

import asyncio
import contextlib
from collections.abc import Callable

from msgspec.structs import replace

from chanmesh.agent.runner import AgentRunner
from chanmesh.core.agent import Agent
from chanmesh.errors import EpochUnavailableError, UndecidedError
from chanmesh.model.result import Result

READ_TIMEOUT_S = 10.0
"""How long a read waits for the registry by default. It covers a change of leader."""
POLL_TIMEOUT_S = 30.0


async def establish_read(runner: AgentRunner, timeout_s: float | None = None) -> Agent:
    """Return the core once it has applied every epoch that was decided before this call."""
    timeout_s = timeout_s or READ_TIMEOUT_S
    core, ticket = None, 0
    try:
        async with asyncio.timeout(timeout_s):
            while True:
                if runner.core is None or runner.core is not core:
                    core = await runner.wait_for_core()
                    ticket = core.request_read()
                    runner.request_step()
                if core.completed_read >= ticket:
                    return core
                await runner.wait_for_progress()
    except TimeoutError:
        runner.get_core()  # Raises the failure that keeps the agent down, if there is one.
        raise UndecidedError(
            f"the registry did not answer within {timeout_s:g} s, so the latest epoch is unknown; "
            "earlier epochs are readable by number"
        ) from None


async def read_result(
    runner: AgentRunner, epoch: int | None, after: int | None, revision: int | None, timeout_s: float | None
) -> Result:
    """Return the result of `epoch`, or of the latest epoch.

    With `revision`, wait for an epoch above `after` that covers it and all that was saved before this call.
    With only `after`, wait for the next result of the feed. At `timeout_s`, a wait returns the latest result.
    """
    result = await _find_result(runner, epoch, after, revision, timeout_s)
    core = runner.core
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

    if after is None:
        return await _poll_result(runner, find_result, timeout_s or POLL_TIMEOUT_S)
    runner.change_follower_count(1)
    try:
        return await _poll_result(runner, find_result, timeout_s or POLL_TIMEOUT_S)
    finally:
        runner.change_follower_count(-1)


async def _poll_result(
    runner: AgentRunner, find_result: Callable[[Agent], Result | None], timeout_s: float
) -> Result:
    deadline = asyncio.get_running_loop().time() + timeout_s
    core = await establish_read(runner, max(timeout_s, READ_TIMEOUT_S))
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout_at(deadline):
            while True:
                if (result := find_result(core)) is not None:
                    return result
                await runner.wait_for_progress()
                if runner.core is not core:
                    core = await establish_read(runner, timeout_s)
    if runner.core is not core or not core.is_ready:
        raise UndecidedError("the agent lost its session to the registry, so the latest epoch is unknown")
    return find_result(core) or core.get_result()


def _find_verdict(core: Agent, revision: int) -> Result | None:
    """Return the latest result if it covers `revision`."""
    result = core.get_result()
    if result.status == "pending" and 0 < revision <= result.revision:
        result = core.get_result(result.epoch)
    return result if result.status != "pending" and result.revision >= revision else None


def _find_next_change(core: Agent, after: int) -> Result | None:
    """Return the latest result, or the first change above `after` if the latest would hide it.

    A client with `after` 0 has seen no epoch, so old channels are not replayed to it.
    """
    latest, change = core.get_result(), core.history.find_next_result(after)
    if change is None:
        return None if latest.status == "pending" else latest
    if after and core.history.find_next_result(change.epoch) is not None:
        return replace(change, latest_epoch=latest.epoch)
    return latest
