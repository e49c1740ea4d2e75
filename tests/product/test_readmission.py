"""An operator that joins again after a revocation, between real agents."""

import pytest

from chanmesh.agent.host import Host
from tests.support.cooperative import create_separation
from tests.support.event_log import run_watch, wait_for_event
from tests.support.live import WITHOUT_NINE, poll_until


def revoke_member(live, operator):
    live.run_coroutine(live.cooperative.client.revoke_member(operator.name, is_forced=True))


def wait_for_revocation(operator):
    poll_until(lambda: operator.read_json("status")["state"] == "revoked")


def test_running_agent_does_not_take_an_online_neighbour_for_offline(live):
    birch = live.add_operator("birch", cells={"y": {"channels": [1, 2], "shared_with": ["alder"]}})
    constraints = {"k": create_separation("x", "birch/y")}
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}}, constraints=constraints)
    revoke_member(live, alder)
    birch.run_command("add cell y --channels 1 --replace --wait")
    poll_until(lambda: any(host.is_unreachable for host in alder.host._mesh._hosts.values()))
    alder.join_again(is_replacement=True)
    poll_until(lambda: alder.read_json("status")["state"] == "refuted")
    assert alder.get_result().channels is None


def test_session_without_an_update_does_not_return_the_revoked_channels(live, monkeypatch):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    revoke_member(live, alder)
    wait_for_revocation(alder)
    with monkeypatch.context() as patch:
        patch.setattr(Host, "on_leader_message", lambda *_: None)
        alder.join_again(is_replacement=True)
        poll_until(lambda: alder.read_json("status")["connectivity"]["coordinator"] == "connected")
        assert alder.read_json("status")["last_known"] is None
        live.stop_coordinator()
        poll_until(lambda: alder.read_json("status")["connectivity"]["coordinator"] != "connected")
        assert alder.read_json("status")["last_known"] is None
    live.start_coordinator()
    poll_until(lambda: not any(alder.directory.glob("removed.*")))


@pytest.mark.parametrize("has_store", [True, False])
def test_missed_revocation_withdraws_the_channels(live, has_store):
    birch = live.add_operator("birch", cells={"y": {"channels": [1, 2], "shared_with": ["alder", "cedar"]}})
    constraints = {"k": create_separation("x", "birch/y")}
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}}, constraints=constraints)
    cedar = live.add_operator("cedar", cells={"x": {"channels": [2, 3]}}, constraints=constraints)
    birch.run_command("confirm y --channel 2")
    with run_watch(alder):
        wait_for_event(is_enforced=True, assignment={"x": 1})
        alder.stop_agent()
        if not has_store:
            alder.delete_store()
        revoke_member(live, alder)
        for channels in ("2", "2,3"):
            cedar.run_command(f"add cell x --channels {channels} --comma list --replace --wait")
        assert birch.get_result().assignment == {"y": 1}
        cedar.stop_agent()
        alder.join_again(is_replacement=True)
        alder.start_agent(is_connected=False)
        wait_for_event(status="revoked", assignment={})


def test_member_without_channels_is_not_outside_the_band_plan(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [9]}})
    revoke_member(live, alder)
    wait_for_revocation(alder)
    assert live.publish_plan(WITHOUT_NINE).exit_code == 0
    alder.join_again(is_replacement=True)
    poll_until(lambda: alder.read_json("status")["state"] == "refuted")
    alder.get_result()
    assert not alder.host.runners["alder"]._last_sync.is_outside_band_plan


def test_intact_store_lists_no_withdrawal_that_was_in_force_before_its_readmission(live):
    birch = live.add_operator(
        "birch", cells={name: {"channels": [1], "shared_with": ["alder"]} for name in "yz"}
    )
    constraints = {"k": create_separation("x", "birch/y")}
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 2]}}, constraints=constraints)
    birch.run_command("unshare z alder --force --wait")
    birch.run_command("add rule never z --type forbidden --tuples 1 --force --wait", exit_code=3)
    alder.stop_agent()
    revoke_member(live, birch)
    wait_for_revocation(birch)
    birch.stop_agent()
    birch.join_again(is_replacement=True)
    live.lose_registry()
    birch.start_agent()
    birch.run_command("get", exit_code=None)
    assert not birch.read_json("status")["pending_withdrawals"]
