"""The work of a region's tick and the size of an attempt's derivation log are bounded."""

from collections import Counter
from dataclasses import replace
from itertools import combinations

import pytest
from msgspec import structs

from chanmesh.model.document import Cell
from chanmesh.model.rules import Intermodulation
from tests.support.derivation_logs import measure_log_bytes
from tests.support.random_instances import DIFFERENT, build_clique, build_documents, check_derivations
from tests.support.search_network import BACKTRACKING_ONLY, EAGER_SPACES, SearchNetwork

OWNERS = [f"op{index}" for index in range(7)]


@pytest.mark.parametrize("options", [BACKTRACKING_ONLY, EAGER_SPACES], ids=["backtracking", "spaces"])
def test_log_of_an_undecided_search_stays_within_its_allowance(options):
    options = replace(options, log_allowance_bytes=20_000)
    network = SearchNetwork(build_clique([*OWNERS, "op7", "op8"], 8), options).start()
    assert network.run(150) == "timeout"
    assert measure_log_bytes(network) < 60_000


def test_proof_that_exceeds_the_first_allowance_is_completed():
    options = replace(BACKTRACKING_ONLY, log_allowance_bytes=4_000)
    network = SearchNetwork(build_clique(OWNERS[:5], 4), options).start()
    assert network.run(150) == "timeout"
    assert network.run(10**9) == "unsatisfiable"
    check_derivations(network)


def test_restart_does_not_renew_the_allowance(monkeypatch):
    monkeypatch.setattr("chanmesh.search.log_budget._STORED_UNIT_BYTES", 1_000)
    options = replace(BACKTRACKING_ONLY, log_allowance_bytes=20_000)
    network = SearchNetwork(build_clique(OWNERS, 6), options).start()
    for operator in OWNERS * 20:
        network.run(network.now + 1)
        network.restart(operator)
    assert measure_log_bytes(network) < 30_000


def test_tick_of_the_lanes_evaluates_an_expensive_rule_for_few_lanes(monkeypatch):
    channels = [134 * index + index**2 % 67 for index in range(25)]  # They have no product.
    edges = [(first, second, DIFFERENT) for first, second in combinations(range(12), 2)]
    documents = build_documents(["op0"] * 6 + OWNERS[1:], [channels[14:]] * 12, edges)
    cells = documents[0].cells | {f"far{index}": Cell((channels[index],)) for index in range(14)}
    rules = documents[0].rules | {"site": Intermodulation(tuple(cells), transmitters=3)}
    documents[0] = structs.replace(documents[0], cells=cells, rules=rules)
    network, call_counts = SearchNetwork(documents, EAGER_SPACES), Counter()
    monkeypatch.setattr(Intermodulation, "get_conflicts", lambda *_: call_counts.update([network.now]) or ())
    assert network.start().run(8) == "timeout"
    assert network.engines["op0"].counters["region_join_count"] >= 6
    assert max(call_counts.values()) < 1_000
