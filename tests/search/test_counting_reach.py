"""The bounds on a step's work leave affordable cliques to counting."""

from itertools import combinations, pairwise

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Forbidden, Separation
from chanmesh.search.options import SearchOptions
from tests.support.overfull_instances import build_separation
from tests.support.random_instances import build_documents, check_derivations
from tests.support.search_network import SearchNetwork
from tests.support.usage_bounds import run_audit, run_search


def test_overfull_clique_of_duplex_links_with_long_lists_is_refuted():
    owners = [f"op{index}" for index in range(13)] * 2
    edges = [(first, second, build_separation(100)) for first, second in combinations(range(13), 2)]
    edges += [(index, 13 + index, {"type": "offset", "distance": 10_000}) for index in range(13)]
    documents = build_documents(owners, [range(1_200)] * 13 + [range(10_000, 11_200)] * 13, edges)
    network = SearchNetwork(documents).start()
    assert network.run(8) == "unsatisfiable"
    check_derivations(network)


def test_overfull_site_with_long_lists_and_short_tables_is_refuted():
    names = tuple(f"c{index}" for index in range(20))
    rules = {pair[0]: Forbidden(pair, ((0, 500),)) for pair in pairwise(names)} | {
        "site": Separation(names, 53)
    }
    document = Document("a", dict.fromkeys(names, Cell(tuple(range(1_000)))), rules)
    assert run_audit(document, run_search(document, SearchOptions(), 40)) == {"site"}


def test_lazy_solver_counts_the_failing_site_before_the_satisfiable_ones():
    sites = {f"site{index}": (20, 1) for index in range(13)} | {"overfull": (16, 2)}
    rules = {
        name: Separation(tuple(f"{name}-{index}" for index in range(cell_count)), distance)
        for name, (cell_count, distance) in sites.items()
    }
    cells = {name: Cell(tuple(range(30))) for rule in rules.values() for name in rule.cells}
    document = Document("a", cells, rules)
    assert run_audit(document, run_search(document, SearchOptions(), 100)) == {"overfull"}
