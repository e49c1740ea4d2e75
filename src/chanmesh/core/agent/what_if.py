"""The operator's what-ifs: attempts at a document that is not saved, which never commit."""

from collections.abc import Mapping
from dataclasses import dataclass

from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.unsat_core import UnsatCore, build_explanation
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.options import MAX_RETRY_COUNT
from chanmesh.errors import ConflictError
from chanmesh.model.document import Document
from chanmesh.model.what_if import WhatIfResult, describe_swap
from chanmesh.wire.control import Closure, Outcome
from chanmesh.wire.peer import AttemptKind

MAX_OPEN_COUNT = 2


@dataclass(eq=False, slots=True)
class WhatIf:
    document: Document
    saved_document: Document
    """The one that `document` is an edit of. A later save may withdraw what `document` still shares."""
    attempt: AttemptState | None = None
    retry_count: int = 0
    result: WhatIfResult | None = None


class WhatIfTable:
    def __init__(self, context: AgentContext, attempts: AttemptTable) -> None:
        self._context = context
        self._attempts = attempts
        self.finished_count = 0
        self._fitted: tuple[int, Document, Mapping[str, int]] | None = None
        """The state epoch, document and channels of the last answer, if it is `fits`."""
        self._what_ifs: list[WhatIf] = []

    def add_what_if(self, document: Document) -> WhatIf:
        if len(self._what_ifs) >= MAX_OPEN_COUNT:
            raise ConflictError(f"{MAX_OPEN_COUNT} what-ifs are asking the neighbours already")
        self._what_ifs.append(WhatIf(document, self._context.revisions.saved_document))
        self._context.has_event = True
        return self._what_ifs[-1]

    def remove_what_if(self, what_if: WhatIf) -> None:
        self._what_ifs.remove(what_if)
        self._context.has_event = True
        if what_if.attempt is not None:
            self._attempts.leave_attempt(what_if.attempt.id.number)

    def start_attempts(self, now: float) -> None:
        committed = self._context.committed
        for what_if in self._what_ifs:
            if (
                what_if.result is None
                and what_if.saved_document is not self._context.revisions.saved_document
            ):
                self._end_outdated(what_if)
            is_open = what_if.attempt is not None and what_if.attempt.id.number in self._attempts.open
            if what_if.result is None and not is_open and committed.is_in_force:
                index = committed.get_index(self._context.revisions.saved).derive_index(what_if.document)
                arguments = (committed.header.in_force, what_if.retry_count, now, index)
                what_if.attempt = self._attempts.start_attempt(AttemptKind.WHAT_IF, *arguments)

    def _end_outdated(self, what_if: WhatIf) -> None:
        reason = f"revision {self._context.revisions.saved.number} was saved during the search"
        what_if.result = WhatIfResult("undecided", reason=reason)
        self.finished_count += 1
        if what_if.attempt is not None:
            self._attempts.leave_attempt(what_if.attempt.id.number)

    def reuse_answer(self) -> None:
        """Start a save from the channels with which its document `fits`. Another search may miss them."""
        if (fitted := self._fitted) is None or fitted[0] != self._context.committed.header.state_epoch:
            return
        _, document, values = fitted
        for attempt in self._attempts.open.values():
            is_own = attempt.id.kind is AttemptKind.CHANGE and self._context.operator in attempt.id.initiators
            if is_own and not attempt.is_searching and attempt.index.document == document:
                attempt.start_values = values

    def on_attempt_closed(self, attempt: AttemptState, closure: Closure, core: UnsatCore | None) -> None:
        for what_if in self._what_ifs:
            if what_if.attempt is attempt:
                what_if.result = self._build_result(attempt, closure, core)
                what_if.retry_count = min(what_if.retry_count + 1, MAX_RETRY_COUNT)
                self.finished_count += what_if.result is not None

    def _build_result(
        self, attempt: AttemptState, closure: Closure, core: UnsatCore | None
    ) -> WhatIfResult | None:
        """Return None if the attempt has to be repeated."""
        context, values, retuned_count = self._context, attempt.voted_values, closure.retuned_count
        if closure.outcome is Outcome.SOLVED and values is not None:
            if retuned_count:
                self._fitted = None
                return WhatIfResult("retunes_neighbours", dict(values), retuned_neighbour_count=retuned_count)
            self._fitted = (context.committed.header.state_epoch, attempt.index.document, values)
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
