"""A coordinator replica: it serves hosts, and either leads or relays to the replica that does."""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial

import msgspec

from chanmesh.control_client.enrolment import fetch_authority
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.leadership.links import ReplicaLink
from chanmesh.coordinator.leadership.rotation import Rotation, apply_rotation, is_retired_authority
from chanmesh.coordinator.leadership.term import Leadership
from chanmesh.coordinator.registry.interface import DetachedRegistryError, Lease, Registry, RegistryError
from chanmesh.coordinator.replica import isolation
from chanmesh.coordinator.replica.continuity import Continuity
from chanmesh.coordinator.replica.endpoints import Endpoints
from chanmesh.coordinator.replica.latency import LatencyMeter, detect_slow_leader
from chanmesh.coordinator.replica.replica_links import LeaderAddress, follow_leader
from chanmesh.coordinator.replica.router import Router
from chanmesh.coordinator.replica_state import LATEST, ReplicaState
from chanmesh.core.leader import Leader, StartKind
from chanmesh.core.options import DEFAULT_LEADER_OPTIONS, LeaderOptions
from chanmesh.errors import ChanmeshError, IncompatibleReplicaError
from chanmesh.net import pki
from chanmesh.net.silence import TICK_S
from chanmesh.net.tls import TlsContext

logger = logging.getLogger(__name__)

_ELECTION_INTERVAL_S = 0.2
_URGENT_ELECTION_INTERVAL_S = 0.05
"""While the replica has no leader, or a silent one."""
COLD_ELECTION_DELAY_S = 1.5
_STANDBY_LEAD_S_PER_MEMBER = 20e-6
_MAX_STANDBY_LEAD_S = 1.0
"""How long a follower without a copy of the registry lets the standbys compete alone."""
_MAX_STANDBY_LATENCY_S = 0.5
"""A standby whose own requests to the registry take longer would be no better leader."""
_PRELOAD_INTERVAL_S = 0.5
_WARNING_INTERVAL_S = 10.0
_MAINTENANCE_INTERVAL_S = 1.0
_FETCH_TIMEOUT_S = 3.0
_LEADER_BLOCKS_PER_MEMBER = 160
_FOLLOWER_BLOCKS_PER_MEMBER = 40
_CERTIFICATE_REISSUE_INTERVAL_S = 30 * pki.DAY_S


@dataclass(frozen=True, slots=True)
class ReplicaOptions:
    listen_address: str
    advertised_address: str | None = None
    """Where other replicas reach this one. The default is the listen address, or this machine's name."""
    leader: LeaderOptions = DEFAULT_LEADER_OPTIONS
    is_nightly_enabled: bool = True
    replica_port: int | None = None
    """For other replicas, on the host of `listen_address`. `Endpoints.listen` gives the default."""


class Replica:
    """Call `start`, then `close`. The caller closes the registry afterwards."""

    def __init__(self, directory: CooperativeDirectory, registry: Registry, options: ReplicaOptions) -> None:
        self.directory = directory
        self.authority = directory.load_authority()
        self.counters: Counter[str] = Counter()
        self.state = ReplicaState(directory)
        self.router = Router(self.state, self.authority, self.counters)
        self.leadership: Leadership | None = None
        self.address = ""
        self._registry = registry
        self._continuity = Continuity(registry)
        self.latency_meter = LatencyMeter()
        self._options = options
        self._initial_addresses = directory.read_addresses()
        self.endpoints = Endpoints(self.authority, self.router, self.counters, lambda: self.leadership)
        self.listener = self.endpoints.listener
        self.router.on_rotation = self._apply_rotation
        self.router.begin_check = self._continuity.begin_check
        self.router.on_checked = self._continuity.on_checked
        self._uplink_context = TlsContext(self.authority.certificate_pem)
        self._failure: ChanmeshError | None = None
        self._lease_value = ""
        self._following: tuple[str, asyncio.Task[None]] | None = None
        self._silent_until = self._retired_leader_until = 0.0
        self._is_election_due = asyncio.Event()
        self._tasks: list[asyncio.Task[None]] = []
        self._warned_at = -_WARNING_INTERVAL_S
        self._reissue_at = 0.0
        """On the wall clock, like the certificates' expiry, so that a corrected clock renews them."""

    async def start(self) -> None:
        options = self._options
        try:
            self._issue_certificates()
        except OSError as error:
            raise ChanmeshError(f"cannot write {self.directory.identity_path}: {error}") from error
        own = await self.endpoints.listen(
            options.listen_address, options.advertised_address, options.replica_port
        )
        self.address, self._lease_value = own.address, own.encode()
        coroutines = (
            self._registry.watch_reachability(self._on_registry_reached),
            self._run_elections(),
            self._preload_registry(),
            self.endpoints.hosts.verify_registrations(),
            self._run_maintenance(),
            self.state.save_regularly(),
            isolation.report_unreachable_leader(self._registry, self.address, self.router),
        )
        self._tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]

    def estimate_block_count(self) -> int:
        """A full garbage collection of 100,000 members' tables takes seconds, and can end a term."""
        block_count = _FOLLOWER_BLOCKS_PER_MEMBER if self.leadership is None else _LEADER_BLOCKS_PER_MEMBER
        return block_count * max(len(self.router.directory), len(self.router.routes))

    async def wait_for_failure(self) -> None:
        """Raise the exception that ended a background task. None of them returns."""
        finished, _ = await asyncio.wait(self._tasks, return_when=asyncio.FIRST_COMPLETED)
        finished.pop().result()

    async def close(self) -> None:
        """Leave the leader before the hosts, so that their operators move on without going offline."""
        # A `TaskGroup` drops a cancellation if one of its tasks fails meanwhile, so this ends the elections.
        self._failure = self._failure or ChanmeshError("the replica is closed")
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._stop_following()
        self.endpoints.close()
        await self.state.save_changes()

    def _on_registry_reached(self) -> None:
        self._continuity.on_registry_reached()
        self.latency_meter.on_registry_reached()

    def _issue_certificates(self) -> None:
        authority, directory, issued_at = self.authority, self.directory, time.time()
        # With the newest issuer, a replica that missed the end of a rotation can still learn of it.
        for context, path, issuer in (
            (self.endpoints.tls_context, directory.identity_path, authority.current),
            (self._uplink_context, directory.uplink_identity_path, authority.issuers[-1]),
        ):
            names = [pki.COORDINATOR_SERVER_NAME]
            authority.issue_identity_file(path, pki.Role.COORDINATOR, "replica", names, issuer=issuer)
            context.load_identity(path)
            context.load_authorities(authority.certificate_pem)
        self._reissue_at = issued_at + _CERTIFICATE_REISSUE_INTERVAL_S

    def _apply_rotation(self, content: bytes) -> None:
        """Apply the rotation in `content`, and wait for the disk so that a crash cannot lose its key."""
        try:
            if apply_rotation(
                msgspec.msgpack.decode(content, type=Rotation), self.authority, self.directory.path
            ):
                self._issue_certificates()
        except (IncompatibleReplicaError, OSError) as error:
            self._failure = IncompatibleReplicaError(f"cannot adopt the certificate authority: {error}")
            raise self._failure from error

    async def _run_maintenance(self) -> None:
        while True:
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
            self.router.report_registry_latency(self.latency_meter.bounds_s[1])
            if self._continuity.is_check_due:
                self.router.request_check()
            self.router.disconnect_expired_hosts(time.time())
            if time.time() >= self._reissue_at:
                issuers = self.authority.issuers
                try:
                    await asyncio.to_thread(self._issue_certificates)
                except OSError as error:
                    self._log_warning("cannot renew the replica's certificate", error)
                if self.authority.issuers != issuers:
                    self._reissue_at = 0.0  # The thread may have overwritten the certificates of a rotation.

    async def _preload_registry(self) -> None:
        while True:
            await asyncio.sleep(_PRELOAD_INTERVAL_S)
            if self.router.is_standby and self.router.has_leader.is_set():
                try:
                    await self._registry.preload_rows()
                except RegistryError as error:  # The next leader reads whatever the copy lacks.
                    self._log_warning("cannot update the standby's copy of the registry", error)

    async def _run_elections(self) -> None:
        is_first_outcome = True
        await self._registry.probe_connections(None)  # The first leader's check then covers them.
        while self._failure is None:
            try:
                outcome = await self._elect_leader()
            except RegistryError as error:
                # The leader may still be reachable, and it answers only while it holds the lease.
                self.counters["registry_errors"] += 1
                self._log_warning("the registry is unreachable", error)
            else:
                if not isinstance(outcome, str):
                    await self._lead_term(outcome)
                elif self._following is None or self._following[0] != outcome or self._following[1].done():
                    await self._stop_following()
                    if LeaderAddress.decode(outcome).address != self.address:
                        self._following = outcome, asyncio.create_task(self._follow_leader(outcome))
                    elif is_first_outcome:
                        # A lease under this replica's own address is that of its previous process.
                        await self._depose_leader(outcome)
                elif self._is_leader_silent:
                    await self._depose_if_stale(outcome)
                is_first_outcome = False
            is_urgent = self._is_leader_silent or not self.router.has_leader.is_set()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(
                    _URGENT_ELECTION_INTERVAL_S if is_urgent else _ELECTION_INTERVAL_S
                ):
                    await self._is_election_due.wait()
            self._is_election_due.clear()
        raise self._failure

    async def _elect_leader(self) -> Lease | str:
        """Leave a vacant lease to the others first, if this replica would start cold or read a large log."""
        known, delay_s = self.state.replicas.get(LATEST), 0.0
        # A leader with a retired authority would otherwise take the lease again during each delay.
        is_leader_retired = time.monotonic() < self._retired_leader_until
        addresses = self._initial_addresses if known is None else known.addresses
        if len(addresses) > 1 and not (is_leader_retired or self.state.is_first_start):
            if not self._continuity.is_intact:
                delay_s = COLD_ELECTION_DELAY_S
            elif not self.router.is_standby:
                delay_s = min(_STANDBY_LEAD_S_PER_MEMBER * len(self.router.directory), _MAX_STANDBY_LEAD_S)
        deadline = time.monotonic() + delay_s
        while time.monotonic() + _URGENT_ELECTION_INTERVAL_S < deadline:
            if (holder := await self._registry.find_leader()) is not None:
                return holder
            await asyncio.sleep(_URGENT_ELECTION_INTERVAL_S)
        return await self._registry.elect_leader(self._lease_value)

    async def _find_start_kind(self) -> StartKind:
        if await self._continuity.prove():
            return StartKind.CONTINUED
        return StartKind.FIRST if self.state.is_first_start else StartKind.COLD

    async def _lead_term(self, lease: Lease) -> None:
        self.counters["elections"] += 1
        election_delay_s = 2 * _ELECTION_INTERVAL_S
        self.router.is_standby = False
        try:
            await self._stop_following()
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(lease.keep_alive())
                proof = tasks.create_task(self._find_start_kind())
                stored, start_kind = await lease.read_rows(), await proof
                options = self._options
                # With 100,000 members it takes seconds, after which the hosts would leave a silent replica.
                self.leadership = leadership = await asyncio.to_thread(
                    Leadership,
                    lease,
                    stored,
                    self.address,
                    partial(Leader, options=options.leader),
                    options.is_nightly_enabled,
                    self.counters,
                    self.state,
                    self.router.directory,
                    self.authority,
                    start_kind,
                    self.router.collect_copies(),
                )
                fields = {"replica": self.address, "row_count": len(stored), "start": start_kind.name.lower()}
                logger.info("leading", extra=fields)
                del stored
                link = ReplicaLink(self.router, is_local=True)
                self.router.open_uplink(self.address, lambda event: leadership.submit(link, event))
                tasks.create_task(isolation.detect_isolation(self._registry, leadership.count_operators))
                tasks.create_task(detect_slow_leader(self.latency_meter, leadership.get_standby_latency))
                tasks.create_task(leadership.pipeline.run())
                await leadership.run()
        except ExceptionGroup as group:
            error = group.exceptions[0]
            if isinstance(error, RegistryError):
                self.counters["registry_errors"] += 1
                logger.warning("stepping down", extra={"error": str(error)})
            elif isinstance(error, isolation.IsolatedLeaderError):
                election_delay_s = isolation.ELECTION_DELAY_S
                logger.warning("stepping down", extra={"error": str(error)})
            elif isinstance(error, IncompatibleReplicaError | DetachedRegistryError):
                self._failure = error
            else:
                self.counters["leader_failures"] += 1
                logger.error("stepping down after an internal error", exc_info=error)
        finally:
            self.leadership = None
            self.router.close_uplink()
            self.endpoints.disconnect_followers()
            await lease.release()
        # Other replicas get the first chance, in case this one is at fault.
        await asyncio.sleep(election_delay_s)

    async def _follow_leader(self, lease_value: str) -> None:
        await follow_leader(
            LeaderAddress.decode(lease_value),
            self.address,
            (self._uplink_context, self.endpoints.tls_context),
            self.router,
            self._log_warning,
            lambda: self._depose_leader(lease_value),
            self._on_leader_silent,
            lambda: self._depose_if_retired(lease_value),
        )

    def _on_leader_silent(self) -> None:
        self._silent_until = time.monotonic() + 1.5 * TICK_S
        self._is_election_due.set()

    @property
    def _is_leader_silent(self) -> bool:
        return time.monotonic() < self._silent_until

    async def _depose_if_stale(self, lease_value: str) -> None:
        """A leader that is only busy, or cut off from this replica, still renews its lease in a thread."""
        deadline = time.monotonic() + _MAX_STANDBY_LATENCY_S
        with contextlib.suppress(RegistryError):
            is_stale = self.router.is_standby and await self._registry.is_lease_stale(lease_value)
            if is_stale and self._is_leader_silent and time.monotonic() < deadline:
                logger.warning("deposing a leader that does not answer", extra={"leader": lease_value})
                await self._depose_leader(lease_value)

    async def _depose_if_retired(self, lease_value: str) -> None:
        """A replica that missed a rotation can lead on an old or empty registry, and nobody can reach it."""
        with contextlib.suppress(OSError, ValueError, ChanmeshError):
            async with asyncio.timeout(_FETCH_TIMEOUT_S):
                offered_pem = await fetch_authority(LeaderAddress.decode(lease_value).address)
            if is_retired_authority(offered_pem, self.authority):
                logger.warning("deposing a leader whose authority is retired", extra={"leader": lease_value})
                self._retired_leader_until = time.monotonic() + COLD_ELECTION_DELAY_S
                await self._depose_leader(lease_value)

    async def _depose_leader(self, lease_value: str) -> None:
        """End the lease of a process that has exited or hangs. On failure the lease expires instead."""
        try:
            await self._registry.depose_leader(lease_value)
        except RegistryError as error:
            self._log_warning("the registry is unreachable", error)
        self._is_election_due.set()

    async def _stop_following(self) -> None:
        if self._following is not None:
            (_, task), self._following = self._following, None
            # In Python 3.11, `asyncio.wait_for` loses a cancellation that coincides with its result.
            while task.cancel():
                await asyncio.wait([task], timeout=_URGENT_ELECTION_INTERVAL_S)
            if not task.cancelled():
                logger.error("following the leader failed", exc_info=task.exception())

    def _log_warning(self, message: str, error: Exception) -> None:
        if time.monotonic() > self._warned_at + _WARNING_INTERVAL_S:
            self._warned_at = time.monotonic()
            logger.warning(message, extra={"error": str(error) or "timeout"})
