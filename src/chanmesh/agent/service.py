"""What an operator can ask of its own agent. The HTTP API is a thin layer over `AgentService`."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from itertools import islice
from pathlib import Path
from typing import get_args

from msgspec import msgpack
from msgspec.structs import replace

from chanmesh.agent import consent, protections
from chanmesh.agent.api.backend import Edit, Idempotency
from chanmesh.agent.memory import estimate_growth_bytes, require_memory, translate_memory_error
from chanmesh.agent.radio_service import RadioService
from chanmesh.agent.reads import add_durable_state, establish_read, list_durable_retunings, read_result
from chanmesh.agent.runner import AgentRunner
from chanmesh.agent.write_effects import load_changes, store_changes
from chanmesh.control_protocol.band_plan_file import read_band_plan
from chanmesh.core.agent import Agent
from chanmesh.errors import ChanmeshError, ConflictError, InputError, RevisionMismatchError, UndecidedError
from chanmesh.model.band_plan import BandPlan, check_document
from chanmesh.model.connectivity import REPLACED_KEY_REASON, UNKNOWN_NAME_REASON, Connectivity, RefusalKind
from chanmesh.model.consent import CellDisclosure, ConsentChange, ConsentChangeError, IncomingConstraint
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.parsing import apply_patch
from chanmesh.model.replies import WriteReply, describe_unconfirmed_lock
from chanmesh.model.restrictions import apply_band_plan, may_state_lock
from chanmesh.model.result import AgentStatus, Result, Retuning
from chanmesh.model.what_if import WhatIfResult
from chanmesh.net.removal_marker import delete_removal_markers, has_removal_marker

MAX_LISTED_VIOLATION_COUNT = 20
WITHDRAWAL_TIMEOUT_S = 3.0
"""How long the reply to a withdrawal of consent waits for its verdict."""
REVOKED_READ_TIMEOUT_S = 0.1
"""No answer from the registry is expected."""

REFRESH_TIMEOUT_S = 2.0
"""How long a guard or a what-if waits for the latest links, before it takes them as unknown."""
LINK_TIMEOUT_S = 3.0
"""How long a what-if waits for a neighbour to create its link. It does so a second after this agent joins."""

_REMOVAL_RETRY_INTERVAL_S = 1.0
_WITHDRAWALS_KEY = "withdrawals"


def _load_withdrawals(core: Agent) -> set[consent.Grant]:
    data = core.metadata.get(_WITHDRAWALS_KEY)
    return set() if data is None else msgpack.decode(data, type=set[consent.Grant])


def _get_committed_values(core: Agent) -> dict[str, int]:
    return {} if core.in_force is None else core.in_force.assignment


def _list_pending_withdrawals(core: Agent) -> list[str]:
    return list(protections.describe_withdrawals(core))


def _list_stale_peers(core: Agent, is_refreshed: bool) -> Collection[str]:
    """Return the neighbours that may have a constraint in force which `core.links` lacks."""
    if is_refreshed:
        with contextlib.suppress(UndecidedError):
            result = core.get_result()
            peers = core.links.keys() & result.unverified
            if result.channels is None:  # A refutation without channels lists no unverified peer.
                peers.update(peer for peer, link in core.links.items() if link.state)
            return {peer for peer in peers if not core.links[peer].is_assumed}
    return core.links.keys() | core.list_voted_peers()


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
        self, runner: AgentRunner, token: str, directory: Path, get_connectivity: Callable[[], Connectivity]
    ) -> None:
        self.operator = runner.operator
        self.token = token
        self.radios = RadioService(runner, self.get_band_plan, get_connectivity, directory)
        self._runner = runner
        self._directory = directory
        self._get_connectivity = get_connectivity
        self._local_what_if_lock = asyncio.Lock()
        self._local_what_if: asyncio.Task[WhatIfResult] | None = None

    @property
    def is_ready(self) -> bool:
        return self._runner.core is not None and self._runner.core.is_ready

    @property
    def has_lost_revisions(self) -> bool:
        core = self._runner.get_core()
        try:
            core.get_result()  # Far cheaper than the status of a hub.
        except UndecidedError:
            return core.get_status().lost_revisions is not None
        return False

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
                await self._runner.wait_until_durable()
                if self._runner.core is core:
                    return delete_removal_markers(self._directory)
            except ChanmeshError:
                await asyncio.sleep(_REMOVAL_RETRY_INTERVAL_S)

    @property
    def was_removed(self) -> bool:
        return has_removal_marker(self._directory)

    # Reads

    def get_status(self) -> AgentStatus:
        core, plan = self._runner.get_core(), self.get_band_plan()
        status = core.get_status()
        violations = (
            ()
            if plan is None
            else protections.describe_violations(plan, core.document, _get_committed_values(core))
        )
        pending = _list_pending_withdrawals(core)
        pending += protections.describe_pending_locks(core.document, _get_committed_values(core))
        pending += protections.describe_pending_acceptances(core)
        connectivity = self._get_connectivity()
        # After a lost registry, the protocol has to take a mistyped name for that of an offline member.
        neighbours = {
            name: "absent" if connectivity.unreachable.get(name) == UNKNOWN_NAME_REASON else presence
            for name, presence in status.neighbours.items()
            if presence == "offline"
        }
        status = replace(status, neighbours=status.neighbours | neighbours)
        causes = consent.classify_unbound(core.document_in_force, core.links, status)
        state = "revoked" if connectivity.coordinator == "revoked" else status.state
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
            has_unconfirmed_lock=self._has_unconfirmed_lock(core),
            has_withdrawn_acceptance=any(grant.name for grant in _load_withdrawals(core)),
            last_known=None
            if state == "revoked" or is_removed or status.lost_revisions or status.is_restored
            else status.last_known,
            first_epoch=None if (first := core.history.find_next_result(0)) is None else first.epoch,
            connectivity=connectivity,
            band_plan=plan,
            band_plan_violations=tuple(islice(violations, MAX_LISTED_VIOLATION_COUNT)),
            pending_protections=tuple(pending[:MAX_LISTED_VIOLATION_COUNT]),
            pending_withdrawals=tuple(protections.find_pending_withdrawals(core)),
        )

    def list_neighbour_constraints(self) -> list[IncomingConstraint]:
        core = self._runner.get_core()
        counts = Counter(cause for retuning in core.history.list_retunings() for cause in retuning.causes)
        copied = core.copied_links
        lost_peers = copied.keys() if self.has_lost_revisions else ()
        return consent.list_incoming_constraints(
            core.declarations, {**core.links, **copied}, counts, lost_peers
        )

    def list_retunings(self) -> list[Retuning]:
        return list_durable_retunings(self._runner)

    def get_disclosure(self) -> dict[str, CellDisclosure]:
        return self._runner.get_core().build_cell_disclosures()

    async def get_document(self) -> tuple[int, Document]:
        """Return the latest revision and its document, once that revision is durable."""
        core = self._runner.get_core()
        revision, document = core.saved_revision, core.document
        if self._runner.has_unsynced_request:
            await self._runner.wait_until_durable()
        return revision, document

    async def get_document_in_force(self) -> tuple[int, Document]:
        """Return the revision that the latest epoch puts in force, and its document. Revision 0 is empty."""
        with self._explain_refusal():
            core = await establish_read(self._runner)
        if core.in_force is None and self.has_lost_revisions:
            core.get_result()  # Raises `UndecidedError`, which names the lost revision.
        return (0 if core.in_force is None else core.in_force.revision), core.document_in_force

    async def read_assignment(
        self,
        epoch: int | None = None,
        after: int | None = None,
        revision: int | None = None,
        timeout_s: float | None = None,
    ) -> Result:
        if self._get_connectivity().coordinator == "revoked":
            timeout_s = REVOKED_READ_TIMEOUT_S
        with self._explain_refusal():
            return await read_result(self._runner, epoch, after, revision, timeout_s)

    async def get_explanation(self) -> Explanation:
        with self._explain_refusal():
            return (await establish_read(self._runner)).get_explanation()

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
        edit = Edit(lambda _: document, is_replacement=True)
        return (await self.edit_document(edit, if_match, idempotency)).revision

    async def patch_document(
        self, patch: object, if_match: int | None = None, idempotency: Idempotency | None = None
    ) -> int:
        edit = Edit(lambda saved: apply_patch(saved, patch))
        return (await self.edit_document(edit, if_match, idempotency)).revision

    async def edit_document(
        self, edit: Edit, if_match: int | None = None, idempotency: Idempotency | None = None
    ) -> WriteReply:
        """Return once the new revision is durable. The reply warns of a pending withdrawal or lock."""
        runner = self._runner
        earlier = _list_pending_withdrawals(runner.get_core())
        try:
            reply = await self._save_edit(edit, if_match, idempotency)
        except UndecidedError:
            # A restored store saves nothing until it has caught up.
            with contextlib.suppress(UndecidedError):
                await establish_read(runner)
            reply = await self._save_edit(edit, if_match, idempotency)
        core = runner.get_core()
        await runner.wait_until_durable()
        if self._has_unconfirmed_lock(core) and may_state_lock(edit.apply, core.document):
            await self._confirm_locks(reply.revision)
        if core.is_ready and set(_list_pending_withdrawals(core)).difference(earlier):
            with contextlib.suppress(ChanmeshError, TimeoutError):
                async with asyncio.timeout(WITHDRAWAL_TIMEOUT_S):
                    await read_result(runner, None, None, reply.revision, None)
        core = runner.core or core
        pending = _list_pending_withdrawals(core)
        pending += protections.describe_pending_locks(core.document, _get_committed_values(core))
        if core.has_unconfirmed_lock:
            pending.insert(0, "An earlier lock is not confirmed: its cell may have moved.")
        return replace(reply, warning=" ".join(pending[:MAX_LISTED_VIOLATION_COUNT]))

    def is_repeat(self, idempotency: Idempotency) -> bool:
        return self._runner.get_core().revisions.find_idempotent_revision(*idempotency) is not None

    def _has_unconfirmed_lock(self, core: Agent) -> bool:
        """After a key replacement, an agent with another store can move a cell that this one locks."""
        return core.has_unconfirmed_lock or (
            self._get_connectivity().reason == REPLACED_KEY_REASON
            and any(cell.locked is not None for cell in core.document.cells.values())
        )

    async def _confirm_locks(self, revision: int) -> None:
        """Wait until the leader has withdrawn or committed the votes that would move a locked cell."""
        try:
            await establish_read(self._runner)
        except UndecidedError:
            raise UndecidedError(describe_unconfirmed_lock(revision)) from None

    async def _refresh_links(self, timeout_s: float) -> bool:
        """Return whether the links are those of the latest epoch. A session alone does not show that."""
        if self.is_ready:
            with contextlib.suppress(UndecidedError):
                return (await establish_read(self._runner, timeout_s)).is_ready
        return False

    async def _save_edit(
        self,
        edit: Edit,
        if_match: int | None,
        idempotency: Idempotency | None,
        is_refreshed: bool | None = None,
    ) -> WriteReply:
        """`is_refreshed` is None until the edit turns out to depend on the latest links."""
        if edit.is_replacement and self.has_lost_revisions:
            await protections.wait_for_copies(self._runner.get_core())
        core = self._runner.get_core()
        if (
            idempotency is not None
            and (revision := core.revisions.find_idempotent_revision(*idempotency)) is not None
        ):
            return WriteReply(self.operator, revision, changes=load_changes(core, revision))
        if if_match is not None and if_match != core.saved_revision:
            raise RevisionMismatchError(f"the saved revision is {core.saved_revision}, not {if_match}")
        in_force = 0 if core.in_force is None else core.in_force.revision
        if edit.revision_in_force not in (None, in_force):
            raise RevisionMismatchError(f"the revision in force is {in_force}, not {edit.revision_in_force}")
        document, changes = self._check_edit(core, edit, bool(is_refreshed))
        if is_refreshed is None and consent.depends_on_links(core.document, document):
            is_refreshed = await self._refresh_links(REFRESH_TIMEOUT_S)
            return await self._save_edit(edit, if_match, idempotency, is_refreshed)
        if any(change.kind not in (*edit.confirmed, "drop") for change in changes):
            raise ConsentChangeError([change for change in changes if change.kind not in edit.confirmed])
        withdrawals = _load_withdrawals(core)
        updated = consent.update_withdrawals(withdrawals, core.declarations, document, core.links)
        revision = core.save_document(
            document,
            idempotency,
            edit.is_replacement,
            edit.keeps_consent,
            edit.keeps_refusals,
            "unbind" in edit.confirmed,
            is_unsharing=edit.is_unsharing,
        )
        if updated != withdrawals:
            core.metadata.put(_WITHDRAWALS_KEY, msgpack.encode(sorted(updated)))
        if changes and idempotency is not None:
            store_changes(core, revision, changes)
        return WriteReply(self.operator, revision, changes=tuple(changes))

    def _check_edit(
        self, core: Agent, edit: Edit, is_refreshed: bool
    ) -> tuple[Document, list[ConsentChange]]:
        """Return the valid document that `edit` makes, and its effects on consent and locks."""
        saved = core.document
        with translate_memory_error("the change"):
            document = edit.apply(saved)
        require_memory(estimate_growth_bytes(saved, document), "the change")
        if document.operator != self.operator:
            raise InputError(f"operator is {document.operator!r}; expected {self.operator!r}")
        lacks_document = self.has_lost_revisions or (core.in_force is None and core.state_epoch)
        if not (edit.is_replacement and lacks_document):  # A lost document may list withdrawn channels.
            check_document(self.get_band_plan(), document, saved, core.document_in_force)
        is_strict = edit.is_replacement or not is_refreshed  # A replacement can withdraw by omission.
        stale_peers = _list_stale_peers(core, is_refreshed)
        if self.has_lost_revisions:  # The copies know more than `saved`, unless its state is in force.
            is_strict, stale_peers = core.in_force is not None, core.list_uncopied_peers()
        changes = consent.find_consent_changes(
            core.declarations,
            document,
            core.links,
            _load_withdrawals(core),
            is_strict,
            stale_peers,
            core.list_outdated_peers() if is_refreshed else core.links,
        )
        changes += protections.find_dropped(saved, document)
        if edit.is_replacement:
            changes += protections.find_removed_cells(
                document, core, saved if self.has_lost_revisions else None
            )
        if edit.is_replacement and self.has_lost_revisions:
            changes += protections.find_lost_entries(document, core, edit.keeps_consent)
            changes += core.list_resharings(document, edit.keeps_consent)
            changes = list(dict.fromkeys(changes))
        return document, changes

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
        while (result := await self._answer_what_if(edit, is_local, deadline, is_disclosing)) is None:
            if loop.time() >= deadline:
                return WhatIfResult("undecided", reason="another change was saved during the search")
        return result

    async def _answer_what_if(
        self, edit: Edit, is_local: bool, deadline: float, is_disclosing: bool
    ) -> WhatIfResult | None:
        """Return None if a save or a new link has outdated the answer."""
        # On demand, to save memory.
        from chanmesh.agent.what_if import answer_locally, find_unlinked_peers, list_disclosures

        timeout_s = deadline - asyncio.get_running_loop().time()
        is_refreshed = await self._refresh_links(min(REFRESH_TIMEOUT_S, timeout_s / 2))
        try:
            async with asyncio.timeout_at(deadline), self._local_what_if_lock:
                if self._local_what_if is not None:
                    await asyncio.wait([self._local_what_if])  # Its thread outlasts a timeout.
                core = self._runner.get_core()
                if self.has_lost_revisions and not edit.is_replacement:
                    raise ConflictError(_describe_stale_links(core, is_refreshed))
                document, changes = self._check_edit(core, edit, is_refreshed)
                document = apply_band_plan(document, self.get_band_plan())
                revision = core.saved_revision
                links, values = dict(core.links), _get_committed_values(core)
                state = links, values, core.applied_epoch, revision
                is_first, doubt = core.in_force is None, _describe_stale_links(core, is_refreshed)
                self._local_what_if = asyncio.create_task(
                    asyncio.to_thread(
                        answer_locally,
                        document,
                        *state,
                        doubt,
                        is_first,
                        core.what_ifs.derive_index(document),
                    )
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
        if result.status == "undecided" and not is_disclosing:
            disclosures = list_disclosures(self._runner.get_core().declarations, document)
            result = replace(result, disclosures=disclosures)
        if result.status == "undecided" and is_refreshed and not (is_first or is_local or result.disclosures):
            if self._runner.get_core().saved_revision != revision:
                return None
            answer = await self._ask_neighbours(document, deadline)
            if answer.status == "undecided" and core.saved_revision != revision:
                return None
            result = replace(answer, unbound=result.unbound, requests=result.requests)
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
                    await self._runner.wait_until_durable()
        return replace(result, consent_changes=tuple(changes))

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

    async def _ask_neighbours(self, document: Document, deadline: float) -> WhatIfResult:
        from chanmesh.agent.what_if import add_retunings

        runner = self._runner
        core = runner.get_core()
        try:
            what_if = core.start_what_if(document)
        except ConflictError as error:
            return WhatIfResult("undecided", reason=str(error))
        try:
            runner.request_step()
            async with asyncio.timeout_at(deadline):
                while runner.core is core:
                    if (result := what_if.result) is not None:
                        return add_retunings(result, document, _get_committed_values(core))
                    await runner.wait_for_progress()
            return WhatIfResult("undecided", reason="the agent restarted during the search")
        except TimeoutError:
            return WhatIfResult("undecided", reason="the search did not end within the timeout")
        finally:
            core.what_ifs.remove_what_if(what_if)
            runner.request_step()
