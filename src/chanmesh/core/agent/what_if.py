"""The operator's what-ifs: attempts at a document that is not saved, which never commit."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from hashlib import blake2b

from msgspec.msgpack import encode

from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.unsat_core import UnsatCore, build_explanation, list_usable_constraints
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.held.preview import Preview
from chanmesh.core.agent.link.state import Link
from chanmesh.core.options import MAX_RETRY_COUNT
from chanmesh.core.transaction import Table
from chanmesh.errors import ConflictError
from chanmesh.model.document import Document
from chanmesh.model.what_if import OUTDATED_REASON, WhatIfResult, describe_swap
from chanmesh.wire.control import Closure, Outcome, count_yields
from chanmesh.wire.peer import AttemptKind

MAX_OPEN_COUNT = 2
MAX_FITTED_COUNT = 16
BLOCKED_TTL_S = 300.0
"""A change that is still blocked is retried several times within this."""
_FITTED_KEY = "fitted"


def _hash_document(document: Document) -> bytes:
    return blake2b(encode(document, order="deterministic"), digest_size=16).digest()


def _hash_state(links: Mapping[str, Link], values: Mapping[str, int]) -> bytes:
    ends = [(peer, links[peer].own, links[peer].peer) for peer in sorted(links)]
    return blake2b(encode((ends, sorted(values.items()))), digest_size=16).digest()


@dataclass(eq=False, slots=True)
class WhatIf:
    preview: Preview
    base: object
    """What `preview` was derived from. After a change of it, `preview` may share what is withdrawn."""
    attempt: AttemptState | None = None
    retry_count: int = 0
    yield_count: int = 0
    result: WhatIfResult | None = None
    core: UnsatCore | None = None
    """The own part of the proof, if `result` is `unsatisfiable`."""


class WhatIfTable:
    def __init__(self, context: AgentContext, attempts: AttemptTable) -> None:
        self._context = context
        self._attempts = attempts
        self.finished_count = 0
        row = context.transaction.load(_FITTED_KEY, tuple[bytes, dict[bytes, dict[str, int]]])
        self._fitted = row[1] if row else {}
        """The channels of the last answers that are `fits`, by the digest of their document."""
        self._fitted_state = row[0] if row else b""
        """The digest of the committed links and values on which they hold."""
        self._what_ifs: list[WhatIf] = []
        self._blocked = Table(context.transaction, "blocked_change/", str, tuple[str, ...])
        """For the owner of each blocked change, the neighbours in its attempts."""
        self._blocked_at = dict.fromkeys(self._blocked, context.wall_clock() or 0.0)
        """The wall time of its last attempt or of this start, because no retry reaches a stopped agent."""
        self._expiry_check_at = 0.0

    def add_what_if(self, preview: Preview) -> WhatIf:
        if len(self._what_ifs) >= MAX_OPEN_COUNT:
            raise ConflictError(f"{MAX_OPEN_COUNT} what-ifs are asking the neighbours already")
        self._what_ifs.append(WhatIf(preview, self.get_base(preview)))
        self._context.has_event = True
        return self._what_ifs[-1]

    def remove_what_if(self, what_if: WhatIf) -> None:
        self._what_ifs.remove(what_if)
        self._context.has_event = True
        if what_if.attempt is not None:
            self._attempts.leave_attempt(what_if.attempt.id.number)

    def get_base(self, preview: Preview) -> object:
        """Return what must stay equal for `preview` to be valid. Held entries have the versions in force."""
        committed = self._context.committed
        in_force = committed.header.in_force if preview.held else None
        return self._context.revisions.saved, in_force, committed.restrictions.plan_version

    def start_attempts(self, now: float) -> None:
        self._remove_expired_changes()
        committed = self._context.committed
        for what_if in self._what_ifs:
            if what_if.result is None and what_if.base != self.get_base(what_if.preview):
                self._end_outdated(what_if)
            is_open = what_if.attempt is not None and what_if.attempt.id.number in self._attempts.open
            if what_if.result is None and not is_open and committed.is_in_force:
                index = what_if.preview.declarations
                arguments = (committed.header.in_force, what_if.retry_count, now, index, what_if.yield_count)
                what_if.attempt = self._attempts.start_attempt(AttemptKind.WHAT_IF, *arguments)

    def _end_outdated(self, what_if: WhatIf) -> None:
        what_if.result = WhatIfResult("undecided", reason=OUTDATED_REASON)
        self.finished_count += 1
        if what_if.attempt is not None:
            self._attempts.leave_attempt(what_if.attempt.id.number)

    def record_answer(
        self,
        document: Document,
        links: Mapping[str, Link],
        values: Mapping[str, int],
        assignment: Mapping[str, int],
    ) -> None:
        """`document` fits with `assignment`, while the committed state has `links` and `values`."""
        if self._fitted_state != (state := _hash_state(links, values)):
            self._fitted, self._fitted_state = {}, state
        previous = self._fitted.pop(digest := _hash_document(document), None)
        self._fitted[digest] = dict(assignment)
        if len(self._fitted) > MAX_FITTED_COUNT:
            del self._fitted[next(iter(self._fitted))]
        if previous != assignment:
            self._store_answers()

    def _store_answers(self) -> None:
        self._context.transaction.put(_FITTED_KEY, (self._fitted_state, self._fitted))
        self._context.transaction.require_sync()

    def reuse_answer(self) -> None:
        """Start a save from the channels with which its document `fits`. Another search may miss them."""
        committed, saved = self._context.committed, self._context.revisions.saved
        for attempt in self._attempts.open.values() if self._fitted else ():
            is_own = attempt.id.kind is AttemptKind.CHANGE and self._context.operator in attempt.id.initiators
            if not is_own or attempt.is_searching or attempt.revision.number != saved.number:
                continue
            values = committed.header.values if committed.is_in_force else {}
            if self._fitted_state != _hash_state(committed.links, values):
                self._fitted, self._fitted_state, attempt.start_values = {}, b"", None
                self._context.transaction.delete(_FITTED_KEY)
            else:
                document = committed.get_index(attempt.revision).document
                if (digest := _hash_document(document)) not in self._fitted and attempt.revision.deferred:
                    digest = _hash_document(committed.get_index(attempt.revision.completed).document)
                attempt.start_values = self._fitted.get(digest)

    def list_unblocked_neighbours(self, document: Document, others: Iterable[str] = ()) -> set[str]:
        """Return `others` and the neighbours in blocked changes, if `document` relaxes any entry in force.

        A blocked change has no audited proof, so the entries that it depends on are unknown.
        """
        committed = self._context.committed
        peers = {
            peer for owner, names in self._blocked.items() if not self._is_expired(owner) for peer in names
        }.union(others)
        if not peers:
            return peers
        index = committed.index
        ends = {peer: link.peer.declaration for peer, link in committed.links.items()}
        used = {peer: list_usable_constraints(index.get_declaration(peer), end) for peer, end in ends.items()}
        entries = UnsatCore(index.document.cells, index.document.rules, used, ends)
        return set() if entries.is_contained_in(index.derive_index(document)) else peers

    def _remove_expired_changes(self) -> None:
        """A restart would renew them. The scan is rare, because each event calls this."""
        if self._blocked and (time := self._context.wall_clock() or 0.0) >= self._expiry_check_at:
            self._expiry_check_at = time + BLOCKED_TTL_S / 10
            self._blocked.remove(*filter(self._is_expired, self._blocked))

    def _is_expired(self, owner: str) -> bool:
        return self._blocked_at[owner] + BLOCKED_TTL_S <= (self._context.wall_clock() or 0.0)

    def _track_blocked_change(self, attempt: AttemptState, closure: Closure) -> None:
        for owner in sorted(set(attempt.id.initiators) - {self._context.operator}):
            if closure.outcome is Outcome.ABORTED and closure.waiting_for:
                self._blocked_at[owner] = self._context.wall_clock() or 0.0
                # An outage or a restart can end an attempt before every neighbour has sent a frame.
                peers = tuple(sorted({*self._blocked.get(owner, ()), *attempt.list_active_peers()}))
                if self._blocked.get(owner) != peers:
                    self._blocked.put(owner, peers)
                    self._context.transaction.require_sync()
            elif closure.outcome is Outcome.SOLVED:
                self._blocked.remove(owner)

    def on_attempt_closed(self, attempt: AttemptState, closure: Closure, core: UnsatCore | None) -> None:
        if attempt.id.kind is AttemptKind.CHANGE:
            self._track_blocked_change(attempt, closure)
        for what_if in self._what_ifs:
            if what_if.attempt is attempt:
                what_if.result, what_if.core = self._build_result(attempt, closure, core), core
                what_if.retry_count = min(what_if.retry_count + 1, MAX_RETRY_COUNT)
                what_if.yield_count = count_yields(attempt.id, closure)
                self.finished_count += what_if.result is not None

    def _build_result(
        self, attempt: AttemptState, closure: Closure, core: UnsatCore | None
    ) -> WhatIfResult | None:
        """Return None if the attempt has to be repeated."""
        context, values, retuned_count = self._context, attempt.voted_values, closure.retuned_count
        if closure.outcome is Outcome.SOLVED and values is not None:
            if retuned_count:
                if self._fitted.pop(_hash_document(attempt.index.document), None):
                    self._store_answers()
                return WhatIfResult("retunes_neighbours", dict(values), retuned_neighbour_count=retuned_count)
            committed = context.committed
            self.record_answer(attempt.index.document, committed.links, committed.header.values, values)
            return WhatIfResult("fits", dict(values))
        if closure.outcome is Outcome.REFUTED:
            numbers = (context.committed.header.applied_epoch, context.revisions.saved.number + 1)
            explanation = build_explanation(context.operator, *numbers, [core] if core else [])
            if not closure.waiting_for:
                return WhatIfResult("unsatisfiable", explanation=explanation)
            reason = describe_swap(closure.waiting_for)
            return WhatIfResult("undecided", explanation=explanation, reason=reason)
        if closure.outcome is Outcome.CANCELLED:
            return WhatIfResult("undecided", reason="the cooperative cancelled the attempt")
        if closure.waiting_for:
            names = ", ".join(closure.waiting_for)
            reason = f"the answer depends on {names}, who is offline or has answered enough of your what-ifs"
            return WhatIfResult("undecided", reason=reason)
        return None
