"""What the administrator learns about a private cell from the band plans that it publishes."""

import pytest
from msgspec import convert

from chanmesh.model.band_plan import BandPlan
from chanmesh.wire.control import Sync
from tests.support.cooperative import Cooperative


def get_reported_flag(channel):
    cooperative = Cooperative({"operator": "a", "cells": {"x": {"channels": [1, 2], "locked": channel}}})
    plan = {"unit_hz": 12_500, "origin_hz": 400_000_000, "bands": [{"first": 2, "last": 9}]}
    cooperative.cluster.publish_band_plan(convert(plan, BandPlan))
    cooperative.run_for(10)
    return cooperative.list_messages(Sync)[-1].is_outside_band_plan


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="outside_band_plan covers private cells")
def test_band_plan_does_not_test_the_channel_of_a_private_cell():
    assert get_reported_flag(1) == get_reported_flag(2)
