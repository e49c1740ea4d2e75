"""Accepted terms and committed revisions after more than one lost disk."""

import pytest

from chanmesh.core.agent.storage import rows as agent_rows
from chanmesh.core.leader import rows as registry_rows
from chanmesh.model.parsing import parse_document
from tests.core.test_lost_entries import commit_patch
from tests.support.cooperative import Cooperative, create_document, create_separation


def create_constraint(distance):
    return {"constraints": {"k": create_separation("x", "b/x", distance)}}


@pytest.mark.parametrize("neighbour_disk", ["intact", "restored", "empty"])
def test_accepted_terms_bind_after_the_declarer_loses_its_disk(neighbour_disk):
    acceptor = create_document("b", [5]) | {"accepted": {"a/k": create_separation("x", "a/x", 2)}}
    cooperative = Cooperative(create_document("a", [1]) | create_constraint(2), acceptor)
    cooperative.read_statuses()
    backup = cooperative.agents["b"].store.rows | {agent_rows.RESTORED_KEY: b""}
    commit_patch(cooperative, "b", {"cells": {"y": {"channels": [9]}}})
    commit_patch(cooperative, "a", create_constraint(3))
    cooperative.stop_agent("a", {})
    cooperative.stop_agent("b", {"intact": None, "restored": backup, "empty": {}}[neighbour_disk])
    for operator in "ba":
        cooperative.start_agent(operator)
        cooperative.clients.supply_lost_document(operator)
    cooperative.run_for(30)
    cooperative.set_channels("a", [5])
    cooperative.run_for(30)
    assert [cooperative.read_latest(operator).channels["x"] for operator in "ab"] == [1, 5]


def test_replacement_on_an_old_disk_supersedes_no_later_revision_with_a_lower_number():
    document = create_document("a", [1]) | create_constraint(2)
    cooperative = Cooperative(document, create_document("b", [5], "a"))
    cooperative.read_statuses()
    driver = cooperative.agents["a"]
    first_disk = dict(driver.store.rows)
    commit_patch(cooperative, "a", {"cells": {"y": {"channels": [9]}}})
    cooperative.stop_agent("a", dict(first_disk))
    cooperative.start_agent("a")
    hold = cooperative.hold_messages("a")
    driver.save_document(parse_document(document))  # Revision 3 replaces the lost revision 2.
    cooperative.run_for(1)
    second_disk = dict(driver.store.rows)
    cooperative.stop_agent("a", first_disk)
    hold.discard()
    cooperative.replace_registry({registry_rows.RESTORED_KEY: b""})
    cooperative.start_agent("a")
    cooperative.run_for(15)
    driver.save_document(parse_document(create_document("a", [1])))  # Another revision 2 removes `k`.
    cooperative.run_for(15)
    cooperative.stop_agent("a", second_disk)
    cooperative.start_agent("a")
    cooperative.run_for(30)
    assert not cooperative.history.epochs[-1].in_force["a"].document.get("constraints")
