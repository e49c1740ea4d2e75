from collections import Counter
from dataclasses import replace
from itertools import combinations
from random import Random

import msgspec
import pytest

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.problem import build_problem
from chanmesh.core.agent.step_review import StepReview
from chanmesh.model.parsing import apply_patch, parse_document
from chanmesh.search.abt.messages import Backtrack, LiteralValues, Subscribe
from chanmesh.search.abt.nogood_rows import decode_nogood_row
from chanmesh.search.abt.store import Literal
from chanmesh.search.abt.subscriptions import Subscriber
from chanmesh.search.derivation import LOG_PREFIX, decode_derivation
from chanmesh.search.learning.messages import BridgeRequest
from chanmesh.search.options import SearchOptions
from chanmesh.search.problem import Peer
from chanmesh.testing.workloads.contradictions import CONTRADICTION_KINDS, add_contradiction
from chanmesh.testing.workloads.generate import generate_workload
from tests.search.network import ATTEMPT_TAG, SearchNetwork

DIFFERENT = {"type": "separation", "distance": 1}
EQUAL = {"type": "offset", "distance": 0}
ABSENT_OPERATORS = [f"absent{index}" for index in range(300)]
EAGER = SearchOptions(composition_threshold=0, clique_threshold=0)


def build_documents(owners, domains, edges):
    """Cell i belongs to `owners[i]`. An edge is (first cell, second cell, definition)."""
    documents = {owner: {"operator": owner, "cells": {}, "rules": {}, "constraints": {}} for owner in owners}
    for index, owner in enumerate(owners):
        documents[owner]["cells"][f"c{index}"] = {"channels": list(domains[index]), "shared_with": []}
    for number, (first, second, definition) in enumerate(edges):
        document = documents[owners[first]]
        if owners[first] == owners[second]:
            document["rules"][f"r{number}"] = {**definition, "cells": [f"c{first}", f"c{second}"]}
            continue
        cells = [f"c{first}", f"{owners[second]}/c{second}"]
        document["constraints"][f"k{number}"] = {**definition, "cells": cells}
        for own, other in ((first, second), (second, first)):
            shared_with = documents[owners[own]]["cells"][f"c{own}"]["shared_with"]
            if owners[other] not in shared_with:
                shared_with.append(owners[other])
    return [parse_document(document) for document in documents.values()]


def build_clique(owners, channel_count):
    edges = [(first, second, DIFFERENT) for first, second in combinations(range(len(owners)), 2)]
    return build_documents(owners, [range(channel_count)] * len(owners), edges)


def build_near_clique(random):
    """A clique with one cell too many, changed in ways that may or may not make it satisfiable."""
    size = random.randint(4, 7)
    owners = [f"op{random.randrange(2 * size)}" for _ in range(size)]
    domains = [range(size - 1 + (random.random() < 0.04)) for _ in range(size)]
    edges = []
    for first, second in combinations(range(size), 2):
        draw = random.random()
        if draw < 0.15:
            owners.append(f"op{random.randrange(3 * size)}")
            domains.append(range(size - 1))
            tie = {"type": "offset", "distance": int(random.random() < 0.1)}
            edges += [(first, len(owners) - 1, tie), (len(owners) - 1, second, DIFFERENT)]
        elif draw < 0.2:
            rows = [[channel, channel] for channel in range(size) if random.random() < 0.9]
            edges.append((first, second, {"type": "forbidden", "tuples": [*rows, [0, 1]]}))
        elif draw < 0.98:
            edges.append((first, second, DIFFERENT))
    return build_documents(owners, domains, edges)


def build_cycle(random):
    """A cycle of random tables and offsets with one chord, over cells with random domains."""
    size = random.randint(4, 9)
    owners = [f"op{index - (random.random() < 0.25)}" for index in range(1, size + 1)]
    domains = [random.sample(range(7), random.randint(5, 7)) for _ in range(size)]
    edges = [(0, size // 2, {"type": "separation", "distance": random.randint(1, 3)})]
    for index in range(size):
        rows = [[first, second] for first in range(7) for second in range(7) if random.random() < 0.3]
        definitions = [
            {"type": "allowed", "tuples": rows},
            {"type": "offset", "distance": random.randint(0, 3)},
        ]
        edges.append((index, (index + 1) % size, random.choice(definitions)))
    return build_documents(owners, domains, edges)


def check_derivations(network):
    """Recheck every logged step with the audit's checker."""
    derivations = {
        key: decode_derivation(row)
        for rows in network.rows.values()
        for key, row in rows.items()
        if key.startswith(LOG_PREFIX)
    }
    reviews = {}
    for operator, sharing in network.sharings.items():
        declarations = {
            peer: network.sharings[peer].get_declaration(operator) for peer in sharing.declarations
        }
        reviews[operator] = StepReview(sharing, declarations, ATTEMPT_TAG)
    for derivation in derivations.values():
        premises = [derivations[LOG_PREFIX + premise.id.hex()].nogood for premise in derivation.premises]
        review = reviews[derivation.nogood.author]
        review.start_step(derivation, premises)
        while (is_valid := review.continue_step()) is None:
            pass
        assert is_valid


@pytest.mark.parametrize(
    ("build_instance", "counter"),
    [(build_near_clique, "clique_nogood_count"), (build_cycle, "composed_nogood_count")],
)
@pytest.mark.parametrize(
    "options",
    [EAGER, replace(EAGER, max_unpinned_nogoods=2)],
)
def test_generalized_nogoods_are_implied_and_give_the_central_verdict(build_instance, counter, options):
    totals = Counter()
    for seed in range(40):
        documents = build_instance(Random(seed))
        expected = solve_with_cadical(build_problem(msgspec.to_builtins(documents))).status
        network = SearchNetwork(documents, options, seed).start()
        assert network.run() == expected, seed
        check_derivations(network)
        totals.update({expected: 1, counter: network.get_total(counter)})
    assert min(totals["solved"], totals["unsatisfiable"]) >= 5
    assert totals[counter] > 100


@pytest.mark.parametrize("kind", CONTRADICTION_KINDS)
def test_contradiction_over_fifteen_operators_is_refuted_in_twenty_simulated_seconds(kind):
    documents = add_contradiction(generate_workload("medium", 60, 5), kind, 5, span=15)
    assert SearchNetwork(documents).start().run(timeout_s=20) == "unsatisfiable"


@pytest.mark.parametrize(
    ("kind", "override"),
    [("offset-cycle", {"has_composition": False}), ("clique", {"has_clique_elimination": False})],
)
def test_technique_saves_round_trips(kind, override):
    documents = add_contradiction(generate_workload("medium", 20, 2), kind, 2, span=8)
    network = SearchNetwork(documents).start()
    assert network.run() == "unsatisfiable"
    assert SearchNetwork(documents, SearchOptions(**override)).start().run(2 * network.now) == "timeout"


def test_clique_whose_operators_own_several_cells_is_eliminated():
    network = SearchNetwork(build_clique(list("aabbbcdef"), 8)).start()
    assert network.run(timeout_s=20) == "unsatisfiable"
    assert network.get_total("clique_nogood_count") > 0
    check_derivations(network)


def test_bridges_of_any_rank_are_composed_on_request():
    size = 7
    owners, edges = [f"member{index}" for index in range(size)], []
    for first, second in combinations(range(size), 2):
        if second == first + 1:
            owners.append(f"bridge{first}")
            edges += [(first, len(owners) - 1, EQUAL), (len(owners) - 1, second, DIFFERENT)]
        else:
            edges.append((first, second, DIFFERENT))
    # Sharing a second cell with many operators makes each bridge outrank the clique.
    documents = [
        apply_patch(document, {"cells": {"extra": {"channels": [1], "shared_with": ABSENT_OPERATORS}}})
        if document.operator.startswith("bridge")
        else document
        for document in build_documents(owners, [range(size - 1)] * len(owners), edges)
    ]
    assert SearchNetwork(documents).start().run(timeout_s=10) == "unsatisfiable"
    network = SearchNetwork(documents).start()
    network.on_frame = lambda _, __, items: [item for item in items if not isinstance(item, BridgeRequest)]
    assert network.run(timeout_s=10) == "timeout"


def test_token_beside_a_readable_literal_never_has_a_known_truth():
    """The receiver's own literal in a term shows the channel that the term's other tokens stand for."""
    documents = add_contradiction(generate_workload("medium", 20, 3), "clique", 3, span=12)
    network = SearchNetwork(documents, EAGER).start()
    labelled, followed = set(), set()

    def record_frame(sender, receiver, items):
        for item in items:
            if isinstance(item, Subscribe):
                followed.update(item.tokens)
            elif isinstance(item, Backtrack):
                assert not (item.is_clique_step and item.false_literals)
                for term in item.nogood.terms:
                    if any(owner == receiver for owner, _ in term):
                        labelled.update(token for owner, token in term if owner != receiver)
        return items

    network.on_frame = record_frame
    assert network.run() == "unsatisfiable"
    assert labelled and followed
    assert not labelled & followed


def test_satisfiable_clique_starts_no_elimination():
    network = SearchNetwork(build_clique(list("abcdefgh"), 8), EAGER).start()
    assert network.run() == "solved"
    assert network.get_total("clique_nogood_count") == 0


@pytest.mark.parametrize("step_count", [1_024, 1])
def test_eviction_bounds_the_stored_nogoods_and_keeps_completeness(step_count, monkeypatch):
    monkeypatch.setattr("chanmesh.search.abt.exchange._MAX_STEP_EVICTION_COUNT", step_count)
    options = SearchOptions(has_clique_elimination=False, max_unpinned_nogoods=4)
    network = SearchNetwork(build_clique(list("abcdef"), 5), options).start()
    stored_counts, deadline_s = [], 0.0
    while network.run(deadline_s := deadline_s + 0.1) == "timeout" and deadline_s < 600:
        stored_counts += [
            sum(len(decode_nogood_row(key, row)) for key, row in rows.items() if key.startswith("nogood/"))
            for rows in network.rows.values()
        ]
    assert network.refutation is not None
    assert network.get_total("evicted_nogood_count") > 20
    assert max(stored_counts) <= 16


def test_hard_local_problem_is_refuted_in_slices():
    network = SearchNetwork(build_clique(["a"] * 9, 8)).start()
    assert network.run() == "unsatisfiable"
    assert network.get_total("solver_call_count") > 10


def test_truths_for_an_earlier_start_are_ignored():
    owner = Peer("a")
    generations = []
    for seed in (1, 2):
        subscriber = Subscriber(seed)
        subscriber.follow_literal(Literal(("a", b"token"), owner, True))
        generations += [item.generation for _, item in subscriber.take_items()]
    assert subscriber.find_flipped_literals(owner, LiteralValues(generations[0], 1, b"")) == []
    assert len(subscriber.find_flipped_literals(owner, LiteralValues(generations[1], 1, b""))) == 1
