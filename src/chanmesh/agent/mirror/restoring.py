"""Restores a data directory from a mirror: on request, and at a start that finds the store behind it."""

import contextlib
import logging
import sqlite3
from pathlib import Path

from chanmesh.agent.backup import build_backup, restore_database
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.mirror.disk import MirrorDisk
from chanmesh.agent.mirror.file import SUFFIX, MirrorContent, MirrorFile, format_file_name, parse_operator
from chanmesh.agent.mirror.sync import Mirror
from chanmesh.agent.mirror.writer import MirrorWriter, is_ahead, read_identifiers
from chanmesh.agent.recovery_key import decode_key, load_key_file
from chanmesh.agent.store import StorageError, Store
from chanmesh.agent.store_setup import find_stored_key, open_store
from chanmesh.errors import InputError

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
    errors: list[InputError] = []
    for operator in operators:
        try:
            key = _find_key(directory, operator, key_text)
        except InputError as error:
            errors.append(error)
            continue
        path = source / format_file_name(operator, key) if source.is_dir() else source
        if not path.exists():
            raise InputError(f"{source} has no mirror of {operator!r} under this recovery key")
        return operator, MirrorFile(path, key)
    if len(errors) > 1 and key_text is not None:
        raise InputError(f"the recovery key is mistyped, or is that of no operator with a mirror in {source}")
    raise errors[0]


def _restore_content(
    content: MirrorContent, path: Path, directory: OperatorDirectory, operator: str, is_forced: bool
) -> None:
    with contextlib.closing(build_backup(operator, content.rows, content.files)) as backup:
        restore_database(backup, path, directory, is_forced)


def restore_mirror(source: Path, directory: OperatorDirectory, key_text: str | None, is_forced: bool) -> str:
    """Restore as from a backup, and return the operator's name."""
    operator, file = _select_file(source, directory, key_text)
    try:
        if file.read_manifest() is None:
            raise StorageError("it is empty")
        content = file.read_content()
    except (StorageError, OSError) as error:
        raise InputError(f"{file.path} is not a usable mirror: {error}") from error
    _restore_content(content, file.path, directory, operator, is_forced)
    return operator


def open_mirrored_store(
    directory: OperatorDirectory, operator: str, disk: MirrorDisk
) -> tuple[Store, Mirror]:
    store, key = _open_latest_store(directory, operator, disk)
    writer = MirrorWriter(directory, operator, key, disk.directory)
    store.track_commit = writer.track_commit
    return store, Mirror(operator, writer, disk)


def _open_latest_store(directory: OperatorDirectory, operator: str, disk: MirrorDisk) -> tuple[Store, bytes]:
    """Like `open_store`, but first return the acknowledged revisions that only the mirror still has.

    An unreadable mirror does not prevent the start. Its first write reports the failure.
    """
    store, key = open_store(directory, operator)
    file = MirrorFile(disk.directory / format_file_name(operator, key), key)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(store.close)
        identifiers = read_identifiers(store)

        def read_later_content() -> MirrorContent | None:
            manifest = file.read_manifest()
            return file.read_content() if manifest and is_ahead(file, manifest, identifiers) else None

        content = None
        with contextlib.suppress(StorageError, sqlite3.Error, OSError):
            content = disk.run_at_start(read_later_content)
        if content is None:
            cleanup.pop_all()
            return store, key
    logger.warning("the store lacks revisions, and is restored from its mirror", extra={"operator": operator})
    _restore_content(content, file.path, directory, operator, is_forced=True)
    return open_store(directory, operator)
