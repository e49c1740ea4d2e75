"""The leader's state beside the epoch protocol, and the cooperative's requests that change it."""

import time
from collections.abc import Collection, Container, Iterable, Mapping

from chanmesh import limits
from chanmesh.control_protocol.band_plan_file import VersionedBandPlan
from chanmesh.control_protocol.policy import Policy
from chanmesh.coordinator import admin
from chanmesh.coordinator.leadership.band_plans import BandPlanRecord
from chanmesh.coordinator.leadership.known_replicas import KnownReplicas
from chanmesh.coordinator.leadership.member_health import ACTIVITY_INTERVAL_S, MemberHealth, Requirements
from chanmesh.coordinator.leadership.membership import Membership
from chanmesh.coordinator.leadership.rotation import RotationRecord
from chanmesh.coordinator.leadership.schedule import Schedule
from chanmesh.errors import ConflictError
from chanmesh.net import pki

_MAX_NAMED_COUNT = 10


class Administration:
    """Every change goes into `writes`. A request that raises has changed nothing."""

    def __init__(
        self,
        stored: Mapping[str, bytes],
        writes: dict[str, bytes | None],
        authority: pki.Authority,
    ) -> None:
        self.membership = Membership(stored, writes)
        self.health = MemberHealth(stored, writes, self.membership, time.time())
        self.schedule = Schedule(stored, writes, time.time())
        self.rotation = RotationRecord(stored, writes, authority, time.monotonic())
        self.membership.assume_renewals(self.rotation.unrecorded_retirements)
        self._band_plans = BandPlanRecord(stored, writes, time.monotonic())
        self.replicas = KnownReplicas(stored, writes)
        self._activity_due_at = time.monotonic() + ACTIVITY_INTERVAL_S

    @property
    def band_plan(self) -> VersionedBandPlan:
        return self._band_plans.latest

    def merge_band_plan(self, copy: VersionedBandPlan) -> None:
        self._band_plans.merge_copy(copy)

    @property
    def requirements(self) -> Requirements:
        published = self.band_plan
        return Requirements(
            self.rotation.latest,
            published.version if published.plan else 0,
            frozenset(self.schedule.settings.relays),
        )

    def build_policy(self) -> Policy:
        settings, rotation = self.schedule.settings, self.rotation.latest
        return Policy(
            addresses=settings.addresses,
            relays=settings.relays,
            band_plan=self.band_plan,
            authority_pem=rotation.trusted_pem,
            issuer_number=rotation.member_issuer_number,
            settings=self.schedule.build_copy(),
        )

    def get_authority_status(self) -> admin.AuthorityStatus:
        rotation = self.rotation.latest
        invited = self.membership.list_dependent_invitations(rotation.number - 1, time.time())
        return admin.AuthorityStatus(
            rotation.number, rotation.phase, rotation.expires_at, tuple(sorted(invited))
        )

    def run_maintenance(self, online: Container[str]) -> None:
        now = time.monotonic()
        self.rotation.advance_phase(now)
        self._band_plans.advance_schedule(now, time.time())
        if now >= self._activity_due_at:
            self._activity_due_at = now + ACTIVITY_INTERVAL_S
            self.health.record_activity(online, time.time())
            # The delay ensures that a clock that is briefly ahead deletes no valid one.
            self.membership.delete_expired_invitations(time.time() - limits.MAX_INVITATION_LIFETIME_S)

    def handle_request(self, request: admin.AnyRequest, connected: Collection[str]) -> object:
        """Return the reply to `request`. `connected` has the addresses of the connected replicas."""
        membership, now = self.membership, time.time()
        match request:
            case admin.Invite():
                return membership.invite(request, self.rotation.latest.number, now)
            case admin.Redeem():
                return membership.redeem(request, self.rotation.latest.member_issuer_number, now)
            case admin.Revoke():
                membership.revoke(request, now)
            case admin.Depart():
                membership.depart(request, now)
            case admin.ChangeSettings():
                self.schedule.change_settings(request.changes, now, membership.members)
                if "addresses" in request.changes:
                    self.replicas.remove_others({*connected, *self.schedule.settings.addresses})
                return self.schedule.settings
            case admin.PublishBandPlan():
                member_count = len(membership.members) + len(membership.list_unrecorded_members())
                self._band_plans.publish_plan(request, member_count, now)
            case admin.SetMode():
                self._band_plans.set_mode(request.mode, now)
            case admin.CancelWithdrawal():
                self._band_plans.cancel_withdrawal(now, request.part)
            case admin.RotateAuthority():
                self._rotate_authority(request, now)
                return self.get_authority_status()
            case _:
                raise TypeError(f"{type(request).__name__} is not an administrative request")
        return None

    def _rotate_authority(self, request: admin.RotateAuthority, now: float) -> None:
        if request.action == "start":
            unheard = self.replicas.list_unheard() if self.rotation.latest.phase == "finished" else []
            if unheard and not request.is_forced:
                raise ConflictError(
                    "replicas have not connected since the last cold start, and may hold a rotation that the "
                    f"registry has lost: {_format_names(unheard)}; start them, or use --force if they are "
                    "gone for good"
                )
            self.rotation.start_rotation(time.monotonic())
            return
        rotation = self.rotation.latest
        if rotation.phase == "renewing" and not request.is_forced:
            dependents = self.membership.list_dependents(rotation.number - 1, now)
            if dependents := dependents.union(self.get_authority_status().old_invitations):
                raise ConflictError(
                    f"certificates or tokens still depend on the old authority: {_format_names(dependents)}; "
                    "with --force, these operators must be invited again"
                )
        self.rotation.finish_rotation()


def _format_names(names: Iterable[str]) -> str:
    ordered = sorted(names)
    hidden_count = len(ordered) - _MAX_NAMED_COUNT
    return ", ".join(ordered[:_MAX_NAMED_COUNT]) + (f" and {hidden_count} more" if hidden_count > 0 else "")
