"""The work of a region's tick and the size of an attempt's derivation log are bounded."""

from collections import Counter
from dataclasses import replace
from itertools import combinations

import pytest
from msgspec import structs

from chanmesh.model.document import Cell
from chanmesh.model.rules import Intermodulation
from chanmesh.search.hard_regions.local_search.joint_edges import JointEdges
from chanmesh.search.hard_regions.local_search.population import Population
from chanmesh.search.hard_regions.regions.region import Region
from chanmesh.search.options import MAX_STEP_WORK
from tests.support.derivation_logs import measure_log_bytes
from tests.support.random_instances import DIFFERENT, build_clique, build_documents, check_derivations
from tests.support.regions import LANES, list_regions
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
    network, lane_counts, evaluate_lanes = (
        SearchNetwork(documents, EAGER_SPACES),
        Counter(),
        JointEdges._evaluate_lanes,
    )

    def record_lanes(edges, rule, codes, lanes):
        lane_counts[network.now] += len(rule.edges) * len(lanes)
        return evaluate_lanes(edges, rule, codes, lanes)

    monkeypatch.setattr(JointEdges, "_evaluate_lanes", record_lanes)
    assert network.start().run(8) == "timeout"
    assert network.engines["op0"].counters["region_join_count"] >= 6
    assert 0 < max(lane_counts.values()) < 1_000


def test_regions_of_one_agent_take_turns_once_their_ticks_exceed_the_work_of_a_step(monkeypatch):
    owners = [each for town in "ab" for each in ("hub", *(f"{town}{index}" for index in range(7)))]
    edges = [(start + a, start + b, DIFFERENT) for start in (0, 8) for a, b in combinations(range(8), 2)]
    network = SearchNetwork(build_documents(owners, [range(7)] * 16, edges), LANES).start()
    while len(regions := list_regions(network.engines["hub"])) < 2:
        assert network.run(network.now + 0.5) == "timeout" and network.now < 20
    ticks = []
    monkeypatch.setattr(Population, "estimate_tick_work", lambda _: MAX_STEP_WORK)
    monkeypatch.setattr(Region, "run_searches", lambda region, _: ticks.append(region) or [])
    now = network.now + 1
    for expected_count in (1, 2):
        output = network.engines["hub"].step(now)
        assert len(ticks) == expected_count and (output.tick_at <= now) == (expected_count == 1)
    assert set(ticks) == set(regions)
