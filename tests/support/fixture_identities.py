"""Identities for the fixtures, which hold no key or certificate.

An operator's key is derived from its name, so that it matches the public key in a fixture's registry.
"""

import hashlib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from chanmesh.net import pki

GENERATION = 1
UNCONNECTABLE_ADDRESS = "fixture.invalid:1"


def issue_identity(authority, operator, directory, coordinators):
    key = Ed25519PrivateKey.from_private_bytes(hashlib.sha256(operator.encode()).digest())
    public_key = key.public_key().public_bytes_raw()
    certificate = authority.issue_certificate(pki.Role.OPERATOR, operator, public_key, GENERATION)
    pki.Credentials(directory, key, certificate).save(authority.certificate_pem, coordinators, False)
