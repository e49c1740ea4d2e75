"""A host's connections to relays, and its choice of a relay for each peer.

Both hosts of a pair rank the relays by one hash, so they meet without negotiation, also when a relay fails.
If they reach different relays, each keeps its requests open and adds the next relay until two requests meet.
"""

import asyncio
import contextlib
import hashlib
import itertools
import random
from collections.abc import Callable, Container, Sequence
from typing import NamedTuple

from chanmesh.backoff import Backoff
from chanmesh.net import pki
from chanmesh.net.connection import Connection, connect, describe_error
from chanmesh.net.relay import frames
from chanmesh.net.relay.circuit import Circuit

_RECONNECT_BACKOFF = Backoff(2.0, 20.0)
_NEXT_RELAY_BACKOFF = Backoff(1.5, 6.0)
"""How long the requests at some relays stay unanswered before one more relay is asked."""
_JOIN_TIMEOUT_S = 60.0


class Relay(NamedTuple):
    address: str
    host_id: bytes = b""
    """The relay's host id, which is empty for the relay inside a coordinator replica."""


def rank_relays(relays: Sequence[Relay], host_id: bytes, peer_id: bytes) -> list[Relay]:
    """Put dedicated relays first. Only the lower id is hashed, so that its host needs only one relay."""
    lower_id = min(host_id, peer_id)
    return sorted(
        relays,
        key=lambda relay: (not relay.host_id, hashlib.blake2s(lower_id + relay.address.encode()).digest()),
    )


class _RelayLink:
    """The connection to one relay, which all circuits through that relay share."""

    def __init__(
        self,
        relay: Relay,
        identity: pki.HostIdentity,
        is_revoked: Callable[[pki.Identity], bool],
        generator: random.Random,
    ) -> None:
        self.connection: Connection | None = None
        self.error = ""
        self.circuits: dict[int, Circuit] = {}
        self._relay = relay
        self._identity = identity
        self._is_revoked = is_revoked
        self._generator = generator
        self._loop = asyncio.get_running_loop()
        self._connect_task: asyncio.Task[None] | None = None
        self._circuit_ids = itertools.count()
        self._failure_count = 0
        self._retry_at = 0.0

    @property
    def is_backing_off(self) -> bool:
        return self._loop.time() < self._retry_at

    def ensure_connection(self) -> asyncio.Task[None]:
        """Return a task that ends when `connection` is set or the attempt has failed."""
        if self._connect_task is None or (self._connect_task.done() and self.connection is None):
            self._connect_task = self._loop.create_task(self._connect())
        return self._connect_task

    def request_circuit(self, peer_id: bytes, on_change: Callable[[], None]) -> Circuit:
        assert self.connection is not None
        circuit_id = next(self._circuit_ids)

        def handle_change() -> None:
            if self.circuits[circuit_id].close_reason is None:
                self._failure_count = 0
            else:
                del self.circuits[circuit_id]
            on_change()

        self.circuits[circuit_id] = Circuit(self._relay.address, self.connection, circuit_id, handle_change)
        frames.send_frame(self.connection, frames.JOIN, circuit_id, peer_id)
        return self.circuits[circuit_id]

    def close(self) -> None:
        if self._connect_task is not None:
            self._connect_task.cancel()
        if self.connection is not None:
            self.connection.close()

    def close_if_revoked(self) -> None:
        if self.connection is not None and self._has_revoked_certificate(self.connection.peer_certificate):
            self.connection.close("the relay's certificate was revoked")

    async def _connect(self) -> None:
        address, host_id = self._relay
        server_name = None if host_id else pki.COORDINATOR_SERVER_NAME
        try:
            self.connection = await connect(
                address,
                self._identity.context,
                frames.CONNECTION_OPTIONS,
                server_name,
                self._check_certificate,
            )
        except Exception as error:
            self._record_failure(describe_error(error))
        else:
            self.error = ""
            self.connection.on_tick = self._update_flow_control
            self.connection.start(self._handle_frame, self._handle_close)

    def _check_certificate(self, certificate: bytes) -> None:
        if self._relay.host_id and pki.parse_identity(certificate).public_key != self._relay.host_id:
            raise pki.CertificateError("the relay has another key than the directory's")
        if self._has_revoked_certificate(certificate):
            raise pki.CertificateError("the relay's certificate was revoked")

    def _has_revoked_certificate(self, certificate: bytes) -> bool:
        """Return whether a dedicated relay's `certificate` is revoked. A replica's relay is no member."""
        return bool(self._relay.host_id) and self._is_revoked(pki.parse_identity(certificate))

    def _handle_frame(self, frame: bytes) -> None:
        frame_type, circuit_id, payload = frames.decode_frame(frame)
        if (circuit := self.circuits.get(circuit_id)) is not None:
            circuit.handle_frame(frame_type, payload)

    def _update_flow_control(self) -> None:
        for circuit in list(self.circuits.values()):
            circuit.update_flow_control()

    def _handle_close(self) -> None:
        assert self.connection is not None
        self._record_failure(str(self.connection.close_reason))
        self.connection = None
        for circuit in list(self.circuits.values()):
            circuit.handle_close(f"the connection to the relay ended: {self.error}")

    def _record_failure(self, error: str) -> None:
        self.error = error
        self._failure_count += 1
        delay_s = _RECONNECT_BACKOFF.get_delay_s(self._failure_count, self._generator)
        self._retry_at = self._loop.time() + delay_s


class RelayClient:
    def __init__(
        self,
        identity: pki.HostIdentity,
        list_relays: Callable[[], Sequence[Relay]],
        is_revoked: Callable[[pki.Identity], bool] = lambda _: False,
    ) -> None:
        self._identity = identity
        self._list_relays = list_relays
        self._is_revoked = is_revoked
        self._links: dict[Relay, _RelayLink] = {}
        self._generator = random.Random()

    @property
    def connection_count(self) -> int:
        return sum(link.connection is not None for link in self._links.values())

    async def open_circuit(self, peer_id: bytes) -> Circuit:
        """Return once the host `peer_id` has joined a circuit. Raises TimeoutError if it does not."""
        has_changed = asyncio.Event()
        requests: dict[_RelayLink, Circuit | None] = {}
        """The value is None while the link connects."""
        loop, next_relay_at, opened = asyncio.get_running_loop(), 0.0, None
        try:
            async with asyncio.timeout(_JOIN_TIMEOUT_S):
                while True:
                    has_changed.clear()
                    for link, circuit in list(requests.items()):
                        if circuit is not None and circuit.is_open:
                            return (opened := circuit)
                        if circuit is None and link.connection is not None:
                            requests[link] = link.request_circuit(peer_id, has_changed.set)
                        elif link.is_backing_off:
                            del requests[link]
                            next_relay_at = 0.0
                    if loop.time() >= next_relay_at:
                        if (next_link := self._choose_link(peer_id, requests)) is not None:
                            requests[next_link] = None
                            next_link.ensure_connection().add_done_callback(lambda _: has_changed.set())
                        delay_s = _NEXT_RELAY_BACKOFF.get_delay_s(max(len(requests), 1), self._generator)
                        next_relay_at = loop.time() + delay_s
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout_at(next_relay_at):
                            await has_changed.wait()
        finally:
            for circuit in requests.values():
                if circuit is not None and circuit is not opened:
                    circuit.close()

    def describe_failure(self) -> str:
        """Return why `open_circuit` has not returned."""
        if self.connection_count:
            return "the peer has not connected to a relay that this agent reaches"
        errors = [f"{relay.address}: {link.error}" for relay, link in self._links.items() if link.error]
        return f"no relay is reachable ({errors[0]})" if errors else "no relay is connected"

    def close_idle_links(self) -> None:
        for relay, link in list(self._links.items()):
            if link.connection is not None and not link.circuits:
                self._links.pop(relay).close()

    def close_revoked_links(self) -> None:
        for link in list(self._links.values()):
            link.close_if_revoked()

    def close_links(self) -> None:
        while self._links:
            self._links.popitem()[1].close()

    def _choose_link(self, peer_id: bytes, excluded: Container[_RelayLink]) -> _RelayLink | None:
        for relay in rank_relays(self._list_relays(), self._identity.host_id, peer_id):
            if relay not in self._links:
                self._links[relay] = _RelayLink(relay, self._identity, self._is_revoked, self._generator)
            link = self._links[relay]
            if link not in excluded and not link.is_backing_off:
                return link
        return None
