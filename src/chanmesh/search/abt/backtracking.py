"""Asynchronous backtracking for one agent within one attempt.

Sound: every nogood is the resolvent of current links and earlier nogoods on this agent's own cells.
Complete: promotions and restorations are finite. After the last, once the agents above this one stop moving,
its binding nogoods stay binding and each new one excludes its current values, so it stops moving too. When
all have stopped, no constraint or nogood is violated, because its lowest agent would move or backtrack.
"""

from collections.abc import Mapping

import msgspec

from chanmesh.search.abt.analysis import DeadEnd
from chanmesh.search.abt.deriver import Deriver
from chanmesh.search.abt.exchange import NogoodExchange, has_exchange_rows
from chanmesh.search.abt.messages import Backtrack, BacktrackingItem, Eviction, LiteralValues, Subscribe
from chanmesh.search.abt.store import is_clause_violated
from chanmesh.search.interface import DEAD_END_COUNT_KEY
from chanmesh.search.local_solver.ejection_chain import Repair
from chanmesh.search.local_solver.restrictions import Reason, Restrictions
from chanmesh.search.local_solver.sat import Core
from chanmesh.search.priority import (
    TOP_RANK,
    UNKNOWN_PRIORITY,
    compute_level,
)
from chanmesh.search.problem import Arc, Cell, Peer
from chanmesh.search.scope import AttemptScope

_PROGRESS_KEY = "progress"
_MAX_STEP_SOLVER_CALL_COUNT = 2
_START_SLOT_COUNT = 1_024
_DURABLE_VALUES_WEIGHT = 64
"""From this weight on, every move is written: losing it in a restart would disturb too many neighbours."""


class _Progress(msgspec.Struct, array_like=True):
    dead_end_count: int
    values: dict[str, int]


class Backtracking:
    def __init__(self, scope: AttemptScope) -> None:
        context, problem = scope.context, scope.problem
        self._scope = scope
        self._exchange: NogoodExchange | None = None
        self._deriver: Deriver | None = None
        self._hard_arcs: dict[Arc, None] = {}
        """Arcs to higher agents that were violated when they were last examined."""
        self._dead_ends: list[DeadEnd] = []
        """Those whose nogood is still violated. Their lowest reasons are relaxed meanwhile."""
        self._is_first_step = True
        self._start_at: float | None = None
        self.is_refuted = False
        self.has_moved = False
        """Whether the last step changed a value."""
        self.new_dead_ends: list[DeadEnd] = []
        """Those whose resolvent the last step sent."""
        self._restoration_counts: dict[Cell, int] = {}
        progress = _Progress(0, {})
        if _PROGRESS_KEY in context.saved:
            progress = msgspec.msgpack.decode(context.saved[_PROGRESS_KEY], type=_Progress)
        elif context.inherited and DEAD_END_COUNT_KEY in context.inherited:
            progress.dead_end_count = msgspec.msgpack.decode(context.inherited[DEAD_END_COUNT_KEY], type=int)
        self._scope.dead_end_count = progress.dead_end_count
        self._raise_priority()
        self._has_told_neighbours = not (context.preferred or context.saved)
        """All values are new, so the core sends them, with the priority, to every neighbour."""
        problem.reset_values(progress.values or self._scope.preferred)
        self._may_restore = bool(
            self._scope.preferred and scope.options.max_restorations and not context.is_cold
        )
        problem.initial_masks = {} if self._may_restore else None
        if has_exchange_rows(context):
            self._get_exchange()

    @property
    def has_clique_steps(self) -> bool:
        return self._exchange is not None and bool(self._exchange.clique_steps)

    def _get_exchange(self) -> NogoodExchange:
        if self._exchange is None:
            self._exchange = NogoodExchange(self._scope)
        return self._exchange

    def get_deriver(self) -> Deriver:
        if self._deriver is None:
            self._deriver = Deriver(self._scope, self._get_exchange())
        return self._deriver

    def _raise_priority(self) -> bool:
        scope = self._scope
        level = compute_level(scope.weight, scope.dead_end_count, scope.options.max_level)
        return scope.raise_priority((level, scope.weight))

    def update_link(self) -> None:
        if self._exchange is not None:
            self._exchange.retry_unopened()

    def receive_item(self, peer: Peer, item: BacktrackingItem) -> None:
        if isinstance(item, LiteralValues):
            self._get_exchange().receive_truths(peer, item)
        elif isinstance(item, Backtrack):
            self._scope.disclosure.record_dead_end([peer])
            self._get_exchange().receive_nogood(peer, item)
        elif isinstance(item, Subscribe):
            self._get_exchange().receive_subscription(peer, item)
        elif isinstance(item, Eviction):
            self._get_exchange().forget_sent(peer)
            self._dead_ends = [dead_end for dead_end in self._dead_ends if dead_end.target is not peer]

    def reset_peer(self, name: str) -> None:
        peer = self._scope.learn_priority(name, ())
        self._scope.outbox.notified_peers.discard(peer)
        self._scope.outbox.send_priority(peer)
        if self._exchange is not None:
            self._exchange.resubscribe(peer)

    def step(self, now: float, suggestion: Mapping[Cell, int], resume_at: float) -> None:
        """Take the values of `suggestion`, and decide unless `now` is before `resume_at`."""
        scope = self._scope
        self.has_moved, self.new_dead_ends = False, []
        if self._scope.solver is not None:
            self._scope.solver.begin_step()
        if self._is_first_step and self._is_start_delayed(now):
            scope.outbox.request_step(self._start_at or now)
            return
        if suggestion:
            unchecked = scope.problem.unchecked_cells | dict.fromkeys(suggestion)
            self._assign_values(suggestion)
            scope.problem.unchecked_cells = unchecked
        if now < resume_at:
            scope.outbox.request_step(resume_at)
            if self._exchange is not None:
                self._exchange.send_subscriptions(scope.problem.compute_state())
        elif not self.is_refuted:
            self._run_backtracking(now)
        writes = scope.outbox.output.writes
        if writes or (self.has_moved and scope.weight >= _DURABLE_VALUES_WEIGHT):
            progress = _Progress(scope.dead_end_count, scope.problem.get_channels())
            writes[_PROGRESS_KEY] = msgspec.msgpack.encode(progress)

    def _refresh_store(self, exchange: NogoodExchange, state: int) -> None:
        promoted, self._scope.promoted_peers = self._scope.promoted_peers, {}
        for peer in promoted:
            exchange.store.update_rank(peer)
        exchange.store.refresh(self._scope.rank, state)

    def _is_start_delayed(self, now: float) -> bool:
        """Neighbours that choose at the same time conflict, and each move is a frame to every neighbour."""
        if not self._scope.context.is_cold or self._scope.context.saved:
            return False
        if self._start_at is None:
            fraction = self._scope.seed % _START_SLOT_COUNT / _START_SLOT_COUNT
            self._start_at = now + fraction * self._scope.options.cold_start_window_s
        return now < self._start_at and any(peer.view is None for peer in self._scope.problem.peers.values())

    def _run_backtracking(self, now: float) -> None:
        had_exchange = self._exchange is not None
        self._decide(now)
        self._is_first_step = False
        if self._scope.context.inherited and not had_exchange and self._exchange and not self.is_refuted:
            # Inherited nogoods load at the first dead end, so that they cannot disturb a change without one.
            self._decide(now)
        while not self.is_refuted and self._raise_priority():
            self._promote()
            self._decide(now)
        if self._may_restore and not (self._dead_ends or self._scope.problem.unchecked_cells):
            self._restore_cells()
        if self._exchange is not None:
            state = self._scope.problem.compute_state()
            self._refresh_store(self._exchange, state)
            if not self.is_refuted:
                self._exchange.forward_nogoods(state)
                self._exchange.evict_nogoods(self._scope.options.max_unpinned_nogoods)
                self._exchange.send_subscriptions(state)
        self._examine_arcs()

    def _restore_cells(self) -> None:
        """Undo the retunings that nothing forces any more. The bound on them keeps the search complete."""
        counts, repair = self._restoration_counts, None
        for name, cell in self._scope.problem.cells.items():
            channel = self._scope.preferred.get(name, cell.channel)
            if channel != cell.channel and counts.get(cell, 0) < self._scope.options.max_restorations:
                repair = repair or Repair(
                    self._scope.problem, self._build_restrictions(set()), self._scope.preferred
                )
                if repair.restore_cell(cell):
                    counts[cell] = counts.get(cell, 0) + 1
        if repair is not None:
            self._assign_values(repair.values)

    def _build_restrictions(self, relaxed: set[Reason]) -> Restrictions:
        live = self._exchange.store.live if self._exchange else ()
        return Restrictions(
            self._scope.get_layout(), live, self._scope.rank, relaxed, self._scope.problem.initial_masks
        )

    def _promote(self) -> None:
        self._scope.counters["promotion_count"] += 1
        self._get_exchange().forget_sent()
        self._scope.outbox.notified_peers.clear()
        self._has_told_neighbours = False
        self._scope.problem.changed_arcs.update(self._scope.problem.violated_arcs)

    def _examine_arcs(self) -> None:
        """Sort newly violated arcs: a higher peer's is hard, and a lower peer must learn that it is lower."""
        changed, self._scope.problem.changed_arcs = self._scope.problem.changed_arcs, {}
        for arc in changed:
            if arc.peer.rank > self._scope.rank:
                self._hard_arcs[arc] = None
            elif not self._has_told_neighbours:
                self._scope.outbox.send_priority(arc.peer)

    def _list_conflicts(self, relaxed: set[Reason]) -> list[tuple[Cell, ...]]:
        """Return, for each hard conflict, the cells that could move to end it."""
        problem = self._scope.problem
        conflicts: dict[tuple[Cell, ...], None] = {}
        if self._hard_arcs:
            self._hard_arcs = {
                arc: None
                for arc in self._hard_arcs
                if arc in problem.violated_arcs and arc.peer.rank > self._scope.rank
            }
            conflicts.update(((arc.cell,), None) for arc in self._hard_arcs if arc not in relaxed)
        if problem.unchecked_cells:
            ordered = sorted(problem.unchecked_cells, key=lambda cell: (len(cell.channels), -len(cell.arcs)))
            conflicts.update(((cell,), None) for cell in ordered)
        if self._exchange is not None and self._exchange.store.live:
            store, state = self._exchange.store, problem.compute_state()
            for stored in store.violated:
                if stored.is_binding and stored not in relaxed and is_clause_violated(stored.clause, state):
                    store.mark_used(stored)
                    conflicts[self._scope.get_layout().list_cells(stored.clause)] = None
        return list(conflicts)

    def _decide(self, now: float) -> None:
        problem = self._scope.problem
        # A conflict with a peer of unknown priority comes from this agent's own change. If moving here is
        # cheaper than the conflict, the peer need not answer.
        optional_cells: list[Cell] = []
        if self._is_first_step:
            arcs = problem.violated_arcs
            optional_cells += dict.fromkeys(arc.cell for arc in arcs if arc.peer.priority == UNKNOWN_PRIORITY)
        else:
            self._examine_arcs()
        if self._exchange is not None:
            self._refresh_store(self._exchange, problem.compute_state())
        self._dead_ends = [dead_end for dead_end in self._dead_ends if dead_end.is_valid(self._scope.rank)]
        relaxed = {reason for dead_end in self._dead_ends for reason in dead_end.relaxed}
        if self._is_first_step:
            self._hard_arcs.update(
                (arc, None) for arc in problem.violated_arcs if arc.peer.rank > self._scope.rank
            )
        known_count = len(self._dead_ends)
        max_call_count = self._scope.counters["solver_call_count"] + _MAX_STEP_SOLVER_CALL_COUNT
        while (conflicts := self._list_conflicts(relaxed)) or optional_cells:
            if len(self._dead_ends) > known_count and (
                self._scope.counters["solver_call_count"] >= max_call_count
                or (self._scope.solver is not None and self._scope.solver.is_exhausted)
            ):
                self._scope.outbox.request_step(now)  # The next step goes on from the recorded dead ends.
                return
            restrictions = self._build_restrictions(relaxed)
            outcome = self._solve(restrictions, conflicts, optional_cells)
            if outcome is None:
                self._scope.outbox.request_step(now)
                return
            if not isinstance(outcome, Core):
                self._assign_values(outcome)
                return
            is_full = len(self._dead_ends) >= self._scope.options.max_nogoods_per_dead_end
            if is_full and not problem.unchecked_cells:
                return
            dead_end = DeadEnd(outcome, restrictions)
            if not is_full:
                self._backtrack(dead_end, now)
            if self.is_refuted or not dead_end.relaxed:
                return
            relaxed.update(dead_end.relaxed)

    def _solve(
        self, restrictions: Restrictions, conflicts: list[tuple[Cell, ...]], optional_cells: list[Cell]
    ) -> dict[Cell, int] | Core | None:
        if () in restrictions.joint_clauses:
            return Core({}, [restrictions.joint_clauses[()]])
        for cells in conflicts:
            if len(cells) == 1 and restrictions.get_cell(cells[0]).blocked == cells[0].full_mask:
                return Core({cells[0]: cells[0].full_mask}, [])
        repair = Repair(self._scope.problem, restrictions, self._scope.preferred)
        is_resuming = self._scope.solver is not None and self._scope.solver.is_interrupted
        if not is_resuming and repair.repair_conflicts(conflicts):
            for cell in optional_cells:
                repair.repair_cells((cell,))
            return repair.values
        self._scope.counters["solver_call_count"] += 1
        outcome = self._scope.get_solver().solve(restrictions, repair.values)
        if isinstance(outcome, dict):
            repair.improve_model(outcome)
            return repair.values
        return outcome

    def _assign_values(self, values: Mapping[Cell, int]) -> None:
        self._scope.problem.unchecked_cells = {}
        for cell, value in values.items():
            if value != cell.value:
                self.has_moved = True
                self._scope.counters["move_count"] += 1
                self._scope.problem.assign_value(cell, value)

    def _backtrack(self, dead_end: DeadEnd, now: float) -> None:
        """Derive and send the nogood of `dead_end`, unless the attempt or a link is not confirmed yet."""
        context = self._scope.context
        peers = dict.fromkeys(arc.peer for arc in dead_end.arcs if arc.peer.rank != TOP_RANK)
        # A list, because each callback that returns false starts its exchange.
        is_current = all([context.may_derive(), *(context.is_current(peer.name) for peer in peers)])
        if not (self.get_deriver().has_current_sealers(dead_end.premises) and is_current):
            self._scope.counters["unconfirmed_dead_end_count"] += 1
            return
        self._dead_ends.append(dead_end)
        if self.get_deriver().resolve_dead_end(dead_end):
            self._scope.dead_end_count += 1
            if not context.is_cold:
                self._scope.outbox.output.writes[DEAD_END_COUNT_KEY] = msgspec.msgpack.encode(
                    self._scope.dead_end_count
                )
            self._scope.disclosure.record_dead_end(peers)
            self.new_dead_ends.append(dead_end)
            self._scope.counters["dead_end_count"] += len(self._dead_ends) == 1
            self.is_refuted = dead_end.target is None
