"""What the HTTP API needs from one operator's clearance."""

from typing import Protocol

from chanmesh.model.clearance import RetuningCounts
from chanmesh.model.instructions import Confirmation, InstructionRequest, Instructions, RadioStatus
from chanmesh.model.observation import ConflictList


class RadioBackend(Protocol):
    def count_retunings(self) -> RetuningCounts: ...

    async def read_status(self) -> RadioStatus: ...

    async def list_conflicts(self) -> ConflictList: ...

    async def request_instructions(self, request: InstructionRequest, timeout_s: float) -> Instructions: ...

    def release_watcher(self, watcher: str) -> None: ...

    async def confirm_radios(self, confirmation: Confirmation) -> RadioStatus: ...

    async def force_clearance(
        self, cell: str, target: int | None, idempotency_key: str | None
    ) -> RadioStatus: ...

    async def set_manual_mode(self) -> RadioStatus: ...
