"""The cooperative's certificate authority, operators' credentials and TLS contexts.

Every key is Ed25519. A certificate names a role and a holder, and its serial number carries the holder's
*generation*: the time of enrolment, which a renewal keeps. Revocation and re-enrolment raise the lowest
generation that the coordinator accepts for that name.

A host process presents the certificate of one of its operators in TLS, and that certificate's public key
is its *host id*. It proves to the coordinator that it holds each other operator's key by signing a
challenge. The directory then maps each operator to a host id, so two hosts need one handshake and no
further signatures, however many operators they run.
"""

import hashlib
import os
import secrets
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from enum import StrEnum
from functools import lru_cache
from ipaddress import ip_address
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from chanmesh.errors import ChanmeshError, InputError
from chanmesh.files import sync_path, write_private_file
from chanmesh.net.connection import parse_address
from chanmesh.net.lineage import sign_successor
from chanmesh.net.tls import TlsContext

AUTHORITY_FILE = "ca.pem"
AUTHORITY_KEY_FILE = "ca-key.pem"
SUCCESSOR_FILE = "next-ca.pem"
"""During a rotation: the private key and the certificate that will replace the two files above."""
IDENTITY_FILE = "identity.pem"
"""A private key followed by its certificate. One file, so that a renewal is one atomic rename."""
COORDINATORS_FILE = "coordinators.txt"

AUTHORITY_NAME = "chanmesh cooperative"
COORDINATOR_SERVER_NAME = "coordinator.chanmesh.internal"
"""Only coordinators' certificates hold this name, so an operator cannot pose as a coordinator."""

DAY_S = 86_400
AUTHORITY_LIFETIME_S = 20 * 365 * DAY_S
CERTIFICATE_LIFETIME_S = 365 * DAY_S
CLOCK_SKEW_S = DAY_S
"""Certificates are valid from this long before the cooperative's creation, in case a later clock is ahead."""

_SERIAL_RANDOM_BITS = 64
_PROOF_PREFIX = b"chanmesh host proof 1\0"
_STATEMENT_PREFIX = b"chanmesh authority statement 1\0"
_COOPERATIVE_ID_PREFIX = "urn:sha256:"


class CertificateError(ChanmeshError):
    """A certificate or a proof of key possession is malformed, expired or forged."""


class Role(StrEnum):
    OPERATOR = "operator"
    COORDINATOR = "coordinator"
    ETCD = "etcd"


@dataclass(frozen=True, slots=True)
class Identity:
    """What a certificate states."""

    role: Role
    name: str
    public_key: bytes
    generation: int
    expires_at: float
    issuer_number: int = 1
    """Which of the cooperative's successive authorities signed it."""


def create_generation() -> int:
    """Return the generation of an enrolment made now, in microseconds since the Unix epoch."""
    return time.time_ns() // 1000


def encode_key(key: Ed25519PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def decode_key(pem: bytes, password: bytes | None = None) -> Ed25519PrivateKey:
    key = serialization.load_pem_private_key(pem, password)
    if not isinstance(key, Ed25519PrivateKey):
        raise ValueError("the private key is not an Ed25519 key")
    return key


def encode_identity_file(key: Ed25519PrivateKey, certificate: bytes) -> bytes:
    """Return the PEM form of `key` followed by the DER `certificate`."""
    return encode_key(key) + x509.load_der_x509_certificate(certificate).public_bytes(
        serialization.Encoding.PEM
    )


@lru_cache(maxsize=64)  # A new connection needs it twice.
def parse_identity(certificate: bytes) -> Identity:
    """Read a DER certificate without verifying it, as after a TLS handshake that did."""
    try:
        parsed = x509.load_der_x509_certificate(certificate)
        public_key = parsed.public_key()
        if not isinstance(public_key, Ed25519PublicKey):
            raise ValueError("the public key is not an Ed25519 key")
        subject = {attribute.oid: str(attribute.value) for attribute in parsed.subject}
        return Identity(
            Role(subject[NameOID.ORGANIZATIONAL_UNIT_NAME]),
            subject[NameOID.USER_ID],
            public_key.public_bytes_raw(),
            parsed.serial_number >> _SERIAL_RANDOM_BITS,
            parsed.not_valid_after_utc.timestamp(),
            _parse_issuer_number(parsed.issuer),
        )
    except (ValueError, KeyError, TypeError, UnsupportedAlgorithm, x509.InvalidVersion) as error:
        raise CertificateError(f"malformed certificate: {error}") from error


def _parse_issuer_number(name: x509.Name) -> int:
    attributes = name.get_attributes_for_oid(NameOID.SERIAL_NUMBER)
    return int(attributes[0].value) if attributes else 1


def parse_authority_number(authority_pem: bytes) -> int:
    return _parse_issuer_number(x509.load_pem_x509_certificate(authority_pem).subject)


def split_certificates(pem: bytes) -> list[bytes]:
    """Return the PEM form of each certificate in `pem`. Raise ValueError if it has none."""
    return [item.public_bytes(serialization.Encoding.PEM) for item in x509.load_pem_x509_certificates(pem)]


def parse_cooperative_id(authority_pem: bytes) -> bytes:
    """Return the hash of the cooperative's first authority, which each later one states as its URI."""
    for extension in x509.load_pem_x509_certificate(authority_pem).extensions:
        if isinstance(extension.value, x509.SubjectAlternativeName):
            return bytes.fromhex(str(extension.value[0].value).removeprefix(_COOPERATIVE_ID_PREFIX))
    return hashlib.sha256(split_certificates(authority_pem)[0]).digest()


def read_cooperative_id(directory: Path) -> bytes:
    """Return the id of the cooperative whose certificate the data directory `directory` holds."""
    try:
        return parse_cooperative_id((directory / AUTHORITY_FILE).read_bytes())
    except (OSError, ValueError) as error:
        raise InputError(f"{directory / AUTHORITY_FILE}: cannot load ({error})") from error


def _start_certificate(
    subject: x509.Name,
    issuer: x509.Name,
    public_key: Ed25519PublicKey,
    generation: int,
    valid_from: datetime,
    lifetime_s: float,
) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        issuer,
        subject,
        public_key,
        generation << _SERIAL_RANDOM_BITS | secrets.randbits(_SERIAL_RANDOM_BITS),
        valid_from,
        datetime.fromtimestamp(time.time() + lifetime_s, UTC),
    )


class Issuer:
    """One self-signed certificate of an authority, with its private key."""

    def __init__(self, key: Ed25519PrivateKey, certificate: x509.Certificate) -> None:
        if certificate.public_key() != key.public_key():
            raise ValueError("the certificate does not match the private key")
        self.key = key
        self.certificate = certificate
        self.subject = certificate.subject
        self.number = _parse_issuer_number(self.subject)
        self.key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key())
        self.certificate_pem = certificate.public_bytes(serialization.Encoding.PEM)

    @classmethod
    def decode(cls, pem: bytes) -> Self:
        return cls(decode_key(pem), x509.load_pem_x509_certificate(pem))

    @classmethod
    def create(cls, common_name: str, predecessor: "Issuer | None" = None) -> Self:
        key = Ed25519PrivateKey.generate()
        attributes = [x509.NameAttribute(NameOID.COMMON_NAME, common_name)]
        valid_from = datetime.fromtimestamp(time.time() - CLOCK_SKEW_S, UTC)
        if predecessor is not None:
            attributes.append(x509.NameAttribute(NameOID.SERIAL_NUMBER, str(predecessor.number + 1)))
            valid_from = predecessor.certificate.not_valid_before_utc
        subject = x509.Name(attributes)
        key_usage = x509.KeyUsage(
            digital_signature=False,
            content_commitment=False,
            key_encipherment=False,
            data_encipherment=False,
            key_agreement=False,
            key_cert_sign=True,
            crl_sign=True,
            encipher_only=False,
            decipher_only=False,
        )
        builder = (
            _start_certificate(
                subject, subject, key.public_key(), create_generation(), valid_from, AUTHORITY_LIFETIME_S
            )
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(key_usage, critical=True)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        )
        if predecessor is not None:
            uri = _COOPERATIVE_ID_PREFIX + parse_cooperative_id(predecessor.certificate_pem).hex()
            public_key = key.public_key().public_bytes_raw()
            uris = [uri, *sign_successor(predecessor.key, predecessor.certificate, public_key)]
            names = x509.SubjectAlternativeName(map(x509.UniformResourceIdentifier, uris))
            builder = builder.add_extension(names, critical=False)
        return cls(key, builder.sign(key, None))


class Authority:
    """A certificate authority. During a rotation, it trusts both `current` and `successor`."""

    def __init__(self, current: Issuer, successor: Issuer | None = None) -> None:
        self.current = current
        self.successor = successor
        self.member_issuer = current
        """Signs operators' certificates. Servers keep `current`, which offline members trust too."""

    @classmethod
    def create(cls, common_name: str = AUTHORITY_NAME) -> Self:
        return cls(Issuer.create(common_name))

    @classmethod
    def load(cls, directory: Path) -> Self:
        try:
            key_pem, successor = (directory / AUTHORITY_KEY_FILE).read_bytes(), None
            if (directory / SUCCESSOR_FILE).exists():
                successor = Issuer.decode((directory / SUCCESSOR_FILE).read_bytes())
                if encode_key(successor.key) == key_pem:
                    return cls(successor)  # `save` was interrupted at the end of a rotation.
            return cls(Issuer.decode(key_pem + (directory / AUTHORITY_FILE).read_bytes()), successor)
        except (OSError, ValueError) as error:
            is_new = not any(
                os.path.exists(directory / name) for name in (AUTHORITY_FILE, AUTHORITY_KEY_FILE)
            )
            remedy = (
                "create it with `chanmesh cooperative init`, or restore a copy of this directory"
                if is_new
                else "take the file from another replica, or from the copy of this directory"
            )
            raise InputError(
                f"{directory}: cannot load the certificate authority ({error}); {remedy}"
            ) from error

    def save(self, directory: Path) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_private_file(directory / AUTHORITY_KEY_FILE, encode_key(self.current.key))
        write_private_file(directory / AUTHORITY_FILE, self.current.certificate_pem)
        if (successor := self.successor) is None:
            (directory / SUCCESSOR_FILE).unlink(missing_ok=True)
        else:
            write_private_file(
                directory / SUCCESSOR_FILE, encode_key(successor.key) + successor.certificate_pem
            )

    @property
    def issuers(self) -> tuple[Issuer, ...]:
        return (self.current,) if self.successor is None else (self.current, self.successor)

    @property
    def issuer_number(self) -> int:
        return self.member_issuer.number

    @property
    def certificate_pem(self) -> bytes:
        """The trusted certificates, oldest first."""
        return b"".join(issuer.certificate_pem for issuer in self.issuers)

    @property
    def cooperative_id(self) -> bytes:
        return parse_cooperative_id(self.current.certificate_pem)

    @property
    def created_at(self) -> float:
        """When the first issuer was created, rounded down to a second."""
        return self.current.certificate.not_valid_before_utc.timestamp() + CLOCK_SKEW_S

    def issue_certificate(
        self,
        role: Role,
        name: str,
        public_key: bytes,
        generation: int,
        lifetime_s: float = CERTIFICATE_LIFETIME_S,
        server_names: Sequence[str] = (),
        issuer: Issuer | None = None,
    ) -> bytes:
        """Return a DER certificate for both TLS roles. `server_names` are DNS names or IP addresses."""
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role.value),
                x509.NameAttribute(NameOID.USER_ID, name),
            ]
        )
        key = Ed25519PublicKey.from_public_bytes(public_key)
        usages = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        issuer = issuer or (self.member_issuer if role is Role.OPERATOR else self.current)
        valid_from = issuer.certificate.not_valid_before_utc
        builder = (
            _start_certificate(subject, issuer.subject, key, generation, valid_from, lifetime_s)
            .add_extension(usages, critical=False)
            .add_extension(issuer.key_identifier, critical=False)
        )
        if server_names:
            alternative_names = x509.SubjectAlternativeName(map(_parse_server_name, server_names))
            builder = builder.add_extension(alternative_names, critical=False)
        return builder.sign(issuer.key, None).public_bytes(serialization.Encoding.DER)

    def issue_identity_file(
        self,
        path: Path,
        role: Role,
        name: str,
        server_names: Sequence[str] = (),
        lifetime_s: float = CERTIFICATE_LIFETIME_S,
        issuer: Issuer | None = None,
    ) -> None:
        """Write a new key and its certificate to `path`, for a server that the cooperative runs."""
        key = Ed25519PrivateKey.generate()
        certificate = self.issue_certificate(
            role,
            name,
            key.public_key().public_bytes_raw(),
            create_generation(),
            lifetime_s,
            server_names,
            issuer,
        )
        write_private_file(path, encode_identity_file(key, certificate))

    def sign(self, data: bytes) -> bytes:
        """Return a deterministic signature of `data`, which is never valid for a certificate."""
        return self.member_issuer.key.sign(_STATEMENT_PREFIX + data)

    def is_signature_valid(self, data: bytes, signature: bytes) -> bool:
        """Return whether `signature` is the result of `sign(data)` by a trusted authority."""
        for issuer in self.issuers:
            with suppress(InvalidSignature):
                issuer.key.public_key().verify(signature, _STATEMENT_PREFIX + data)
                return True
        return False

    def verify_certificate(self, certificate: bytes) -> Identity:
        """Check the issuer and the expiry of a DER certificate that arrived outside a TLS handshake."""
        identity = parse_identity(certificate)
        issuer = self.current if identity.issuer_number == self.current.number else self.issuers[-1]
        try:
            x509.load_der_x509_certificate(certificate).verify_directly_issued_by(issuer.certificate)
        except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm) as error:
            raise CertificateError("the certificate was not issued by this cooperative") from error
        if identity.expires_at < time.time():
            raise CertificateError("the certificate has expired")
        return identity


def _parse_server_name(name: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ip_address(name))
    except ValueError:
        return x509.DNSName(name)


class Credentials:
    """An operator's key and certificate, as stored in its data directory."""

    __slots__ = ("_key", "certificate", "directory", "identity")

    def __init__(self, directory: Path, key: Ed25519PrivateKey, certificate: bytes) -> None:
        self.directory = directory
        self._key = key
        self.certificate = certificate
        self.identity = parse_identity(certificate)

    @property
    def operator(self) -> str:
        return self.identity.name

    @classmethod
    def load(cls, directory: Path) -> Self:
        try:
            pem = (directory / IDENTITY_FILE).read_bytes()
            certificate = x509.load_pem_x509_certificate(pem).public_bytes(serialization.Encoding.DER)
            return cls(directory, decode_key(pem), certificate)
        except (OSError, ValueError) as error:
            raise InputError(
                f"{directory}: cannot load the operator's credentials ({error}); "
                "enrol with `chanmesh join TOKEN`"
            ) from error

    def save(self, authority_pem: bytes, coordinators: Sequence[str], is_durable: bool = True) -> None:
        """Create the data directory. The identity file is written last and marks it as enrolled."""
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.directory.chmod(0o700)
        write_private_file(self.directory / AUTHORITY_FILE, authority_pem, is_durable)
        write_coordinators(self.directory, coordinators, is_durable)
        self.replace_certificate(self.certificate, is_durable)
        if is_durable:
            sync_path(self.directory.absolute().parent)

    def replace_certificate(self, certificate: bytes, is_durable: bool = True) -> None:
        identity = parse_identity(certificate)
        if identity.public_key != self._key.public_key().public_bytes_raw():
            raise CertificateError(f"the certificate of {identity.name!r} does not match the private key")
        content = encode_identity_file(self._key, certificate)
        write_private_file(self.directory / IDENTITY_FILE, content, is_durable)
        self.certificate = certificate
        self.identity = identity

    def sign_proof(self, challenge: bytes, host_id: bytes) -> bytes:
        """Prove that the host `host_id` holds this operator's key, on the connection that got `challenge`."""
        return self._key.sign(_PROOF_PREFIX + host_id + challenge)


def verify_proof(identity: Identity, proof: bytes, challenge: bytes, host_id: bytes) -> None:
    try:
        public_key = Ed25519PublicKey.from_public_bytes(identity.public_key)
        public_key.verify(proof, _PROOF_PREFIX + host_id + challenge)
    except InvalidSignature as error:
        raise CertificateError(f"the host does not hold the key of {identity.name!r}") from error


def read_coordinators(directory: Path) -> list[str]:
    """Return the `host:port` addresses of the coordinator replicas, which the file lists one per line."""
    path = directory / COORDINATORS_FILE
    try:
        addresses = path.read_text(encoding="utf-8-sig").split()
        for address in addresses:
            parse_address(address)
    except (OSError, ValueError, InputError) as error:
        raise InputError(f"{path}: cannot read the coordinator addresses ({error})") from error
    if not addresses:
        raise InputError(f"{path}: no coordinator address")
    return addresses


def write_coordinators(directory: Path, addresses: Sequence[str], is_durable: bool = True) -> None:
    content = "".join(f"{address}\n" for address in addresses).encode()
    write_private_file(directory / COORDINATORS_FILE, content, is_durable)


class HostIdentity:
    """The TLS identity of a host process: the certificate of one of its operators.

    The context verifies only that the peer is certified by the cooperative. The caller compares
    `parse_identity(peer_certificate).public_key` with the host id in the directory, or names the server.
    """

    def __init__(self, credentials: Credentials) -> None:
        try:
            self.context = TlsContext((credentials.directory / AUTHORITY_FILE).read_bytes())
        except (OSError, ValueError) as error:
            raise InputError(f"{credentials.directory / AUTHORITY_FILE}: cannot load ({error})") from error
        self.use_credentials(credentials)

    def use_credentials(self, credentials: Credentials) -> None:
        """Present this certificate in later handshakes, after a renewal or a revocation."""
        self.context.load_identity(credentials.directory / IDENTITY_FILE)
        self.credentials = credentials
        self.host_id = credentials.identity.public_key
