"""Atomic and durable file writes."""

import contextlib
import errno
import os
import re
import secrets
import signal
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

_TEMPORARY_NAME = re.compile(r"\.chanmesh-([0-9a-f]{8})-(\d{1,9})\.tmp(-journal|-wal|-shm)?")
_MAX_TEMPORARY_AGE_S = 86_400
"""The age from which a temporary file counts as abandoned, since its process may be on another machine."""


def sync_path(path: Path) -> None:
    """Make a file's content, or a directory's entries, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_private_file(path: Path, content: bytes, is_durable: bool = True) -> None:
    """Replace `path` atomically with a file that only its owner can read."""
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}")
    try:
        with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            file.write(content)
            if is_durable:
                file.flush()
                os.fsync(file.fileno())
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    if is_durable:
        sync_path(path.parent)


def resolve_output_path(path: Path) -> Path:
    """Follow symbolic links, which a rename would replace. Raise OSError for a device, pipe or link loop."""
    target = Path(os.path.realpath(path))
    if os.path.lexists(target) and not target.is_file():
        raise OSError(errno.EINVAL, "not a regular file", str(path))
    return target


def find_unused_path(path: Path, suffix: str = "") -> Path:
    """Return the first unused name that has a number between `path` and its `suffix`."""
    stem = str(path).removesuffix(suffix)
    paths = (Path(f"{stem}.{number}{suffix}") for number in range(1, 1 << 32))
    return next(each for each in paths if not os.path.lexists(each))


@contextlib.contextmanager
def create_temporary_file(directory: Path) -> Iterator[Path]:
    """Yield an empty private file, after deleting those that killed processes left in `directory`.

    A process can have one in each directory at a time. SIGTERM and SIGHUP wait until it is deleted.
    """
    machine = f"{zlib.crc32(os.fsencode(os.uname().nodename)):08x}"
    path = directory / f".chanmesh-{machine}-{os.getpid()}.tmp"
    _remove_temporary_files(directory, machine)
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGTERM, signal.SIGHUP))
    try:
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600))
        yield path
    finally:
        with contextlib.suppress(OSError):
            path.unlink()
        _remove_temporary_files(directory, machine)
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


def publish_file(temporary_path: Path, path: Path) -> None:
    """Replace `path` once the content of `temporary_path` is durable."""
    sync_path(temporary_path)
    temporary_path.replace(path)
    sync_path(path.parent)


def _remove_temporary_files(directory: Path, machine: str) -> None:
    """Delete those of this process and of ended ones, with the files that SQLite adds to them."""
    for path in directory.glob(".chanmesh-*"):
        if match := _TEMPORARY_NAME.fullmatch(path.name):
            with contextlib.suppress(OSError):
                is_old = time.time() - path.stat().st_mtime > _MAX_TEMPORARY_AGE_S
                if is_old or (match[1] == machine and not _is_other_process(int(match[2]))):
                    path.unlink()


def _is_other_process(process_id: int) -> bool:
    return process_id != os.getpid() and Path(f"/proc/{process_id}").exists()


def _find_inode(path: Path | str, directory_descriptor: int | None = None) -> int | None:
    try:
        return os.stat(path, dir_fd=directory_descriptor).st_ino
    except FileNotFoundError:
        return None


class FileIdentity:
    """Detects that an open SQLite database or its WAL file was deleted or replaced.

    In WAL mode, SQLite goes on writing to a deleted file, which no restart would read. The directory may
    move, unless another database takes its place at `path`.
    """

    def __init__(self, path: Path, directory_descriptor: int, resources: contextlib.ExitStack) -> None:
        """`directory_descriptor` is that of `path.parent`. `resources` closes any further descriptor."""
        self.wal_path = Path(f"{path.resolve()}-wal")  # SQLite follows a symbolic link.
        self._path, self._inode = path, path.stat().st_ino
        self._directory_descriptor = self._wal_directory_descriptor = directory_descriptor
        self._wal_inode: int | None = None
        if path.is_symlink():
            self._wal_directory_descriptor = os.open(self.wal_path.parent, os.O_RDONLY)
            resources.callback(os.close, self._wal_directory_descriptor)

    def record_wal_inode(self) -> None:
        """Call this once SQLite has opened the database."""
        self._wal_inode = _find_inode(self.wal_path)

    def is_unchanged(self) -> bool:
        wal_inode = _find_inode(self.wal_path.name, self._wal_directory_descriptor)
        if (
            _find_inode(self._path.name, self._directory_descriptor) != self._inode
            or _find_inode(self._path) not in (None, self._inode)
            or self._wal_inode not in (None, wal_inode)
        ):
            return False
        self._wal_inode = wal_inode
        return True
