"""A full clique that loses channels to cells outside it is refuted by counting."""

from collections import Counter
from itertools import combinations
from random import Random

import pytest

from chanmesh.search.derivation import LOG_PREFIX, decode_derivation
from tests.support.counting import EAGER, assert_claims_hold, list_claims
from tests.support.overfull_instances import build_separation
from tests.support.random_instances import DIFFERENT, build_documents, check_derivations, solve_centrally
from tests.support.search_network import SearchNetwork

TIMEOUT_S = 20
"""In simulated time. Counting needs about half of it, and resolution more than ten minutes."""


def build_network(operator_count=2, blockers="cc", distance=1, is_fixed_by_rule=False):
    """Two blockers move to channel 1, and each takes `distance` channels from half of a clique of 12."""
    owners = [f"op{index * operator_count // 12}" for index in range(12)] + list(blockers)
    domains = [range(1, 12 + distance)] * 12 + [[1, 50] if is_fixed_by_rule else [1]] * 2
    edges = [(second, first, DIFFERENT) for first, second in combinations(range(12), 2)]
    edges += [(12 + index // 6, index, build_separation(distance)) for index in range(12)]
    if is_fixed_by_rule:
        owners, domains = [*owners, *blockers], [*domains, [50], [50]]
        edges += [(12, 14, DIFFERENT), (13, 15, DIFFERENT)]
    committed = {owner: {} for owner in owners}
    for index, owner in enumerate(owners):
        committed[owner][f"c{index}"] = index + 1 if index < 12 else 100
    return SearchNetwork(build_documents(owners, domains, edges), committed=committed)


def count_claims_with_premises(network):
    rows = (row for rows in network.rows.values() for key, row in rows.items() if key.startswith(LOG_PREFIX))
    return sum(bool(each.nogood.claim and each.premises) for each in map(decode_derivation, rows))


@pytest.mark.parametrize(
    ("operator_count", "blockers", "distance"), [(2, "cc", 1), (3, "cd", 1), (2, "cd", 3)]
)
def test_clique_that_loses_channels_to_two_cells_is_refuted(operator_count, blockers, distance):
    network = build_network(operator_count, blockers, distance).start(dict.fromkeys(blockers))
    assert network.run(TIMEOUT_S) == "unsatisfiable"
    assert count_claims_with_premises(network)
    check_derivations(network)


def test_clique_that_loses_a_channel_to_cells_that_rules_fix_is_refuted():
    assert build_network(is_fixed_by_rule=True).start(["c"]).run(TIMEOUT_S) == "unsatisfiable"


def test_claims_with_premises_exclude_no_solution():
    totals = Counter()
    for seed in range(150):
        random = Random(seed)
        owners = [f"op{random.randrange(5)}" for _ in range(5)] + random.choices("cd", k=3)
        domains = [range(5 + (random.random() < 0.15)) for _ in range(5)]
        domains += [random.choice([[0], [0], [0], [1], [0, 1], [0, 20]]) for _ in range(3)]
        edges = [(first, second, DIFFERENT) for first, second in combinations(range(5), 2)]
        edges += [
            (random.randrange(5, 8), index, build_separation(random.choices([0, 1, 2, 7], [4, 30, 4, 1])[0]))
            for index in range(5)
        ]
        network = SearchNetwork(documents := build_documents(owners, domains, edges), EAGER, seed)
        verdict = network.start().run(10)
        check_derivations(network)
        status = solve_centrally(documents)
        assert verdict in ("timeout", status), seed
        assert_claims_hold(network, list_claims(network))
        totals[status] += count_claims_with_premises(network)
    assert totals["solved"] and totals["unsatisfiable"]


def test_clique_that_loses_a_channel_to_offline_cells_is_blocked():
    network = build_network()
    network.committed["c"] = {"c12": 1, "c13": 1}
    network.committed["op0"]["c0"] = 99
    for fields in network.context_fields.values():
        fields["offline"] = frozenset({"c"})
    assert network.start(["op0"]).run(TIMEOUT_S) == "unsatisfiable"
    assert network.refutation.offline == ("c",)


def test_count_beside_offline_cells_blocks_only_without_a_solution_and_refutes_only_without_any():
    claim_count = 0
    for seed in range(100):
        random = Random(seed)
        owners = [f"op{random.randrange(5)}" for _ in range(5)] + ["c", "c"]
        domains = [range(5 + (random.random() < 0.15)) for _ in range(5)]
        edges = [(first, second, DIFFERENT) for first, second in combinations(range(5), 2)]
        edges += [(random.randrange(5, 7), index, DIFFERENT) for index in range(5)]
        fixed = {"c5": 0, "c6": random.choice([0, 0, 1])}
        committed = {owner: {} for owner in owners} | {"c": fixed}
        for index in range(5):
            committed[owners[index]][f"c{index}"] = 100 + index
        documents = build_documents(owners, [*domains, [0, 1, 20], [0, 1, 20]], edges)
        network = SearchNetwork(documents, EAGER, seed, committed=committed)
        for fields in network.context_fields.values():
            fields["offline"] = frozenset({"c"})
        verdict = network.start(sorted(set(owners[:5]))).run(10)
        fixed_domains = [*domains, *([channel] for channel in fixed.values())]
        assert verdict == solve_centrally(build_documents(owners, fixed_domains, edges)), seed
        assert verdict == "solved" or network.refutation.offline == ("c",), seed
        rows = (
            row for rows in network.rows.values() for key, row in rows.items() if key.startswith(LOG_PREFIX)
        )
        claim_count += sum(
            bool(each.nogood.claim and each.nogood.offline) for each in map(decode_derivation, rows)
        )
    assert claim_count
