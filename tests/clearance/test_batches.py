"""The checkpoint of a batch puts cells into force whose conflicts are deferred."""

from chanmesh.model.clearance import Blocker
from tests.support.batches import create_country, stall_searches, wait_until_solved
from tests.support.radios import RadioCooperative


def test_new_cell_of_a_deferred_link_gets_no_run_until_it_is_complete(monkeypatch):
    stall_searches(monkeypatch, stalled := {"b1"})
    cooperative = RadioCooperative(*create_country("1"), is_solved=False)
    cooperative.start_batch()
    assert wait_until_solved(cooperative, ["hub", "r0"], 20)
    cooperative.run_for(5)
    assert cooperative.get_cell("r0").state == cooperative.get_cell("hub", "r").state == "on_air"
    assert Blocker("b1", "", "", "no_link") in cooperative.get_cell("a1").waiting_for
    assert cooperative.get_air()["a1"] is None
    stalled.clear()
    assert wait_until_solved(cooperative, cooperative.agents, 20)
    assert cooperative.list_air_violations() == []
    assert [cooperative.get_air()[name] for name in ("a1", "b1")] == [1, 2]
