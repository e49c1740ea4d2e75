"""Seeds that fail because of a bug in docs/known-issues.md."""

import pytest

from chanmesh.testing.simulator.seeds import run_seed


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="`is_readmitted` counts a stale link as a readmission"
)
def test_link_to_a_removed_member_is_dropped_after_two_registry_losses():
    outcome = run_seed(120, has_faults=True, has_losses=True, has_radios=True, has_held_saves=True)
    assert outcome.violations == []
