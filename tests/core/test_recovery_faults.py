"""Lost disks and lost registries take no channel from anybody, and put no two neighbours on one."""

import pytest
from msgspec.msgpack import decode, encode

from chanmesh.core.agent.attempt import vote_builder
from chanmesh.core.agent.storage import rows as agent_rows
from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.model.parsing import parse_document
from chanmesh.wire.control import Presence
from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
)


def test_restored_registry_takes_no_channel_from_an_intact_disk():
    cooperative = create_pair()
    backup = cooperative.cluster.registry | {RESTORED_KEY: b""}
    cooperative.stop_agent("a")
    cooperative.set_channels("b", [3])
    assert cooperative.wait_for_commit("b", 1)
    assert cooperative.read_latest("b").assignment == {"x": 3}
    cooperative.stop_agent("b")
    cooperative.replace_registry(backup)
    cooperative.start_agent("a")
    cooperative.set_channels("a", [3])
    cooperative.run_for(60)
    assert cooperative.read_latest("a").channels == {"x": 1}
    cooperative.start_agent("b")
    cooperative.cluster.leader.request_solve(is_cold=False)
    cooperative.run_for(30)
    assert cooperative.read_latest("b").assignment == {"x": 3}
    assert cooperative.list_refuted() == "a"
    cooperative.check_promises()


@pytest.mark.parametrize("registry", ["restored", "deleted"])
def test_member_is_not_solved_on_the_channel_of_an_offline_neighbour(registry):
    b = create_document("b", [1, 2], "a")
    b["cells"]["x"]["preferred"] = [1]
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), b, create_document("c", [7]))
    cooperative.stop_agent("a")
    cooperative.stop_agent("b", rows={})
    rows = cooperative.cluster.registry | {RESTORED_KEY: b""} if registry == "restored" else {}
    cooperative.replace_registry(rows)
    cooperative.start_agent("b")
    cooperative.clients.supply_lost_document("b")
    cooperative.run_for(60)
    result = cooperative.read_latest("b")
    assert result is None or result.status != "solved"
    assert result is None or result.channels != {"x": 1} or result.unverified == ("a",)
    cooperative.start_agent("a")
    cooperative.run_for(30)
    assert [cooperative.read_latest(name).assignment for name in "ab"] == [{"x": 1}, {"x": 2}]
    cooperative.check_promises()


def refute_replacement_of_b(*others):
    """b stays on channel 2, which a must avoid."""
    cooperative = create_pair(*others)
    cooperative.stop_agent("b", rows={})
    cooperative.start_agent("b")
    cooperative.patch_document("b", CONTRADICTION)
    cooperative.run_for(10)
    assert cooperative.list_refuted() == "b"
    return cooperative


def test_refuted_member_without_its_disk_blocks_only_changes_that_need_it_to_move():
    cooperative = refute_replacement_of_b(create_document("c", [7]))
    cooperative.patch_document("c", {"cells": {"x": {"shared_with": ["b"]}}})
    assert cooperative.wait_for_commit("c", 5)
    cooperative.set_channels("a", [3])
    assert cooperative.wait_for_commit("a", 5)
    cooperative.set_channels("a", [2])
    assert not cooperative.wait_for_commit("a", 30)
    status = cooperative.agents["a"].agent.get_status()
    assert (status.state, status.waiting_for) == ("blocked", ("b",))
    cooperative.check_promises()


def test_store_of_another_cooperative_takes_no_other_member_out_of_force():
    foreign_rows = dict(Cooperative(create_document("c", [7])).agents["c"].store.rows)
    header = decode(foreign_rows[agent_rows.HEADER_KEY], type=agent_rows.Header)
    header.cluster_id += 1
    cooperative = create_pair(create_document("c", [7]))
    cooperative.stop_agent("a")
    cooperative.stop_agent("c", foreign_rows | {agent_rows.HEADER_KEY: encode(header)})
    cooperative.start_agent("c")
    cooperative.set_channels("b", [2, 9])
    assert cooperative.wait_for_commit("b", 1)
    assert cooperative.cluster.leader.leader.get_presence("a") is Presence.OFFLINE


def test_acknowledged_replacement_gets_a_verdict_after_a_restart():
    cooperative, acknowledgements = create_pair(), []
    cooperative.stop_agent("a", rows={})
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.start_agent("a")
    document = parse_document(cooperative.documents["a"])
    cooperative.agents["a"].save_document(document, lambda: acknowledgements.append(True))
    cooperative.run_for(1)
    assert acknowledgements
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    updates.release()
    cooperative.run_for(30)
    assert cooperative.read_statuses() == {"solved"}


def test_unreadable_link_update_invalidates_only_its_link(monkeypatch):
    leaves = [create_document(name, [channel, 0], "h", "h") for channel, name in enumerate("abc", 1)]
    hub = create_document("h", [8, 9], "abc") | {"constraints": {"c": create_separation("x", "c/x")}}
    cooperative = Cooperative(hub, *leaves)
    cooperative.stop_agent("c")
    agent = cooperative.agents["h"].agent
    links = {peer: agent.links[peer] for peer in "bc"}
    cooperative.clients.forget_saves("a")  # For the checkers, the update that a loses is lost state.
    with monkeypatch.context() as patch:
        patch.setattr(vote_builder, "seal_link_update", lambda *_: bytes(272))
        cooperative.set_channels("a", [4])
        assert not cooperative.run_until(lambda: not links.items() <= agent.links.items(), 2)
    cooperative.run_for(30)
    assert cooperative.read_latest("h").status == "solved"
    assert agent.links["a"].peer.values == (4,)
    cooperative.check_promises()


def test_restored_member_gets_its_channels_while_its_only_neighbour_is_offline():
    b = create_document("b", [2], "a")
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), b)
    backup = cooperative.agents["b"].store.rows | {agent_rows.RESTORED_KEY: b""}
    cooperative.patch_document("b", {"cells": {"y": {"channels": [5]}}})
    cooperative.run_for(15)
    cooperative.read_latest("b")
    cooperative.stop_agent("a")
    cooperative.stop_agent("b", backup)
    cooperative.start_agent("b")
    cooperative.clients.supply_lost_document("b")
    cooperative.run_for(10)
    assert cooperative.read_latest("b").assignment == {"x": 2, "y": 5}
    cooperative.check_promises()
