"""An old disk that lacks no revision cannot know what later disks have disclosed."""

import pytest

from chanmesh.core.agent.storage.disclosure import RESTORED_WITH_DISCLOSURE, collect_disclosure_rows
from chanmesh.core.options import LeaderOptions
from chanmesh.core.recovery.states import MARK_KEY
from chanmesh.core.transaction import MemoryRows
from tests.support.cooperative import Cooperative, create_document
from tests.support.losses import commit_patch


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
    backup = cooperative.take_backup("a")
    cooperative.set_channels("b", [2])
    assert cooperative.wait_for_commit("b", 10)
    if is_acknowledged:
        commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    assert not is_lower_bound(cooperative)
    cooperative.stop_agent("a")
    cooperative.roll_back_store("a", backup)
    if is_leader_replaced:
        cooperative.replace_leader()
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert cooperative.agents["a"].agent.get_status().lost_revisions is None
    assert is_lower_bound(cooperative)


@pytest.mark.parametrize("limit", ["max_log_bytes", "max_total_log_bytes"])
def test_overflow_of_the_log_keeps_exact_counts(limit):
    cooperative = create_cooperative()
    cooperative.cluster.leader_options = LeaderOptions(**{limit: 1000})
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


def create_offset_cooperative():
    """Each what-if of b moves a/x, whose budget is two of its eight channels."""
    document = create_document("b", [1])
    document["constraints"] = {"a": {"type": "offset", "cells": ["x", "a/x"], "distance": 0}}
    cooperative = Cooperative(create_document("a", list(range(1, 9)), "b"), document)
    cooperative.read_statuses()

    def count_confirmed(*channels):
        statuses = []
        for channel in channels:
            results = cooperative.clients.ask_what_if(document | {"cells": {"x": {"channels": [channel]}}}, 5)
            cooperative.run_for(6)
            statuses += [each.status for each in results]
        return statuses.count("retunes_neighbours")

    return cooperative, count_confirmed


@pytest.mark.parametrize("rollback_count", [1, 2])
@pytest.mark.parametrize("is_leader_replaced", [False, True])
def test_old_disk_that_lacks_only_what_ifs_keeps_the_budget(is_leader_replaced, rollback_count):
    cooperative, count_confirmed = create_offset_cooperative()
    assert count_confirmed(2) == 1
    backup = cooperative.take_backup("a")
    assert count_confirmed(3, 4) == 1
    for _ in range(rollback_count):
        cooperative.stop_agent("a")
        cooperative.roll_back_store("a", backup)
        if is_leader_replaced:
            cooperative.replace_leader()
        cooperative.start_agent("a")
        cooperative.run_for(10)
        assert count_confirmed(5, 6) == 0
        assert is_lower_bound(cooperative)
    assert cooperative.read_latest("a").status == "solved"


@pytest.mark.parametrize("is_restored", [False, True])
def test_store_with_every_what_if_keeps_the_remaining_budget(is_restored):
    cooperative, count_confirmed = create_offset_cooperative()
    backup = dict(cooperative.agents["a"].store.rows)
    assert count_confirmed(2) == 1
    cooperative.stop_agent("a")
    if is_restored:
        restore_with_disclosure(cooperative, dict(cooperative.agents["a"].store.rows), backup)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert count_confirmed(3, 4) == 1
    assert not is_lower_bound(cooperative)


def restore_with_disclosure(cooperative, disk, backup):
    kept = collect_disclosure_rows(MemoryRows(disk), MemoryRows(backup))
    cooperative.agents["a"].store.rows = backup | kept | {MARK_KEY: RESTORED_WITH_DISCLOSURE}


@pytest.mark.parametrize("is_old_disk", [False, True])
def test_restore_over_a_disk_that_lacks_a_vote_gives_a_lower_bound(is_old_disk):
    cooperative = create_cooperative()
    backup = dict(cooperative.agents["a"].store.rows)
    cooperative.set_channels("b", [2])
    assert cooperative.wait_for_commit("b", 10)
    disk = backup if is_old_disk else dict(cooperative.agents["a"].store.rows)
    cooperative.stop_agent("a")
    restore_with_disclosure(cooperative, disk, backup)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert is_lower_bound(cooperative) is is_old_disk
