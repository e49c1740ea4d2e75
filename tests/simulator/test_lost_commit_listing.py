"""A store that voted for a revision cannot tell whether a later disk applied that revision's lost epoch."""

import pytest

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.model.parsing import parse_document
from chanmesh.testing.simulator.checkers.completeness import check_completeness
from chanmesh.testing.simulator.seeds import run_seed
from chanmesh.testing.simulator.snapshots import build_snapshot
from tests.core.test_lost_entries import commit_patch
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation


def lose_commit(is_applied):
    """Revision 2 of a adds the link to b. a returns with the disk of its vote and saves a contradiction."""
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [2]))
    cooperative.read_statuses()
    registry, epochs = cooperative.cluster.registry | {RESTORED_KEY: b""}, cooperative.history.epochs
    cooperative.patch_document("a", {"constraints": {"k": create_separation("x", "b/x")}})
    assert cooperative.run_until(lambda: epochs[-1].in_force["a"].number == 2, 10)
    disk = dict(cooperative.agents["a"].store.rows)
    if is_applied:
        assert cooperative.read_latest("a").revision == 2
    cooperative.stop_agent("a", disk if is_applied else None)
    commit_patch(cooperative, "b", {"cells": {"x": {"shared_with": ["a"]}}})
    cooperative.replace_registry(registry)
    cooperative.run_for(10)
    driver = cooperative.agents["a"]
    driver.start()
    driver.agent.save_document(parse_document(merge_patch(cooperative.documents["a"], CONTRADICTION)))
    cooperative.run_for(90)
    return cooperative


def list_violations(cooperative):
    results = {name: cooperative.read_latest(name) for name in "ab"}
    assert (results["a"].in_force.revision, results["b"].unverified) == (1, ("a",))
    cooperative.history.settled.append(build_snapshot(cooperative.cluster, cooperative.recorder, results))
    return list(check_completeness(cooperative.history))


@pytest.mark.parametrize("is_applied", [False, True], ids=["intact disk", "old disk"])
def test_link_stays_listed_while_its_lost_commit_waits_for_a_refuted_revision(is_applied):
    assert list_violations(lose_commit(is_applied)) == []


def test_revision_that_no_epoch_committed_excuses_no_listing():
    cooperative = lose_commit(is_applied=False)
    epochs = cooperative.history.epochs
    epochs[:] = [each for each in epochs if "a" not in each.in_force or each.in_force["a"].number != 2]
    assert any("has not verified its links" in each for each in list_violations(cooperative))


def test_seed_with_a_lost_commit_of_an_intact_member():
    assert run_seed(12510000658, has_faults=True, has_losses=True).violations == []
