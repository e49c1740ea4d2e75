"""The leader's record of members, invitations and revocations.

A certificate from the authority is accepted unless the registry contradicts it, so members reconnect to an
old or empty registry without enrolling again. A revocation is the lowest generation that is still accepted
for a name. It only grows, so copies of the revocations merge by taking the maximum. It is odd if the member
was removed and even if its key was replaced, but a `RemovalRecord` takes precedence.

Only `revoke` and `depart` have an epoch announce a removal. A copy may be outdated by a readmission that the
registry has lost too, so the core applies it in a way that a newer one can undo (`core.leader.removals`).

Documents give consent to a name, so a name never passes to another operator. Only a replacement, which is a
new key for the same operator, reinstates a revoked name.
"""

import hashlib
import secrets
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from itertools import chain, filterfalse
from sys import intern

from msgspec import Struct
from msgspec.structs import replace

from chanmesh import limits
from chanmesh.coordinator import admin
from chanmesh.coordinator.leadership.tables import (
    INVITATION_TABLE,
    MEMBER_TABLE,
    REMOVAL_TABLE,
    REVOCATION_TABLE,
    Table,
)
from chanmesh.coordinator.uplink import Attach
from chanmesh.core.leader import Removal
from chanmesh.errors import ConflictError, InputError
from chanmesh.model.diagnostics import suggest_name
from chanmesh.model.parsing import validate_operator_name
from chanmesh.net.pki import CERTIFICATE_LIFETIME_S, DAY_S
from chanmesh.net.revocations import NO_REMOVAL, RemovalRecord
from chanmesh.versions import Build

MICROSECONDS_PER_S = 1_000_000
_RETRY_WINDOW_S = 7 * DAY_S
"""A used token is accepted again for the same key until it expires, and for at least this long."""


class Member(Struct, frozen=True, array_like=True, gc=False):
    public_key: bytes
    generation: int
    address: str = ""
    host_id: bytes = b""
    build: Build | None = None
    """The build of the agent that last connected, or was refused."""
    expires_at: float | None = None
    issuer_number: int = 1
    enrolled_at: float | None = None
    last_seen_at: float | None = None
    is_connected: bool = False
    """No leader has recorded the end of its last session, so `last_seen_at` does not apply."""
    band_plan_version: int = 0
    is_outside_band_plan: bool = False
    unbound_count: int = 0
    overdue: tuple[int, int] = (0, 0)
    """These four are as its agent last reported them."""


class Invitation(Struct, frozen=True, array_like=True):
    secret_hash: bytes
    expires_at: float
    is_replacement: bool
    public_key: bytes = b""
    """The enrolled key, which is empty until the token is used."""
    generation: int = 0
    """Fixed in advance, so that a revocation also covers a used token that an old registry accepts again."""
    issuer_number: int = 1
    """The newest authority that the token pins."""


@dataclass(slots=True)
class MembershipChanges:
    revocations: dict[str, int] = field(default_factory=dict)
    directory: dict[str, None] = field(default_factory=dict)
    """Operators whose address or host changed."""
    rekeyed: list[str] = field(default_factory=list)
    """Members whose key was replaced, so their session must end."""
    removed: list[str] = field(default_factory=list)
    removals: dict[str, RemovalRecord] = field(default_factory=dict)
    unapplied_removals: dict[str, bool] = field(default_factory=dict)
    """The names in `removals` that the core has yet to get, each with whether a lost history changed it."""
    member_names: list[str] = field(default_factory=list)


class Membership:
    """Methods that raise have changed nothing. `now` is seconds since the Unix epoch."""

    def __init__(self, stored: Mapping[str, bytes], writes: dict[str, bytes | None]) -> None:
        self.members = Table(MEMBER_TABLE, Member, stored, writes)
        self.revocations = Table(REVOCATION_TABLE, int, stored, writes)
        self.removals = Table(REMOVAL_TABLE, RemovalRecord, stored, writes)
        self.member_names = set(self.members)
        """The names in `members`, and the names that only a replica's copy knows."""
        self.get_next_epoch: Callable[[], int] = lambda: 1
        self.has_core_record: Callable[[str], bool] = lambda _: False
        self.list_offline_members: Callable[[], Iterable[str]] = tuple
        """The leader connects these three to its core."""
        self.changes = MembershipChanges()
        self._invitations = Table(INVITATION_TABLE, Invitation, stored, writes)
        self._unused_names = Table("unused-name", bool, stored, writes)
        """Names that were revoked before anybody joined under them."""
        self._invited = {row.secret_hash: operator for operator, row in self._invitations.items()}
        self._inherited_hashes = set(self._invited)

    def admit(self, claim: Attach) -> bool:
        """Record the address in `claim`, or return False if its certificate is no longer accepted."""
        operator = intern(claim.operator)
        if claim.generation < self.revocations.get(operator, 0):
            return False
        member = self.members.get(operator)
        if member is not None and member.public_key != claim.public_key:
            if claim.generation <= member.generation:
                return False
            # The registry is older than this enrolment.
            self._retire_key(operator, claim.generation)
        elif self._is_removed(operator):
            self._retire_key(operator, claim.generation)  # It is older than this readmission.
        self.add_member_names([operator])
        admitted = Member(
            claim.public_key,
            claim.generation,
            claim.address,
            claim.host_id,
            claim.build,
            claim.identity.expires_at,
            claim.identity.issuer_number,
            member.enrolled_at if member else None,
            is_connected=True,
            band_plan_version=member.band_plan_version if member else 0,
            is_outside_band_plan=member.is_outside_band_plan if member else False,
            unbound_count=member.unbound_count if member else 0,
            overdue=member.overdue if member else (0, 0),
        )
        if admitted != member:
            self.members[operator] = admitted
            self.changes.directory[operator] = None
        return True

    def _refuse_similar_names(self, operators: list[str], now: float) -> None:
        """Two names that differ only in letter case would turn a typo into consent to another member."""
        known = {*self.members, *self.get_invitation_expiries(now), *self.list_unrecorded_members()}
        known.update(filter(self._is_retired, self.revocations))
        spellings = {name.lower(): name for name in known}
        for operator in operators:
            if (
                operator not in known
                and (other := spellings.setdefault(operator.lower(), operator)) != operator
            ):
                raise ConflictError(
                    f"{operator!r} differs from {other!r} only in letter case; choose another name"
                )

    def invite(self, request: admin.Invite, issuer_number: int, now: float) -> list[admin.InvitationSecret]:
        """Create one secret per operator. It replaces the operator's earlier invitation."""
        if not 0 < request.lifetime_s <= limits.MAX_INVITATION_LIFETIME_S:
            raise InputError(
                f"lifetime_s is {request.lifetime_s:g}, expected above 0 "
                f"and at most {limits.MAX_INVITATION_LIFETIME_S}"
            )
        operators = list(dict.fromkeys(map(validate_operator_name, request.operators)))
        self._refuse_similar_names(operators, now)
        for operator in operators:
            if operator in self.members and not request.is_replacement:
                raise ConflictError(f"{operator!r} is already a member; to replace its key, use --replace")
            if self._is_retired(operator) and not request.is_replacement:
                raise ConflictError(
                    f"{operator!r} is the name of a former member, and its neighbours' documents may still "
                    "consent to it; choose another name for a new operator, or readmit the same one "
                    "with --replace"
                )
            if self._is_taken(operator) and not request.is_replacement:
                raise ConflictError(
                    f"{operator!r} is the name of a member that has not reconnected since the registry was "
                    "lost; choose another name for a new operator, or give it a new key with --replace"
                )
        if len(self._invitations) + len(operators) > limits.MAX_INVITATION_COUNT:
            self.delete_expired_invitations(now)
        if len(self._invitations) + len(operators) > limits.MAX_INVITATION_COUNT:
            raise ConflictError(f"the limit is {limits.MAX_INVITATION_COUNT} open invitations")
        created = []
        for operator in operators:
            self._delete_invitation(operator)
            secret = secrets.token_bytes(16)
            generation = self._get_next_generation(operator, now)
            row = Invitation(
                _hash_secret(secret),
                now + request.lifetime_s,
                request.is_replacement,
                b"",
                generation,
                issuer_number,
            )
            self._invitations[operator], self._invited[row.secret_hash] = row, operator
            created.append(admin.InvitationSecret(operator, secret, row.expires_at))
        return created

    def redeem(self, request: admin.Redeem, issuer_number: int, now: float) -> admin.Enrolment:
        operator = self._invited.get(_hash_secret(request.secret))
        if operator is None or self._invitations[operator].expires_at < now:
            raise ConflictError("the token is expired, used or withdrawn; ask the cooperative for a new one")
        invitation, member = self._invitations[operator], self.members.get(operator)
        if invitation.public_key:
            if member is None or not invitation.public_key == member.public_key == request.public_key:
                raise ConflictError("the token was already used; ask the cooperative for a new one")
            return admin.Enrolment(operator, member.generation)
        if self._is_taken(operator) and not invitation.is_replacement:
            raise ConflictError(f"{operator!r} is or was a member; ask the cooperative for a new token")
        generation = max(
            invitation.generation, self._get_next_generation(operator, 0 if invitation.generation else now)
        )
        # The certificate that is replaced may be unknown to a restored registry.
        if invitation.is_replacement or operator in self.revocations:
            # A known epoch stays, because a lost readmission may have followed that removal.
            is_epoch_unknown = self._is_removed(operator) and not self.removals[operator].epoch
            epoch = self.get_next_epoch() if is_epoch_unknown else 0
            self._retire_key(operator, generation, removal_epoch=epoch)
            self.changes.unapplied_removals[operator] = False
        self.add_member_names([operator])
        self.members[operator] = Member(
            request.public_key,
            generation,
            expires_at=now + CERTIFICATE_LIFETIME_S,
            issuer_number=issuer_number,
            enrolled_at=now,
        )
        self._invitations[operator] = replace(
            invitation,
            public_key=request.public_key,
            expires_at=max(invitation.expires_at, now + _RETRY_WINDOW_S),
        )
        return admin.Enrolment(operator, generation)

    def revoke(self, request: admin.Revoke, now: float) -> None:
        """Refuse every certificate and token that the operator holds."""
        operator = validate_operator_name(request.operator)
        is_known = self._is_taken(operator) or operator in self._invitations or operator in self.revocations
        if not is_known and not request.is_forced:
            raise InputError(f"{operator!r} is not a member{suggest_name(operator, list(self.members))}")
        invitation = self._invitations.get(operator)
        was_invited = operator in self._unused_names or (invitation and not invitation.is_replacement)
        is_unused = was_invited and not self._is_taken(operator)
        self._remove_member(operator, self._get_next_generation(operator, now))
        if is_unused:
            self._unused_names[operator] = True

    def depart(self, request: admin.Depart, now: float) -> None:
        """The holder of a certificate leaves. A repeated request changes nothing."""
        operator, member = request.operator, self.members.get(request.operator)
        if request.generation >= max(self.revocations.get(operator, 0), member.generation if member else 0):
            self._remove_member(
                operator, max(self._get_next_generation(operator, now), request.generation + 1)
            )
        elif not self._is_removed(operator):
            raise ConflictError(
                f"this key of {operator!r} was replaced, so {operator!r} is still a member; leave from the "
                "data directory with the new key, or ask the cooperative to revoke the name"
            )

    def merge_revocations(
        self, revocations: Mapping[str, int], removals: Mapping[str, RemovalRecord]
    ) -> None:
        """Merge a replica's or a member's copies."""
        for operator in sorted({*revocations, *removals}):
            known, copy = self.removals.get(operator, NO_REMOVAL), removals.get(operator, NO_REMOVAL)
            merged = replace(max(known, copy), epoch=max(known.epoch, copy.epoch))
            if (generation := revocations.get(operator, 0)) > merged.generation:
                merged = RemovalRecord.infer_from(generation, merged.epoch)
            if merged != known:
                self._merge_removal(operator, merged)

    def _merge_removal(self, operator: str, removal: RemovalRecord) -> None:
        member, invitation = self.members.get(operator), self._invitations.get(operator)
        if removal.generation > self.revocations.get(operator, 0):
            self._unused_names.pop(operator, None)
            if invitation is not None and invitation.generation <= removal.generation:
                self._delete_invitation(operator)
        if member is not None and member.generation >= removal.generation:
            self.revocations[operator] = self.changes.revocations[operator] = removal.generation
            self._record_removal(operator, True, removal.epoch)
        else:
            self._retire_key(operator, removal.generation, removal.has_valid_key, removal.epoch)

    def get_removal(self, operator: str) -> Removal:
        removal = self.removals[operator]
        return Removal(removal.epoch, not removal.has_valid_key)

    def add_member_names(self, names: Iterable[str]) -> None:
        added = list(filterfalse(self.member_names.__contains__, names))
        self.member_names.update(added)
        self.changes.member_names += added

    def delete_inherited_invitations(self) -> None:
        """Delete the open ones of earlier terms, which a lost history may have used or withdrawn."""
        for secret_hash in self._inherited_hashes.intersection(self._invited):
            if not self._invitations[operator := self._invited[secret_hash]].public_key:
                self._delete_invitation(operator)

    def delete_expired_invitations(self, now: float) -> None:
        for operator in [name for name, row in self._invitations.items() if row.expires_at < now]:
            self._delete_invitation(operator)

    def get_invitation_expiries(self, now: float) -> dict[str, float]:
        return {
            operator: row.expires_at
            for operator, row in self._invitations.items()
            if not row.public_key and row.expires_at >= now
        }

    def list_unrecorded_members(self) -> frozenset[str]:
        """Return the members whose row, with their certificate and build, was lost with a registry."""
        is_complete = len(self.member_names) == len(self.members)  # Each member's name is among the names.
        candidates = chain(() if is_complete else self.member_names, self.list_offline_members())
        names = filterfalse(self.members.get, candidates)
        return frozenset(name for name in names if not self._is_removed(name))

    def assume_renewals(self, retired_numbers: range) -> None:
        """A lost history retired the authorities `retired_numbers`, so their members may have renewed."""
        for name in [name for name, row in self.members.items() if row.issuer_number in retired_numbers]:
            self.members[name] = replace(
                self.members[name], issuer_number=retired_numbers.stop, expires_at=None
            )

    def list_dependents(self, issuer_number: int, now: float) -> frozenset[str]:
        """Return the operators whose valid certificate may need the authority `issuer_number`."""
        return self.list_unrecorded_members() | {
            name
            for name, row in self.members.items()
            if row.issuer_number == issuer_number and (row.expires_at or now) >= now
        }

    def list_dependent_invitations(self, issuer_number: int, now: float) -> set[str]:
        """Return the operators whose open token needs the authority `issuer_number`."""
        invited = self.get_invitation_expiries(now)
        return {name for name in invited if self._invitations[name].issuer_number == issuer_number}

    def _is_removed(self, operator: str) -> bool:
        return operator in self.removals and not self.removals[operator].has_valid_key

    def _is_taken(self, operator: str) -> bool:
        return operator in self.member_names or self._is_retired(operator) or self.has_core_record(operator)

    def _is_retired(self, operator: str) -> bool:
        """Return whether `operator` names a member that left or was revoked."""
        return (
            operator in self.revocations
            and operator not in self.members
            and operator not in self._unused_names
        )

    def _get_next_generation(self, operator: str, now: float) -> int:
        """Return an even generation above every known one of `operator`, even if the clock went back."""
        member = self.members.get(operator)
        lowest = max(self.revocations.get(operator, 0), member.generation + 1 if member else 0)
        generation = max(int(now * MICROSECONDS_PER_S), lowest)
        return generation + generation % 2

    def _record_removal(self, operator: str, has_valid_key: bool, epoch: int) -> None:
        epoch = max(epoch, self.removals.get(operator, NO_REMOVAL).epoch)
        removal = RemovalRecord(self.revocations[operator], epoch, has_valid_key)
        self.removals[operator] = self.changes.removals[operator] = removal
        self.changes.unapplied_removals[operator] = True

    def _retire_key(
        self, operator: str, generation: int, has_valid_key: bool = True, removal_epoch: int = 0
    ) -> None:
        self.revocations[operator] = self.changes.revocations[operator] = generation
        self._record_removal(operator, has_valid_key, removal_epoch)
        self.changes.directory[operator] = None
        self.changes.rekeyed.append(operator)
        retired = self.members.get(operator)
        if retired is not None:
            # Whoever holds the retired key must not speak for the operators that it was the host id of.
            for name in [name for name, row in self.members.items() if row.host_id == retired.public_key]:
                self.members[name] = replace(self.members[name], address="", host_id=b"")
                self.changes.directory[name] = None
        if not has_valid_key:
            self.members.pop(operator, None)

    def _remove_member(self, operator: str, generation: int) -> None:
        if (invitation := self._invitations.get(operator)) is not None:
            generation = max(generation, invitation.generation + 1)
            self._delete_invitation(operator)
        self._retire_key(operator, generation | 1, has_valid_key=False, removal_epoch=self.get_next_epoch())
        self._unused_names.pop(operator, None)
        self.changes.removed.append(operator)
        self.changes.unapplied_removals[operator] = False

    def _delete_invitation(self, operator: str) -> None:
        if operator in self._invitations:
            del self._invited[self._invitations.pop(operator).secret_hash]


def _hash_secret(secret: bytes) -> bytes:
    return hashlib.sha256(secret).digest()
