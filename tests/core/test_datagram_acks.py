"""A datagram acknowledges the frames of a wave, and ticks check the timers, so neither needs a step."""

import dataclasses
from math import inf

from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.core.agent.attempt.state import TIMER_SLACK_S
from chanmesh.core.agent.attempt.stream import ReliableStream
from chanmesh.wire.peer import Datagram, Frame
from tests.support.clique_lanes import start_lanes
from tests.support.regions import LANES

SLOW_WAVES = dataclasses.replace(LANES, regions=dataclasses.replace(LANES.regions, min_wave_s=2.5))


def get_state(cooperative, operator):
    (state,) = cooperative.agents[operator].agent.attempts.open.values()
    return state


def count_bare_acks(cooperative):
    return sum(frame.base == frame.sequence for frame in cooperative.list_messages(Frame))


def send_unacknowledged_frame(cooperative):
    """Return the state of op1, and its session with op0, which answers nothing from now on."""
    cooperative.hold_messages("op0", "op1")
    cooperative.run_for(0.2)
    state = get_state(cooperative, "op1")
    state._exchange.resend_ends(["op0"])
    state.wake_at = 0.0
    cooperative.agents["op1"].request_step()
    session = state._exchange.sessions["op0"]
    assert cooperative.run_until(lambda: session.unacknowledged and not session.queued, 1)
    return state, session


def test_waves_that_outlast_the_ack_delay_need_no_bare_acknowledgement():
    cooperative = start_lanes(SLOW_WAVES)
    cooperative.run_for(5)
    cooperative.network.sent.clear()
    cooperative.run_for(10)
    ack_count = sum(datagram.ack > 0 for datagram in cooperative.list_messages(Datagram))
    assert ack_count > 20 and count_bare_acks(cooperative) < ack_count / 10
    assert not cooperative.sum_counters()["retransmit_count"]


def test_ack_of_a_datagram_counts_only_between_the_present_incarnations():
    cooperative = start_lanes(SLOW_WAVES)
    state, session = send_unacknowledged_frame(cooperative)
    driver, sequence = cooperative.agents["op1"], session.unacknowledged[-1][0]
    own_incarnation = driver.agent.attempts.incarnation

    def is_acknowledged(incarnation, peer_incarnation, ack):
        session.datagram_version = (0, 0)
        driver.deliver("op0", encode(Datagram(state.id.number, incarnation, 1, (), peer_incarnation, ack)))
        state._exchange.apply_datagram_acks(driver.read_clock())
        return not session.unacknowledged

    assert not is_acknowledged(session.peer_incarnation, own_incarnation + 1, sequence)
    assert not is_acknowledged(session.peer_incarnation + 1, own_incarnation, sequence)
    assert not is_acknowledged(session.peer_incarnation, own_incarnation, sequence + 1)
    assert is_acknowledged(session.peer_incarnation, own_incarnation, sequence)


def test_retransmission_gets_a_frame_if_the_datagram_with_the_ack_was_lost():
    stream, frame = ReliableStream(), Frame(None, 1, 1, 0, 1, 0, (), None, None, [])
    assert stream.accept(frame, 1, 0.0) and stream.take_ack() == 1
    assert not stream.owes_ack and stream.take_frame(0.0) is None
    assert stream.accept(replace(frame, sequence=2), 1, 2.0)
    assert stream.take_frame(2.0) == (0, 0, {})


def test_step_checks_the_timers_if_the_ticks_stop():
    cooperative = start_lanes(SLOW_WAVES)
    state, session = send_unacknowledged_frame(cooperative)
    cooperative.hold_messages(None, "op1")
    cooperative.run_for(0.2)
    state.begin_audit()
    assert state.wake_at <= state._timer_at + TIMER_SLACK_S
    assert cooperative.run_until(lambda: session.retransmit_count, 30)


def test_ticking_attempt_checks_its_timers_in_a_tick_and_wakes_only_after_the_slack():
    cooperative = start_lanes(SLOW_WAVES)
    state, _ = send_unacknowledged_frame(cooperative)
    now = cooperative.agents["op1"].read_clock()
    state._timer_at, state._advance_search = now + 0.01, lambda _: inf
    state.step(now)
    assert state.wake_at == now + 0.01 + TIMER_SLACK_S
    state.run_tick(now + 0.01)
    assert state._timer_at > now + 0.01


def test_ack_of_a_datagram_wakes_the_attempt_only_for_queued_entries():
    cooperative = start_lanes(SLOW_WAVES)
    state, session = send_unacknowledged_frame(cooperative)
    now, ack = (
        cooperative.agents["op1"].read_clock(),
        (session.peer_incarnation, session.unacknowledged[-1][0]),
    )
    state._exchange.outgoing.clear()
    for queued, expected_wake_at in [({}, inf), ({"key": "entry"}, now)]:
        session.queued, state.wake_at, state._exchange.datagram_acks = queued, inf, {"op0": ack}
        state._apply_datagram_acks(now)
        assert state.wake_at == expected_wake_at


def test_paced_peer_gets_its_ack_in_a_frame():
    exchange = get_state(start_lanes(SLOW_WAVES), "op1")._exchange
    session = exchange.sessions["op0"]
    exchange.outgoing.clear()
    for session.is_paced in (False, True):
        session.received += 1
        exchange._ack_receivers.add("op0")
        ((_, datagram),) = exchange.build_datagrams([(["op0"], ())])
        assert (datagram.ack, session.owes_ack) == (
            (0, True) if session.is_paced else (session.received, False)
        )
