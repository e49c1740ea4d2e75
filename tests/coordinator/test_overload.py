"""What keeps an overloaded leader in its term and its queue bounded."""

import asyncio
import threading

import pytest

from chanmesh.coordinator.registry.interface import RegistryError
from chanmesh.coordinator.registry.threaded import ThreadedRegistry
from chanmesh.coordinator.replica.relay_queue import (
    MAX_RELAY_MESSAGE_COUNT,
    MAX_UNACKNOWLEDGED_COUNT,
    RelayQueue,
)
from chanmesh.errors import InputError
from chanmesh.wire.control import Rechecked, Sync
from tests.support.transport import run_async


class MockRegistry:
    """It is its own lease."""

    def __init__(self):
        self.is_renewed, self.is_renewal_stopped, self.is_lost = (threading.Event() for _ in range(3))

    async def elect_leader(self, address):
        return self

    async def keep_alive(self):
        try:
            while not self.is_lost.is_set():
                self.is_renewed.set()
                await asyncio.sleep(0.001)
            raise RegistryError("the leader lease expired")
        finally:
            self.is_renewal_stopped.set()

    async def close(self):
        pass


async def start_renewal(mock, max_stall_s):
    registry = ThreadedRegistry(lambda: mock, max_stall_s)
    renewal = asyncio.create_task((await registry.elect_leader("a:1")).keep_alive())
    await asyncio.to_thread(mock.is_renewed.wait)
    return registry, renewal


@run_async
async def test_lease_is_renewed_while_the_event_loop_is_blocked():
    mock = MockRegistry()
    registry, renewal = await start_renewal(mock, max_stall_s=600)
    for _ in range(3):
        mock.is_renewed.clear()
        assert mock.is_renewed.wait(30)
    mock.is_lost.set()
    with pytest.raises(RegistryError, match="expired"):
        await renewal
    await registry.close()


@run_async
async def test_renewal_stops_if_the_event_loop_stays_blocked():
    mock = MockRegistry()
    registry, renewal = await start_renewal(mock, max_stall_s=0.2)
    assert mock.is_renewal_stopped.wait(30)
    with pytest.raises(RegistryError, match=r"did not run for 0\.2 s"):
        await renewal
    await registry.close()


def test_failed_construction_leaves_no_thread():
    def create_registry():
        raise InputError("bad URL")

    threads = set(threading.enumerate())
    with pytest.raises(InputError, match="bad URL"):
        ThreadedRegistry(create_registry)
    assert set(threading.enumerate()) <= threads


def test_messages_coalesce_only_while_the_window_is_full():
    relays = []
    queue = RelayQueue(relays.append)
    for attempt in range(MAX_UNACKNOWLEDGED_COUNT):
        assert queue.push_messages([("alder", Rechecked(attempt))]) == 0
    assert queue.push_messages([("alder", Rechecked(20)), ("birch", Rechecked(20))]) == 0
    assert queue.push_messages([("alder", Sync(1, 21)), ("alder", Rechecked(21))]) == 1
    assert [relay.messages for relay in relays] == [
        [("alder", Rechecked(attempt))] for attempt in range(MAX_UNACKNOWLEDGED_COUNT)
    ]
    relays.clear()
    queue.acknowledge_relays(1)
    assert [relay.messages for relay in relays] == [
        [("alder", Rechecked(21)), ("birch", Rechecked(20)), ("alder", Sync(1, 21))]
    ]


def test_backlog_drains_in_order_at_the_rate_of_acknowledgements():
    relays = []
    queue = RelayQueue(relays.append)
    messages = [(f"op{index}", Rechecked(1)) for index in range(20 * MAX_RELAY_MESSAGE_COUNT)]
    queue.push_messages(messages)
    for expected_count in range(MAX_UNACKNOWLEDGED_COUNT, 21):
        assert len(relays) == expected_count
        queue.acknowledge_relays(1)
    assert [item for relay in relays for item in relay.messages] == messages
