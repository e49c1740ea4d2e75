"""The agent's own files in an operator's data directory. `net.pki` defines the credentials beside them."""

import contextlib
import os
import secrets
from dataclasses import dataclass
from pathlib import Path

import msgspec

from chanmesh.errors import InputError
from chanmesh.files import write_private_file
from chanmesh.model.parsing import validate_operator_name
from chanmesh.model.result import SecondCopy
from chanmesh.net.pki import IDENTITY_FILE, Credentials

MIN_TOKEN_LENGTH = 16


class Endpoints(msgspec.Struct, frozen=True):
    """Where the agent last listened."""

    api_address: str
    peer_address: str
    pid: int


@dataclass(frozen=True, slots=True)
class OperatorDirectory:
    path: Path

    @property
    def token_path(self) -> Path:
        return self.path / "api-token"

    @property
    def store_path(self) -> Path:
        return self.path / "store.sqlite"

    @property
    def endpoints_path(self) -> Path:
        return self.path / "endpoints.json"

    @property
    def last_backup_path(self) -> Path:
        return self.path / "last-backup.json"

    @property
    def backup_error_path(self) -> Path:
        return self.path / "backup-error"

    @property
    def mirror_marker_path(self) -> Path:
        """The file that names the mirror directory, once that has been created."""
        return self.path / "mirror-directory"

    @property
    def is_enrolled(self) -> bool:
        return (self.path / IDENTITY_FILE).exists()

    def read_operator(self) -> str:
        return Credentials.load(self.path).operator

    def create_token(self, is_durable: bool = True) -> str:
        """Return the API token, after creating it if there is none."""
        if not self.token_path.exists():
            write_private_file(self.token_path, secrets.token_urlsafe(32).encode() + b"\n", is_durable)
        return self.read_token()

    def read_token(self) -> str:
        token = self._read_file(self.token_path).decode(errors="replace").strip()
        if len(token) < MIN_TOKEN_LENGTH:
            raise InputError(
                f"{self.token_path}: the token has {len(token)} characters, expected {MIN_TOKEN_LENGTH} or "
                "more; delete the file and restart the agent to get a new one"
            )
        return token

    def read_endpoints(self) -> Endpoints:
        try:
            return msgspec.json.decode(self._read_file(self.endpoints_path), type=Endpoints)
        except msgspec.DecodeError as error:
            raise InputError(f"{self.endpoints_path}: {error}") from error

    def write_endpoints(self, endpoints: Endpoints) -> None:
        write_private_file(self.endpoints_path, msgspec.json.encode(endpoints), is_durable=False)

    def read_last_backup(self) -> SecondCopy | None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode(self.last_backup_path.read_bytes(), type=SecondCopy)
        return None

    def write_last_backup(self, backup: SecondCopy) -> None:
        write_private_file(self.last_backup_path, msgspec.json.encode(backup), is_durable=False)

    def read_backup_error(self) -> str:
        """Return why the last `backup` wrote nothing, or "" if it succeeded."""
        with contextlib.suppress(OSError):
            return self.backup_error_path.read_text(errors="replace")
        return ""

    def transfer_files_to_owner(self) -> None:
        """After a command that ran as root, let the agent read the files that it has written."""
        with contextlib.suppress(OSError):
            if os.geteuid() == 0 and (owner := self.path.stat()).st_uid != 0:
                for entry in os.scandir(self.path):
                    if entry.is_file(follow_symlinks=False) and entry.stat().st_nlink == 1:
                        os.chown(entry.path, owner.st_uid, owner.st_gid, follow_symlinks=False)

    @staticmethod
    def _read_file(path: Path) -> bytes:
        try:
            return path.read_bytes()
        except FileNotFoundError as error:
            raise InputError(f"{path} does not exist; start `chanmesh agent` on this directory") from error
        except OSError as error:
            raise InputError(f"{path}: {error.strerror}") from error


def _list_enrolled_children(path: Path) -> list[OperatorDirectory]:
    children = [OperatorDirectory(child) for child in sorted(path.iterdir())] if path.is_dir() else []
    return [child for child in children if child.is_enrolled]


def refuse_parent_directory(path: Path) -> None:
    """Raise if credentials in `path` would hide the operators in its subdirectories from the agent."""
    with contextlib.suppress(PermissionError):  # Such as for `lost+found`.
        if not OperatorDirectory(path).is_enrolled and (children := _list_enrolled_children(path)):
            raise InputError(
                f"{path} holds operators' directories, such as {children[0].path}; "
                "pass --data-dir with a subdirectory for this operator, or move them away"
            )


def list_repairable_directories(path: Path) -> list[OperatorDirectory]:
    """Like `find_operator_directories`, but a directory with a store counts without its identity file."""

    def is_repairable(directory: OperatorDirectory) -> bool:
        return os.path.exists(directory.path / IDENTITY_FILE) or os.path.exists(directory.store_path)

    if is_repairable(OperatorDirectory(path)):
        return [OperatorDirectory(path)]
    return list(
        filter(is_repairable, map(OperatorDirectory, sorted(path.iterdir()) if path.is_dir() else ()))
    )


def find_operator_directories(path: Path) -> list[OperatorDirectory]:
    """Return `path` if it is an operator's directory, and otherwise its subdirectories that are."""
    if OperatorDirectory(path).is_enrolled:
        return [OperatorDirectory(path)]
    directories = _list_enrolled_children(path)
    if not directories:
        raise InputError(f"{path}: no {IDENTITY_FILE} here or one level below; enrol with `chanmesh join`")
    return directories


def find_operator_directory(data_directory: Path, operator: str | None) -> OperatorDirectory:
    """Return `data_directory`, or its subdirectory for `operator`. Refuse that of another operator."""
    path = data_directory.expanduser()
    if operator and (path / validate_operator_name(operator)).is_dir():
        path /= operator
    if not path.is_dir():
        raise InputError(f"{path}: no such data directory; run `chanmesh join`, or pass --data-dir")
    directory = OperatorDirectory(path)
    if operator and operator != (owner := directory.read_operator()):
        raise InputError(f"{path} belongs to the operator {owner!r}, not to {operator!r}")
    return directory
