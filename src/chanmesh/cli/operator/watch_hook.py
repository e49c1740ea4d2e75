"""Drives the command of `watch --exec`: gives it cleared channels, and tells the agent each outcome.

One loop owns all state. It polls the agent for runs, also while the command executes, which keeps the lease.
`on_observation` adds what only a coordinator can confirm: the result, or why there is none.
"""

import asyncio
import contextlib
import time
from collections import Counter, deque
from dataclasses import dataclass
from functools import partial
from math import inf

from msgspec.structs import replace

from chanmesh.backoff import Backoff
from chanmesh.cli.operator import output, watch_events
from chanmesh.cli.operator.watch_connection import AgentConnection
from chanmesh.cli.operator.watch_events import Delivery, Verdict
from chanmesh.cli.operator.watch_feed import Loss
from chanmesh.cli.operator.watch_process import defer_signals, run_command
from chanmesh.cli.operator.watch_state import StateFile, WatchState
from chanmesh.errors import ExitCode
from chanmesh.model.clearance import Run, RunOutcome
from chanmesh.model.instructions import Confirmation, Instructions
from chanmesh.model.result import Result

MAX_COMMAND_COUNT = 16
"""The number of commands that execute at once with --per-cell."""
FIRST_OBSERVATION_TIMEOUT_S = 3.0
"""How long the first run waits for a coordinator, so that its event has a confirmed status."""
FIRST_REPLY_TIMEOUT_S = 5.0
"""The state file may have channels that were released since, which only the agent knows."""
REPORT_BACKOFF = Backoff(1.0, 60.0)
MAX_TIMER_INTERVAL_S = 1.0
STALE_CHECK_COUNT = 4
"""How often the channels are confirmed within --stale-after."""


@dataclass(frozen=True, slots=True)
class HookOptions:
    command: str
    is_confirming: bool
    is_per_cell: bool
    stale_after_s: float | None
    run_count: int | None
    lock_descriptor: int | None
    command_timeout_s: float


class HookDriver:
    def __init__(self, connection: AgentConnection, state_file: StateFile, options: HookOptions) -> None:
        self._connection = connection
        self._state_file = state_file
        self._options = options
        self._wake = asyncio.Event()
        self._result: Result | None = None
        self._loss: Loss | None = None
        self._confirmed_at = state_file.state.confirmed_at or time.time()
        self._is_confirmed = False
        """A coordinator has answered since this process started."""
        self._instructions: Instructions | None = None
        """The agent's last reply. None if it predates the end of a command."""
        self._first_reply_deadline = inf
        """Until this monotonic time, an `unconfirmed` report waits for the agent's first reply."""
        self._is_stop_confirmed = False
        """The agent's next reply follows the confirmation of `WatchState.stopped_cells`."""
        self._has_reported = False
        """The agent's next reply follows the confirmation for `WatchState.is_unreported`."""
        self._queue: deque[Delivery] = deque()
        self._commands: dict[asyncio.Task[int], Delivery] = {}
        self._timeout_counts: Counter[str] = Counter()
        """How often each cell's command has reached its timeout. The key "" is for events without a cell."""
        self._report_failure_count = 0
        self._failed_report: tuple[Delivery, float] | None = None
        """The report that failed last, and the monotonic time of its retry."""
        self._started_count = 0
        self._has_failure = False

    @property
    def _state(self) -> WatchState:
        return self._state_file.state

    def on_observation(self, result: Result | None, loss: Loss | None, confirmed_at: float | None) -> None:
        """`result` is the latest, and a coordinator confirmed it at or after `confirmed_at`."""
        self._result, self._loss = result, loss
        if confirmed_at is not None and loss is None:
            self._confirmed_at, self._is_confirmed = confirmed_at, True
            timeout_s, saved_at = self._options.stale_after_s, self._state.confirmed_at or 0.0
            if timeout_s and abs(confirmed_at - saved_at) >= timeout_s / STALE_CHECK_COUNT:
                self._state_file.save_state(replace(self._state, confirmed_at=confirmed_at))
        self._wake.set()

    async def drive_command(self) -> ExitCode:
        """Return after `run_count` deliveries, with a failure if one of them failed."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FIRST_OBSERVATION_TIMEOUT_S):
                await self._wake.wait()
        self._first_reply_deadline = time.monotonic() + FIRST_REPLY_TIMEOUT_S
        loop = asyncio.get_running_loop()
        with defer_signals(lambda: loop.call_soon_threadsafe(self._wake.set)) as signals:
            try:
                while (self._queue or not self._is_count_reached) and not signals:
                    self._queue_report()
                    if self._queue:
                        await self._execute_queue(signals)
                    else:
                        await self._wait_for_event(may_get_run=True)
            finally:
                await self._connection.close()
        if self._has_failure:
            return ExitCode.FAILURE
        return ExitCode.UNDECIDED if self._state.is_removed else ExitCode.DONE

    @property
    def _is_count_reached(self) -> bool:
        """No further delivery follows a removal, unless the operator is admitted again."""
        is_removed = self._state.is_removed and self._loss is not None and self._loss.is_removed
        return (count := self._options.run_count) is not None and (is_removed or self._started_count >= count)

    async def _execute_queue(self, signals: list[int]) -> None:
        """Return once no command is left, and the agent has had time to take the outcomes."""
        max_count = MAX_COMMAND_COUNT if self._options.is_per_cell else 1
        while self._commands or (self._queue and not signals):
            while self._queue and len(self._commands) < max_count and not signals:
                self._start_command(self._queue.popleft())
            is_open = self._options.is_per_cell and not (signals or self._is_count_reached)
            has_report = any(each.run is None for each in self._list_deliveries())
            await self._wait_for_event(may_get_run=is_open and not has_report)
            if self._find_removal_reason() is not None:
                self._queue.clear()
            if is_open and not has_report:
                self._queue_report()
        await self._connection.flush_confirmations()

    def _list_deliveries(self) -> list[Delivery]:
        return [*self._commands.values(), *self._queue]

    # Events

    async def _wait_for_event(self, may_get_run: bool) -> None:
        """Wait for a reply of the agent, an observation, the end of a command, or a timer."""
        self._confirm_stopped_cells()
        is_paused = not may_get_run or self._find_pause_reason() is not None or self._state.is_unreported
        running = {each.run.sequence for each in self._list_deliveries() if each.run is not None}
        takes_stops = is_paused and may_get_run and self._find_removal_reason() is None
        poll = self._connection.start_poll(is_paused, takes_stops, running, self._state.sequence)
        wake = asyncio.create_task(self._wake.wait())
        try:
            await asyncio.wait(
                (poll, wake, *self._commands), timeout=self._get_timeout_s(), return_when="FIRST_COMPLETED"
            )
        finally:
            wake.cancel()
            self._wake.clear()
        if poll.done():
            self._receive_instructions(poll.result())
        for task in [task for task in self._commands if task.done()]:
            self._finish_command(self._commands.pop(task), task.result())

    def _get_timeout_s(self) -> float | None:
        """The wall clock can jump, so a deadline is checked at least every `MAX_TIMER_INTERVAL_S`."""
        delays = [self._failed_report[1] - time.monotonic()] if self._failed_report else []
        if self._first_reply_deadline > time.monotonic():
            delays.append(self._first_reply_deadline - time.monotonic())
        if self._options.stale_after_s:
            delays.append(self._confirmed_at + self._options.stale_after_s - time.time())
        return min((MAX_TIMER_INTERVAL_S, *(delay for delay in delays if delay > 0))) if delays else None

    def _receive_instructions(self, instructions: Instructions) -> None:
        self._instructions, run = instructions, instructions.run
        self._first_reply_deadline = -inf
        if self._is_stop_confirmed:
            self._is_stop_confirmed = False
            self._state_file.save_state(replace(self._state, stopped_cells=()))
        if self._state.is_unreported:
            self._report_delivered_channels(instructions)
        if run is not None:
            self._queue_run(run, instructions)

    def _report_delivered_channels(self, instructions: Instructions) -> None:
        """Tell an agent that has issued no run where the radios are, so that those that lag get cleared."""
        state, status = self._state, instructions.status
        channels: dict[str, int | None] = {
            name: channel
            for name, channel in state.assignment.items()
            if (cell := status.cells.get(name)) and cell.state != "unknown" and cell.claims != (channel,)
            if state.attempted.get(name, channel) in (channel, cell.target)
        }
        if channels and self._options.is_confirming and not (status.sequence or self._has_reported):
            self._connection.add_confirmation(Confirmation(channels=channels))
            self._instructions, self._has_reported = None, True
        else:
            self._state_file.save_state(replace(state, is_unreported=False))

    def _confirm_stopped_cells(self) -> None:
        """After a readmission, tell the agent that the cells are off, so that each one is cleared again."""
        instructions, stopped_cells = self._instructions, self._state.stopped_cells
        if stopped_cells and instructions and self._loss is None and self._has_confirmed_cells(instructions):
            names = [name for name in stopped_cells if name in instructions.status.cells]
            self._connection.add_confirmation(Confirmation(channels=dict.fromkeys(names)))
            self._instructions, self._is_stop_confirmed = None, True

    # Deliveries

    def _is_stale(self) -> bool:
        timeout_s = self._options.stale_after_s
        if timeout_s is None:
            return False
        return time.time() >= self._confirmed_at + timeout_s or (
            self._state.is_stale and not self._is_confirmed
        )

    def _find_removal_reason(self) -> str | None:
        if self._state.undelivered_removal is not None:
            return self._state.undelivered_removal
        return self._loss.reason if self._loss is not None and self._loss.is_removed else None

    def _find_pause_reason(self) -> str | None:
        """Return why no cell may be retuned now, or None."""
        if (reason := self._find_removal_reason()) is not None:
            return reason
        if self._loss is not None and not self._loss.is_outage:
            return self._loss.reason
        if self._is_stale():
            return f"no coordinator has confirmed the channels for {self._options.stale_after_s:g} s"
        return "the agent does not know yet that the cells are off" if self._state.stopped_cells else None

    def _find_verdict(self) -> Verdict:
        """Return the status of the newest result that is known, or `unconfirmed` with the reason."""
        unenforced, instructions = self._state.unenforced, self._instructions
        if (reason := self._find_pause_reason() or (self._loss and self._loss.reason)) is not None:
            return Verdict("unconfirmed", unenforced, reason, self._is_stale())
        if self._result is None or instructions is None or instructions.result is None:
            return Verdict("unconfirmed", unenforced, "no epoch could be confirmed")
        if unknown := sorted(
            name for name, cell in instructions.status.cells.items() if cell.state == "unknown"
        ):
            names = output.format_names(unknown)
            reason = f"the agent does not know what these cells transmit, so run `chanmesh confirm`: {names}"
            return Verdict("unconfirmed", unenforced, reason)
        # The feed reports a pending revision only after a delay, so an ordinary save causes no event.
        return Verdict.from_result(max(self._result, instructions.result, key=lambda result: result.epoch))

    def _queue_run(self, run: Run, instructions: Instructions) -> None:
        self._state_file.save_state(replace(self._state, sequence=max(self._state.sequence, run.sequence)))
        verdict = self._find_verdict()
        if self._options.is_per_cell:
            self._queue.extend(
                watch_events.build_group_retuning(self._state, verdict, run, cells, instructions.band_plan)
                for cells in run.groups
            )
        else:
            self._queue.append(
                watch_events.build_retuning(
                    self._state, verdict, run, instructions, self._options.is_confirming
                )
            )
        self._started_count += 1

    def _queue_report(self) -> None:
        """Queue the report that is due, if any. After a failure, the same verdict waits for its retry."""
        if (report := self._find_due_report()) is None:
            return
        if self._failed_report is not None:
            failed, retry_at = self._failed_report
            if (
                report.verdict._replace(epoch=0) == failed.verdict._replace(epoch=0)
                and time.monotonic() < retry_at
            ):
                return
        self._queue.append(report)
        self._started_count += 1

    def _find_due_report(self) -> Delivery | None:
        state, instructions, deliveries = self._state, self._instructions, self._list_deliveries()
        busy_cells = {name for each in deliveries for name in each.changes}
        if (reason := self._find_removal_reason()) is not None:
            is_delivered = state.is_removed and state.undelivered_removal is None
            return (
                None
                if is_delivered or deliveries
                else watch_events.build_removal(state, reason, instructions)
            )
        if deliveries and not self._options.is_per_cell:
            return None
        verdict = self._find_verdict()
        if self._loss is not None or self._is_stale():
            if not state.assignment or time.monotonic() < self._first_reply_deadline:
                return None
            report = watch_events.build_unconfirmed_report(state, verdict, instructions, busy_cells)
        elif instructions is None or state.stopped_cells or not self._has_confirmed_cells(instructions):
            return None
        else:
            report = watch_events.build_report(
                state, verdict, instructions, self._options.is_confirming, busy_cells
            )
        if deliveries and not (report.assignment or report.changes):
            return None
        is_due = report.changes or state.is_outdated_by(report.apply_to_state(state))
        return report if is_due else None

    def _has_confirmed_cells(self, instructions: Instructions) -> bool:
        """Return whether `instructions` is up to date, and lacks no delivered cell but removed ones."""
        confirmed, local = self._result, instructions.result
        if confirmed is None or confirmed.channels is None or local is None or local.channels is None:
            return False
        if instructions.status.sequence < self._state.sequence:
            return False
        if local.epoch < confirmed.epoch and local.channels != confirmed.channels:
            return False
        missing = self._state.assignment.keys() - instructions.status.cells.keys()
        return missing.isdisjoint(confirmed.channels) and missing.isdisjoint(local.channels)

    # Commands

    def _start_command(self, delivery: Delivery) -> None:
        state = self._state
        moves = {name: channel for name, (_, channel) in delivery.changes.items() if channel is not None}
        attempted = {name: channel for name, channel in moves.items() if name not in delivery.cells}
        started = replace(
            state,
            attempted=state.attempted | attempted,
            is_latest=state.is_latest and delivery.run is not None,
            is_removed=False,
            undelivered_removal=delivery.verdict.reason if delivery.verdict.status == "revoked" else None,
        )
        if started != state:
            self._state_file.save_state(started)
        options = self._options
        event = delivery.build_event(state, options.is_per_cell)
        task = asyncio.create_task(
            run_command(options.command, event, options.lock_descriptor, partial(self._is_overdue, delivery))
        )
        self._commands[task] = delivery

    def _is_overdue(self, delivery: Delivery, duration_s: float) -> bool:
        """Each timeout doubles the next one of its cells. A longer one holds only while it delays no cell."""
        names, timeout_s = list(delivery.changes) or [""], self._options.command_timeout_s
        if duration_s >= timeout_s * 2 ** max(self._timeout_counts[name] for name in names):
            self._timeout_counts.update(names)
            return True
        if duration_s < timeout_s or self._options.is_per_cell or self._instructions is None:
            return False
        busy_cells = {name for each in self._list_deliveries() for name in each.changes}
        return any(
            cell.state == "retune_due"
            and not (cell.may_transmit or name in busy_cells or self._timeout_counts[name])
            for name, cell in self._instructions.status.cells.items()
        )

    def _finish_command(self, delivery: Delivery, exit_code: int) -> None:
        if exit_code:
            cells = output.format_names(list(delivery.changes))
            subject = f"epoch {delivery.epoch}{cells and f' and the cells {cells}'}"
            output.print_line(f"The command exited with {exit_code} for {subject}.", is_error=True)
        if delivery.run is None:
            self._finish_report(delivery, is_done=not exit_code)
        else:
            self._finish_retuning(delivery, delivery.run, is_done=not exit_code)

    def _finish_report(self, report: Delivery, is_done: bool) -> None:
        if not is_done:
            self._has_failure = True
            self._report_failure_count += 1
            delay_s = REPORT_BACKOFF.get_delay_s(self._report_failure_count)
            self._failed_report = report, time.monotonic() + delay_s
            return
        self._report_failure_count, self._failed_report = 0, None
        state = report.apply_to_state(self._state)
        if state.is_removed and self._options.is_confirming:
            state = replace(state, stopped_cells=tuple(sorted({*state.stopped_cells, *report.changes})))
        self._state_file.save_state(state)

    def _finish_retuning(self, delivery: Delivery, run: Run, is_done: bool) -> None:
        is_divisible = len(run.groups) > 1 or len(delivery.changes) > len(run.changes)
        if not (is_done or delivery.is_group) and is_divisible and self._options.is_confirming:
            # Each group is repeated alone, so that one broken radio keeps no other cell unconfirmed.
            self._queue.extend(
                delivery._replace(
                    changes={name: run.changes[name] for name in cells}, cells=cells, is_group=True
                )
                for cells in run.groups
            )
            return
        success: RunOutcome = "done" if self._options.is_confirming else "delivered"
        outcome: RunOutcome = success if is_done else "failed"
        self._connection.add_confirmation(
            Confirmation(sequence=run.sequence, outcome=outcome, cells=delivery.cells)
        )
        self._instructions = None
        self._has_failure |= not is_done
        if is_done and (self._options.is_per_cell or not delivery.is_group):
            self._state_file.save_state(delivery.apply_to_state(self._state))
        elif is_done:
            self._state_file.save_state(delivery.apply_to_cells(self._state, delivery.cells))
