"""The counting protocol between operators."""

from collections import Counter
from dataclasses import replace
from itertools import combinations
from random import Random

import msgspec
import pytest
from pysat.solvers import Solver

from chanmesh.checkers.central_sat import Encoder
from chanmesh.checkers.problem import build_problem
from chanmesh.core.agent.link.state import derive_literal_key
from chanmesh.errors import PeerProtocolError
from chanmesh.search.counting.messages import CountingReply, CountingRequest, Stage
from chanmesh.search.messages import SearchItem
from chanmesh.search.options import SchedulerOptions, SearchOptions
from chanmesh.search.wire_types import ALIAS_BYTES, CellClaim, CountingClaim, Footprint, Nogood
from chanmesh.testing.simulator.checkers.counting_claims import index_variables_by_alias, iterate_violations
from tests.search.network import ATTEMPT_TAG, SearchNetwork
from tests.search.overfull_instances import (
    OVERFULL_BUILDERS,
    build_foreign_copies,
    build_unequal_lists,
    relax_instance,
)
from tests.search.random_instances import (
    DIFFERENT,
    build_clique,
    build_documents,
    check_derivations,
    solve_centrally,
)

COUNTING_AT_ONCE = SchedulerOptions(stall_dead_end_count=1, global_stall_level=10**9)
EAGER = replace(SearchOptions.textbook(), has_counting=True, counting_delay_s=0.0, scheduler=COUNTING_AT_ONCE)


def record_items(network):
    """Return the growing list of (sender, receiver, stage, is request, claim), checked against the codec."""
    records = []

    def record_frame(sender, receiver, items):
        for item in items:
            if isinstance(item, CountingRequest | CountingReply):
                assert msgspec.msgpack.decode(msgspec.msgpack.encode(item), type=SearchItem) == item
                is_request = isinstance(item, CountingRequest)
                claim = item.conjecture if is_request else item.nogood.claim
                records.append((sender, receiver, Stage(item.id % len(Stage)), is_request, claim))
        return items

    network.on_frame = record_frame
    return records


def assert_claims_hold(network, claims):
    """Assert that no solution of the whole problem violates one of `claims`."""
    sharings = network.sharings
    problem = build_problem(msgspec.to_builtins([sharing.document for sharing in sharings.values()]))
    encoder = Encoder(problem)
    clauses = [clause for batch in encoder.generate_clauses() for clause in batch]
    clauses += [[-a, -b] for cell in encoder.literals for a, b in combinations(cell.values(), 2)]
    keys = {
        operator: [
            derive_literal_key(own, sharings[peer].get_declaration(operator))
            for peer, own in sharing.declarations.items()
        ]
        for operator, sharing in sharings.items()
    }
    variables = dict(zip(problem.cells, encoder.literals, strict=True))
    by_alias = index_variables_by_alias(variables, keys, ATTEMPT_TAG)
    with Solver(name="minisat22", bootstrap_with=clauses) as solver:
        for claim in set(claims):
            assert not any(map(solver.solve, iterate_violations(claim, by_alias)))


@pytest.mark.parametrize("build_instance", OVERFULL_BUILDERS)
def test_overfull_clique_is_refuted_by_counting_and_passes_the_audit(build_instance):
    network = SearchNetwork(build_documents(*build_instance(12, Random(1)))).start()
    assert network.run(30) == "unsatisfiable"
    assert network.get_total("counting_nogood_count")
    check_derivations(network)


def test_claims_exclude_no_solution_and_refute_no_satisfiable_instance():
    totals = Counter()
    for seed in range(120):
        random = Random(seed)
        documents = build_documents(*relax_instance(random.choice(OVERFULL_BUILDERS)(6, random), random))
        network = SearchNetwork(documents, EAGER, seed)
        records = record_items(network)
        verdict = network.start().run(3)
        check_derivations(network)
        if solve_centrally(documents) == "solved":
            assert verdict != "unsatisfiable", seed
            claims = [claim for _, _, stage, is_request, claim in records if stage and not is_request]
            assert_claims_hold(network, claims)
            totals["exclusion"] += sum(len(cell.exclusions) for claim in claims for cell in claim.cells)
        totals["refutation"] += network.get_total("counting_nogood_count")
    assert totals["exclusion"] > 1_000 and totals["refutation"] > 5


def test_reply_is_true_whatever_the_request_conjectures():
    """Requests with random footprints and channels reach cases that an initiator's guesses rarely do."""
    kept_count = 0
    for seed in range(80):
        random = Random(seed)
        owners, domains, edges = relax_instance(random.choice(OVERFULL_BUILDERS)(6, random), random)
        network = SearchNetwork(build_documents(owners, domains, edges), EAGER, seed)
        records, record_frame = record_items(network), network.on_frame

        def distort_item(item, random=random):
            if not isinstance(item, CountingRequest) or item.stage is Stage.TOPOLOGY:
                return item
            footprints = [
                Footprint(
                    each.width and random.randint(1, 9), tuple(random.sample(each.slots, len(each.slots)))
                )
                if random.random() < 0.5
                else each
                for each in item.conjecture.footprints
            ]
            cells = [
                CellClaim(each.aliases, each.footprint, each.exclusions, (1,))
                for each in item.conjecture.cells
            ]
            return msgspec.structs.replace(
                item, stage=Stage.CHANNELS, conjecture=CountingClaim(tuple(footprints), tuple(cells))
            )

        network.on_frame = lambda a, b, items, record=record_frame: record(a, b, [*map(distort_item, items)])
        network.start().run(1)
        claims = [claim for _, _, stage, is_request, claim in records if stage and not is_request]
        assert_claims_hold(network, claims)
        check_derivations(network)
        kept_count += sum(len(cell.exclusions) for claim in claims for cell in claim.cells)
    assert kept_count > 100


def test_channels_are_named_only_within_the_clique_and_are_reported():
    owners, domains, edges = build_unequal_lists(9, Random(1))
    for member in range(9):
        edges.append((member, len(owners), DIFFERENT))
        owners.append(f"bystander{member}")
        domains.append(range(8))
    network = SearchNetwork(build_documents(owners, domains, edges), EAGER)
    records = record_items(network)
    assert network.start().run(30) == "unsatisfiable"
    named = [
        (a, b, is_request, cell.channels) for a, b, _, is_request, claim in records for cell in claim.cells
    ]
    assert any(channels for *_, channels in named)
    for sender, receiver, is_request, channels in named:
        if channels:
            assert "bystander" not in sender + receiver
            index = owners.index(sender)
            requested = set() if is_request else set(domains[owners.index(receiver)])
            assert set(channels) == requested.union(domains[index])
            assert set(channels) - requested <= network.shown[sender, receiver, f"c{index}"]


def test_no_channel_is_named_without_a_clique_that_is_larger_than_its_lists():
    """A cycle of five cells, joined to a clique of four, needs seven channels but has no clique of seven."""
    edges = [(a, b, DIFFERENT) for a, b in combinations(range(9), 2) if b >= 5 or b - a in (1, 4)]
    network = SearchNetwork(
        build_documents([f"op{index}" for index in range(9)], [range(6)] * 9, edges), EAGER
    )
    records = record_items(network)
    network.start().run(5)
    assert {stage for _, _, stage, _, _ in records} <= {Stage.TOPOLOGY, Stage.EXCLUSIONS}
    assert records and not any(cell.channels for *_, claim in records for cell in claim.cells)


def test_relayed_items_stay_on_links_and_name_no_channel():
    network = SearchNetwork(build_documents(*build_foreign_copies(9, Random(1))), EAGER)
    records = record_items(network)
    assert network.start().run(30) == "unsatisfiable"
    assert all(receiver in network.sharings[sender].declarations for sender, receiver, *_ in records)
    relayed = [
        claim for a, b, stage, _, claim in records if {a, b} == {"op0", "op9"} and stage is Stage.CHANNELS
    ]
    assert relayed and not any(cell.channels for claim in relayed for cell in claim.cells)


def test_easy_solve_sends_no_counting_item():
    network = SearchNetwork(build_clique([f"op{index}" for index in range(8)], 10)).start()
    assert network.run() == "solved"
    assert not network.get_total("counting_request_count")


def run_until_stage(stage, is_request):
    """Return a network whose lowest agent's count of an overfull clique has just reached `stage`."""
    network = SearchNetwork(build_clique([f"op{index}" for index in range(10)], 9), EAGER)
    records, deadline_s = record_items(network), 0.0
    network.start()
    while not (matches := [record for record in records if record[2:4] == (stage, is_request)]):
        assert network.run(deadline_s := deadline_s + 0.01) == "timeout" and deadline_s < 30
    return network, *matches[0][:2]


@pytest.mark.parametrize("stage", [Stage.TOPOLOGY, Stage.EXCLUSIONS, Stage.CHANNELS])
def test_count_is_repeated_after_all_replies_of_a_stage_are_lost(stage):
    network, _, _ = run_until_stage(stage, is_request=True)
    healed_at = network.now + 3
    network.on_frame = lambda sender, receiver, items: [
        item for item in items if network.now > healed_at or not isinstance(item, CountingReply)
    ]
    assert network.run(120) == "unsatisfiable" and network.now > healed_at
    check_derivations(network)


def test_count_survives_a_restart_of_a_member():
    network, member, _ = run_until_stage(Stage.CHANNELS, is_request=False)
    network.restart(member)
    assert network.run(120) == "unsatisfiable"
    check_derivations(network)


def test_link_that_is_removed_during_the_last_round_justifies_no_refutation():
    network, member, initiator = run_until_stage(Stage.CHANNELS, is_request=False)
    network.engines[initiator].remove_link(member)
    network.engines[initiator].set_view = lambda peer, values: None
    network.on_frame = lambda sender, receiver, items: [
        item for item in items if isinstance(item, CountingReply) and receiver == initiator
    ]
    assert network.run(network.now + 2) != "unsatisfiable"


@pytest.mark.parametrize(
    ("footprints", "message"),
    [
        ((), "footprint index is 0"),
        ((Footprint(1), Footprint(0, ((1, 2),))), "footprints mix"),
        ((Footprint(0, ((2, 1),)),), "increasing boundaries"),
        ((Footprint(0, ((2,),)),), "even number"),
    ],
)
def test_malformed_claim_is_refused(footprints, message):
    encoded = msgspec.msgpack.encode((footprints, (CellClaim((bytes(ALIAS_BYTES),), 0, ()),)))
    with pytest.raises(msgspec.ValidationError, match=message):
        msgspec.msgpack.decode(encoded, type=CountingClaim)


def test_reply_without_a_claim_is_refused():
    engines = SearchNetwork(build_clique(["a", "b"], 2)).start().engines
    with pytest.raises(PeerProtocolError, match="has no claim"):
        engines["a"].receive("b", engines["b"].priority, [CountingReply(1, Nogood(bytes(16), "b", ()))])
