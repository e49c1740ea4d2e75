"""A frame may name any kind of attempt with any initiators."""

import contextlib

import pytest
from msgspec import ValidationError, msgpack, structs

from chanmesh.wire.peer import AttemptKind, Frame
from tests.support.cooperative import create_star


@pytest.mark.parametrize("kind", AttemptKind)
@pytest.mark.parametrize("initiators", [[], ["h"], ["a", "b"], ["a", "a"], ["stranger"]], ids=str)
def test_frame_with_impossible_initiators_does_not_stop_its_receiver(kind, initiators):
    cooperative = create_star()
    frame = msgpack.decode(msgpack.encode(cooperative.list_messages(Frame)[0]))
    attempt = [frame[1][0], 1000, kind, initiators]
    priority_update = [0, [0, 0]]
    payload = msgpack.encode([frame[0], attempt, 1, 0, 0, 1, 0, [1, 1], None, None, [priority_update]])
    with contextlib.suppress(ValidationError):  # A driver drops what it cannot decode.
        msgpack.decode(payload, type=Frame)
        cooperative.agents["h"].deliver("a", payload)
    cooperative.run_for(5)
    cooperative.set_channels("b", [2])
    assert cooperative.wait_for_commit("b", 60)


@pytest.mark.parametrize("priority", [(1,), (1, 2, 3), (1, 2, 3, 4), (-1, -1), (2**63, 2**63)])
def test_first_frame_with_a_malformed_priority_does_not_crash_its_receiver(priority):
    cooperative = create_star()
    frames = cooperative.hold_messages("a", "h", Frame)
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.1)
    frames.discard()
    frame = structs.replace(msgpack.decode(frames.deliveries[0][1][-1], type=Frame), priority=priority)
    cooperative.agents["h"].deliver("a", msgpack.encode(frame))
    assert cooperative.wait_for_commit("a", 30)
    cooperative.check_promises()
