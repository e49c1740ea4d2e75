"""One term of leadership: drives `core.Leader` and the membership over a registry lease.

Each step handles a share of the queued events, and hands its writes and publications to the `pipeline`. That
commits the writes in one fenced transaction (or confirms the lease), and only then publishes to the replicas.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Mapping
from math import inf
from operator import attrgetter
from sys import intern

import msgspec

from chanmesh.control_protocol.refusals import reject_duplicate, reject_revoked
from chanmesh.control_protocol.wire import DirectoryEntry, Rejected
from chanmesh.coordinator import admin, uplink
from chanmesh.coordinator.leadership.administration import Administration
from chanmesh.coordinator.leadership.balancing import count_surplus
from chanmesh.coordinator.leadership.directory import DirectoryPublisher
from chanmesh.coordinator.leadership.epoch_floor import MAX_EPOCHS_PER_S, EpochFloor
from chanmesh.coordinator.leadership.links import EventQueue, ReplicaLink
from chanmesh.coordinator.leadership.membership import MembershipChanges
from chanmesh.coordinator.leadership.pipeline import CommitPipeline, StepResult
from chanmesh.coordinator.leadership.rotation import Rotation
from chanmesh.coordinator.leadership.status import ChangeLister
from chanmesh.coordinator.leadership.tables import apply_writes, split_core_rows
from chanmesh.coordinator.leadership.trends import TrendTable
from chanmesh.coordinator.registry.interface import Lease
from chanmesh.coordinator.replica_state import LATEST, ReplicaList, ReplicaState
from chanmesh.core.io import LeaderOutput
from chanmesh.core.leader import Leader, StartKind, TermStart
from chanmesh.core.leader.rows import CORE_PREFIX
from chanmesh.core.leader.sessions import SECONDS_PER_MEMBER
from chanmesh.errors import ChanmeshError, ConflictError, IncompatibleReplicaError, InputError
from chanmesh.migration.registry import convert_registry, read_stored_epoch
from chanmesh.net.pki import Authority
from chanmesh.versions import Build
from chanmesh.wire.control import Presence, Sync

logger = logging.getLogger(__name__)

REATTACH_TIMEOUT_S = 4.0
"""How long the operators of a lost replica stay online, so that they can move to another unnoticed."""

STANDBY_COUNT = 2
"""Each standby reads every commit from etcd, so not all followers are one."""

_MAINTENANCE_INTERVAL_S = 1.0
_DIRECTORY_CHECK_INTERVAL_S = 0.02
_UNPACED_START_S = 30.0
"""After a cold start, changes wait for the reports of idle agents too, so all sessions open at once."""


class Leadership:
    def __init__(
        self,
        lease: Lease,
        stored: Mapping[str, bytes],
        address: str,
        create_leader: Callable[..., Leader],
        is_nightly_enabled: bool,
        counters: Counter[str],
        state: ReplicaState,
        local_directory: Mapping[str, DirectoryEntry],
        authority: Authority,
        start_kind: StartKind,
        copies: uplink.Copies,
    ) -> None:
        """`state`, `local_directory` and `copies` are those of the replica that leads.

        It may run in a thread while the replica has no uplink. Members can then change only the rows of
        `state` that `copies` has, and the replica's `Hello` brings those changes.
        """
        self._state = state
        self._address = address
        self._is_nightly_enabled = is_nightly_enabled
        self._counters = counters
        try:
            self._writes = convert_registry(stored)
        except ChanmeshError as error:
            raise IncompatibleReplicaError(f"{error}; upgrade this replica") from error
        core_rows, stored = split_core_rows(apply_writes(stored, self._writes))
        self._administration = administration = Administration(stored, self._writes, authority)
        self._membership, self._schedule = administration.membership, administration.schedule
        self._schedule.merge_copy(copies.settings, time.time())
        self._schedule.assign_missing_version(is_from_backup=False)
        membership = self._membership
        membership.add_member_names(copies.member_names)
        membership.changes.member_names = sorted(membership.member_names.difference(copies.member_names))
        membership.merge_revocations(copies.generations, copies.removals)
        membership.changes.unapplied_removals.clear()
        if state.has_copied_registry:
            membership.delete_inherited_invitations()
            logger.warning(
                "the directory is a copy, so the registry may be behind; dropping open invitations"
            )
        self._epoch_floor = EpochFloor(stored, self._writes, authority.created_at)
        highest_epoch = max(read_stored_epoch(core_rows), state.epoch)
        self._minimum_epoch = self._epoch_floor.advance_past(highest_epoch, time.time())
        self._started_at = time.monotonic()
        self._paced_from = self._started_at + (0.0 if start_kind is StartKind.CONTINUED else _UNPACED_START_S)
        start = TermStart(
            kind=start_kind,
            minimum_epoch=self._minimum_epoch,
            seen_epoch=state.epoch,
            removals={name: membership.get_removal(name) for name in membership.removals},
            saved_revisions=state.revisions,
            list_member_names=lambda: membership.member_names.difference(self._schedule.settings.relays),
        )
        self._core = create_leader(core_rows, self._started_at, start, wall_clock=time.time)
        membership.get_next_epoch = lambda: self._core.next_epoch
        membership.has_core_record = self._core.has_record
        membership.list_offline_members = self._core.list_offline
        self._links: list[ReplicaLink] = []
        self._cold_start_count = self._loss_count = 0
        self._handle_cold_start()
        self._policy = administration.build_policy()
        self._detached = set(self._membership.members)
        """Includes every member without a session."""
        self._events = EventQueue()
        self._is_step_due = asyncio.Event()
        self._routes: dict[str, ReplicaLink] = {}
        self._reattach_deadlines: dict[str, float] = {}
        is_continued = start_kind is StartKind.CONTINUED
        self._directory = DirectoryPublisher(
            membership, self._core.get_presence, state, local_directory, is_continued
        )
        for operator, entry in local_directory.items() if is_continued else ():
            if entry.presence is Presence.OFFLINE:  # The others count as online while they reconnect.
                self._core.on_disconnected(operator)
        self._queries: list[tuple[ReplicaLink, uplink.Call]] = []
        self._trends = TrendTable()
        self._maintenance_at = 0.0
        self._has_unrecorded_writes = False
        self._core_lock = asyncio.Lock()
        """Held while a thread steps the core."""
        self._lister = ChangeLister(self._core, self._core_lock)
        self._listing: asyncio.Task[admin.CooperativeStatus] | None = None
        self._listing_calls: list[tuple[ReplicaLink, int]] = []
        self._next_listing_calls: list[tuple[ReplicaLink, int]] = []
        """The calls that have arrived after `_listing` began."""
        self.pipeline = CommitPipeline(
            lease, counters, state.record_epoch, self._publish, self._is_step_due.set
        )
        """Run it beside `run`."""

    def submit(self, link: ReplicaLink, event: uplink.Event | None) -> None:
        """Queue an event from a replica. None means that the link has closed."""
        self._events.add_event(link, event)
        self._is_step_due.set()

    def report_refused_replica(self, host: str, build: Build) -> None:
        self._administration.replicas.record_refusal(host, build)

    async def run(self) -> None:
        """Step until cancelled. While a transaction is in flight, only a backlog is worth another step."""
        loop, pipeline, wake_at = asyncio.get_running_loop(), self.pipeline, 0.0
        try:
            while True:
                self._is_step_due.clear()
                is_due = self._events or wake_at <= time.monotonic() or self._is_listing_done
                has_backlog = self._events.has_backlog or self._core.has_backlog
                if is_due and (pipeline.is_idle or (has_backlog and pipeline.has_room)):
                    wake_at = await self._run_step()
                    is_ahead = self._core.epoch >= self._get_highest_allowed_epoch()
                    await asyncio.sleep(2 / MAX_EPOCHS_PER_S if is_ahead else 0)
                elif is_due:
                    await self._is_step_due.wait()
                else:
                    # The event loop's timers have a resolution of one millisecond.
                    timer = loop.call_later(max(wake_at - time.monotonic(), 0) + 0.001, self._is_step_due.set)
                    await self._is_step_due.wait()
                    timer.cancel()
        finally:
            for link in self._links:
                link.is_closed = True
            if self._listing is not None:
                self._listing.cancel()

    async def collect_status(self, lists_changes: bool) -> admin.CooperativeStatus:
        """Return the status as of the last step, which may have yet to commit."""
        changes = await self._lister.list_changes() if lists_changes else []
        async with self._core_lock:
            changes.sort(key=attrgetter("age_s"), reverse=True)
            return msgspec.structs.replace(self._get_status(), changes=tuple(changes))

    def _get_status(self) -> admin.CooperativeStatus:
        """Return the status without its changes."""
        self._record_decisions()
        status = self._core.get_status(time.monotonic(), lists_changes=False)
        administration, members = self._administration, self._membership.members
        unrecorded = self._membership.list_unrecorded_members()
        health = administration.health.summarize_members(administration.requirements, unrecorded, time.time())
        offline = tuple(sorted({*status.offline, *unrecorded, *filter(members.get, self._detached)}))
        attempts = tuple(sorted(status.attempts, key=attrgetter("age_s"), reverse=True))
        relays = filter(self._routes.get, self._schedule.settings.relays)  # A dedicated one sends no `Sync`.
        online_count = status.online_count + sum(not self._core.has_session(name) for name in relays)
        status = msgspec.structs.replace(
            status, online_count=online_count, offline=offline, attempts=attempts
        )
        return admin.CooperativeStatus(
            **msgspec.structs.asdict(status),
            leader=self._address,
            replicas=tuple(
                admin.ReplicaStatus(link.address, len(link.attachments), link.build.release)
                for link in self._links
            ),
            down_replicas=administration.replicas.list_down(self._list_connected_replicas()),
            outdated_replicas=administration.replicas.list_refused(),
            trends=self._trends.list_trends(attempts),
            unbound=health.unbound,
            overdue=health.overdue,
            member_count=len(members) + len(unrecorded),
            settings=self._schedule.settings,
            next_nightly_at=self._schedule.next_run_at if self._is_nightly_enabled else None,
            last_nightly_at=self._schedule.last_run_at,
            decided_at=self._schedule.get_decision_times(),
            conditions=health.conditions,
            versions=health.versions,
            authority=administration.get_authority_status(),
            band_plan=administration.band_plan.plan,
            band_plan_schedule=administration.band_plan.schedule,
        )

    def count_operators(self) -> dict[str, int]:
        """Return the count at each connected replica, by its address."""
        return {link.address: len(link.attachments) for link in self._links}

    def get_standby_latency(self) -> float:
        return min((link.registry_latency_s for link in self._links if not link.is_local), default=inf)

    def get_core_counters(self) -> Mapping[str, int]:
        return self._core.counters

    async def _run_step(self) -> float:
        """Return when to step again without an event."""
        now = time.monotonic()
        if now >= self._maintenance_at:
            self._run_maintenance(now)
        self._handle_events()
        published = self._administration.band_plan
        self._core.set_band_plan(
            published.plan, published.version, published.schedule.announcement is not None
        )
        output = await self._step_core(now)
        self._handle_cold_start()
        self._prepare_publications(output)
        writes = self._writes | {CORE_PREFIX + key: value for key, value in output.writes.items()}
        if self._writes:
            self._writes.clear()
            self._policy = self._administration.build_policy()
        self._has_unrecorded_writes |= bool(output.writes)
        row_calls = self._answer_queries()
        publications = self._take_publications()
        needs_fence = output.needs_fence or any(
            each.replies or each.is_snapshot or each.check_number for _, each in publications
        )
        step = StepResult(writes, needs_fence or bool(row_calls), self._core.epoch, publications, row_calls)
        self.pipeline.add_step(step)
        self._counters["leader_steps"] += 1
        self._counters["leader_step_microseconds"] += int((time.monotonic() - now) * 1e6)
        check_at = now + _DIRECTORY_CHECK_INTERVAL_S if self._directory.has_unchecked else inf
        return min(self._maintenance_at, check_at, inf if output.wake_at is None else output.wake_at)

    def _take_publications(self) -> list[tuple[ReplicaLink, uplink.Publication]]:
        """The local replica comes first, because its link is the oldest."""
        publications, empty = [], uplink.Publication()
        for link in self._links:
            publication = link.publication
            if link.policy != self._policy:
                # Each phase of a rotation changes the policy.
                publication.rotation = msgspec.msgpack.encode(self._administration.rotation.latest)
                publication.policy = self._policy
            link.policy = self._policy
            if publication != empty:
                publications.append((link, publication))
                link.publication = uplink.Publication()
        return publications

    def _publish(self, link: ReplicaLink, publication: uplink.Publication) -> None:
        publication.is_last_part = publication.is_snapshot and link.is_local
        link.downlink.publish(publication)
        if publication.is_snapshot and not link.is_local:
            self._directory.send_copies(link)

    async def _step_core(self, now: float) -> LeaderOutput:
        """A commit of 100,000 votes takes seconds, in which the event loop must keep sending heartbeats."""
        if not self._core.may_decide_large_attempt:
            return self._core.step(now)
        async with self._core_lock:
            return await asyncio.to_thread(self._core.step, now)

    def _handle_cold_start(self) -> None:
        """Follow the cold starts and the losses that the core has found since the last call."""
        counters = self._core.counters
        if self._loss_count != (loss_count := counters["new_history_count"]):
            self._loss_count = loss_count
            self._membership.delete_inherited_invitations()
            logger.warning("the registry has lost epochs; asking the members for their states")
        if self._cold_start_count != (cold_start_count := counters["cold_start_count"]):
            self._cold_start_count = cold_start_count
            known = self._state.replicas.get(LATEST)
            self._administration.replicas.on_cold_start(known.addresses if known else ())
            self._administration.replicas.record_connected(self._list_connected_replicas())
        if self._core.epoch > self._get_highest_allowed_epoch() + 1:
            # A lost history was ahead of the clock, and the core has continued above it.
            self._minimum_epoch = self._epoch_floor.continue_from(self._core.epoch, time.time())
            self._started_at = time.monotonic()

    def _get_highest_allowed_epoch(self) -> float:
        return self._minimum_epoch + (time.monotonic() - self._started_at) * MAX_EPOCHS_PER_S

    def _run_maintenance(self, now: float) -> None:
        self._maintenance_at = now + _MAINTENANCE_INTERVAL_S
        self._epoch_floor.advance_past(self._core.epoch, time.time())
        for operator in [name for name, deadline in self._reattach_deadlines.items() if deadline <= now]:
            self._end_session(operator)
        if self._is_nightly_enabled and self._schedule.take_due_run(time.time()):
            logger.info("starting the scheduled nightly run")
            self._core.request_solve(is_cold=False)
        if self._has_unrecorded_writes:
            self._record_decisions()
        self._administration.run_maintenance(self._routes)
        self._trends.add_samples(self._core.list_attempts(now))
        for link in self._links:
            link.publication.epoch, link.publication.is_paced = self._core.epoch, now >= self._paced_from
            link.publication.surplus_count = count_surplus(
                len(link.attachments), len(self._routes), len(self._links)
            )

    def _list_connected_replicas(self) -> set[str]:
        return {link.address for link in self._links}

    def _record_replicas(self) -> None:
        self._administration.replicas.record_connected(self._list_connected_replicas())
        for index, link in enumerate(each for each in self._links if each.address != self._address):
            link.publication.is_standby = index < STANDBY_COUNT

    def _record_decisions(self) -> None:
        self._has_unrecorded_writes = False
        for summary in self._schedule.record_decisions(self._core.list_summaries(), time.time()):
            logger.info("epoch decided", extra=msgspec.structs.asdict(summary))

    def _handle_events(self) -> None:
        for link, event in self._events.take_share():
            match event:
                case uplink.Relay():
                    self._handle_relay(link, event)
                case uplink.Attach():
                    self._attach_operator(link, event)
                case uplink.Detach(operator):
                    if operator in link.attachments:
                        self._end_session(operator)
                case uplink.Call():
                    self._handle_call(link, event)
                case uplink.Refusal(operator, build):
                    self._administration.health.record_refusal(operator, build, time.time())
                case uplink.Hello(address, build, copies, rotation, has_directory, check_number):
                    link.address, link.build, link.has_directory = address, build, has_directory
                    link.publication.is_snapshot, link.publication.check_number = True, check_number
                    link.publication.is_paced = time.monotonic() >= self._paced_from
                    self._links.append(link)
                    self._record_replicas()
                    announcement = msgspec.msgpack.decode(rotation, type=Rotation)
                    self._administration.rotation.merge_announcement(announcement, time.monotonic())
                    self._merge_copies(copies)
                case uplink.CheckRequest(number):
                    link.publication.check_number = number
                case uplink.RegistryLatency(latency_s):
                    link.registry_latency_s = latency_s
                case uplink.Copies():
                    self._merge_copies(event)
                case uplink.ConnectionRequest(_, receiver):
                    if receiver in self._routes:
                        self._routes[receiver].publication.connection_requests.append(event)
                case None:
                    self._remove_link(link)

    def _handle_relay(self, link: ReplicaLink, relay: uplink.Relay) -> None:
        """All tables share one copy of each name, which saves most of a lookup's cache misses."""
        attachments, receive = link.attachments, self._core.receive
        record_sync = self._administration.health.record_sync
        for name, message in relay.messages:
            if (operator := intern(name)) in attachments:
                receive(operator, message)
                if type(message) is Sync:
                    record_sync(operator, message)
        link.publication.relay_count += not relay.is_bulk
        link.publication.bulk_relay_count += relay.is_bulk
        self._counters["leader_messages"] += len(relay.messages)

    def _merge_copies(self, copies: uplink.Copies) -> None:
        self._core.on_replica_epoch(copies.epoch)
        if copies.band_plan is not None:
            self._administration.merge_band_plan(copies.band_plan)
        self._schedule.merge_copy(copies.settings, time.time())
        self._membership.add_member_names(copies.member_names)
        self._membership.merge_revocations(copies.generations, copies.removals)
        self._end_revoked_sessions()

    def _attach_operator(self, link: ReplicaLink, claim: uplink.Attach) -> None:
        operator = intern(claim.operator)
        if not self._membership.admit(claim):
            link.publication.rejected.append((claim.attachment_id, reject_revoked(operator)))
            return
        self._end_revoked_sessions()
        self._remove_route(operator, reject_duplicate(operator))
        self._routes[operator], link.attachments[operator] = link, claim.attachment_id
        self._detached.discard(operator)
        link.publication.accepted.append((operator, claim.attachment_id))

    def _remove_route(self, operator: str, rejection: Rejected | None) -> None:
        self._reattach_deadlines.pop(operator, None)
        link = self._routes.pop(operator, None)
        if link is not None:
            attachment_id = link.attachments.pop(operator)
            if rejection is not None:
                link.publication.rejected.append((attachment_id, rejection))

    def _end_session(self, operator: str, rejection: Rejected | None = None) -> None:
        self._remove_route(operator, rejection)
        self._detached.add(operator)
        self._administration.health.record_disconnection(operator, time.time())
        self._core.on_disconnected(operator)

    def _end_revoked_sessions(self) -> None:
        changes = self._membership.changes
        while changes.rekeyed:
            operator = changes.rekeyed.pop()
            self._end_session(operator, reject_revoked(operator))
        while changes.removed:
            operator = changes.removed.pop()
            self._core.remove_member(operator)
            logger.info("member removed", extra={"operator": operator})
        self._apply_removals()

    def _apply_removals(self) -> None:
        unapplied = self._membership.changes.unapplied_removals
        while unapplied:
            operator, is_copy = unapplied.popitem()
            self._core.set_removal(operator, self._membership.get_removal(operator), is_copy)

    def _remove_link(self, link: ReplicaLink) -> None:
        if link in self._links:
            self._links.remove(link)
            self._record_replicas()
            logger.warning("replica disconnected", extra={"replica": link.address})
        deadline = time.monotonic() + REATTACH_TIMEOUT_S + SECONDS_PER_MEMBER * len(link.attachments)
        for operator in list(link.attachments):
            self._remove_route(operator, None)
            self._reattach_deadlines[operator] = deadline

    def _handle_call(self, link: ReplicaLink, call: uplink.Call) -> None:
        request = call.request
        result: object = None
        try:
            match request:
                case admin.Solve():
                    result = admin.SolveReceipt(self._core.epoch)
                    self._core.request_solve(is_cold=request.kind == "cold")
                case admin.Audit():
                    result = admin.AuditReceipt(self._core.epoch, self._core.request_audit())
                case admin.ConfirmRegistry():
                    self._core.confirm_registry()
                    logger.info("registry confirmed")
                case admin.GetEpoch():
                    result = self._core.find_epoch_record(request.epoch)
                case admin.ListParticipants():
                    result = self._core.list_participants(request.id)
                case admin.CancelAttempt():
                    self._core.cancel_attempt(request.id)
                case admin.GetStatus(lists_changes=True):
                    self._next_listing_calls.append((link, call.call_id))
                    return
                case admin.GetStatus() | admin.ListMembers() | admin.ReadRows():
                    self._queries.append((link, call))
                    return
                case _:
                    result = self._administration.handle_request(request, self._list_connected_replicas())
                    if isinstance(result, admin.Enrolment) and result.operator not in self._routes:
                        self._detached.add(result.operator)
            reply = uplink.Reply(call.call_id, msgspec.msgpack.encode(result))
        except (InputError, ConflictError) as error:
            reply = uplink.Reply(call.call_id, error=str(error), is_conflict=isinstance(error, ConflictError))
        self._end_revoked_sessions()
        link.publication.replies.append(reply)

    @property
    def _is_listing_done(self) -> bool:
        return self._listing is not None and self._listing.done()

    def _advance_listing(self) -> None:
        """Answer the calls for a status with changes. All that are waiting share the next one."""
        if self._listing is not None and self._listing.done():
            content, self._listing = msgspec.msgpack.encode(self._listing.result()), None
            for link, call_id in self._listing_calls:
                link.publication.replies.append(uplink.Reply(call_id, content))
        if self._listing is None and self._next_listing_calls:
            self._listing_calls, self._next_listing_calls = self._next_listing_calls, []
            self._listing = asyncio.create_task(self.collect_status(lists_changes=True))
            self._listing.add_done_callback(lambda _: self._is_step_due.set())

    def _answer_queries(self) -> list[tuple[ReplicaLink, int]]:
        """The replies leave after this step's commit. Return the calls that read the registry after it."""
        self._advance_listing()
        queries, self._queries, row_calls = self._queries, [], []
        contents: dict[admin.AnyRequest, bytes] = {}
        for link, call in queries:
            if isinstance(request := call.request, admin.ReadRows):
                row_calls.append((link, call.call_id))
                continue
            if request not in contents:
                result: object
                if isinstance(request, admin.ListMembers):
                    health, requirements = self._administration.health, self._administration.requirements
                    result = health.list_members(request, self._routes, requirements, time.time())
                else:
                    result = self._get_status()
                contents[request] = msgspec.msgpack.encode(result)
            link.publication.replies.append(uplink.Reply(call.call_id, contents[request]))
        return row_calls

    def _select_replica_list(self) -> dict[str, ReplicaList]:
        """Return the row for the replicas' states, if the known replicas differ from it."""
        addresses = self._administration.replicas.list_addresses()
        known = self._state.replicas.get(LATEST, ReplicaList(0.0, ()))
        changed_at = max(time.time(), known.changed_at + 1)
        return {} if addresses == known.addresses else {LATEST: ReplicaList(changed_at, addresses)}

    def _prepare_publications(self, output: LeaderOutput) -> None:
        membership = self._membership
        changes, membership.changes = membership.changes, MembershipChanges()
        directory = self._directory.update_entries(changes.directory, output.presence)
        revisions, replicas = (
            self._directory.select_new_revisions(output.messages),
            self._select_replica_list(),
        )
        for link in self._links:
            publication = link.publication
            publication.directory, publication.member_names = directory, changes.member_names
            publication.revisions, publication.replicas = revisions, replicas
            publication.revocations = (
                dict(membership.revocations) if publication.is_snapshot else changes.revocations
            )
            publication.removals = dict(membership.removals) if publication.is_snapshot else changes.removals
        get_route = self._routes.get
        for item in output.messages:
            route = get_route(item[0])
            if route is not None:
                route.publication.messages.append(item)
