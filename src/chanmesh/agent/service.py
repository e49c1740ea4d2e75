"""What an operator can ask of its own agent. The HTTP API is a thin layer over `AgentService`."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import chain, islice
from math import inf
from pathlib import Path
from typing import get_args

from msgspec.structs import replace

from chanmesh.agent import consent, protections
from chanmesh.agent.api.backend import FrozenError
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.protections import get_committed_values
from chanmesh.agent.radio_service import RadioService
from chanmesh.agent.reads import add_durable_state, establish_read, list_durable_retunings, read_result
from chanmesh.agent.runner import AgentRunner
from chanmesh.agent.writes import (
    REFRESH_TIMEOUT_S,
    DocumentWriter,
    limit_memory,
    refresh_links,
    wait_for_draft,
)
from chanmesh.control_protocol.band_plan_file import read_band_plan
from chanmesh.core.agent import Agent
from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.editing import Edit, Idempotency, create_replacement
from chanmesh.core.agent.held.preview import Preview
from chanmesh.core.agent.link.state import UNKNOWN_END
from chanmesh.core.consent.draft_document import build_draft_document
from chanmesh.errors import ChanmeshError, ConflictError, UndecidedError
from chanmesh.model.availability import ChannelAvailability
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.connectivity import UNKNOWN_NAME_REASON, Connectivity, RefusalKind
from chanmesh.model.consent import CellDisclosure, IncomingConstraint
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.glossary import FROZEN_REASON
from chanmesh.model.parsing import apply_patch
from chanmesh.model.replies import WriteReply, describe_unconfirmed_pin
from chanmesh.model.result import AgentStatus, Result, Retuning
from chanmesh.model.what_if import OUTDATED_REASON, WhatIfResult
from chanmesh.net.removal_marker import delete_removal_markers, has_removal_marker

REVOKED_READ_TIMEOUT_S = 0.1
"""No answer from the registry is expected."""

LINK_TIMEOUT_S = 3.0
"""How long a what-if waits for a neighbour to create its link. It does so a second after this agent joins."""

_REMOVAL_RETRY_INTERVAL_S = 1.0
_REVOKED_STATES = ("revoked", "replaced")


def _list_refuted_deferrers(core: Agent) -> set[str]:
    """Return the neighbours with a deferred constraint that is refuted. No proof of that may be kept."""
    with contextlib.suppress(UndecidedError):
        result = core.get_result()
        return {name.partition("/")[0] for name in result.excluded}.intersection(result.unverified)
    return set()


def _describe_stale_links(core: Agent, is_refreshed: bool) -> str:
    """Return why `core.links` may lack a constraint or a value, or "" if they are up to date."""
    doubt = "" if is_refreshed and core.is_ready else "the agent is not up to date with the coordinator"
    try:
        unverified = core.get_result().unverified
    except UndecidedError as error:
        return str(error)
    if not core.is_ready:
        return doubt
    if core.in_force is None and (core.state_epoch or core.links):
        return "the store lacks the channels in force"
    # A deferred member has no link, so nothing binds with it.
    peer = next((name for name in unverified if name in core.links), None)
    return doubt if peer is None else f"the link to {peer}, which is offline or in conflict, is not verified"


class AgentService:
    def __init__(
        self,
        runner: AgentRunner,
        token: str,
        directory: Path,
        get_connectivity: Callable[[], Connectivity],
        describe_paths: Callable[[], tuple[dict[str, str], dict[str, str]]],
    ) -> None:
        self.operator = runner.operator
        self.token = token
        self.radios = RadioService(runner, self.get_band_plan, get_connectivity, directory)
        self._runner = runner
        self._directory = directory
        self._get_connectivity = get_connectivity
        self._describe_paths = describe_paths
        self._mirror = runner.mirror
        self._writer = DocumentWriter(runner, get_connectivity)
        self._local_what_if_lock = asyncio.Lock()
        self._local_what_if: asyncio.Task[WhatIfResult] | None = None

    @property
    def is_ready(self) -> bool:
        return self._runner.core is not None and self._runner.core.is_ready

    @property
    def counters(self) -> dict[str, int]:
        return self._runner.counters

    def get_band_plan(self) -> BandPlan | None:
        """The file lacks a plan that arrived while the disk was full."""
        published = self._runner.band_plan
        return published.plan if published.version else read_band_plan(self._directory)

    async def clear_removal(self) -> None:
        """Delete the removal markers, once the store has the epoch of the removal."""
        while True:
            try:
                core = await establish_read(self._runner)
                await self._runner.wait_until_stored()
                if self._runner.core is core:
                    return delete_removal_markers(self._directory)
            except ChanmeshError:
                await asyncio.sleep(_REMOVAL_RETRY_INTERVAL_S)

    @property
    def was_removed(self) -> bool:
        return has_removal_marker(self._directory)

    def refresh_mirror(self) -> None:
        if self._mirror is not None:
            self._mirror.request_refresh()

    # Reads

    def get_status(self) -> AgentStatus:
        core, plan, mirror = self._runner.get_core(), self.get_band_plan(), self._mirror
        status = core.get_status()
        violations = () if plan is None else protections.describe_violations(plan, core)
        withdrawals = core.editor.list_pending_withdrawals()
        pending = chain(
            map(describe_unconfirmed_pin, self._writer.list_unconfirmed_pins(core)),
            protections.describe_withdrawals(
                sorted({*withdrawals, *core.attempts.list_requested_withdrawals()})
            ),
            protections.describe_pending_locks(core, plan),
            protections.describe_pending_acceptances(core),
        )
        relayed, unreachable = self._describe_paths()
        # The mesh follows a name for a while after the document has dropped it.
        unreachable = {name: reason for name, reason in unreachable.items() if name in status.neighbours}
        connectivity = replace(self._get_connectivity(), relayed=relayed, unreachable=unreachable)
        # After a lost registry, the protocol has to take a mistyped name for that of an offline member.
        neighbours = {
            name: "absent" if connectivity.unreachable.get(name) == UNKNOWN_NAME_REASON else presence
            for name, presence in status.neighbours.items()
            if presence == "offline"
        }
        status = replace(status, neighbours=status.neighbours | neighbours, connectivity=connectivity)
        causes = consent.classify_unbound(core.document_in_force, core.links, status)
        state = "revoked" if connectivity.coordinator in _REVOKED_STATES else status.state
        status = add_durable_state(self._runner, status)
        is_current = connectivity.coordinator == "connected" and core.is_ready
        is_removed = not is_current and has_removal_marker(self._directory)
        return replace(
            status,
            state=state,
            consent_requests=consent.list_open_requests(
                core.declarations, core.links, status.consent_requests
            ),
            declined=causes.get("declined", ()),
            unbound_causes=causes,
            has_unconfirmed_lock=self._writer.has_unconfirmed_lock(core),
            has_withdrawn_acceptance=core.editor.withdrawals.has_acceptance,
            last_known=None
            if state == "revoked" or is_removed or core.is_frozen or status.is_restored
            else status.last_known,
            first_epoch=None if (first := core.history.find_next_result(0)) is None else first.epoch,
            history_gaps=tuple(core.history.list_gaps()),
            band_plan=plan,
            band_plan_violations=tuple(islice(violations, protections.MAX_LISTED_COUNT)),
            pending_protections=tuple(islice(pending, protections.MAX_LISTED_COUNT)),
            pending_withdrawals=tuple(withdrawals),
            is_frozen=core.is_frozen,
            needs_replacement=core.needs_replacement,
            second_copy=(mirror and mirror.copy) or OperatorDirectory(self._directory).read_last_backup(),
            has_mirror=mirror is not None,
            mirror_error=mirror.error if mirror else "",
            copy_warnings=tuple(
                filter(
                    None, (mirror and mirror.notice, OperatorDirectory(self._directory).read_backup_error())
                )
            ),
        )

    def list_neighbour_constraints(self) -> list[IncomingConstraint]:
        core = self._runner.get_core()
        counts = Counter(cause for retuning in core.history.list_retunings() for cause in retuning.causes)
        ends = {peer: (link.own.declaration, link.peer.declaration) for peer, link in core.links.items()}
        if (draft := core.build_draft()) is not None:
            empty = UNKNOWN_END.declaration
            ends = {peer: (draft.ends.get(peer, empty), other) for peer, other in draft.peer_ends.items()}
        index = None if core.needs_replacement else core.declarations
        return consent.list_incoming_constraints(index, ends, counts)

    def list_retunings(self) -> list[Retuning]:
        return list_durable_retunings(self._runner)

    def get_disclosure(self) -> dict[str, CellDisclosure]:
        return self._runner.get_core().build_cell_disclosures()

    async def get_document(self) -> tuple[int, Document]:
        """Return the latest revision and its document, once that revision is durable.

        A write that was interrupted has not waited for the mirror. Its repeat finds nothing left to save.
        """
        core = self._runner.get_core()
        revision, document = core.saved_revision, core.document
        if self._runner.has_unsynced_request:
            await self._runner.wait_until_stored()
        await self._runner.wait_for_working_mirror(inf)
        return revision, document

    async def get_document_in_force(self) -> tuple[int, Document]:
        """Return the revision that the latest epoch puts in force, and its document. Revision 0 is empty."""
        core = self._runner.get_core()
        if not core.needs_replacement:
            with self._explain_refusal():
                core = await establish_read(self._runner)
        if core.is_frozen:
            raise FrozenError(FROZEN_REASON if core.needs_replacement else "the revision in force is lost")
        document = core.document_in_force
        if core.in_force is not None:
            return core.in_force.revision, document
        if core.state_epoch and not document.cells:
            raise UndecidedError("the store lacks the variant in force until the saved revision commits")
        return (core.get_status().solved_revision if core.state_epoch else 0), document

    async def get_draft(self) -> Document:
        """Return what a frozen member's replacement is compared with."""
        await refresh_links(self._runner)
        await wait_for_draft(self._runner)
        core = self._runner.get_core()
        if not core.needs_replacement or (draft := core.build_draft()) is None:
            raise ConflictError("the agent waits for no replacement of lost revisions, so it has no draft")
        return build_draft_document(core.document, draft.ends, draft.channels)

    async def read_assignment(
        self,
        epoch: int | None = None,
        after: int | None = None,
        revision: int | None = None,
        timeout_s: float | None = None,
    ) -> Result:
        if self._get_connectivity().coordinator in _REVOKED_STATES:
            timeout_s = REVOKED_READ_TIMEOUT_S
        with self._explain_refusal():
            return await read_result(self._runner, epoch, after, revision, timeout_s)

    async def get_explanation(self) -> Explanation:
        with self._explain_refusal():
            return (await establish_read(self._runner)).get_explanation()

    async def find_availability(self, cell: str) -> ChannelAvailability:
        from chanmesh.agent.availability import find_availability  # On demand, to save memory.

        is_refreshed, warning = await refresh_links(self._runner), ""
        core = self._runner.get_core()
        if core.needs_replacement:
            raise FrozenError(FROZEN_REASON)
        if is_refreshed and core.in_force is not None:
            peers = set(core.declarations.peers_by_cell.get(cell, ()))
            warning = await self._wait_for_links(core, peers, inf)
        plan = self.get_band_plan()
        if (announcement := self._runner.band_plan.schedule.announcement) is not None:
            plan = announcement.plan.intersect_plan(plan)  # No cell may move onto an announced channel.
        state = dict(core.links), get_committed_values(core), plan, core.applied_epoch
        warning = _describe_stale_links(core, is_refreshed) or warning
        return await asyncio.to_thread(find_availability, cell, core.declarations, *state, warning)

    @contextlib.contextmanager
    def _explain_refusal(self) -> Iterator[None]:
        """Name the real cause of a read that fails because the coordinator refuses this agent."""
        try:
            yield
        except UndecidedError:
            connectivity = self._get_connectivity()
            if connectivity.coordinator not in get_args(RefusalKind):
                raise
            raise UndecidedError(f"the coordinator refuses this agent: {connectivity.reason}") from None

    # Writes

    async def replace_document(
        self, document: Document, if_match: int | None = None, idempotency: Idempotency | None = None
    ) -> int:
        edit = create_replacement(document)._replace(if_match=if_match, idempotency=idempotency)
        return (await self.edit_document(edit)).revision

    async def patch_document(
        self, patch: object, if_match: int | None = None, idempotency: Idempotency | None = None
    ) -> int:
        edit = Edit(lambda saved: apply_patch(saved, patch), if_match=if_match, idempotency=idempotency)
        return (await self.edit_document(edit)).revision

    async def edit_document(self, edit: Edit) -> WriteReply:
        return await self._writer.save_edit(edit)

    def is_repeat(self, idempotency: Idempotency) -> bool:
        return self._runner.get_core().editor.find_repeat(idempotency) is not None

    # What-ifs

    async def run_what_if(
        self, edit: Edit, is_local: bool, timeout_s: float, is_disclosing: bool = False
    ) -> WhatIfResult:
        """Return what saving `edit` would do. Without `is_local`, it may ask the neighbours.

        Only with `is_disclosing` may that show them more than the saved document does. After a concurrent
        save, it starts again from the new document.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_s
        cores: list[UnsatCore] = []
        while (result := await self._answer_what_if(edit, is_local, deadline, is_disclosing, cores)) is None:
            if loop.time() >= deadline:
                return WhatIfResult("undecided", reason=OUTDATED_REASON)
        return result

    async def _answer_what_if(
        self, edit: Edit, is_local: bool, deadline: float, is_disclosing: bool, cores: list[UnsatCore]
    ) -> WhatIfResult | None:
        """Return None if a save or a new link has outdated the answer, or a save would hold other entries.

        `cores` collects the contradictions that the searches find.
        """
        # On demand, to save memory.
        from chanmesh.agent.what_if import (
            answer_locally,
            complete_solution,
            find_unlinked_peers,
            list_disclosures,
        )

        timeout_s = deadline - asyncio.get_running_loop().time()
        is_refreshed = await refresh_links(self._runner, timeout_s / 2)
        if edit.is_replacement:
            await wait_for_draft(self._runner)
        try:
            async with asyncio.timeout_at(deadline), self._local_what_if_lock:
                if self._local_what_if is not None:
                    await asyncio.wait([self._local_what_if])  # Its thread outlasts a timeout.
                core = self._runner.get_core()
                whole, _, changes, _ = core.editor.check_edit(limit_memory(edit), is_refreshed)
                preview = core.preview_save(whole, cores)
                document, revision = preview.declarations.document, core.saved_revision
                base = core.what_ifs.get_base(preview)
                links, values = dict(core.links), get_committed_values(core)
                state = links, values, core.applied_epoch, revision
                is_first, doubt = core.in_force is None, _describe_stale_links(core, is_refreshed)
                self._local_what_if = asyncio.create_task(
                    asyncio.to_thread(answer_locally, document, *state, doubt, is_first, preview)
                )
                result = await asyncio.shield(self._local_what_if)
        except TimeoutError:
            return WhatIfResult(
                "undecided", reason="the local check did not end within the timeout", is_local=True
            )
        is_open = result.status != "unsatisfiable" and not (is_first or doubt)
        if is_open and (unlinked := find_unlinked_peers(core, document, links)):
            if reason := await self._wait_for_links(core, unlinked, deadline):
                result = WhatIfResult("undecided", reason=reason, is_local=True, requests=result.requests)
            elif not unlinked.isdisjoint(core.links):
                return None
        if result.status == "fits" and result.assignment and not result.declarers:
            core.what_ifs.record_answer(document, links, values, result.assignment)
        is_outdated = self._runner.core is not core or core.what_ifs.get_base(preview) != base
        if is_outdated and result.assignment is None:
            return None
        if result.status == "undecided" and not (is_disclosing or is_first):
            indexes = (core.declarations, core.declarations_in_force, preview.declarations)
            result = replace(result, disclosures=list_disclosures(*indexes))
        found = None if (local := result.explanation) is None else UnsatCore(local.cells, local.rules)
        if result.status == "undecided" and is_refreshed and not (is_first or is_local or result.disclosures):
            answer, found = await self._ask_neighbours(preview, deadline)
            if answer.status == "undecided" and core.what_ifs.get_base(preview) != base:
                return None
            result = replace(answer, unbound=result.unbound, requests=result.requests)
        if result.status == "unsatisfiable" and found is not None:
            if core.what_ifs.get_base(preview) != base:
                return None
            cores.append(found)
            if not core.preview_save(whole, cores).holds_nothing_beyond(preview):
                return None
        result = complete_solution(result, preview, links)
        if doubt and result.reason == doubt:  # Missing links would pass for missing consent.
            result = replace(result, unbound=())
        if result.assignment is not None:
            released = core.what_ifs.list_unblocked_neighbours(document, _list_refuted_deferrers(core))
            released.update(core.list_released_neighbours(document))
            result = replace(result, released_neighbours=tuple(sorted(released)))
        if result.status == "fits":
            # The answer is valid even if its channels cannot be stored for a save after a restart.
            with contextlib.suppress(ChanmeshError, TimeoutError):
                remaining_s = deadline - asyncio.get_running_loop().time()
                async with asyncio.timeout(min(REFRESH_TIMEOUT_S, remaining_s)):
                    await self._runner.wait_until_stored()
        return replace(result, consent_changes=changes, held=preview.held)

    async def _wait_for_links(self, core: Agent, peers: set[str], deadline: float) -> str:
        """Wait for a link to each of `peers` that shares a cell. Return "", or why one may be missing."""
        reason = "the coordinator has not listed the neighbours"
        if (naming_peers := core.session.naming_peers) is None:
            return reason
        remaining_s = deadline - asyncio.get_running_loop().time()
        with contextlib.suppress(TimeoutError, UndecidedError):
            async with asyncio.timeout(min(LINK_TIMEOUT_S, remaining_s / 2)):
                while missing := peers.intersection(naming_peers).difference(core.links):
                    reason = f"{min(missing)} shares a cell with you, and has not sent its channel yet"
                    await self._runner.wait_for_progress()
                return ""
        return reason

    async def _ask_neighbours(
        self, preview: Preview, deadline: float
    ) -> tuple[WhatIfResult, UnsatCore | None]:
        """Return the answer, and the own part of its proof."""
        from chanmesh.agent.what_if import add_retunings

        runner = self._runner
        core = runner.get_core()
        try:
            what_if = core.start_what_if(preview)
        except ConflictError as error:
            return WhatIfResult("undecided", reason=str(error)), None
        try:
            runner.request_step()
            async with asyncio.timeout_at(deadline):
                while runner.core is core:
                    if (result := what_if.result) is not None:
                        values = get_committed_values(core)
                        return add_retunings(result, preview.declarations.document, values), what_if.core
                    await runner.wait_for_progress()
            return WhatIfResult("undecided", reason="the agent restarted during the search"), None
        except TimeoutError:
            return WhatIfResult("undecided", reason="the search did not end within the timeout"), None
        finally:
            core.what_ifs.remove_what_if(what_if)
            runner.request_step()
