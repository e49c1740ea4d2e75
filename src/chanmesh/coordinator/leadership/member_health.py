"""Each member's version, last contact and certificate, and the conditions that follow from them.

    outside_band_plan   It has a channel in force that the band plan lacks.
    expired             Its certificate has expired, or its issuer was retired. It needs `invite --replace`.
    outdated            Its agent last had another protocol version than the coordinator, so it is refused.
    never_started       It has joined, but its agent has never connected.
    expiring            Its certificate expires within `EXPIRY_WARNING_S`.
    old_authority       It has not renewed its certificate during the rotation in progress.
    old_band_plan       Its agent has not reported the latest band plan, so its channels may be outside it.

A row changes when a session starts or ends, and not when a member moves to a new leader. If the leader fails
first, the member was last seen when that leader last recorded its own activity.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Iterator, Mapping

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.coordinator import admin
from chanmesh.coordinator.leadership.membership import MICROSECONDS_PER_S, Member, Membership
from chanmesh.coordinator.leadership.rotation import Rotation
from chanmesh.coordinator.leadership.tables import Table
from chanmesh.net.pki import DAY_S
from chanmesh.versions import Build, get_build
from chanmesh.wire.control import Sync

EXPIRY_WARNING_S = 30 * DAY_S
ACTIVITY_INTERVAL_S = 60.0


class Requirements(Struct, frozen=True):
    """What a member's agent and certificate must satisfy."""

    rotation: Rotation
    band_plan_version: int = 0
    """0 without a plan."""
    relays: frozenset[str] = frozenset()
    """A dedicated relay has no channels, and reports no band plan."""


class HealthSummary(Struct, frozen=True):
    conditions: dict[admin.Condition, tuple[str, ...]]
    versions: dict[str, int]
    unbound: dict[str, int]
    overdue: dict[str, admin.OverdueRetunings]


def iterate_conditions(
    member: Member, requirements: Requirements, now: float, is_relay: bool = False
) -> Iterator[admin.Condition]:
    """Yield the most urgent condition first."""
    expires_at = float("inf") if member.expires_at is None else member.expires_at
    is_expired = expires_at < now or member.issuer_number < requirements.rotation.min_trusted_number
    has_started = member.build is not None or bool(member.address)
    if member.is_outside_band_plan and requirements.band_plan_version:
        yield "outside_band_plan"
    if is_expired:
        yield "expired"
    if member.build is not None and member.build.protocol_version != get_build().protocol_version:
        yield "outdated"
    if not has_started and not is_expired:
        yield "never_started"
    if not is_expired and expires_at < now + EXPIRY_WARNING_S:
        yield "expiring"
    if not is_expired and member.issuer_number < requirements.rotation.number:
        yield "old_authority"
    has_channels = has_started and not (is_relay and not member.band_plan_version)
    if has_channels and member.band_plan_version < requirements.band_plan_version:
        yield "old_band_plan"


def _select_without_plan(unrecorded: frozenset[str], requirements: Requirements) -> frozenset[str]:
    """A member whose row was lost with a registry has reported no band plan."""
    return unrecorded - requirements.relays if requirements.band_plan_version else frozenset()


def _get_overdue(member: Member) -> admin.OverdueRetunings | None:
    return admin.OverdueRetunings(*member.overdue) if member.overdue[0] else None


def _format_version(build: Build) -> str:
    return build.release or f"protocol {build.protocol_version}"


class HealthIndex:
    """What the summary needs of the members' rows, under one set of requirements."""

    def __init__(self, members: Table[Member], requirements: Requirements, now: float) -> None:
        self.requirements = requirements
        self.conditions: defaultdict[admin.Condition, set[str]] = defaultdict(set)
        self.build_counts: Counter[Build | None] = Counter()
        self.reporting: dict[str, Member] = {}
        """The members with unbound constraints or overdue retunings."""
        self._members = members
        self._builds: dict[str, Build | None] = {}
        self._changed = set(members)
        self._interval_number = now // ACTIVITY_INTERVAL_S
        members.on_change = self._changed.add

    def refresh_members(self, now: float) -> None:
        """Examine the changed rows and, once a minute, those whose condition depends on the time."""
        if self._interval_number != now // ACTIVITY_INTERVAL_S:
            self._interval_number, limit = now // ACTIVITY_INTERVAL_S, now + EXPIRY_WARNING_S
            due = (name for name, row in self._members.items() if (row.expires_at or limit) < limit)
            self._changed.update(due, self.conditions["expired"], self.conditions["expiring"])
        for names in self.conditions.values():
            names -= self._changed
        for name in self._changed:
            self.build_counts[self._builds.pop(name, None)] -= 1
            self.reporting.pop(name, None)
            if (member := self._members.get(name)) is not None:
                self._add_member(name, member, now)
        self._changed.clear()

    def _add_member(self, name: str, member: Member, now: float) -> None:
        self._builds[name] = member.build
        self.build_counts[member.build] += 1
        for condition in iterate_conditions(member, self.requirements, now, name in self.requirements.relays):
            self.conditions[condition].add(name)
        if member.unbound_count or member.overdue[0]:
            self.reporting[name] = member


class MemberHealth:
    """`now` is seconds since the Unix epoch."""

    def __init__(
        self, stored: Mapping[str, bytes], writes: dict[str, bytes | None], membership: Membership, now: float
    ) -> None:
        self._membership = membership
        self._members = membership.members
        self._activity = Table("activity", float, stored, writes)
        self._activity.setdefault("leader", now)
        self._has_inherited_sessions = True
        self._index: HealthIndex | None = None
        """The index of the members' conditions, or None before the first summary."""

    def record_disconnection(self, operator: str, seen_at: float) -> None:
        member = self._members.get(operator)
        if member is not None and member.is_connected:
            self._members[operator] = replace(member, is_connected=False, last_seen_at=seen_at)

    def record_refusal(self, operator: str, build: Build, now: float) -> None:
        """Record an agent that a replica refused for its `build`. Its retries cause few writes."""
        member = self._members.get(operator)
        if member and (member.build != build or now - (member.last_seen_at or 0) > 10 * ACTIVITY_INTERVAL_S):
            self._members[operator] = replace(member, build=build, is_connected=False, last_seen_at=now)

    def record_sync(self, operator: str, sync: Sync) -> None:
        if (member := self._members.get(operator)) is not None and (
            member.band_plan_version != sync.band_plan_version
            or member.is_outside_band_plan != sync.is_outside_band_plan
            or member.unbound_count != sync.unbound_count
            or member.overdue != sync.overdue
        ):
            self._members[operator] = replace(
                member,
                band_plan_version=sync.band_plan_version,
                is_outside_band_plan=sync.is_outside_band_plan,
                unbound_count=sync.unbound_count,
                overdue=sync.overdue,
            )

    def record_activity(self, online: Container[str], now: float) -> None:
        """Call it every `ACTIVITY_INTERVAL_S`, first when members have had that long to reconnect."""
        if self._has_inherited_sessions:
            self._has_inherited_sessions = False
            for name in [name for name in self._members if name not in online]:
                self.record_disconnection(name, self._activity["leader"])
        self._activity["leader"] = now

    def summarize_members(
        self, requirements: Requirements, unrecorded: frozenset[str], now: float
    ) -> HealthSummary:
        """Only a change of `requirements` makes it examine every member again."""
        if self._index is None or self._index.requirements != requirements:
            self._index = HealthIndex(self._members, requirements, now)
        index = self._index
        index.refresh_members(now)
        conditions = {condition: set(names) for condition, names in index.conditions.items()}
        rotation = requirements.rotation
        if rotation.phase != "finished" and (
            names := self._membership.list_dependents(rotation.number - 1, now)
        ):
            conditions["old_authority"] = set(names)  # The members that `rotate-ca finish` waits for.
        conditions.setdefault("old_band_plan", set()).update(_select_without_plan(unrecorded, requirements))
        versions: Counter[str] = Counter()
        for build, count in index.build_counts.items():
            if build is not None and count:
                versions[_format_version(build)] += count
        return HealthSummary(
            {condition: tuple(sorted(names)) for condition, names in conditions.items() if names},
            dict(versions.most_common()),
            {name: row.unbound_count for name, row in index.reporting.items() if row.unbound_count},
            {name: overdue for name, row in index.reporting.items() if (overdue := _get_overdue(row))},
        )

    def list_members(
        self, request: admin.ListMembers, online: Container[str], requirements: Requirements, now: float
    ) -> list[admin.MemberStatus]:
        expiries = self._membership.get_invitation_expiries(now)
        text, unrecorded = request.name.casefold(), self._membership.list_unrecorded_members()
        names = sorted(
            name
            for name in {*self._members, *unrecorded, *expiries, *self._membership.revocations}
            if text in name.casefold()
        )
        statuses, without_plan = {}, _select_without_plan(unrecorded, requirements)
        for name in sorted(names, key=len)[: request.limit]:
            if (member := self._members.get(name)) is None:
                statuses[name] = admin.MemberStatus(
                    name,
                    "offline" if name in unrecorded else "invited" if name in expiries else "revoked",
                    invitation_expires_at=expiries.get(name),
                    condition="old_band_plan" if name in without_plan else None,
                )
                continue
            build = member.build
            last_seen_at = self._activity["leader"] if member.is_connected else member.last_seen_at
            statuses[name] = admin.MemberStatus(
                name,
                "online" if name in online else "offline",
                member.address,
                member.enrolled_at or member.generation / MICROSECONDS_PER_S,
                expiries.get(name),
                next(iterate_conditions(member, requirements, now, name in requirements.relays), None),
                None if build is None else _format_version(build),
                now if name in online else last_seen_at,
                member.expires_at,
                member.unbound_count,
                _get_overdue(member),
            )
        return [statuses[name] for name in sorted(statuses)]
