"""A replica's routing state: which host runs which operator, who watches whom, and calls to the leader."""

import asyncio
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from math import inf
from typing import TypeVar

import msgspec

from chanmesh.control_protocol import wire
from chanmesh.control_protocol.outbox import DeliveryOutbox
from chanmesh.control_protocol.policy import Policy
from chanmesh.control_protocol.policy_copy import PolicyCopy
from chanmesh.control_protocol.refusals import reject_duplicate, reject_replaced, reject_revoked
from chanmesh.coordinator import admin, uplink
from chanmesh.coordinator.leadership import balancing
from chanmesh.coordinator.leadership.rotation import read_rotation
from chanmesh.coordinator.replica.attach_queue import AttachQueue
from chanmesh.coordinator.replica.relay_queue import RelayQueue, is_bulk_message
from chanmesh.coordinator.replica.signed_revocations import SignedRevocations
from chanmesh.coordinator.replica_state import ReplicaState
from chanmesh.core.leader.sessions import SECONDS_PER_MEMBER
from chanmesh.errors import ConflictError, InputError, UndecidedError
from chanmesh.net.connection import Connection
from chanmesh.net.pki import Authority, Identity
from chanmesh.net.revocations import RemovalRecord, Revocation
from chanmesh.versions import Build, get_build
from chanmesh.wire.control import AgentMessage, LeaderMessage

Result = TypeVar("Result")

CALL_TIMEOUT_S = 10.0

_MESSAGES_PER_FRAME = 256
_MOVE_TIMEOUT_S = 3.0
"""How long the operators of a host that moves to another replica stay online after it has left."""
_UNKNOWN_ENTRY = wire.DirectoryEntry()


@dataclass(eq=False, slots=True)
class Host:
    connection: Connection
    identity: Identity
    """The identity in the host's TLS certificate."""
    claims: dict[str, uplink.Attach] = field(default_factory=dict)
    sessions: set[str] = field(default_factory=set)
    """The claimed operators that the present leader has accepted."""
    expedited: set[str] = field(default_factory=set)
    """The operators whose next session is urgent."""
    watched: set[str] = field(default_factory=set)
    is_member: bool = False
    """Whether a leader has accepted one of its operators. Until then the directory is withheld."""
    has_stale_revocations: bool = False
    is_moving: bool = False
    policy: Policy | None = None
    """The last one that the host was sent."""
    outbox: DeliveryOutbox = field(init=False)

    def __post_init__(self) -> None:
        self.outbox = DeliveryOutbox(self.connection, _MESSAGES_PER_FRAME)

    def send(self, frame: wire.ReplicaFrame) -> None:
        wire.send_frame(self.connection, frame)


class Router:
    def __init__(self, state: ReplicaState, authority: Authority, counters: Counter[str]) -> None:
        self.hosts: set[Host] = set()
        self.routes: dict[str, Host] = {}
        self.policy = Policy()
        self.revocations = SignedRevocations(state, authority)
        self.has_leader = asyncio.Event()
        self.is_standby = False
        """The last leader has chosen this replica to keep a copy of the registry, and to replace it."""
        self.on_revocation: Callable[[], None] = lambda: None
        self.on_rotation: Callable[[bytes], None] = lambda _: None
        """Gets `Publication.rotation`, before hosts get that publication's policy."""
        self.begin_check: Callable[[], int] = lambda: 0
        self.on_checked: Callable[[int], None] = lambda _: None
        """These two are the methods of `Continuity`."""
        self._state, self._authority = state, authority
        self._counters = counters
        self._send_event: Callable[[uplink.Event], None] | None = None
        self._reset_queues()
        self.directory: dict[str, wire.DirectoryEntry] = {}
        self._unconfirmed: set[str] = set()
        """The names in `directory` that the present leader has yet to send."""
        self._watchers: dict[str, set[Host]] = {}
        self._calls: dict[int, asyncio.Future[uplink.Reply | None]] = {}
        self._first_expiry = inf
        self._identifiers = itertools.count()

    def _reset_queues(self) -> None:
        self._relay_queue = RelayQueue(self._relay_event)
        self._bulk_queue = RelayQueue(self._relay_event, is_bulk=True)
        self._attach_queue = AttachQueue[Host]()

    @property
    def addresses(self) -> tuple[str, ...]:
        return self.policy.addresses

    # The leader's side

    def collect_copies(self) -> uplink.Copies:
        state = self._state
        tables = dict(state.generations), dict(state.removals), state.band_plan, list(state.member_names)
        return uplink.Copies(*tables, state.epoch, state.settings)

    def open_uplink(self, address: str, send_event: Callable[[uplink.Event], None]) -> None:
        self._send_event = send_event
        rotation = msgspec.msgpack.encode(read_rotation(self._authority))
        copies, has_directory = self.collect_copies(), bool(self.directory)
        send_event(uplink.Hello(address, get_build(), copies, rotation, has_directory, self.begin_check()))

    def request_check(self) -> None:
        if self.has_leader.is_set():
            self._relay_event(uplink.CheckRequest(self.begin_check()))

    def close_uplink(self) -> None:
        """End all sessions. The directory stays, so a change of leader marks nobody offline."""
        self._send_event = None
        self._reset_queues()
        self.has_leader.clear()
        for host in self.hosts:
            if host.sessions:
                host.sessions.clear()
                host.outbox.discard_waiting()
                host.send(wire.LeaderLost())
        for future in self._calls.values():
            if not future.done():
                future.set_result(None)

    def publish(self, publication: uplink.Publication) -> None:
        if self._send_event is None:
            return
        self._relay_queue.acknowledge_relays(publication.relay_count)
        self._bulk_queue.acknowledge_relays(publication.bulk_relay_count)
        self._update_state(publication)
        has_directory = publication.is_last_part or (publication.is_first_part and bool(self.directory))
        changed_entries = self._update_directory(self._complete_entries(publication))
        if publication.revocations or publication.removals:
            self._merge_revocations(publication.revocations, publication.removals)
        if publication.rotation:
            self.on_rotation(publication.rotation)
            self._broadcast_revocations(self.revocations.update_signatures())
        if publication.policy is not None:
            self._apply_policy(publication.policy)
        if has_directory and not self.has_leader.is_set():
            self.has_leader.set()
            for host in self.hosts:
                for operator in host.claims:
                    self._queue_claim(host, operator)
        for host, items in changed_entries.items():
            self._send_entries(host, items)
        self._open_sessions(publication.accepted)
        for attachment_id, rejection in publication.rejected:
            if (claimant := self._find_claimant(rejection.operator, attachment_id)) is not None:
                self._remove_claim(claimant, rejection)
        self._deliver_messages(publication.messages)
        if publication.is_paced is not None:
            self._attach_queue.is_paced = publication.is_paced
        self._attach_queue.record_answers(len(publication.accepted) + len(publication.rejected))
        self._forward_claims()
        for request in publication.connection_requests:
            self._deliver_connection_request(request)
        if publication.is_standby is not None:
            self.is_standby = publication.is_standby
        if publication.surplus_count:
            self._move_hosts(publication.surplus_count)
        for reply in publication.replies:
            future = self._calls.get(reply.call_id)
            if future is not None and not future.done():
                future.set_result(reply)

    def _complete_entries(self, publication: uplink.Publication) -> dict[str, wire.DirectoryEntry]:
        """With the last part of a leader's directory, add the removal of each name that no part had."""
        if publication.is_first_part:
            self._unconfirmed = set(self.directory)
        if self._unconfirmed:
            self._unconfirmed.difference_update(publication.directory)
        if not publication.is_last_part:
            return publication.directory
        removed, self._unconfirmed = self._unconfirmed, set()
        return dict.fromkeys(removed, _UNKNOWN_ENTRY) | publication.directory

    def _update_state(self, publication: uplink.Publication) -> None:
        state = self._state
        if publication.check_number:
            self.on_checked(publication.check_number)
        if publication.epoch or publication.is_snapshot:
            state.record_epoch(publication.epoch)
        state.member_names.merge_rows(dict.fromkeys(publication.member_names, True))
        state.revisions.merge_rows(publication.revisions)
        state.replicas.merge_rows(publication.replicas)

    async def call_leader(self, request: admin.AnyRequest, result_type: type[Result]) -> Result:
        """Raise UndecidedError if no leader answers. The request may then have taken effect."""
        call_id, timeout_s = next(self._identifiers), CALL_TIMEOUT_S
        try:
            async with asyncio.timeout(timeout_s) as deadline:
                while not self.has_leader.is_set():
                    await self.has_leader.wait()
                if isinstance(request, admin.ReadRows):  # The uplink's heartbeats detect a lost leader.
                    timeout_s = admin.BACKUP_TIMEOUT_S
                    deadline.reschedule(asyncio.get_running_loop().time() + timeout_s)
                self._calls[call_id] = asyncio.get_running_loop().create_future()
                self._relay_event(uplink.Call(call_id, request))
                reply = await self._calls[call_id]
        except TimeoutError:
            raise UndecidedError(f"no leader answered within {timeout_s:g} s") from None
        finally:
            self._calls.pop(call_id, None)
        if reply is None:
            raise UndecidedError("the leader changed during the request; repeat it")
        if reply.error:
            raise (ConflictError if reply.is_conflict else InputError)(reply.error)
        return msgspec.msgpack.decode(reply.content, type=result_type)

    def report_registry_latency(self, latency_s: float) -> None:
        if self.is_standby:
            self._relay_event(uplink.RegistryLatency(latency_s))

    # The hosts' side

    def add_claim(self, host: Host, identity: Identity, address: str) -> None:
        """Route the operator of a verified certificate to `host`, and ask the leader for its session."""
        operator = identity.name
        if self.revocations.is_revoked(host.identity):
            self._disconnect_revoked_host(host)
        elif self.revocations.is_revoked(identity):
            self.refuse_claim(host, reject_revoked(operator))
        else:
            previous = self.routes.get(operator)
            if previous is not None and previous is not host:
                self._remove_claim(previous, reject_duplicate(operator))
            self.routes[operator] = host
            self._first_expiry = min(self._first_expiry, identity.expires_at)
            host.claims[operator] = uplink.Attach(
                identity,
                next(self._identifiers),
                address,
                host.identity.public_key,
                host.connection.peer_build,
            )
            if self.has_leader.is_set():
                self._queue_claim(host, operator)
                self._forward_claims()

    def expedite_claim(self, host: Host, operator: str) -> None:
        if operator not in host.sessions:
            host.expedited.add(operator)
        if self._attach_queue.try_take_claim(host, operator):
            self._forward_claim(host, operator)

    def report_refused_build(self, operator: str, build: Build) -> None:
        self._counters["refused_claims"] += 1
        self._relay_event(uplink.Refusal(operator, build))

    def merge_member_revocations(self, host: Host, entries: Mapping[str, Revocation]) -> None:
        """Adopt those of `entries` that this replica lacks. `host` gets the whole list with its session."""
        host.has_stale_revocations = True
        generations = self.revocations.verify_new_entries(entries)
        removals = self.revocations.verify_new_removals(entries)
        if generations or removals:
            self._merge_revocations(generations, removals)
            if self._send_event is not None:
                self._send_event(uplink.Copies(generations, removals))

    def merge_member_policy(self, copy: PolicyCopy) -> None:
        """Adopt the band plan and the settings in a member's `copy`, if this replica's are older."""
        is_newer = copy.is_ahead_of(PolicyCopy(self._state.band_plan, settings=self._state.settings))
        if is_newer and self._authority.is_signature_valid(copy.encode_statement(), copy.signature):
            self._state.record_band_plan(copy.band_plan)
            self._state.record_settings(copy.settings)
            if self._send_event is not None:
                self._send_event(uplink.Copies(band_plan=copy.band_plan, settings=copy.settings))

    def request_connection(self, host: Host, peer: str) -> None:
        if host.sessions:
            self._counters["connection_requests"] += 1
            request = uplink.ConnectionRequest(next(iter(host.sessions)), peer)
            if not self._deliver_connection_request(request):
                self._relay_event(request)

    def refuse_claim(self, host: Host, rejection: wire.Rejected) -> None:
        self._counters["refused_claims"] += 1
        host.send(self.explain_revocation(rejection.operator) if rejection.kind == "revoked" else rejection)

    def explain_revocation(self, operator: str) -> wire.Rejected:
        """Return the refusal of a revoked certificate of `operator`."""
        if self.revocations.has_valid_key(operator):
            return reject_replaced(operator, self.revocations.get_removal(operator).epoch)
        return reject_revoked(operator)

    def relay_messages(self, host: Host, messages: list[tuple[str, AgentMessage]]) -> None:
        sessions = host.sessions
        urgent: list[tuple[str, AgentMessage]] = []
        bulk: list[tuple[str, AgentMessage]] = []
        for item in messages:
            if item[0] in sessions:
                (bulk if is_bulk_message(item[1]) else urgent).append(item)
        self._counters["relayed_messages"] += (relayed_count := len(urgent) + len(bulk))
        if relayed_count < len(messages):
            self._counters["dropped_messages"] += len(messages) - relayed_count
        replaced_count = self._bulk_queue.push_messages(bulk) + self._relay_queue.push_messages(urgent)
        self._counters["coalesced_messages"] += replaced_count

    def add_watches(self, host: Host, names: list[str]) -> None:
        host.watched.update(names)
        if host.is_member:
            self._start_watches(host, names)

    def disconnect_expired_hosts(self, now: float) -> None:
        """End the sessions of expired certificates. The host's other operators reconnect."""
        if now <= self._first_expiry:
            return
        self._first_expiry = inf
        for operator, host in self.routes.items():
            if (expires_at := host.claims[operator].identity.expires_at) < now:
                host.connection.close(f"the certificate of {operator!r} has expired")
            self._first_expiry = min(self._first_expiry, expires_at)

    def remove_host(self, host: Host) -> None:
        self.hosts.discard(host)
        self._attach_queue.remove_host(host)
        for operator in host.claims:
            del self.routes[operator]
        if host.is_moving:
            timeout_s = _MOVE_TIMEOUT_S + SECONDS_PER_MEMBER * len(self.directory)
            asyncio.get_running_loop().call_later(timeout_s, self._detach_operators, list(host.claims))
        else:
            self._detach_operators(host.claims)
        host.claims.clear()
        host.sessions.clear()
        for name in host.watched if host.is_member else ():
            self._watchers[name].discard(host)
            if not self._watchers[name]:
                del self._watchers[name]

    def _relay_event(self, event: uplink.Event) -> None:
        if self._send_event is not None and self.has_leader.is_set():
            self._send_event(event)

    def _detach_operators(self, operators: Iterable[str]) -> None:
        """The leader ignores this for an operator that has attached at another replica."""
        for operator in operators:
            if operator not in self.routes:
                self._relay_event(uplink.Detach(operator))

    def _move_hosts(self, operator_count: int) -> None:
        candidates = [host for host in self.hosts if host.sessions and not host.is_moving]
        for host in candidates[balancing.MIN_HOST_COUNT :]:
            if len(host.sessions) <= operator_count:
                operator_count -= len(host.sessions)
                host.is_moving = True
                host.send(wire.Move())

    def _queue_claim(self, host: Host, operator: str) -> None:
        self._attach_queue.add_claim(host, operator)
        if operator in host.expedited:
            self.expedite_claim(host, operator)

    def _forward_claims(self) -> None:
        for host, operator in self._attach_queue.take_claims():
            self._forward_claim(host, operator)

    def _forward_claim(self, host: Host, operator: str) -> None:
        if (claim := host.claims.get(operator)) is None:  # Another host has claimed it meanwhile.
            self._attach_queue.record_answers(1)
            return
        self._send_policy(host)
        self._relay_event(claim)

    def _send_policy(self, host: Host) -> None:
        if host.policy is not self.policy:
            host.policy = self.policy
            host.send(wire.PolicyChanged(self.policy))

    def _apply_policy(self, policy: Policy) -> None:
        signature = self._authority.sign(PolicyCopy.extract_from(policy).encode_statement())
        if (policy := msgspec.structs.replace(policy, copy_signature=signature)) == self.policy:
            return
        self.policy = policy
        self._state.record_band_plan(policy.band_plan)
        self._state.record_settings(policy.settings)
        for host in self.hosts:
            if host.policy is not None:
                self._send_policy(host)

    def _deliver_connection_request(self, request: uplink.ConnectionRequest) -> bool:
        """Return whether the receiver has a session at this replica."""
        host = self.routes.get(request.receiver)
        if host is None or request.receiver not in host.sessions:
            return False
        host.send(
            wire.ConnectionRequested(request.sender, self.directory.get(request.sender, _UNKNOWN_ENTRY))
        )
        return True

    def _find_claimant(self, operator: str, attachment_id: int) -> Host | None:
        host = self.routes.get(operator)
        return host if host and host.claims[operator].attachment_id == attachment_id else None

    def _remove_claim(self, host: Host, rejection: wire.Rejected) -> None:
        del self.routes[rejection.operator], host.claims[rejection.operator]
        host.sessions.discard(rejection.operator)
        self.refuse_claim(host, rejection)

    def _disconnect_revoked_host(self, host: Host) -> None:
        self.refuse_claim(host, reject_revoked(host.identity.name))
        host.connection.close("the certificate was revoked")

    def _merge_revocations(
        self, generations: Mapping[str, int], removals: Mapping[str, RemovalRecord]
    ) -> None:
        if raised := self.revocations.raise_generations(generations, removals):
            for host in self.hosts:
                if self.revocations.is_revoked(host.identity):
                    self._disconnect_revoked_host(host)
            self._broadcast_revocations(raised)
            self.on_revocation()

    def _broadcast_revocations(self, entries: dict[str, Revocation]) -> None:
        for host in self.hosts if entries else ():
            if host.is_member:
                host.send(wire.Revocations(entries))
            else:
                host.has_stale_revocations = True

    def _open_sessions(self, accepted: Iterable[tuple[str, int]]) -> None:
        opened: defaultdict[Host, list[str]] = defaultdict(list)
        for operator, attachment_id in accepted:
            if (claimant := self._find_claimant(operator, attachment_id)) is not None:
                opened[claimant].append(operator)
        for host, operators in opened.items():
            if not host.is_member:
                host.is_member = True
                if host.has_stale_revocations:
                    host.send(wire.Revocations(self.revocations.entries))
                self._start_watches(host, list(host.watched))
            host.sessions.update(operators)
            host.expedited.difference_update(operators)
            host.outbox.reset_ranges(operators)
            host.send(wire.Opened(operators))

    def _start_watches(self, host: Host, names: list[str]) -> None:
        for name in names:
            self._watchers.setdefault(name, set()).add(host)
        self._send_entries(host, [(name, self.directory.get(name, _UNKNOWN_ENTRY)) for name in names])

    def _update_directory(
        self, entries: Mapping[str, wire.DirectoryEntry]
    ) -> dict[Host, list[tuple[str, wire.DirectoryEntry]]]:
        """Return the changed entries that each host watches."""
        changes: defaultdict[Host, list[tuple[str, wire.DirectoryEntry]]] = defaultdict(list)
        for item in entries.items():
            name, entry = item
            if self.directory.get(name, _UNKNOWN_ENTRY) != entry:
                self.directory[name] = entry
                for host in self._watchers.get(name, ()):
                    changes[host].append(item)
        return changes

    @staticmethod
    def _send_entries(host: Host, items: list[tuple[str, wire.DirectoryEntry]]) -> None:
        for start in range(0, len(items), wire.MAX_ITEMS_PER_FRAME):
            host.send(wire.DirectoryChanges(dict(items[start : start + wire.MAX_ITEMS_PER_FRAME])))

    def _deliver_messages(self, messages: list[tuple[str, LeaderMessage]]) -> None:
        batches: defaultdict[Host, list[tuple[str, LeaderMessage]]] = defaultdict(list)
        get_route = self.routes.get
        for item in messages:
            host = get_route(item[0])
            if host is not None and item[0] in host.sessions:
                batches[host].append(item)
        for host, batch in batches.items():
            host.outbox.push_messages(batch)
            host.connection.flush()
        self._counters["delivered_messages"] += len(messages)
