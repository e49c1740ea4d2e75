"""What an operator can ask of its own agent. The HTTP API is a thin layer over `AgentService`."""

import asyncio
import contextlib
from collections.abc import Callable

from chanmesh.agent.api.backend import Idempotency
from chanmesh.agent.runner import AgentRunner
from chanmesh.core.agent import Agent
from chanmesh.errors import EpochUnavailableError, InputError, RevisionMismatchError, UndecidedError
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.parsing import apply_patch
from chanmesh.model.result import AgentStatus, Result

READ_TIMEOUT_S = 10.0
"""How long a read that is no long poll waits for the registry. It covers a change of leader."""


class AgentService:
    def __init__(self, runner: AgentRunner, token: str) -> None:
        self.operator = runner.operator
        self.token = token
        self._runner = runner

    @property
    def is_ready(self) -> bool:
        return self._runner.core is not None and self._runner.core.is_ready

    @property
    def counters(self) -> dict[str, int]:
        return self._runner.counters

    def get_status(self) -> AgentStatus:
        return self._runner.get_core().get_status()

    async def get_document(self) -> tuple[int, Document]:
        """Return the latest revision and its document, once that revision is durable."""
        core = self._runner.get_core()
        revision, document = core.saved_revision, core.document
        if self._runner.has_unsynced_request:
            await self._runner.wait_until_durable()
        return revision, document

    async def replace_document(
        self, document: Document, if_match: int | None = None, idempotency: Idempotency | None = None
    ) -> int:
        """Return the new revision, once it is durable."""
        return await self._save_document(lambda _: document, if_match, idempotency, is_replacement=True)

    async def patch_document(
        self, patch: object, if_match: int | None = None, idempotency: Idempotency | None = None
    ) -> int:
        """Apply a JSON merge patch and return the new revision, once it is durable."""
        return await self._save_document(
            lambda document: apply_patch(document, patch), if_match, idempotency, is_replacement=False
        )

    async def read_assignment(
        self,
        epoch: int | None = None,
        after: int | None = None,
        revision: int | None = None,
        timeout_s: float = 30.0,
    ) -> Result:
        """Return the result of `epoch`, or of the latest epoch.

        With `after` or `revision`, wait for an epoch above `after` that covers `revision` and all that was
        saved before this call. After `timeout_s`, return the latest result whatever it is.
        """
        if epoch is not None:
            core = self._runner.get_core()
            if epoch > core.applied_epoch:
                core = await self._establish_read(READ_TIMEOUT_S)
            return core.get_result(epoch)
        if after is None and revision is None:
            return (await self._establish_read(READ_TIMEOUT_S)).get_result()
        if after is None:
            return await self._poll_result(-1, revision or 0, timeout_s)
        self._runner.change_follower_count(1)
        try:
            return await self._poll_result(after, revision or 0, timeout_s)
        finally:
            self._runner.change_follower_count(-1)

    async def get_explanation(self) -> Explanation:
        return (await self._establish_read(READ_TIMEOUT_S)).get_explanation()

    async def _save_document(
        self,
        create_document: Callable[[Document], Document],
        if_match: int | None,
        idempotency: Idempotency | None,
        is_replacement: bool,
    ) -> int:
        core = self._runner.get_core()
        revision = None if idempotency is None else core.find_idempotent_revision(*idempotency)
        if revision is None:
            if if_match is not None and if_match != core.saved_revision:
                raise RevisionMismatchError(f"the saved revision is {core.saved_revision}, not {if_match}")
            document = create_document(core.document)
            if document.operator != self.operator:
                raise InputError(f"operator: {document.operator!r} is not this agent's {self.operator!r}")
            revision = core.save_document(document, idempotency, is_replacement)
        await self._runner.wait_until_durable()
        return revision

    async def _establish_read(self, timeout_s: float) -> Agent:
        """Return the core once it has applied every epoch that was decided before this call."""
        runner = self._runner
        core, ticket = None, 0
        try:
            async with asyncio.timeout(timeout_s):
                while True:
                    if runner.core is None or runner.core is not core:
                        core = await runner.wait_for_core()
                        ticket = core.request_read()
                        runner.request_step()
                    if core.completed_read >= ticket:
                        return core
                    await runner.wait_for_progress()
        except TimeoutError:
            runner.get_core()  # Raises the failure that keeps the agent down, if there is one.
            raise UndecidedError(
                f"the registry did not answer within {timeout_s:g} s, so the latest epoch is unknown; "
                "earlier epochs are readable by number"
            ) from None

    async def _poll_result(self, after: int, revision: int, timeout_s: float) -> Result:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_s
        revision = max(revision, self._runner.get_core().saved_revision)
        core = await self._establish_read(max(timeout_s, READ_TIMEOUT_S))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(deadline):
                while (result := _find_result(core, after, revision)) is None:
                    await self._runner.wait_for_progress()
                    if self._runner.core is not core:
                        core = await self._establish_read(timeout_s)
                return result
        if self._runner.core is not core or not core.is_ready:
            raise UndecidedError("the agent lost its session to the registry, so the latest epoch is unknown")
        return core.get_result()


def _find_result(core: Agent, after: int, revision: int) -> Result | None:
    """Changes that were saved after the poll began do not prolong it, or a stream of them would starve it."""
    if core.applied_epoch <= after:
        return None
    try:
        result = core.get_result()
        if result.status == "pending" and 0 < revision <= result.revision:
            result = core.get_result(result.epoch)
    except (UndecidedError, EpochUnavailableError):
        return None
    return result if result.status != "pending" and result.revision >= revision else None
