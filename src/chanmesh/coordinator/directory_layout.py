"""The files of a coordinator's data directory. The directory and every file are for the owner only."""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from chanmesh.errors import InputError
from chanmesh.files import write_private_file
from chanmesh.net.pki import (
    AUTHORITY_FILE,
    AUTHORITY_KEY_FILE,
    COORDINATORS_FILE,
    SUCCESSOR_FILE,
    Authority,
    read_coordinators,
    write_coordinators,
)

_INIT_HINT = "create it with `chanmesh cooperative init`"


@dataclass(frozen=True, slots=True)
class CooperativeDirectory:
    """Every replica has its own directory, with the same authority, API token and initial addresses."""

    path: Path

    @property
    def token_path(self) -> Path:
        return self.path / "api-token"

    @property
    def identity_path(self) -> Path:
        """The replica's key and certificate, issued at each start."""
        return self.path / "replica.pem"

    @property
    def uplink_identity_path(self) -> Path:
        """The replica's key and certificate for its connection to the leader."""
        return self.path / "uplink.pem"

    @property
    def registry_path(self) -> Path:
        return self.path / "registry.sqlite"

    @property
    def state_path(self) -> Path:
        """The replica's copies that outlive a lost or restored registry (`replica_state`)."""
        return self.path / "replica-state.sqlite"

    @property
    def change_time_path(self) -> Path:
        """An empty file whose change time, which no program can set, reveals a copied directory."""
        return self.path / "created"

    @property
    def first_start_path(self) -> Path:
        """Exists until the directory of `init` has used a registry. It holds the original's change time."""
        return self.path / "never-started"

    @property
    def started_path(self) -> Path:
        """Holds the change time of the directory on which a replica last used a registry."""
        return self.path / "started"

    @property
    def etcd_marker_path(self) -> Path:
        """Exists once the directory was used with etcd."""
        return self.path / "uses-etcd"

    @property
    def api_address_path(self) -> Path:
        """Where the replica's HTTP API last listened."""
        return self.path / "api-address"

    def create(self, addresses: Sequence[str]) -> Authority:
        """Create the authority and the API token. `addresses` go into invitations."""
        self._create_directory()
        authority = Authority.create()
        write_private_file(self.token_path, secrets.token_urlsafe(32).encode() + b"\n")
        write_coordinators(self.path, addresses)
        write_private_file(self.first_start_path, b"%d" % self.create_change_time())
        authority.save(self.path)
        return authority

    def copy_to(self, path: Path) -> "CooperativeDirectory":
        """Create the directory of another replica. It is never new, because a copy may be kept."""
        authority = self.load_authority()
        copy = CooperativeDirectory(path)
        copy._create_directory()
        for name in (self.token_path.name, COORDINATORS_FILE):
            write_private_file(path / name, (self.path / name).read_bytes())
        authority.save(path)
        return copy

    def create_change_time(self) -> int:
        """Return the change time of `change_time_path`, after creating that file if there is none."""
        if not self.change_time_path.exists():
            write_private_file(self.change_time_path, b"")
        return self.change_time_path.stat().st_ctime_ns

    def is_new(self) -> bool:
        """Return whether no replica has run on this directory. A copy of it does not count as new."""
        try:
            content = self.first_start_path.read_bytes()
        except FileNotFoundError:
            return False
        return content == b"%d" % self.create_change_time()

    def mark_started(self) -> None:
        """The change time is renewed, because an incremental restore would return only the marker."""
        if self.first_start_path.exists():
            write_private_file(self.change_time_path, b"")
            self.first_start_path.unlink()
        if not self._has_started_here():
            write_private_file(self.started_path, b"%d" % self.create_change_time())

    def mark_if_renamed(self) -> None:
        """Make a renamed directory count as a copy, because another may have been used under its name.

        A rename updates only the change time. Call it before creating an entry, which updates both times.
        """
        status = self.path.stat()
        if status.st_ctime_ns > status.st_mtime_ns and self.started_path.exists():
            write_private_file(self.started_path, b"")

    def _has_started_here(self) -> bool:
        path = self.started_path
        return path.exists() and path.read_bytes() == b"%d" % self.create_change_time()

    def has_copied_registry(self) -> bool:
        """Return whether the files were copied since a replica used them. A disk's snapshot is missed."""
        if self.etcd_marker_path.exists() or not (self.started_path.exists() and self.state_path.exists()):
            return False
        # An incremental copy skips the unchanged files, and gives the others their old modification times.
        status = self.state_path.stat()
        return status.st_mtime_ns != status.st_ctime_ns or not self._has_started_here()

    def load_authority(self) -> Authority:
        return Authority.load(self.path)

    def read_token(self) -> str:
        token = self._read_text(self.token_path, _INIT_HINT)
        if len(token) < 16:
            raise InputError(f"{self.token_path}: the token has {len(token)} characters, expected 16 or more")
        return token

    def read_addresses(self) -> tuple[str, ...]:
        return tuple(read_coordinators(self.path))

    def read_api_address(self) -> str:
        return self._read_text(self.api_address_path, "start `chanmesh coordinator` first")

    def _create_directory(self) -> None:
        for name in (AUTHORITY_FILE, AUTHORITY_KEY_FILE, SUCCESSOR_FILE):
            if (self.path / name).exists():
                raise InputError(f"{self.path}: the directory already holds {name}")
        try:
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            self.path.chmod(0o700)
        except OSError as error:
            raise InputError(f"{self.path}: {error.strerror}") from error

    @staticmethod
    def _read_text(path: Path, hint: str) -> str:
        try:
            return path.read_text(errors="replace").strip()
        except OSError as error:
            suffix = f"; {hint}" if isinstance(error, FileNotFoundError) else ""
            raise InputError(f"{path}: {error.strerror}{suffix}") from error
