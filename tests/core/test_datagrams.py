"""Datagrams and ticks, from the outbox of one search to another search."""

import dataclasses
from random import Random

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.core.agent import Agent
from chanmesh.core.io import DATAGRAM_PREFIX
from chanmesh.search.engine import SearchEngine
from chanmesh.wire.peer import Datagram, PeerMessage
from tests.support.clique_lanes import start_lanes
from tests.support.cooperative import wrap_method
from tests.support.mutation import Mutator
from tests.support.regions import LANES

EARLY_STALL = dataclasses.replace(LANES.scheduler, stall_activity=0.01)


def test_only_the_newest_datagram_of_a_participant_reaches_the_search(monkeypatch):
    cooperative = start_lanes()
    held = cooperative.hold_messages("op0", "op1", Datagram)
    assert cooperative.run_until(lambda: held.deliveries, 10)
    datagram, senders = cooperative.list_messages(Datagram)[-1], []
    monkeypatch.setattr(SearchEngine, "receive_datagram", lambda _, sender, __: senders.append(sender))

    def is_delivered(sender, **fields):
        senders.clear()
        cooperative.agents["op1"].deliver(sender, encode(replace(datagram, **fields)))
        return bool(senders)

    incarnation = cooperative.agents["op0"].agent.attempts.incarnation
    assert is_delivered("op0", incarnation=incarnation, sequence=10**6)
    assert is_delivered("op0", incarnation=incarnation, sequence=10**6)
    assert not is_delivered("op0", incarnation=incarnation, sequence=10**6 - 1)
    assert is_delivered("op0", incarnation=incarnation + 1, sequence=1)
    assert not is_delivered("op0", incarnation=incarnation + 1, sequence=2, attempt_number=5)
    assert not is_delivered("stranger")
    assert not is_delivered("op1")


def test_tick_that_shows_a_new_channel_sends_it_only_in_a_step(monkeypatch):
    """A step's output holds the record of the channel, which the driver makes durable first."""
    tick_outputs, step_outputs = [], []

    def record_tick(run_tick, engine, now):
        tick_outputs.append(run_tick(engine, now))
        return tick_outputs[-1]

    def record_step(step, *arguments):
        step_outputs.append(step(*arguments))
        return step_outputs[-1]

    wrap_method(SearchEngine, "run_tick", record_tick)(monkeypatch)
    wrap_method(Agent, "step", record_step)(monkeypatch)
    # Otherwise backtracking shows each whole list first.
    start_lanes(dataclasses.replace(LANES, scheduler=EARLY_STALL)).run_for(5)
    assert any(output.datagrams for output in tick_outputs if output)
    assert not any(output.disclosed or output.items for output in tick_outputs if output)
    assert any(output.datagrams and output.disclosure_writes for output in step_outputs)


@pytest.mark.parametrize("seed", range(3))
def test_mutated_datagrams_crash_nobody(seed):
    cooperative, mutator = start_lanes(), Mutator(Random(seed))
    send = cooperative.network.send

    def send_mutated(sender, receiver, deliver, name, payload):
        if sender == "op0" and payload.startswith(DATAGRAM_PREFIX):
            payload = mutator.mutate_payload(payload, PeerMessage)
        send(sender, receiver, deliver, name, payload)

    cooperative.network.send = send_mutated
    cooperative.run_for(8)
    assert mutator.mutation_count >= 5
