"""`--forms` draws the rule forms that the other mixes lack, and its seeds keep the promises."""

from random import Random

import pytest

from chanmesh.testing.simulator.instances import InstanceGenerator
from chanmesh.testing.simulator.seeds import run_seed


@pytest.mark.parametrize("has_all_forms", [False, True])
def test_further_forms_are_drawn_only_on_request(has_all_forms):
    generators = [InstanceGenerator(Random(seed), has_all_forms=has_all_forms) for seed in range(30)]
    text = repr([each.documents for each in generators])
    assert [name in text for name in ("max_separation", "ranges", "receivers")] == [has_all_forms] * 3


@pytest.mark.parametrize("mix", [{}, {"has_held_saves": True}, {"has_observation": True}], ids=str)
@pytest.mark.parametrize("seed", range(1, 4))
def test_seed_keeps_the_promises(seed, mix):
    assert run_seed(seed, has_faults=True, has_all_forms=True, **mix).violations == []
