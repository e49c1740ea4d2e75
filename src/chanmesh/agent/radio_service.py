"""What an operator's radios can ask of its agent: their states, their instructions and confirmations."""

import asyncio
import contextlib
import hashlib
import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from chanmesh.agent.clearance_reads import read_cells
from chanmesh.agent.reads import read_result
from chanmesh.agent.runner import COMMIT_TIMEOUT_S, AgentRunner
from chanmesh.agent.watchers import Lease, WatcherLeases
from chanmesh.errors import ChanmeshError, ConflictError, UndecidedError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.clearance import ClearanceStatus, RetuningCounts, Run
from chanmesh.model.connectivity import Connectivity
from chanmesh.model.glossary import FROZEN_REASON, MARKED_REASON
from chanmesh.model.instructions import Confirmation, InstructionRequest, Instructions, RadioStatus
from chanmesh.model.observation import ConflictList
from chanmesh.model.result import Result
from chanmesh.model.window import describe_local_zone
from chanmesh.net.removal_marker import has_removal_marker

logger = logging.getLogger(__name__)

REPLACEMENT_PENDING_REASON = "the agent is frozen until its new document is in force"
OBSERVATION_TIMEOUT_S = 3.0
"""How long the reply to a confirmation waits for the epoch that observes the cells on their channels."""
RECHECK_INTERVAL_S = 1.0
"""A new band plan and an expired lease wake no poll, so a poll looks for them at this interval."""


def _compute_version(status: ClearanceStatus, plan: BandPlan | None, result: Result | None) -> str:
    """`watch` reports no enforcement from a reply without channels, so their return must end its poll."""
    has_channels = result is not None and result.channels is not None
    cells = [
        (name, cell.state, cell.target, cell.on_air, cell.claims, cell.may_transmit, cell.must_stop)
        for name, cell in sorted(status.cells.items())
    ]
    encoded = msgspec.json.encode((status.sequence, cells, plan, status.withdrawals, has_channels))
    return hashlib.blake2b(encoded, digest_size=12).hexdigest()


class RadioService:
    def __init__(
        self,
        runner: AgentRunner,
        get_band_plan: Callable[[], BandPlan | None],
        get_connectivity: Callable[[], Connectivity],
        directory: Path,
    ) -> None:
        self._runner = runner
        self._get_connectivity = get_connectivity
        self._directory = directory
        self._get_band_plan = get_band_plan
        self._leases = WatcherLeases()

    def count_retunings(self) -> RetuningCounts:
        return self._runner.get_clearance().count_retunings()

    async def read_status(self) -> RadioStatus:
        """Return the cells' states, once the runs and confirmations behind them are durable."""
        self._require_membership()
        status = await read_cells(self._runner)
        try:
            if self._runner.has_unsynced_request:
                async with asyncio.timeout(COMMIT_TIMEOUT_S):
                    await self._runner.wait_until_stored()
        except TimeoutError:
            raise UndecidedError(f"the store did not finish a write within {COMMIT_TIMEOUT_S:g} s") from None
        return self._extend_status(status)

    async def list_conflicts(self) -> ConflictList:
        """Return those of the applied epoch, which may not be the latest."""
        self._require_membership()
        self._require_state(UndecidedError)
        core = self._runner.get_core()
        return ConflictList(core.applied_epoch, tuple(core.observation.iterate_conflicts()))

    async def request_instructions(self, request: InstructionRequest, timeout_s: float) -> Instructions:
        """Return once a run is issued, the version is not `request.version`, or `timeout_s` has passed."""
        deadline = asyncio.get_running_loop().time() + timeout_s
        if request.watcher is None:
            return await self._instruct_person(request, deadline)
        with self._leases.hold_lease(request.watcher, request.is_confirming) as lease:
            return await self._instruct_watcher(request, lease, deadline)

    def release_watcher(self, watcher: str) -> None:
        self._leases.release_lease(watcher)

    async def confirm_radios(self, confirmation: Confirmation) -> RadioStatus:
        """Return once the confirmation is durable."""
        self._require_state(ConflictError)
        revision = self._runner.get_core().saved_revision
        if confirmation.epoch is not None:
            result = await read_result(self._runner, confirmation.epoch, None, None, None)
            if result.channels is None:
                raise ConflictError(f"epoch {confirmation.epoch} gives this operator no channels")
            self._runner.get_clearance().confirm_assignment(result.channels)
        elif confirmation.sequence is not None:
            clearance = self._runner.get_clearance()
            clearance.finish_run(confirmation.sequence, confirmation.outcome, confirmation.cells)
        else:
            self._runner.get_clearance().confirm_channels(confirmation.channels or {})
        status, core = await self._commit_change(), self._runner.get_core()
        if confirmation.sequence is not None or core.saved_revision == revision:
            return status
        if core.is_ready and core.observation.is_observing:  # The agent has saved the confirmed channels.
            with contextlib.suppress(ChanmeshError, TimeoutError):
                async with asyncio.timeout(OBSERVATION_TIMEOUT_S):
                    await read_result(self._runner, None, None, core.saved_revision, None)
        return await self._commit_change()

    async def force_clearance(self, cell: str) -> RadioStatus:
        self._runner.get_clearance().force_cell(cell)
        status = await self._commit_change()
        fields = {"operator": self._runner.operator, "cell": cell, "epoch": status.epoch}
        logger.warning("clearance forced by the operator", extra=fields)
        return status

    async def set_manual_mode(self) -> RadioStatus:
        if self._leases.find_recipient() is not None:
            raise ConflictError("a `chanmesh watch --exec` is running for this operator; stop it first")
        self._runner.get_clearance().set_manual_mode()
        return await self._commit_change()

    async def _commit_change(self) -> RadioStatus:
        status = self._runner.get_clearance().get_status()
        await self._runner.wait_until_durable()
        return self._extend_status(status)

    def _extend_status(self, status: ClearanceStatus) -> RadioStatus:
        recipient = self._leases.find_recipient()
        watcher = None if recipient is None else recipient.kind
        plan = self._get_band_plan()
        withdrawn = {
            name: msgspec.structs.replace(cell, may_transmit=False)
            for name, cell in status.cells.items()
            if plan is not None and cell.target is not None and not plan.has_channel(cell.target)
        }
        cells, zone = status.cells | withdrawn, describe_local_zone()
        return RadioStatus(
            status.mode,
            status.epoch,
            status.sequence,
            cells,
            zone,
            watcher,
            tuple(withdrawn),
            status.withdrawals,
        )

    def _find_refusal(self) -> str | None:
        """Return why the store's channels may not be in force, or None."""
        core, connectivity = self._runner.get_core(), self._get_connectivity()
        if connectivity.is_key_revoked:
            return f"the coordinator refuses this agent: {connectivity.reason}"
        if not core.is_ready and has_removal_marker(self._directory):
            return "the operator has left or was revoked, and no coordinator has confirmed a later revision"
        return MARKED_REASON if core.is_marked else None

    def _require_state(self, error_class: type[ChanmeshError]) -> None:
        core = self._runner.get_core()
        if core.is_frozen:
            raise error_class(FROZEN_REASON if core.needs_replacement else REPLACEMENT_PENDING_REASON)

    def _require_membership(self) -> None:
        if (reason := self._find_refusal()) is not None:
            raise UndecidedError(reason)

    def _issue_run(self, request: InstructionRequest) -> Run | None:
        if self._find_refusal() is not None:
            return None
        clearance = self._runner.get_clearance()
        return clearance.issue_run(
            request.running, request.last_sequence, request.is_confirming, request.is_paused
        )

    async def _instruct_watcher(
        self, request: InstructionRequest, lease: Lease, deadline: float
    ) -> Instructions:
        checked_inputs = None
        if request.version is None:
            await read_cells(self._runner)  # The first reply waits for the neighbours' reports.
        while True:
            takes_runs = request.takes_stops or not request.is_paused
            is_recipient = takes_runs and self._leases.find_recipient() is lease
            run = self._issue_run(request) if is_recipient else None
            clearance, plan = self._runner.get_clearance(), self._get_band_plan()
            core, has_changed = self._runner.get_core(), False
            inputs = (clearance, clearance.version, plan, core.is_ready, core.needs_replacement)
            if checked_inputs != inputs:
                checked_inputs = inputs
                version = _compute_version(clearance.get_status(), plan, self._find_result())
                has_changed = version != request.version
            if run is not None or has_changed or not await self._wait_for_change(deadline):
                return await self._build_instructions(run)

    async def _instruct_person(self, request: InstructionRequest, deadline: float) -> Instructions:
        """Issue what is clear, unless a watcher gets the runs. A cycle needs a wait to be detected."""
        self._require_membership()
        self._require_state(UndecidedError)
        await read_cells(self._runner)
        while self._leases.find_recipient() is None:
            run, clearance = self._issue_run(request), self._runner.get_clearance()
            if run is not None:
                clearance.finish_run(run.sequence, "delivered")
                return await self._build_instructions(run)
            cells = clearance.get_status().cells.values()
            if all(cell.state != "waiting" for cell in cells) or not await self._wait_for_change(deadline):
                break
        return await self._build_instructions(None)

    async def _wait_for_change(self, deadline: float) -> bool:
        """Wait for the agent's next progress. Return False at once if `deadline` has passed."""
        remaining_s = deadline - asyncio.get_running_loop().time()
        if remaining_s <= 0:
            return False
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(min(remaining_s, RECHECK_INTERVAL_S)):
                await self._runner.wait_for_progress()
        return True

    async def _build_instructions(self, run: Run | None) -> Instructions:
        """The reply is built before the sync, so it has nothing that a crash could undo."""
        status, plan = self._runner.get_clearance().get_status(), self._get_band_plan()
        result = self._find_result()
        await self._runner.wait_until_stored()
        version = _compute_version(status, plan, result)
        return Instructions(self._extend_status(status), version, run, result, plan)

    def _find_result(self) -> Result | None:
        try:
            return self._runner.get_core().get_result()
        except UndecidedError:
            return None
