"""The credentials, policy and revocations that a host process keeps on disk."""

import contextlib
import logging
import random
import time
from collections.abc import Container, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import msgspec

from chanmesh.control_protocol.band_plan_file import save_band_plan
from chanmesh.control_protocol.policy import Policy
from chanmesh.control_protocol.policy_copy import PolicyCopy, StoredPolicy
from chanmesh.errors import InputError
from chanmesh.files import write_private_file
from chanmesh.net import pki
from chanmesh.net.revocations import Revocation, RevocationList

logger = logging.getLogger(__name__)

REVOCATIONS_FILE = "revocations.json"

_RENEWAL_MARGIN_S = pki.CERTIFICATE_LIFETIME_S / 2
_THREAD_COUNT = 8
_MAX_RETRY_COUNT = 32
"""Operators in one retry of failed saves, whose fsyncs block the event loop."""


def _read_common_cooperative_id(credentials: Sequence[pki.Credentials]) -> bytes:
    """One process has one session, whose policy it writes into every directory."""
    directories = {pki.read_cooperative_id(entry.directory): entry.directory for entry in credentials}
    if len(directories) > 1:
        first, second, *_ = directories.values()
        raise InputError(
            f"{first} and {second} belong to different cooperatives; start one agent on each directory"
        )
    return next(iter(directories))


class MemberFiles:
    """`coordinators` overrides the stored and the published addresses."""

    def __init__(self, credentials: Sequence[pki.Credentials], coordinators: Sequence[str]) -> None:
        self.credentials: dict[str, pki.Credentials] = {}
        for entry in credentials:
            if self.credentials.setdefault(entry.operator, entry) is not entry:
                raise InputError(f"{entry.directory}: operator {entry.operator!r} appears twice")
        self._cooperative_id = _read_common_cooperative_id(credentials)
        self.revocations = RevocationList()
        self._has_unsaved_revocations = False
        for entry in credentials:
            self._load_revocations(entry)
        self.policy_copy = StoredPolicy(entry.directory for entry in credentials)
        """Co-hosted operators share one file."""
        primary = self.choose_primary(()) or credentials[0]
        self.identity = pki.HostIdentity(primary)
        self.coordinators = tuple(coordinators or pki.read_coordinators(primary.directory))
        self.is_overridden = bool(coordinators)
        self._directory_inodes = {entry.operator: entry.directory.stat().st_ino for entry in credentials}
        self._identity_pems: dict[str, bytes] = {}
        """The content of each identity file when `reload_credentials` last found no new key in it."""
        self._policy = Policy()
        self._unsaved: set[str] = set()
        """Operators whose files may differ from `_policy`."""
        self._failed_renewals: set[str] = set()

    def choose_primary(self, refused: Container[str]) -> pki.Credentials | None:
        """Return the credentials that are the most usable in TLS, apart from the operators in `refused`.

        A replica refuses a retired authority's certificate in the handshake, which names no operator.
        """
        now, is_revoked = time.time(), self.revocations.is_revoked
        entries = (entry for operator, entry in self.credentials.items() if operator not in refused)
        return max(
            (entry for entry in entries if entry.identity.expires_at > now),
            key=lambda entry: (not is_revoked(entry.identity), entry.identity.issuer_number),
            default=None,
        )

    def reload_credentials(self, operator: str) -> bool:
        """Return whether `join` has written a new key for `operator`, which is now in `credentials`."""
        old = self.credentials[operator]
        try:
            pem = (old.directory / pki.IDENTITY_FILE).read_bytes()
            if pem == self._identity_pems.get(operator):
                return False
            new = pki.Credentials.load(old.directory)
            authority_pem = (new.directory / pki.AUTHORITY_FILE).read_bytes()
            matches_open_store = (
                new.operator == operator
                and new.directory.stat().st_ino == self._directory_inodes[operator]
                and pki.parse_cooperative_id(authority_pem) == self._cooperative_id
            )
            if not matches_open_store or new.identity.public_key == old.identity.public_key:
                self._identity_pems[operator] = pem
                return False
            self.identity.context.load_authorities(authority_pem)
            if not self.is_overridden:
                self.coordinators = tuple(pki.read_coordinators(new.directory))
        except (OSError, ValueError, InputError):
            return False
        self.credentials[operator] = new
        logger.info("loaded the key of a new enrolment", extra={"operator": operator})
        return True

    def apply_policy(self, policy: Policy) -> None:
        self._policy = policy
        if policy.addresses and not self.is_overridden and policy.addresses != self.coordinators:
            self.coordinators = policy.addresses
            logger.info("coordinator addresses changed", extra={"coordinators": policy.addresses})
        if policy.authority_pem:
            self.identity.context.load_authorities(policy.authority_pem)
        self.policy_copy.replace_copy(PolicyCopy.extract_from(policy))
        self.policy_copy.save_changes(self.identity.credentials.directory)
        self._unsaved = set(self.credentials)
        if len(self.credentials) == 1:
            self._save_policy(*self.credentials)
            return
        # Serial fsyncs for a thousand co-hosted operators would exceed the heartbeat timeout.
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            list(executor.map(self._save_policy, self.credentials))

    def retry_policy_saves(self) -> None:
        """One failure ends the call, since co-hosted operators share a disk. The next starts elsewhere."""
        self.policy_copy.save_changes(self.identity.credentials.directory)
        for operator in random.sample(sorted(self._unsaved), min(len(self._unsaved), _MAX_RETRY_COUNT)):
            if not self._save_policy(operator):
                break

    def take_failed_renewals(self) -> set[str]:
        """Return operators whose renewal a failed write has prevented, and whose policy is saved now."""
        operators = set(islice(self._failed_renewals - self._unsaved, _MAX_RETRY_COUNT))
        self._failed_renewals -= operators
        return operators

    def is_renewal_due(self, operator: str) -> bool:
        """Return whether `operator` needs a new certificate, after retrying a failed save of the policy.

        It is called when a session opens, after each policy, and once an hour.
        """
        # A certificate is saved only after its issuer.
        if operator in self._unsaved and not self._save_policy(operator):
            self._failed_renewals.add(operator)
            return False
        identity = self.credentials[operator].identity
        is_superseded = identity.issuer_number < self._policy.issuer_number
        return is_superseded or identity.expires_at < time.time() + _RENEWAL_MARGIN_S

    def save_certificate(self, operator: str, certificate: bytes) -> bool:
        """Return whether the renewed `certificate` was saved and is now in use."""
        credentials, expires_at = self.credentials[operator], pki.parse_identity(certificate).expires_at
        if expires_at < min(credentials.identity.expires_at, time.time() + _RENEWAL_MARGIN_S):
            fields = {"operator": operator, "expires_at": expires_at}
            logger.error(
                "the renewed certificate expires before the present one; check the clocks", extra=fields
            )
            return False
        with contextlib.suppress(OSError, ValueError, InputError):
            if (
                pki.Credentials.load(credentials.directory).identity.public_key
                != credentials.identity.public_key
            ):
                return False  # `join` has written a new key, which `reload_credentials` will load.
        try:
            credentials.replace_certificate(certificate)
        except OSError as error:
            logger.error("cannot save the certificate", extra={"operator": operator, "error": str(error)})
            self._failed_renewals.add(operator)
            return False
        if credentials is self.identity.credentials:
            self.identity.use_credentials(credentials)
        logger.info("renewed the certificate", extra={"operator": operator})
        return True

    def save_revocations(self, entries: Mapping[str, Revocation]) -> None:
        """Merge `entries`, and repeat a failed write. Co-hosted operators share one file."""
        if self.revocations.merge_entries(entries) or self._has_unsaved_revocations:
            path = self.identity.credentials.directory / REVOCATIONS_FILE
            try:
                write_private_file(path, msgspec.json.encode(self.revocations.entries))
            except OSError as error:
                if not self._has_unsaved_revocations:
                    logger.error("cannot save the revocations", extra={"error": str(error)})
                self._has_unsaved_revocations = True
            else:
                self._has_unsaved_revocations = False

    def _save_policy(self, operator: str) -> bool:
        """Write the files of `operator` that differ from the policy, and return whether all are current."""
        policy, directory = self._policy, self.credentials[operator].directory
        authority_path = directory / pki.AUTHORITY_FILE
        try:
            if policy.authority_pem and authority_path.read_bytes() != policy.authority_pem:
                write_private_file(authority_path, policy.authority_pem)
            if save_band_plan(directory, policy.band_plan):
                logger.info("band plan changed", extra={"operator": operator})
            if policy.addresses:
                _save_coordinators(directory, policy.addresses, keeps_saved=self.is_overridden)
        except (OSError, InputError) as error:
            logger.error(
                "cannot save the cooperative's policy", extra={"operator": operator, "error": str(error)}
            )
            return False
        self._unsaved.discard(operator)
        return True

    def _load_revocations(self, credentials: pki.Credentials) -> None:
        """A damaged file is skipped, because the coordinator sends the revocations again."""
        try:
            content = (credentials.directory / REVOCATIONS_FILE).read_bytes()
            self.revocations.merge_entries(msgspec.json.decode(content, type=dict[str, Revocation]))
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError) as error:
            logger.error("cannot load the revocations", extra={"error": str(error)})


def _save_coordinators(directory: Path, addresses: tuple[str, ...], keeps_saved: bool) -> None:
    """Replace the file if it differs from `addresses`, or is malformed.

    `leave` reads it. An agent with its own addresses cannot tell which ones work, so it `keeps_saved`.
    """
    with contextlib.suppress(InputError):
        saved = tuple(pki.read_coordinators(directory))
        if saved == (addresses := tuple(dict.fromkeys(saved + addresses)) if keeps_saved else addresses):
            return
    pki.write_coordinators(directory, addresses)
