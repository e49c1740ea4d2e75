"""Flow control for the messages between agents and the leader on one connection.

A message can hold a whole log or document, and each retry repeats it. While the connection's buffer is
above `MAX_BUFFERED_BYTES`, messages wait here, where a newer one replaces the one that it supersedes.
"""

import asyncio
import logging
from abc import ABC, abstractmethod
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable, Iterable, Iterator
from itertools import chain
from typing import Any, Generic, TypeVar

from msgspec import Raw
from msgspec.structs import replace

from chanmesh.control_protocol import wire
from chanmesh.net.connection import Connection
from chanmesh.wire.control import AgentMessage, Update, get_message_key

logger = logging.getLogger(__name__)

Message = TypeVar("Message")

MAX_BUFFERED_BYTES = 1 << 20
_POLL_INTERVAL_S = 0.01


class Outbox(ABC, Generic[Message]):
    """`build_frame` takes a list of at most `max_item_count` encoded (operator, message) pairs."""

    def __init__(
        self, connection: Connection, build_frame: Callable[[list[Any]], object], max_item_count: int
    ) -> None:
        self._connection = connection
        self._build_frame = build_frame
        self._max_item_count = max_item_count
        self._waiting: OrderedDict[tuple[str, Hashable], tuple[str, Message]] = OrderedDict()
        self._fragments: deque[wire.Fragment] | None = None
        self._timer: asyncio.TimerHandle | None = None

    def push_messages(self, messages: Iterable[tuple[str, Message]]) -> None:
        unsent = iter(messages)
        items = chain(self._pop_waiting(), unsent)
        while not self._connection.is_closed:
            if self._connection.buffered_bytes >= MAX_BUFFERED_BYTES:
                for operator, message in unsent:
                    self._enqueue_message(operator, message)
                if self._timer is None and (self._waiting or self._fragments):
                    self._timer = asyncio.get_running_loop().call_later(_POLL_INTERVAL_S, self._send_waiting)
                return
            if self._fragments:
                wire.send_frame(self._connection, self._fragments.popleft())
            elif not self._send_batch(items):
                return

    def discard_waiting(self) -> None:
        self._waiting.clear()

    @abstractmethod
    def _enqueue_message(self, operator: str, message: Message) -> None: ...

    def _encode_item(self, item: tuple[str, Message]) -> bytes:
        return wire.encode_frame(item)

    def _pop_waiting(self) -> Iterator[tuple[str, Message]]:
        while self._waiting:
            yield self._waiting.popitem(last=False)[1]

    def _send_waiting(self) -> None:
        self._timer = None
        self.push_messages(())

    def _send_batch(self, items: Iterator[tuple[str, Message]]) -> bool:
        """Return False if `items` is exhausted."""
        batch, batch_bytes = [], 0
        for item in items:
            batch.append(Raw(self._encode_item(item)))
            batch_bytes += len(batch[-1])
            if batch_bytes >= MAX_BUFFERED_BYTES or len(batch) == self._max_item_count:
                break
        if not batch:
            return False
        data = wire.encode_frame(self._build_frame(batch))
        if len(data) <= self._connection.max_frame_bytes:
            wire.send_encoded_frame(self._connection, data)
            return True
        try:
            self._fragments = deque(wire.split_frame(data))
        except ValueError as error:
            # Closing the connection would end the sessions of the co-hosted operators too.
            logger.error("cannot send a control message", extra={"operator": item[0], "error": str(error)})
            wire.send_frame(self._connection, self._build_frame(batch[:-1]))
        return True


class AgentMessageOutbox(Outbox[AgentMessage]):
    def __init__(self, connection: Connection) -> None:
        super().__init__(connection, wire.Send, wire.MAX_ITEMS_PER_FRAME)

    def _enqueue_message(self, operator: str, message: AgentMessage) -> None:
        self._waiting[operator, get_message_key(message)] = operator, message


class UpdateOutbox(Outbox[Update]):
    """Holds two updates for each operator: the newest with the lowest `previous_epoch`, and the newest.

    If there is a gap between them, the agent sends a `Sync`.
    """

    def _enqueue_message(self, operator: str, message: Update) -> None:
        first = self._waiting.get((operator, "first"))
        if first is not None and first[1].previous_epoch < message.previous_epoch:
            self._waiting[operator, "last"] = operator, message
        else:
            self._waiting[operator, "first"] = operator, message
            self._waiting.pop((operator, "last"), None)


class DeliveryOutbox(UpdateOutbox):
    """Sends a log to a host once, although each `Sync` during its download is answered with all of it.

    The agent checks `previous_epoch` as usual. If it refused the first update, its applied epoch is not that
    update's `previous_epoch`, so the answer to its next `Sync` is complete.
    """

    def __init__(self, connection: Connection, max_item_count: int) -> None:
        super().__init__(connection, wire.Deliver, max_item_count)
        self._sent_ranges: dict[str, tuple[Hashable, int, int]] = {}
        """For each operator: (session, first `previous_epoch`, last `epoch`) of consecutive updates."""

    def reset_ranges(self, operators: Iterable[str]) -> None:
        """Call it for new sessions, because the host discards the updates of an operator without one."""
        for operator in operators:
            self._sent_ranges.pop(operator, None)

    def _encode_item(self, item: tuple[str, Update]) -> bytes:
        operator, update = item
        sent = self._sent_ranges.pop(operator, None)
        if update.is_diverged or not (sent or update.entries):
            return wire.encode_frame(item)
        session, start = (update.cluster_id, update.boot_id, update.session_id), update.previous_epoch
        if sent is not None and sent[0] == session and start in sent[1:] and sent[2] <= update.epoch:
            _, start, end = sent
            entries = tuple(entry for entry in update.entries if entry.epoch > end)
            item = operator, replace(update, previous_epoch=end, entries=entries)
        self._sent_ranges[operator] = session, start, update.epoch
        return wire.encode_frame(item)
