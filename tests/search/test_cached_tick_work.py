"""A tick or a step skips repeated work only while the inputs of that work are unchanged."""

from chanmesh.search.counting.aliases import AliasGraph
from chanmesh.search.counting.responder import Responder
from tests.support.populations import create_population
from tests.support.random_instances import DIFFERENT, build_documents


def create_two_members():
    """The members c0 and c1 each have the neighbours c2 of "first" and c3 of "second"."""
    edges = [(own, other, DIFFERENT) for own in (0, 1) for other in (2, 3)]
    return create_population(build_documents(["owner", "owner", "first", "second"], [(0, 1)] * 4, edges), 8)


def take_datagrams(population):
    """Return the receivers and the cells of each datagram that `send_values` sends."""
    outbox = population._scope.outbox
    outbox.take_output()
    population.send_values()
    return {(*names, *(item.cell for item in items)) for names, items in outbox.output.datagrams}


def test_datagrams_follow_a_change_of_the_receivers():
    population = create_two_members()
    peers = population._scope.problem.peers
    for names in [("first", "second"), ("second", "first")]:
        population.set_receivers(
            {cell: [peers[name]] for cell, name in zip(population.cells, names, strict=True)}
        )
        for name in names:
            population.resend_values(peers[name])
        assert take_datagrams(population) == {(names[0], "c0"), (names[1], "c1")}


def test_new_answers_are_sent_although_no_member_has_moved():
    population = create_two_members()
    cell, member = next(iter(population.cells.items()))
    population.set_receivers({cell: [population._scope.problem.peers["first"]]})
    population.send_values()
    assert take_datagrams(population) == set()
    population._answers[member], population._unsent_answers[member] = {"first": bytes(2)}, None
    assert take_datagrams(population) == {("first", "c0")}


def test_responder_records_the_values_once_for_each_candidate(monkeypatch):
    scope = create_two_members()._scope
    graph, cell = AliasGraph(scope), scope.problem.cells["c0"]
    for each in scope.problem.cells.values():
        scope.assignment.assign_value(each, each.find_value(0))
    responder = Responder(scope, graph)
    held_values = responder._get_held_values(graph.vertices[cell])
    responder.record_values()
    scope.assignment.assign_value(cell, cell.find_value(1))
    responder.record_values()
    assert held_values == {0, 1}
    visited = []
    monkeypatch.setattr(responder, "_get_held_values", visited.append)
    responder.record_values()
    assert not visited
    responder.forget_cells([])  # New cells may give an equal `Assignment.state` another meaning.
    responder.record_values()
    assert visited == [graph.vertices[cell]]
