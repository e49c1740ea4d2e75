"""The concurrent spaces: soundness, gain, adoption, faults, and what they show to whom."""

from collections import Counter
from dataclasses import replace
from random import Random

import msgspec
import numpy as np
import pytest

from chanmesh.checkers.coded_step import reduce_coded_step
from chanmesh.checkers.derivation_step import Membership
from chanmesh.errors import PeerProtocolError
from chanmesh.search.derivation import LOG_PREFIX, decode_derivation
from chanmesh.search.hard_regions.local_search import arrays, batch
from chanmesh.search.options import LaneOptions, SearchOptions
from chanmesh.testing.workloads.contradictions import CONTRADICTION_KINDS, add_contradiction
from chanmesh.testing.workloads.generate import generate_workload
from chanmesh.wire.fields import Nogood, decode_coded_token
from chanmesh.wire.search import DatagramItem, SearchItem
from chanmesh.wire.search.regions import Plan, Probe
from chanmesh.wire.search.spaces import (
    FollowedCell,
    SpaceNogoods,
    SpaceSubscription,
    SpaceValues,
)
from tests.support.correlation import Observer
from tests.support.random_instances import (
    assert_central_verdict,
    build_clique,
    build_cycle,
    build_near_clique,
    check_derivations,
)
from tests.support.regions import list_regions
from tests.support.search_network import BACKTRACKING_ONLY, EAGER_SPACES, SearchNetwork
from tests.support.search_scenarios import assert_solution, build_mycielski_graph, build_planted_colouring

SPACES = SearchOptions(has_counting=False, scheduler=EAGER_SPACES.scheduler)
SPACES_ALONE = replace(
    EAGER_SPACES,
    regions=replace(EAGER_SPACES.regions, dense_cell_count=2, dense_degree=0, space_period_s=600),
)
"""Backtracking is suspended in every region."""
CLIQUE = build_clique(list("abcdef"), 5)
INVITATION = Probe(Plan(7, 1, bytes(4), round_number=1), ("c1",), ("c0",))


def pass_through_encoding(sender, receiver, items):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(items), type=list[SearchItem | DatagramItem])


@pytest.mark.parametrize("build_instance", [build_near_clique, build_cycle])
def test_every_step_passes_the_audit_while_agents_lose_their_state(build_instance):
    totals = Counter()
    for seed in range(240 if build_instance is build_cycle else 30):
        random = Random(seed)
        network = SearchNetwork(build_instance(random), SPACES_ALONE, seed).start()
        network.on_frame = pass_through_encoding
        for _ in range(seed % 3):
            if network.run(network.now + 0.5 + random.random()) == "timeout":
                network.restart(random.choice(list(network.engines)), is_disk_lost=True)
        assert_central_verdict(network, timeout_s=30)
        check_derivations(network)
        totals["nogoods"] += network.get_total("space_nogood_count")
    assert totals["nogoods"] > 500


def test_the_audit_rejects_a_step_that_lacks_a_literal():
    network = SearchNetwork(CLIQUE, SPACES).start()
    assert network.run() == "unsatisfiable"
    steps = [
        (rows, key, decode_derivation(row))
        for rows in network.rows.values()
        for key, row in rows.items()
        if key.startswith(LOG_PREFIX)
    ]
    rows, key, step = next(entry for entry in steps if entry[2].codebooks and entry[2].premises)
    nogood = msgspec.structs.replace(step.nogood, terms=step.nogood.terms[1:])
    rows[key] = msgspec.msgpack.encode(msgspec.structs.replace(step, nogood=nogood))
    with pytest.raises(AssertionError):
        check_derivations(network)


def test_a_premise_counts_only_if_the_conclusion_implies_its_unreadable_literals():
    codebooks = {"own": ("x", (7, 9))}
    premise = [("own", 0b10), ("far", 0b011)]
    assert reduce_coded_step([("far", 0b001)], [premise], codebooks) == (
        (),
        (((Membership("x", (9, 10)),),),),
    )
    for conclusion in ([("far", 0b101)], [("other", 0b001)], []):
        assert reduce_coded_step(conclusion, [premise], codebooks) == ((), ())


def test_spaces_refute_a_clique_several_times_faster_than_one_search():
    network = SearchNetwork(CLIQUE, SPACES).start()
    assert network.run() == "unsatisfiable"
    assert SearchNetwork(CLIQUE, BACKTRACKING_ONLY).start().run(4 * network.now) == "timeout"


@pytest.mark.parametrize("kind", [kind for kind in CONTRADICTION_KINDS if kind != "clique"])
def test_the_region_grows_along_a_contradiction_and_leaves_the_rest_frozen(kind):
    documents = add_contradiction(generate_workload("medium", 60, 5), kind, 5, span=15)
    network, members = SearchNetwork(documents, SPACES).start(), set()
    network.on_frame = lambda sender, _, items: (
        members.update((sender, item.cell) for item in items if isinstance(item, SpaceValues) and item.cell)
        or items
    )
    assert network.run(timeout_s=30) == "unsatisfiable"
    assert len(members) < 50 < sum(len(each.cells) for each in documents) / 3
    check_derivations(network)


def test_a_solved_space_reaches_the_candidate_through_lanes_that_cannot_move(monkeypatch):
    monkeypatch.setattr(batch, "_MOVE_PROBABILITY", 0.02)
    monkeypatch.setitem(arrays._PLANE_POOLS, 0.02, np.packbits(np.random.default_rng(0).random(2**20) < 0.02))
    documents = build_planted_colouring(3, 16, 2, 4, 125)
    regions = replace(
        EAGER_SPACES.regions,
        dense_cell_count=2,
        dense_degree=1,
        space_delay_s=1.0,
        space_period_s=600,
        invitation_violation_rate=0.0,
    )
    options = replace(EAGER_SPACES, regions=regions, lanes=LaneOptions(count=8, max_count=8))
    network = SearchNetwork(documents, options).start()
    assert network.run(25) == "solved"
    values = network.get_values()
    assert_solution(documents, values)
    assert network.get_total("space_import_count") >= len(documents)
    assert network.run_until_idle(network.now + 20)
    assert network.get_values() == values


def test_an_offline_operator_blocks_and_is_sent_nothing():
    committed = {name: {f"c{index}": index} for index, name in enumerate("abcdef")} | {"g": {}}
    network = SearchNetwork(build_clique(list("abcdefg"), 6), SPACES, committed=committed)
    for fields in network.context_fields.values():
        fields["offline"] = {"a"}
    assert network.start(["g"]).run(timeout_s=20) == "unsatisfiable"
    assert network.refutation.offline == ("a",)
    assert "a" not in network.item_receivers


def test_only_neighbours_get_channels_and_every_one_is_reported():
    documents = add_contradiction(generate_workload("medium", 30, 5), "wheel", 5, span=15)
    network, received = SearchNetwork(documents, SPACES_ALONE).start(), []
    network.on_frame = lambda *frame: received.extend((*frame[:2], item) for item in frame[2]) or frame[2]
    assert network.run() == "unsatisfiable"
    counts = Counter()
    for sender, receiver, item in received:
        if isinstance(item, SpaceValues):
            is_shared = item.cell in network.sharings[sender].get_declaration(receiver).cells
            assert is_shared or (item.cell, item.channels) == ("", ())
            assert set(item.channels) <= network.shown[sender, receiver, item.cell]
            counts[is_shared] += 1
    assert counts[True] and counts[False]


def test_a_non_neighbour_gets_only_codes_that_its_nogoods_name():
    documents = add_contradiction(generate_workload("medium", 30, 5), "wheel", 5, span=15)
    network, named, sent = SearchNetwork(documents, SPACES_ALONE).start(), Counter(), Counter()

    def record_frame(sender, receiver, items):
        for item in items:
            if isinstance(item, SpaceValues) and not item.cell:
                sent[receiver, item.handle] |= sum(1 << code for code, each in enumerate(item.values) if each)
                assert not item.dead_ends
            for nogood in item.nogoods if isinstance(item, SpaceNogoods) else ():
                for ((_, token),) in nogood.terms:
                    handle, codes = decode_coded_token(token)
                    named[receiver, handle] |= codes
        return items

    network.on_frame = record_frame
    assert network.run() == "unsatisfiable"
    assert any(sent.values()) and not any(codes & ~named[key] for key, codes in sent.items())


def test_a_follower_decodes_no_larger_share_of_its_literals_than_under_plain_backtracking():
    shares = []
    for options in (SPACES, BACKTRACKING_ONLY):
        observers = [
            Observer(SearchNetwork(build_mycielski_graph(), options, seed).start()) for seed in range(8)
        ]
        assert [observer.run(600) for observer in observers] == ["unsatisfiable"] * 8
        shares.append(sum(observer.compute_decoded_share() for observer in observers) / 8)
    assert 0 < shares[0] <= shares[1]


def test_an_invited_cell_without_dead_ends_shows_one_value():
    network = SearchNetwork(build_clique(list("ab"), 9), SPACES).start()
    assert network.run() == "solved"
    shown = set(network.shown["a", "b", "c0"])
    for sender, member_count in [("stranger", 0), ("b", 1)]:
        network.engines["a"].receive(sender, (), [INVITATION])
        network.schedule_step("a")
        assert network.run_until_idle(60)
        assert network.get_total("region_join_count") == member_count
    assert network.item_counts["SpaceValues"] and len(network.shown["a", "b", "c0"] - shown) <= 1


def test_inconsistent_items_crash_nothing():
    for seed in range(20):
        random = Random(seed)
        network = SearchNetwork(CLIQUE, EAGER_SPACES, seed).start()

        def corrupt_item(item, random=random):
            if isinstance(item, SpaceValues):
                values = [random.randbytes(32) for _ in range(random.randrange(8))]
                fields = {
                    "values": values,
                    "rank": random.choice([0, 1, 2**63 - 1]),
                    "channels": item.channels[:1],
                }
                return msgspec.structs.replace(item, **dict(random.sample(list(fields.items()), 2)))
            if isinstance(item, SpaceSubscription):
                return SpaceSubscription(
                    item.region,
                    [FollowedCell(each.handle, 0, b"\xff" * 64, 2**63 - 1, 1e9) for each in item.cells] * 2,
                )
            return item

        network.on_frame = lambda sender, receiver, items, random=random: pass_through_encoding(
            sender,
            receiver,
            [corrupt_item(item) if sender == "a" and random.random() < 0.2 else item for item in items],
        )
        assert network.run(12) in ("timeout", "unsatisfiable")


@pytest.mark.parametrize("terms", [(), ((("a", bytes(88)),),), ((("a", bytes(9)),),) * 2])
def test_a_malformed_nogood_is_refused(terms):
    engine = SearchNetwork(CLIQUE).start().engines["a"]
    engine.step(0.0)
    engine.step(1.0)
    engine.receive("b", (), [INVITATION])
    engine.step(1.0)
    with pytest.raises(PeerProtocolError, match="literal"):
        engine.receive("b", (), [SpaceNogoods(7, [Nogood(bytes(16), "b", terms)])])


def test_repeated_items_give_a_member_no_second_copy_of_a_nogood():
    """The transport repeats the items of a frame that it retransmits."""
    network = SearchNetwork(build_clique([f"op{index}" for index in range(8)], 7), EAGER_SPACES)
    network.on_frame = lambda sender, receiver, items: (
        items + [item for item in items if isinstance(item, SpaceNogoods)]
    )
    held_count = 0
    network.start()
    while network.run(network.now + 1) == "timeout" and network.now < 8:
        for engine in network.engines.values():
            for region in list_regions(engine):
                for member in region.spaces._members.values():
                    ids = [reason.nogood.id for reason in member.reasons if reason.nogood]
                    held_count += len(ids)
                    assert len(ids) == len(set(ids))
    assert held_count > 100
