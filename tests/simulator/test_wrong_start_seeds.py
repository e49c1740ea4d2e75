"""Seeds in which a radio was once told a channel that it was not cleared for."""

import pytest

from chanmesh.testing.simulator.seeds import run_seed


@pytest.mark.parametrize(("seed", "has_withdrawals"), [(950129, False), (950566, True)])
def test_seed_starts_no_radio_wrongly(seed, has_withdrawals):
    assert run_seed(seed, has_faults=True, has_radios=True, has_withdrawals=has_withdrawals).violations == []
