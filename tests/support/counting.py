"""Options and checks that the tests of counting proofs share."""

from dataclasses import replace
from itertools import combinations
from math import inf

import msgspec
from pysat.solvers import Solver

from chanmesh.checkers.central_sat import Encoder
from chanmesh.checkers.problem import build_problem
from chanmesh.core.agent.link.state import derive_literal_key
from chanmesh.search.derivation import LOG_PREFIX, decode_derivation
from chanmesh.search.disclosure import DisclosureBudget
from chanmesh.search.options import SchedulerOptions, SearchOptions
from chanmesh.testing.simulator.checkers.counting_claims import index_variables_by_alias, iterate_violations
from tests.support.search_network import ATTEMPT_TAG

COUNTING_ONLY = SchedulerOptions(stall_dead_end_count=1, global_stall_level=inf)
EAGER = replace(SearchOptions.textbook(), has_counting=True, scheduler=COUNTING_ONLY)


def list_claims(network):
    rows = (row for rows in network.rows.values() for key, row in rows.items() if key.startswith(LOG_PREFIX))
    return [
        (each.nogood.claim, each.claim_slots) for each in map(decode_derivation, rows) if each.nogood.claim
    ]


def assume_lists_are_sent(monkeypatch):
    """Translate from the first count on, without waiting until the searches have sent the lists."""
    monkeypatch.setattr(DisclosureBudget, "has_sent_values", lambda *_: True)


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
        for claim, claim_slots in set(claims):
            assert not any(map(solver.solve, iterate_violations(claim, claim_slots, by_alias)))
