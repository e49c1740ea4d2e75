"""Small random instances, and checks of a run against a central solver and the audit's checker."""

from itertools import combinations

import msgspec

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.problem import build_problem
from chanmesh.core.agent.audit.step_verifier import ProofStepVerifier
from chanmesh.model.parsing import parse_document
from chanmesh.search.derivation import LOG_PREFIX, decode_derivation
from tests.support.search_network import ATTEMPT_TAG
from tests.support.search_scenarios import assert_solution

DIFFERENT = {"type": "separation", "distance": 1}
EQUAL = {"type": "offset", "distance": 0}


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
    size = random.randint(4, 6)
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
        reviews[operator] = ProofStepVerifier(sharing, declarations, ATTEMPT_TAG)
    for derivation in derivations.values():
        premises = [derivations[LOG_PREFIX + premise.id.hex()].nogood for premise in derivation.premises]
        review = reviews[derivation.nogood.author]
        review.start_step(derivation, premises)
        while (is_valid := review.continue_step()) is None:
            pass
        assert is_valid


def solve_centrally(documents):
    return solve_with_cadical(build_problem(msgspec.to_builtins(documents))).status


def assert_central_verdict(network, timeout_s=600.0):
    documents = [sharing.document for sharing in network.sharings.values()]
    verdict = network.run(timeout_s)
    assert verdict == solve_centrally(documents), f"the search ended in {verdict}"
    if verdict == "solved":
        assert_solution(documents, network.get_values())
    return verdict
