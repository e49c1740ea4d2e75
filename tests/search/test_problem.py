"""Incremental updates of an agent's own problem, which attempts only read."""

import sys
from copy import copy
from dataclasses import replace
from functools import partialmethod
from random import Random

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Offset, Separation
from chanmesh.search.assignment import Assignment
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import BoundConstraint
from chanmesh.search.options import SearchOptions
from chanmesh.search.problem import LocalProblem, Peer
from tests.support.search_network import EAGER_SPACES, SearchNetwork, create_context
from tests.support.search_scenarios import build_mycielski_graph


def describe_cells(problem):
    return {
        name: (cell.channels, cell.offset, sorted(repr(entry[:2]) for entry in cell.rules))
        for name, cell in problem.cells.items()
    }


def test_a_sequence_of_documents_gives_the_same_problem_as_the_last_alone():
    random, problem, pruned_count = Random(1), LocalProblem(), 0
    cells, rules = {}, {}
    for _ in range(1_000):
        # Cell i always has channel 2i, which satisfies every rule, so that the pruning has one fixed point.
        first, second = random.sample(range(8), 2)
        pair, distance = (str(first), str(second)), 2 * abs(first - second)
        if random.random() < 0.1:
            cells = {name: cell for name, cell in cells.items() if name != pair[0]}
        elif random.random() < 0.5:
            cells = cells | {pair[0]: Cell(tuple({2 * first, *random.sample(range(16), 9)}))}
        else:
            rules = rules | {f"r{random.randrange(8)}": random.choice([Offset, Separation])(pair, distance)}
        rules = {name: rule for name, rule in rules.items() if cells.keys() >= set(rule.cells)}
        expected = LocalProblem()
        for each in (problem, expected):
            each.set_document(Document("a", cells, rules))
        assert describe_cells(problem) == describe_cells(expected)
        pruned_count += any(len(problem.cells[name].channels) < len(cells[name].channels) for name in cells)
    assert pruned_count > 500


def test_an_addition_leaves_the_other_cells_checked():
    cells, rules = dict.fromkeys("abc", Cell((1, 2, 3))), {"r": Separation(("a", "b", "c"), 1)}
    problem = LocalProblem()
    problem.set_document(Document("a", cells, rules))
    problem.initial_unchecked_cells = {}
    problem.set_document(
        Document("a", cells | {"new": cells["a"]}, rules | {"s": Separation(("a", "new"), 1)})
    )
    assert {cell.name for cell in problem.initial_unchecked_cells} == {"a", "new"}


def bind_cell(cell, peer):
    return BoundConstraint(cell, "x", Separation((cell, f"{peer}/x"), 1), "k", True)


def copy_fields(problem):
    """Return a copy of each field of `problem` and of its cells, peers and arcs, except for a pure cache."""
    arcs = [arc for cell in problem.cells.values() for arc in cell.arcs]
    return {
        (each, name): copy(value) if isinstance(value := getattr(each, name), dict | list) else value
        for each in (problem, *problem.cells.values(), *problem.peers.values(), *arcs)
        for name in getattr(each, "__slots__", None) or vars(each)
        if name != "rule_masks"
    }


def test_no_search_writes_to_the_problem(monkeypatch):
    def call_checked(engine, method, *arguments):
        expected = copy_fields(engine._problem)
        result = method(engine, *arguments)
        assert copy_fields(engine._problem) == expected
        return result

    for name in ("receive", "reset_peer", "step", "end_attempt"):
        monkeypatch.setattr(SearchEngine, name, partialmethod(call_checked, getattr(SearchEngine, name)))
    network = SearchNetwork(build_mycielski_graph(), replace(EAGER_SPACES, has_counting=True)).start()
    assert network.run(1) == "timeout"
    network.restart("apex")
    assert network.run() == "unsatisfiable"
    assert all(map(network.get_total, ("promotion_count", "counting_request_count", "space_nogood_count")))
    for engine in network.engines.values():
        engine.end_attempt()


def test_a_new_assignment_has_the_conflicts_of_the_initial_channels():
    random, problem, peers = Random(1), LocalProblem(), list(map(Peer, "pqr"))
    cells, committed, conflict_count = {}, {}, 0
    for _ in range(2_000):
        name, peer, draw = random.choice("abc"), random.choice(peers), random.random()
        if draw < 0.25:
            cells = cells | {name: Cell(tuple(random.sample(range(3), 2)))}
            cells = {each: cell for each, cell in cells.items() if each != name or draw > 0.05}
            rules = {"r": Separation(("a", "b"), 1)} if cells.keys() >= {"a", "b"} else {}
            problem.set_document(Document("own", cells, rules))
        elif draw < 0.4:
            problem.set_link(peer, [bind_cell(name, peer.name)], bytes(32))
        elif draw < 0.75:
            problem.set_view(peer, {"x": random.randrange(3)})
        else:
            committed[name] = random.randrange(3)
        problem.set_initial_channels(committed)
        assignment = Assignment(problem, {})
        channels = {name: committed[name] for name in cells if committed.get(name) in cells[name].channels}
        assert assignment.get_channels() == channels
        arcs = [arc for peer in peers for arc in peer.arcs]
        expected = {arc for arc in arcs if channels.get(arc.cell.name, -1) == arc.peer_channel}
        assert assignment.violated_arcs.keys() == expected
        unchecked = {cell.name for cell in assignment.unchecked_cells}
        assert unchecked - channels.keys() == cells.keys() - channels.keys()
        assert bool(unchecked & channels.keys()) == (channels.get("a", -1) == channels.get("b"))
        conflict_count += bool(expected and unchecked & channels.keys())
    assert conflict_count > 10


def count_lines_of_an_addition(peer_count):
    """Return the executed lines from the end of a hub's attempt until the next has added a cell."""
    engine, cells = SearchEngine("hub", SearchOptions(), 0), {"old": Cell((1, 2))}
    engine.set_document(Document("hub", cells))
    for peer in map(str, range(peer_count)):
        engine.set_link(peer, [bind_cell("old", peer)], bytes(32))
        engine.set_view(peer, {"x": 2})
    engine.begin_attempt(create_context(preferred={"old": 1}), 0.0)
    engine.step(0.0)
    events, previous_trace = [], sys.gettrace()

    def record_event(frame, event, _):
        events.append(event)
        return record_event

    sys.settrace(record_event)
    try:
        engine.end_attempt()
        engine.set_document(Document("hub", cells | {"new": Cell((2, 3))}))
        engine.set_link("0", [bind_cell("old", "0"), bind_cell("new", "0")], bytes(32))
        engine.set_view("0", {"x": 2})
        engine.begin_attempt(create_context(preferred={"old": 1}), 0.0)
        engine.step(0.0)
    finally:
        sys.settrace(previous_trace)
    assert engine.is_consistent and engine.values == {"old": 1, "new": 3}
    return events.count("line")


def test_the_cost_of_an_addition_does_not_depend_on_the_links_of_a_hub():
    count_lines_of_an_addition(1)  # It fills the interpreter's caches.
    assert count_lines_of_an_addition(5_000) == count_lines_of_an_addition(5) > 0
