"""The audit's check of counting claims and certificates."""

from random import Random

import pytest
from msgspec.structs import replace

from chanmesh.core.agent.audit.step_verifier import ProofStepVerifier
from chanmesh.model.parsing import apply_patch
from chanmesh.search.derivation import (
    LOG_PREFIX,
    Certificate,
    CountedCell,
    Derivation,
    Footprint,
    decode_derivation,
)
from chanmesh.search.local_solver.lemmas import LocalCounting
from chanmesh.search.options import SearchOptions
from chanmesh.search.problem import LocalProblem
from chanmesh.wire.fields import Nogood
from tests.support.counting import EAGER, assume_lists_are_sent
from tests.support.overfull_instances import (
    COUNTABLE_BUILDERS,
    OVERFULL_BUILDERS,
    TRANSLATABLE_BUILDERS,
    build_mixed_widths,
    build_unequal_lists,
    relax_instance,
)
from tests.support.random_instances import DIFFERENT, build_clique, build_documents, solve_centrally
from tests.support.search_network import ATTEMPT_TAG, SearchNetwork


@pytest.fixture(autouse=True)
def translate_at_once(monkeypatch):
    assume_lists_are_sent(monkeypatch)


def verify_step(network, derivation, premises):
    """Return the entries that the step used in the documents of `network`, or None if it is invalid."""
    operator = derivation.nogood.author
    sharing = network.sharings[operator]
    declarations = {peer: network.sharings[peer].get_declaration(operator) for peer in sharing.declarations}
    verifier = ProofStepVerifier(sharing, declarations, ATTEMPT_TAG)
    verifier.start_step(derivation, premises)
    while (is_valid := verifier.continue_step()) is None:
        pass
    return verifier.used if is_valid else None


def refute_instance(instance):
    """Return the network, and the (derivation, premises) of its counting proof, the empty nogood first."""
    network = SearchNetwork(build_documents(*instance), EAGER).start()
    assert network.run(30) == "unsatisfiable"
    rows = (row for rows in network.rows.values() for key, row in rows.items() if key.startswith(LOG_PREFIX))
    log = {derivation.nogood.id: derivation for derivation in map(decode_derivation, rows)}
    proof = [log[network.refutation.nogood_id]]
    assert network.get_total("counting_nogood_count")
    for derivation in proof:
        proof += [log[premise.id] for premise in derivation.premises]
    return network, [(each, [log[premise.id].nogood for premise in each.premises]) for each in proof]


def iterate_satisfiable_relaxations(instance):
    relaxations = (build_documents(*relax_instance(instance, Random(seed))) for seed in range(25))
    satisfiable = [documents for documents in relaxations if solve_centrally(documents) == "solved"]
    assert satisfiable
    return map(SearchNetwork, satisfiable)


@pytest.mark.parametrize("build_instance", COUNTABLE_BUILDERS + TRANSLATABLE_BUILDERS)
def test_proof_fails_against_every_satisfiable_relaxation(build_instance):
    instance = build_instance(6, Random(1))
    network, proof = refute_instance(instance)
    assert all(verify_step(network, *step) for step in proof)
    for network in iterate_satisfiable_relaxations(instance):
        assert not all(verify_step(network, *step) for step in proof)


@pytest.mark.parametrize("build_instance", COUNTABLE_BUILDERS + TRANSLATABLE_BUILDERS)
def test_refutation_needs_every_member_exclusion_and_block(build_instance):
    network, [(derivation, premises), *_] = refute_instance(build_instance(7, Random(1)))
    *others, last = premises
    blocks = (*last.claim.blocks, (900, 901))
    for forged in (
        others,
        [*others, others[0]],
        [*others, replace(last, claim=replace(last.claim, blocks=blocks))],
        [replace(each, claim=replace(each.claim, blocks=blocks)) for each in premises],
        [replace_cells(each, excluded=()) for each in premises[:2]] + premises[2:],
        [replace_cells(last, demand=0), *others],
    ):
        assert verify_step(network, derivation, forged) is None


def replace_cells(nogood, **fields):
    cells = tuple(replace(cell, **fields) for cell in nogood.claim.cells)
    return replace(nogood, claim=replace(nogood.claim, cells=cells))


def test_claim_with_a_false_range_exclusion_or_equality_is_refused():
    network, [_, (derivation, premises), *_] = refute_instance(build_unequal_lists(7, Random(1)))
    nogood, claim = derivation.nogood, derivation.nogood.claim
    (cell,) = claim.cells
    for forged in (
        replace(nogood, claim=replace(claim, blocks=claim.blocks[2:])),
        replace(nogood, claim=replace(claim, blocks=((0, 6),))),
        replace_cells(nogood, aliases=(*cell.aliases, cell.excluded[0])),
        replace_cells(nogood, aliases=(*cell.aliases, b"unknown cell")),
        replace_cells(nogood, aliases=(b"unknown cell",)),
        replace_cells(nogood, excluded=(b"unknown cell",)),
    ):
        assert verify_step(network, replace(derivation, nogood=forged), premises) is None


def test_translated_claim_with_a_false_demand_or_other_slots_is_refused():
    network, [_, *steps] = refute_instance(build_mixed_widths(7, Random(1)))
    assert {derivation.nogood.claim.cells[0].demand for derivation, _ in steps} == {1, 2, 3}
    for derivation, _ in steps:
        nogood, (own, *others) = derivation.nogood, derivation.claim_slots
        for forged in (
            replace(derivation, nogood=replace_cells(nogood, demand=nogood.claim.cells[0].demand + 1)),
            replace(derivation, claim_slots=(own,)),
            replace(derivation, claim_slots=tuple(others)),
        ):
            assert verify_step(network, forged, []) is None


@pytest.mark.parametrize("build_instance", OVERFULL_BUILDERS)
def test_certificate_and_its_forgeries_fail_against_every_satisfiable_relaxation(build_instance):
    owners, domains, edges = build_instance(6, Random(1))
    instance = (["a"] * len(owners), domains, edges)
    documents, problem = build_documents(*instance), LocalProblem()
    problem.set_document(documents[0])
    counting = LocalCounting(problem, SearchOptions())
    lemmas = (lemma for _ in owners for lemma in counting.find_lemmas({}))
    certificate = next(lemma.certificate for lemma in lemmas if lemma.clauses == [0])
    derivation = Derivation(Nogood(bytes(16), "a", ()), (), (), (certificate,))
    assert verify_step(SearchNetwork(documents), derivation, [])
    *others, last = certificate.cells
    forgeries = ([others[0]], [replace(last, footprint=Footprint(99))], [], [replace(last, channels=(999,))])
    for network in iterate_satisfiable_relaxations(instance):
        for cells in ([last], *forgeries):
            forged = replace(derivation, certificates=(replace(certificate, cells=(*others, *cells)),))
            assert verify_step(network, forged, []) is None


def test_each_member_is_told_exactly_its_entries_in_the_clique():
    owners, domains, edges = build_unequal_lists(7, Random(1))
    owners[1] = owners[0]
    clique_entries = {f"{kind}{number}" for kind in "rk" for number in range(len(edges))}
    edges += [(member, 7, DIFFERENT) for member in range(7)]
    network, proof = refute_instance(([*owners, owners[2]], [*domains, range(20)], edges))
    assert len(proof) == 7
    for derivation, premises in proof[1:]:
        operator = derivation.nogood.author
        used = verify_step(network, derivation, premises)
        names = used.rules.keys() | {each.name for row in used.constraints.values() for each in row}
        assert names <= clique_entries
        assert len(names) == (11 if operator == owners[0] else 6)


def test_claim_uses_the_link_of_each_alias_even_without_its_constraints():
    network, [_, (derivation, premises), *_] = refute_instance(build_unequal_lists(7, Random(1)))
    claim_only = replace(derivation, nogood=replace_cells(derivation.nogood, excluded=()))
    used = verify_step(network, claim_only, premises)
    assert not used.constraints and used.declarations.keys() == set(derivation.peers) != set()


def test_count_honours_locked_cells_and_refuses_a_negative_weight():
    (document,) = build_clique(["a"] * 2, 2)
    cells = tuple(CountedCell(name, Footprint(1), (0,)) for name in document.cells)
    derivation = Derivation(Nogood(bytes(16), "a", ()), (), (), (Certificate(cells, ((0, 1),)),))
    assert verify_step(SearchNetwork([document]), derivation, []) is None
    locked = apply_patch(document, {"cells": {name: {"locked": 0} for name in document.cells}})
    assert verify_step(SearchNetwork([locked]), derivation, []).rules.keys() == {"r0"}
    cells = tuple(replace(cell, channels=(0, 1)) for cell in cells)
    derivation = replace(derivation, certificates=(Certificate(cells, ((0, 1), (2, 1), (50, -1))),))
    assert verify_step(SearchNetwork([document]), derivation, []) is None


def test_step_that_uses_only_premises_reports_the_cell_whose_domain_it_exhausts():
    network = SearchNetwork(build_clique(["a", "b"], 1), EAGER).start()
    assert network.run() == "unsatisfiable"
    rows = (row for rows in network.rows.values() for key, row in rows.items() if key.startswith(LOG_PREFIX))
    log = {derivation.nogood.id: derivation for derivation in map(decode_derivation, rows)}
    root = log[network.refutation.nogood_id]
    used = verify_step(network, root, [log[premise.id].nogood for premise in root.premises])
    assert not used.constraints and len(used.cells) == 1
