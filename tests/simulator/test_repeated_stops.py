"""The checker of stops accepts the repetition of an unconfirmed stop only while its cycle exists."""

from msgspec.structs import replace

from chanmesh.testing.air.log import Order
from chanmesh.testing.air.progress import StopChecker
from chanmesh.testing.air.relations import Timeline
from chanmesh.testing.air.safety import MAX_ORDER_DELAY_S
from tests.support.radios import create_radio_pair


def test_repeated_stop_needs_a_cycle():
    cooperative = create_radio_pair((2, 1))
    cooperative.move_cell("a", 2)
    cooperative.run_for(30)
    cooperative.move_cell("a", 5)
    assert cooperative.list_air_violations() == []
    log = cooperative.fleet.log
    stop = next(each for each in log.events if isinstance(each, Order) and None in each.channels.values())
    events, last = log.events[: log.events.index(stop) + 1], log.epochs[-1]

    def check_repetition(order):
        log.events[:] = [*events, order]
        return list(StopChecker(log, Timeline(log.epochs)).check_log())

    assert check_repetition(stop) == []
    (violation,) = check_repetition(replace(stop, time=last.time + 1, epoch=last.number))
    assert violation.startswith("off without a cycle")
    (violation,) = check_repetition(replace(stop, time=last.time + MAX_ORDER_DELAY_S + 1))
    assert violation.startswith("off without a cycle")
