"""Networks and a controllable search for the tests of batches."""

from chanmesh.core.agent.attempt import search_pool
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import SearchOutput
from tests.support.cooperative import Cooperative, create_document, create_separation

RURAL_COUNT = 12


def create_rural(name, **cell):
    """The cell x of `name` differs from the hub's cell r."""
    document = create_document(name, [1, 2, 3]) | {"constraints": {"hub": create_separation("x", "hub/r")}}
    document["cells"]["x"] |= cell
    return document


def list_rural_names():
    return [f"r{index}" for index in range(RURAL_COUNT)]


def create_country(towns="", later_names=()):
    """A hub with rural neighbours. In each town, a and b conflict on the air, and b and the hub must move."""
    cells = {"r": {"channels": [1, 2, 3], "current": 1, "shared_with": [*list_rural_names(), *later_names]}}
    documents = [create_rural(name, current=2) for name in list_rural_names()]
    for town in towns:
        a, b = f"a{town}", f"b{town}"
        cells[f"t{town}"] = {"channels": [2, 3], "current": 2, "shared_with": [b]}
        first, second = create_document(a, [1], differs_from=[b]), create_document(b, [1, 2], [a])
        second["cells"]["x"]["current"] = 1
        second["constraints"]["hub"] = create_separation("x", f"hub/t{town}")
        documents += [first, second]
    return [{"operator": "hub", "cells": cells}, *documents]


def start_first_night(documents):
    cooperative = Cooperative(*documents, is_solved=False)
    cooperative.cluster.scheduler.call_later(0.01, cooperative.start_batch)
    return cooperative


def get_result(cooperative, operator):
    return cooperative.agents[operator].agent.get_result()


def collect_statuses(cooperative, operators=None):
    return {get_result(cooperative, name).status for name in operators or cooperative.agents}


def wait_until_solved(cooperative, operators, timeout_s):
    def is_solved():
        agents = [cooperative.agents[name].agent for name in operators]
        return all(each.is_ready and each.get_result().status == "solved" for each in agents)

    return cooperative.run_until(is_solved, timeout_s)


def stall_searches(monkeypatch, stalled):
    """While an operator is in the set `stalled`, its search keeps the channels that it started with."""

    class StallingSearch:
        def __init__(self, operator, *arguments):
            self._operator, self._engine = operator, SearchEngine(operator, *arguments)
            self._step_count = 0

        def set_document(self, document):
            self._channels = {name: cell.current for name, cell in document.cells.items()}
            self._engine.set_document(document)

        @property
        def values(self):
            return self._channels if self._operator in stalled else self._engine.values

        @property
        def is_consistent(self):
            return self._operator not in stalled and self._engine.is_consistent

        def step(self, now):
            if self._operator not in stalled:
                return self._engine.step(now)
            self._step_count += 1  # The core takes a wake-up at `now` as progress.
            return SearchOutput(wake_at=now + self._step_count % 2 / 5)

        def __getattr__(self, name):
            return getattr(self._engine, name)

    monkeypatch.setattr(search_pool, "SearchEngine", StallingSearch)
