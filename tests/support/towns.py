"""Towns whose searches take a known time, for the tests of shared searches.

The leaf a1 is in the town a. A leaf that takes channel 2 needs its own cell of the hub h to move.
"""

from functools import partial
from math import inf

from chanmesh.core.agent.attempt import search_pool
from chanmesh.model.restrictions import BAND_PLAN_RULE_PREFIX
from chanmesh.search.engine import SearchEngine
from tests.support.cooperative import Cooperative, create_document, create_separation


class TownSearch:
    """The real search, except that a town stays unsettled for the longest duration of its moved leaves."""

    def __init__(self, durations_s, busy_towns, operator, *arguments):
        """`busy_towns` has the hub's unsettled towns by the tag of each attempt."""
        self._engine, self._operator = SearchEngine(operator, *arguments), operator
        self._durations_s, self._busy_towns = durations_s, busy_towns
        self._views, self._step_count = {}, 0

    def set_document(self, document):
        self._read_cells(document)
        self._engine.set_document(document)

    def rebase(self, document, preferred):
        self._read_cells(document)
        self._engine.rebase(document, preferred)

    def _read_cells(self, document):
        """A cell of the hub that loses its channel takes as long as its leaf's move."""
        self._cells = list(document.cells)
        self._lost_channels = {name: 2 for name, cell in document.cells.items() if 2 not in cell.channels}
        self._lost_channels |= {
            name: 4 for name in self._cells if BAND_PLAN_RULE_PREFIX + name in document.rules
        }

    def set_view(self, peer, values):
        self._views[peer] = values
        self._engine.set_view(peer, values)

    def begin_attempt(self, context, now):
        self._context, self._moved_at = context, {}
        self._engine.begin_attempt(context, now)

    def end_attempt(self):
        if self._operator == "h":
            self._busy_towns.pop(self._context.tag, None)
        self._engine.end_attempt()

    def _list_busy_cells(self):
        towns = self._busy_towns.get(self._context.tag, ())
        return {
            cell for cell in self._cells if (cell if self._operator == "h" else self._operator)[0] in towns
        }

    @property
    def is_consistent(self):
        return not (self._operator == "h" and self._list_busy_cells()) and self._engine.is_consistent

    @property
    def has_stalled(self):
        return bool(self._list_busy_cells()) or self._engine.has_stalled

    def list_unsettled_cells(self):
        return self._engine.list_unsettled_cells() | self._list_busy_cells()

    def step(self, now):
        output = self._engine.step(now)
        if self._operator == "h":
            views = ((peer, view or {}) for peer, view in self._views.items() if peer in self._durations_s)
            moved = [
                peer for peer, view in views if self._context.has_peer_moved(peer, "x", view.get("x", 1))
            ]
            moved += [
                cell
                for cell, each in self._lost_channels.items()
                if self._context.preferred.get(cell) == each
            ]
            self._moved_at = {peer: self._moved_at.get(peer, now) for peer in moved}
            busy = {peer[0] for peer, at in self._moved_at.items() if now < at + self._durations_s[peer]}
            self._busy_towns[self._context.tag] = busy
            if busy:  # The core takes a wake-up at `now` as progress.
                self._step_count += 1
                wake_at = inf if output.wake_at is None else output.wake_at
                output.wake_at = min(wake_at, now + self._step_count % 2 / 5)
        return output

    def __getattr__(self, name):
        return getattr(self._engine, name)


class TownCooperative(Cooperative):
    def __init__(self, monkeypatch, is_busy=True, cells_on_channel_4=(), **durations_s):
        """With `is_busy`, the hub reports that its CPU limits its searches."""
        self._busy_towns = {}
        monkeypatch.setattr(search_pool, "SearchEngine", partial(TownSearch, durations_s, self._busy_towns))
        cells = {name: {"channels": [2, 3], "shared_with": [name], "current": 2} for name in durations_s}
        for name in cells_on_channel_4:
            cells[name] |= {"channels": [3, 4], "current": 4}
        leaves = [
            create_document(name, [1]) | {"constraints": {"h": create_separation("x", f"h/{name}")}}
            for name in durations_s
        ]
        super().__init__({"operator": "h", "cells": cells}, *leaves)
        self.agents["h"].agent.load.inbox_delay_s = 0.5 * is_busy

    def move_leaves(self, *names):
        self.set_channels_together({name: [2] for name in names})

    def count_searches(self, town):
        return sum(town in towns for towns in self._busy_towns.values())

    def list_attempts(self):
        """Return each open attempt as its initiator, or as its kind if it is no change."""
        attempts = self.get_leader_status().attempts
        return sorted(each.initiators[0] if each.kind == "change" else each.kind for each in attempts)

    def find_search_id(self):
        (attempt_id,) = [each.id for each in self.get_leader_status().attempts if each.kind == "batch"]
        return attempt_id

    def wait_for_commits(self, names, timeout_s):
        deadline = self.cluster.scheduler.now + timeout_s
        return all(self.wait_for_commit(name, deadline - self.cluster.scheduler.now) for name in names)
