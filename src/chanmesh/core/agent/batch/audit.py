"""One agent's part in the audit of an empty nogood of a batch's search.

The audit is an attempt of its own, so the search outlives the proof, and can have any number of them. Only
the agents that the derivation reaches pause their searches.
"""

from math import inf

from chanmesh.core.agent.attempt.overlay import LinkOverlay
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.batch.search import BatchSearch
from chanmesh.wire.control import Revision
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.peer import Frame


class SearchAudit(AttemptState):
    def __init__(
        self, overlay: LinkOverlay, revision: Revision, search: BatchSearch | None, now: float
    ) -> None:
        """`search` is None at the other end of a used constraint, if no frame has reached that agent."""
        super().__init__(overlay, 0, revision, now)
        self.search = search
        self._is_refuted = True

    def begin_audit(self) -> dict[str, Declaration]:
        return {} if self.search is None else self.search.pause_for_audit(self.id.number)

    def report_progress(self, now: float) -> None:
        super().report_progress(now)
        if self.search is not None:
            self.search.report_progress(now)

    def receive_frame(self, peer: str, frame: Frame, now: float) -> None:
        """An audit has no frames."""

    def receive_refusal(self, peer: str, now: float) -> None:
        """`peer` has left the audit or its search, so it will answer no request."""
        self._context.has_event = True
        self._request_abort()

    def rebase(self, peers: dict[str, None], is_state_changed: bool, now: float) -> None:
        """The steps are checked against the revision at which the audit began."""

    def step(self, now: float) -> None:
        self.wake_at = inf

    def close(self) -> None:
        if self.search is not None:
            self.search.on_audit_ended(self.id.number)
