"""The rows by which `join` and `restore` tell an agent where its store comes from."""

from collections.abc import Callable

from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.core.agent.storage.history import HISTORY_PREFIX, KEPT_RESULT_PREFIX
from chanmesh.core.agent.storage.pending_results import PENDING_RESULT_PREFIX
from chanmesh.core.agent.storage.rows import FORMAT_VERSION, HEADER_KEY, RECOVERY_KEY_BYTES, Header
from chanmesh.core.io import StoreReader
from chanmesh.core.recovery.states import MARK_KEY, STATE_KEY, Suspect
from chanmesh.core.transaction import Transaction

RESULT_PREFIXES = (HISTORY_PREFIX, KEPT_RESULT_PREFIX, PENDING_RESULT_PREFIX)
"""The past results. A damaged store deletes them, since its checksum does not say which row is wrong."""


def create_recovery_key(random_bytes: Callable[[int], bytes]) -> bytes:
    return random_bytes(RECOVERY_KEY_BYTES)


def read_recovery_key(store: StoreReader) -> bytes | None:
    """Return None if `store` is empty. It must have the present format."""
    header = Transaction(store).load(HEADER_KEY, Header)
    return None if header is None else header.secret


def build_restore_rows() -> dict[str, bytes]:
    """Return the rows to add to a backup, which may lack the last revisions and the state in force."""
    return {MARK_KEY: encode(True)}


def build_damage_rows(store: StoreReader, recovery_key: bytes | None) -> dict[str, bytes]:
    """Return the rows that freeze a store with a damaged row, until its operator confirms a document.

    `recovery_key` is from an intact copy, and replaces the store's.
    """
    rows = {STATE_KEY: encode((Suspect(lacks_revision=True),))} | build_restore_rows()
    if recovery_key is not None and (header := Transaction(store).load(HEADER_KEY, Header)) is not None:
        rows[HEADER_KEY] = encode(replace(header, secret=recovery_key))
    return rows


def build_join_rows(recovery_key: bytes, is_first: bool) -> dict[str, bytes]:
    """Return the rows of a new store. Unless `is_first`, it replaces a lost one, and is marked."""
    return {HEADER_KEY: encode(Header(FORMAT_VERSION, recovery_key))} | (
        {} if is_first else build_restore_rows()
    )
