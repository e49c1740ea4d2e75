"""A refutation follows the band plan while a participant of its proof is offline."""

from itertools import product

import pytest

from chanmesh.core.leader.band_plans import contains_channels
from tests.support.band_plans import publish_band_plan
from tests.support.cooperative import Cooperative, create_document, create_separation


@pytest.mark.parametrize("has_failover", [False, True])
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
    publish_band_plan(cooperative, 3)
    assert cooperative.read_latest("c").status == "incomplete"
    publish_band_plan(cooperative, 10)
    assert cooperative.read_latest("a").status == "pending"
    cooperative.check_promises()


def test_comparison_of_plans_agrees_with_an_enumeration():
    outer = [range(1, 4), range(4, 9, 2), range(9, 10), range(10, 17, 3)]
    for first, count, step, gap in product(range(18), range(6), range(1, 8), range(1, 4)):
        last = first + count * step
        inner = [range(first, last + 1, step), range(last + gap, last + gap + 1)]
        assert contains_channels(outer, inner) == (set().union(*inner) <= set().union(*outer))


def create_refuted_swap():
    """The half of a needs channel 10, which the plan lacks, and that of b needs the half of a."""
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
    return cooperative


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("are_both_offline", [False, True])
@pytest.mark.parametrize(("last_channel", "expected"), [(4, "unsatisfiable"), (10, "solved")])
def test_added_channel_ends_the_refutation_of_a_swap_with_an_offline_owner(
    has_failover, are_both_offline, last_channel, expected
):
    cooperative = create_refuted_swap()
    if are_both_offline:
        cooperative.stop_agent("b")
    publish_band_plan(cooperative, last_channel)
    if has_failover:
        cooperative.replace_leader()
        cooperative.run_for(20)
    if are_both_offline:
        assert cooperative.list_refuted() == "ab"
        cooperative.start_agent("b")
    assert cooperative.read_latest("b").status == "pending"
    status = cooperative.agents["b"].agent.get_status()
    assert (status.state, status.waiting_for) == ("blocked", ("a",))
    epoch_count = len(cooperative.history.epochs)
    cooperative.start_agent("a")
    cooperative.run_for(20)
    assert cooperative.read_statuses() == {expected}
    was_refuted = any("b" in epoch.refuted for epoch in cooperative.history.epochs[epoch_count:])
    assert was_refuted == (expected == "unsatisfiable")
    cooperative.check_promises()
