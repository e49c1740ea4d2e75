"""Whether a save needs a channel that an announced band plan withdraws. That takes up to four SAT solves."""

from collections.abc import Mapping

from chanmesh.errors import ConflictError
from chanmesh.model.document import Document
from chanmesh.model.feasibility import Contradiction
from chanmesh.model.observation import apply_observation
from chanmesh.model.restrictions import Restrictions


class AnnouncementCheck:
    """It shares no mutable state with the agent, so a driver can call `solve_documents` in a thread."""

    def __init__(
        self, restrictions: Restrictions, saved: Document, document: Document, values: Mapping[str, int]
    ) -> None:
        self._restrictions = Restrictions()
        self._restrictions.plan, self._restrictions.schedule = restrictions.plan, restrictions.schedule
        self._saved, self._document, self._values = saved, document, dict(values)
        announcement = restrictions.schedule.announcement
        plans = list(filter(None, (restrictions.plan, announcement.plan if announcement else None)))
        kept = {
            cell: each for cell, each in values.items() if not all(plan.has_channel(each) for plan in plans)
        }
        self.inputs = (
            restrictions.plan_version,
            saved,
            document,
            kept,
            values.keys() & document.cells.keys(),
        )
        """Only the channels in `kept` affect the answer, and no cell moves onto one of those."""
        self.is_solved = False
        self._contradiction: Contradiction | None = None

    def solve_documents(self) -> None:
        if not self.is_solved:
            find = self._restrictions.find_announced_contradiction
            contradiction = find(apply_observation(self._document), self._values)
            if contradiction is not None and not find(apply_observation(self._saved), self._values):
                self._contradiction = contradiction
            self.is_solved = True

    def require_unannounced_channels(self) -> None:
        """Raise if the save needs an announced channel. A refutation would tell the coordinator that."""
        self.solve_documents()
        if self._contradiction is not None:
            raise ConflictError(
                f"one of the cells {', '.join(map(repr, self._contradiction.cells[:10]))} would have to move "
                "onto a channel that the announced band plan withdraws; nothing was saved. "
                "`chanmesh get withdrawals` shows that plan"
            )
