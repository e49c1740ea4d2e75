"""The coordinator learns nothing about a private cell from the band plans that it publishes."""

import pytest

from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.wire.control import Sync, Vote
from tests.support.cooperative import LEADER, Cooperative, create_document, create_separation

PLAN = BandPlan(12_500, (Band(2, 9),))
PRIVATE_CELLS = {
    "inside": {"channels": [1, 2], "current": 2},
    "movable": {"channels": [1, 2], "current": 1},
    "locked": {"channels": [1, 2], "locked": 1},
    "without another channel": {"channels": [1]},
}


def publish_plan(cells, rules=None):
    document = create_document("a", [5], differs_from="b")
    document = document | {"cells": document["cells"] | cells, "rules": rules or {}}
    cooperative = Cooperative(document, create_document("b", [6], "a"))
    cooperative.network.sent.clear()
    cooperative.cluster.publish_band_plan(PLAN)
    cooperative.run_for(10)
    return cooperative


def list_control_messages(cooperative):
    return [payload for _, receiver, payload in cooperative.network.sent if receiver == LEADER]


@pytest.mark.parametrize("kind", list(PRIVATE_CELLS)[1:])
def test_band_plan_does_not_test_the_channel_of_a_private_cell(kind):
    expected, cooperative = (publish_plan({"p": PRIVATE_CELLS[each]}) for each in ("inside", kind))
    assert len(cooperative.list_messages(Vote)) == 2
    assert list_control_messages(cooperative) == list_control_messages(expected)


def test_private_cell_moves_off_a_withdrawn_channel_in_the_same_revision():
    cooperative = publish_plan({"p": PRIVATE_CELLS["movable"]})
    result = cooperative.read_latest("a")
    assert (result.status, result.revision, result.assignment) == ("solved", 1, {"x": 5, "p": 2})
    cooperative.check_promises()


def test_immovable_private_cell_is_named_to_its_operator_and_delays_no_move_or_save():
    cooperative = publish_plan({"p": PRIVATE_CELLS["locked"], "q": PRIVATE_CELLS["movable"]})
    cooperative.set_channels("a", [7])
    assert cooperative.wait_for_commit("a", 5)
    result = cooperative.read_latest("a")
    assert (result.status, result.outside_band_plan) == ("incomplete", ("p",))
    assert result.assignment == {"x": 7, "p": 1, "q": 2}
    assert not any(each.is_outside_band_plan for each in cooperative.list_messages(Sync))
    cooperative.patch_document("a", {"cells": {"p": {"locked": None}}})
    assert cooperative.wait_for_commit("a", 5)
    result = cooperative.read_latest("a")
    assert (result.status, result.assignment["p"]) == ("solved", 2)
    cooperative.check_promises()


def test_one_of_two_private_cells_takes_the_only_free_channel():
    cells = {"p": {"channels": [0, 2], "current": 0}, "q": {"channels": [1, 2], "current": 1}}
    result = publish_plan(cells, {"apart": create_separation("p", "q")}).read_latest("a")
    assert list(result.assignment.values()).count(2) == len(result.outside_band_plan) == 1


def test_restored_channel_ends_the_listing():
    cooperative = publish_plan({"p": PRIVATE_CELLS["locked"]})
    cooperative.cluster.publish_band_plan(BandPlan(12_500, (Band(1, 9),)))
    cooperative.run_for(10)
    assert cooperative.read_statuses() == {"solved"}


def test_shared_cell_moves_for_a_private_cell_that_has_no_other_channel():
    cells = {"x": {"channels": [5, 7], "current": 5}, "p": {"channels": [1, 5], "current": 1}}
    cooperative = publish_plan(cells, {"apart": create_separation("p", "x")})
    result = cooperative.read_latest("a")
    assert (result.status, result.assignment) == ("solved", {"x": 7, "p": 5})
    cooperative.check_promises()
