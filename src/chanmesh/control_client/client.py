"""A host process's connection to a coordinator replica, with failover to the other replicas."""

import asyncio
import contextlib
import logging
import random
import threading
import time
from collections.abc import Iterable, Sequence
from dataclasses import replace
from typing import Protocol

from chanmesh import limits
from chanmesh.backoff import Backoff
from chanmesh.control_client.enrolment import fetch_refusals
from chanmesh.control_client.file_saver import FileSaver
from chanmesh.control_client.load_report import LoadMeter
from chanmesh.control_client.member_files import MemberFiles
from chanmesh.control_client.replica_dialler import REPLICA_OPTIONS, ReplicaDialler
from chanmesh.control_protocol import wire
from chanmesh.control_protocol.outbox import AgentMessageOutbox
from chanmesh.control_protocol.policy import Policy
from chanmesh.control_protocol.policy_copy import PolicyCopy
from chanmesh.control_protocol.refusals import reject_build, reject_expired, reject_replaced, reject_revoked
from chanmesh.control_protocol.wire import DirectoryEntry
from chanmesh.errors import ChanmeshError, InputError
from chanmesh.model.connectivity import REPLACED_AUTHORITY_HINT, CoordinatorState
from chanmesh.net import pki
from chanmesh.net.connection import Connection, describe_error
from chanmesh.net.preface import VersionMismatchError
from chanmesh.net.relay.client import Relay
from chanmesh.net.removal_marker import is_certificate_removed, save_removal_marker, sync_removal_marker
from chanmesh.net.silence import SilenceDetector
from chanmesh.versions import Build, get_build
from chanmesh.wire.control import AgentMessage, LeaderMessage

logger = logging.getLogger(__name__)

_LEADERLESS_TIMEOUT_S = 8.0
"""A replica that opens no session for one to two times this long may be partitioned, so another is tried."""
_MAX_LEADERLESS_TIMEOUT_S = 32.0
"""The timeout doubles with each such replica, since there may be no leader at all."""
_SILENCE_TIMEOUT = Backoff(1.2, 4.8)
"""A host leaves a replica that is silent for this long, which exceeds the interval of a replica's pings."""
_SILENCE_MEMORY_S = 10.0
"""The timeout doubles with each further move within this time, because all replicas may be busy."""
_STABLE_CONNECTION_S = 2.0
_REGISTER_RETRY_DELAY_S = 2.0
_RENEWAL_CHECK_INTERVAL_S = 3_600.0
_ENROLMENT_CHECK_INTERVAL_S = 1.0
_MAX_ENROLMENT_CHECK_COUNT = 16
_REPLACED_KEY_CHECK_INTERVAL_S = 5.0
_SAVE_RETRY_INTERVAL_S = 2.0
_REFUSAL_TIMEOUT_S = 3.0


def _is_untrusted_authority(error: Exception) -> bool:
    """Return whether either end of a TLS handshake did not know the issuer of the other's certificate."""
    cause = describe_error(error)
    return "certificate verify failed" in cause or "unknown ca" in cause


class ControlListener(Protocol):
    """A subclass ignores the events whose methods it does not override."""

    def get_applied_epoch(self, operator: str) -> int:
        return 0

    def on_reconnected(self) -> None:
        """Called before a session opens, if the host had none."""
        return

    def on_session_opened(self, operator: str) -> None:
        """The leader has accepted `operator`."""
        return

    def on_session_lost(self, operator: str) -> None:
        """Messages of `operator` are dropped until its next session."""
        return

    def on_leader_message(self, operator: str, message: LeaderMessage) -> None:
        """`operator` has a session."""
        return

    def on_directory_changed(self, changes: dict[str, DirectoryEntry]) -> None:
        """`changes` are already in `ControlClient.entries`."""
        return

    def on_connection_requested(self, peer: str) -> None:
        """The host of `peer` cannot dial this one. Its directory entry has been reported."""
        return

    def on_policy_changed(self, policy: Policy) -> None:
        """The first policy arrives before the first session."""
        return

    def on_revocations_changed(self) -> None:
        """`ControlClient.revocations` has new entries."""
        return

    def on_key_replaced(self, operator: str) -> None:
        """`operator` has joined with another key, so another agent decides its channels."""
        return

    def on_identity_changed(self) -> None:
        """The host id changed, so peers no longer accept the existing connections."""
        return


class ControlClient:
    """Carries the control messages and directory lookups of all operators of one host process.

    `coordinators` overrides the stored and the published addresses, and is tried in order instead of at
    random. Create the client inside the event loop.
    """

    def __init__(
        self,
        credentials: Sequence[pki.Credentials],
        listener: ControlListener,
        coordinators: Sequence[str] = (),
    ) -> None:
        self.entries: dict[str, DirectoryEntry] = {}
        """The directory's last answer for each watched operator."""
        self.rejections: dict[str, str] = {}
        """Why the coordinator refuses an operator's certificate for good."""
        self.policy: Policy | None = None
        self.replica_address: str | None = None
        self.files = MemberFiles(credentials, coordinators)
        self.identity = self.files.identity
        self.revocations = self.files.revocations
        self._enrolment_addresses: Sequence[str] = ()
        with contextlib.suppress(InputError):
            self._enrolment_addresses = pki.read_coordinators(self.identity.credentials.directory)
        self._listener = listener
        self._loop = asyncio.get_running_loop()
        self._generator = random.Random()
        self._dialler = ReplicaDialler(self.files, self._generator)
        self._saver = FileSaver(self.files, self._renew_postponed_certificates, self._use_renewed_certificate)
        self._is_leaving = asyncio.Event()
        self._is_asked_to_move = False
        self._silence: SilenceDetector | None = None
        self._leaderless_count = self._silence_count = self._tick_count = 0
        self._heartbeat_interval_s = 1
        self._task: asyncio.Task[None] | None = None
        self._enrolment_timer: asyncio.TimerHandle | None = None
        self._connection: Connection | None = None
        self._outbox: AgentMessageOutbox | None = None
        self._fragments = wire.FragmentBuffer()
        self._connection_error = ""
        self._required_build: Build | None = None
        """The coordinator's build, while its protocol version differs from this one's."""
        self._last_rejections: dict[str, wire.Rejected] = {}
        self._peer_address = ""
        self._challenge = b""
        self._sessions: set[str] = set()
        self._expedited: set[str] = set()
        self._unsent_expedited: list[str] = []
        self._watched: set[str] = set()
        self._unsent_messages: list[tuple[str, AgentMessage]] = []
        self._unsent_watches: list[str] = []
        self._is_flush_scheduled = self._has_returned_policy = False
        self._load_meter = LoadMeter()
        self._extra_timeout_s = 0
        self._failover_at = self._renewal_check_at = self._save_retry_at = self._replaced_key_check_at = 0.0

    def start(self, peer_address: str) -> None:
        """Connect, and publish `peer_address` for the operators. Raise InputError if it is invalid."""
        wire.resolve_advertised_address(peer_address)
        self._peer_address = peer_address
        self._task = self._loop.create_task(self._maintain_connection())
        self._enrolment_timer = self._loop.call_later(_ENROLMENT_CHECK_INTERVAL_S, self._check_enrolments)

    async def close(self) -> None:
        if self._enrolment_timer is not None:
            self._enrolment_timer.cancel()
        if self._task is not None:
            self._flush()
            self._task.cancel()
            await asyncio.wait([self._task])
        await self._saver.close()

    def send(self, operator: str, message: AgentMessage) -> None:
        """Send `message` to the leader in this event loop iteration, unless `operator` has no session."""
        if operator in self._sessions:
            self._unsent_messages.append((operator, message))
            self._schedule_flush()

    def expedite_session(self, operator: str) -> None:
        """Have the next session of `operator` opened before those of idle agents."""
        if operator not in self._sessions and operator not in self._expedited:
            self._expedited.add(operator)
            self._unsent_expedited.append(operator)
            self._schedule_flush()

    def watch(self, names: Iterable[str]) -> None:
        """Keep `entries` current for `names`, across reconnections."""
        for name in names:
            if len(name) > limits.MAX_OPERATOR_NAME_LENGTH:
                self._loop.call_soon(self._update_entries, {name: DirectoryEntry()})
            elif name not in self._watched and len(self._watched) < limits.MAX_WATCH_COUNT:
                self._watched.add(name)
                self._unsent_watches.append(name)
                self._schedule_flush()

    def request_connection(self, peer: str) -> None:
        """Ask the host of `peer` to connect to this one. The request is lost without a session."""
        if self._sessions:
            self._send_frame(wire.RequestConnection(peer))

    def list_relays(self) -> list[Relay]:
        """Replicas are listed only while one is connected, so that after an outage sessions come first."""
        entries = (self.entries.get(name) for name in (self.policy.relays if self.policy else ()))
        relays = [Relay(entry.address, entry.host_id) for entry in entries if entry and entry.host_id]
        # Two hosts may have been given different replicas, so the cooperative's list always counts.
        published = (self.policy.addresses if self.policy else ()) or self._enrolment_addresses
        addresses = {*published, *self.files.coordinators} if self.replica_address else ()
        return relays + [Relay(address) for address in addresses]

    def get_state(self, operator: str) -> tuple[CoordinatorState, str]:
        """Return whether `operator` has a session, and the reason if it has none."""
        if operator in self._sessions:
            return "connected", ""
        rejection, credentials = self._last_rejections.get(operator), self.files.credentials[operator]
        if is_certificate_removed(credentials):
            rejection = reject_revoked(operator)
        elif self._has_replaced_key(operator):
            rejection = reject_replaced(operator, 0)
        elif (identity := credentials.identity).expires_at < time.time():
            rejection = reject_expired(identity)
        elif self._required_build is not None:
            rejection = reject_build(operator, get_build(), self._required_build)
        if rejection is not None:
            return rejection.kind, rejection.reason
        if self.replica_address is not None:
            return "no_leader", f"the coordinator at {self.replica_address} has no answer from a leader"
        return ("unreachable" if self._connection_error else "connecting"), self._connection_error

    def _check_enrolments(self) -> None:
        """Reconnect if `join` has replaced the key of an operator that has no session."""
        self._enrolment_timer = self._loop.call_later(_ENROLMENT_CHECK_INTERVAL_S, self._check_enrolments)
        names = list(self.files.credentials.keys() - self._sessions)
        for operator in self._generator.sample(names, min(len(names), _MAX_ENROLMENT_CHECK_COUNT)):
            if not self.files.reload_credentials(operator):
                continue
            self.rejections.pop(operator, None)
            self._last_rejections.pop(operator, None)
            if self._connection is not None:
                self._connection.close(f"{operator!r} has a new key")
            if self._task is not None:
                self._task.cancel()  # A dial with the old key would get a refusal that the new one inherits.
                self._task, self.replica_address = self._loop.create_task(self._maintain_connection()), None
        self._ask_for_revocation()

    def _has_replaced_key(self, operator: str) -> bool:
        rejection = self._last_rejections.get(operator)
        return rejection is not None and rejection.kind == "replaced"

    def _ask_for_revocation(self) -> None:
        """Present a replaced key again, because a host without a session gets no later revocation."""
        if self._task is None or not self._task.done() or self._loop.time() < self._replaced_key_check_at:
            return
        self._replaced_key_check_at = self._loop.time() + _REPLACED_KEY_CHECK_INTERVAL_S
        if names := list(filter(self._has_replaced_key, self.rejections)):
            del self.rejections[self._generator.choice(names)]
            self._task = self._loop.create_task(self._maintain_connection())

    def _apply_removals(self, names: Iterable[str]) -> None:
        """Tell the operators among `names` whose key was replaced of a later removal."""
        revocations = self.revocations
        for operator in filter(self._has_replaced_key, names):
            if not revocations.is_revoked(self.files.credentials[operator].identity):
                continue
            if revocations.has_valid_key(operator):
                self._handle_rejection(reject_replaced(operator, revocations.get_removal(operator).epoch))
            else:
                self._handle_rejection(reject_revoked(operator))

    def _predates_removal(self, operator: str, removal_epoch: int) -> bool:
        """Return whether the key of `operator` is from before the removal in `removal_epoch`."""
        known, identity = self.revocations.get_removal(operator), self.files.credentials[operator].identity
        is_readmitted = known.epoch >= removal_epoch and known.generation <= identity.generation
        return not is_readmitted and removal_epoch > self._listener.get_applied_epoch(operator)

    async def _maintain_connection(self) -> None:
        while len(self.rejections) < len(self.files.credentials):
            connected_at = None
            try:
                self._update_primary()
                connection = await self._dialler.connect_next_replica()
                connected_at = self._loop.time()
                while True:
                    connection = await self._serve_connection(connection)
            except Exception as error:
                if not isinstance(error, OSError):
                    logger.exception("the connection to the coordinator failed")
                self._record_failure(self.replica_address or self._dialler.address, error)
                if _is_untrusted_authority(error):
                    await self._fetch_refusals()
            self.replica_address = None
            was_stable = connected_at is not None and self._loop.time() - connected_at > _STABLE_CONNECTION_S
            await self._dialler.wait_before_retry(was_stable, self._required_build is not None)

    async def _serve_connection(self, connection: Connection) -> Connection:
        """Raise OSError when `connection` ends. After a `wire.Move` or silence, return its successor."""
        self._connection, self.replica_address, self._challenge = connection, self._dialler.address, b""
        self._required_build = None
        self._outbox, self._fragments = AgentMessageOutbox(connection), wire.FragmentBuffer()
        self._is_leaving, self._extra_timeout_s, self._has_returned_policy = asyncio.Event(), 0, False
        self._reset_failover_timeout()
        self._is_asked_to_move = False
        timeout_s = _SILENCE_TIMEOUT.get_delay_s(self._silence_count + 1)
        silence = SilenceDetector(connection, timeout_s, self._is_leaving.set)
        self._silence = silence if len(self.files.coordinators) > 1 else None
        self._loop.call_later(_SILENCE_MEMORY_S, self._reset_silence_timeout, silence)
        try:
            connection.start(self._handle_frame, self._is_leaving.set)
            connection.on_tick = self._check_timers
            self._load_meter.restart_ticks(self._loop.time())
            self._check_timers()
            while await self._is_leaving.wait() and not connection.is_closed:
                self._is_leaving.clear()
                with contextlib.suppress(OSError):
                    successor = await self._dialler.connect_next_replica(self.replica_address)
                    if self._is_asked_to_move or silence.is_silent or connection.is_closed:
                        if silence.is_silent:
                            self._silence_count += 1
                            logger.warning(
                                "leaving a silent replica", extra={"replica": self.replica_address}
                            )
                        self._send_frame(wire.Moving())
                        return successor
                    successor.close("the previous replica has answered")
                    self._is_leaving.clear()
                if not (silence.is_silent or self._is_asked_to_move):
                    self._extend_silence_timeout(silence)
            raise ConnectionError(connection.close_reason)
        finally:
            connection.close()
            self._connection = self._outbox = self._silence = None
            self._end_sessions()

    def _extend_silence_timeout(self, silence: SilenceDetector) -> None:
        """The replica was only slow. Thousands of hosts that dial the others would slow those down too."""
        self._silence_count += 1
        silence.timeout_s = _SILENCE_TIMEOUT.get_delay_s(self._silence_count + 1)
        self._loop.call_later(_SILENCE_MEMORY_S, self._reset_silence_timeout, silence)

    def _reset_silence_timeout(self, silence: SilenceDetector) -> None:
        if silence is self._silence:
            self._silence_count, silence.timeout_s = 0, _SILENCE_TIMEOUT.initial_s

    def _record_failure(self, address: str, error: Exception) -> None:
        if isinstance(error, VersionMismatchError):
            self._required_build = error.peer_build
        cause = describe_error(error)
        if _is_untrusted_authority(error):
            cause += f"; {REPLACED_AUTHORITY_HINT}"
        self._connection_error = f"no connection to the coordinator at {address}: {cause}"
        if self._dialler.failure_count % 20 == 0:
            logger.warning("no connection to the coordinator", extra={"replica": address, "error": cause})

    async def _fetch_refusals(self) -> None:
        """A member that was revoked before a rotation gets no connection on which it could learn of that."""
        unrefused = [each for name, each in self.files.credentials.items() if name not in self.rejections]
        sample = self._generator.sample(unrefused, min(len(unrefused), wire.MAX_RETIRED_CERTIFICATE_COUNT))
        with contextlib.suppress(OSError, ValueError, ChanmeshError):
            async with asyncio.timeout(_REFUSAL_TIMEOUT_S):
                refusals = await fetch_refusals(self._dialler.address, sample) if sample else []
            for rejection in refusals:
                if rejection.operator in self.files.credentials:
                    self._handle_rejection(rejection)

    def _update_primary(self) -> None:
        """Present another operator's certificate in TLS if the present one is refused or has expired."""
        primary = self.files.choose_primary(self.rejections)
        if primary is not None and primary is not self.identity.credentials:
            self.identity.use_credentials(primary)
            self._listener.on_identity_changed()

    def _reset_failover_timeout(self) -> None:
        backoff = Backoff(_LEADERLESS_TIMEOUT_S, _MAX_LEADERLESS_TIMEOUT_S)
        timeout_s = backoff.get_delay_s(self._leaderless_count + 1)
        self._failover_at = self._loop.time() + timeout_s * self._generator.uniform(1, 2)

    def _check_timers(self) -> None:
        """Report the event loop's lag, leave a leaderless replica, retry saves, and renew certificates."""
        assert self._connection is not None
        now = self._loop.time()
        self._tick_count += 1
        if self._silence is not None and self._tick_count % self._heartbeat_interval_s == 0:
            self._silence.check_heartbeat()
        extra_timeout_s = self._load_meter.measure_extra_timeout_s(now, len(self._sessions))
        if extra_timeout_s != self._extra_timeout_s:
            self._extra_timeout_s = extra_timeout_s
            self._send_frame(wire.Load(extra_timeout_s))
        if not self._sessions and now > self._failover_at and len(self.files.coordinators) > 1:
            self._leaderless_count += 1
            self._connection.close("the replica has no leader")
        if now > self._save_retry_at:
            self._save_retry_at = now + _SAVE_RETRY_INTERVAL_S
            self._saver.request_save()
            self._renew_postponed_certificates()
        if self._sessions and now > self._renewal_check_at:
            self._renewal_check_at = now + _RENEWAL_CHECK_INTERVAL_S
            self._renew_certificates(self._sessions)

    def _renew_postponed_certificates(self) -> None:
        self._renew_certificates(self.files.take_postponed_renewals() & self._sessions)

    def _use_renewed_certificate(self, operator: str) -> None:
        if (credentials := self.files.credentials[operator]) is self.identity.credentials:
            self.identity.use_credentials(credentials)
        self._register([operator], self._challenge)

    def _renew_certificates(self, operators: Iterable[str]) -> None:
        for operator in operators:
            if self.files.is_renewal_due(operator):
                self._send_frame(wire.Renew(operator))

    def _handle_frame(self, data: bytes) -> None:
        match wire.replica_frame_decoder.decode(data):
            case wire.Deliver(messages):
                for operator, message in messages:
                    if operator in self._sessions:
                        self._listener.on_leader_message(operator, message)
            case wire.Fragment() as fragment:
                if content := self._fragments.add_fragment(fragment):
                    self._handle_frame(content)
            case wire.DirectoryChanges(entries):
                self._update_entries(entries)
            case wire.Opened(operators):
                self._open_sessions(operators)
            case wire.LeaderLost():
                self._end_sessions()
            case wire.Challenge() as challenge:
                self._answer_challenge(challenge)
            case wire.ConnectionRequested(peer, entry):
                self.watch([peer])
                self._update_entries({peer: entry})
                self._listener.on_connection_requested(peer)
            case wire.Move():
                if not self.files.is_overridden and len(self.files.coordinators) > 1:
                    self._is_asked_to_move = True
                    self._is_leaving.set()
            case wire.Rejected() as rejection:
                self._handle_rejection(rejection)
            case wire.Renewed(operator, certificate):
                self._saver.add_certificate(operator, certificate)
            case wire.PolicyChanged(policy):
                self._return_policy_copy(policy)
                self._apply_policy(policy)
            case wire.Revocations(entries):
                self.files.merge_revocations(entries)
                self._saver.request_save()
                self._apply_removals(entries)
                self._listener.on_revocations_changed()

    def _answer_challenge(self, challenge: wire.Challenge) -> None:
        """Revocations go first, so that a replica that has lost some has them before it opens a session."""
        assert self._connection is not None
        self._challenge, self._heartbeat_interval_s = challenge.nonce, challenge.heartbeat_interval_s
        self._connection.set_options(
            replace(REPLICA_OPTIONS, heartbeat_interval_s=challenge.heartbeat_interval_s + 1)
        )
        if challenge.revocation_digest != self.revocations.digest:
            self._send_frame(wire.Revocations(self.revocations.entries))
        names = [name for name in self.files.credentials if name not in self.rejections]
        self._register(sorted(names, key=self._expedited.__contains__, reverse=True), self._challenge)
        self._unsent_watches, self._unsent_expedited = list(self._watched), list(self._expedited)
        self._schedule_flush()

    def _register(self, operators: list[str], challenge: bytes) -> None:
        """Sign one frame of claims per event loop iteration, so that the replica can verify meanwhile."""
        if challenge != self._challenge or not operators:
            return
        claims = []
        for operator in operators[: wire.MAX_CLAIMS_PER_FRAME]:
            credentials = self.files.credentials[operator]
            proof = credentials.sign_proof(challenge, self.identity.host_id)
            claims.append(wire.Claim(operator, credentials.certificate, proof))
        self._send_frame(wire.Register(self._peer_address, claims))
        self._loop.call_soon(self._register, operators[wire.MAX_CLAIMS_PER_FRAME :], challenge)

    def _open_sessions(self, operators: list[str]) -> None:
        if replaced := list(filter(self._has_replaced_key, operators)):  # The registry has lost that.
            operators = [name for name in operators if name not in replaced]
            for operator in replaced:
                self._handle_rejection(self._last_rejections[operator])
        if operators and not self._sessions:
            self._listener.on_reconnected()
        # A renewal registers its operator again, which must not cause another renewal.
        self._renew_certificates(set(operators) - self._sessions)
        self._sessions.update(operators)
        self._expedited.difference_update(operators)
        self._leaderless_count = 0
        for operator in operators:
            self._last_rejections.pop(operator, None)
            self._listener.on_session_opened(operator)

    def _return_policy_copy(self, policy: Policy) -> None:
        copy = self.files.policy_copy.latest
        if copy.is_ahead_of(PolicyCopy.extract_from(policy)) and not self._has_returned_policy:
            self._has_returned_policy = True
            self._send_frame(wire.ReturnPolicy(copy))

    def _apply_policy(self, policy: Policy) -> None:
        if policy == self.policy:
            return
        self.policy = policy
        self.files.apply_policy(policy)
        self._saver.request_save()
        self.watch(policy.relays)
        self._listener.on_policy_changed(policy)
        self._renew_certificates(self._sessions)

    def _handle_rejection(self, rejection: wire.Rejected) -> None:
        operator = rejection.operator
        if rejection.removal_epoch and self._predates_removal(operator, rejection.removal_epoch):
            rejection = reject_revoked(operator)
        level = logging.ERROR if rejection.is_permanent else logging.WARNING
        fields = {"operator": operator, "reason": rejection.reason}
        if not rejection.is_permanent or self._last_rejections.get(operator) != rejection:
            logger.log(level, "the coordinator refused an operator", extra=fields)
        self._last_rejections[operator] = rejection
        if operator in self._sessions:
            self._sessions.remove(operator)
            self._listener.on_session_lost(operator)
        if not rejection.is_permanent:
            self._loop.call_later(_REGISTER_RETRY_DELAY_S, self._register, [operator], self._challenge)
            return
        self.rejections[operator] = rejection.reason
        if rejection.kind == "revoked":
            credentials = self.files.credentials[operator]
            save_removal_marker(
                credentials, is_durable=False
            )  # A hung disk must not delay the radios' stops.
            threading.Thread(target=sync_removal_marker, args=(credentials,), daemon=True).start()
        elif rejection.kind == "replaced":
            self._listener.on_key_replaced(operator)
        if operator == self.identity.credentials.operator and self._connection is not None:
            self._connection.close(rejection.reason)

    def _end_sessions(self) -> None:
        if self._sessions:
            self._reset_failover_timeout()
        operators, self._sessions = self._sessions, set()
        self._unsent_messages.clear()
        if self._outbox is not None:
            self._outbox.discard_waiting()
        for operator in operators:
            self._listener.on_session_lost(operator)

    def _update_entries(self, entries: dict[str, DirectoryEntry]) -> None:
        if changes := {name: entry for name, entry in entries.items() if self.entries.get(name) != entry}:
            self.entries.update(changes)
            self._listener.on_directory_changed(changes)

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush)

    def _flush(self) -> None:
        self._is_flush_scheduled = False
        messages, self._unsent_messages = self._unsent_messages, []
        names, self._unsent_watches = self._unsent_watches, []
        if self._outbox is not None:
            self._outbox.push_messages(messages)
        if self._silence is not None:
            self._silence.expect_input()
        expedited, self._unsent_expedited = self._unsent_expedited, []
        for start in range(0, len(expedited), wire.MAX_ITEMS_PER_FRAME):
            self._send_frame(wire.Expedite(expedited[start : start + wire.MAX_ITEMS_PER_FRAME]))
        for start in range(0, len(names), wire.MAX_ITEMS_PER_FRAME):
            self._send_frame(wire.Watch(names[start : start + wire.MAX_ITEMS_PER_FRAME]))
        if self._connection is not None:
            self._connection.flush()

    def announce_long_step(self) -> None:
        """Ask for the longest heartbeat timeout now, because the event loop may be about to stall."""
        self._load_meter.expect_long_step()
        if self._connection is not None and self._extra_timeout_s < limits.MAX_EXTRA_HEARTBEAT_TIMEOUT_S:
            self._extra_timeout_s = limits.MAX_EXTRA_HEARTBEAT_TIMEOUT_S
            self._send_frame(wire.Load(self._extra_timeout_s))
            self._connection.flush()

    def _send_frame(self, frame: wire.HostFrame) -> None:
        if self._connection is not None:
            wire.send_frame(self._connection, frame)
