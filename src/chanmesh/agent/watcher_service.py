"""Serves the requests for instructions: holds the leases, and replies once the store has a reply's runs."""

import asyncio
import contextlib
import hashlib
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from chanmesh.agent.clearance_reads import check_links, read_cells
from chanmesh.agent.runner import AgentRunner
from chanmesh.agent.store import StorageError
from chanmesh.agent.watchers import Lease, WatcherLeases
from chanmesh.clearance import Clearance
from chanmesh.clearance.watcher_polls import PollResponder, Standing
from chanmesh.errors import InputError, UndecidedError
from chanmesh.hooks.run_selection import Dispatch
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.clearance import ClearanceStatus
from chanmesh.model.connectivity import Connectivity
from chanmesh.model.glossary import MARKED_REASON
from chanmesh.model.instructions import (
    MAX_WITNESSED_SEQUENCE,
    HookQueue,
    HookStatus,
    InstructionRequest,
    Instructions,
    RadioStatus,
)
from chanmesh.model.result import Result
from chanmesh.net.removal_marker import has_removal_marker

RECHECK_INTERVAL_S = 1.0
"""A new band plan and an expired lease wake no poll, so a poll looks for them at this interval."""
STORE_TIMEOUT_S = 2.0
"""After this, the disk counts as hung, and a watcher gets its stops without it."""
OUT_OF_FORCE_REASON = "the operator was revoked or has left, and no later revision is in force"
_MAX_UNSTORED_RUN_COUNT = 10**6
_NO_DISPATCH = Dispatch(None, HookQueue())


def _compute_digest(value: object) -> str:
    return hashlib.blake2b(msgspec.json.encode(value), digest_size=12).hexdigest()


def _compute_version(status: ClearanceStatus, *others: object) -> str:
    cells = [
        (name, cell.state, cell.target, cell.on_air, cell.claims, cell.may_transmit, cell.must_stop)
        for name, cell in sorted(status.cells.items())
    ]
    return _compute_digest((status.sequence, cells, status.withdrawals, others))


class WatcherService:
    def __init__(
        self,
        runner: AgentRunner,
        get_band_plan: Callable[[], BandPlan | None],
        get_connectivity: Callable[[], Connectivity],
        directory: Path,
        extend_status: Callable[[ClearanceStatus], RadioStatus],
    ) -> None:
        self.leases = WatcherLeases()
        self._runner = runner
        self._get_band_plan = get_band_plan
        self._get_connectivity = get_connectivity
        self._directory = directory
        self._extend_status = extend_status
        self._responder = PollResponder()

    def find_refusal(self) -> str | None:
        """Return why the store's channels may not be in force, or None."""
        core, connectivity = self._runner.get_core(), self._get_connectivity()
        if connectivity.is_key_revoked:
            return f"the coordinator refuses this agent: {connectivity.reason}"
        if not core.is_ready and has_removal_marker(self._directory):
            return "the operator has left or was revoked, and no coordinator has confirmed a later revision"
        return MARKED_REASON if core.is_marked else None

    def _find_standing(self, request: InstructionRequest) -> Standing:
        """A newcomer is out of force too, but none of its cells was ever protected."""
        core, refusal = self._runner.get_core(), self.find_refusal()
        if self._get_connectivity().is_removed:
            return Standing(refusal, core.document.cells)
        was_in_force = core.view.is_removed or (request.hooks is not None and request.hooks.told_channels)
        if was_in_force and core.is_out_of_force:
            return Standing(OUT_OF_FORCE_REASON, core.document.cells)
        return Standing(is_doubtful=refusal is not None)

    async def instruct_person(self, deadline: float) -> Instructions:
        """Issue what is clear, unless a watcher gets the runs. A cycle needs a wait to be detected."""
        await read_cells(self._runner)
        run = None
        while self.leases.find_recipient() is None and self.find_refusal() is None:
            clearance = self._runner.get_clearance()
            with self._runner.guard_change():
                run = self._responder.clear_for_person(clearance, self.leases.is_hook_absent, is_paused=False)
            is_waiting = any(cell.state == "waiting" for cell in clearance.get_status().cells.values())
            is_waiting = is_waiting or (run is None and clearance.is_checking_links())
            if run is not None or not (is_waiting and await self._wait_for_change(deadline)):
                break
        reply = self._build_reply(InstructionRequest(), Standing(), Dispatch(run, HookQueue()))
        await self._runner.wait_until_stored()
        return reply

    async def instruct_watcher(self, request: InstructionRequest, deadline: float) -> Instructions:
        """Return once a run is issued, the version is not `request.version`, or `deadline` has passed."""
        with self.leases.hold_lease(request) as lease:
            if request.version is None:  # The first reply waits for the neighbours' reports.
                with contextlib.suppress(UndecidedError):
                    await read_cells(self._runner)
            self._check_sequences(request)
            reply = await self._wait_for_reply(request, lease, deadline)
            if request.hooks is None and not request.is_notifier:
                await self._runner.wait_until_stored()
                return reply
            return await self._wait_for_store(request) or reply

    async def _wait_for_store(self, request: InstructionRequest) -> Instructions | None:
        """Return None once the store is on disk, or else a reply that needs no disk.

        A slow disk replaces the reply only for a stop, because each replaced run costs another sync.
        """
        while True:
            try:
                async with asyncio.timeout(STORE_TIMEOUT_S):
                    await self._runner.wait_until_stored()
                return None
            except TimeoutError:
                reply = self._build_unstored_reply(request)
                is_news = reply.version != request.version and (reply.notices or reply.removal_reason)
                if reply.run is not None or reply.queue.waiting_stops or is_news:
                    return reply
            except StorageError:
                await asyncio.sleep(RECHECK_INTERVAL_S)  # The watcher polls again at once.
                return self._build_unstored_reply(request)

    def _check_sequences(self, request: InstructionRequest) -> None:
        hooks = request.hooks
        sequence = max(request.last_sequence, hooks.last_unstored_sequence if hooks else 0)
        if sequence <= MAX_WITNESSED_SEQUENCE:
            return
        if sequence > self._runner.get_clearance().get_status().sequence + _MAX_UNSTORED_RUN_COUNT:
            raise InputError(f"last_sequence is {sequence}; expected at most {MAX_WITNESSED_SEQUENCE}")

    async def _wait_for_reply(
        self, request: InstructionRequest, lease: Lease, deadline: float
    ) -> Instructions:
        """The reply is built before the sync, so it has nothing that a crash could undo."""
        reported, checked_inputs, hooks = None, None, request.hooks
        while True:
            clearance, core = self._runner.get_clearance(), self._runner.get_core()
            with self._runner.guard_change():
                if hooks is not None and reported is not clearance:
                    reported = clearance
                    self._responder.record_reports(clearance, hooks, time.monotonic())
                standing = self._find_standing(request)
                run, queue = dispatch = self._dispatch_run(clearance, request, lease, standing)
            is_due = (
                run is not None
                or queue.recorded_cells
                or (hooks and queue.untold_cells != hooks.untold_cells)
            )
            plan, reason = self._get_band_plan(), standing.removal_reason
            inputs = (
                clearance,
                clearance.version,
                plan,
                core.is_ready,
                core.needs_replacement,
                reason,
                queue,
            )
            if not is_due and checked_inputs != inputs:
                checked_inputs = inputs
                is_due = self._compute_version(clearance.get_status(), reason, queue) != request.version
            if is_due or asyncio.get_running_loop().time() >= deadline:
                if request.is_notifier and run is None and standing == Standing():
                    await check_links(self._runner)
                return self._build_reply(request, standing, dispatch)
            await self._wait_for_change(deadline)

    def _dispatch_run(
        self, clearance: Clearance, request: InstructionRequest, lease: Lease, standing: Standing
    ) -> Dispatch:
        recipient = self.leases.find_recipient()
        if request.is_confirming and recipient is lease:
            return self._responder.dispatch_run(clearance, request, standing, time.monotonic())
        if request.is_confirming:  # A later poll has replaced this one.
            return _NO_DISPATCH
        if standing != Standing() or (request.is_paused and not request.takes_stops):
            return _NO_DISPATCH
        clearance.witness_sequence(request.last_sequence)
        if request.is_notifier:
            # Outside the mode `manual`, a person may retune only what the agent has cleared for that person.
            if recipient is None and not clearance.is_manual and self.leases.is_hook_absent:
                self._responder.clear_for_person(clearance, False, request.is_paused)
            return _NO_DISPATCH
        if recipient is not lease:
            return _NO_DISPATCH
        return Dispatch(self._responder.clear_for_person(clearance, False, request.is_paused), HookQueue())

    async def _wait_for_change(self, deadline: float) -> bool:
        """Wait for the agent's next progress. Return False at once if `deadline` has passed."""
        remaining_s = deadline - asyncio.get_running_loop().time()
        if remaining_s <= 0:
            return False
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(min(remaining_s, RECHECK_INTERVAL_S)):
                await self._runner.wait_for_progress()
        return True

    def _compute_version(self, status: ClearanceStatus, removal_reason: str | None, queue: HookQueue) -> str:
        """`watch` reports no enforcement from a reply without channels, so their return must end its poll."""
        result = self._find_result()
        has_channels = result is not None and result.channels is not None
        waiting = (queue.has_waiting_run, queue.waiting_stops)
        return _compute_version(status, self._get_band_plan(), has_channels, removal_reason, waiting)

    def _build_reply(
        self, request: InstructionRequest, standing: Standing, dispatch: Dispatch
    ) -> Instructions:
        clearance = self._runner.get_clearance()
        status = clearance.get_status()
        version = self._compute_version(status, standing.removal_reason, dispatch.queue)
        reply = Instructions(
            self._extend_status(status),
            version,
            dispatch.run,
            self._find_result(),
            self._get_band_plan(),
            removal_reason=standing.removal_reason,
            kept_channels=self._responder.select_kept_channels(clearance, status, request, standing),
            queue=dispatch.queue,
        )
        if request.is_notifier:
            has_hook = reply.status.watcher == "confirming"
            reply = replace(
                reply, notices=self._responder.list_notices(clearance, status, standing, has_hook)
            )
        return reply

    def _build_unstored_reply(self, request: InstructionRequest) -> Instructions:
        """Its targets are those on disk, because a crash could undo a later epoch."""
        standing, clearance = self._find_standing(request), self._runner.get_clearance()
        self._responder.record_reports(clearance, request.hooks or HookStatus(0), time.monotonic())
        run, queue = self._responder.dispatch_stops(
            clearance, request, standing, time.monotonic(), is_writable=False
        )
        epoch, state = self._runner.get_durable_state()
        reply = self._build_reply(request, standing, Dispatch(run and replace(run, epoch=epoch), queue))
        targets = state.assignment if state else {}
        cells = {
            name: replace(cell, target=targets.get(name), may_transmit=False)
            for name, cell in reply.status.cells.items()
        }
        status = replace(reply.status, epoch=epoch, cells=cells)
        stops = ({cell: each for cell, each in group.items() if each[1] is None} for group in reply.notices)
        notices = tuple(filter(None, stops))
        version = f"unstored {_compute_digest((notices, standing.removal_reason))}"
        return replace(reply, status=status, version=version, result=None, is_stored=False, notices=notices)

    def _find_result(self) -> Result | None:
        try:
            return self._runner.get_core().get_result()
        except UndecidedError:
            return None
