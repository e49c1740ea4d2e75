"""Turns the agent's replies into hooks, and the hooks' outcomes into the next request."""

from collections.abc import Collection
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from chanmesh.backoff import Backoff
from chanmesh.hooks.events import Event, Verdict, build_event, compute_frequencies
from chanmesh.hooks.run_selection import RunSelector
from chanmesh.hooks.state import WatchState
from chanmesh.hooks.timeouts import Hook, HookTimeouts
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.clearance import RunOutcome
from chanmesh.model.instructions import (
    HookQueue,
    HookStatus,
    InstructionRequest,
    Instructions,
    RunningHook,
    RunReport,
)
from chanmesh.model.result import ChannelChanges

MAX_HOOK_COUNT = 16
"""The number of hooks that execute at once with --per-cell."""
REPORT_BACKOFF = Backoff(1.0, 60.0)


@dataclass(frozen=True, slots=True)
class HookSettings:
    watcher: str
    is_confirming: bool
    is_per_cell: bool
    timeout_s: float


def _get_numbering(plan: BandPlan | None) -> tuple[int, int] | None:
    return None if plan is None else (plan.unit_hz, plan.origin_hz)


class HookScheduler:
    """A *report* is an event without a run. For a confirming hook, it has no `changes`."""

    def __init__(self, settings: HookSettings, state: WatchState) -> None:
        self.state = state
        self.hooks: list[Hook] = []
        """Those that execute, in the order of their starts."""
        self.reports: tuple[RunReport, ...] = ()
        """The outcomes that the agent has not acknowledged."""
        self.timeouts = HookTimeouts(settings.timeout_s)
        self.is_open = True
        """False once no further hook may start."""
        self._settings = settings
        self._queue = HookQueue(None if settings.is_confirming and not state.is_latest else ())
        self._has_reply = False
        self._report_failure_count = 0
        self._failed_verdict: Verdict | None = None
        self._report_retry_at = -inf
        self._notices = RunSelector()
        self._notice_times: dict[str, float] = {}
        """`WatchState.notice_times` for the notices that execute."""

    def _count_free_slots(self) -> int:
        """A confirming hook may apply the channels of a report, so no run starts beside one."""
        if self._settings.is_confirming and any(hook.event.run is None for hook in self.hooks):
            return 0
        return (MAX_HOOK_COUNT if self._settings.is_per_cell else 1) - len(self.hooks)

    def _collect_busy_cells(self) -> set[str]:
        return {cell for hook in self.hooks for cell in hook.event.changes}

    def build_request(self, is_paused: bool) -> InstructionRequest:
        """Only the reply to the last request may be passed to `receive_reply`."""
        settings, state = self._settings, self.state
        request = InstructionRequest(
            settings.watcher,
            settings.is_confirming,
            is_paused,
            last_sequence=state.sequence,
            takes_stops=is_paused,
            is_notifier=not settings.is_confirming,
        )
        if not settings.is_confirming:
            return request
        running = tuple(
            RunningHook(run.sequence, {cell: new for cell, (_, new) in hook.event.changes.items()})
            for hook in self.hooks
            if (run := hook.event.run) is not None
        )
        hooks = HookStatus(
            self._count_free_slots() if self.is_open else 0,
            settings.is_per_cell,
            running,
            self.reports,
            self._queue.untold_cells,
            state.assignment,
            state.unstored_stops,
            state.last_unstored_sequence,
        )
        return replace(request, hooks=hooks)

    # Runs

    def receive_reply(self, reply: Instructions, verdict: Verdict, now: float) -> list[Hook]:
        """Return the hooks to start for `reply.run`."""
        self._queue = reply.queue
        self.reports = tuple(each for each in self.reports if each.is_stored and not reply.is_stored)
        self._record_reply(reply)
        if (run := reply.run) is None:
            return []
        if not run.is_stored:
            stops = self.state.unstored_stops | dict.fromkeys(run.changes, False)
            self.state = replace(self.state, unstored_stops=stops, last_unstored_sequence=run.sequence)
        if not self._settings.is_per_cell:
            event = build_event(verdict, reply, run.changes, reply.kept_channels, self.state.epoch)
            return [self._add_hook(event, len(run.groups), now)]
        parts = ({cell: run.changes[cell] for cell in group} for group in run.groups)
        return [
            self._add_hook(build_event(verdict, reply, each, {}, self.state.epoch), 1, now) for each in parts
        ]

    def _record_reply(self, reply: Instructions) -> None:
        state, cells, recorded = self.state, reply.status.cells, set(reply.queue.recorded_cells)
        notices = {cell: change for cell, change in state.notices.items() if cell in cells}
        if not (self._has_reply or state.is_latest):  # A first start announces no finished retuning.
            changes = (each for group in reply.notices for each in group.items())
            notices = {cell: each for cell, each in changes if cells[cell].state == "on_air"}
        if state.frequencies_hz is not None and reply.band_plan is not None:
            is_told = state.frequencies_hz == compute_frequencies(state.assignment, reply.band_plan)
            numbering = _get_numbering(reply.band_plan) if is_told else None
            state = replace(state, numbering=numbering, frequencies_hz=None)
        self._has_reply = True
        self.state = replace(
            state,
            sequence=max(state.sequence, reply.status.sequence if reply.is_stored else 0),
            assignment={cell: each for cell, each in state.assignment.items() if cell not in recorded},
            unstored_stops={
                cell: each for cell, each in state.unstored_stops.items() if cell not in recorded
            },
            notices=notices,
            notice_times={cell: time for cell, time in state.notice_times.items() if cell in cells},
        )
        unsettled = {name for name, cell in cells.items() if cell.state != "on_air"}
        self.timeouts.retain_cells(unsettled | self.state.unstored_stops.keys())

    def _add_hook(self, event: Event, group_count: int, now: float) -> Hook:
        assert self._count_free_slots() > 0 and self._collect_busy_cells().isdisjoint(event.changes)
        assert event.run is not None or not (self._settings.is_confirming and event.changes)
        self.hooks.append(hook := Hook(event, group_count, now))
        return hook

    # Reports

    @property
    def has_open_stops(self) -> bool:
        return bool(self._queue.waiting_stops) or not all(self.state.unstored_stops.values())

    def _select_notices(self, reply: Instructions | None, now: float) -> ChannelChanges:
        """Notices share a hook, and wait for a retry, as the groups of a run do."""
        if reply is None or not (reply.notices and self._count_free_slots()):
            return {}
        state, busy, cells = self.state, self._collect_busy_cells(), reply.status.cells

        def is_announced(cell: str, change: tuple[int | None, int | None]) -> bool:
            times = {state.notice_times.get(cell), cells[cell].since} - {None}
            return state.notices.get(cell) == change and len(times) < 2

        due = [
            {cell: change for cell, change in group.items() if not is_announced(cell, change)}
            for group in reply.notices
            if busy.isdisjoint(group)
        ]
        changes = {cell: change for group in due for cell, change in group.items()}
        channels = {cell: new for cell, (_, new) in changes.items()}
        groups = [
            tuple(each) for each in due if not all(self._notices.is_delayed(cell, now) for cell in each)
        ]
        selected, _ = self._notices.select_groups(groups, channels, HookStatus(1, self._settings.is_per_cell))
        return {cell: changes[cell] for group in selected for cell in group}

    def has_notices(self, reply: Instructions | None, now: float) -> bool:
        return bool(self._select_notices(reply, now))

    def get_retry_time(self, now: float) -> float:
        """Return when a failed report or notice is next due."""
        return min(
            self._notices.get_retry_time(now), self._report_retry_at if self._report_retry_at > now else inf
        )

    def is_report_due(self, verdict: Verdict, reply: Instructions | None, now: float) -> bool:
        """After a failure, the same verdict waits for its retry."""
        state = self.state
        if not (self.is_open and self._count_free_slots()):
            return False
        if self.has_notices(reply, now):
            return True
        if verdict._replace(epoch=0) == self._failed_verdict and now < self._report_retry_at:
            return False
        if any(hook.event.run is None or hook.event.verdict == verdict for hook in self.hooks):
            return False
        if verdict.status == "revoked":
            return not (state.is_removed or self.has_open_stops)
        if verdict.reason is None and self._queue.untold_cells != ():
            return False
        numbering = _get_numbering(reply.band_plan) if reply and verdict.reason is None else None
        delivered = (state.is_enforced, state.unenforced, state.reason, state.is_stale)
        return (
            delivered != (verdict.status == "solved", verdict.unenforced, verdict.reason, verdict.is_stale)
            or numbering not in (None, state.numbering)
            or state.is_report_due
            or not (state.is_latest or self._queue.untold_cells != ())
        )

    def start_report(self, verdict: Verdict, reply: Instructions | None, now: float) -> Hook:
        """`reply` must have the agent's present state. Without one, the event names no channel."""
        changes = self._select_notices(reply, now)
        self.state = replace(self.state, is_report_due=self.state.is_report_due or not changes)
        if reply is None:
            return self._add_hook(Event(verdict, self.state.epoch, {}, {}, {}, None, None), 0, now)
        busy, cells = self._collect_busy_cells(), reply.status.cells
        for cell in changes:
            self._notice_times.pop(cell, None)
        self._notice_times |= {cell: since for cell in changes if (since := cells[cell].since) is not None}
        kept = {cell: channel for cell, channel in reply.kept_channels.items() if cell not in busy}
        if self._settings.is_per_cell and changes:
            kept = {}
        else:
            notices = (each for group in reply.notices for each in group.items())
            kept |= {cell: new for cell, (_, new) in notices if new is not None}
        event = build_event(verdict, replace(reply, run=None), changes, kept, self.state.epoch)
        return self._add_hook(event, 0, now)

    # The end of a hook

    def take_overdue_hooks(self, now: float) -> Collection[Hook]:
        """Return the hooks to kill. Each is then passed to `finish_hook`, once its processes have ended."""
        is_full = self.is_open and not self._count_free_slots()
        hooks = self.timeouts.select_overdue_hooks(
            self.hooks, self._queue, is_full, self.state.longest_hook_s, now
        )
        for hook in hooks:
            hook.is_killed = True
        return hooks

    def finish_hook(self, hook: Hook, is_done: bool, now: float) -> None:
        self.hooks.remove(hook)
        event, run = hook.event, hook.event.run
        if run is not None:
            failure: RunOutcome = "split" if hook.group_count > 1 and self.is_open else "failed"
            report = RunReport(
                run.sequence, "done" if is_done else failure, tuple(event.changes), run.is_stored
            )
            self.reports += (report,)
        elif event.changes:
            for cell, (_, channel) in event.changes.items():
                self._notices.record_outcome(cell, channel, "done" if is_done else "failed", now)
        elif is_done:
            self._report_failure_count, self._failed_verdict = 0, None
        else:
            self._report_failure_count += 1
            self._failed_verdict = event.verdict._replace(epoch=0)
            self._report_retry_at = now + REPORT_BACKOFF.get_delay_s(self._report_failure_count)
        if is_done:
            self.timeouts.record_success(hook)
            self._record_success(event, now - hook.started_at)
        elif self._settings.is_confirming:
            self.state = replace(self.state, assignment=event.channels | self.state.assignment)

    def _record_success(self, event: Event, duration_s: float) -> None:
        state, verdict, numbering = self.state, event.verdict, _get_numbering(event.plan)
        is_partial = self._settings.is_per_cell and bool(event.changes)
        if numbering is None:
            numbering = state.numbering
        elif is_partial and state.is_latest and numbering != state.numbering:
            numbering = None  # The other cells have the frequencies of another plan.
        told = state.assignment | event.transmit
        stopped = event.changes if event.run is not None and not event.run.is_stored else ()
        self.state = replace(
            state,
            epoch=event.epoch,
            assignment={cell: channel for cell, channel in told.items() if channel is not None},
            is_enforced=verdict.status == "solved",
            unenforced=verdict.unenforced,
            is_latest=state.is_latest or self._queue.untold_cells == (),
            is_removed=verdict.status == "revoked",
            reason=verdict.reason,
            is_stale=verdict.is_stale,
            numbering=numbering,
            is_report_due=state.is_report_due and is_partial and event.run is not None,
            unstored_stops=state.unstored_stops | dict.fromkeys(stopped, True),
            notices=state.notices if self._settings.is_confirming else {**state.notices, **event.changes},
            notice_times={
                cell: time for cell, time in state.notice_times.items() if cell not in event.changes
            }
            | {cell: self._notice_times[cell] for cell in self._notice_times.keys() & event.changes.keys()},
            longest_hook_s=max(state.longest_hook_s, round(duration_s)),
        )
