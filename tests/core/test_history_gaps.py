"""An agent that has missed epochs reports each of them as it was decided, or not at all."""

from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
)
from tests.support.held_saves import keep_refuted_newcomers_out


def test_later_link_update_does_not_hide_an_epoch_with_an_unbound_constraint():
    cooperative = create_pair()
    cooperative.stop_agent("a")
    for shared_with in ([], ["a"]):
        cooperative.patch_document("b", {"cells": {"x": {"shared_with": shared_with}}})
        cooperative.run_for(2)
    cooperative.check_promises()
    results = [cooperative.agents["a"].agent.get_result(epoch) for epoch in (2, 3)]
    assert [result.status for result in results] == ["incomplete", "solved"]


def test_lost_update_with_a_link_update_leaves_no_gap_in_the_history():
    cooperative = create_pair(create_document("c", [1]))
    cooperative.misreport_presence("b", "a")
    cooperative.set_channels("b", [3])
    cooperative.run_for(2)
    updates = cooperative.hold_messages(LEADER, "a")
    for operator in "cb":
        cooperative.set_channels(operator, [4])
        cooperative.run_for(2)
    updates.discard()
    cooperative.check_promises()
    assert [cooperative.agents["a"].agent.get_result(epoch).status for epoch in (2, 3, 4)] == ["solved"] * 3


def test_old_disk_with_the_covered_revision_reports_a_partial_epoch():
    cooperative = Cooperative(
        create_document("a", [1], differs_from="b"),
        create_document("b", [2], "a"),
        create_document("c", [1], differs_from="d"),
        create_document("d", [2], "c"),
    )
    backup = cooperative.take_backup("b")
    cooperative.set_channels("a", [3])
    cooperative.run_for(5)
    cooperative.set_channels("c", [2])
    cooperative.run_for(5)
    cooperative.roll_back_store("b", backup)
    cooperative.check_promises()
    result = cooperative.read_latest("b")
    assert (result.status, result.refuted_count) == ("solved", 1)


def test_old_disk_of_a_rejoining_agent_reports_a_partial_epoch():
    cooperative = create_pair(create_document("c", [1], differs_from="d"), create_document("d", [2], "c"))
    first_backup = cooperative.take_backup("b")
    for operator, channel in (("a", 3), ("c", 2)):
        cooperative.set_channels(operator, [channel])
        cooperative.run_for(5)
    cooperative.roll_back_store("b", first_backup)
    cooperative.start_agent("b")
    second_backup = cooperative.take_backup("b")
    for channel in (1, 2):
        cooperative.set_channels("c", [channel])
        cooperative.run_for(10)
    cooperative.roll_back_store("b", second_backup)
    cooperative.check_promises()
    result = cooperative.read_latest("b")
    assert (result.status, result.refuted_count) == ("solved", 1)


def test_member_that_enrols_again_has_no_result_for_the_epochs_of_its_absence(monkeypatch):
    keep_refuted_newcomers_out(monkeypatch)
    cooperative = create_pair()
    cooperative.add_member({"operator": "c", **CONTRADICTION})
    cooperative.run_for(5)
    cooperative.stop_agent("c")
    cooperative.cluster.revoke_member("c")
    cooperative.run_for(5)
    cooperative.set_channels("a", [2])
    cooperative.run_for(5)
    cooperative.cluster.enrol_member("c")
    cooperative.check_promises()
    assert [list(epoch.refuted) for epoch in cooperative.history.epochs[:4]] == [[], ["c"], [], ["a"]]
    assert ("c", 4) not in cooperative.history.results
