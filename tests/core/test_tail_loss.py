"""No gap reveals the loss of a stream's last frame, so an attempt that has seen a gap probes for it."""

from math import inf

import pytest

from chanmesh.core.agent.attempt.exchange import MAX_TAIL_PROBE_COUNT
from chanmesh.core.options import AgentOptions
from chanmesh.wire.peer import Frame
from tests.support.towns import TownCooperative


@pytest.mark.parametrize(
    ("has_gap", "is_busy", "expected_count"),
    [(True, False, MAX_TAIL_PROBE_COUNT), (False, False, 0), (True, True, 0)],
)
def test_unacknowledged_frame_is_probed_only_after_a_gap_and_without_overload(
    monkeypatch, has_gap, is_busy, expected_count
):
    cooperative = TownCooperative(monkeypatch, is_busy, a1=inf)
    cooperative.move_leaves("a1")
    cooperative.run_for(5)
    driver = cooperative.agents["h"]
    (state,) = driver.agent.attempts.open.values()
    exchange, now = state._exchange, driver.read_clock()
    exchange._context.options = AgentOptions(retransmit_timeout_s=3.0)
    session = exchange.sessions["a1"]
    if has_gap:
        numbers = (session.peer_incarnation, 0, session.received + 1, session.received + 2, 0)
        exchange.receive_frame("a1", Frame(state.id, *numbers, (), None, None, []), now)
    exchange.resend_ends(["a1"])
    assert exchange.take_frames(now, ())
    frame_count = 0
    for index in range(1, 55 if expected_count else 30):
        exchange.check_timers(now + index / 10)
        frame_count += len(exchange.take_frames(now + index / 10, ()))
    assert (frame_count, session.retransmit_count) == (expected_count, 0)
    exchange.check_timers(now + 10)
    assert session.retransmit_count == 1
