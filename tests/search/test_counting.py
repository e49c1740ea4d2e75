"""The counting protocol between operators."""

from collections import Counter
from itertools import combinations
from random import Random

import msgspec
import pytest

from chanmesh.search.counting.blocks import build_interval_blocks
from chanmesh.wire.fields import BlockClaim
from chanmesh.wire.search import SearchItem
from chanmesh.wire.search.counting import CountingReply, CountingRequest
from tests.support.counting import (
    EAGER,
    assert_claims_hold,
    assume_lists_are_sent,
    list_claims,
)
from tests.support.overfull_instances import (
    OVERFULL_BUILDERS,
    UNCOUNTED_BUILDERS,
    build_guard_bands,
    build_mixed_widths,
    build_separation,
    build_unequal_lists,
    relax_instance,
)
from tests.support.random_instances import (
    DIFFERENT,
    build_clique,
    build_documents,
    check_derivations,
    solve_centrally,
)
from tests.support.search_network import SearchNetwork


def record_items(network):
    """Return the growing list of (sender, receiver, item), checked against the codec."""
    records = []

    def record_frame(sender, receiver, items):
        for item in items:
            if isinstance(item, CountingRequest | CountingReply):
                assert msgspec.msgpack.decode(msgspec.msgpack.encode(item), type=SearchItem) == item
                records.append((sender, receiver, item))
        return items

    network.on_frame = record_frame
    return records


def has_blocks(item):
    return isinstance(item, CountingRequest) and bool(item.conjecture.blocks)


def is_claim(item):
    return isinstance(item, CountingReply) and item.nogood_id is not None


NOT_COUNTED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="counting on held values does not refute this clique"
)


@pytest.mark.parametrize(
    "build_instance",
    [
        pytest.param(each, marks=NOT_COUNTED) if each in UNCOUNTED_BUILDERS else each
        for each in OVERFULL_BUILDERS
    ],
)
def test_overfull_clique_is_refuted_by_counting_and_passes_the_audit(build_instance):
    network = SearchNetwork(build_documents(*build_instance(12, Random(1)))).start()
    assert network.run(30) == "unsatisfiable"
    assert network.get_total("counting_nogood_count")
    check_derivations(network)


def test_claims_exclude_no_solution_and_refute_no_satisfiable_instance(monkeypatch):
    assume_lists_are_sent(monkeypatch)
    totals = Counter()
    for seed in range(160):
        random = Random(seed)
        documents = build_documents(*relax_instance(random.choice(OVERFULL_BUILDERS)(6, random), random))
        network = SearchNetwork(documents, EAGER, seed)
        verdict = network.start().run(3)
        check_derivations(network)
        if solve_centrally(documents) == "solved":
            assert verdict != "unsatisfiable", seed
            assert_claims_hold(network, claims := list_claims(network))
            totals["claim"] += len(claims)
            totals["translated"] += sum(bool(claim_slots) for _, claim_slots in claims)
        totals["refutation"] += network.get_total("counting_nogood_count")
    assert totals["claim"] > 50 + totals["translated"] > 100 and totals["refutation"] > 5


def test_claim_is_true_whatever_the_request_conjectures(monkeypatch):
    """Requests with random blocks reach cases that an initiator's guesses rarely do."""
    assume_lists_are_sent(monkeypatch)
    totals = Counter()
    for seed in range(80):
        random = Random(seed)
        owners, domains, edges = relax_instance(random.choice(OVERFULL_BUILDERS)(6, random), random)
        network = SearchNetwork(build_documents(owners, domains, edges), EAGER, seed)

        def distort_item(item, random=random, domains=domains):
            if not has_blocks(item):
                return item
            values = [channel for channel in sorted(set().union(*domains)) if random.random() < 0.95]
            conjecture = BlockClaim(
                build_interval_blocks(values, random.randint(1, 3)), item.conjecture.cells
            )
            return CountingRequest(item.id, conjecture, 99, item.anchors)

        network.on_frame = lambda sender, receiver, items, distort=distort_item: list(map(distort, items))
        network.start().run(1)
        assert_claims_hold(network, claims := list_claims(network))
        totals["exclusion"] += sum(len(cell.excluded) for claim, _ in claims for cell in claim.cells)
    assert totals["exclusion"] > 100


@pytest.mark.parametrize(
    ("values", "distance", "expected"),
    [
        ([1, 3, 5], 2, ((1, 3), (3, 5), (5, 6))),
        ([1, 2, 9, 10, 11], 3, ((1, 3), (9, 12))),
        ([4, 5], 1, ((4, 5), (5, 6))),
    ],
)
def test_interval_blocks_are_bounded_by_values(values, distance, expected):
    assert build_interval_blocks(values, distance) == expected


def test_blocks_are_sent_only_within_the_clique():
    owners, domains, edges = build_unequal_lists(9, Random(1))
    for member in range(9):
        edges.append((member, len(owners), DIFFERENT))
        owners.append(f"bystander{member}")
        domains.append(range(8))
    network = SearchNetwork(build_documents(owners, domains, edges), EAGER)
    records = record_items(network)
    assert network.start().run(30) == "unsatisfiable"
    assert any(has_blocks(item) for *_, item in records)
    for sender, receiver, item in records:
        assert receiver in network.sharings[sender].declarations
        if "bystander" in sender + receiver:
            assert not has_blocks(item) and not getattr(item, "answers", ())


def test_no_blocks_are_sent_without_a_clique_that_is_larger_than_its_lists():
    """A cycle of five cells, joined to a clique of four, needs seven channels but has no clique of seven."""
    edges = [(a, b, DIFFERENT) for a, b in combinations(range(9), 2) if b >= 5 or b - a in (1, 4)]
    network = SearchNetwork(
        build_documents([f"op{index}" for index in range(9)], [range(6)] * 9, edges), EAGER
    )
    records = record_items(network)
    network.start().run(5)
    assert records and not any(has_blocks(item) for *_, item in records)


def test_member_takes_a_channel_outside_the_blocks_as_its_candidate():
    """Only op0 has channel 50, and it starts on a channel of the others."""
    size = 9
    domains = [[0, 50], *[range(size - 1)] * (size - 1)]
    edges = [(*pair, DIFFERENT) for pair in combinations(range(size), 2)]
    documents = build_documents([f"op{index}" for index in range(size)], domains, edges)
    committed = {f"op{index}": {f"c{index}": index} for index in range(size - 1)} | {f"op{size - 1}": {}}
    network = SearchNetwork(documents, EAGER, committed=committed)
    records = record_items(network)
    assert network.start().run(30) == "solved" and network.get_values()["op0"] == {"c0": 50}
    answers = [answer for *_, item in records for answer in getattr(item, "answers", ())]
    assert any(50 in answer.values for answer in answers)


def test_empty_blocks_do_not_show_the_distance_of_a_third_party(monkeypatch):
    assume_lists_are_sent(monkeypatch)
    owners, domains, edges = build_guard_bands(7, Random(1))
    empty_counts = []
    for distance in (4, 5):
        edges = [(a, b, build_separation(distance) if (a, b) == (0, 1) else rule) for a, b, rule in edges]
        network = SearchNetwork(build_documents(owners, domains, edges), EAGER)
        records = record_items(network)
        network.start().run(10)
        requests = (item for _, receiver, item in records if receiver not in owners[:2] and has_blocks(item))
        empty_counts.append({item.conjecture.blocks.count(()) for item in requests})
    assert empty_counts[0] == empty_counts[1]


def test_slot_aliases_do_not_depend_on_a_private_rule(monkeypatch):
    """The initiator has the key of its own link, and could find a distance by trying each."""
    assume_lists_are_sent(monkeypatch)
    owners, domains, edges = build_mixed_widths(9, Random(1))
    owners[2] = owners[1]
    claims = []
    for distance in (5, 6):
        edges = [(a, b, build_separation(distance) if (a, b) == (1, 2) else rule) for a, b, rule in edges]
        network = SearchNetwork(build_documents(owners, domains, edges), EAGER)
        records = record_items(network)
        network.start().run(30)
        replies = (item for sender, _, item in records if sender == owners[1] and is_claim(item))
        claims.append(
            {each.claimed for item in replies for each in item.answers if each.claimed != each.cell}
        )
    assert claims[0] & claims[1]


def test_easy_solve_sends_no_counting_item():
    network = SearchNetwork(build_clique([f"op{index}" for index in range(8)], 10)).start()
    assert network.run() == "solved"
    assert not network.get_total("counting_request_count")


def run_until_item(is_expected):
    """Return a network that is counting an overfull clique, and the ends of its first `is_expected` item."""
    network = SearchNetwork(build_clique([f"op{index}" for index in range(10)], 9), EAGER)
    records, deadline_s = record_items(network), 0.0
    network.start()
    while not (matches := [record for record in records if is_expected(record[2])]):
        assert network.run(deadline_s := deadline_s + 0.01) == "timeout" and deadline_s < 30
    return network, *matches[0][:2]


@pytest.mark.parametrize("is_expected", [bool, has_blocks], ids=["topology", "blocks"])
def test_count_is_repeated_after_all_replies_of_a_round_are_lost(is_expected):
    network, _, _ = run_until_item(is_expected)
    healed_at = network.now + 3
    network.on_frame = lambda sender, receiver, items: [
        item for item in items if network.now > healed_at or not isinstance(item, CountingReply)
    ]
    assert network.run(120) == "unsatisfiable" and network.now > healed_at
    check_derivations(network)


def test_count_survives_a_restart_of_a_member():
    network, member, _ = run_until_item(is_claim)
    network.restart(member)
    assert network.run(120) == "unsatisfiable"
    check_derivations(network)


def test_link_that_is_removed_during_the_last_round_justifies_no_refutation():
    network, member, initiator = run_until_item(is_claim)
    network.engines[initiator].remove_link(member)
    network.engines[initiator].set_view = lambda peer, values: None
    network.on_frame = lambda sender, receiver, items: [
        item for item in items if isinstance(item, CountingReply) and receiver == initiator
    ]
    assert network.run(network.now + 2) != "unsatisfiable"


@pytest.mark.parametrize("block", [(2, 1), (2,)])
def test_malformed_block_is_refused(block):
    with pytest.raises(msgspec.ValidationError, match="even number of increasing boundaries"):
        msgspec.msgpack.decode(msgspec.msgpack.encode({"blocks": [block], "cells": []}), type=BlockClaim)
