"""The credentials, policy and revocations that a host process keeps on disk."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Container, Mapping, Sequence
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
        self._has_unsaved_revocations = self._has_failed_revocation_save = False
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
        self._postponed_renewals: set[str] = set()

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
        """The next `save_changes` stores it."""
        self._policy = policy
        if policy.addresses and not self.is_overridden and policy.addresses != self.coordinators:
            self.coordinators = policy.addresses
            logger.info("coordinator addresses changed", extra={"coordinators": policy.addresses})
        if policy.authority_pem:
            self.identity.context.load_authorities(policy.authority_pem)
        self.policy_copy.replace_copy(PolicyCopy.extract_from(policy))
        self._unsaved = set(self.credentials)

    def merge_revocations(self, entries: Mapping[str, Revocation]) -> None:
        self._has_unsaved_revocations |= bool(self.revocations.merge_entries(entries))

    @property
    def has_unsaved_changes(self) -> bool:
        return bool(self._unsaved) or self._has_unsaved_revocations or self.policy_copy.is_unsaved

    async def save_changes(self) -> None:
        """Write the revocations and the policy in another thread. What fails stays unsaved."""
        directory = self.identity.credentials.directory
        if self._has_unsaved_revocations:
            content, self._has_unsaved_revocations = msgspec.json.encode(self.revocations.entries), False
            if not await asyncio.to_thread(self._save_revocations, directory, content):
                self._has_unsaved_revocations = True
        if self.policy_copy.is_unsaved:
            await asyncio.to_thread(self.policy_copy.save_changes, directory)
        if self._unsaved:
            policy, unsaved = self._policy, [self.credentials[name] for name in sorted(self._unsaved)]
            saved = await asyncio.to_thread(self._save_policies, policy, unsaved)
            self._unsaved.difference_update(saved if policy is self._policy else ())

    def take_postponed_renewals(self) -> set[str]:
        """Return the operators whose renewal has waited for a write, and whose policy is saved now."""
        operators = self._postponed_renewals - self._unsaved
        self._postponed_renewals -= operators
        return operators

    def is_renewal_due(self, operator: str) -> bool:
        """Return whether `operator` needs a new certificate, and can save it.

        It is called when a session opens, after each policy, and once an hour.
        """
        if operator in self._unsaved:  # A certificate is saved only after its issuer.
            self._postponed_renewals.add(operator)
            return False
        identity = self.credentials[operator].identity
        is_superseded = identity.issuer_number < self._policy.issuer_number
        return is_superseded or identity.expires_at < time.time() + _RENEWAL_MARGIN_S

    def save_certificate(self, operator: str, certificate: bytes) -> bool:
        """Return whether the renewed `certificate` was saved. It blocks, so call it in another thread."""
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
            self._postponed_renewals.add(operator)
            return False
        logger.info("renewed the certificate", extra={"operator": operator})
        return True

    def _save_revocations(self, directory: Path, content: bytes) -> bool:
        """Co-hosted operators share one file."""
        try:
            write_private_file(directory / REVOCATIONS_FILE, content)
        except OSError as error:
            if not self._has_failed_revocation_save:
                logger.error("cannot save the revocations", extra={"error": str(error)})
            self._has_failed_revocation_save = True
        else:
            self._has_failed_revocation_save = False
        return not self._has_failed_revocation_save

    def _save_policies(self, policy: Policy, credentials: list[pki.Credentials]) -> list[str]:
        """Return the operators whose files are current. They share a disk, so one error is logged."""
        saved, failure = [], None
        for entry in credentials:
            try:
                self._save_policy(policy, entry)
            except (OSError, InputError) as error:
                failure = {"operator": entry.operator, "error": str(error)}
            else:
                saved.append(entry.operator)
        if failure is not None:
            logger.error("cannot save the cooperative's policy", extra=failure)
        return saved

    def _save_policy(self, policy: Policy, credentials: pki.Credentials) -> None:
        """Write the files that differ from `policy`."""
        directory = credentials.directory
        authority_path = directory / pki.AUTHORITY_FILE
        if policy.authority_pem and authority_path.read_bytes() != policy.authority_pem:
            write_private_file(authority_path, policy.authority_pem)
        if save_band_plan(directory, policy.band_plan):
            logger.info("band plan changed", extra={"operator": credentials.operator})
        if policy.addresses:
            _save_coordinators(directory, policy.addresses, keeps_saved=self.is_overridden)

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
