"""Serves the connections of hosts and of enrolling operators: authentication, limits and certificates."""

import asyncio
import logging
import secrets
import time
from collections import Counter, OrderedDict
from collections.abc import Coroutine
from dataclasses import replace
from itertools import islice
from types import NoneType

import msgspec

from chanmesh import limits
from chanmesh.control_protocol import wire
from chanmesh.coordinator import admin
from chanmesh.coordinator.replica.router import CALL_TIMEOUT_S, Host, Router
from chanmesh.errors import ChanmeshError, InputError, PeerProtocolError, UndecidedError
from chanmesh.net import pki
from chanmesh.net.connection import Connection, ConnectionOptions
from chanmesh.net.lineage import is_issued_by_ancestor
from chanmesh.net.rate_limit import RateLimit

logger = logging.getLogger(__name__)

HOST_OPTIONS = ConnectionOptions(heartbeat_interval_s=1, heartbeat_timeout_s=2)
"""A silent host is disconnected after about 3 s, or later if it has reported a busy event loop."""

_HOSTS_PER_HEARTBEAT_SECOND = 500
"""Each further group of this many hosts gets an idle interval that is 1 s longer.

A ping costs three packets, so one a second for each of 7,000 hosts saturates a core. A host that has been
sent a frame is still pinged after 2 s.
"""
_MAX_HEARTBEAT_INTERVAL_S = 15

_CERTIFICATE_COST = 100
"""What verifying or issuing a certificate counts against a host's message rate."""
_WATCH_COST = 0.02
_CLAIMS_PER_TURN = 8
_MAX_VERIFICATION_SLICE_S = 0.02


class HostServer:
    def __init__(self, authority: pki.Authority, router: Router, counters: Counter[str]) -> None:
        self.authority = authority
        self.router = router
        self.counters = counters
        self.registrations: asyncio.Queue[HostSession] = asyncio.Queue()
        """The sessions with unverified claims."""
        self._enrolment_limit = RateLimit(limits.MAX_ENROLMENT_RATE)
        self._connections: dict[bytes, list[Connection]] = {}
        """The connections by their certificate's public key, which is empty for anonymous ones."""
        self._tasks: set[asyncio.Task[None]] = set()

    async def verify_registrations(self) -> None:
        """Verify claims for half as long as the event loop's other work took, such as a leader's step."""
        deadline = 0.0
        while True:
            session = await self.registrations.get()
            try:
                session.verify_next_claims()
            except Exception as error:
                logger.exception("cannot verify the claims", extra={"host": session.host.identity.name})
                session.host.connection.close(str(error))
            if (now := time.monotonic()) >= deadline:
                await asyncio.sleep(0)
                deadline = time.monotonic() + min((time.monotonic() - now) / 2, _MAX_VERIFICATION_SLICE_S)

    def accept_host(self, connection: Connection, identity: pki.Identity) -> None:
        session = HostSession(self, Host(connection, identity))
        self._add_connection(identity.public_key, connection, limits.MAX_CONNECTIONS_PER_CERTIFICATE)

        def handle_close() -> None:
            self._remove_connection(identity.public_key, connection)
            if session.host.sessions and "heartbeat" in str(connection.close_reason):
                self.counters["heartbeat_timeouts"] += 1
                logger.warning("host timed out", extra={"host": identity.name})
            self.router.remove_host(session.host)

        connection.start(session.handle_frame, handle_close)

    def report_version_mismatch(self, connection: Connection) -> None:
        """Tell the leader which member failed the handshake for its protocol version."""
        identity = pki.parse_identity(connection.peer_certificate)
        if identity.role is pki.Role.OPERATOR and not self.router.revocations.is_revoked(identity):
            self.router.report_refused_build(identity.name, connection.peer_build)

    def accept_anonymous(self, connection: Connection) -> None:
        """Answer one request of a client without a certificate."""
        self._add_connection(b"", connection, limits.MAX_ANONYMOUS_CONNECTION_COUNT)
        self.answer_request(connection, self._serve_anonymous(connection))

    def answer_request(self, connection: Connection, request: Coroutine[object, None, bytes]) -> None:
        """Send the outcome of `request` as an `Answer`, and close the connection."""

        async def send_answer() -> None:
            try:
                async with asyncio.timeout(CALL_TIMEOUT_S + 5):
                    wire.send_frame(connection, wire.Answer(await request))
            except ChanmeshError as error:
                wire.send_frame(connection, wire.Answer(b"", str(error), isinstance(error, UndecidedError)))
            except OSError:
                pass
            finally:
                connection.close()

        task = asyncio.create_task(send_answer())
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def _serve_anonymous(self, connection: Connection) -> bytes:
        try:
            frame = decode_host_frame(await connection.receive())
        finally:
            self._remove_connection(b"", connection)
        # Further frames would be buffered while the leader is called.
        connection.start(lambda _: connection.close("more than one request"), lambda: None)
        if isinstance(frame, wire.FetchAuthority):
            return self.authority.certificate_pem
        if not isinstance(frame, wire.Enrol | wire.FetchRefusals):
            raise PeerProtocolError("this request needs a member's certificate")
        if not self._enrolment_limit.try_acquire(time.monotonic()):
            raise UndecidedError(f"the limit is {limits.MAX_ENROLMENT_RATE} enrolments a second")
        if isinstance(frame, wire.FetchRefusals):
            return wire.encode_frame(self._list_refusals(frame.certificates))
        enrolment = await self.router.call_leader(
            admin.Redeem(frame.secret, frame.public_key), admin.Enrolment
        )
        logger.info("member enrolled", extra={"operator": enrolment.operator, "peer": connection.peer_host})
        certificate = self.authority.issue_certificate(
            pki.Role.OPERATOR, enrolment.operator, frame.public_key, enrolment.generation
        )
        return wire.encode_frame((certificate, self.router.policy))

    def _list_refusals(self, certificates: list[bytes]) -> list[wire.Rejected]:
        """Only the holder of a retired authority's certificate learns whether that name is revoked."""
        authority, router = self.authority.current.certificate, self.router
        identities = {each: pki.parse_identity(each) for each in certificates}
        return [
            router.explain_revocation(identity.name)
            for certificate, identity in identities.items()
            if router.revocations.is_revoked(identity) and is_issued_by_ancestor(certificate, authority)
        ]

    def _add_connection(self, public_key: bytes, connection: Connection, max_count: int) -> None:
        """Close the oldest connection above the limit, since that is the one most likely to be dead."""
        connections = self._connections.setdefault(public_key, [])
        connections.append(connection)
        if len(connections) > max_count:
            connections.pop(0).close(f"more than {max_count} connections")

    def _remove_connection(self, public_key: bytes, connection: Connection) -> None:
        connections = self._connections.get(public_key, [])
        if connection in connections:
            connections.remove(connection)
            if not connections:
                del self._connections[public_key]


class HostSession:
    """The frames of one host. A malformed or excessive one closes only that host's connection."""

    def __init__(self, server: HostServer, host: Host) -> None:
        self.host = host
        self._server = server
        self._router = server.router
        self._challenge = secrets.token_bytes(32)
        self._limit = RateLimit(limits.MAX_CONTROL_MESSAGE_RATE)
        self._unverified: OrderedDict[str, tuple[wire.Claim, str]] = OrderedDict()
        """The claims, each with the host's address."""
        self._is_queued = False
        self._fragments = wire.FragmentBuffer()
        interval_s = (
            HOST_OPTIONS.heartbeat_interval_s + len(self._router.hosts) // _HOSTS_PER_HEARTBEAT_SECOND
        )
        self._options = replace(HOST_OPTIONS, heartbeat_interval_s=min(interval_s, _MAX_HEARTBEAT_INTERVAL_S))
        host.connection.set_options(self._options)
        self._router.hosts.add(host)
        digest = self._router.revocations.digest
        host.send(wire.Challenge(self._challenge, digest, self._options.heartbeat_interval_s))

    def handle_frame(self, data: bytes) -> None:
        host = self.host
        match decode_host_frame(data):
            case wire.Send(messages):
                self._enforce_rate_limit(len(messages))
                self._router.relay_messages(host, messages)
            case wire.Fragment() as fragment:
                self._enforce_rate_limit(1)
                if content := self._fragments.add_fragment(fragment):
                    self._relay_reassembled(decode_host_frame(content))
            case wire.Watch(names):
                self._enforce_rate_limit(len(names) * _WATCH_COST)
                self._router.add_watches(host, names)
                if len(host.watched) > limits.MAX_WATCH_COUNT:
                    raise PeerProtocolError(f"the limit is {limits.MAX_WATCH_COUNT} watched operators")
            case wire.Register() as registration:
                self._queue_registration(registration)
            case wire.RequestConnection(peer):
                self._enforce_rate_limit(1)
                self._router.request_connection(host, peer)
            case wire.Revocations(entries):
                self._enforce_rate_limit(limits.MAX_CONTROL_MESSAGE_RATE)
                self._router.merge_member_revocations(host, entries)
            case wire.ReturnPolicy(copy):
                self._enforce_rate_limit(limits.MAX_CONTROL_MESSAGE_RATE)
                self._router.merge_member_policy(copy)
            case wire.Load(extra_timeout_s):
                self._enforce_rate_limit(1)
                timeout_s = HOST_OPTIONS.heartbeat_timeout_s + extra_timeout_s
                host.connection.set_options(replace(self._options, heartbeat_timeout_s=timeout_s))
            case wire.Expedite(operators):
                self._enforce_rate_limit(len(operators) * _WATCH_COST)
                self._expedite_claims(operators)
            case wire.Moving():
                self._enforce_rate_limit(1)
                host.is_moving = True
            case wire.Renew(operator):
                self._enforce_rate_limit(_CERTIFICATE_COST)
                if operator in host.sessions:
                    claim = host.claims[operator]
                    certificate = self._server.authority.issue_certificate(
                        pki.Role.OPERATOR, operator, claim.public_key, claim.generation
                    )
                    host.send(wire.Renewed(operator, certificate))
            case wire.Leave():
                self._enforce_rate_limit(_CERTIFICATE_COST)
                # The revocation would otherwise close this connection before the answer is sent.
                self._router.hosts.discard(host)
                if host.claims or self._unverified:
                    raise PeerProtocolError("a connection with operators cannot leave")
                self._server.answer_request(host.connection, self._leave_cooperative())
            case _:
                raise PeerProtocolError("a host with a certificate cannot enrol")

    def verify_next_claims(self) -> None:
        self._is_queued = False
        self.verify_claims(list(islice(self._unverified, _CLAIMS_PER_TURN)))
        self._queue_verification()

    def _queue_verification(self) -> None:
        if self._unverified and not (self._is_queued or self.host.connection.is_closed):
            self._is_queued = True
            self._server.registrations.put_nowait(self)

    def _expedite_claims(self, operators: list[str]) -> None:
        for operator in operators:
            self._router.expedite_claim(self.host, operator)
            if operator in self._unverified:
                self._unverified.move_to_end(operator, last=False)
        if len(self.host.expedited) > limits.MAX_HOST_OPERATOR_COUNT:
            raise PeerProtocolError(f"the limit is {limits.MAX_HOST_OPERATOR_COUNT} operators per host")

    def verify_claims(self, operators: list[str]) -> None:
        host = self.host
        for operator in operators:
            if host.connection.is_closed:
                return
            claim, address = self._unverified.pop(operator)
            try:
                self._router.add_claim(host, self._verify_claim(claim), address)
            except pki.CertificateError as error:
                self._router.refuse_claim(host, wire.Rejected(claim.operator, "invalid", str(error)))
        self._limit.rate = limits.MAX_CONTROL_MESSAGE_RATE * max(len(host.claims), 1)

    def _relay_reassembled(self, frame: wire.HostFrame) -> None:
        if not isinstance(frame, wire.Send):
            raise PeerProtocolError(f"the fragments hold a {type(frame).__name__} frame, expected Send")
        self._enforce_rate_limit(len(frame.messages))
        self._router.relay_messages(self.host, frame.messages)

    def _queue_registration(self, registration: wire.Register) -> None:
        self._enforce_rate_limit(len(registration.claims) * _WATCH_COST)
        if (
            len(registration.claims) + len(self._unverified) + len(self.host.claims)
            > limits.MAX_HOST_OPERATOR_COUNT
        ):
            raise PeerProtocolError(f"the limit is {limits.MAX_HOST_OPERATOR_COUNT} operators per host")
        if self.host not in self._router.hosts:
            raise PeerProtocolError("the host is leaving")
        try:
            source_host = self.host.connection.peer_host
            address = wire.resolve_advertised_address(registration.address, source_host)
        except InputError as error:
            raise PeerProtocolError(str(error)) from error
        for claim in registration.claims:
            self._unverified[claim.operator] = claim, address
            if claim.certificate == self.host.connection.peer_certificate:
                self.verify_claims([claim.operator])
            elif claim.operator in self.host.expedited:
                self._unverified.move_to_end(claim.operator, last=False)
        self._queue_verification()

    def _verify_claim(self, claim: wire.Claim) -> pki.Identity:
        if claim.certificate == self.host.connection.peer_certificate:
            identity = self.host.identity  # The TLS handshake has proved this one.
        else:
            identity = self._server.authority.verify_certificate(claim.certificate)
            pki.verify_proof(identity, claim.proof, self._challenge, self.host.identity.public_key)
        if identity.role is not pki.Role.OPERATOR or identity.name != claim.operator:
            raise pki.CertificateError(f"the certificate is not that of operator {claim.operator!r}")
        return identity

    async def _leave_cooperative(self) -> bytes:
        identity = self.host.identity
        await self._router.call_leader(admin.Depart(identity.name, identity.generation), NoneType)
        return b""

    def _enforce_rate_limit(self, cost: float) -> None:
        if not self._limit.try_acquire(time.monotonic(), max(cost, 1)):
            self._server.counters["rate_limited_hosts"] += 1
            raise PeerProtocolError(f"the limit is {self._limit.rate:g} control messages a second")


def decode_host_frame(data: bytes) -> wire.HostFrame:
    try:
        return wire.host_frame_decoder.decode(data)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise PeerProtocolError(f"malformed frame: {error}") from error
