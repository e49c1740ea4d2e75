"""The files of an operator's data directory. The directory and every file are for the owner only."""

import os
import secrets
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec

from chanmesh.errors import InputError

Record = TypeVar("Record")


class Membership(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    operator: str
    coordinators: tuple[str, ...]


class Endpoints(msgspec.Struct, frozen=True):
    """Where the agent last listened."""

    api_address: str
    peer_address: str
    pid: int


def sync_directory(path: Path) -> None:
    """Make the creation, removal or renaming of the entries of `path` durable."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_private_file(path: Path, content: bytes, is_durable: bool = True) -> None:
    """Replace `path` atomically with a file of mode 0600."""
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}")
    try:
        with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            file.write(content)
            if is_durable:
                file.flush()
                os.fsync(file.fileno())
        os.replace(temporary_path, path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    if is_durable:
        sync_directory(path.parent)


@dataclass(frozen=True, slots=True)
class OperatorDirectory:
    path: Path

    @property
    def membership_path(self) -> Path:
        return self.path / "operator.json"

    @property
    def key_path(self) -> Path:
        return self.path / "key.pem"

    @property
    def certificate_path(self) -> Path:
        return self.path / "certificate.pem"

    @property
    def ca_path(self) -> Path:
        return self.path / "ca.pem"

    @property
    def token_path(self) -> Path:
        return self.path / "api-token"

    @property
    def store_path(self) -> Path:
        return self.path / "store.sqlite"

    @property
    def endpoints_path(self) -> Path:
        return self.path / "endpoints.json"

    def provision(
        self,
        membership: Membership,
        key_pem: bytes,
        certificate_pem: bytes,
        ca_pem: bytes,
        is_durable: bool = True,
    ) -> str:
        """Write the operator's identity and return its API token. An existing store and token are kept."""
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.path.chmod(0o700)
        token = self.read_token() if self.token_path.exists() else secrets.token_urlsafe(32)
        for path, content in (
            (self.key_path, key_pem),
            (self.certificate_path, certificate_pem),
            (self.ca_path, ca_pem),
            (self.token_path, token.encode() + b"\n"),
            # Written last, because it marks the directory as complete.
            (self.membership_path, msgspec.json.encode(membership)),
        ):
            write_private_file(path, content, is_durable)
        if is_durable:
            sync_directory(self.path.absolute().parent)
        return token

    def read_membership(self) -> Membership:
        return self._read_record(self.membership_path, Membership, "join the cooperative first")

    def read_token(self) -> str:
        token = self.read_file(self.token_path).decode(errors="replace").strip()
        if len(token) < 16:
            raise InputError(f"{self.token_path}: the token has {len(token)} characters, expected 16 or more")
        return token

    def read_endpoints(self) -> Endpoints:
        return self._read_record(self.endpoints_path, Endpoints, "start `chanmesh agent` first")

    def write_endpoints(self, endpoints: Endpoints) -> None:
        write_private_file(self.endpoints_path, msgspec.json.encode(endpoints), is_durable=False)

    @staticmethod
    def read_file(path: Path, hint: str = "") -> bytes:
        try:
            return path.read_bytes()
        except OSError as error:
            suffix = f"; {hint}" if hint and isinstance(error, FileNotFoundError) else ""
            raise InputError(f"{path}: {error.strerror}{suffix}") from error

    def _read_record(self, path: Path, record_type: type[Record], hint: str) -> Record:
        try:
            return msgspec.json.decode(self.read_file(path, hint), type=record_type)
        except msgspec.DecodeError as error:
            raise InputError(f"{path}: {error}") from error


def find_operator_directories(path: Path) -> list[OperatorDirectory]:
    """Return `path` if it is an operator's directory, and otherwise its subdirectories that are."""
    if OperatorDirectory(path).membership_path.exists():
        return [OperatorDirectory(path)]
    children = [OperatorDirectory(child) for child in sorted(path.iterdir())] if path.is_dir() else []
    directories = [child for child in children if child.membership_path.exists()]
    if not directories:
        raise InputError(f"{path}: no operator.json here or one level below; join the cooperative first")
    return directories
