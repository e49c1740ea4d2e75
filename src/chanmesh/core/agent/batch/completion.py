"""One agent's part in a completion, which commits one solved area of a shared search.

The initiator adds deferred links, or takes its saved revision. Each cell that then violates a constraint
takes its channel in the search's candidate, which may make a neighbour's cell follow. That ends at a solution
if the candidate has no conflict on the way. Only the cells that are needed move, so a hub takes part with the
cells of one town, whatever its other towns do. Nothing is searched, and the votes are those of an ordinary
change. Another member of the search takes its pending revision too, if the candidate needs that.

The initiators of one area would all move the same cells. A cell therefore waits while it has moved in a
completion with a lower number, whose commit leaves little for the others to do.

A cell also waits while the search has not settled it, and moves again if its candidate changes. So one
completion grows with the solved towns, and commits once the last town that it needs is solved. It yields
after a timeout, because the members whose cells it has moved may not need that town.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping, Set
from math import inf

from chanmesh.core.agent.attempt.overlay import LinkOverlay
from chanmesh.core.agent.attempt.pins import has_moved_pin
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.batch.candidates import follow_candidate
from chanmesh.core.agent.batch.search import BatchSearch
from chanmesh.core.agent.link.guard import iterate_violated, satisfies_document
from chanmesh.core.agent.link.state import build_end, map_values
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.wire.control import Revision

MIN_UNSETTLED_TIMEOUT_S = 2.0
"""The members of a region take its result within this time of each other. It doubles for each
`AttemptId.yield_count` of the completion."""


def find_search(attempts: Mapping[int, AttemptState], batch_number: int) -> BatchSearch | None:
    """Return the newest open search of the batch with `batch_number`."""
    searches = (each for each in attempts.values() if isinstance(each, BatchSearch))
    matching = (each for each in searches if each.id.batch_number == batch_number)
    return max(matching, key=lambda each: each.started_at, default=None)


def select_start_values(
    committed: CommittedState, revision: Revision, search: BatchSearch | None
) -> Mapping[str, int] | None:
    """Return the committed channels, with those of `search` where `revision` has none or forbids them.

    The result for a new revision is a new object, because the vote's check trusts the committed one.
    """
    header, document = committed.header, committed.get_index(revision).document
    if revision.completed == header.in_force.completed:
        return header.values
    if search is None or search.candidate.keys() != document.cells.keys():
        return None
    values = {
        name: header.values[name] if header.values.get(name) in document.cells[name].domain else channel
        for name, channel in search.candidate.items()
    }
    return follow_candidate(document, values, search.candidate, ())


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
        self.forced_cells: Collection[str] = ()
        """The initiator moves these, although its revision does not require that."""
        self.moved_cells: set[str] = set()
        self._needed_cells: set[str] = set()
        """The cells that violate a constraint, or lack their candidate although they have to take it."""
        self._awaited_cells: set[str] = set()
        """The unsettled cells that keep some of those from moving."""
        self._waiting_since = inf
        self._is_reported = overlay.is_initiator
        self._may_take_goal = not overlay.is_initiator

    def rebase(self, peers: dict[str, None], is_state_changed: bool, now: float) -> None:
        if is_state_changed:
            self.moved_cells = set()
        super().rebase(peers, is_state_changed, now)

    def close(self) -> None:
        super().close()
        if (search := find_search(self._attempts, self.id.batch_number)) is not None:
            search.followers.pop(self.id.number, None)
        for other in self._attempts.values() if self.moved_cells else ():
            if isinstance(other, Completion) and other._waiting_since < inf:
                other.wake_at = -inf

    def _on_search_step(self, changed: Set[str], unsettled: Set[str], now: float) -> None:
        """The search has a new candidate for the `changed` cells. A hub has hundreds of completions."""
        is_outdated = not (changed.isdisjoint(self.moved_cells) and changed.isdisjoint(self._needed_cells))
        if is_outdated or not self._awaited_cells <= unsettled:
            self.wake_at = now

    def has_moves_beside(self, cells: Iterable[str]) -> bool:
        """Return whether a neighbour of one of `cells` has moved a cell that it shares with this agent."""
        links, peers = self._overlay.links, self.index.peers_by_cell
        return any(
            peer in links and links[peer].received_values for cell in cells for peer in peers.get(cell, ())
        )

    def _advance_search(self, now: float) -> float:
        wake_at = self._follow_search(now)
        if wake_at is None and self._try_take_goal(now):
            wake_at = self._follow_search(now)
        if wake_at is None:
            self.moved_cells = set()
            self._request_abort()  # Unless it has yielded to the search, which is still at work.
        return inf if wake_at is None else wake_at

    def _follow_search(self, now: float) -> float | None:
        """Return when to continue, or None if the search's candidate does not end the violations."""
        overlay, search = self._overlay, find_search(self._attempts, self.id.batch_number)
        values = overlay.values or select_start_values(self._context.committed, self.revision, search)
        while values is not None:
            if values is not overlay.values:
                overlay.set_values(values)
                self._propagate_changes()
            candidate = {} if search is None else search.candidate
            forced = {
                cell
                for cell in (*self.forced_cells, *self.moved_cells)
                if candidate.get(cell) not in (None, values.get(cell))
            }
            if not forced and self._builder.check_candidate(values):
                self._waiting_since, self._needed_cells, self._awaited_cells = inf, set(), set()
                return self._try_vote(now)
            self._begin_moving()
            if search is None:
                return None
            search.followers[self.id.number] = self._on_search_step
            unsettled = search.list_unsettled_cells()
            self._needed_cells, self._awaited_cells = set(forced), set()
            cells = self._find_cells_to_move(values, search, unsettled)
            if cells is None and not forced:
                return None
            if not (cells := forced.union(cells or ())):
                self._waiting_since = inf
                return inf
            blocked = set(unsettled).union(*self._iterate_preceding_moves())
            followed = self._follow_unblocked(values, candidate, cells, blocked)
            if followed == values:
                self._awaited_cells &= unsettled
                return self._wait_for_cells(now)
            if has_moved_pin(overlay.pins, followed) or not satisfies_document(self.index.document, followed):
                return None
            self.moved_cells.update(cell for cell, channel in followed.items() if channel != values[cell])
            values = followed
        return None

    def _follow_unblocked(
        self, values: Mapping[str, int], candidate: Mapping[str, int], cells: Set[str], blocked: Set[str]
    ) -> Mapping[str, int]:
        """Return `values` with the candidate of each of `cells` whose move needs none of `blocked`."""
        self._awaited_cells |= cells & blocked
        if not (free := sorted(cells - blocked)):
            return values
        followed = follow_candidate(self.index.document, values, candidate, free)
        if not (awaited := {each for each in blocked if followed.get(each) != values.get(each)}):
            return followed
        self._awaited_cells |= awaited
        for cell in free if len(free) > 1 else ():
            values = self._follow_unblocked(values, candidate, {cell}, blocked)
        return values

    def _wait_for_cells(self, now: float) -> float | None:
        """Return when to report or to time out, or None once the completion has yielded."""
        self._waiting_since = min(self._waiting_since, now)
        if now < (deadline := self._waiting_since + MIN_UNSETTLED_TIMEOUT_S * 2**self.id.yield_count):
            self.report_progress(now)
            return min(deadline, self._progress_at)
        self._may_take_goal = False
        self.request_yield()
        return None

    def _try_take_goal(self, now: float) -> bool:
        """Continue at the revision that this agent has in the search, if that may permit the candidate."""
        search = find_search(self._attempts, self.id.batch_number)
        if not self._may_take_goal or search is None or not search.is_member:
            return False
        goal, self._may_take_goal = search.revision, False
        if goal.completed == self.revision.completed or not goal.is_newer_than(self.revision):
            return False
        self._context.counters["joined_completion_count"] += 1
        self.revision, self._overlay.is_initiator = goal, True
        self.rebase({}, True, now)
        return True

    def _begin_moving(self) -> None:
        """The report makes the leader send the closure, without which the moved cells would delay a retry."""
        self._needs_search = True
        self._exchange.announce_changes()
        if not self._is_reported:
            self._is_reported = True
            self._send_progress(False, ())

    def _find_cells_to_move(
        self, values: Mapping[str, int], search: BatchSearch, unsettled: Set[str]
    ) -> set[str] | None:
        """Return an empty set if only peers have to move, and None if a violation would remain."""
        overlay, cells, candidate = self._overlay, set(), search.candidate
        violated = self._builder.list_violated_peers(values)
        for peer in violated:
            link = overlay.links[peer]
            assert link.end is not None
            for bound in iterate_violated(build_end(link.own, values), link.end):
                self._needed_cells.add(cell := bound.own_cell)
                if cell in unsettled or candidate.get(cell) not in (None, values[cell]):
                    cells.add(cell)
                    continue
                if not overlay.is_reachable(peer):
                    return None
                channel = search.find_peer_channel(peer, bound.peer_cell)
                may_relax = search.find_peer_declaration(peer) not in (None, link.declaration)
                if channel in (None, map_values(link.end)[bound.peer_cell]) and not may_relax:
                    return None
        return cells if violated else None

    def _iterate_preceding_moves(self) -> Iterator[set[str]]:
        for number, other in self._attempts.items():
            if number < self.id.number and isinstance(other, Completion):
                yield other.moved_cells
