"""Restores a data directory from a mirror: on request, and whenever the agent finds it damaged or old."""

import contextlib
import logging
import os
import sqlite3
from pathlib import Path

from chanmesh.agent import backup_checks as checks
from chanmesh.agent.backup import build_backup, find_enrolled_operator, restore_database
from chanmesh.agent.credential_files import (
    find_cooperative_id,
    has_later_key,
    merge_addresses,
    read_credential_files,
    select_credentials,
    write_credential_files,
)
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.mirror.comparison import (
    Relation,
    compare_with_mirror,
    is_other_cooperative,
    load_mirrored_store,
)
from chanmesh.agent.mirror.disk import MirrorDisk
from chanmesh.agent.mirror.file import (
    SUFFIX,
    DamagedMirrorError,
    MirrorContent,
    MirrorFile,
    format_file_name,
    parse_operator,
)
from chanmesh.agent.mirror.sync import Mirror
from chanmesh.agent.mirror.writer import MirrorWriter, select_repairs
from chanmesh.agent.recovery_key import decode_key, load_key_file
from chanmesh.agent.store import (
    DamagedStoreError,
    StorageError,
    Store,
    has_writable_format,
    lock_directory,
    open_existing,
)
from chanmesh.agent.store_copy import StoreCopy
from chanmesh.agent.store_setup import find_stored_key, open_store
from chanmesh.core.agent.storage.revisions import IDENTIFIER_PREFIX
from chanmesh.core.io import format_number
from chanmesh.errors import InputError
from chanmesh.model.result import SecondCopy

logger = logging.getLogger(__name__)


def is_mirror(path: Path) -> bool:
    return path.is_dir() or path.suffix == SUFFIX


def _find_key(directory: OperatorDirectory, operator: str, key_text: str | None) -> bytes:
    if key_text is not None:
        return decode_key(key_text, operator)
    if (key := load_key_file(directory.path, operator) or find_stored_key(directory)) is None:
        raise InputError(
            f"a mirror is encrypted, and {directory.path} has no recovery key; pass --recovery-key"
        )
    return key


def _select_file(source: Path, directory: OperatorDirectory, key_text: str | None) -> tuple[str, MirrorFile]:
    """Return the operator and the mirror that the key opens. `source` is a file or a directory."""
    paths = sorted(source.glob(f"*{SUFFIX}")) if source.is_dir() else [source]
    operators = [name for name in dict.fromkeys(map(parse_operator, paths)) if name is not None]
    if not operators:
        raise InputError(f"{source} has no mirror, whose file name is OPERATOR.KEY-ID{SUFFIX}")
    if (enrolled := find_enrolled_operator(directory)) in operators:
        operators = [enrolled]
    errors: list[InputError] = []
    for operator in operators:
        try:
            key = _find_key(directory, operator, key_text)
        except InputError as error:
            errors.append(error)
            continue
        path = source / format_file_name(operator, key) if source.is_dir() else source
        if not path.exists():
            kept = sorted(source.glob(f"{path.stem}.*{SUFFIX}"))
            advice = f"; name a file that was set aside, such as {kept[-1]}" if kept else ""
            raise InputError(f"{source} has no mirror of {operator!r} under this recovery key{advice}")
        return operator, MirrorFile(path, key)
    if len(errors) > 1 and key_text is not None:
        raise InputError(f"the recovery key is mistyped, or is that of no operator with a mirror in {source}")
    raise errors[0]


def _restore_content(
    content: MirrorContent, path: Path, directory: OperatorDirectory, operator: str, is_forced: bool
) -> None:
    """The directory's credentials stand in for damaged ones, which 0.7.0 could copy into a mirror."""
    files = content.files | {directory.mirror_marker_path.name: os.fsencode(os.path.abspath(path.parent))}
    with contextlib.suppress(OSError):
        own = select_credentials(read_credential_files(directory), {}, operator)
        files |= own | select_credentials(content.files, {}, operator)
    with contextlib.closing(build_backup(operator, content.rows, files)) as backup:
        restore_database(backup, path, directory, is_forced)


def restore_mirror(source: Path, directory: OperatorDirectory, key_text: str | None, is_forced: bool) -> str:
    """Restore as from a backup, and return the operator's name."""
    operator, file = _select_file(source, directory, key_text)
    try:
        if (content := file.read_content()) is None:
            raise StorageError("it is empty")
    except (StorageError, OSError) as error:
        raise InputError(f"{file.path} is not a usable mirror: {error}") from error
    _restore_content(content, file.path, directory, operator, is_forced)
    return operator


def _read_store(directory: OperatorDirectory, operator: str) -> StoreCopy | str:
    """Return the store, or why it is lost. Raise if it cannot be read and may be intact."""
    path = directory.store_path
    if not os.path.lexists(path):
        return "the store is missing"
    try:
        with checks.report_damage("the store"), open_existing(path) as connection:
            store = StoreCopy.read_from(connection, path)
        if not has_writable_format(path):
            raise DamagedStoreError("its header makes it read-only")
        store.check_owner(operator, find_cooperative_id(read_credential_files(directory)))
    except DamagedStoreError as error:
        return f"the store is damaged: {error}"
    return store


def _find_reason_to_restore(store: StoreCopy | str, content: MirrorContent, operator: str) -> str:
    with contextlib.suppress(DamagedMirrorError):
        if isinstance(store, str):
            load_mirrored_store(content, operator)
            return store
        if compare_with_mirror(store, content) is Relation.MIRROR_IS_LATER:
            return "the mirror has changes that the store lacks"
    return ""


def _has_same_revision(store: StoreCopy, content: MirrorContent) -> bool:
    """Return whether the mirror's last revision is one of the store's."""
    key = IDENTIFIER_PREFIX + format_number(content.manifest.revision)
    return key in store.rows and store.rows[key] == content.rows.get(key)


class MirroredDirectory:
    """One operator's data directory with its mirror. All methods block."""

    def __init__(self, directory: OperatorDirectory, disk: MirrorDisk) -> None:
        self._directory = directory
        self._disk = disk
        self._notice = ""
        self._copy: SecondCopy | None = None

    def repair_files(self) -> None:
        """Before a start, replace a store or credentials that are missing, damaged or older than the mirror.

        An unreadable mirror does not prevent the start. Its first write reports the failure.
        """
        directory = self._directory
        os.close(lock_directory(directory.path))
        if (operator := find_enrolled_operator(directory)) is None:
            return
        try:
            store = _read_store(directory, operator)
            keys = [find_stored_key(directory)]
            if isinstance(store, str) or keys[0] is None:
                with contextlib.suppress(InputError):
                    keys = [load_key_file(directory.path, operator), *keys]
            if (key := next(filter(None, keys), None)) is None:
                return
            file = MirrorFile(self._disk.directory / format_file_name(operator, key), key)
            content = self._disk.run_at_start(file.read_content)
        except (StorageError, sqlite3.Error, OSError):
            return
        if content is not None:
            self._apply_content(content, file.path, operator, store)

    def open_store(self, operator: str) -> tuple[Store, Mirror]:
        store, key = open_store(self._directory, operator)
        path = self._disk.directory / format_file_name(operator, key)

        def restore_store(content: MirrorContent) -> tuple[Store, MirrorWriter]:
            self._apply_content(content, path, operator, _read_store(self._directory, operator))
            return self._create_writer(operator, *open_store(self._directory, operator))

        mirror = Mirror(operator, self._create_writer(operator, store, key)[1], self._disk, restore_store)
        mirror.copy = self._copy
        return store, mirror

    def _create_writer(self, operator: str, store: Store, key: bytes) -> tuple[Store, MirrorWriter]:
        writer = MirrorWriter(self._directory, store, operator, key, self._disk.directory)
        writer.notice = self._notice
        return store, writer

    def _apply_content(
        self, content: MirrorContent, path: Path, operator: str, store: StoreCopy | str
    ) -> None:
        directory = self._directory
        try:
            own = read_credential_files(directory)
            if is_other_cooperative(content, find_cooperative_id(own)):
                return
            if isinstance(store, StoreCopy) and _has_same_revision(store, content):
                manifest = content.manifest
                self._copy = SecondCopy("mirror", str(path), manifest.revision, manifest.written_at, False)
            if has_later_key(content.files, select_credentials(own, {}, operator)):
                return  # Another agent may be running with that key.
            reason = _find_reason_to_restore(store, content, operator)
            files = select_repairs(select_credentials(own, content.files, operator), own)
            if reason:
                files = merge_addresses(files, select_credentials(content.files, {}, operator))
            if names := write_credential_files(directory, files, own):
                self._record_notice(operator, f"{names[-1]} was restored from the mirror")
            directory.create_token()
        except OSError as error:
            raise StorageError(f"cannot restore into {directory.path}: {error}") from error
        if reason:
            self._record_notice(operator, f"the store was restored from the mirror, because {reason}")
            _restore_content(content, path, directory, operator, is_forced=True)

    def _record_notice(self, operator: str, notice: str) -> None:
        self._notice = notice
        logger.warning("a copy was not trusted", extra={"operator": operator, "reason": notice})
