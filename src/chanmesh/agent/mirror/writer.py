"""Copies a store to its mirror: the rows of each commit, and everything after both copies were checked."""

import contextlib
import logging
import os
import threading
import time
from collections.abc import Iterator, Mapping
from enum import Enum, auto
from pathlib import Path

from chanmesh.agent import backup_checks as checks
from chanmesh.agent.credential_files import (
    find_cooperative_id,
    has_later_key,
    merge_addresses,
    read_credential_files,
    select_credentials,
    write_credential_files,
)
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.mirror.comparison import Relation, compare_with_mirror, is_other_cooperative
from chanmesh.agent.mirror.file import (
    DamagedMirrorError,
    Manifest,
    MirrorContent,
    MirrorFile,
    compute_files_crc,
    format_file_name,
)
from chanmesh.agent.store import DamagedStoreError, DatabaseReader, StorageError, Store, open_existing
from chanmesh.agent.store_checksum import CHECKSUM_KEY, COOPERATIVE_KEY
from chanmesh.agent.store_copy import StoreCopy
from chanmesh.clearance.rows import PREFIX as CLEARANCE_PREFIX
from chanmesh.core.agent.storage.revisions import IDENTIFIER_PREFIX
from chanmesh.files import sync_path, write_private_file
from chanmesh.model.result import SecondCopy

logger = logging.getLogger(__name__)

_URGENT_PREFIXES = (IDENTIFIER_PREFIX, CLEARANCE_PREFIX)
"""Saves, and what is known about radios. No log of the leader returns these rows."""


class WriteKind(Enum):
    CHANGES = auto()
    LAST_CHANGES = auto()
    """The store is closed, and is not read."""
    PROBE = auto()
    """Also writes if nothing has changed, and so finds a disk that would refuse the next save."""
    VERIFICATION = auto()
    """Also reads and checks both copies."""


class OutdatedStoreError(StorageError):
    """The store is damaged or old, and `content` has to replace it."""

    def __init__(self, reason: str, content: MirrorContent) -> None:
        super().__init__(reason)
        self.content = content


def _find_revision(rows: Mapping[str, bytes | None], default: int) -> int:
    keys = (key for key, value in rows.items() if value is not None and key.startswith(IDENTIFIER_PREFIX))
    return max((int(key.removeprefix(IDENTIFIER_PREFIX)) for key in keys), default=default)


def _build_manifest(revision: int, files: Mapping[str, bytes]) -> Manifest:
    return Manifest(os.urandom(16), revision, compute_files_crc(files), time.time())


class MirrorWriter:
    """`_track_commit` runs on the store's commit thread, and `write_copy` on one mirror thread at a time."""

    def __init__(
        self, directory: OperatorDirectory, store: Store, operator: str, key: bytes, mirror_directory: Path
    ) -> None:
        self.urgent_commit_count = 0
        """The commits so far that must reach the mirror at once."""
        self.notice = ""
        """Why a copy was last kept, set aside or restored."""
        self._directory = directory
        self._directory_inode = directory.path.stat().st_ino
        self._store = store
        self._operator = operator
        self._file = MirrorFile(mirror_directory / format_file_name(operator, key), key)
        self._commit_lock = threading.Lock()
        self._changes: dict[str, bytes | None] | None = None
        """The rows committed since the last write. None if the next one has to compare both copies."""
        self._manifest: Manifest | None = None
        """That of the last write."""
        self._files: dict[str, bytes] = {}
        """Those in the mirror."""
        self._own_files: dict[str, bytes] = {}
        """Those in the data directory, when they were last compared with the mirror's."""
        store.track_commit = self._track_commit

    @contextlib.contextmanager
    def _track_commit(self, changes: Mapping[str, bytes | None]) -> Iterator[None]:
        with self._commit_lock:
            yield
            if self._changes is not None:
                self._changes.update(changes)
            self.urgent_commit_count += any(key.startswith(_URGENT_PREFIXES) for key in changes)

    def write_copy(self, kind: WriteKind) -> SecondCopy:
        """Make everything that the store has committed durable in the mirror."""
        try:
            self._create_directory()
            if not self._write_changes(kind) or kind is WriteKind.VERIFICATION:
                if kind is WriteKind.LAST_CHANGES:
                    raise StorageError("the agent is stopping")
                self._reconcile_copies()
            path, revision = self._file.path, self._manifest.revision if self._manifest else 0
            is_same_disk = path.stat().st_dev == self._directory.path.stat().st_dev
            return SecondCopy("mirror", str(path), revision, time.time(), is_same_disk)
        except BaseException:
            with self._commit_lock:
                self._changes = None
            raise

    def _create_directory(self) -> None:
        """Create the mirror directory at its first use. Later, a missing one means an unmounted disk."""
        directory, marker = self._file.path.parent, self._directory.mirror_marker_path
        if not (self._manifest or (marker.exists() and marker.read_bytes() == bytes(directory))):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            sync_path(directory.parent)
            write_private_file(marker, bytes(directory))
        directory.stat()

    def _write_changes(self, kind: WriteKind) -> bool:
        """Return False unless the file still has the last write, and takes the commits since then.

        The values come from memory, so no damage on the first disk can reach the mirror this way.
        """
        with contextlib.suppress(DamagedMirrorError):
            if self._changes is not None and self._manifest and self._file.read_manifest() == self._manifest:
                files = self._select_files(self._files)
                with self._commit_lock:
                    changes, self._changes = self._changes, {}
                if changes or files != self._files or kind is WriteKind.PROBE:
                    self._write_rows(changes, files, _find_revision(changes, self._manifest.revision), False)
                return True
        return False

    def _write_rows(
        self, rows: Mapping[str, bytes | None], files: dict[str, bytes], revision: int, is_whole: bool
    ) -> None:
        manifest = _build_manifest(revision, files)
        self._file.write_rows(rows, files if is_whole or files != self._files else {}, manifest, is_whole)
        self._manifest, self._files = manifest, files

    def _reconcile_copies(self) -> None:
        """Check both copies. Write the store's rows, unless the mirror's have to replace them."""
        content, fault = None, ""
        try:
            content = self._file.read_content()
        except DamagedMirrorError as error:
            fault = str(error)
        is_own = content is not None and content.manifest == self._manifest
        own_files = read_credential_files(self._directory)
        if content is not None and not is_own:
            if is_other_cooperative(content, find_cooperative_id(own_files)):
                content, fault = None, "it is the mirror of another cooperative"
            elif has_later_key(content.files, select_credentials(own_files, {}, self._operator)):
                raise StorageError(
                    "it holds a key that has replaced this agent's; stop this agent, and unless another one "
                    "has that key, run `chanmesh restore --force` on the mirror"
                )
        try:
            store = self._read_store(is_loaded=not is_own)
            store.check_owner(self._operator, find_cooperative_id(own_files))
        except DamagedStoreError as error:
            if content is None or self._directory.path.stat().st_ino != self._directory_inode:
                raise
            raise OutdatedStoreError(f"the store is damaged: {error}", content) from error
        copied_files = content.files if content else self._files
        if content is not None:
            fault = self._find_fault(store, content, is_own)
        self._own_files = {}
        files = self._select_files(copied_files)
        checks.check_credentials(files, store.rows.get(COOPERATIVE_KEY), self._operator)
        revision = _find_revision(store.rows, 0)
        if fault:
            manifest = _build_manifest(revision, files)
            kept_path = self._file.write_replacement(store.rows, files, manifest)
            self._manifest, self._files = manifest, files
            self._record_notice(f"the mirror was set aside as {kept_path}: {fault}")
        elif content is None or not is_own:
            self._write_rows(store.rows, files, revision, is_whole=True)
        elif (store.rows, files) != (content.rows, content.files):
            changes = {key: row for key, row in store.rows.items() if content.rows.get(key) != row}
            self._write_rows(
                dict.fromkeys(content.rows.keys() - store.rows) | changes, files, revision, False
            )

    def _find_fault(self, store: StoreCopy, content: MirrorContent, is_own: bool) -> str:
        """Return why the file with `content` has to be set aside, or "". Raise if it is the later copy."""
        try:
            has_written = self._manifest is not None
            relation = Relation.STORE_IS_LATER if is_own else compare_with_mirror(store, content, has_written)
        except DamagedMirrorError as error:
            return str(error)
        if relation is Relation.MIRROR_IS_LATER:
            raise OutdatedStoreError("the mirror has changes that the store lacks", content)
        if relation is Relation.UNRELATED:
            return f"the store does not descend from its revision {content.manifest.revision}"
        return content.damage

    def _read_store(self, is_loaded: bool) -> StoreCopy:
        """Return a checked snapshot, which has exactly the commits before those in `_changes`."""
        path = self._directory.store_path
        with contextlib.ExitStack() as resources:
            with self._commit_lock, checks.report_damage("the store"):
                if self._store.is_file_replaced:
                    raise DamagedStoreError(f"{path} or its WAL file was deleted or replaced")
                connection = resources.enter_context(open_existing(path))
                connection.execute("BEGIN")
                DatabaseReader(connection).get(CHECKSUM_KEY)  # The first read starts the snapshot.
                checksum, self._changes = self._store.checksum, {}
            store = StoreCopy.read_from(connection, path, is_loaded)
        if store.checksum != checksum:
            raise DamagedStoreError(f"{path} lacks the agent's last commit")
        return store

    def _select_files(self, copied: dict[str, bytes]) -> dict[str, bytes]:
        """Return the credentials for the mirror, after repairing the data directory's from `copied`."""
        own = read_credential_files(self._directory)
        if own == self._own_files and copied:
            return copied
        files = select_credentials(own, copied, self._operator)
        if names := [name for name in select_repairs(files, own) if files[name] != own.get(name)]:
            self._record_notice(f"{names[0]} in the data directory was damaged or older than the mirror's")
            with contextlib.suppress(OSError):
                if self._directory.path.stat().st_ino == self._directory_inode:
                    write_credential_files(self._directory, select_repairs(files, own), own)
        self._own_files = own
        return merge_addresses(files, select_credentials(copied, {}, self._operator))

    def _record_notice(self, notice: str) -> None:
        if notice != self.notice:
            logger.warning("a copy was not trusted", extra={"operator": self._operator, "reason": notice})
        self.notice = notice


def select_repairs(files: Mapping[str, bytes], own: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return `files` for a directory that has `own`. Its operator deletes the token to get a new one."""
    return {name: content for name, content in files.items() if name != checks.TOKEN_FILE or name in own}
