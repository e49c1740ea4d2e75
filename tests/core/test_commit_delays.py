"""A delayed attempt costs the leader nothing until its delay ends."""

from math import inf

from chanmesh.core.leader.delays import DelayTable
from chanmesh.core.leader.open_attempt import OpenAttempt
from chanmesh.wire.peer import AttemptId, AttemptKind


def create_attempt(number, reserved_until=-inf):
    attempt_id = AttemptId(1, number, AttemptKind.CHANGE, ("a",))
    return OpenAttempt(attempt_id, 0.0, 0.0, 0.0, {}, reserved_until=reserved_until)


def test_waiter_is_due_when_the_reservation_ends_or_its_holder_closes():
    first_holder, second_holder = create_attempt(1, 2.0), create_attempt(2, 4.0)
    first, second, open_numbers = create_attempt(3), create_attempt(4), {1, 2, 3, 4}
    delays = DelayTable(open_numbers)
    delays.add_waiter(first, first_holder)
    delays.add_waiter(second, second_holder)
    assert (delays.take_due(1.0), delays.get_wake_time(1.0)) == ([], 2.0)
    assert delays.take_due(2.0) == [first]
    open_numbers.remove(2)
    assert delays.get_wake_time(2.5) == 2.5
    assert (delays.take_due(2.5), delays.get_wake_time(2.5)) == ([second], inf)


def test_timer_returns_only_an_open_attempt():
    delays, attempts = DelayTable({1}), [create_attempt(1), create_attempt(2)]
    for attempt in attempts:
        delays.add_timer(attempt, 3.0)
    assert (delays.take_due(1.0), delays.get_wake_time(1.0)) == ([], 3.0)
    assert delays.take_due(3.0) == attempts[:1]
