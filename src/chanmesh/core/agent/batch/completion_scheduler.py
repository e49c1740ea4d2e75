"""Starts a member's completions, once the shared search has settled the cells that its goal has to move.

All members of a solved town become ready together, and the completion of each would move the whole town. So
a member whose deferred links need a move waits for a random time, and gives way to a completion that reaches
its cells first. The times have an exponential density, so only a few members start, however many there are.

A completion that reaches an unsolved town waits there, and keeps those members from starting theirs. If it
times out, they are all ready again. So the wait grows with each failure, until the search or a commit has
changed the channels around the member's cells.
"""

from collections.abc import Iterable, Mapping
from math import expm1, inf, log, log1p, log2

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.batch.completion import MIN_UNSETTLED_TIMEOUT_S, Completion, select_start_values
from chanmesh.core.agent.batch.cut_over_order import CUT_OVER_DOUBLING_S
from chanmesh.core.agent.batch.early_moves import EarlyMoveScheduler
from chanmesh.core.agent.batch.search import BatchSearch
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.guard import iterate_violated
from chanmesh.core.agent.link.state import LinkEnd, build_end
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.wire.control import Outcome, Presence, Revision
from chanmesh.wire.peer import AttemptKind

MAX_OUTSIDE_FAILURE_COUNT = 2
_RETRY_BACKOFF = Backoff(0.25, 4.0)
_MOVE_BACKOFF = Backoff(1.0, 16.0)
"""The longest wait of a completion that moves cells, by the failed ones that have moved the same cells."""
_BUSY_WAIT_S = 4.0
"""A busy CPU, on which a completion spreads slowly, stretches each shorter wait to this."""
_TIMEOUT_S_PER_MEMBER, _MAX_UNSETTLED_TIMEOUT_S = 0.25, 256.0
"""A completion of a larger batch moves more cells, so it waits longer for an unsolved town."""
_TOWN_PEER_COUNT = 8
"""A cell with fewer neighbours moves few others, so its first completion does not wait."""
_WAIT_EXPONENT = 5.0
"""The density of the waits grows by e to this power, from 0 to their limit."""
_WHOLE_GOAL = ""
"""Stands for a goal with a new document, as the name of a deferred peer stands for its link."""


class CompletionScheduler:
    def __init__(self, context: AgentContext, attempts: AttemptTable) -> None:
        self._context = context
        self._attempts = attempts
        self.number = -1
        """The attempt number of the last own completion."""
        self.stuck_since = inf
        """Since when the search has had no work on the needed cells, although the goal is still pending."""
        self._early_moves = EarlyMoveScheduler(context, attempts)
        self._failure_count, self._retry_at = 0, -inf
        self._has_aborted = False
        """Whether the last own completion has found that the candidate does not serve the goal."""
        self._settled: dict[str, tuple[int, ...]] = {}
        """For each part of the goal whose cells were settled at the last check: their candidate."""
        self._wait_s: float | None = None
        """What remains of the wait before cells are moved for deferred links, or None before it is drawn."""
        self._max_wait_s = 0.0
        """The limit from which the last wait was drawn."""
        self._stepped_at = -inf
        self._cut_over_at: float | None = None
        self._foreign_number, self._foreign_count = -1, 0
        """The last completion of another member that has moved the needed cells, and how many have."""
        self._neighbour_ends: list[LinkEnd] = []
        """The committed ends of the neighbours of the needed cells, at the last check of the wait."""

    def reset(self) -> None:
        self._early_moves.reset()
        if self.number in self._attempts.open:
            self._attempts.leave_attempt(self.number)
        self.stuck_since, self._failure_count, self._retry_at, self._settled = inf, 0, -inf, {}
        self._wait_s, self._foreign_count, self._cut_over_at = None, 0, None
        self._has_aborted = False

    def on_completion_closed(self, outcome: Outcome, now: float) -> None:
        """A completion yields where it reaches a cell that the search has yet to settle."""
        self._has_aborted = outcome is Outcome.ABORTED
        if not self._has_aborted:
            self.stuck_since = inf
        if outcome is Outcome.SOLVED:
            self._failure_count = 0
        else:
            self._failure_count += 1
            self._retry_at = now + _RETRY_BACKOFF.get_delay_s(self._failure_count)

    def on_foreign_completion_solved(self) -> None:
        """The area has a solution now, so the long wait after the earlier completions ends."""
        if self._foreign_count:
            self._foreign_count, self._wait_s = 0, None

    def list_added_peers(self, goal: Revision) -> list[str]:
        """Return the online members that the revision in force defers, and `goal` does not."""
        presence, deferred = self._context.peers.presence, set(goal.deferred)
        added = (peer for peer in self._context.committed.header.in_force.deferred if peer not in deferred)
        return [peer for peer in added if presence.get(peer) is Presence.ONLINE]

    def step(self, goal: Revision, batch_number: int, search: BatchSearch | None, now: float) -> None:
        """Start a completion for the parts of `goal` whose candidate is the same as at the last call."""
        elapsed_s, self._stepped_at = now - self._stepped_at, now
        if (completion := self._attempts.open.get(self.number)) is not None:
            # A later save ends no completion, but a refutation ends that of the whole revision.
            header, revision = self._context.committed.header, completion.revision
            is_refuted = header.in_force.number < revision.number <= header.refuted.number
            if revision.completed == goal.completed or (
                revision.number < goal.number and revision.is_newer_than(header.in_force) and not is_refuted
            ):
                self._postpone_probe()
                return
            self._attempts.leave_attempt(self.number)
        cells_by_part = self._collect_needed_cells(goal, search)
        candidate = {} if search is None else search.candidate
        unsettled = set() if search is None else search.list_unsettled_cells()
        previous, self._settled = (
            self._settled,
            {
                part: tuple(map(candidate.__getitem__, cells))
                for part, cells in cells_by_part.items()
                if unsettled.isdisjoint(cells) and all(cell in candidate for cell in cells)
            },
        )
        if any(previous.get(part) != each and (each or not previous) for part, each in self._settled.items()):
            self._failure_count, self._retry_at, self._wait_s, self._foreign_count = 0, -inf, None, 0
        has_work = any(not unsettled.isdisjoint(cells) for cells in cells_by_part.values())
        self.stuck_since = inf if has_work else min(self.stuck_since, now)
        if search is not None and _WHOLE_GOAL in cells_by_part and (has_work or self._failure_count):
            self._early_moves.step(search, now)
        if self._has_failed_outside(search, cells_by_part, now):
            self.stuck_since = -inf
        elif now >= self._retry_at:
            ready = [part for part, each in self._settled.items() if each in ((), previous.get(part))]
            link_cells = {cell for part in ready if part != _WHOLE_GOAL for cell in cells_by_part[part]}
            if link_cells and self._advance_wait(link_cells, elapsed_s):
                ready = [part for part in ready if not cells_by_part[part]]
                self._postpone_probe()
            awaits_declarer = now < self._attempts.batches.get_cut_over_start_time(now, search)
            if ready and (self._awaits_cut_over_delay(now) or awaits_declarer):
                self.stuck_since = inf  # A probe would move cells to other channels than the search's.
            elif ready:
                self._start_completion(goal, batch_number, ready, self._select_yield_count(search, now), now)

    def _postpone_probe(self) -> None:
        """A probe would search the solved towns again, for which a completion is open or about to start."""
        if not self._has_aborted:
            self.stuck_since = inf

    def _select_yield_count(self, search: BatchSearch | None, now: float) -> int:
        """Return how often the timeout of a new completion doubles: up to twice the age of `search`."""
        age_s = 0.0 if search is None else now - search.started_at
        timeout_s = min(2 * age_s, _TIMEOUT_S_PER_MEMBER * self._get_member_count(), _MAX_UNSETTLED_TIMEOUT_S)
        return int(log2(max(1.0, timeout_s / MIN_UNSETTLED_TIMEOUT_S)))

    def _awaits_cut_over_delay(self, now: float) -> bool:
        """One completion commits all members that conflicts connect, so the starts double each interval."""
        if not self._context.observation.is_cutting_over:
            return False
        if self._cut_over_at is None:
            rank = 1 + int.from_bytes(self._context.random_bytes(4)) / 2**32 * self._get_member_count()
            self._cut_over_at = now + CUT_OVER_DOUBLING_S * log(rank, 2)
        return now < self._cut_over_at

    def _get_member_count(self) -> int:
        notice = self._attempts.batches.notice
        return notice.member_count if notice else 0

    def _advance_wait(self, cells: set[str], elapsed_s: float) -> bool:
        """Return whether the own completion that would move `cells` has to wait longer."""
        for number, other in self._attempts.open.items():
            if isinstance(other, Completion) and self._covers_cells(other, cells):
                self._foreign_count += number != self._foreign_number
                self._foreign_number, self._wait_s = number, None
                return True
        context, failure_count = self._context, self._failure_count + self._foreign_count
        peers, links = context.committed.index.peers_by_cell, context.committed.links
        if not failure_count and all(len(peers.get(cell, ())) < _TOWN_PEER_COUNT for cell in cells):
            return False
        ends = [links[peer].peer for cell in sorted(cells) for peer in peers.get(cell, ()) if peer in links]
        if ends != self._neighbour_ends and self._max_wait_s > _MOVE_BACKOFF.get_delay_s(2):
            self._failure_count, self._foreign_count, self._wait_s = min(self._failure_count, 1), 0, None
        self._neighbour_ends = ends
        if self._wait_s is None:
            self._max_wait_s = _MOVE_BACKOFF.get_delay_s(1 + self._failure_count + self._foreign_count)
            fraction = (1 + int.from_bytes(context.random_bytes(2))) / 2**16
            self._wait_s = self._max_wait_s * log1p(fraction * expm1(_WAIT_EXPONENT)) / _WAIT_EXPONENT
        else:
            is_stretched = context.load.is_cpu_busy and self._max_wait_s < _BUSY_WAIT_S
            self._wait_s -= elapsed_s * (self._max_wait_s / _BUSY_WAIT_S if is_stretched else 1)
        if not (is_waiting := self._wait_s > 0):
            self._wait_s = None
        return is_waiting

    def _covers_cells(self, other: Completion, cells: set[str]) -> bool:
        """A completion that lasts waits for an unsolved town, as would another one in the same area."""
        is_lasting = self._stepped_at >= other.started_at + MIN_UNSETTLED_TIMEOUT_S
        return not cells.isdisjoint(other.moved_cells) or (is_lasting and other.has_moves_beside(cells))

    def _collect_needed_cells(self, goal: Revision, search: BatchSearch | None) -> dict[str, list[str]]:
        """Return, for each part of `goal` that can commit alone, the own cells that it puts in a conflict."""
        committed = self._context.committed
        index, values = committed.get_index(goal), committed.header.values
        if goal.completed == committed.header.in_force.completed:
            peers = self.list_added_peers(goal)
            return {peer: self._list_conflicted_cells(index, values, (peer,)) for peer in peers}
        if (start_values := select_start_values(committed, goal, search)) is None:
            return {}
        cells = [cell for cell, channel in start_values.items() if values.get(cell) != channel]
        changed_peers = index.find_changed_peers(committed.index)
        return {_WHOLE_GOAL: cells + self._list_conflicted_cells(index, start_values, changed_peers)}

    def _list_conflicted_cells(
        self, index: DeclarationIndex, values: Mapping[str, int], peers: Iterable[str]
    ) -> list[str]:
        links = self._context.committed.links
        return [
            bound.own_cell
            for peer in filter(links.__contains__, peers)
            for bound in iterate_violated(build_end(index.get_declaration(peer), values), links[peer].peer)
        ]

    def _has_failed_outside(self, search: BatchSearch | None, parts: Iterable[str], now: float) -> bool:
        """Return whether the completions of deferred links fail, and the search has none of their peers."""
        if search is None or self._failure_count < MAX_OUTSIDE_FAILURE_COUNT:
            return False
        is_young = now < search.started_at + self._context.options.peer_timeout_s
        return not (is_young or any(part == _WHOLE_GOAL or search.has_peer(part) for part in parts))

    def _start_completion(
        self, goal: Revision, batch_number: int, ready: list[str], yield_count: int, now: float
    ) -> None:
        """After a failure, the peers take turns, because one of them may be in an unsolved area."""
        context, in_force, revision = self._context, self._context.committed.header.in_force, goal
        if ready != [_WHOLE_GOAL]:
            peers = [ready[self._failure_count % len(ready)]] if self._failure_count else ready
            revision = in_force.include_peers((*peers, *filter(context.peers.is_absent, in_force.deferred)))
        context.counters["completion_count"] += 1
        kind = AttemptKind.COMPLETION
        self.number = self._attempts.start_attempt(
            kind, revision, 0, now, None, yield_count, batch_number
        ).id.number
