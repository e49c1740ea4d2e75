"""Gives a data directory its store and its recovery key, at `join` and at each start of the agent."""

import contextlib
import logging
import os
import sqlite3

from chanmesh.agent.backup_checks import report_damage
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.recovery_key import load_key_file, save_key_file
from chanmesh.agent.store import DatabaseReader, StorageError, Store, create_store, open_existing
from chanmesh.core.agent.storage.marks import (
    RESULT_PREFIXES,
    build_damage_rows,
    build_join_rows,
    create_recovery_key,
    read_recovery_key,
)
from chanmesh.core.io import StoreReader
from chanmesh.errors import ChanmeshError, InputError
from chanmesh.migration.store import ConvertedStore
from chanmesh.net import pki

logger = logging.getLogger(__name__)


def read_store_key(store: StoreReader) -> bytes | None:
    with report_damage("the store"):
        return read_recovery_key(ConvertedStore(store))


def find_stored_key(directory: OperatorDirectory) -> bytes | None:
    """Return the key of the directory's store, if it has a readable one. Its agent may be running."""
    with contextlib.suppress(sqlite3.Error, StorageError), open_existing(directory.store_path) as connection:
        return read_store_key(DatabaseReader(connection))
    return None


def stage_freeze(store: Store, operator: str) -> None:
    """Stage the writes that freeze a damaged store, and delete its past results."""
    logger.error("the store's rows do not match their checksum", extra={"operator": operator})
    file_key = None
    with contextlib.suppress(InputError):  # The file has a checksum of its own.
        file_key = load_key_file(store.path.parent, operator)
    with report_damage("the store"):
        store.stage(RESULT_PREFIXES, build_damage_rows(store, file_key))


def open_store(directory: OperatorDirectory, operator: str, is_first: bool = False) -> tuple[Store, bytes]:
    """Return the store and its recovery key. A new store is marked, unless `is_first`."""
    store = Store(directory.store_path, operator, pki.read_cooperative_id(directory.path))
    try:
        if store.was_damaged:
            stage_freeze(store, operator)
            store.commit()
        if (key := read_store_key(store)) is None:
            key = load_key_file(directory.path, operator) or create_recovery_key(os.urandom)
            store.stage((), build_join_rows(key, is_first))
            store.commit()
    except BaseException:
        store.close()
        raise
    try:
        save_key_file(directory.path, operator, key)
    except OSError as error:
        logger.error("cannot write the recovery key", extra={"operator": operator, "error": str(error)})
    return store, key


def create_first_store(directory: OperatorDirectory, operator: str) -> None:
    """Give the new `directory` an unmarked store, without the log and the checkpoint that a commit costs.

    The key file is not synced, because only test clusters call this.
    """
    key = create_recovery_key(os.urandom)
    save_key_file(directory.path, operator, key, is_durable=False)
    rows = build_join_rows(key, is_first=True)
    create_store(directory.store_path, operator, pki.read_cooperative_id(directory.path), rows.items())


def select_join_key(directory: OperatorDirectory, operator: str, given_key: bytes | None) -> bytes:
    """Return the recovery key for a `join` into `directory`. It changes nothing."""
    owner = operator
    with contextlib.suppress(ChanmeshError):  # The enrolment reports damaged credentials.
        owner = directory.read_operator() if directory.is_enrolled else operator
    if owner != operator:
        raise InputError(f"{directory.path} belongs to {owner!r}, but the token is for {operator!r}")
    stored_key = find_stored_key(directory)
    if given_key is not None and stored_key not in (None, given_key):
        raise InputError(
            f"{directory.store_path} has another recovery key than --recovery-key; omit the option to keep "
            "that store, or stop the agent and move the store away"
        )
    return (
        stored_key or given_key or load_key_file(directory.path, operator) or create_recovery_key(os.urandom)
    )


def complete_join(directory: OperatorDirectory, operator: str, key: bytes, is_first: bool) -> None:
    """Write `key`. With `is_first`, create an unmarked store, which can save without a coordinator."""
    save_key_file(directory.path, operator, key)
    if is_first and not os.path.lexists(directory.store_path):
        open_store(directory, operator, is_first=True)[0].close()
    directory.transfer_files_to_owner()
