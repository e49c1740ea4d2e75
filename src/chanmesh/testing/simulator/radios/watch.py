"""`watch --exec --confirm` without its I/O: the production decisions at both ends of a poll."""

from typing import NamedTuple

from msgspec.structs import replace

from chanmesh.clearance.watcher_polls import PollResponder, Standing
from chanmesh.hooks.events import Verdict
from chanmesh.hooks.scheduler import HookScheduler, HookSettings
from chanmesh.hooks.state import WatchState
from chanmesh.hooks.timeouts import Hook
from chanmesh.model.clearance import RunOutcome
from chanmesh.model.instructions import InstructionRequest, Instructions, RadioStatus
from chanmesh.testing.simulator.agent_driver import AgentDriver

HOOK_TIMEOUT_S = 60.0


class Poll(NamedTuple):
    request: InstructionRequest
    reply: Instructions
    confirmed: dict[str, int | None]
    """The channels of the successful hooks that `request` reports."""
    needs_sync: bool


class SimulatedWatch:
    def __init__(self, operator: str) -> None:
        self.scheduler = HookScheduler(HookSettings("", True, False, 0.0), WatchState(operator, 0, {}))
        self._responder = PollResponder()
        self._is_per_cell = self._is_running = False
        self._confirmed: dict[str, int | None] = {}

    def stop(self) -> None:
        """The hooks go on, and nobody hears their outcomes."""
        self._is_running, self.scheduler.reports, self._confirmed = False, (), {}

    def restart_if_due(self, is_per_cell: bool, has_state_file: bool) -> None:
        """As with the lock file, a new `watch` waits for the hooks of the last one."""
        is_replaced = is_per_cell != self._is_per_cell and not self.scheduler.reports
        if (is_replaced or not self._is_running) and not self.scheduler.hooks:
            state = self.scheduler.state
            settings = HookSettings(state.operator, True, is_per_cell, HOOK_TIMEOUT_S)
            self.scheduler = HookScheduler(
                settings, state if has_state_file else replace(state, is_latest=False)
            )
            self._is_per_cell, self._is_running = is_per_cell, True

    def send_poll(self, driver: AgentDriver, now: float) -> Poll | None:
        if not self._is_running:
            return None
        request = self.scheduler.build_request(False)
        clearance, responder, hooks = driver.clearance, self._responder, request.hooks
        assert hooks is not None
        standing = Standing(is_doubtful=driver.agent.is_marked)
        responder.record_reports(clearance, hooks, now)
        run, is_stored = None, False
        if driver.epoch_on_full_disk is not None:
            run, queue = responder.dispatch_stops(clearance, request, standing, now, is_writable=False)
        if run is None:
            (run, queue), is_stored = responder.dispatch_run(clearance, request, standing, now), True
        status = clearance.get_status()
        reply = Instructions(
            RadioStatus(status.mode, status.epoch, status.sequence, status.cells, "UTC"),
            "",
            run,
            is_stored=is_stored,
            kept_channels=responder.select_kept_channels(clearance, status, request, standing),
            queue=queue,
        )
        needs_sync = is_stored and bool(run or hooks.reports or queue.recorded_cells)
        return Poll(request, reply, dict(self._confirmed), needs_sync)

    def receive_reply(self, poll: Poll, now: float) -> list[Hook]:
        """Return the hooks to start. The end of a hook cancels an open poll, whose reply is then lost."""
        scheduler, verdict = self.scheduler, _create_verdict(poll.reply)
        if not self._is_running or scheduler.build_request(False) != poll.request:
            return []
        if poll.reply.is_stored:
            self._confirmed = {}
        hooks = scheduler.receive_reply(poll.reply, verdict, now)
        if not hooks and scheduler.is_report_due(verdict, poll.reply, now):
            return [scheduler.start_report(verdict, poll.reply, now)]
        return hooks

    def finish_hook(self, hook: Hook, outcome: RunOutcome | None, now: float) -> None:
        """An `outcome` of None kills `watch`."""
        if outcome is None or not self._is_running:
            self.scheduler.hooks.remove(hook)
            self.stop()
            return
        self.scheduler.finish_hook(hook, outcome == "done", now)
        if outcome == "done" and hook.event.run is not None and hook.event.run.is_stored:
            self._confirmed |= {cell: channel for cell, (_, channel) in hook.event.changes.items()}


def _create_verdict(reply: Instructions) -> Verdict:
    """The enforcement changes with each epoch, so that events without a run are frequent."""
    return Verdict("incomplete", (str(reply.status.epoch),))
