"""The leader's end of its link to a replica, and the queue of the events that the replicas send."""

from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from math import inf

from chanmesh.control_protocol.policy import Policy
from chanmesh.coordinator import uplink
from chanmesh.versions import Build

STEP_MESSAGE_COUNT = 1_000
STEP_BULK_MESSAGE_COUNT = 200
"""A step takes no further event of a priority once it has this many messages. That bounds its duration."""
MIN_BACKLOG_COUNT = 200


@dataclass(eq=False, slots=True)
class ReplicaLink:
    downlink: uplink.Downlink
    is_local: bool = False
    """The replica runs in the leader's process."""
    address: str = ""
    attachments: dict[str, int] = field(default_factory=dict)
    """Operator to attachment id."""
    publication: uplink.Publication = field(default_factory=uplink.Publication)
    policy: Policy | None = None
    """The last one that was published to the replica."""
    build: Build = field(default_factory=Build)
    has_directory: bool = False
    is_closed: bool = False
    registry_latency_s: float = inf
    """Only a standby reports it."""


LinkEvent = tuple[ReplicaLink, uplink.Event | None]
"""None means that the link has closed."""


def _count_messages(event: uplink.Event | None) -> int:
    return len(event.messages) if type(event) is uplink.Relay else 1


class EventQueue:
    """Every step gets a share of the bulk messages, so that they delay a change by one share at most."""

    def __init__(self) -> None:
        self._urgent: deque[LinkEvent] = deque()
        self._bulk: deque[LinkEvent] = deque()
        self._message_count = 0

    def __bool__(self) -> bool:
        return bool(self._urgent or self._bulk)

    @property
    def has_backlog(self) -> bool:
        """Whether enough messages wait to be worth a step while the previous one commits."""
        return self._message_count >= MIN_BACKLOG_COUNT

    def add_event(self, link: ReplicaLink, event: uplink.Event | None) -> None:
        self._message_count += _count_messages(event)
        (self._bulk if type(event) is uplink.Relay and event.is_bulk else self._urgent).append((link, event))

    def take_share(self) -> Iterator[LinkEvent]:
        """The bulk messages go first, because they have usually arrived earlier."""
        for queue, max_count in ((self._bulk, STEP_BULK_MESSAGE_COUNT), (self._urgent, STEP_MESSAGE_COUNT)):
            end_count = self._message_count - max_count
            while queue and self._message_count > end_count:
                self._message_count -= _count_messages(queue[0][1])
                yield queue.popleft()
