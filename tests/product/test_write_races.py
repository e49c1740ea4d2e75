"""Locks, withdrawals and what-ifs that race with another change, between real agents."""

import asyncio

import pytest
from msgspec.structs import replace

from chanmesh.client import AgentClient
from chanmesh.core.agent import Agent
from chanmesh.core.agent.leader_session import LeaderSession
from chanmesh.errors import UndecidedError
from chanmesh.model.parsing import apply_patch
from chanmesh.wire.control import Vote
from tests.support.live import poll_until


@pytest.fixture
def operators(live):
    return live.add_flexible_pair()


def run_before_first_call(monkeypatch, owner, name, action):
    original = getattr(owner, name)

    async def call_after_action(*arguments, **keywords):
        monkeypatch.setattr(owner, name, original)
        await asyncio.to_thread(action)
        return await original(*arguments, **keywords)

    monkeypatch.setattr(owner, name, call_after_action)


def test_cell_that_moves_before_its_lock_is_locked_on_its_new_channel(operators, monkeypatch):
    alder, birch = operators
    line = "add cell y --channels 1 --replace --wait"
    run_before_first_call(monkeypatch, AgentClient, "write_document", lambda: birch.run_command(line))
    output = alder.run_command("lock x")
    assert alder.read_json("get document")["cells"]["x"]["locked"] == 9
    assert "moved to channel 9" in output
    assert alder.read_json("get --wait")["assignment"] == {"x": 9}


def test_withdrawal_is_pending_while_the_vote_for_the_share_may_commit(operators, monkeypatch):
    alder, _ = operators
    alder.run_command("add cell secret --channels 7 --wait")
    monkeypatch.setattr(LeaderSession, "check_update", lambda *_: False)
    monkeypatch.setattr("chanmesh.agent.writes.WITHDRAWAL_TIMEOUT_S", 0.1)
    alder.run_command("share secret birch")
    assert "withdrawal is not in force" in alder.run_command("unshare secret birch", exit_code=4)


def test_what_if_is_answered_for_the_document_of_a_concurrent_save(operators, monkeypatch):
    alder, birch = operators
    start_what_if = Agent.start_what_if

    def save_after_start(core, document):
        monkeypatch.setattr(Agent, "start_what_if", start_what_if)
        what_if = start_what_if(core, document)
        core.save_document(apply_patch(core.document, {"cells": {"z": {"channels": [5]}}}))
        return what_if

    monkeypatch.setattr(Agent, "start_what_if", save_after_start)
    answer = birch.read_json("add cell y --channels 1 --replace --dry-run")["what_if"]
    assert (answer["status"], answer["assignment"]) == ("retunes_neighbours", {"y": 1, "z": 5})
    assert alder.get_result().channels == {"x": 1}


def test_repeated_lock_waits_for_a_vote_that_moves_the_cell(live, operators, monkeypatch):
    alder, birch = operators
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.2)
    monkeypatch.setattr(alder.host.runners["alder"], "receive_control", drop_after_vote(alder))
    birch.run_command("add cell y --channels 1 --replace --wait")
    for line in ("lock x", "lock x", "set x --locked 1"):
        assert "may have moved a locked cell" in alder.run_command(line, exit_code=4)


def test_only_a_write_that_states_a_lock_waits_for_an_earlier_one(live, operators, monkeypatch):
    alder, birch = operators
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.2)
    monkeypatch.setattr(alder.host.runners["alder"], "receive_control", drop_after_vote(alder))
    birch.run_command("add cell y --channels 1 --replace --wait")
    alder.run_command("lock x", exit_code=4)
    alder.run_command("add cell n --channels 5")
    alder.run_command("set x --locked 1 --retune-cost 3", exit_code=4)
    with pytest.raises(UndecidedError, match="may have moved"):
        alder.call_client(lambda client: client.patch_document({"cells": {"x": {"locked": 1}}}))


def drop_after_vote(operator):
    """Return a receiver that loses the leader's messages once the agent has voted for a retuning."""
    runner = operator.host.runners[operator.name]
    receive_control = runner.receive_control

    def receive_until_vote(message):
        if not runner.core._committed.candidates:
            receive_control(message)

    return receive_until_vote


def test_revert_command_saves_no_document_that_left_force_before_its_write(operators, monkeypatch):
    alder, birch = operators
    birch.run_command("add cell y --channels 2,3 --current 2 --replace --wait")
    birch.stop_agent()
    alder.run_command("add cell x --channels 2 --current 2 --replace")

    def commit_revision():
        birch.start_agent()
        alder.run_command("get --wait")

    run_before_first_call(monkeypatch, AgentClient, "write_document", commit_revision)
    assert "the revision in force is 2, not 1" in alder.run_command("revert", exit_code=1)
    assert alder.read_json("status")["saved_revision"] == 2


def test_repeated_revert_waits_for_a_lock_as_the_first_did(operators, monkeypatch):
    alder, _ = operators
    alder.run_command("lock x --wait")
    alder.call_client(lambda client: client.revert_document(idempotency_key="first"))
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.2)
    monkeypatch.setattr(Agent, "has_unconfirmed_lock", True)
    monkeypatch.setattr(alder.host.runners["alder"], "receive_control", lambda _: None)
    with pytest.raises(UndecidedError, match="may have moved"):
        alder.call_client(lambda client: client.revert_document(idempotency_key="first"))


def test_withdrawal_is_not_acknowledged_while_a_sent_vote_may_move_its_cell(operators, monkeypatch):
    alder, birch = operators
    runner, sent = alder.host.runners["alder"], []
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.2)
    monkeypatch.setattr(alder.host, "send_control", lambda _, message: sent.append(message))
    birch.run_command("add cell y --channels 1 --replace")
    poll_until(lambda: any(isinstance(each, Vote) for each in sent))
    patch = {"cells": {"x": {"shared_with": []}}}
    for _ in range(2):
        with pytest.raises(UndecidedError, match="may have moved 'x' under the withdrawn consent"):
            alder.call_client(
                lambda client: client.write_document("PATCH", "document", patch, is_forced=True)
            )
    assert "may have moved 'x'" in alder.run_command("unshare x birch", exit_code=4)
    assert "may have moved 'x'" in alder.run_command("status", exit_code=None)
    alder.run_command("add cell z --channels 5")
    assert runner.core.saved_revision == 4


@pytest.mark.parametrize("cell", [{"locked": 1}, {"shared_with": []}])
def test_agent_whose_session_another_process_has_confirms_no_protection(operators, monkeypatch, cell):
    alder, _ = operators
    writer = alder.host.services["alder"]._writer
    connectivity = replace(writer._get_connectivity(), coordinator="duplicate")
    monkeypatch.setattr(writer, "_get_connectivity", lambda: connectivity)
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.2)
    monkeypatch.setattr(alder.host, "send_control", lambda *_: None)
    patch = {"cells": {"x": cell}}
    with pytest.raises(UndecidedError, match="may have moved"):
        alder.call_client(lambda client: client.write_document("PATCH", "document", patch, is_forced=True))


def test_removal_of_a_request_waits_for_a_sent_vote_that_mirrors_it(live, monkeypatch):
    terms = {"type": "separation", "cells": ["x", "birch/y"], "distance": 1}
    birch = live.add_operator("birch", cells={"y": {"channels": [1]}})
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 9], "current": 1}})
    alder.send_patch({"constraints": {"k": terms}})
    poll_until(lambda: birch.read_json("status", None)["consent_requests"] and alder.get_result().unbound)
    sent = []
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.2)
    monkeypatch.setattr(alder.host, "send_control", lambda _, message: sent.append(message))
    birch.send_patch({"constraints": {"m": terms | {"cells": ["y", "alder/x"]}}})
    poll_until(lambda: any(isinstance(each, Vote) for each in sent))
    assert "may have moved 'x'" in alder.run_command("remove constraint k --force", exit_code=4)
