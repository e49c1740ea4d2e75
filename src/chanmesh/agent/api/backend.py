"""What the HTTP API needs from one operator's agent."""

from collections.abc import Callable
from typing import NamedTuple, Protocol

from chanmesh.agent.api.radio_backend import RadioBackend
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.consent import CellDisclosure, ChangeKind, IncomingConstraint
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.replies import WriteReply
from chanmesh.model.result import AgentStatus, Result, Retuning
from chanmesh.model.what_if import WhatIfResult

Idempotency = tuple[str, bytes]
"""(Idempotency-Key, fingerprint of the request)."""


class Edit(NamedTuple):
    apply: Callable[[Document], Document]
    """Returns the new document, given the saved one."""
    is_replacement: bool = False
    """The new document is whole, so an agent that lost revisions can take it."""
    confirmed: tuple[ChangeKind, ...] = ()
    """The kinds of consent change that the operator has confirmed."""
    keeps_consent: bool = False
    """The replacement has no section `accepted`, so the earlier entries stay, also if they were lost."""
    keeps_refusals: bool = False
    """The replacement has no section `declined`."""
    revision_in_force: int | None = None
    """The edit gets `RevisionMismatchError` unless this revision is in force at the time of the save."""
    is_unsharing: bool = False
    """Removing a neighbour's last acceptance on a cell also withdraws those that only lost revisions have."""


class Backend(Protocol):
    @property
    def radios(self) -> RadioBackend: ...

    @property
    def token(self) -> str: ...

    @property
    def is_ready(self) -> bool: ...

    @property
    def has_lost_revisions(self) -> bool: ...

    async def get_document(self) -> tuple[int, Document]: ...

    def is_repeat(self, idempotency: Idempotency) -> bool: ...

    async def get_document_in_force(self) -> tuple[int, Document]: ...

    async def edit_document(
        self, edit: Edit, if_match: int | None, idempotency: Idempotency | None
    ) -> WriteReply:
        """Return once the new revision is durable."""

    async def run_what_if(
        self, edit: Edit, is_local: bool, timeout_s: float, is_disclosing: bool
    ) -> WhatIfResult: ...

    async def read_assignment(
        self, *, epoch: int | None, after: int | None, revision: int | None, timeout_s: float | None
    ) -> Result:
        """A long poll that times out returns the current result."""

    async def get_explanation(self) -> Explanation: ...

    def get_status(self) -> AgentStatus: ...

    def get_band_plan(self) -> BandPlan | None: ...

    def list_neighbour_constraints(self) -> list[IncomingConstraint]: ...

    def list_retunings(self) -> list[Retuning]: ...

    def get_disclosure(self) -> dict[str, CellDisclosure]: ...
