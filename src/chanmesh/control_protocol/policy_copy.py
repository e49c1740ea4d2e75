"""A member's copy of the band plan and the settings, which outlives the registry and the replicas' disks.

The authority signs the copy, so that a replica that has lost its own can take it back.
"""

import logging
from collections.abc import Iterable
from pathlib import Path
from typing import Self

import msgspec

from chanmesh.control_protocol.band_plan_file import VersionedBandPlan
from chanmesh.control_protocol.policy import Policy, VersionedSettings
from chanmesh.files import write_private_file
from chanmesh.net.revocations import Signature

logger = logging.getLogger(__name__)

POLICY_COPY_FILE = "policy.json"


class PolicyCopy(msgspec.Struct, frozen=True):
    band_plan: VersionedBandPlan = msgspec.field(default_factory=VersionedBandPlan)
    signature: Signature = b""
    settings: VersionedSettings = VersionedSettings()

    @classmethod
    def extract_from(cls, policy: Policy) -> Self:
        return cls(policy.band_plan, policy.copy_signature, policy.settings)

    def is_ahead_of(self, other: "PolicyCopy") -> bool:
        return (
            self.band_plan.version > other.band_plan.version or self.settings.version > other.settings.version
        )

    def encode_statement(self) -> bytes:
        """Return the bytes that the authority signs."""
        settings = msgspec.msgpack.encode(self.settings) if self.settings.version else b""
        return b"chanmesh policy 2\0" + msgspec.msgpack.encode(self.band_plan) + settings


class StoredPolicy:
    """The newest copy in `directories`. A file error is logged, because the registry has the content too."""

    def __init__(self, directories: Iterable[Path]) -> None:
        self.latest = PolicyCopy()
        self._has_failed_save = False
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
        self._saved = self.latest

    @property
    def is_unsaved(self) -> bool:
        return self.latest is not self._saved

    def replace_copy(self, copy: PolicyCopy) -> None:
        """Keep `copy` unless the present one is newer. The next `save_changes` stores it."""
        if copy.is_ahead_of(PolicyCopy()) and copy != self.latest and not self.latest.is_ahead_of(copy):
            self.latest = copy

    def save_changes(self, directory: Path) -> None:
        """Write `latest` to `directory`. This may run in another thread than `replace_copy`."""
        copy = self.latest
        try:
            write_private_file(directory / POLICY_COPY_FILE, msgspec.json.encode(copy) + b"\n")
        except OSError as error:
            if not self._has_failed_save:
                logger.error("cannot save the copy of the policy", extra={"error": str(error)})
            self._has_failed_save = True
        else:
            self._saved, self._has_failed_save = copy, False
