"""Copies of the feature level and the band plan, which outlive the registry.

Both only grow, so copies merge by taking the maximum of each. The authority signs a member's copy, so that a
replica that has lost its own can take it back.
"""

import logging
from collections.abc import Iterable
from pathlib import Path
from typing import Self

import msgspec

from chanmesh.control_protocol.band_plan_file import ReplicaBandPlan, VersionedBandPlan
from chanmesh.control_protocol.policy import Policy
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.files import write_private_file
from chanmesh.net.pki import Authority
from chanmesh.net.revocations import Signature
from chanmesh.versions import get_build

logger = logging.getLogger(__name__)

POLICY_COPY_FILE = "policy.json"


class PolicyCopy(msgspec.Struct, frozen=True):
    feature_level: int = 0
    band_plan: VersionedBandPlan = msgspec.field(default_factory=VersionedBandPlan)
    signature: Signature = b""

    @classmethod
    def extract_from(cls, policy: Policy) -> Self:
        return cls(policy.feature_level, policy.band_plan, policy.copy_signature)

    def is_ahead_of(self, other: "PolicyCopy") -> bool:
        """Return whether `other` lacks a part of this copy. No leader adopts a level that it cannot run."""
        has_higher_level = other.feature_level < self.feature_level <= get_build().max_level
        return has_higher_level or self.band_plan.version > other.band_plan.version

    def encode_statement(self) -> bytes:
        """Return the bytes that the authority signs."""
        return b"chanmesh policy 1\0%d\0" % self.feature_level + msgspec.msgpack.encode(self.band_plan)


class StoredPolicy:
    """The newest copy in `directories`. A file error is logged, because the registry has the content too."""

    def __init__(self, directories: Iterable[Path]) -> None:
        self.latest = PolicyCopy()
        self._is_unsaved = self._has_failed_save = False
        for path in (directory / POLICY_COPY_FILE for directory in directories):
            try:
                copy = msgspec.json.decode(path.read_bytes(), type=PolicyCopy)
            except FileNotFoundError:
                continue
            except (OSError, msgspec.DecodeError) as error:
                logger.error(
                    "cannot load the copy of the policy", extra={"path": str(path), "error": str(error)}
                )
            else:
                self.latest = copy if copy.is_ahead_of(self.latest) else self.latest

    def replace_copy(self, copy: PolicyCopy) -> None:
        """Keep `copy` unless it lacks a part of the present one. The next `save_changes` stores it."""
        if copy != self.latest and not self.latest.is_ahead_of(copy):
            self.latest, self._is_unsaved = copy, True

    def save_changes(self, directory: Path) -> None:
        """Call it regularly, since it also repeats a write that has failed."""
        if not self._is_unsaved:
            return
        try:
            write_private_file(directory / POLICY_COPY_FILE, msgspec.json.encode(self.latest) + b"\n")
        except OSError as error:
            if not self._has_failed_save:
                logger.error("cannot save the copy of the policy", extra={"error": str(error)})
            self._has_failed_save = True
        else:
            self._is_unsaved = self._has_failed_save = False


class ReplicaPolicy:
    """A replica's copy. The band plan has a file of its own, which earlier releases read too."""

    def __init__(self, directory: CooperativeDirectory, authority: Authority) -> None:
        self._path = directory.path
        self._authority = authority
        self._band_plan = ReplicaBandPlan(directory.band_plan_path)
        self._level = StoredPolicy([directory.path])

    @property
    def latest(self) -> PolicyCopy:
        return PolicyCopy(self._level.latest.feature_level, self._band_plan.latest)

    def sign_policy(self, policy: Policy) -> Policy:
        signature = self._authority.sign(PolicyCopy.extract_from(policy).encode_statement())
        return msgspec.structs.replace(policy, copy_signature=signature)

    def is_signed(self, copy: PolicyCopy) -> bool:
        return self._authority.is_signature_valid(copy.encode_statement(), copy.signature)

    def merge_copy(self, copy: PolicyCopy) -> None:
        self._band_plan.save_if_newer(copy.band_plan)
        self._level.replace_copy(PolicyCopy(copy.feature_level))
        self._level.save_changes(self._path)

    def save_changes(self) -> None:
        self._band_plan.save_changes()
        self._level.save_changes(self._path)
