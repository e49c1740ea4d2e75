"""Proves that a certificate authority descends from an earlier one, whose private key no longer exists.

Each authority signs the public key of its successor, whose certificate carries all those signatures. A member
that missed a rotation can therefore authenticate a replica, and a replica the member's old certificate.
"""

from contextlib import suppress

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

_URI_PREFIX = "urn:chanmesh:predecessor:"
_STATEMENT_PREFIX = b"chanmesh successor 1\0"
_KEY_BYTES = 32


def _list_uris(certificate: x509.Certificate) -> list[str]:
    with suppress(x509.ExtensionNotFound):
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        uris = names.get_values_for_type(x509.UniformResourceIdentifier)
        return [uri for uri in uris if uri.startswith(_URI_PREFIX)]
    return []


def _get_public_key(certificate: x509.Certificate) -> bytes:
    key = certificate.public_key()
    return key.public_bytes_raw() if isinstance(key, Ed25519PublicKey) else b""


def sign_successor(key: Ed25519PrivateKey, certificate: x509.Certificate, successor_key: bytes) -> list[str]:
    """Return the URIs for the successor of the authority with `key` and `certificate`, newest first."""
    content = _get_public_key(certificate) + key.sign(_STATEMENT_PREFIX + successor_key)
    return [_URI_PREFIX + content.hex(), *_list_uris(certificate)]


def list_ancestor_keys(certificate: x509.Certificate) -> list[bytes]:
    """Return the public keys from which an unbroken chain of signatures leads to the key of `certificate`."""
    keys = [_get_public_key(certificate)]
    with suppress(ValueError, InvalidSignature):
        for uri in _list_uris(certificate):
            content = bytes.fromhex(uri.removeprefix(_URI_PREFIX))
            key, signature = content[:_KEY_BYTES], content[_KEY_BYTES:]
            Ed25519PublicKey.from_public_bytes(key).verify(signature, _STATEMENT_PREFIX + keys[-1])
            keys.append(key)
    return keys[1:]


def is_descendant(authority_pem: bytes, trusted_pem: bytes) -> bool:
    """Return whether the certificate `authority_pem` descends from one in `trusted_pem`."""
    trusted = map(_get_public_key, x509.load_pem_x509_certificates(trusted_pem))
    return not set(trusted).isdisjoint(list_ancestor_keys(x509.load_pem_x509_certificate(authority_pem)))


def is_issued_by_ancestor(certificate: bytes, authority: x509.Certificate) -> bool:
    """Return whether an ancestor of `authority` has signed the DER `certificate`."""
    parsed = x509.load_der_x509_certificate(certificate)
    for key in list_ancestor_keys(authority):
        with suppress(InvalidSignature):
            Ed25519PublicKey.from_public_bytes(key).verify(parsed.signature, parsed.tbs_certificate_bytes)
            return True
    return False
