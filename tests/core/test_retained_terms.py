"""The accepted terms of an edited constraint bind through a revert, an upgrade and a lost disk of 0.5.0."""

import pytest
from msgspec.structs import replace

from chanmesh.core.agent import state_machine
from chanmesh.core.agent.link.copies import build_copy
from tests.core.test_superseded_terms import (
    assert_earlier_distance,
    commit_patch,
    create_cooperative,
    declare_distance,
    run_as_0_5_0,
    upgrade_agent,
)
from tests.support.cooperative import create_separation

CORRECTION = {"cells": {"p": None, "q": None}, "rules": None}


def save_refuted_revision(cooperative, terms):
    cells, rules = {name: {"channels": [7]} for name in "pq"}, {"bad": create_separation("p", "q")}
    cooperative.patch_document("a", {"cells": cells, "rules": rules, "constraints": {"k": terms}})
    cooperative.run_for(5)
    assert cooperative.list_refuted() == "a"


@pytest.mark.parametrize(("in_force_distance", "new_distance"), [(2, 2), (2, 1), (3, 1)])
def test_refuted_removal_ends_no_accepted_terms(in_force_distance, new_distance):
    cooperative = create_cooperative()
    declare_distance(cooperative, in_force_distance)
    save_refuted_revision(cooperative, None)
    constraints = {"k": create_separation("x", "b/x", new_distance)}
    commit_patch(cooperative, "a", CORRECTION | {"constraints": constraints})
    assert_earlier_distance(cooperative, 3)
    cooperative.check_promises()


def test_edit_that_commits_after_the_upgrade_ends_no_accepted_terms(monkeypatch):
    run_as_0_5_0(monkeypatch, old_operators := {"a", "b"})
    cooperative = create_cooperative()
    save_refuted_revision(cooperative, {"distance": 1})
    for operator in "ab":
        upgrade_agent(cooperative, old_operators, operator)
    commit_patch(cooperative, "a", CORRECTION)
    assert_earlier_distance(cooperative, 3)


@pytest.mark.parametrize("is_neighbour_upgraded", [False, True])
def test_lost_disk_of_0_5_0_ends_no_accepted_terms(monkeypatch, is_neighbour_upgraded):
    run_as_0_5_0(monkeypatch, old_operators := {"a", "b"})
    cooperative = create_cooperative()
    declare_distance(cooperative, 1)
    cooperative.read_statuses()
    if is_neighbour_upgraded:
        upgrade_agent(cooperative, old_operators, "b")
    else:
        monkeypatch.setattr(
            state_machine, "build_copy", lambda *each: replace(build_copy(*each), sender_declaration=None)
        )
    cooperative.stop_agent("a", {})
    old_operators.remove("a")
    cooperative.start_agent("a")
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(20)
    if not is_neighbour_upgraded:
        upgrade_agent(cooperative, old_operators, "b")
    assert_earlier_distance(cooperative, 3)
