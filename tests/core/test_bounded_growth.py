"""Totals and counters that offline or buggy members can raise without end."""

import dataclasses

from msgspec import msgpack
from msgspec.structs import replace

from chanmesh.core.agent.attempt import stream
from chanmesh.core.agent.storage import disclosure
from chanmesh.core.leader import detachment
from chanmesh.search.engine import SearchEngine
from chanmesh.wire.control import Closure, Outcome, Update
from chanmesh.wire.peer import AttemptId, Frame
from chanmesh.wire.search.abt import PriorityUpdate
from tests.support.cold_solves import NAMES, create_ring
from tests.support.cooperative import create_pair, create_star, wrap_method


def test_logs_of_offline_members_are_bounded_together():
    cooperative = create_star()
    cluster = cooperative.cluster
    cluster.leader_options = dataclasses.replace(cluster.leader_options, max_total_log_bytes=12_000)
    cooperative.replace_leader()
    cooperative.run_for(5)
    for name in "abc":
        cooperative.stop_agent(name)
        # For the checkers, the deleted entries are lost state.
        cooperative.roll_back_store(name, cooperative.take_backup(name))
    for channel in range(10, 40):
        cooperative.patch_document("h", {"cells": {name: {"channels": [channel]} for name in "abc"}})
        assert cooperative.wait_for_commit("h", 1)
        assert sum(len(row) for key, row in cluster.registry.items() if key.startswith("log/")) <= 12_000
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"solved"}
    assert all(cooperative.agents[name].agent.links["h"].peer.values == (39,) for name in "abc")
    assert not cooperative.agents["h"].agent.counters.get("rejoin_count")


def test_yield_count_stays_decodable():
    cooperative = create_pair()
    cooperative.hold_messages(sender="a")
    cooperative.set_channels("a", [3])
    cooperative.run_for(1)
    agent = cooperative.agents["a"].agent
    (state,) = agent.attempts.open.values()
    for _ in range(40):
        agent._change.on_attempt_closed(state, Closure(state.id.number, Outcome.YIELDED), 0.0)
        state.id = replace(state.id, yield_count=agent._change._yield_count)
    assert msgpack.decode(msgpack.encode(state.id), type=AttemptId).yield_count == 32


def test_disclosure_counts_are_kept_only_for_the_latest_removed_cells(monkeypatch):
    monkeypatch.setattr(disclosure, "KEPT_REMOVED_CELL_COUNT", 10)
    monkeypatch.setattr(disclosure, "_PRUNE_INTERVAL_CELL_COUNT", 5)
    cooperative = create_pair()
    driver = cooperative.agents["b"]
    for channels in ([3], [2, 3]):
        cooperative.set_channels("b", channels)
        assert cooperative.wait_for_commit("b", 1)
    for index in range(60):
        cells = {f"site{index - 1}": None, f"site{index}": {"channels": [5], "shared_with": ["a"]}}
        cooperative.patch_document("b", {"cells": cells})
        assert cooperative.wait_for_commit("b", 1)
    assert 10 < sum(key.startswith("disclosure/") for key in driver.store.rows) < 20
    cooperative.patch_document("b", {"cells": {"site50": {"channels": [5]}}})
    assert cooperative.wait_for_commit("b", 1)
    assert driver.agent.get_disclosure() == {"x": {"a": 2}, "site50": {"a": 1}, "site59": {"a": 1}}


def test_member_is_told_only_of_the_detached_members_that_concern_it(monkeypatch):
    monkeypatch.setattr(detachment, "MAX_BROADCAST_COUNT", 2)
    cooperative = create_ring(monkeypatch)
    for name in NAMES[::5]:
        cooperative.hold_messages(name, None, Frame)
    epoch = cooperative.get_leader_status().epoch
    cooperative.cluster.leader.request_solve(is_cold=True)
    assert cooperative.run_until(lambda: cooperative.cluster.leader.leader.epoch > epoch, 60)
    assert cooperative.sum_counters()["detached_count"] >= len(NAMES[::5])
    assert 2 < max(len(update.detached) for update in cooperative.list_messages(Update)) <= 5


def test_search_gives_up_on_a_silent_peer_whose_queue_overflows(monkeypatch):
    """The search is consistent, so it would otherwise not need the peer."""
    monkeypatch.setattr(stream, "MAX_QUEUED_COUNT", 50)
    cooperative = create_ring(monkeypatch, duration_s=100)
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(20)
    cooperative.hold_messages("m01", "m00", Frame)

    def send_item(step, engine, now):
        output = step(engine, now)
        if engine._operator == "m00":
            output.items.append(("m01", now, PriorityUpdate()))
            output.wake_at = now + 0.1
        return output

    wrap_method(SearchEngine, "step", send_item)(monkeypatch)
    (state,) = cooperative.agents["m00"].agent.attempts.open.values()
    state.wake_at = state._run.wake_at = 0
    cooperative.agents["m00"].request_step()
    assert cooperative.run_until(lambda: "m01" in state._overlay.fixed, 30)
