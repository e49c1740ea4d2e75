from collections import Counter
from random import Random

import pytest

from chanmesh.search.abt import exchange
from chanmesh.search.abt.nogood_rows import decode_nogood_row
from chanmesh.search.abt.store import Literal
from chanmesh.search.abt.subscriptions import Subscriber
from chanmesh.search.options import SearchOptions
from chanmesh.search.problem import Peer
from chanmesh.wire.search.abt import LiteralValues
from tests.support.random_instances import (
    assert_central_verdict,
    build_clique,
    build_cycle,
    build_near_clique,
    check_derivations,
)
from tests.support.search_network import SearchNetwork


@pytest.mark.parametrize("build_instance", [build_near_clique, build_cycle])
@pytest.mark.parametrize("options", [SearchOptions(), SearchOptions(max_unpinned_nogoods=2)])
def test_nogoods_are_implied_and_give_the_central_verdict(build_instance, options):
    totals = Counter()
    for seed in range(40):
        network = SearchNetwork(build_instance(Random(seed)), options, seed).start()
        totals[assert_central_verdict(network)] += 1
        check_derivations(network)
    assert min(totals["solved"], totals["unsatisfiable"]) >= 5


@pytest.mark.parametrize("portion_size", [1, exchange.MAX_EVICTION_ITEM_COUNT])
def test_eviction_bounds_the_stored_nogoods_and_keeps_completeness(monkeypatch, portion_size):
    monkeypatch.setattr(exchange, "MAX_EVICTION_ITEM_COUNT", portion_size)
    monkeypatch.setattr(exchange, "MAX_STEP_EVICTION_COUNT", portion_size)
    options = SearchOptions(
        max_unpinned_nogoods=4, scheduler=SearchOptions.textbook().scheduler, has_counting=False
    )
    network = SearchNetwork(build_clique(list("abcdef"), 5), options).start()
    stored_counts, deadline_s = [], 0.0
    while network.run(deadline_s := deadline_s + 0.1) == "timeout" and deadline_s < 600:
        stored_counts += [
            sum(len(decode_nogood_row(row)) for key, row in rows.items() if key.startswith("nogood/"))
            for rows in network.rows.values()
        ]
    assert network.refutation is not None
    assert network.get_total("evicted_nogood_count") > 20
    assert max(stored_counts) <= 16


def test_hard_local_problem_is_refuted_in_slices():
    network = SearchNetwork(build_clique(["a"] * 9, 8), SearchOptions(has_counting=False)).start()
    assert network.run() == "unsatisfiable"
    assert network.get_total("solver_call_count") > 10


def test_truths_for_an_earlier_start_are_ignored():
    owner = Peer("a")
    versions = []
    for seed in (1, 2):
        subscriber = Subscriber(seed)
        subscriber.follow_literal(Literal(("a", b"token"), owner, True))
        versions += [item.version for _, item in subscriber.take_items()]
    assert subscriber.find_flipped_literals(owner, LiteralValues(versions[0], 1, b"")) == []
    assert len(subscriber.find_flipped_literals(owner, LiteralValues(versions[1], 1, b""))) == 1
