"""Sites that exceed a usage bound, and the steps that search and audit them."""

from chanmesh.core.agent.audit.step_verifier import ProofStepVerifier
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Separation
from chanmesh.search.derivation import (
    decode_derivation,
    format_log_key,
)
from chanmesh.search.engine import SearchEngine
from tests.support.search_network import ATTEMPT_TAG, create_context
from tests.support.search_scenarios import assert_solution

MAX_SLICE_COUNT = 1_000


def build_site(cell_count, rule_type, *fields, separation=1, channel_count=30):
    names = tuple(f"c{index}" for index in range(cell_count))
    cells = dict.fromkeys(names, Cell(tuple(range(1, channel_count + 1))))
    return Document("a", cells, {"site": Separation(names, separation), "usage": rule_type(names, *fields)})


def run_search(document, options, max_slice_count=MAX_SLICE_COUNT):
    """Return the derivation of the empty nogood, or None after a verified solution."""
    engine = SearchEngine("a", options, 0)
    engine.set_document(document)
    engine.begin_attempt(create_context(), 0.0)
    for _ in range(max_slice_count):
        output = engine.step(0.0)
        if output.refutation is not None:
            return decode_derivation(output.writes[format_log_key(output.refutation.nogood_id)])
        if engine.is_consistent:
            assert_solution([document], {"a": dict(engine.values)})
            return None
    raise AssertionError(f"no verdict after {max_slice_count} slices")


def run_audit(document, derivation):
    """Return the names of the rules that `derivation` needs, or None if it is invalid."""
    verifier = ProofStepVerifier(DeclarationIndex(document, bytes(64)), {}, ATTEMPT_TAG)
    verifier.start_step(derivation, [])
    for _ in range(MAX_SLICE_COUNT):
        if (is_valid := verifier.continue_step()) is not None:
            return set(verifier.used.rules) if is_valid else None
    raise AssertionError(f"no audit result after {MAX_SLICE_COUNT} slices")
