"""Accepted terms outlast an upgrade that meets a pending edit or a lost disk."""

import pytest

from chanmesh.migration.converting_agent import ConvertingAgent
from chanmesh.testing.simulator import agent_driver
from tests.support.losses import commit_patch, start_agents
from tests.support.old_stores import stop_agents, upgrade_store
from tests.support.terms import (
    CORRECTION,
    assert_earlier_distance,
    create_accepted_constraint,
    declare_distance,
    save_refuted_revision,
)

pytestmark = pytest.mark.parametrize("has_list", [False, True], ids=["0.5.0", "0.6.0"])


@pytest.fixture
def cooperative(monkeypatch):
    monkeypatch.setattr(agent_driver, "Agent", ConvertingAgent)
    return create_accepted_constraint()


def test_edit_that_commits_after_the_upgrade_ends_no_accepted_terms(cooperative, has_list):
    save_refuted_revision(cooperative, {"distance": 1})
    stop_agents(cooperative)
    for operator in "ab":
        upgrade_store(cooperative, operator, has_list)
    start_agents(cooperative, "ab")
    commit_patch(cooperative, "a", CORRECTION)
    assert_earlier_distance(cooperative, 3)


def test_disk_that_is_lost_during_the_upgrade_ends_no_accepted_terms(cooperative, has_list):
    declare_distance(cooperative, 1)
    stop_agents(cooperative)
    upgrade_store(cooperative, "b", has_list)
    cooperative.lose_disk("a", has_key=False)
    start_agents(cooperative, "ab")
    cooperative.confirm_document("a")
    assert_earlier_distance(cooperative, 3)
