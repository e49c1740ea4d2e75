"""Length-prefixed frames over mutual TLS 1.3, with heartbeats and bounded buffers.

Each side's first frame is its preface, which names its protocol version. Frames that are sent during one
event loop iteration leave in one write. TLS runs over memory buffers on a plain transport, which
lets handshakes run in time slices and costs less CPU time per small frame (journal/decisions/transport.md).
"""

import asyncio
import contextlib
import logging
import os
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from ipaddress import ip_address
from typing import cast

from chanmesh.errors import ChanmeshError, InputError, PeerProtocolError
from chanmesh.net.framing import HEADER, PING, PONG, PROGRESS, FrameDecoder
from chanmesh.net.monitor import ConnectionMonitor
from chanmesh.net.preface import VersionMismatchError, decode_preface, encode_preface
from chanmesh.net.sockets import get_peer_host, open_transport, start_server
from chanmesh.net.tls import TlsContext
from chanmesh.versions import Build, get_build

logger = logging.getLogger(__name__)

CertificateCheck = Callable[[bytes], object]
"""Gets the peer's DER certificate after TLS has verified it. Raises ChanmeshError to fail the handshake."""

_MAX_UNREAD_FRAMES = 65536
_MAX_UNANSWERED_BYTES = 1024
"""More input without any output gets a `PONG`, because the sender's ping may be queued behind its frames."""
_MAX_DATAGRAM_BACKLOG_BYTES = 256 << 10
"""A datagram would wait behind this many bytes that the socket has refused, and be outdated on arrival."""
_UNCONNECTED = asyncio.Transport()


def parse_address(address: str) -> tuple[str, int]:
    """Split "host:port" or "[IPv6]:port"."""
    host, _, port = address.rpartition(":")
    host = host.removeprefix("[").removesuffix("]")
    if not host or not (port.isascii() and port.isdigit()) or len(port) > 5 or int(port) > 65535:
        raise InputError(f"address {address!r} is not HOST:PORT with a port from 0 to 65535")
    return host, int(port)


def is_loopback_host(host: str) -> bool:
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def describe_error(error: Exception) -> str:
    """Return the cause of a failed connection, without Python's error number."""
    if isinstance(error, OSError) and error.errno is not None and error.errno > 0:
        return os.strerror(error.errno).lower()
    return str(error) or "timeout"


@contextlib.contextmanager
def translate_bind_errors(address: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ChanmeshError(f"cannot listen on {address}: {error.strerror}") from error


@dataclass(frozen=True, slots=True)
class ConnectionOptions:
    """Durations count monitor ticks of one second, so a stalled local event loop causes no timeout."""

    max_frame_bytes: int = 16 << 20
    max_buffer_bytes: int = 32 << 20
    """`send` drops frames while this many bytes wait for the socket."""
    heartbeat_interval_s: int = 2
    """Silence after which an idle connection is pinged. One with unanswered frames is pinged after 2 s."""
    heartbeat_timeout_s: int = 4
    handshake_timeout_s: int = 30
    connect_timeout_s: float = 10
    """The TCP timeout. The kernel doubles its interval between attempts, so a longer one delays recovery."""
    is_handshake_urgent: bool = False
    """The handshake does not queue behind others."""
    is_deferrable: bool = False
    """When many connections have input, this one's waits for a time slice, behind control and clients."""
    service: str = ""
    """Requested in the preface, from a server that offers several on one port."""


class Connection(asyncio.Protocol):
    """An authenticated connection. Read with `receive` for an opening exchange, then call `start`."""

    def __init__(
        self,
        context: TlsContext,
        options: ConnectionOptions,
        on_established: Callable[["Connection"], None],
        on_close: Callable[["Connection"], None],
        is_server: bool,
        server_hostname: str | None = None,
        check_certificate: CertificateCheck | None = None,
    ) -> None:
        self.peer_host = self.peer_service = ""
        self.peer_build = Build()
        self.is_established = False
        self.read_count = 0
        """The number of reads that have delivered bytes."""
        self.close_reason: str | None = None
        self.on_drain: Callable[[], None] | None = None
        """Called when the buffer has room again after `send` dropped a frame."""
        self.on_tick: Callable[[], None] | None = None
        """Called once a second. A timer of its own would wake an idle process once more."""
        self.on_transfer: Callable[[], None] | None = None
        """Called about once a second while a frame is partly delivered, in either direction."""
        self._loop = asyncio.get_running_loop()
        self._transport = _UNCONNECTED
        self._options = options
        self._on_established = on_established
        self._close_callbacks = [on_close]
        self._on_frame: Callable[[bytes], None] | None = None
        self._tls = context.create_session(is_server, server_hostname)
        self._is_server = is_server
        self._check_certificate = check_certificate
        self._is_handshaking = True
        self._has_started_handshake = not is_server
        self._decoder = FrameDecoder(options.max_frame_bytes)
        self._unread: deque[bytes] | None = deque()
        self._waiter: asyncio.Future[None] | None = None
        self._unsent: list[bytes] = []
        self._unsent_bytes = 0
        self._is_congested = self._has_dropped = self._has_sent = self._is_input_queued = False
        self._silent_ticks = self._ping_ticks = self._queued_ticks = self._unanswered_bytes = 0
        self._is_transfer_reported = False

    @property
    def _monitor(self) -> ConnectionMonitor:
        return ConnectionMonitor.get_instance(self._loop)

    @property
    def is_closed(self) -> bool:
        return self.close_reason is not None

    @property
    def has_version_mismatch(self) -> bool:
        return self.peer_build.protocol_version not in (0, get_build().protocol_version)

    @property
    def max_frame_bytes(self) -> int:
        return self._options.max_frame_bytes

    @property
    def backlog_bytes(self) -> int:
        """What the socket has refused so far."""
        return 0 if self.is_closed else self._transport.get_write_buffer_size()

    @property
    def buffered_bytes(self) -> int:
        """What `send` has accepted and the socket has not."""
        return 0 if self.is_closed else self._unsent_bytes + self.backlog_bytes

    @property
    def peer_certificate(self) -> bytes:
        """DER. Empty if the context makes client certificates optional and the client sent none."""
        return self._tls.peer_certificate

    def start(self, on_frame: Callable[[bytes], None], on_close: Callable[[], None]) -> None:
        """Deliver all further frames to `on_frame`. If it raises, the connection closes.

        `on_close` runs once, from the event loop and never inside `send` or `close`.
        """
        unread, self._unread = self._unread, None
        self._on_frame = on_frame
        if self._close_callbacks:
            self._close_callbacks.append(lambda _: on_close())
        else:
            self._loop.call_soon(on_close)
        try:
            for frame in unread or ():
                on_frame(frame)
        except Exception as error:
            self._handle_error(error)

    async def receive(self) -> bytes:
        """Return the next frame, before `start`. Raises ConnectionError once the connection is closed."""
        while not self._unread:
            if self.is_closed:
                raise ConnectionError(self.close_reason)
            self._waiter = self._loop.create_future()
            await self._waiter
        return self._unread.popleft()

    def send(self, frame: bytes) -> bool:
        """Queue `frame`. Return False if it was dropped: the buffer is full or the connection is closed."""
        if len(frame) > self._options.max_frame_bytes:
            raise ValueError(f"frame of {len(frame)} bytes exceeds {self._options.max_frame_bytes} bytes")
        if self._unsent_bytes > self._options.max_buffer_bytes:
            self.flush()
        if self._is_congested or self.close_reason is not None:
            self._has_dropped = True
            return False
        self._has_sent = True
        self._queue_write(len(frame), frame)
        return True

    def send_datagram(self, frame: bytes) -> bool:
        """Queue `frame` unless the socket has a backlog. Return False if it was dropped."""
        if not self._unsent or self._unsent_bytes > _MAX_DATAGRAM_BACKLOG_BYTES:
            self.flush()
            if self.is_closed or self._transport.get_write_buffer_size() > _MAX_DATAGRAM_BACKLOG_BYTES:
                return False
        self._has_sent = True
        self._queue_write(len(frame), frame)
        return True

    def flush(self) -> None:
        """Write the queued frames now instead of at the end of this event loop iteration."""
        if self._unsent:
            data = b"".join(self._unsent)
            self._unsent, self._unsent_bytes = [], 0
            self._write_plaintext(data)

    def close(self, reason: str = "closed locally") -> None:
        """Hand queued frames to the socket and close it. What the socket cannot take at once is lost."""
        if self._transport is _UNCONNECTED:
            self.close_reason = reason
        elif self.close_reason is None:
            self.flush()
            self.close_reason = reason
            if self._transport.get_write_buffer_size():
                self._transport.abort()
            else:
                self._transport.close()

    def set_options(self, options: ConnectionOptions) -> None:
        """Change the limits and timeouts, for example after the peer has authenticated."""
        self._options = options
        self._decoder.max_frame_bytes = options.max_frame_bytes
        if self.close_reason is None:
            self._transport.set_write_buffer_limits(high=options.max_buffer_bytes)

    def send_ping(self) -> None:
        """Start the heartbeat timeout of an established connection, unless it is running."""
        if not self._ping_ticks:
            self._ping_ticks = 1
            self._queue_write(PING)

    def request_pong(self) -> None:
        """Like `send_ping`, without a timeout."""
        self._queue_write(PING)

    def check_liveness(self) -> None:
        """Advance the heartbeat by one tick."""
        if self.is_established:
            self._answer_pending_input()
        self._silent_ticks += 1
        options = self._options
        if not self.is_established:
            self._ping_ticks += 1
            has_answer = self._is_input_queued and self._has_started_handshake
            if self._ping_ticks > options.handshake_timeout_s and not has_answer:
                self.close(f"no handshake within {options.handshake_timeout_s} s")
        elif time.time() > self._tls.peer_expires_at:
            self.close("the peer's certificate has expired")
        elif self._ping_ticks:
            self._ping_ticks += 1
            if self._ping_ticks > options.heartbeat_timeout_s:
                self.close(f"no heartbeat reply within {options.heartbeat_timeout_s} s")
        elif self._silent_ticks >= (2 if self._has_sent else options.heartbeat_interval_s):
            self.send_ping()
        self.flush()  # Under overload, a heartbeat could wait in the monitor's queue until its timeout.
        if self.on_tick is not None and self.close_reason is None:
            self.on_tick()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(high=self._options.max_buffer_bytes)
        self.peer_host = get_peer_host(transport)
        if self.is_closed:
            transport.close()
            return
        self._monitor.connections.add(self)
        if not self._is_server:
            self.process_input()

    def data_received(self, data: bytes) -> None:
        self._tls.feed_ciphertext(data)
        self._unanswered_bytes += len(data)
        self.read_count += 1
        if self._is_input_queued:
            self._transport.pause_reading()
        elif self._is_handshaking:
            self._is_input_queued = True
            self._monitor.queue_handshake(
                self, self._has_started_handshake or self._options.is_handshake_urgent
            )
        elif self._options.is_deferrable and self._monitor.defer_read(self):
            self._is_input_queued = True
        else:
            self.process_input()

    def resume_input(self) -> None:
        self._is_input_queued, self._queued_ticks = False, 0
        if self.close_reason is None and not self._transport.is_closing():
            self._transport.resume_reading()
            self.process_input()

    def process_input(self) -> None:
        try:
            if self._is_handshaking and not self._continue_handshake():
                return
            frames = self._decoder.feed(self._tls.read())
            on_frame = self._on_frame
            if on_frame is None:
                self._queue_frames(frames)
            else:
                for frame in frames:
                    if self.close_reason is None:
                        on_frame(frame)
            if self.is_established:
                self._silent_ticks = self._ping_ticks = 0
                self._has_sent = False
            if self._decoder.has_progress_report:
                self._decoder.has_progress_report = False
                self._report_transfer()
            if self._decoder.is_pinged and not self._is_congested:
                self._decoder.is_pinged = False
                self._queue_write(PONG)
                if self.on_tick is not None:
                    self._monitor.align_tick()
        except Exception as error:
            self._handle_error(error)

    def eof_received(self) -> None:
        """A client that has given up waiting costs no key exchange."""
        if self._is_input_queued and self._has_started_handshake:
            self.resume_input()

    def pause_writing(self) -> None:
        self._is_congested = True

    def resume_writing(self) -> None:
        has_dropped, self._has_dropped, self._is_congested = self._has_dropped, False, False
        if has_dropped and self.on_drain is not None:
            self.on_drain()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close_reason = self.close_reason or str(exc or "closed by the peer")
        self._monitor.connections.discard(self)
        self._wake_receiver()
        callbacks, self._close_callbacks = self._close_callbacks, []
        self._on_frame = self.on_drain = self.on_tick = self.on_transfer = None
        for callback in callbacks:
            callback(self)

    def _answer_pending_input(self) -> None:
        """Keep both ends from timing out while input arrives slowly or waits for the CPU."""
        self._is_transfer_reported = False
        is_receiving = self._decoder.has_partial_frame and not self._silent_ticks
        if self._is_input_queued:
            self._silent_ticks = self._ping_ticks = 0
            self._queued_ticks += 1
        if is_receiving:
            self._report_transfer()
        is_answer_due = (
            is_receiving or self._queued_ticks > 1 or self._unanswered_bytes > _MAX_UNANSWERED_BYTES
        )
        if is_answer_due and not self._is_congested:
            self._queue_write(PROGRESS if is_receiving else PONG)

    def _report_transfer(self) -> None:
        if self.on_transfer is not None and not self._is_transfer_reported:
            self._is_transfer_reported = True
            self.on_transfer()

    def _continue_handshake(self) -> bool:
        self._has_started_handshake = True
        if not self._tls.continue_handshake():
            self._write_ciphertext()
            return False
        if self._check_certificate is not None:
            self._check_certificate(self.peer_certificate)
        self._is_handshaking = False
        self._ping_ticks = 0  # The key exchange is paid for, so the preface gets a timeout of its own.
        preface = encode_preface(self._options.service)
        self._queue_write(len(preface), preface)
        return True

    def _queue_frames(self, frames: list[bytes]) -> None:
        assert self._unread is not None
        self._unread += frames
        if len(self._unread) > _MAX_UNREAD_FRAMES:
            raise PeerProtocolError(f"more than {_MAX_UNREAD_FRAMES} frames before the opening exchange")
        if self._unread and not self.is_established:
            self.peer_build, self.peer_service = decode_preface(self._unread.popleft())
            if self.peer_build.protocol_version != get_build().protocol_version:
                raise VersionMismatchError(self.peer_build)
            self.is_established = True
            self._on_established(self)
        self._wake_receiver()

    def _wake_receiver(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)

    def _queue_write(self, header: int, frame: bytes = b"") -> None:
        if not self._unsent:
            self._monitor.queue_flush(self)
        self._unsent += (HEADER.pack(header), frame)
        self._unsent_bytes += len(frame) + 4

    def _write_plaintext(self, data: bytes) -> None:
        if self.close_reason is None:
            self._tls.write(data)
            self._write_ciphertext()

    def _write_ciphertext(self) -> None:
        if (data := self._tls.take_ciphertext()) and not self._transport.is_closing():
            self._unanswered_bytes = 0
            self._transport.write(data)

    def _handle_error(self, error: Exception) -> None:
        if isinstance(error, PeerProtocolError):
            logger.warning("closing connection", extra={"peer": self.peer_host, "error": str(error)})
        elif isinstance(error, ChanmeshError | VersionMismatchError) and not self.is_established:
            logger.debug("refusing connection", extra={"peer": self.peer_host, "error": str(error)})
        elif isinstance(error, OSError):
            # OpenSSL forbids further writes after a fatal error, but has queued an alert for the peer.
            self._unsent = []
            self._write_ciphertext()
        else:
            logger.error("frame handler failed", exc_info=error, extra={"peer": self.peer_host})
        self.close(str(error))


async def connect(
    address: str,
    context: TlsContext,
    options: ConnectionOptions = ConnectionOptions(),
    server_hostname: str | None = None,
    check_certificate: CertificateCheck | None = None,
    on_connected: Callable[[], None] | None = None,
) -> Connection:
    """Return once the server has accepted our certificate and version. Raises OSError otherwise.

    `on_connected` is called when TCP has connected, before the handshake ends.
    """

    async def attach_socket(connection: Connection) -> None:
        async with asyncio.timeout(min(options.handshake_timeout_s, options.connect_timeout_s)):
            await open_transport(*parse_address(address), connection)
        if on_connected is not None:
            on_connected()

    return await run_handshake(attach_socket, context, options, False, server_hostname, check_certificate)


async def run_handshake(
    attach_transport: Callable[[Connection], Awaitable[None]],
    context: TlsContext,
    options: ConnectionOptions,
    is_server: bool,
    server_hostname: str | None = None,
    check_certificate: CertificateCheck | None = None,
) -> Connection:
    """Return an established connection over the transport that `attach_transport` gives it."""
    settled = asyncio.Event()

    def settle(_: Connection) -> None:
        settled.set()

    connection = Connection(context, options, settle, settle, is_server, server_hostname, check_certificate)
    try:
        await attach_transport(connection)
    except BaseException:
        # A cancelled `create_connection` can close the transport after `connection_made` without notice.
        connection.connection_lost(None)
        raise
    try:
        await settled.wait()
    except asyncio.CancelledError:
        connection.close()
        raise
    if connection.has_version_mismatch:
        raise VersionMismatchError(connection.peer_build)
    if not connection.is_established:
        raise ConnectionError(f"the handshake failed: {connection.close_reason}")
    return connection


class _RefusedProtocol(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport.close()


class Listener:
    """Accepts connections and passes each to `on_connection` after its handshake.

    Assign `context` to use a renewed certificate for later connections.
    """

    def __init__(
        self,
        context: TlsContext,
        on_connection: Callable[[Connection], None],
        options: ConnectionOptions = ConnectionOptions(),
        max_connections: int = 16384,
        check_certificate: CertificateCheck | None = None,
        on_version_mismatch: Callable[[Connection], None] | None = None,
    ) -> None:
        self.context = context
        self.address = ""
        self.connections: set[Connection] = set()
        self.refused_count = 0
        """Connections above `max_connections`, and failed handshakes."""
        self._on_connection = on_connection
        self._options = options
        self._max_connections = max_connections
        self._check_certificate = check_certificate
        self._on_version_mismatch = on_version_mismatch
        self._server: asyncio.Server | None = None

    async def listen(self, address: str) -> None:
        """Bind `address`. With port 0, `self.address` holds the port that was chosen."""
        host, port = parse_address(address)
        self._server = await start_server(self._create_protocol, host, port)
        self.address = format_address(host, self._server.sockets[0].getsockname()[1])

    def close(self) -> None:
        if self._server is not None:
            self._server.close()
        for connection in list(self.connections):
            connection.close()

    def _create_protocol(self) -> asyncio.Protocol:
        if len(self.connections) >= self._max_connections:
            self.refused_count += 1
            return _RefusedProtocol()
        connection = Connection(
            self.context,
            self._options,
            self._on_connection,
            self._remove_connection,
            True,
            None,
            self._check_certificate,
        )
        self.connections.add(connection)
        return connection

    def _remove_connection(self, connection: Connection) -> None:
        self.connections.discard(connection)
        if not connection.is_established:
            self.refused_count += 1
            logger.debug(
                "handshake failed", extra={"peer": connection.peer_host, "error": connection.close_reason}
            )
        if connection.has_version_mismatch and self._on_version_mismatch is not None:
            self._on_version_mismatch(connection)
