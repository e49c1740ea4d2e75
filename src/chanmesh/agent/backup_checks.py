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

from chanmesh.agent.store import DatabaseReader, StorageError, read_cooperative_id, read_store_owner
from chanmesh.core.agent import Agent
from chanmesh.core.agent.link.guard import satisfies_document
from chanmesh.core.agent.link.state import build_end
from chanmesh.core.recovery.states import MARK_KEY
from chanmesh.errors import ChanmeshError
from chanmesh.migration.store import ConvertedStore
from chanmesh.model.document import Document
from chanmesh.net import pki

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
    except (ChanmeshError, sqlite3.Error) as error:
        raise StorageError(str(error)) from error
    except Exception as error:
        raise StorageError(f"{subject} is damaged ({type(error).__name__})") from error


def compute_checksum(connection: sqlite3.Connection) -> bytes:
    digest = hashlib.sha256()
    for query in _CONTENT_QUERIES:
        for row in connection.execute(query):
            digest.update(msgspec.msgpack.encode(row))
    return digest.digest()


def check_integrity(connection: sqlite3.Connection, path: Path) -> None:
    (verdict,) = connection.execute("PRAGMA integrity_check(1)").fetchone()
    if verdict != "ok":
        raise StorageError(f"{path} is corrupt: {verdict}")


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


def check_credentials(files: Mapping[str, bytes], connection: sqlite3.Connection, operator: str) -> None:
    """Check that `files` are intact, and belong to the store `connection` of `operator`."""
    with report_damage(pki.AUTHORITY_FILE):
        issuers = x509.load_pem_x509_certificates(files[pki.AUTHORITY_FILE])
        for issuer in issuers:
            issuer.verify_directly_issued_by(issuer)
        cooperative_id = pki.parse_cooperative_id(files[pki.AUTHORITY_FILE])
    if read_cooperative_id(connection) not in (None, cooperative_id):
        raise StorageError(f"the store and {pki.AUTHORITY_FILE} name different cooperatives")
    with report_damage(pki.IDENTITY_FILE):
        certificate = x509.load_pem_x509_certificate(files[pki.IDENTITY_FILE])
        key = pki.decode_key(files[pki.IDENTITY_FILE])
        name = parse_identity_file(files[pki.IDENTITY_FILE]).name
        if (name, certificate.public_key()) != (operator, key.public_key()):
            raise StorageError(f"{pki.IDENTITY_FILE} is not a key of {operator!r} with its certificate")
        for issuer in issuers:  # After a forced rotation, none of them is its issuer.
            if issuer.subject == certificate.issuer:
                certificate.verify_directly_issued_by(issuer)
    for file_name in (pki.COORDINATORS_FILE, TOKEN_FILE):
        with report_damage(file_name):
            if "\0" in files[file_name].decode():
                raise StorageError(f"{file_name} holds a zero byte")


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
        and satisfies_document(agent.document_in_force, values)
        and all(
            each.state or each.own == build_end(each.own.declaration, values) for each in agent.links.values()
        )
    )
