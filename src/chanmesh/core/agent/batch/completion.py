"""One agent's part in a completion, which commits one solved area of a batch or a joint attempt.

The initiator adds deferred links, or takes its saved revision. Each cell that then violates a constraint
takes its channel in the search's candidate, which may make a neighbour's cell follow. That ends at a solution
if the candidate has no conflict on the way. Only the cells that are needed move, so a hub takes part with the
cells of one town, whatever its other towns do. Nothing is searched, and the votes are those of an ordinary
change.

The initiators of one area would all move the same cells. A cell therefore waits while it has moved in a
completion with a lower number, whose commit leaves little for the others to do.
"""

from collections.abc import Iterator, Mapping
from math import inf

from chanmesh.core.agent.attempt.overlay import LinkOverlay
from chanmesh.core.agent.attempt.pins import has_moved_pin
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.batch.candidates import follow_candidate
from chanmesh.core.agent.batch.search import BatchSearch
from chanmesh.core.agent.link.guard import iterate_violated
from chanmesh.core.agent.link.state import build_end, map_values
from chanmesh.wire.control import Revision

RECHECK_INTERVAL_S = 0.25
"""While a cell waits for another completion, or for the search to settle it."""
MAX_UNSETTLED_S = 2.0
"""The members of a region take its result within this time of each other."""


def find_search(attempts: Mapping[int, AttemptState], batch_number: int) -> BatchSearch | None:
    """Return the newest open search of the batch with `batch_number`."""
    searches = (each for each in attempts.values() if isinstance(each, BatchSearch))
    matching = (each for each in searches if each.id.batch_number == batch_number)
    return max(matching, key=lambda each: each.started_at, default=None)


class Completion(AttemptState):
    def __init__(
        self,
        overlay: LinkOverlay,
        incarnation: int,
        revision: Revision,
        attempts: Mapping[int, AttemptState],
        now: float,
    ) -> None:
        """`attempts` are the agent's open ones."""
        super().__init__(overlay, incarnation, revision, now)
        self._attempts = attempts
        self._moved_cells: set[str] = set()
        self._unsettled_since = inf
        self._is_reported = overlay.is_initiator

    def rebase(self, peers: dict[str, None], is_state_changed: bool, now: float) -> None:
        if is_state_changed:
            self._moved_cells = set()
        super().rebase(peers, is_state_changed, now)

    def _advance_search(self, now: float) -> float:
        overlay = self._overlay
        if (values := overlay.values or self._select_start_values()) is None:
            return self._give_up()
        while True:
            if values is not overlay.values:
                overlay.set_values(values)
                self._propagate_changes()
            if self._builder.check_candidate(values):
                return self._try_vote(now)
            self._begin_moving()
            search = self._find_search()
            cells = self._find_cells_to_move(values, search)
            if cells is None:
                return self._give_up()
            if not cells or search is None:
                return inf
            followed = follow_candidate(self.index.document, values, search.candidate, cells)
            cells = {cell for cell, channel in followed.items() if channel != values[cell]}
            if has_moved_pin(overlay.pins, followed):
                return self._give_up()
            if not cells.isdisjoint(self._moved_cells):
                return self._give_up()  # The candidate has changed.
            if not cells.isdisjoint(search.list_unsettled_cells()):
                self._unsettled_since = min(self._unsettled_since, now)
                is_overdue = now >= self._unsettled_since + MAX_UNSETTLED_S
                return self._give_up() if is_overdue else now + RECHECK_INTERVAL_S
            if any(not cells.isdisjoint(each) for each in self._iterate_preceding_moves()):
                return now + RECHECK_INTERVAL_S
            self._moved_cells |= cells
            values = followed

    def _find_search(self) -> AttemptState | None:
        number = self.id.batch_number
        return self._attempts.get(number) or find_search(self._attempts, number)

    def _select_start_values(self) -> Mapping[str, int] | None:
        """Return the committed channels, with the search's where the revision has none or forbids them.

        The result for a new revision is a new object, because the vote's check trusts the committed one.
        """
        header, document = self._context.committed.header, self.index.document
        if self.revision.completed == header.in_force.completed:
            return header.values
        search = self._find_search()
        if search is None or search.candidate.keys() != document.cells.keys():
            return None
        values = {
            name: header.values[name] if header.values.get(name) in document.cells[name].domain else channel
            for name, channel in search.candidate.items()
        }
        return follow_candidate(document, values, search.candidate, ())

    def _begin_moving(self) -> None:
        """The report makes the leader send the closure, without which the moved cells would delay a retry."""
        self._needs_search = True
        self._exchange.announce_changes()
        if not self._is_reported:
            self._is_reported = True
            self._send_progress(False, ())

    def _give_up(self) -> float:
        self._moved_cells = set()
        self._request_abort()
        return inf

    def _find_cells_to_move(self, values: Mapping[str, int], search: AttemptState | None) -> set[str] | None:
        """Return an empty set if only peers have to move, and None if a violation would remain."""
        overlay, cells, has_violation = self._overlay, set(), False
        candidate = {} if search is None else search.candidate
        for peer in self._builder.unchecked:
            if (end := (link := overlay.links[peer]).end) is None:
                continue
            for bound in iterate_violated(build_end(link.own, values), end):
                has_violation = True
                if candidate.get(bound.own_cell) not in (None, values[bound.own_cell]):
                    cells.add(bound.own_cell)
                    continue
                channel = None if search is None else search.find_peer_channel(peer, bound.peer_cell)
                if channel in (None, map_values(end)[bound.peer_cell]) or not overlay.is_reachable(peer):
                    return None
        return cells if has_violation else None

    def _iterate_preceding_moves(self) -> Iterator[set[str]]:
        for number, other in self._attempts.items():
            if number < self.id.number and isinstance(other, Completion):
                yield other._moved_cells
