"""The waits around a write: for the leader, the latest links, the disk, the mirror and the verdict.

`core.agent.editing` has the guards themselves.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable

from msgspec.structs import replace

from chanmesh.agent import protections
from chanmesh.agent.memory import estimate_growth_bytes, require_memory, translate_memory_error
from chanmesh.agent.mirror.sync import MirrorError
from chanmesh.agent.mirror.writer import WriteKind
from chanmesh.agent.reads import establish_read, read_result
from chanmesh.agent.runner import AgentRunner
from chanmesh.core.agent import Agent
from chanmesh.core.agent.editing import Edit
from chanmesh.errors import ChanmeshError, UndecidedError
from chanmesh.model.connectivity import Connectivity
from chanmesh.model.consent import describe_recovery
from chanmesh.model.document import Document
from chanmesh.model.replies import WriteReply, describe_unconfirmed_lock, describe_unconfirmed_pin
from chanmesh.model.restrictions import may_state_lock

WITHDRAWAL_TIMEOUT_S = 3.0
"""How long the reply to a withdrawal of consent waits for its verdict."""
REFRESH_TIMEOUT_S = 2.0
"""How long a guard or a what-if waits for the latest links, before it takes them as unknown."""
DRAFT_TIMEOUT_S = 5.0
"""How long a frozen member's replacement waits for the copies of its online neighbours."""
_DRAFT_POLL_INTERVAL_S = 0.1


def limit_memory(edit: Edit) -> Edit:
    """Return `edit` with a check of the memory that it needs. It is applied once to each saved document."""
    last: tuple[Document, Document] | None = None

    def apply_edit(saved: Document) -> Document:
        nonlocal last
        if last is None or last[0] is not saved:
            with translate_memory_error("the change"):
                document = edit.apply(saved)
            require_memory(estimate_growth_bytes(saved, document), "the change")
            last = saved, document
        return last[1]

    return edit._replace(apply=apply_edit)


async def refresh_links(runner: AgentRunner, timeout_s: float = math.inf) -> bool:
    """Return whether the links are those of the latest epoch. A session alone does not show that."""
    if runner.core is not None and runner.core.is_ready:
        with contextlib.suppress(UndecidedError):
            return (await establish_read(runner, min(timeout_s, REFRESH_TIMEOUT_S))).is_ready
    return False


def _awaits_copies(core: Agent) -> bool:
    draft = core.build_draft() if core.needs_replacement else None
    return draft is not None and bool(draft.awaited)


async def wait_for_draft(runner: AgentRunner) -> None:
    """Wait until a frozen member has heard from its online neighbours. The draft names any that has not."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(DRAFT_TIMEOUT_S):
            while _awaits_copies(runner.get_core()):
                await asyncio.sleep(_DRAFT_POLL_INTERVAL_S)


class DocumentWriter:
    def __init__(self, runner: AgentRunner, get_connectivity: Callable[[], Connectivity]) -> None:
        self._runner = runner
        self._get_connectivity = get_connectivity
        self._check_lock = asyncio.Lock()
        """Each save changes the inputs of the other saves' checks."""

    def has_unconfirmed_lock(self, core: Agent) -> bool:
        return core.has_unconfirmed_lock or (
            self._has_other_agent and any(cell.locked is not None for cell in core.document.cells.values())
        )

    def list_unconfirmed_pins(self, core: Agent) -> list[str]:
        """Return the cells that may move under consent that the saved document withdraws."""
        if self._has_other_agent:
            return sorted({cell for _, cell, _ in core.editor.list_pending_withdrawals()})
        return core.attempts.list_unconfirmed_pins()

    @property
    def _has_other_agent(self) -> bool:
        """Whether an agent with another store has the operator's session, and can move its cells."""
        return self._get_connectivity().coordinator in ("replaced", "duplicate")

    async def save_edit(self, edit: Edit) -> WriteReply:
        """Return once the new revision is durable. The reply warns of a pending withdrawal or lock."""
        runner, limited = self._runner, limit_memory(edit)
        if runner.get_core().is_marked:
            with contextlib.suppress(UndecidedError):
                await establish_read(runner)
        if edit.is_replacement:
            await wait_for_draft(runner)
        if runner.mirror is not None and runner.get_core().editor.find_repeat(edit.idempotency) is None:
            try:
                await runner.mirror.sync(WriteKind.PROBE)
            except MirrorError as error:
                raise MirrorError(f"{error}; nothing was saved") from None
        needs_links = runner.get_core().needs_current_links(limited)
        has_current_links = await refresh_links(runner) if needs_links else runner.get_core().is_ready
        await self._solve_announcement_check(limited, has_current_links)
        core = runner.get_core()
        earlier, is_recovery = core.editor.list_pending_withdrawals(), core.needs_replacement
        earlier_pins = set(self.list_unconfirmed_pins(core))
        with runner.guard_change():
            previous, reply = core.document, core.submit_edit(limited, has_current_links)
        withdrawn = set(core.editor.list_pending_withdrawals()).difference(earlier)
        pins = self.list_unconfirmed_pins(core)
        is_withdrawal = pins and (withdrawn or not earlier_pins.issuperset(pins) or core.document == previous)
        warnings = [describe_recovery(core.document)] if is_recovery else []
        await runner.wait_until_durable(f"revision {reply.revision}")
        if self.has_unconfirmed_lock(core) and may_state_lock(edit.apply, core.document):
            await self._settle_votes(describe_unconfirmed_lock(reply.revision))
        if is_withdrawal and (cells := self.list_unconfirmed_pins(core)):
            await self._settle_votes(
                f"revision {reply.revision} is saved. {describe_unconfirmed_pin(cells[0])}"
            )
        pending = core.editor.list_pending_withdrawals()
        if core.is_ready and withdrawn.intersection(pending):
            with contextlib.suppress(ChanmeshError, TimeoutError):
                async with asyncio.timeout(WITHDRAWAL_TIMEOUT_S):
                    await read_result(runner, None, None, reply.revision, None)
        if pending or runner.core is not core:
            core = runner.core or core
            pending = core.editor.list_pending_withdrawals()
        if core.has_unconfirmed_lock:
            warnings.append("An earlier lock is not confirmed: its cell may have moved.")
        warnings += map(describe_unconfirmed_pin, self.list_unconfirmed_pins(core))
        warnings += protections.describe_withdrawals(pending)
        warnings += protections.describe_pending_locks(core, runner.band_plan.plan)
        return replace(reply, warning=" ".join(warnings[: protections.MAX_LISTED_COUNT]))

    async def _solve_announcement_check(self, edit: Edit, has_current_links: bool) -> None:
        """Return once `submit_edit` needs no SAT solve. A commit during the solve may change its inputs."""
        async with self._check_lock:
            while check := self._runner.get_core().editor.prepare_announcement_check(edit, has_current_links):
                await asyncio.to_thread(check.solve_documents)

    async def _settle_votes(self, error_text: str) -> None:
        """Wait until the leader has withdrawn or committed the votes that would move a protected cell."""
        try:
            await establish_read(self._runner)
        except UndecidedError:
            raise UndecidedError(error_text) from None
