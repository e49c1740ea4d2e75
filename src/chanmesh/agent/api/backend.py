"""What the HTTP API needs from one operator's agent."""

from typing import Protocol

from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.result import AgentStatus, Result

Idempotency = tuple[str, bytes]
"""(Idempotency-Key, fingerprint of the request)."""


class Backend(Protocol):
    @property
    def token(self) -> str: ...

    @property
    def is_ready(self) -> bool: ...

    async def get_document(self) -> tuple[int, Document]: ...

    async def replace_document(
        self, document: Document, if_match: int | None, idempotency: Idempotency | None
    ) -> int:
        """Return the new revision once it is durable."""

    async def patch_document(
        self, patch: object, if_match: int | None, idempotency: Idempotency | None
    ) -> int: ...

    async def read_assignment(
        self, *, epoch: int | None, after: int | None, revision: int | None, timeout_s: float
    ) -> Result:
        """A long poll that times out returns the current result."""

    async def get_explanation(self) -> Explanation: ...

    def get_status(self) -> AgentStatus: ...
