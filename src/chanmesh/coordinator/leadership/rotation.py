"""Replaces the certificate authority without an outage.

    phase       trusted    signs members' certificates   signs replicas' certificates
    announced   old, new   old                           old
    renewing    old, new   new                           old
    finished    new        new                           new

A certificate is presented only after every connected process trusts its issuer. Replicas keep the old issuer
until the end, so a member that was offline can still connect, learn of the new one, and renew.

The new private key reaches the replicas through the registry, encrypted under the old one. The last phase
deletes it there, so that the old key no longer leads to the new one.
"""

import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Literal, get_args

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from msgspec import Struct
from msgspec.structs import replace

from chanmesh.coordinator.leadership.tables import Table
from chanmesh.errors import ConflictError, IncompatibleReplicaError
from chanmesh.net import pki

logger = logging.getLogger(__name__)

ANNOUNCEMENT_DURATION_S = 5.0
"""Exceeds the heartbeat timeout, so that a host has either received the announcement or lost its session."""

Phase = Literal["announced", "renewing", "finished"]


class Rotation(Struct, frozen=True):
    phase: Phase
    number: int
    """The number of the new issuer."""
    certificate_pem: bytes
    previous_pem: bytes = b""
    encrypted_key: bytes = b""

    @property
    def expires_at(self) -> float:
        return x509.load_pem_x509_certificate(self.certificate_pem).not_valid_after_utc.timestamp()

    @property
    def progress(self) -> tuple[int, int]:
        """Greater for a later phase or rotation."""
        return self.number, get_args(Phase).index(self.phase)

    @property
    def trusted_pem(self) -> bytes:
        return self.previous_pem + self.certificate_pem

    @property
    def member_issuer_number(self) -> int:
        return self.number - (self.phase == "announced")

    @property
    def min_trusted_number(self) -> int:
        return self.number - (self.phase != "finished")


class RotationRecord:
    """The leader's record of the latest rotation. `now` is monotonic."""

    def __init__(
        self,
        stored: Mapping[str, bytes],
        writes: dict[str, bytes | None],
        authority: pki.Authority,
        now: float,
    ) -> None:
        self._table = Table("rotation", Rotation, stored, writes)
        self._authority = authority
        self._announced_at = now
        row = self._table.get("latest")
        if row is not None and pki.parse_cooperative_id(row.certificate_pem) != authority.cooperative_id:
            raise IncompatibleReplicaError(
                "the registry belongs to another cooperative than the data directory; "
                "use that cooperative's directory, or an empty registry"
            )
        # An old or empty registry is behind the replica's own files.
        if row is None or row.number <= authority.current.number:
            self._table["latest"] = read_rotation(authority)
        self.unrecorded_retirements = range(
            row.min_trusted_number if row else 1, self.latest.min_trusted_number
        )
        """The numbers of the authorities that were retired after the state in `stored`."""

    @property
    def latest(self) -> Rotation:
        return self._table["latest"]

    def merge_announcement(self, copy: Rotation, now: float) -> None:
        """Take up the rotation that another replica's files show, if the registry has lost its start."""
        if self.latest.phase == "finished" and copy.previous_pem == self.latest.certificate_pem:
            self._table["latest"], self._announced_at = copy, now

    def start_rotation(self, now: float) -> None:
        """Do nothing if a rotation is in progress, so that the request can be repeated."""
        if self.latest.phase != "finished":
            return
        current = self._authority.current
        if current.number != self.latest.number:
            raise ConflictError(f"authority {self.latest.number} is not saved yet; repeat the request")
        self._table["latest"] = _create_announcement(current, pki.Issuer.create(pki.AUTHORITY_NAME, current))
        self._announced_at = now

    def advance_phase(self, now: float) -> None:
        if self.latest.phase == "announced" and now >= self._announced_at + ANNOUNCEMENT_DURATION_S:
            self._table["latest"] = replace(self.latest, phase="renewing")

    def finish_rotation(self) -> None:
        if self.latest.phase == "announced":
            raise ConflictError(
                f"members renew {ANNOUNCEMENT_DURATION_S:g} s after a rotation starts; wait for them"
            )
        self._table["latest"] = Rotation("finished", self.latest.number, self.latest.certificate_pem)


def read_rotation(authority: pki.Authority) -> Rotation:
    """Return the rotation that the files of `authority` show."""
    if authority.successor is None:
        return Rotation("finished", authority.current.number, authority.current.certificate_pem)
    return _create_announcement(authority.current, authority.successor)


def apply_rotation(rotation: Rotation, authority: pki.Authority, directory: Path) -> bool:
    """Bring `authority` and its files in `directory` to the committed `rotation`.

    Return whether the trusted certificates changed.
    """
    current, successor = authority.current, authority.successor
    target = next(
        (item for item in authority.issuers if item.certificate_pem == rotation.certificate_pem), None
    )
    # It is the successor if this replica has missed the end of the last rotation.
    previous = next(
        (item for item in authority.issuers if item.certificate_pem == rotation.previous_pem), None
    )
    if target is None and previous is not None:
        key_pem = pki.encode_key(pki.decode_key(rotation.encrypted_key, _derive_password(previous)))
        target = pki.Issuer.decode(key_pem + rotation.certificate_pem)
    if target is None:
        raise IncompatibleReplicaError(
            f"{directory} lacks the key of authority {rotation.number}; replace the directory "
            "with the output of `chanmesh cooperative add-replica` on a working replica"
        )
    updated = (
        pki.Authority(target)
        if rotation.phase == "finished" or target is current
        else pki.Authority(previous or current, target)
    )
    has_changed = (updated.current, updated.successor) != (current, successor)
    if has_changed:
        updated.save(directory)
        authority.current, authority.successor = updated.current, updated.successor
        logger.info("authority saved", extra={"number": rotation.number, "phase": rotation.phase})
    authority.member_issuer = authority.current if rotation.phase == "announced" else target
    return has_changed


def is_retired_authority(authority_pem: bytes, authority: pki.Authority) -> bool:
    """Return whether the first certificate in `authority_pem` precedes those that `authority` trusts."""
    is_own = pki.parse_cooperative_id(authority_pem) == authority.cooperative_id
    return is_own and pki.parse_authority_number(authority_pem) < authority.current.number


def _derive_password(issuer: pki.Issuer) -> bytes:
    return issuer.key.private_bytes_raw().hex().encode()


def _create_announcement(current: pki.Issuer, successor: pki.Issuer) -> Rotation:
    encrypted_key = successor.key.private_bytes(
        serialization.Encoding.PEM,
        serialization.PrivateFormat.PKCS8,
        serialization.BestAvailableEncryption(_derive_password(current)),
    )
    return Rotation(
        "announced", successor.number, successor.certificate_pem, current.certificate_pem, encrypted_key
    )
