"""The runner delivers datagrams and runs ticks without a step, and holds a bounded number of datagrams."""

from collections import Counter
from unittest.mock import Mock

import pytest
from msgspec.msgpack import encode

from chanmesh.agent.runner import MAX_HELD_DATAGRAM_COUNT, AgentRunner, Runtime
from chanmesh.agent.store import Store
from chanmesh.core.io import DATAGRAM_PREFIX, AgentOutput, TickOutput
from chanmesh.core.options import AgentOptions
from chanmesh.wire.peer import Datagram

DATAGRAM = Datagram(7, 1, 1, ())


@pytest.fixture
def runtime():
    return Runtime(Mock(), Mock(), Mock(), AgentOptions(), Counter())


@pytest.fixture
def runner(tmp_path, runtime):
    """Its core has a tick pending, which sends `DATAGRAM` to b."""
    store = Store(tmp_path / "store.sqlite", "a")
    runner = AgentRunner("a", store, runtime)
    runner._restart_core()
    runner.core.step = Mock(side_effect=lambda *_: AgentOutput(tick_at=1e12))
    runner.core.run_ticks = Mock(return_value=TickOutput([(("b",), DATAGRAM)], 1e12))
    runner.core.receive_datagram = Mock()
    runner._step()
    runner.core.step.reset_mock()
    runtime.scheduler.reset_mock()
    yield runner
    store.close()


def test_datagram_is_delivered_at_the_next_tick_without_a_step(runner, runtime):
    runner.receive_peer("b", encode(DATAGRAM))
    assert not runtime.scheduler.enqueue.called
    runner._run_ticks()
    runner.core.receive_datagram.assert_called_once_with("b", DATAGRAM)
    runtime.transport.send_datagram.assert_called_once_with("a", ("b",), encode(DATAGRAM))
    assert not runner.core.step.called


def test_held_frame_turns_the_tick_into_a_step(runner):
    runner.receive_peer("b", b"\xc0")
    runner._run_ticks()
    assert runner.core.step.called and not runner.core.run_ticks.called


def test_commit_in_flight_stops_the_ticks_and_holds_a_bounded_number_of_datagrams(runner, runtime):
    runner._start_commit(AgentOutput())
    runner._run_ticks()
    for _ in range(100 * MAX_HELD_DATAGRAM_COUNT):
        runner.receive_peer("b", encode(DATAGRAM))
    assert not (runner.inbox or runtime.transport.send_datagram.called)
    assert runner.core.receive_datagram.call_count == 100 * MAX_HELD_DATAGRAM_COUNT


@pytest.mark.parametrize("suffix", [b"", b"\xc1", b"\x01\x01\xff\x90", b"\x01\x01\x01" + b"\x91" * 10_000])
def test_malformed_datagram_is_counted_and_later_ones_are_delivered(runner, runtime, suffix):
    runner.receive_peer("b", DATAGRAM_PREFIX + suffix)
    runner.receive_peer("b", encode(DATAGRAM))
    runner._run_ticks()
    assert (runtime.metrics["malformed_message_count"], runtime.metrics["core_error_count"]) == (1, 0)
    runner.core.receive_datagram.assert_called_once_with("b", DATAGRAM)
