"""Accepted terms bind in place of the declared ones only if their declarer has superseded them."""

import pytest

from chanmesh.core.agent.storage import superseded_log
from tests.support.losses import STORE_FAULTS, commit_patch, damage_store
from tests.support.terms import assert_earlier_distance, create_accepted_constraint, declare_distance


def test_terms_that_were_never_declared_do_not_bind():
    cooperative = create_accepted_constraint()
    commit_patch(cooperative, "b", {"accepted": {"a/k": {"distance": 9}}})
    assert_earlier_distance(cooperative, None)
    cooperative.check_promises()


def test_removed_terms_do_not_bind_when_the_name_is_used_again():
    cooperative = create_accepted_constraint()
    declare_distance(cooperative, 2)
    declare_distance(cooperative, None)
    declare_distance(cooperative, 1)
    assert_earlier_distance(cooperative, None)
    cooperative.check_promises()


def test_accepted_terms_bind_through_many_edits_and_a_restart(monkeypatch):
    monkeypatch.setattr(superseded_log, "MAX_UNACCEPTED_COUNT", 2)
    cooperative = create_accepted_constraint()
    for distance in range(10, 16):
        declare_distance(cooperative, distance)
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    assert len(cooperative.agents["a"].agent.links["b"].own.declaration.superseded) == 3
    assert_earlier_distance(cooperative, 3)
    cooperative.check_promises()


@pytest.mark.parametrize("is_neighbour_offline", [False, True])
@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("fault", STORE_FAULTS)
def test_lost_disk_of_the_declarer_does_not_change_what_binds(is_neighbour_offline, is_removed, fault):
    cooperative = create_accepted_constraint()
    backup = cooperative.take_backup("a")
    declare_distance(cooperative, None if is_removed else 2)
    declare_distance(cooperative, 1)
    if is_neighbour_offline:
        cooperative.stop_agent("b")
    damage_store(cooperative, "a", fault, backup)
    cooperative.start_agent("a")
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(10)
    if is_neighbour_offline:
        cooperative.start_agent("b")
    assert_earlier_distance(cooperative, None if is_removed else 3)
