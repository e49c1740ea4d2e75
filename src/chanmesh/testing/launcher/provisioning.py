"""Writes each machine's bundle, which holds the documents and keys of that machine's operators only."""

import heapq
import itertools
import shutil
import subprocess
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.errors import ChanmeshError, InputError
from chanmesh.files import write_private_file
from chanmesh.model.document import Document
from chanmesh.net.connection import format_address, parse_address
from chanmesh.net.pki import AUTHORITY_FILE
from chanmesh.testing.launcher.etcd import EtcdMember, write_etcd_certificates
from chanmesh.testing.launcher.keys import Enrolment, enrol_operators
from chanmesh.testing.launcher.layout import (
    ClusterOptions,
    ProcessSpec,
    count_cores,
    estimate_loads,
    plan_processes,
)
from chanmesh.testing.launcher.manifests import (
    ACCESS_FILE,
    BUNDLE_FILE,
    DOCUMENTS_FILE,
    ETCD_TLS_DIRECTORY,
    Access,
    Bundle,
)
from chanmesh.testing.launcher.progress import ProgressCallback, ignore_progress
from chanmesh.testing.workloads.files import read_lines, write_scenario

MAX_PORT = 65_535


def create_empty_directory(path: Path) -> None:
    """Refuse a directory with content, which could be an earlier cluster's stores."""
    try:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        if any(path.iterdir()):
            raise InputError(f"{path} is not empty; remove it or choose another directory")
        path.chmod(0o700)
    except OSError as error:
        raise InputError(f"{path}: cannot create the directory: {error.strerror}") from error


def convert_to_etcd_member(process: ProcessSpec) -> EtcdMember:
    return EtcdMember(process.name, process.host, process.api_port, process.port)


def read_hosts(path: Path) -> list[str]:
    """Read one host name or IP address per line. Blank lines and `#` comments are ignored."""
    hosts: dict[str, str] = {}
    for location, line in read_lines(path):
        host = line.decode("utf-8-sig", errors="replace").partition("#")[0].strip()
        if not host:
            continue
        if host.count(":") == 1 or not host[0].isalnum() or not all(c.isalnum() or c in ".:-_" for c in host):
            raise InputError(f"{location}: {host!r} is not a host name or IP address without a port")
        if host in hosts:
            raise InputError(f"{location}: host {host!r} already appears at {hosts[host]}")
        parse_address(format_address(host, MAX_PORT))
        hosts[host] = location
    if not hosts:
        raise InputError(f"{path}: the file lists no host")
    return list(hosts)


def provision_cluster(
    documents: Sequence[Document],
    processes: Sequence[ProcessSpec],
    options: ClusterOptions,
    directory: Path,
    get_bundle_directory: Callable[[str], Path],
    on_progress: ProgressCallback = ignore_progress,
    writes_documents: bool = True,
) -> Access:
    """Write a bundle for each host of `processes`, and the access file in `directory`."""
    coordinators = [process for process in processes if process.role == "coordinator"]
    etcd_members = tuple(process for process in processes if process.role == "etcd")
    addresses = [process.address for process in coordinators]
    processes_by_host: dict[str, list[ProcessSpec]] = defaultdict(list)
    for process in processes:
        processes_by_host[process.host].append(process)

    documents_by_operator = {document.operator: document for document in documents}
    for host, host_processes in processes_by_host.items():
        bundle_directory = get_bundle_directory(host)
        bundle_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        bundle = Bundle(options, tuple(host_processes), etcd_members)
        write_private_file(bundle_directory / BUNDLE_FILE, msgspec.json.encode(bundle), is_durable=False)
        operators = [operator for process in host_processes for operator in process.operators]
        if operators and writes_documents:
            write_scenario(
                bundle_directory / DOCUMENTS_FILE, map(documents_by_operator.__getitem__, operators)
            )

    paths = {process.name: get_bundle_directory(process.host) / process.name for process in processes}
    cooperative = CooperativeDirectory(paths[coordinators[0].name])
    cooperative.create(addresses)
    for process in coordinators[1:]:
        cooperative.copy_to(paths[process.name])
    if etcd_members:
        _distribute_etcd_certificates(coordinators, etcd_members, paths, directory / ETCD_TLS_DIRECTORY)

    enrolments: list[Enrolment] = []
    for index, process in enumerate(process for process in processes if process.role == "agent"):
        # A host prefers the first address, so rotating the list spreads hosts over the replicas.
        offset = index % len(addresses)
        rotated = addresses[offset:] + addresses[:offset]
        enrolments += [
            Enrolment(name, str(paths[process.name] / name), rotated) for name in process.operators
        ]
    tokens: dict[str, str] = {}
    on_progress("Issuing keys", 0, len(documents))
    for batch in enrol_operators(cooperative.path, enrolments):
        tokens |= batch
        on_progress("Issuing keys", len(tokens), len(documents))
    access = Access(tuple(processes), tokens, cooperative.read_token())
    write_private_file(directory / ACCESS_FILE, msgspec.json.encode(access), is_durable=False)
    return access


def _distribute_etcd_certificates(
    coordinators: Sequence[ProcessSpec],
    members: Sequence[ProcessSpec],
    paths: dict[str, Path],
    staging_directory: Path,
) -> None:
    """Give each member its own key, and each coordinator the client key."""
    write_etcd_certificates(staging_directory, [convert_to_etcd_member(member) for member in members])
    for process in (*coordinators, *members):
        tls_directory = paths[process.name] / ETCD_TLS_DIRECTORY
        tls_directory.mkdir(mode=0o700, parents=True)
        for name in (AUTHORITY_FILE, f"{process.name}.pem" if process.role == "etcd" else "client.pem"):
            shutil.copy(staging_directory / name, tls_directory)
    shutil.rmtree(staging_directory)


def prepare_bundles(
    documents: Sequence[Document],
    hosts: Sequence[str],
    options: ClusterOptions,
    first_port: int,
    output_directory: Path,
    on_progress: ProgressCallback = ignore_progress,
    control_hosts: Sequence[str] = (),
    hub_count: int = 0,
) -> Access:
    """Write `HOST.tar.gz` for each host that has a process, and the access file.

    The `hub_count` largest operators get a process each on the last host, which then has no other agents.
    """
    if hub_count and (len(hosts) < 2 or hub_count >= len(documents)):
        raise InputError(f"--hubs is {hub_count}, which needs two hosts and more operators than that")
    loads = estimate_loads(documents) if hub_count else {}
    ports: dict[str, Iterator[int]] = defaultdict(lambda: itertools.count(first_port))
    processes = plan_processes(
        documents,
        hosts[:-1] if hub_count else hosts,
        options.process_count or 1,
        options.coordinator_count,
        lambda host: next(ports[host]),
        [[name] for name in heapq.nlargest(hub_count, loads, key=loads.__getitem__)],
        hosts[-1],
        control_hosts,
    )
    if (last_port := max(process.api_port for process in processes)) > MAX_PORT:
        raise InputError(f"--first-port is {first_port}, so the last port would be {last_port}")
    create_empty_directory(output_directory)
    staging_directory = output_directory / ".staging"
    staging_directory.mkdir(mode=0o700)
    access = provision_cluster(
        documents,
        processes,
        options,
        output_directory,
        lambda host: staging_directory / host / "bundle",
        on_progress,
    )

    def archive_bundle(host: str) -> None:
        """The tarfile module takes a millisecond for each operator, on one core."""
        command = ["tar", "-czf", str(output_directory.absolute() / f"{host}.tar.gz"), "bundle"]
        tar = subprocess.run(command, cwd=staging_directory / host, capture_output=True, text=True)
        if tar.returncode:
            raise ChanmeshError(f"cannot write the bundle of {host}: {tar.stderr.strip()}")
        shutil.rmtree(staging_directory / host)

    with ThreadPoolExecutor(count_cores()) as executor:
        for index, _ in enumerate(executor.map(archive_bundle, ports), 1):
            on_progress("Writing bundles", index, len(ports))
    staging_directory.rmdir()
    return access
