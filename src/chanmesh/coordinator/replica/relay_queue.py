"""Flow control for the agents' messages from a replica to the leader.

An agent repeats its state until it is answered, so an overloaded leader would receive ever more messages.
They wait at the replica instead, where an operator's newest message with each key replaces the earlier one.
"""

from collections import OrderedDict
from collections.abc import Callable, Hashable

from chanmesh.coordinator.uplink import Relay
from chanmesh.wire.control import AgentMessage, ChangeState, Rechecked, Sync, get_message_key

MAX_UNACKNOWLEDGED_COUNT = 8
MAX_RELAY_MESSAGE_COUNT = 256


def is_bulk_message(message: AgentMessage) -> bool:
    """Return whether all members may send such a message at once, as in a batch or in a nightly run."""
    if not isinstance(message, Sync):
        return isinstance(message, Rechecked) or message.attempt.is_large
    if message.attempts:
        return all(attempt.is_large for attempt in message.attempts)
    is_idle_opening = message.link_report is not None and message.state is ChangeState.COMMITTED
    return not message.state_epoch or is_idle_opening


class RelayQueue:
    """Lasts as long as one link to one leader."""

    def __init__(self, send_relay: Callable[[Relay], None], is_bulk: bool = False) -> None:
        self._send_relay, self._is_bulk = send_relay, is_bulk
        self._unacknowledged_count = 0
        self._waiting: OrderedDict[tuple[str, Hashable], tuple[str, AgentMessage]] = OrderedDict()

    def push_messages(self, messages: list[tuple[str, AgentMessage]]) -> int:
        """Return how many earlier messages were replaced. A replacement keeps their position in the queue."""
        waiting = self._waiting
        expected_count = len(waiting) + len(messages)
        for item in messages:
            waiting[item[0], get_message_key(item[1])] = item
        replaced_count = expected_count - len(waiting)
        self._send_waiting()
        return replaced_count

    def acknowledge_relays(self, relay_count: int) -> None:
        self._unacknowledged_count -= relay_count
        self._send_waiting()

    def _send_waiting(self) -> None:
        waiting = self._waiting
        while waiting and self._unacknowledged_count < MAX_UNACKNOWLEDGED_COUNT:
            self._unacknowledged_count += 1
            message_count = min(len(waiting), MAX_RELAY_MESSAGE_COUNT)
            messages = [waiting.popitem(last=False)[1] for _ in range(message_count)]
            self._send_relay(Relay(messages, self._is_bulk))
