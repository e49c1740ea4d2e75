"""What the HTTP API needs from one operator's agent."""

from typing import Protocol

from chanmesh.agent.api.radio_backend import RadioBackend
from chanmesh.core.agent.editing import Edit, Idempotency
from chanmesh.errors import UndecidedError
from chanmesh.model.availability import ChannelAvailability
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.consent import CellDisclosure, IncomingConstraint
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.replies import WriteReply
from chanmesh.model.result import AgentStatus, Result, Retuning
from chanmesh.model.what_if import WhatIfResult


class FrozenError(UndecidedError):
    """The agent is frozen, and the document of the revision in force is lost."""


class Backend(Protocol):
    @property
    def radios(self) -> RadioBackend: ...

    @property
    def token(self) -> str: ...

    @property
    def is_ready(self) -> bool: ...

    async def get_document(self) -> tuple[int, Document]: ...

    def is_repeat(self, idempotency: Idempotency) -> bool: ...

    async def get_document_in_force(self) -> tuple[int, Document]: ...

    async def get_draft(self) -> Document: ...

    async def edit_document(self, edit: Edit) -> WriteReply:
        """Return once the new revision is durable."""

    async def run_what_if(
        self, edit: Edit, is_local: bool, timeout_s: float, is_disclosing: bool
    ) -> WhatIfResult: ...

    async def read_assignment(
        self, *, epoch: int | None, after: int | None, revision: int | None, timeout_s: float | None
    ) -> Result:
        """A long poll that times out returns the current result."""

    async def get_explanation(self) -> Explanation: ...

    async def find_availability(self, cell: str) -> ChannelAvailability: ...

    def get_status(self) -> AgentStatus: ...

    def get_band_plan(self) -> BandPlan | None: ...

    def list_neighbour_constraints(self) -> list[IncomingConstraint]: ...

    def list_retunings(self) -> list[Retuning]: ...

    def get_disclosure(self) -> dict[str, CellDisclosure]: ...
