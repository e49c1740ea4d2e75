"""Chooses a replica's registry from its options."""

from collections.abc import Sequence
from pathlib import Path

from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.registry.etcd import EtcdRegistry
from chanmesh.coordinator.registry.interface import Registry
from chanmesh.coordinator.registry.sqlite import SqliteRegistry
from chanmesh.coordinator.registry.threaded import ThreadedRegistry
from chanmesh.errors import InputError
from chanmesh.files import write_private_file


def open_registry(
    directory: CooperativeDirectory, etcd_urls: Sequence[str], etcd_tls_directory: Path | None
) -> Registry:
    """Return etcd if `etcd_urls` is not empty, and otherwise the embedded registry."""
    directory.load_authority()
    if not etcd_urls:
        if directory.etcd_marker_path.exists():
            # Each replica would lead its own registry, and agents would see two histories.
            raise InputError(
                f"{directory.path} belongs to a replica on etcd, but --etcd is missing; to change to the "
                f"embedded registry, stop all replicas and delete {directory.etcd_marker_path}"
            )
        directory.mark_if_renamed()
        return SqliteRegistry(directory.registry_path)
    if etcd_tls_directory is None:
        raise InputError("--etcd needs --etcd-tls-dir")
    registry = ThreadedRegistry(lambda: EtcdRegistry(etcd_urls, etcd_tls_directory))
    write_private_file(directory.etcd_marker_path, b"")
    return registry
