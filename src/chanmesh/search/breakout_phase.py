"""Drives breakout through one phase: its ticks, and what the suspended backtracking still has to send."""

from chanmesh.search.breakout import Breakout
from chanmesh.search.exchange import NogoodExchange
from chanmesh.search.outbox import Outbox
from chanmesh.search.phases import PhaseSchedule
from chanmesh.search.priority import TOP_RANK
from chanmesh.search.problem import Cell, LocalProblem
from chanmesh.search.restrictions import Layout, Restrictions
from chanmesh.search.store import NogoodStore

_TRUTHS_INTERVAL_S = 1.5
"""Nobody acts on truths during breakout, so they only need to be recent when it ends."""


def list_exclusions(problem: LocalProblem, layout: Layout, store: NogoodStore) -> dict[Cell, int]:
    """Return the channels that the refreshed `store` excludes whatever the other agents do."""
    nogoods = [stored for stored in store.live if stored.is_binding and stored.rank == TOP_RANK]
    restrictions = Restrictions(layout, nogoods, TOP_RANK, set())
    return {cell: restrictions.get_cell(cell).blocked for cell in problem.cells.values()}


class BreakoutPhase:
    def __init__(
        self, problem: LocalProblem, outbox: Outbox, schedule: PhaseSchedule, breakout: Breakout
    ) -> None:
        self.has_unsent_truths = True
        self._problem = problem
        self._outbox = outbox
        self._schedule = schedule
        self._breakout = breakout
        self._awaits_tick = False
        self._truths_due_at = 0.0

    def step(self, now: float, exchange: NogoodExchange | None) -> int:
        """Run a tick if one is due, and return how many moves it made."""
        problem, breakout, move_count = self._problem, self._breakout, 0
        if now >= breakout.next_tick_at and breakout.has_work:
            self._schedule.record_tick(now - breakout.next_tick_at if self._awaits_tick else 0.0)
            move_count = breakout.run_tick(now)
            self.has_unsent_truths |= move_count > 0
        changed, problem.changed_arcs = problem.changed_arcs, {}
        for arc in changed:
            if arc.peer.rank != TOP_RANK:
                self._outbox.tell_priority(arc.peer)
        self._awaits_tick = breakout.has_work
        wake_at = breakout.next_tick_at if self._awaits_tick else self._schedule.breakout_deadline
        if exchange is not None and self.has_unsent_truths:
            if now >= self._truths_due_at:
                self.has_unsent_truths, self._truths_due_at = False, now + _TRUTHS_INTERVAL_S
                exchange.send_subscriptions(problem.compute_state())
            else:
                wake_at = min(wake_at, self._truths_due_at)
        self._outbox.output.wake_at = wake_at
        return move_count
