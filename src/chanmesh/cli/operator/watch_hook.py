"""Drives the command of `watch --exec`: connects `HookScheduler` to the agent, the processes and the clock.

One loop owns all state. It polls the agent also while the command executes, which keeps the lease.
`on_observation` adds what only a coordinator can confirm: the result, or why there is none.
"""

import asyncio
import contextlib
import time
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from chanmesh.cli.operator import output
from chanmesh.cli.operator.watch_connection import AgentConnection
from chanmesh.cli.operator.watch_feed import Loss
from chanmesh.cli.operator.watch_process import HookCommand, defer_signals, run_command
from chanmesh.cli.operator.watch_state import StateFile, StateWriter, print_warning
from chanmesh.errors import ExitCode
from chanmesh.hooks.events import Verdict
from chanmesh.hooks.scheduler import HookScheduler, HookSettings
from chanmesh.hooks.state import WatchState
from chanmesh.hooks.timeouts import Hook
from chanmesh.model.instructions import Instructions
from chanmesh.model.result import Result

FIRST_OBSERVATION_TIMEOUT_S = 3.0
"""How long the first run waits for a coordinator, so that its event has a confirmed status."""
REPLY_TIMEOUT_S = 5.0
"""How long an `unconfirmed` report waits for the agent's channels, before it goes without any."""
HOOK_CHECK_INTERVAL_S = 0.2
MAX_TIMER_INTERVAL_S = 1.0
STALE_CHECK_COUNT = 4
"""How often the channels are confirmed within --stale-after."""


@dataclass(frozen=True, slots=True)
class HookOptions:
    command: HookCommand
    settings: HookSettings
    stale_after_s: float | None
    run_count: int | None
    is_agent_local: bool
    """The agent runs on this machine, so it records nothing while `watch` cannot reach it."""


class HookDriver:
    def __init__(self, connection: AgentConnection, state_file: StateFile, options: HookOptions) -> None:
        state = state_file.state
        self._connection = connection
        self._state_file = state_file
        self._options = options
        self._scheduler = HookScheduler(options.settings, state)
        self._wake = asyncio.Event()
        self._result: Result | None = None
        self._loss: Loss | None = None
        self._confirmed_at = state.confirmed_at or time.time()
        self._is_confirmed = False
        """A coordinator has answered since this process started."""
        self._reply: Instructions | None = None
        """The agent's last one. It shows whether a report is due, but only a newer one gives its channels."""
        self._reply_deadline = inf
        """Until this monotonic time, a report that is due waits for the agent's next reply."""
        self._commands: dict[Hook, tuple[asyncio.Task[int], asyncio.Event]] = {}
        """Each with the event that kills it."""
        self._started_count = 0
        self._has_failure = False
        if state.is_unreported and options.settings.is_confirming:
            connection.unreported_channels = state.assignment

    @property
    def state(self) -> WatchState:
        return self._scheduler.state

    def on_observation(self, result: Result | None, loss: Loss | None, confirmed_at: float | None) -> None:
        """`result` is the latest, and a coordinator confirmed it at or after `confirmed_at`."""
        self._result, self._loss = result, loss
        if confirmed_at is not None and loss is None:
            self._confirmed_at, self._is_confirmed = confirmed_at, True
            timeout_s, saved_at = self._options.stale_after_s, self.state.confirmed_at or 0.0
            if timeout_s and abs(confirmed_at - saved_at) >= timeout_s / STALE_CHECK_COUNT:
                self._scheduler.state = replace(self.state, confirmed_at=confirmed_at)
        self._wake.set()

    async def drive_command(self) -> ExitCode:
        """Return after `run_count` deliveries, with a failure if one of them failed."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FIRST_OBSERVATION_TIMEOUT_S):
                await self._wake.wait()
        loop, scheduler, writer = asyncio.get_running_loop(), self._scheduler, StateWriter(self._state_file)
        with defer_signals(lambda: loop.call_soon_threadsafe(self._wake.set)) as signals:
            try:
                while True:
                    scheduler.is_open = not (signals or self._is_count_reached)
                    if not (scheduler.is_open or scheduler.hooks):
                        break
                    await self._handle_next_event(writer)
            finally:
                await self._connection.close(self._options.settings.watcher, scheduler.reports)
                writer.submit_state(self.state)
                self._has_failure |= not await writer.wait_until_saved()
                writer.close()
        if self._has_failure:
            return ExitCode.FAILURE
        return ExitCode.UNDECIDED if self.state.is_removed else ExitCode.DONE

    @property
    def _is_count_reached(self) -> bool:
        """No further delivery follows a removal, unless the operator is admitted again."""
        if (count := self._options.run_count) is None:
            return False
        is_removed = self._reply is not None and self._reply.removal_reason is not None
        is_stopped = is_removed and self.state.is_removed and not self._scheduler.has_open_stops
        return is_stopped or self._started_count >= count

    async def _handle_next_event(self, writer: StateWriter) -> None:
        """Wait for a reply of the agent, an observation, the end of a command, or a timer."""
        scheduler = self._scheduler
        poll = self._connection.start_poll(scheduler.build_request(self._find_pause_reason() is not None))
        wake = asyncio.create_task(self._wake.wait())
        try:
            commands = (task for task, _ in self._commands.values())
            await asyncio.wait(
                (poll, wake, *commands), timeout=self._get_timeout_s(), return_when="FIRST_COMPLETED"
            )
        finally:
            wake.cancel()
            self._wake.clear()
        now, reply, hooks = time.monotonic(), poll.result() if poll.done() else None, []
        if reply is not None:
            self._reply, scheduler.state = reply, replace(self.state, is_unreported=False)
            hooks = scheduler.receive_reply(reply, self._find_verdict(), now)
        if not hooks and (report := self._take_report(reply, now)) is not None:
            hooks = [report]
        # The cells that lacked a free slot, or that follow the stops, belong to the same delivery.
        has_rest = reply is not None and (reply.queue.has_waiting_run or bool(reply.queue.waiting_stops))
        self._started_count += bool(hooks) and not has_rest
        writer.submit_state(self.state)
        for hook in hooks:
            is_killed = asyncio.Event()
            self._commands[hook] = asyncio.create_task(self._run_hook(hook, writer, is_killed)), is_killed
        self._finish_commands(now)
        writer.submit_state(self.state)

    def _get_timeout_s(self) -> float | None:
        """The wall clock can jump, so a deadline is checked at least every `MAX_TIMER_INTERVAL_S`."""
        now = time.monotonic()
        delays = [self._scheduler.get_retry_time(now) - now, self._reply_deadline - now]
        if self._options.stale_after_s:
            delays += [self._confirmed_at + self._options.stale_after_s - time.time(), MAX_TIMER_INTERVAL_S]
        if self._commands:
            delays.append(HOOK_CHECK_INTERVAL_S)
        return min((delay for delay in delays if 0 < delay < inf), default=None)

    # Verdicts

    def _is_stale(self) -> bool:
        timeout_s = self._options.stale_after_s
        if timeout_s is None:
            return False
        return time.time() >= self._confirmed_at + timeout_s or (
            self.state.is_stale and not self._is_confirmed
        )

    def _find_pause_reason(self) -> str | None:
        """Return why no cell may be retuned now, or None."""
        if self._loss is not None and not self._loss.is_outage:
            return self._loss.reason
        if self._is_stale():
            return f"no coordinator has confirmed the channels for {self._options.stale_after_s:g} s"
        return None

    def _find_verdict(self) -> Verdict:
        """Return the status of the newest result that is known, or why there is none."""
        unenforced, reply = self.state.unenforced, self._reply
        if reply is not None and reply.removal_reason is not None:
            return Verdict("revoked", (), reply.removal_reason)
        if (reason := self._find_pause_reason() or (self._loss and self._loss.reason)) is not None:
            return Verdict("unconfirmed", unenforced, reason, self._is_stale())
        if self._result is None or reply is None or reply.result is None:
            return Verdict("unconfirmed", unenforced, "no epoch could be confirmed")
        if unknown := sorted(name for name, cell in reply.status.cells.items() if cell.state == "unknown"):
            names = output.format_names(unknown)
            reason = f"the agent does not know what these cells transmit, so run `chanmesh confirm`: {names}"
            return Verdict("unconfirmed", unenforced, reason)
        # The feed reports a pending revision only after a delay, so an ordinary save causes no event.
        return Verdict.from_result(max(self._result, reply.result, key=lambda result: result.epoch))

    def _is_verdict_reportable(self, now: float) -> bool:
        """A newcomer has lost nothing, and a mere delay between the feed and the poll is no news."""
        reply, loss, confirmed = self._reply, self._loss, self._result
        if reply is not None and (
            reply.removal_reason is not None or self._scheduler.has_notices(reply, now)
        ):
            return True
        if loss is not None or self._is_stale():
            return bool(self.state.assignment) and not (loss is not None and loss.is_removed)
        local = reply.result if reply else None
        if confirmed is None or confirmed.channels is None or local is None or local.channels is None:
            return False
        return local.epoch >= confirmed.epoch or local.channels == confirmed.channels

    def _take_report(self, reply: Instructions | None, now: float) -> Hook | None:
        """`reply` has just arrived. Without one, a report that is due first asks the agent again."""
        scheduler, verdict = self._scheduler, self._find_verdict()
        if not (self._is_verdict_reportable(now) and scheduler.is_report_due(verdict, self._reply, now)):
            self._reply_deadline = inf
            return None
        if reply is None and self._reply_deadline == inf:
            self._connection.cancel_poll()
            self._reply_deadline = now + REPLY_TIMEOUT_S
        has_loss = self._loss is not None or self._is_stale()
        if reply is None and not (has_loss and now >= self._reply_deadline):
            return None
        self._reply_deadline = inf
        if self._options.is_agent_local and self._connection.is_unreachable and not scheduler.reports:
            reply = reply or self._reply  # It is the last word of an agent that has stopped.
        return scheduler.start_report(verdict, reply, now)

    # Commands

    async def _run_hook(self, hook: Hook, writer: StateWriter, is_killed: asyncio.Event) -> int:
        if all(new is not None for _, new in hook.event.changes.values()):
            await writer.wait_until_saved()  # The file then shows a rollback of the store past this run.
        body = hook.event.build_body(self.state.operator, self._options.settings.is_per_cell)
        timeout_s = self._scheduler.timeouts.get_timeout_s(hook)
        return await run_command(self._options.command, body, timeout_s, is_killed)

    def _finish_commands(self, now: float) -> None:
        for hook in [hook for hook, (task, _) in self._commands.items() if task.done()]:
            if exit_code := self._commands.pop(hook)[0].result():
                cells = output.format_names(list(hook.event.changes))
                subject = f"epoch {hook.event.epoch}{cells and f' and the cells {cells}'}"
                print_warning(f"The command exited with {exit_code} for {subject}.")
                self._has_failure = True
            self._scheduler.finish_hook(hook, not exit_code, now)
            self._wake.set()  # A report may be due.
        for hook in self._scheduler.take_overdue_hooks(now):
            is_timeout = now - hook.started_at >= self._options.settings.timeout_s
            cause = "--exec-timeout" if is_timeout else "it delays the stop of a cell"
            print_warning(f"The command is killed after {now - hook.started_at:.0f} s ({cause}).")
            self._commands[hook][1].set()
