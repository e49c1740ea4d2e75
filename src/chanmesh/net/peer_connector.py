"""Establishes a connection to one peer by the first path that works.

1. This host dials the peer's address.
2. If that fails or gets no answer, it sends the peer a *connection request* through the coordinator.
   The peer then dials this host.
3. If that fails too, the peer's own connection request arrives, and both hosts go to a relay.

Earlier steps continue during later ones. A dead peer sends no request, so it costs the relays nothing.
"""

import asyncio
import logging
import random
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Protocol

from chanmesh.backoff import Backoff
from chanmesh.net import pki
from chanmesh.net.connection import Connection, connect, describe_error, run_handshake
from chanmesh.net.dialling import DialLimiter
from chanmesh.net.mesh_options import MeshOptions
from chanmesh.net.relay.client import RelayClient

logger = logging.getLogger(__name__)

_FIRST_REDIAL_DELAY_S = 0.1
_REQUEST_BACKOFF = Backoff(1.5, 6.0)
_REQUEST_LIFETIME_S = 10.0
"""How long a peer's connection request counts. The peer repeats it sooner."""
_MAX_DIRECT_RETRY_FACTOR = 32


class ConnectionPath(Enum):
    OUTBOUND = auto()
    INBOUND = auto()
    RELAYED = auto()


@dataclass(frozen=True, slots=True)
class ConnectorEnvironment:
    """What all connectors of a mesh share."""

    identity: pki.HostIdentity
    options: MeshOptions
    identify_peer: Callable[[bytes], pki.Identity]
    """Takes a DER certificate. Raises CertificateError unless it is a member's."""
    relay_client: RelayClient
    metrics: Counter[str] = field(default_factory=Counter)
    dial_limiter: DialLimiter = field(default_factory=DialLimiter)
    started_at: float = field(default_factory=time.monotonic)
    generator: random.Random = field(default_factory=random.Random)


class ConnectorOwner(Protocol):
    host_id: bytes
    address: str
    connection: Connection | None
    unstable_connection_count: int
    """How many connections in a row have closed soon after their handshake."""

    def is_connection_needed(self) -> bool: ...

    def has_queued_frames(self) -> bool: ...

    def add_connection(self, connection: Connection, path: ConnectionPath) -> None: ...

    def send_connection_request(self) -> None: ...

    def on_attempt_started(self) -> None: ...

    def on_attempt_failed(self) -> None: ...


class PeerConnector:
    def __init__(self, owner: ConnectorOwner, environment: ConnectorEnvironment) -> None:
        self.failure_count = 0
        self.is_dial_deferred = False
        """The dial has yet to start, and no message waits for it."""
        self.is_handshaking = False
        self.relay_address = ""
        """The relay of the latest connection. Empty if that was direct."""
        self._owner = owner
        self._environment = environment
        self._dial_task: asyncio.Task[None] | None = None
        self._relay_task: asyncio.Task[None] | None = None
        self._request_timer: asyncio.TimerHandle | None = None
        """The timer that repeats this host's connection request, if one is open."""
        self._requested_until = 0.0
        self._dial_error = ""
        self._relay_error = ""

    @property
    def is_requested(self) -> bool:
        """Whether the peer has recently said that it needs a connection and cannot dial this host."""
        return time.monotonic() < self._requested_until

    def start_dial(self, delay_s: float = 0.0) -> None:
        """Start after `delay_s`, unless a dial is in progress."""
        if self._dial_task is None:
            self.is_dial_deferred = not self._is_urgent()
            self._dial_task = asyncio.create_task(self._dial_until_connected(delay_s))

    def cancel_dial(self) -> None:
        if self._dial_task is not None:
            self._dial_task.cancel()
        self._dial_task = None
        self.is_dial_deferred = self.is_handshaking = False

    def cancel_fallback(self) -> None:
        if self._request_timer is not None:
            self._request_timer.cancel()
        if self._relay_task is not None:
            self._relay_task.cancel()
        self._request_timer = self._relay_task = None
        self._requested_until = 0.0

    def handle_connection_request(self) -> None:
        was_requested, self._requested_until = self.is_requested, time.monotonic() + _REQUEST_LIFETIME_S
        if self.is_dial_deferred:
            self.cancel_dial()
        self.start_dial()
        if self._request_timer is not None:
            if not was_requested:
                self._owner.send_connection_request()  # The peer may have missed the earlier ones.
            self._start_relay()

    def handle_relay_loss(self) -> None:
        """Return to a relay at once. The peer does the same, so this needs no leader."""
        self.cancel_dial()
        if self._owner.is_connection_needed():
            self._schedule_request(1)
            self._start_relay()

    def describe_failure(self) -> str:
        """Return what each path has met so far."""
        if self._request_timer is None and self.is_handshaking:
            return f"{self._owner.address} accepts the connection but has not completed the handshake"
        direct = f"cannot connect to {self._owner.address} ({self._dial_error or 'no answer'})"
        if self._relay_task is None:
            return f"{direct}, and the peer has not connected back"
        return f"{direct}, and {self._relay_error or self._environment.relay_client.describe_failure()}"

    def _is_urgent(self) -> bool:
        return self._owner.has_queued_frames() or self.is_requested

    def _check_certificate(self, certificate: bytes) -> None:
        if self._environment.identify_peer(certificate).public_key != self._owner.host_id:
            raise pki.CertificateError("the host has another key than the directory's")

    async def _dial_until_connected(self, delay_s: float) -> None:
        """While the peer is relayed, keep dialling at long intervals."""
        owner, environment = self._owner, self._environment
        options = environment.options
        if delay_s:
            await asyncio.sleep(delay_s)
        backoff = Backoff(_FIRST_REDIAL_DELAY_S, options.max_redial_delay_s)
        if owner.connection is not None:
            retry_delay_s = options.direct_retry_delay_s
            backoff = Backoff(retry_delay_s, _MAX_DIRECT_RETRY_FACTOR * retry_delay_s)
        failure_count = self.failure_count if owner.connection is None else 1
        while owner.is_connection_needed() or (owner.connection is not None and self.relay_address):
            if failure_count:
                await asyncio.sleep(backoff.get_delay_s(failure_count, environment.generator))
            try:
                connection = await self._dial()
            except Exception as error:  # Nothing would restart this task. `status` shows the error.
                self.is_handshaking, self._dial_error = False, describe_error(error)
                logger.debug("dial failed", extra={"peer": owner.address, "error": self._dial_error})
                environment.metrics["peer_dial_failure_count"] += 1
                failure_count += 1
                if owner.connection is None:
                    self.failure_count = failure_count
                    self._start_fallback()
                    owner.on_attempt_failed()
            else:
                self._dial_task, self.is_handshaking, self._dial_error = None, False, ""
                owner.add_connection(connection, ConnectionPath.OUTBOUND)
                return
        self._dial_task = None

    async def _dial(self) -> Connection:
        owner, environment = self._owner, self._environment
        options, loop = environment.options, asyncio.get_running_loop()

        def handle_silence() -> None:
            release_slot()
            self._start_fallback()

        slot = environment.dial_limiter.acquire_slot(self._is_urgent(), options.unreachable_timeout_s)
        async with slot as release_slot:
            self.is_dial_deferred = False
            owner.on_attempt_started()
            started_at = loop.time()
            if options.delay_handshake is not None:
                await options.delay_handshake(False)
            self.is_handshaking = True
            timer = loop.call_later(options.fallback_delay_s, handle_silence)

            def restart_timer() -> None:
                nonlocal timer
                timer.cancel()
                timer = loop.call_later(options.handshake_fallback_delay_s, self._start_fallback)

            try:
                connection = await connect(
                    owner.address,
                    environment.identity.context,
                    options.connection,
                    check_certificate=self._check_certificate,
                    on_connected=restart_timer,
                )
            finally:
                timer.cancel()
        environment.metrics["peer_dial_count"] += 1
        environment.metrics["peer_dial_microseconds"] += round((loop.time() - started_at) * 1e6)
        return connection

    def _start_fallback(self) -> None:
        if self._request_timer is None and self._owner.is_connection_needed():
            self._send_request(0)
            if self.is_requested:
                self._start_relay()

    def _send_request(self, sent_count: int) -> None:
        if self._owner.is_connection_needed():
            self._owner.send_connection_request()
            self._schedule_request(sent_count + 1)
        else:
            self.cancel_fallback()

    def _schedule_request(self, sent_count: int) -> None:
        delay_s = _REQUEST_BACKOFF.get_delay_s(sent_count, self._environment.generator)
        self._request_timer = asyncio.get_running_loop().call_later(delay_s, self._send_request, sent_count)

    def _start_relay(self) -> None:
        if self._relay_task is None:
            self._relay_task = asyncio.create_task(self._relay_until_connected())

    async def _relay_until_connected(self) -> None:
        environment = self._environment
        backoff = Backoff(_FIRST_REDIAL_DELAY_S, environment.options.max_redial_delay_s)
        failure_count = self._owner.unstable_connection_count
        self._owner.on_attempt_started()
        while True:
            await asyncio.sleep(backoff.get_delay_s(failure_count, environment.generator))
            self._relay_error = ""
            try:
                connection, relay_address = await self._connect_through_relay()
            except Exception as error:
                self._relay_error = f"the relayed connection failed ({describe_error(error)})"
                failure_count += 1
            else:
                break
        self._relay_task, self.relay_address = None, relay_address
        self.cancel_dial()
        self._owner.add_connection(connection, ConnectionPath.RELAYED)
        self.start_dial()

    async def _connect_through_relay(self) -> tuple[Connection, str]:
        identity, options = self._environment.identity, self._environment.options
        circuit = await self._environment.relay_client.open_circuit(self._owner.host_id)

        async def attach_circuit(connection: Connection) -> None:
            if options.delay_handshake is not None:
                await options.delay_handshake(True)
            circuit.attach_protocol(connection)

        try:
            connection = await run_handshake(
                attach_circuit,
                identity.context,
                options.connection,
                is_server=identity.host_id > self._owner.host_id,
                check_certificate=self._check_certificate,
            )
        except BaseException:
            circuit.close()
            raise
        return connection, circuit.relay_address
