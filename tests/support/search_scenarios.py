"""Builders of small networks, and a check of a solution against the rules' definitions."""

from itertools import combinations
from random import Random

from chanmesh.model.document import Cell, Document, split_reference
from chanmesh.model.rules import Separation
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import BoundConstraint
from chanmesh.search.options import SearchOptions
from tests.support.search_network import create_context


def build_documents(domains, edges):
    """`domains` maps "operator/cell" to channels. An edge (first, second) requires different channels."""
    operators = dict.fromkeys(split_reference(reference)[0] for reference in domains)
    shared_with = {reference: {} for reference in domains}
    rules, constraints = ({operator: {} for operator in operators} for _ in range(2))
    for index, (first, second) in enumerate(edges):
        (operator, cell), (peer, peer_cell) = split_reference(first), split_reference(second)
        if operator == peer:
            rules[operator][f"r{index}"] = Separation((cell, peer_cell), 1)
        else:
            constraints[operator][f"k{index}"] = Separation((cell, second), 1)
            shared_with[second][operator] = None
    cells = {operator: {} for operator in operators}
    for reference, channels in domains.items():
        operator, cell = split_reference(reference)
        cells[operator][cell] = Cell(tuple(channels), tuple(shared_with[reference]))
    return [Document(name, cells[name], rules[name], constraints[name]) for name in operators]


def build_planted_colouring(seed, operator_count, cells_per_operator, colour_count, edge_count):
    random = Random(seed)
    colours = {
        f"op{operator}/c{cell}": random.randrange(colour_count)
        for operator in range(operator_count)
        for cell in range(cells_per_operator)
    }
    pairs = [pair for pair in combinations(colours, 2) if colours[pair[0]] != colours[pair[1]]]
    return build_documents(dict.fromkeys(colours, range(colour_count)), random.sample(pairs, edge_count))


def build_mycielski_graph(cycle_size=7):
    """One operator for each vertex of a triangle-free graph that three channels cannot colour."""
    pairs = [(index, (index + step) % cycle_size) for index in range(cycle_size) for step in (1, -1)]
    edges = [(f"u{first}/c", f"u{second}/c") for first, second in pairs[::2]]
    edges += [(f"v{first}/c", f"u{second}/c") for first, second in pairs]
    edges += [(f"v{index}/c", "apex/c") for index in range(cycle_size)]
    return build_documents({cell: range(3) for edge in edges for cell in edge}, edges)


def start_engine(cells, rules=None, committed=None, peer_channel=0, peer_priority=(20, 1)):
    """Cell x differs from the cell of a neighbour, which is higher by default."""
    engine = SearchEngine("a", SearchOptions(), seed=0)
    engine.set_document(Document("a", cells, rules or {}))
    engine.set_link("b", [BoundConstraint("x", "x", Separation(("x", "b/x"), 1), "k", True)], bytes(32))
    engine.set_view("b", {"x": peer_channel})
    engine.begin_attempt(create_context(preferred=committed or {}), 0.0)
    engine.receive("b", peer_priority, [])
    engine.step(0.0)
    return engine


def assert_solution(documents, values):
    for document in documents:
        own = values[document.operator]
        assert all(own[name] in cell.channels for name, cell in document.cells.items())
        for rule in document.rules.values():
            assert rule.holds([own[name] for name in rule.cells]), rule
        for constraint in document.constraints.values():
            peer, cell = split_reference(constraint.cells[1])
            assert constraint.holds([own[constraint.cells[0]], values[peer][cell]]), constraint
