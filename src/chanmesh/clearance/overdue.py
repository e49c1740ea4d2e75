"""Counts the retunings that take too long. It needs no client, and nothing from the neighbours."""

from math import inf
from typing import NamedTuple

from chanmesh.clearance.gate import get_window
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.core.agent.committed_view import CommittedView

OVERDUE_DELAY_S = 300.0
"""A shared cell is overdue if it still claims an old channel this long after it could first retune."""


class Overdue(NamedTuple):
    """Times are in seconds since 1970."""

    cell_count: int = 0
    since: float = inf
    """When the first of those cells became overdue."""
    changes_at: float = inf
    """When the next cell will."""


def find_overdue(view: CommittedView, cells: OwnCells, wall_time: float) -> Overdue:
    deadlines = []
    for cell in cells.find_stale_claims():
        row, window = cells.rows[cell], get_window(view, cells, cell)
        if row.peers or cell in cells.state.peers_by_cell:
            start = row.since
            if not (
                window is None
                or row.is_unknown
                or (window.is_open(start) and window.is_open(start + OVERDUE_DELAY_S))
            ):
                start = window.get_next_opening(start)
            deadlines.append(start + OVERDUE_DELAY_S)
    passed = [each for each in deadlines if each <= wall_time]
    later = (each for each in deadlines if each > wall_time)
    return Overdue(len(passed), min(passed, default=inf), min(later, default=inf))
