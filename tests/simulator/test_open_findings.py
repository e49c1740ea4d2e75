"""Seeds that fail because of a bug in docs/known-issues.md."""

import pytest

from chanmesh.testing.simulator.seeds import run_seed


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="`restore_variant` derives only variants of the saved revision"
)
def test_save_gets_a_verdict_beside_a_restored_store_that_lacks_its_variant():
    assert run_seed(3508, has_faults=True, has_held_saves=True).violations == []
