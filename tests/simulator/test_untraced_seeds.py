"""Seeds that break P12 for a cause that is not known (journal/untraced-unprotected-channels.md)."""

import pytest

from chanmesh.testing.simulator.seeds import run_seeds


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the cause is not traced")
@pytest.mark.parametrize(
    ("seed", "has_losses", "expected"),
    [
        (14400001999, False, "does not protect the channels that opd4 was told"),
        (14300000898, True, "moved into a conflict with the intact opa2"),
    ],
)
def test_untraced_seed_keeps_channels_protected(seed, has_losses, expected):
    failures = run_seeds(range(seed, seed + 1), has_faults=True, has_losses=has_losses).failures
    if expected in failures.get(seed, ""):
        pytest.fail(failures[seed])
    assert failures == {}
