"""The checkers report a name in `unverified` that neither a cold start nor a deferred link explains."""

import pytest
from msgspec.structs import replace

from chanmesh.testing.simulator.checkers.completeness import check_completeness
from chanmesh.testing.simulator.checkers.validity import check_validity
from chanmesh.testing.simulator.snapshots import build_snapshot
from tests.support.cooperative import Cooperative, create_document


@pytest.mark.parametrize("is_cold_start_recorded", [False, True])
def test_only_a_cold_start_excuses_a_listed_non_member(is_cold_start_recorded):
    cooperative = Cooperative(create_document("a", [1], ["future"]))
    assert cooperative.read_latest("a").status == "solved"
    cooperative.replace_leader(has_continuity=False)
    cooperative.run_for(10)
    assert cooperative.read_latest("a").unverified == ("future",)
    if not is_cold_start_recorded:
        cooperative.history.cold_starts.clear()
    violations = list(check_validity(cooperative.history))
    assert any("a has an unverified link to future" in each for each in violations) != is_cold_start_recorded


def test_no_listing_of_a_non_member_outlasts_the_healing():
    cooperative = Cooperative(create_document("a", [1], ["future"]))
    cooperative.replace_leader(has_continuity=False)
    cooperative.run_for(10)
    results = {"a": cooperative.read_latest("a")}
    cooperative.history.settled.append(build_snapshot(cooperative.cluster, cooperative.recorder, results))
    assert any("a still waits for" in each for each in check_completeness(cooperative.history))


def test_deferral_by_a_stranger_excuses_no_listing():
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [2]))
    cooperative.stop_agent("a")
    cooperative.patch_document("b", create_document("b", [2], differs_from="a"))
    assert cooperative.wait_for_commit("b", 10)
    epoch = cooperative.history.epochs[-1]
    assert epoch.in_force["b"].deferred == ("a",)
    cooperative.check_promises()
    results = cooperative.history.results["a", epoch.number]
    results[0] = replace(results[0], status="incomplete", unverified=("b",))
    assert any("a has an unverified link to b" in each for each in check_validity(cooperative.history))
