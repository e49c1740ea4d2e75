from chanmesh.core.agent.attempt.pacing import LoadMeter
from chanmesh.core.agent.attempt.stream import PACE_BURST_FRAMES, ReliableStream
from chanmesh.core.options import AgentOptions
from chanmesh.testing.simulator.recorder import decode_message
from chanmesh.wire.peer import AttemptId, AttemptKind, Frame
from tests.support.cooperative import Cooperative, create_document, create_pair


def receive_pace(stream, pace_ms, now):
    frame = Frame(AttemptId(1, 1, AttemptKind.CHANGE), 1, 1, 0, 0, 0, (), None, None, [], pace_ms=pace_ms)
    stream.accept(frame, 1, now)


def offer_value(stream, value, now):
    stream.enqueue("value", value)
    taken = stream.take_frame(now)
    return taken and taken[2]["value"]


def test_pace_shares_the_rate_among_active_peers_and_ends_with_the_load():
    meter = LoadMeter(max_frame_rate=4000)
    for index in range(20_000):
        meter.record_frame(f"n{index % 3000}", 10 + index / 50_000)
    assert meter.pace_ms == 750
    for index in range(3000):
        meter.record_frame(f"n{index}", 11 + index / 1000)
    assert meter.pace_ms == 0


def test_agent_that_lacks_cpu_time_paces_by_the_delay_of_its_inbox():
    meter = LoadMeter(max_frame_rate=4000)
    for now, delay_s, expected_pace_ms in ((10, 3.5, 3000), (12, 60, 10_000), (14, 0.5, 0)):
        meter.inbox_delay_s = delay_s
        meter.record_frame("a", now)
        assert meter.pace_ms == expected_pace_ms


def test_delay_of_the_own_inbox_only_postpones_retransmissions_and_peer_timeouts():
    cooperative = create_pair()
    agents = [cooperative.agents[name].agent for name in "ab"]
    cooperative.hold_messages("a", "b")
    cooperative.hold_messages("b", "a")
    for agent in agents:
        agent.load.inbox_delay_s = 40
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(38)
    for agent in agents:
        assert agent.is_in_attempt
        assert not agent.counters.get("retransmit_count") and not agent.counters.get("peer_timeout_count")
        agent.step(cooperative.agents[agent.operator].read_clock() + 40)
        assert agent.counters["retransmit_count"] == agent.counters["peer_timeout_count"] == 1


def test_paced_stream_sends_a_burst_and_then_only_the_newest_value():
    stream = ReliableStream()
    receive_pace(stream, 500, now=10)
    sent = [offer_value(stream, value, now=10) for value in range(1, 7)]
    assert [value for value in sent if value] == list(range(1, PACE_BURST_FRAMES + 2))
    assert stream.paced_until == 10.5
    assert stream.take_frame(10.5)[2] == {"value": 6}
    assert offer_value(stream, 7, now=10.6) is None
    receive_pace(stream, 0, now=10.7)
    assert stream.take_frame(10.7)[2] == {"value": 7}


def test_windows_of_all_peers_hold_about_a_second_of_frames():
    meter = LoadMeter(max_frame_rate=4000)
    assert [meter.compute_window(count) for count in (0, 250, 1000, 10_000)] == [16, 16, 4, 2]


def test_sender_stops_at_the_granted_window_and_the_receiver_acknowledges_it_at_once():
    sender, receiver = ReliableStream(), ReliableStream(granted_window=2)
    attempt = AttemptId(1, 1, AttemptKind.CHANGE)
    sender.accept(Frame(attempt, 1, 1, 0, 0, 0, (), None, None, [], window=2), 1, 10)
    assert [offer_value(sender, value, now=10) for value in (1, 2, 3, 4)] == [1, 2, None, None]
    for sequence in (1, 2):
        assert not receiver.is_frame_due
        receiver.accept(Frame(attempt, 1, 1, sequence - 1, sequence, 0, (), None, None, []), 1, 10)
    assert receiver.is_frame_due
    sender.accept(Frame(attempt, 1, 1, 0, 0, receiver.received, (), None, None, [], window=2), 1, 10)
    assert sender.take_frame(10)[2] == {"value": 4}


def test_stream_to_an_overdue_peer_only_coalesces_until_it_acknowledges():
    sender, receiver, attempt = ReliableStream(), ReliableStream(), AttemptId(1, 1, AttemptKind.CHANGE)
    assert offer_value(sender, 1, now=10) == 1
    sender.retransmit_count += 1
    sender.is_resending = True
    base, sequence, _ = sender.take_frame(12)
    assert [offer_value(sender, value, now=13) for value in (2, 3)] == [None, None]
    receiver.accept(Frame(attempt, 1, 1, base, sequence, 0, (), None, None, []), 1, 14)
    assert receiver.is_frame_due
    sender.accept(Frame(attempt, 1, 1, 0, 0, receiver.received, (), None, None, []), 1, 14)
    assert sender.take_frame(14)[2] == {"value": 3}


def test_lost_frame_is_retransmitted_once_for_each_reported_gap_without_a_timeout():
    sender, receiver, attempt = ReliableStream(), ReliableStream(), AttemptId(1, 1, AttemptKind.CHANGE)

    def deliver_frame(base, sequence, _):
        """Return the retransmission that the receiver's answer causes, if any."""
        receiver.accept(Frame(attempt, 1, 1, base, sequence, 0, (), None, None, []), 1, 10)
        assert receiver.take_frame(10)
        answer = Frame(attempt, 1, 1, 0, 0, receiver.received, (), None, None, [], 0, receiver.gap_end)
        sender.accept(answer, 1, 10)
        return sender.take_frame(10)

    def send_item(key):
        sender.enqueue(key, 0)
        return sender.take_frame(10)

    _, second, third = map(send_item, "abc")
    assert deliver_frame(*second) == (0, 4, dict.fromkeys("abc", 0))
    assert deliver_frame(*third) is None
    retransmission = deliver_frame(*send_item("d"))
    assert retransmission == (0, 6, dict.fromkeys("abcd", 0))
    assert deliver_frame(*retransmission) is None
    assert not sender.unacknowledged


def test_peer_hears_of_the_pacing_before_an_acknowledgement_is_due():
    cooperative = Cooperative(
        create_document("a", [1], differs_from="b"),
        create_document("b", [2, 3], "a"),
        agent_options=AgentOptions(max_frame_rate=2),
    )
    cooperative.network.sent.clear()
    cooperative.set_channels("a", [cooperative.agents["b"].agent.in_force.assignment["x"]])
    cooperative.run_for(0.5)
    replies = [decode_message(*entry) for entry in cooperative.network.sent if entry[:2] == ("b", "a")]
    assert replies and all(frame.pace_ms == 500 for frame in replies)
