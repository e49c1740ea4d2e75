"""The files that a mirror or a backup has besides the store, and the choice between two copies of them.

Of two files with the same certificates, the one in the encoding that chanmesh writes ranks higher, because
OpenSSL refuses some damaged PEM files that `cryptography` reads.
"""

import contextlib
from collections.abc import Mapping

from cryptography import x509

from chanmesh.agent import backup_checks as checks
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.store import StorageError
from chanmesh.files import find_unused_path, write_private_file
from chanmesh.net import pki

# The identity file is last, because it marks a directory as enrolled.
FILE_NAMES = (pki.AUTHORITY_FILE, pki.COORDINATORS_FILE, checks.TOKEN_FILE, pki.IDENTITY_FILE)


def read_credential_files(directory: OperatorDirectory) -> dict[str, bytes]:
    """Leave out each file that is missing or unreadable. One without permission may be intact, and raises."""
    files = {}
    for name in FILE_NAMES:
        try:
            files[name] = (directory.path / name).read_bytes()
        except PermissionError:
            raise
        except OSError:
            continue
    return files


def _select_intact_files(files: Mapping[str, bytes], operator: str, authority: bytes) -> dict[str, bytes]:
    """`authority` has intact certificates of issuers, or is empty."""
    intact = {}
    for name in FILE_NAMES:
        with contextlib.suppress(StorageError):
            checks.check_credential_file(name, files, operator, authority)
            intact[name] = files[name]
    return intact


def _rank_identity(content: bytes, authority: bytes) -> tuple[bool, int, int, float, bool]:
    """A certificate that no known authority has signed may be damaged anywhere, so it ranks last."""
    identity, issuer = checks.parse_identity_file(content), x509.load_pem_x509_certificate(content).issuer
    is_signed = bool(authority) and issuer in [
        each.subject for each in x509.load_pem_x509_certificates(authority)
    ]
    is_canonical = content == pki.encode_key(pki.decode_key(content)) + pki.split_certificates(content)[0]
    return is_signed, identity.generation, identity.issuer_number, identity.expires_at, is_canonical


def _rank_authority(content: bytes) -> tuple[int, int, bool]:
    """A rotation first adds the next authority, and then drops the previous one."""
    certificates = pki.split_certificates(content)
    numbers = [pki.parse_authority_number(each) for each in certificates]
    return min(numbers), max(numbers), content == b"".join(certificates)


def find_cooperative_id(files: Mapping[str, bytes]) -> bytes | None:
    """Return None unless `files` has an intact certificate of the cooperative."""
    with contextlib.suppress(StorageError):
        checks.check_credential_file(pki.AUTHORITY_FILE, files, "", b"")
        return pki.parse_cooperative_id(files[pki.AUTHORITY_FILE])
    return None


def has_later_key(files: Mapping[str, bytes], other: Mapping[str, bytes]) -> bool:
    """Return whether `files` has the key of a later enrolment than `other`. A damaged file has none."""
    with contextlib.suppress(StorageError), checks.report_damage(pki.IDENTITY_FILE):
        first, second = (checks.parse_identity_file(each[pki.IDENTITY_FILE]) for each in (files, other))
        return first.public_key != second.public_key and first.generation > second.generation
    return False


def select_credentials(
    own: Mapping[str, bytes], copied: Mapping[str, bytes], operator: str
) -> dict[str, bytes]:
    """Return each file of `own`, unless it is missing, damaged or older than an intact one in `copied`."""
    authority = b"".join(each[pki.AUTHORITY_FILE] for each in (own, copied) if find_cooperative_id(each))
    own, copied = (_select_intact_files(each, operator, authority) for each in (own, copied))
    selected, both = {**copied, **own}, own.keys() & copied.keys()
    if pki.IDENTITY_FILE in both:
        identities = own[pki.IDENTITY_FILE], copied[pki.IDENTITY_FILE]
        selected[pki.IDENTITY_FILE] = max(identities, key=lambda each: _rank_identity(each, authority))
    if pki.AUTHORITY_FILE in both:
        authorities = own[pki.AUTHORITY_FILE], copied[pki.AUTHORITY_FILE]
        selected[pki.AUTHORITY_FILE] = max(authorities, key=_rank_authority)
    return selected


def merge_addresses(files: Mapping[str, bytes], other: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return `files`, with the addresses of the intact `other` appended. Either list may be the later."""
    own, added = (each.get(pki.COORDINATORS_FILE, b"").decode("utf-8-sig").split() for each in (files, other))
    if set(added) <= set(own):
        return dict(files)
    content = "".join(f"{address}\n" for address in dict.fromkeys(own + added)).encode()
    return {**files, pki.COORDINATORS_FILE: content}


def write_credential_files(
    directory: OperatorDirectory, files: Mapping[str, bytes], present: Mapping[str, bytes]
) -> list[str]:
    """Write and name each of `files` that differs from `present`. A key that it replaces is kept."""
    names = [name for name in FILE_NAMES if name in files and files[name] != present.get(name)]
    for name in names:
        path = directory.path / name
        if name == pki.IDENTITY_FILE and name in present:
            write_private_file(find_unused_path(path), present[name])
        write_private_file(path, files[name])
    return names
