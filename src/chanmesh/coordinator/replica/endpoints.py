"""A replica's listeners, and the choice of a service for each connection.

Hosts, enrolling operators and users of the embedded relay share one port. Other replicas have their own, so
that their handshakes never wait behind those of thousands of hosts.
"""

import socket
from collections import Counter
from collections.abc import Callable
from dataclasses import replace

from chanmesh import limits
from chanmesh.control_protocol.wire import resolve_advertised_address
from chanmesh.coordinator.leadership.term import Leadership
from chanmesh.coordinator.replica.hosts import HostServer
from chanmesh.coordinator.replica.replica_links import LeaderAddress, serve_follower
from chanmesh.coordinator.replica.router import Router
from chanmesh.net import pki
from chanmesh.net.connection import (
    Connection,
    ConnectionOptions,
    Listener,
    format_address,
    parse_address,
    translate_bind_errors,
)
from chanmesh.net.relay import frames as relay_frames
from chanmesh.net.relay.server import RelayServer
from chanmesh.net.sockets import WILDCARD_HOSTS
from chanmesh.net.tls import TlsContext

DEFAULT_PORT = 7410
DEFAULT_REPLICA_PORT = 7412

_ANONYMOUS_OPTIONS = ConnectionOptions(max_frame_bytes=limits.MAX_ANONYMOUS_FRAME_BYTES)
_MAX_REPLICA_CONNECTION_COUNT = 512


class Endpoints:
    def __init__(
        self,
        authority: pki.Authority,
        router: Router,
        counters: Counter[str],
        get_leadership: Callable[[], Leadership | None],
    ) -> None:
        self.tls_context = TlsContext(authority.certificate_pem, is_client_certificate_optional=True)
        """The context of all this replica's connections. An enrolling operator has no certificate yet."""
        self.hosts = HostServer(authority, router, counters)
        self.relay = RelayServer(router.revocations.is_revoked, counters)
        self.listener = Listener(
            self.tls_context,
            self._accept_connection,
            _ANONYMOUS_OPTIONS,
            limits.MAX_CONTROL_CONNECTION_COUNT,
            on_version_mismatch=self._report_version_mismatch,
        )
        self._replica_listener = Listener(
            self.tls_context,
            self._accept_replica,
            replace(_ANONYMOUS_OPTIONS, is_handshake_urgent=True),
            _MAX_REPLICA_CONNECTION_COUNT,
            on_version_mismatch=self._report_version_mismatch,
        )
        self._get_leadership = get_leadership
        self._followers: set[Connection] = set()
        router.on_revocation = self.relay.disconnect_revoked_hosts

    async def listen(
        self, listen_address: str, advertised_address: str | None, replica_port: int | None
    ) -> LeaderAddress:
        """Return the address at which other replicas reach this one while it leads.

        With `replica_port` None, that port is `DEFAULT_REPLICA_PORT` beside `DEFAULT_PORT`, and otherwise a
        free one. There is none if the advertised port is a forwarded one, since no other port would be.
        """
        if advertised_address:
            resolve_advertised_address(advertised_address)
        with translate_bind_errors(listen_address):
            await self.listener.listen(listen_address)
        host, port = parse_address(self.listener.address)
        own_host = socket.gethostname() if host in WILDCARD_HOSTS else host
        address = advertised_address or format_address(own_host, port)
        if replica_port is None:
            if parse_address(address)[1] != port:
                return LeaderAddress(address)
            replica_port = DEFAULT_REPLICA_PORT if port == DEFAULT_PORT else 0
        with translate_bind_errors(format_address(host, replica_port)):
            await self._replica_listener.listen(format_address(host, replica_port))
        return LeaderAddress(address, parse_address(self._replica_listener.address)[1])

    def disconnect_followers(self) -> None:
        for connection in list(self._followers):
            connection.close("stepped down")

    def close(self) -> None:
        self.hosts.close()
        self._replica_listener.close()
        self.listener.close()

    def _report_version_mismatch(self, connection: Connection) -> None:
        if not connection.peer_certificate:
            return
        if pki.parse_identity(connection.peer_certificate).role is not pki.Role.COORDINATOR:
            self.hosts.report_version_mismatch(connection)
        elif (leadership := self._get_leadership()) is not None:
            leadership.report_refused_replica(connection.peer_host, connection.peer_build)

    def _accept_connection(self, connection: Connection) -> None:
        if connection.peer_service == relay_frames.SERVICE:
            self.relay.accept_connection(connection)
        elif not connection.peer_certificate:
            self.hosts.accept_anonymous(connection)
        elif (identity := pki.parse_identity(connection.peer_certificate)).role is pki.Role.OPERATOR:
            self.hosts.accept_host(connection, identity)
        else:
            self._accept_replica(connection)

    def _accept_replica(self, connection: Connection) -> None:
        certificate, leadership = connection.peer_certificate, self._get_leadership()
        if not certificate or pki.parse_identity(certificate).role is not pki.Role.COORDINATOR:
            connection.close("the peer is not a replica")
        elif leadership is None:
            connection.close("this replica does not lead")
        else:
            self._followers.add(connection)
            serve_follower(connection, leadership, lambda: self._followers.discard(connection))
