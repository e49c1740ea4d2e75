"""What an operator's radios can ask of its agent: their states, their instructions and confirmations."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

from chanmesh.agent.clearance_reads import check_links, read_cells
from chanmesh.agent.reads import read_result
from chanmesh.agent.runner import COMMIT_TIMEOUT_S, AgentRunner
from chanmesh.agent.watcher_service import WatcherService
from chanmesh.errors import ChanmeshError, ConflictError, UndecidedError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.clearance import ClearanceStatus, RetuningCounts
from chanmesh.model.connectivity import Connectivity
from chanmesh.model.glossary import FROZEN_REASON
from chanmesh.model.instructions import Confirmation, InstructionRequest, Instructions, RadioStatus
from chanmesh.model.observation import ConflictList
from chanmesh.model.window import describe_local_zone

logger = logging.getLogger(__name__)

REPLACEMENT_PENDING_REASON = "the agent is frozen until its new document is in force"
OBSERVATION_TIMEOUT_S = 3.0
"""How long the reply to a confirmation waits for the epoch that observes the cells on their channels."""


class RadioService:
    def __init__(
        self,
        runner: AgentRunner,
        get_band_plan: Callable[[], BandPlan | None],
        get_connectivity: Callable[[], Connectivity],
        directory: Path,
    ) -> None:
        self._runner = runner
        self._get_band_plan = get_band_plan
        self._watchers = WatcherService(
            runner, get_band_plan, get_connectivity, directory, self._extend_status
        )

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
        if request.watcher is not None:
            return await self._watchers.instruct_watcher(request, deadline)
        self._require_membership()
        self._require_state(UndecidedError)
        return await self._watchers.instruct_person(deadline)

    def release_watcher(self, watcher: str) -> None:
        self._watchers.leases.release_lease(watcher)
        if self._watchers.leases.find_recipient() is None and self._runner.core is not None:
            self._runner.get_clearance().on_hook_stopped()

    async def confirm_radios(self, confirmation: Confirmation) -> RadioStatus:
        """Return once the confirmation is durable."""
        self._require_state(ConflictError)
        revision = self._runner.get_core().saved_revision
        assignment = None
        if confirmation.epoch is not None:
            assignment = (await read_result(self._runner, confirmation.epoch, None, None, None)).channels
            if assignment is None:
                raise ConflictError(f"epoch {confirmation.epoch} gives this operator no channels")
        with self._runner.guard_change():
            clearance = self._runner.get_clearance()
            if assignment is not None:
                clearance.confirm_assignment(assignment)
            elif confirmation.sequence is not None:
                clearance.finish_run(confirmation.sequence, confirmation.outcome, confirmation.cells)
            else:
                clearance.confirm_channels(confirmation.channels or {})
        if confirmation.sequence is not None:
            return await self._commit_change()
        await self._runner.wait_until_durable()
        core = self._runner.get_core()
        # The agent may have saved the confirmed channels.
        if core.saved_revision != revision and core.is_ready and core.observation.is_observing:
            with contextlib.suppress(ChanmeshError, TimeoutError):
                async with asyncio.timeout(OBSERVATION_TIMEOUT_S):
                    await read_result(self._runner, None, None, core.saved_revision, None)
        return await self._read_checked_status()

    async def force_clearance(
        self, cell: str, target: int | None, idempotency_key: str | None
    ) -> RadioStatus:
        with self._runner.guard_change():
            self._runner.get_clearance().force_cell(cell, target, idempotency_key)
        await self._runner.wait_until_durable()
        status = await self._read_checked_status()
        fields = {"operator": self._runner.operator, "epoch": status.epoch}
        logger.warning("clearance forced by the operator", extra=fields)
        return status

    async def set_manual_mode(self) -> RadioStatus:
        if self._watchers.leases.find_recipient() is not None:
            raise ConflictError("a `chanmesh watch --exec` is running for this operator; stop it first")
        with self._runner.guard_change():
            self._runner.get_clearance().set_manual_mode()
        await self._runner.wait_until_durable()
        return await self._read_checked_status()

    async def _read_checked_status(self) -> RadioStatus:
        """A person may act on the reply, so its starts need current links."""
        await check_links(self._runner)
        return await self._commit_change()

    async def _commit_change(self) -> RadioStatus:
        status = self._runner.get_clearance().get_status()
        await self._runner.wait_until_durable()
        return self._extend_status(status)

    def _extend_status(self, status: ClearanceStatus) -> RadioStatus:
        watcher = self._watchers.leases.find_kind()
        plan = self._get_band_plan()
        withdrawn = [
            name
            for name, cell in status.cells.items()
            if plan is not None and cell.target is not None and not plan.has_channel(cell.target)
        ]
        return RadioStatus(
            status.mode,
            status.epoch,
            status.sequence,
            status.cells,
            describe_local_zone(),
            watcher,
            tuple(withdrawn),
            status.withdrawals,
        )

    def _require_state(self, error_class: type[ChanmeshError]) -> None:
        core = self._runner.get_core()
        if core.is_frozen:
            raise error_class(FROZEN_REASON if core.needs_replacement else REPLACEMENT_PENDING_REASON)

    def _require_membership(self) -> None:
        if (reason := self._watchers.find_refusal()) is not None:
            raise UndecidedError(reason)
