"""Detects damage in a backup. SQLite's own integrity check covers the structure, and no value.

Each function raises `StorageError` for the damage that it finds.
"""

import contextlib
import hashlib
import sqlite3
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from chanmesh.agent.directory import MIN_TOKEN_LENGTH
from chanmesh.agent.store import (
    DamagedStoreError,
    DatabaseReader,
    StorageError,
    is_damage,
    read_cooperative_id,
    read_store_owner,
)
from chanmesh.core.agent import Agent
from chanmesh.core.agent.link.guard import satisfies_document
from chanmesh.core.agent.link.state import build_end
from chanmesh.core.recovery.states import MARK_KEY
from chanmesh.errors import ChanmeshError
from chanmesh.migration.store import ConvertedStore
from chanmesh.model.document import Document
from chanmesh.model.observation import apply_observation
from chanmesh.net import pki
from chanmesh.net.connection import parse_address

TOKEN_FILE = "api-token"
CHECKSUM_NAME = "checksum"
"""A row of the table `files`. A backup without it is checked row by row."""

_CONTENT_QUERIES = (
    "SELECT * FROM pragma_application_id, pragma_user_version",
    "SELECT type, name, tbl_name, sql FROM sqlite_master ORDER BY name",
    "SELECT operator FROM owner",
    "SELECT key, value FROM entries ORDER BY key",
    f"SELECT name, content FROM files WHERE name != '{CHECKSUM_NAME}' ORDER BY name",
)


@contextlib.contextmanager
def report_damage(subject: str) -> Iterator[None]:
    """Damaged bytes can cause any exception in the code that interprets them. Its text may be private."""
    try:
        yield
    except sqlite3.Error as error:
        raise (DamagedStoreError if is_damage(error) else StorageError)(str(error)) from error
    except ChanmeshError as error:
        is_access_error = type(error) is StorageError and error.__cause__ is not None
        raise (StorageError if is_access_error else DamagedStoreError)(str(error)) from error
    except Exception as error:
        raise DamagedStoreError(f"{subject} is damaged ({type(error).__name__})") from error


def compute_checksum(connection: sqlite3.Connection) -> bytes:
    digest = hashlib.sha256()
    for query in _CONTENT_QUERIES:
        for row in connection.execute(query):
            digest.update(msgspec.msgpack.encode(row))
    return digest.digest()


def check_integrity(connection: sqlite3.Connection, path: Path) -> None:
    (verdict,) = connection.execute("PRAGMA integrity_check(1)").fetchone()
    if verdict != "ok":
        raise DamagedStoreError(f"{path} is corrupt: {verdict}")


def check_file_size(connection: sqlite3.Connection, path: Path) -> None:
    """SQLite reads the missing end of the last page as zeros."""
    query = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
    (expected_size,), size = connection.execute(query).fetchone(), path.stat().st_size
    if size < expected_size:
        raise StorageError(f"it has {size} bytes, expected {expected_size}")


def load_agent(connection: sqlite3.Connection, path: Path) -> Agent:
    """Return the state that a store or backup holds. The agent is never stepped, so it writes nothing."""
    with report_damage("the store"):
        return Agent(read_store_owner(connection, path), ConvertedStore(DatabaseReader(connection)))


def parse_identity_file(content: bytes) -> pki.Identity:
    return pki.parse_identity(x509.load_pem_x509_certificate(content).public_bytes(Encoding.DER))


def check_credential_file(name: str, files: Mapping[str, bytes], operator: str, authority: bytes) -> None:
    """Check the file `name` among `files`. `authority` has intact certificates of issuers, or is empty."""
    if name not in files:
        raise DamagedStoreError(f"{name} is missing")
    with report_damage(name):
        content = files[name]
        if name == pki.AUTHORITY_FILE:
            issuers = x509.load_pem_x509_certificates(content)
            for issuer in issuers:
                issuer.verify_directly_issued_by(issuer)
            if len(issuers) != content.count(b"-----BEGIN") or len(issuers) != content.count(b"-----END"):
                raise StorageError(f"{name} has an incomplete certificate")
        elif name == pki.IDENTITY_FILE:
            certificate, key = x509.load_pem_x509_certificate(content), pki.decode_key(content)
            if (parse_identity_file(content).name, certificate.public_key()) != (operator, key.public_key()):
                raise StorageError(f"{name} is not a key of {operator!r} with its certificate")
            # After a forced rotation, none of them is its issuer.
            for issuer in x509.load_pem_x509_certificates(authority) if authority else ():
                if issuer.subject == certificate.issuer:
                    certificate.verify_directly_issued_by(issuer)
        elif "\0" in (text := content.decode("utf-8-sig")):
            raise StorageError(f"{name} holds a zero byte")
        elif name == TOKEN_FILE and len(text.strip()) < MIN_TOKEN_LENGTH:
            raise StorageError(f"{name} has fewer than {MIN_TOKEN_LENGTH} characters")
        elif name == pki.COORDINATORS_FILE and not [parse_address(each) for each in text.split()]:
            raise StorageError(f"{name} has no address")


def check_credentials(files: Mapping[str, bytes], cooperative_id: bytes | None, operator: str) -> None:
    """Check that `files` are intact, and belong to a store of `operator` that names `cooperative_id`."""
    for name in (pki.AUTHORITY_FILE, pki.IDENTITY_FILE, pki.COORDINATORS_FILE, TOKEN_FILE):
        check_credential_file(name, files, operator, files.get(pki.AUTHORITY_FILE, b""))
    if cooperative_id not in (None, pki.parse_cooperative_id(files[pki.AUTHORITY_FILE])):
        raise StorageError(f"the store and {pki.AUTHORITY_FILE} name different cooperatives")


def check_rows(connection: sqlite3.Connection, agent: Agent) -> None:
    """Check that every row is well-formed, and that the copies of the channels in force agree."""
    with report_damage("the store"):
        cooperative_id = read_cooperative_id(connection)
        for key, value in connection.execute("SELECT key, value FROM entries"):
            # A search has its own encoding, and so has the marker of a restore.
            if value != cooperative_id and not key.startswith(b"attempt/") and key != MARK_KEY.encode():
                msgspec.msgpack.decode(value, type=msgspec.Raw)
        if agent.in_force is not None and not _are_channels_consistent(agent, agent.in_force.assignment):
            raise StorageError("the channels in force contradict the document, a link or the last result")


def find_differing_revision(first: Agent, second: Agent) -> int | None:
    """Return the number of the saved revision of `first`, if `second` holds it with other content."""
    revision = first.revisions.saved
    if (document := second.revisions.find_document(revision)) is None:
        return None
    return None if _strip_consent(first.document) == _strip_consent(document) else revision.number


def _strip_consent(document: Document) -> Document:
    """`migration.consent` adds consent to existing revisions."""
    cells = {name: replace(cell, shared_with=()) for name, cell in document.cells.items()}
    return replace(document, cells=cells, accepted={})


def _are_channels_consistent(agent: Agent, values: Mapping[str, int]) -> bool:
    result = agent.history.find_result(agent.applied_epoch)
    reported = result and (result.in_force or result).assignment
    return (
        reported in (None, values)
        and satisfies_document(apply_observation(agent.document_in_force), values)
        and all(
            each.state or each.own == build_end(each.own.declaration, values) for each in agent.links.values()
        )
    )
