import random
import statistics
from functools import partial

import pytest

from chanmesh.errors import InputError
from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.injection import DelayQueue
from tests.support.transport import run_async, wait_until


def draw_delays(conditions):
    generator = random.Random(1)
    return [conditions.draw_delay_ms(generator) for _ in range(100_000)]


def test_jitter_adds_to_half_the_round_trip():
    delays = draw_delays(NetworkConditions(rtt_ms=100, jitter_ms=20))
    assert 50 <= min(delays) < max(delays) <= 70
    assert statistics.mean(delays) == pytest.approx(60, abs=0.2)


def test_loss_costs_a_doubling_retransmission_timeout():
    delays = draw_delays(NetworkConditions(rtt_ms=100, loss_percent=10))
    assert sorted(set(delays))[:3] == [50, 350, 950]
    assert delays.count(350) / len(delays) == pytest.approx(0.09, abs=0.005)


@pytest.mark.parametrize("arguments", [{"rtt_ms": -1}, {"loss_percent": 100}, {"jitter_ms": float("nan")}])
def test_out_of_range_condition_is_named(arguments):
    with pytest.raises(InputError, match=next(iter(arguments))):
        NetworkConditions(**arguments)


@run_async
async def test_each_flow_keeps_its_order_and_overtakes_the_others():
    delivered = []
    conditions = NetworkConditions(rtt_ms=2, jitter_ms=20, loss_percent=1, reorder_percent=20)
    queue = DelayQueue(conditions, seed=3)
    items = [(flow, index) for index in range(5) for flow in range(40)]
    for item in items:
        queue.push(item[0], partial(delivered.append, item))
    assert not delivered
    await wait_until(lambda: len(delivered) == len(items))
    assert delivered != items
    for flow in range(40):
        assert [index for key, index in delivered if key == flow] == list(range(5))


@run_async
async def test_queue_is_bounded():
    queue = DelayQueue(NetworkConditions(rtt_ms=1000), max_items=2)
    assert [queue.push(0, list) for _ in range(3)] == [True, True, False]
    queue.close()
