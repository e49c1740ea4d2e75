"""An announced band plan moves no cell, takes no new one, and tells the coordinator nothing."""

import pytest

from chanmesh.checkers.problem import merge_patch
from chanmesh.errors import ConflictError
from tests.support.band_plans import WITHOUT_ONE, schedule_withdrawal
from tests.support.cooperative import LEADER, Cooperative, create_document, create_separation

CELLS = {
    "unaffected": {"channels": [2, 3], "current": 2},
    "lists the channel": {"channels": [1, 2], "current": 2},
    "movable": {"channels": [1, 2], "current": 1},
    "locked": {"channels": [1, 2], "locked": 1},
    "without another channel": {"channels": [1]},
}


def create_cooperative(**cells):
    """a/x differs from b/x, which is on channel 6."""
    document = create_document("a", [5], differs_from="b")
    document["cells"] |= cells
    return Cooperative(document, create_document("b", [6], "a"))


def read_assignments(cooperative):
    return {name: cooperative.read_latest(name).assignment for name in cooperative.agents}


def record_announcement(cooperative, withdrawn):
    """Return all that is sent during an announcement, a nightly run, a restart and the cancellation."""
    cooperative.network.sent.clear()
    administrator = schedule_withdrawal(cooperative, withdrawn, 600, 900)
    cooperative.run_for(10)
    cooperative.cluster.leader.request_solve(False)
    cooperative.run_for(10)
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    cooperative.run_for(400)
    administrator.cancel_withdrawal()
    cooperative.run_for(600)
    assert any(receiver == LEADER for _, receiver, _ in cooperative.network.sent)
    return list(cooperative.network.sent)


@pytest.mark.parametrize("name", ["x", "private"])
@pytest.mark.parametrize("kind", CELLS)
def test_no_message_depends_on_the_announced_channels(name, kind):
    expected = record_announcement(create_cooperative(**{name: CELLS[kind]}), frozenset({9}))
    cooperative = create_cooperative(**{name: CELLS[kind]})
    before = read_assignments(cooperative)
    cooperative = create_cooperative(**{name: CELLS[kind]})
    assert record_announcement(cooperative, WITHOUT_ONE) == expected
    assert (read_assignments(cooperative), cooperative.read_statuses()) == (before, {"solved"})


def test_no_message_depends_on_an_announcement_beside_a_held_save():
    def record_messages(withdrawn):
        cooperative = create_cooperative(x={"channels": [1, 5], "current": 5})
        cooperative.patch_document("a", {"constraints": {"far": create_separation("x", "b/x", 9)}})
        cooperative.run_for(10)
        assert cooperative.list_refuted() == "a"
        return record_announcement(cooperative, withdrawn)

    assert record_messages(WITHOUT_ONE) == record_messages(frozenset({9}))


def test_no_message_depends_on_an_announcement_beside_a_held_move():
    def record_messages(withdrawn):
        """p has to leave 2 for 5, which needs x on 1. The constraint refutes that."""
        cooperative = create_cooperative(x={"channels": [1, 5], "current": 5}, p={"channels": [2, 5]})
        forbidden = {"type": "forbidden", "cells": ["x", "b/x"], "tuples": [[1, 6]]}
        cooperative.patch_document(
            "a", {"rules": {"r": create_separation("p", "x")}, "constraints": {"k": forbidden}}
        )
        cooperative.run_for(5)
        schedule_withdrawal(cooperative, frozenset({2}), None, None)
        cooperative.run_for(10)
        assert cooperative.list_refuted() == "a"
        return record_announcement(cooperative, withdrawn)

    assert record_messages(frozenset({1, 2})) == record_messages(frozenset({2, 9}))


def test_private_cell_whose_last_channel_is_announced_stays_without_a_refutation():
    cooperative = create_cooperative(p={"channels": [1, 2], "current": 2})
    cooperative.stop_agent("a")
    administrator = schedule_withdrawal(cooperative, frozenset({2}), None, None)
    administrator.publish_plan(frozenset({1, 2}), 600)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    result = cooperative.read_latest("a")
    assert (result.revision, result.assignment["p"], result.outside_band_plan) == (1, 2, ("p",))
    administrator.cancel_withdrawal()
    cooperative.run_for(10)
    result = cooperative.read_latest("a")
    assert (result.revision, result.assignment["p"], result.status) == (1, 1, "solved")


def test_replacement_of_a_lost_document_keeps_its_announced_channels():
    cells = {"x": CELLS["movable"], "p": CELLS["without another channel"], "q": CELLS["locked"]}
    cooperative = create_cooperative(**cells)
    schedule_withdrawal(cooperative, WITHOUT_ONE, 600, 900)
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    cooperative.confirm_document("a")
    cooperative.run_for(10)
    assert cooperative.read_latest("a").assignment == {"x": 1, "p": 1, "q": 1}
    cooperative.check_promises()


def test_retuned_and_new_cells_avoid_the_announced_channels():
    cooperative = create_cooperative(x={"channels": [1, 5, 7], "current": 5, "preferred": [1]})
    schedule_withdrawal(cooperative, WITHOUT_ONE, 600, 900)
    cooperative.run_for(5)
    cooperative.patch_document("b", {"cells": {"x": {"channels": [5]}, "new": {"channels": [1, 8]}}})
    cooperative.run_for(5)
    assert read_assignments(cooperative) == {"a": {"x": 7}, "b": {"x": 5, "new": 8}}


def test_newcomer_keeps_its_current_channel_until_the_start():
    cooperative = create_cooperative()
    schedule_withdrawal(cooperative, WITHOUT_ONE, 60, 900)
    cooperative.add_member({"operator": "c", "cells": {"x": CELLS["movable"]}})
    cooperative.run_for(30)
    assert cooperative.read_latest("c").assignment == {"x": 1}
    cooperative.run_for(40)
    assert cooperative.read_latest("c").assignment == {"x": 2}


@pytest.mark.parametrize("is_offline", [False, True])
def test_change_that_needs_an_announced_channel_is_refuted_until_the_cancellation(is_offline):
    cooperative = create_cooperative(x={"channels": [1, 5], "current": 5})
    administrator = schedule_withdrawal(cooperative, WITHOUT_ONE, 600, 900)
    cooperative.run_for(5)
    cooperative.set_channels("b", [5])
    cooperative.run_for(5)
    assert cooperative.read_latest("b").status == "unsatisfiable"
    assert list(cooperative.agents["a"].agent.get_explanation().rules) == ["announced band plan for x"]
    if is_offline:
        cooperative.stop_agent("a")
    administrator.cancel_withdrawal()
    cooperative.run_for(20)
    assert cooperative.read_latest("b").status == ("pending" if is_offline else "solved")


@pytest.mark.parametrize(
    "patch",
    [
        {"cells": {"new": {"channels": [1]}}},
        {"cells": {"p": {"locked": 1}}},
        {"cells": {"new": {"channels": [2]}}, "rules": {"r": create_separation("p", "new")}},
    ],
)
def test_save_that_needs_an_announced_channel_by_itself_is_refused(patch):
    cooperative = create_cooperative(p=CELLS["lists the channel"])
    schedule_withdrawal(cooperative, WITHOUT_ONE, 600, 900)
    cooperative.run_for(5)
    with pytest.raises(ConflictError, match="announced band plan"):
        cooperative.submit_document("a", merge_patch(cooperative.clients.files["a"][-1], patch))
    assert cooperative.agents["a"].agent.saved_revision == 1
