"""The files of a coordinator's data directory. The directory and every file are for the owner only."""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from enum import Enum, auto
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
_MOVABLE = b" replica"


class Origin(Enum):
    """What a directory shows about the cooperative's first start."""

    NEW = auto()
    """It is where `init` or `add-replica` created it before that start, and has used no registry."""
    MOVED_REPLICA = auto()
    """The same for the output of `add-replica`, on its own machine."""
    UNKNOWN = auto()
    """It is a copy from before that start, such as the offline one, or an earlier release created it."""
    STARTED = auto()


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
        """The same for its connection to the leader."""
        return self.path / "uplink.pem"

    @property
    def registry_path(self) -> Path:
        return self.path / "registry.sqlite"

    @property
    def revocations_path(self) -> Path:
        """The replica's copy of the revocations, which outlives a lost or restored registry."""
        return self.path / "revocations.json"

    @property
    def band_plan_path(self) -> Path:
        """The same for the band plan."""
        return self.path / "last-band-plan.json"

    @property
    def revisions_path(self) -> Path:
        """The same for the members' revision numbers."""
        return self.path / "revisions.json"

    @property
    def epoch_marker_path(self) -> Path:
        """The latest epoch that this replica committed, which reveals a lost or older registry."""
        return self.path / "last-epoch"

    @property
    def change_time_path(self) -> Path:
        """An empty file whose change time reveals a copied directory."""
        return self.path / "created"

    @property
    def first_start_path(self) -> Path:
        """Exists until the replica has used a registry. It holds the original directory's change time."""
        return self.path / "never-started"

    @property
    def level_marker_path(self) -> Path:
        """The highest feature level of the release that ran `init`, until the replica has used a registry."""
        return self.path / "highest-level"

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
        """Create the directory of another replica of this cooperative."""
        authority = self.load_authority()
        copy = CooperativeDirectory(path)
        copy._create_directory()
        for name in (self.token_path.name, COORDINATORS_FILE):
            write_private_file(path / name, (self.path / name).read_bytes())
        if self.level_marker_path.exists():
            write_private_file(copy.level_marker_path, self.level_marker_path.read_bytes())
        if self.first_start_path.exists():
            is_original = self.read_origin() is Origin.NEW
            write_private_file(
                copy.first_start_path, b"%d" % copy.create_change_time() + _MOVABLE if is_original else b""
            )
        elif self.change_time_path.exists():
            copy.create_change_time()
        authority.save(path)
        return copy

    def create_change_time(self) -> int:
        """Return the change time of `change_time_path`, after creating that file if there is none."""
        if not self.change_time_path.exists():
            write_private_file(self.change_time_path, b"")
        return self.change_time_path.stat().st_ctime_ns

    def renew_change_time(self) -> int:
        """Like `create_change_time`, with a value that no existing copy of another file holds."""
        write_private_file(self.change_time_path, b"")
        return self.create_change_time()

    def mark_if_moved(self) -> None:
        """Have a renamed directory count as a copy, since another may have been used in its place.

        A rename updates only its change time. Call this before creating an entry, which updates both times.
        """
        status = self.path.stat()
        if status.st_ctime_ns > status.st_mtime_ns and self.epoch_marker_path.exists():
            self.renew_change_time()

    def read_origin(self) -> Origin:
        try:
            content = self.first_start_path.read_bytes()
        except FileNotFoundError:
            return Origin.STARTED if self.change_time_path.exists() else Origin.UNKNOWN
        if content.removesuffix(_MOVABLE) == b"%d" % self.create_change_time():
            return Origin.NEW
        return Origin.MOVED_REPLICA if content.endswith(_MOVABLE) else Origin.UNKNOWN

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
