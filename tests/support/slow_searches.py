"""Hubs and searches that take a long time, for the tests of contention."""

from functools import partial

from chanmesh.core.agent.attempt import search_pool
from chanmesh.core.options import AgentOptions
from tests.support.cooperative import (
    Cooperative,
    SlowSearch,
    create_document,
    create_separation,
)


class SlowHubSearch(SlowSearch):
    """An attempt takes the hub h the longest of the `durations_s` of the leaves that have moved in it."""

    def __init__(self, durations_s, operator, *arguments):
        super().__init__(operator, *arguments)
        self._durations_s = durations_s if operator == "h" else {}
        self._views, self._moved = {}, []

    def set_view(self, peer, values):
        self._views[peer] = values
        self._engine.set_view(peer, values)

    def begin_attempt(self, context, now):
        super().begin_attempt(context, now)
        self._started_at, self._has_peer_moved = now, context.has_peer_moved

    @property
    def has_stalled(self):
        return self._is_busy or self._engine.has_stalled

    def list_unsettled_cells(self):
        """The engine, which has had no step, would name every cell."""
        return set(self._moved) if self._is_busy else self._engine.list_unsettled_cells()

    def step(self, now):
        moved = self._moved = [
            peer
            for peer, view in self._views.items()
            if view and self._has_peer_moved(peer, "x", view.get("x"))
        ]
        self._deadline = self._started_at + max((self._durations_s.get(peer, 0) for peer in moved), default=0)
        return super().step(now)


def create_slow_star(monkeypatch, durations_s, *others, **options):
    """A leaf that takes channel 2 needs its own cell of the hub h to move, which takes its `durations_s`."""
    monkeypatch.setattr(search_pool, "SearchEngine", partial(SlowHubSearch, durations_s))
    cells = {name: {"channels": [2, 3], "shared_with": [name], "current": 2} for name in durations_s}
    leaves = [
        create_document(name, [1], differs_from=[each["operator"] for each in others]) for name in cells
    ]
    for leaf in leaves:
        leaf["constraints"]["h"] = create_separation("x", f"h/{leaf['operator']}")
    hub = {"operator": "h", "cells": cells}
    return Cooperative(hub, *leaves, *others, agent_options=AgentOptions(**options))


def create_hub_and_leaves(hub, other, leaves):
    """A leaf on channel 2 moves a cell of `hub`, and that moves a cell of `other`."""
    cells, constraints, documents = {}, {}, []
    for index, leaf in enumerate(leaves):
        cells[f"front{index}"] = {"channels": [2, 3], "current": 2, "shared_with": [leaf]}
        cells[f"back{index}"] = {"channels": [3, 4], "current": 3, "shared_with": [other]}
        constraints[f"k{index}"] = create_separation(f"front{index}", f"{other}/back{index}")
        constraint = create_separation("x", f"{hub}/front{index}")
        documents.append(create_document(leaf, [1]) | {"constraints": {"k": constraint}})
    return [{"operator": hub, "cells": cells, "constraints": constraints}, *documents]
