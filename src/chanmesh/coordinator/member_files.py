"""The credentials, coordinator addresses and revocations that a host process keeps on disk."""

import logging
import time
from collections.abc import Container, Mapping, Sequence

import msgspec

from chanmesh.coordinator.policy import Policy
from chanmesh.errors import InputError
from chanmesh.files import write_private_file
from chanmesh.net import pki
from chanmesh.net.revocations import Revocation, RevocationList

logger = logging.getLogger(__name__)

REVOCATIONS_FILE = "revocations.json"

_RENEWAL_MARGIN_S = pki.CERTIFICATE_LIFETIME_S / 2


class MemberFiles:
    """`coordinators` overrides the stored and the published addresses."""

    def __init__(self, credentials: Sequence[pki.Credentials], coordinators: Sequence[str]) -> None:
        self.credentials: dict[str, pki.Credentials] = {}
        for entry in credentials:
            if self.credentials.setdefault(entry.operator, entry) is not entry:
                raise InputError(f"{entry.directory}: operator {entry.operator!r} appears twice")
        primary = self.choose_primary(()) or credentials[0]
        self.identity = pki.HostIdentity(primary)
        self.coordinators = tuple(coordinators or pki.read_coordinators(primary.directory))
        self.is_overridden = bool(coordinators)
        self.revocations = RevocationList()
        for entry in credentials:
            self._load_revocations(entry)

    def choose_primary(self, refused: Container[str]) -> pki.Credentials | None:
        """Return the first credentials that are usable in TLS, apart from the operators in `refused`."""
        now = time.time()
        for operator, credentials in self.credentials.items():
            if operator not in refused and credentials.identity.expires_at > now:
                return credentials
        return None

    def apply_policy(self, policy: Policy) -> None:
        if self.is_overridden or not policy.addresses or policy.addresses == self.coordinators:
            return
        self.coordinators = policy.addresses
        logger.info("coordinator addresses changed", extra={"coordinators": policy.addresses})
        for credentials in self.credentials.values():
            try:
                pki.write_coordinators(credentials.directory, policy.addresses)
            except OSError as error:
                logger.error("cannot save the coordinator addresses", extra={"error": str(error)})

    def is_renewal_due(self, operator: str) -> bool:
        """Asked when a session opens, after each policy, and once an hour."""
        return self.credentials[operator].identity.expires_at < time.time() + _RENEWAL_MARGIN_S

    def save_certificate(self, operator: str, certificate: bytes) -> bool:
        """Return whether the renewed `certificate` was saved and is now in use."""
        credentials = self.credentials[operator]
        try:
            credentials.replace_certificate(certificate)
        except OSError as error:
            logger.error("cannot save the certificate", extra={"operator": operator, "error": str(error)})
            return False
        if credentials is self.identity.credentials:
            self.identity.use_credentials(credentials)
        logger.info("renewed the certificate", extra={"operator": operator})
        return True

    def save_revocations(self, entries: Mapping[str, Revocation]) -> None:
        """Merge `entries`. Co-hosted operators share one file."""
        if self.revocations.merge_entries(entries):
            path = self.identity.credentials.directory / REVOCATIONS_FILE
            try:
                write_private_file(path, msgspec.json.encode(self.revocations.entries))
            except OSError as error:
                logger.error("cannot save the revocations", extra={"error": str(error)})

    def _load_revocations(self, credentials: pki.Credentials) -> None:
        """A damaged file is skipped, because the coordinator sends the revocations again."""
        try:
            content = (credentials.directory / REVOCATIONS_FILE).read_bytes()
            self.revocations.merge_entries(msgspec.json.decode(content, type=dict[str, Revocation]))
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError) as error:
            logger.error("cannot load the revocations", extra={"error": str(error)})
