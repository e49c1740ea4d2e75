"""Steps, frames and durable writes that an agent must not spend."""

from copy import deepcopy
from functools import partial

import pytest

from chanmesh.core.agent import participation
from chanmesh.core.options import AgentOptions
from chanmesh.protocol.control import Sync, Vote
from chanmesh.protocol.peer import Frame
from chanmesh.search.messages import Backtrack
from chanmesh.testing.simulator.recorder import decode_message
from tests.core.cooperative import LEADER, Cooperative, create_document, create_pair


def list_messages(cooperative, message_type):
    messages = (decode_message(*entry) for entry in cooperative.network.sent)
    return [message for message in messages if isinstance(message, message_type)]


def test_quiet_cold_solve_takes_no_step_until_its_acknowledgements_are_due():
    cooperative = create_pair()
    cooperative.hold_messages("a", LEADER, Vote)
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(2)
    step_count = cooperative.agents["b"].step_count
    cooperative.network.sent.clear()
    cooperative.run_for(6)
    assert cooperative.agents["b"].step_count == step_count
    cooperative.run_for(3.5)
    frames = list_messages(cooperative, Frame)
    assert frames and all(frame.base == frame.sequence for frame in frames)
    assert not list_messages(cooperative, Sync)


def test_cold_solve_survives_a_silently_lost_frame():
    cooperative = create_pair()
    hold = cooperative.hold_messages("a", "b")
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(2)
    assert hold.deliveries
    hold.discard()
    cooperative.run_for(20)
    assert cooperative.agents["a"].agent.applied_epoch == 2
    assert cooperative.agents["a"].agent.counters["retransmit_count"] == 1
    cooperative.check_promises()


def list_unsynced_keys(store):
    durable = deepcopy(store)
    while durable.unsynced_count:
        durable.roll_back()
    return store.rows.keys() - durable.rows.keys()


@pytest.mark.parametrize("ack_delay_s", [0.0, 3.0])
def test_nogood_is_durable_before_it_is_sent_or_acknowledged_and_delays_no_other_frame(ack_delay_s):
    names = "abcdef"
    documents = [
        create_document(name, [1, 2, 3, 4, 5, 6], names[:index], names[index + 1 :])
        for index, name in enumerate(names)
    ]
    cooperative = Cooperative(*documents, agent_options=AgentOptions(ack_delay_s=ack_delay_s))
    sent_nogoods, early_frames, acknowledged_ids = [], [], []
    send = cooperative.network.send

    def check_frame(sender, receiver, deliver, *arguments):
        frame = decode_message(sender, receiver, arguments[-1])
        if isinstance(frame, Frame):
            unsynced = " ".join(list_unsynced_keys(cooperative.agents[sender].store))
            for nogood in [item.nogood for item in frame.items if isinstance(item, Backtrack)]:
                assert f"log/{nogood.id.hex()}" not in unsynced
                sent_nogoods.append(((sender, receiver, frame.attempt), frame.sequence, nogood.id))
            for flow, sequence, nogood_id in sent_nogoods:
                if flow == (receiver, sender, frame.attempt) and sequence <= frame.ack:
                    rows = cooperative.agents[sender].store.rows
                    assert not any(nogood_id in rows[key] for key in unsynced.split() if "nogood/" in key)
                    acknowledged_ids.append(nogood_id)
            if "nogood/" in unsynced:
                early_frames.append(frame)
        send(sender, receiver, deliver, *arguments)

    cooperative.network.send = check_frame
    cooperative.set_channels_together({name: [1, 2, 3, 4, 5] for name in names})
    cooperative.run_for(30)
    assert early_frames and acknowledged_ids
    assert cooperative.read_statuses() == {"unsatisfiable"}
    cooperative.check_promises()


def test_backlog_that_never_ends_postpones_the_search_but_not_for_ever(monkeypatch):
    monkeypatch.setattr(participation, "DRAIN_SECONDS_PER_SESSION", 0.5)
    cooperative = create_pair()
    agent = cooperative.agents["b"].agent
    monkeypatch.setattr(agent, "step", partial(agent.step, has_backlog=True))
    cooperative.set_channels("a", [3])
    cooperative.run_for(0.4)
    assert agent.counters["received_message_count"] > 1 and agent.applied_epoch == 1
    cooperative.run_for(0.6)
    assert agent.applied_epoch == 2
    cooperative.check_promises()
