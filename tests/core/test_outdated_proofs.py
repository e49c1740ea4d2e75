"""A refutation follows the band plan while a participant of its proof is offline."""

import pytest

from tests.core.cooperative import Cooperative, create_document, create_separation
from tests.core.test_offline_owner_band_plan import publish_band_plan

UNKNOWN_PLANS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a new leader lacks earlier plans"
)


@pytest.mark.parametrize("has_failover", [False, pytest.param(True, marks=UNKNOWN_PLANS)])
def test_withdrawn_channel_keeps_a_refutation_with_an_offline_participant(has_failover):
    a = {
        "operator": "a",
        "cells": {"x": {"channels": [1]}, "u": {"channels": [2]}},
        "constraints": {"link": create_separation("u", "b/x")},
    }
    cooperative = Cooperative(a, create_document("b", [1], "a"), create_document("c", [1], "a"))
    cooperative.set_channels("b", [1, 10])
    cooperative.set_channels("c", [1, 2])
    publish_band_plan(cooperative, 3)
    constraints = {"k": create_separation("x", "b/x"), "m": create_separation("x", "c/x")}
    cooperative.patch_document("a", {"constraints": constraints})
    cooperative.run_for(5)
    assert cooperative.read_latest("c").excluded == ("a/m",)
    cooperative.stop_agent("b")
    publish_band_plan(cooperative, 2)
    if has_failover:
        cooperative.replace_leader()
        cooperative.run_for(20)
    assert cooperative.read_latest("c").status == "incomplete"
    cooperative.check_promises()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a proof stands on an unchecked refutation")
def test_added_channel_ends_the_refutation_of_a_swap_with_an_offline_owner():
    cells = {"x": {"channels": [1]}, "p": {"channels": [3, 10], "current": 3}, "q": {"channels": [3]}}
    a = create_document("a", [1], differs_from="b") | {"cells": cells}
    cooperative = Cooperative(a, create_document("b", [2], "a"))
    publish_band_plan(cooperative, 3)
    patch = {"cells": {"x": {"channels": [2]}}, "rules": {"apart": create_separation("p", "q")}}
    cooperative.patch_document("a", patch)
    cooperative.run_for(10)
    cooperative.set_channels("b", [1])
    cooperative.run_for(10)
    assert cooperative.list_refuted() == "ab"
    cooperative.stop_agent("a")
    publish_band_plan(cooperative, 10)
    assert cooperative.read_latest("b").status != "unsatisfiable"
