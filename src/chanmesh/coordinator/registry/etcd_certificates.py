"""Certificates for etcd.

etcd gives full access to any client that its authority certified. That authority is therefore separate
from the cooperative's, which certifies every operator.
"""

from collections.abc import Mapping, Sequence
from pathlib import Path

from chanmesh.errors import InputError
from chanmesh.net import pki

CLIENT_FILE = "client.pem"

_LIFETIME_S = 10 * 365 * pki.DAY_S


def create_etcd_certificates(directory: Path, member_hosts: Mapping[str, Sequence[str]]) -> None:
    """Write NAME.pem (key and certificate) for each member, and create the other files if missing."""
    for name in member_hosts:
        if f"{name}.pem" in (pki.AUTHORITY_FILE, pki.AUTHORITY_KEY_FILE, CLIENT_FILE):
            raise InputError(f"the etcd member name {name!r} is reserved")
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not (directory / pki.AUTHORITY_FILE).exists():
        authority = pki.Authority.create("chanmesh etcd")
        authority.issue_identity_file(
            directory / CLIENT_FILE, pki.Role.COORDINATOR, "client", (), _LIFETIME_S
        )
        authority.save(directory)
    elif not (directory / CLIENT_FILE).exists():
        raise InputError(f"{directory} holds an authority that is not etcd's; choose another directory")
    authority = pki.Authority.load(directory)
    for name, hosts in member_hosts.items():
        # A member's JSON gateway connects to the member itself, which may be through a loopback address.
        server_names = list(dict.fromkeys([*hosts, "127.0.0.1", "localhost"]))
        authority.issue_identity_file(
            directory / f"{name}.pem", pki.Role.ETCD, name, server_names, _LIFETIME_S
        )
