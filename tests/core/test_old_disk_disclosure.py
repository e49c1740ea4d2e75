"""An old disk that lacks no revision cannot know what later disks have disclosed."""

import pytest
from tests.core.test_lost_entries import commit_patch

from chanmesh.core.agent.storage.disclosure import RESTORED_WITH_DISCLOSURE, collect_disclosure_rows
from chanmesh.core.agent.storage.rows import RESTORED_KEY
from chanmesh.core.transaction import MemoryRows
from chanmesh.testing.simulator.cluster import SimulatedLeaderOptions
from tests.support.cooperative import Cooperative, create_document


def create_cooperative():
    """b can retune a."""
    cooperative = Cooperative(create_document("a", [1, 2], "b"), create_document("b", [1], differs_from="a"))
    cooperative.read_statuses()
    return cooperative


def is_lower_bound(cooperative):
    return cooperative.agents["a"].agent.build_cell_disclosures()["x"].is_lower_bound


@pytest.mark.parametrize("is_acknowledged", [False, True])
@pytest.mark.parametrize("is_leader_replaced", [False, True])
def test_old_disk_without_a_lost_revision_gives_a_lower_bound(is_acknowledged, is_leader_replaced):
    cooperative = create_cooperative()
    snapshot = dict(cooperative.agents["a"].store.rows)
    cooperative.set_channels("b", [2])
    assert cooperative.wait_for_commit("b", 10)
    if is_acknowledged:
        commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    assert not is_lower_bound(cooperative)
    cooperative.stop_agent("a", snapshot)
    if is_leader_replaced:
        cooperative.replace_leader()
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert cooperative.agents["a"].agent.get_status().lost_revisions is None
    assert is_lower_bound(cooperative)


@pytest.mark.parametrize("limit", ["max_log_bytes", "max_total_log_bytes"])
def test_overflow_of_the_log_keeps_exact_counts(limit):
    cooperative = create_cooperative()
    cooperative.cluster.leader_options = SimulatedLeaderOptions(**{limit: 1000})
    cooperative.replace_leader()
    cooperative.read_statuses()
    cooperative.stop_agent("a")
    for channel in range(3, 15):
        cooperative.set_channels("b", [channel])
        assert cooperative.wait_for_commit("b", 10)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert cooperative.agents["a"].get_counters()["rejoin_count"] == 1
    assert not is_lower_bound(cooperative)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a what-if leaves no trace in the registry")
def test_old_disk_that_lacks_only_what_ifs_keeps_the_budget():
    document = create_document("b", [1])
    document["constraints"] = {"a": {"type": "offset", "cells": ["x", "a/x"], "distance": 0}}
    cooperative = Cooperative(create_document("a", list(range(1, 9)), "b"), document)
    cooperative.read_statuses()
    snapshot = dict(cooperative.agents["a"].store.rows)

    def count_confirmed(*channels):
        statuses = []
        for channel in channels:
            results = cooperative.clients.ask_what_if(document | {"cells": {"x": {"channels": [channel]}}}, 5)
            cooperative.run_for(6)
            statuses += [each.status for each in results]
        return statuses.count("retunes_neighbours")

    if count_confirmed(2, 3, 4) != 2:
        pytest.fail("the budget is not a quarter of the channels")
    cooperative.stop_agent("a", snapshot)
    cooperative.start_agent("a")
    assert count_confirmed(5, 6) == 0


@pytest.mark.parametrize("is_old_disk", [False, True])
def test_restore_over_a_disk_that_lacks_a_vote_gives_a_lower_bound(is_old_disk):
    cooperative = create_cooperative()
    backup = dict(cooperative.agents["a"].store.rows)
    cooperative.set_channels("b", [2])
    assert cooperative.wait_for_commit("b", 10)
    disk = backup if is_old_disk else dict(cooperative.agents["a"].store.rows)
    kept = collect_disclosure_rows(MemoryRows(disk), MemoryRows(backup))
    cooperative.stop_agent("a", backup | kept | {RESTORED_KEY: RESTORED_WITH_DISCLOSURE})
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert is_lower_bound(cooperative) is is_old_disk
