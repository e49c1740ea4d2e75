"""The connection from a following replica to the leader, at both ends."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace
from itertools import cycle
from typing import NamedTuple, Self

import msgspec

from chanmesh.control_protocol import wire
from chanmesh.control_protocol.outbox import UpdateOutbox
from chanmesh.coordinator import uplink
from chanmesh.coordinator.leadership.links import ReplicaLink
from chanmesh.coordinator.leadership.term import Leadership
from chanmesh.coordinator.replica.router import Router
from chanmesh.errors import ChanmeshError
from chanmesh.net import pki
from chanmesh.net.connection import Connection, ConnectionOptions, connect, format_address, parse_address
from chanmesh.net.silence import TICK_S, SilenceDetector
from chanmesh.net.tls import TlsContext

logger = logging.getLogger(__name__)

_UPLINK_OPTIONS = ConnectionOptions(
    max_frame_bytes=512 << 20,
    max_buffer_bytes=512 << 20,
    heartbeat_interval_s=1,
    handshake_timeout_s=60,
    is_handshake_urgent=True,
)
"""On the agents' port the handshake can queue behind those of all hosts, and a retry goes to the queue's end.

A long timeout delays no failover, because the election of another leader cancels the attempt.
"""
_REPLICA_PORT_OPTIONS = replace(_UPLINK_OPTIONS, connect_timeout_s=0.5)
_RECONNECT_INTERVAL_S = 0.05
_MIN_SILENCE_S = 0.8
_SILENCE_PER_MEMBER_S = 20e-6
"""A full garbage collection at the leader grows with the members, and so does the cost of a failover."""
NEW_LEADER_GRACE_S = 3.0
"""All members reconnect to a new leader. If that load could depose it, it would depose the next one too."""


class LeaderAddress(NamedTuple):
    """The value of the registry's lease."""

    address: str
    replica_port: int = 0
    """The leader's listener for replicas, on the host of `address`. 0 if it has none."""

    def encode(self) -> str:
        return f"{self.address} {self.replica_port}" if self.replica_port else self.address

    @classmethod
    def decode(cls, value: str) -> Self:
        address, _, port = value.partition(" ")
        return cls(address, int(port)) if port.isdecimal() else cls(value)


class _RemoteDownlink:
    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._outbox = UpdateOutbox(
            connection, lambda items: uplink.Publication(messages=items), wire.MAX_ITEMS_PER_FRAME
        )

    def publish(self, publication: uplink.Publication) -> None:
        wire.send_frame(self._connection, msgspec.structs.replace(publication, messages=[]))
        self._outbox.push_messages(publication.messages)
        self._connection.flush()


class _RemoteUplink:
    """Sends the events of one event loop iteration as one frame."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._events: list[uplink.Event] = []

    def send_event(self, event: uplink.Event) -> None:
        if not self._events:
            asyncio.get_running_loop().call_soon(self._flush)
        self._events.append(event)

    def _flush(self) -> None:
        events, self._events = self._events, []
        wire.send_frame(self._connection, events)
        self._connection.flush()


def serve_follower(connection: Connection, leadership: Leadership, on_close: Callable[[], None]) -> None:
    link = ReplicaLink(_RemoteDownlink(connection))

    def submit_events(data: bytes) -> None:
        for event in uplink.event_decoder.decode(data):
            leadership.submit(link, event)

    def handle_close() -> None:
        link.is_closed = True
        on_close()
        leadership.submit(link, None)

    connection.set_options(_UPLINK_OPTIONS)
    connection.start(submit_events, handle_close)


async def follow_leader(
    leader: LeaderAddress,
    own_address: str,
    contexts: Sequence[TlsContext],
    router: Router,
    log_warning: Callable[[str, Exception], None],
    on_leader_exit: Callable[[], Awaitable[None]],
    on_leader_silent: Callable[[], None],
    on_tls_error: Callable[[], Awaitable[None]],
) -> None:
    """Keep `router` connected to `leader` until cancelled.

    The attempts use `contexts` in turn, because during a rotation the leader may trust only one authority.
    `on_leader_exit` is called if the leader has answered and its port then refuses connections.
    `on_leader_silent` is called repeatedly while it answers no ping.
    `on_tls_error` is called if its certificate is not trusted.
    """

    def publish_frame(data: bytes) -> None:
        router.publish(uplink.publication_decoder.decode(data))

    has_answered = False
    for context in cycle(contexts):
        try:
            connection = await _connect_to_leader(leader, context, log_warning)
        except (OSError, ChanmeshError) as error:
            log_warning("the leader is unreachable", error)
            if has_answered and isinstance(error, ConnectionRefusedError):
                has_answered = False
                await on_leader_exit()
            elif "certificate verify failed" in str(error):
                await on_tls_error()
        else:
            is_closed = asyncio.Event()
            try:
                router.open_uplink(own_address, _RemoteUplink(connection).send_event)
                connection.start(publish_frame, is_closed.set)
                await _watch_leader(connection, is_closed, router, on_leader_silent)
            finally:
                if router.has_leader.is_set():
                    has_answered = True
                    logger.info("left the leader", extra={"leader": leader.address})
                connection.close()
                router.close_uplink()
        await asyncio.sleep(_RECONNECT_INTERVAL_S)


async def _watch_leader(
    connection: Connection, is_closed: asyncio.Event, router: Router, on_silent: Callable[[], None]
) -> None:
    """Return once `connection` is closed."""
    detector, interval_s = SilenceDetector(connection, _MIN_SILENCE_S, on_silent), NEW_LEADER_GRACE_S
    while True:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(interval_s):
                await is_closed.wait()
            return
        detector.timeout_s = max(_MIN_SILENCE_S, _SILENCE_PER_MEMBER_S * len(router.directory))
        detector.expect_input()
        interval_s = TICK_S


async def _connect_to_leader(
    leader: LeaderAddress, context: TlsContext, log_warning: Callable[[str, Exception], None]
) -> Connection:
    """Use the agents' port if a firewall closes the port for replicas."""
    port_error = None
    if leader.replica_port:
        address = format_address(parse_address(leader.address)[0], leader.replica_port)
        try:
            return await connect(address, context, _REPLICA_PORT_OPTIONS, pki.COORDINATOR_SERVER_NAME)
        except OSError as error:
            port_error = error
    connection = await connect(leader.address, context, _UPLINK_OPTIONS, pki.COORDINATOR_SERVER_NAME)
    if port_error is not None:
        log_warning(f"the leader's port {leader.replica_port} for replicas is unreachable", port_error)
    return connection
