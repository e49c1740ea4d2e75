"""Commands that create and preserve the cooperative's state."""

import asyncio
from pathlib import Path

import click

from chanmesh.cli.cooperative.connection import add_directory_option, add_etcd_options, pass_client
from chanmesh.cli.operator.output import format_names, format_time, print_json, print_line
from chanmesh.cli.parameters import DIRECTORY, EXISTING_FILE, FILE, add_json_option
from chanmesh.cli.settings import ADDRESS
from chanmesh.control_protocol.wire import validate_addresses
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.coordinator.backup import read_backup, restore_backup, write_backup
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.registry.etcd_certificates import create_etcd_certificates
from chanmesh.coordinator.registry.selection import open_registry
from chanmesh.errors import InputError
from chanmesh.files import write_private_file


@click.command()
@add_directory_option
@click.option(
    "--address",
    "addresses",
    type=ADDRESS,
    multiple=True,
    required=True,
    help="Where agents reach a replica; repeat for each. Invitations carry these addresses.",
)
def init_command(data_directory: Path, addresses: tuple[str, ...]) -> None:
    """Create the certificate authority and the API token."""
    validate_addresses(addresses)
    CooperativeDirectory(data_directory).create(addresses)
    print_line(f"Created the cooperative in {data_directory}. Keep a copy of that directory offline.")
    print_line("Next, start `chanmesh coordinator`.")


@click.command()
@add_directory_option
@click.argument("output_directory", type=DIRECTORY)
def add_replica_command(data_directory: Path, output_directory: Path) -> None:
    """Create OUTPUT_DIRECTORY for another replica, which must run with --etcd."""
    copy = CooperativeDirectory(data_directory).copy_to(output_directory)
    write_private_file(copy.etcd_marker_path, b"")
    print_line(f"Created {output_directory}. It holds the authority's key: move it over a private channel.")


@click.command()
@click.argument("output_directory", type=DIRECTORY)
@click.argument("members", metavar="NAME=HOST[,HOST]...", nargs=-1, required=True)
def etcd_certificates_command(output_directory: Path, members: tuple[str, ...]) -> None:
    """Create a separate authority for etcd, the replicas' client.pem, and NAME.pem for each etcd member.

    Run it again on the same OUTPUT_DIRECTORY to add or replace a member.
    """
    member_hosts: dict[str, list[str]] = {}
    for member in members:
        name, _, hosts = member.partition("=")
        if not name.replace("-", "").isalnum() or name in member_hosts or not all(hosts.split(",")):
            raise InputError(f"member is {member!r}, expected NAME=HOST with a new alphanumeric name")
        member_hosts[name] = hosts.split(",")
        validate_addresses([f"{host}:2379" for host in member_hosts[name]])
    try:
        create_etcd_certificates(output_directory, member_hosts)
    except OSError as error:
        raise InputError(f"{output_directory}: {error.strerror}") from error
    print_line(f"Wrote {', '.join(f'{name}.pem' for name in member_hosts)} to {output_directory}.")


@click.command()
@click.argument("output_path", metavar="FILE", type=FILE)
@pass_client
async def backup_command(client: CooperativeClient, output_path: Path) -> None:
    """Write a consistent copy of the running registry to FILE. It does not hold the authority's key."""
    content = await client.download_backup()
    try:
        kept_path = write_backup(output_path, content)
    except OSError as error:
        raise InputError(f"{output_path}: {error.strerror}") from error
    print_line(f"Wrote {len(content)} bytes to {output_path}.")
    if kept_path is not None:
        print_line(
            f"The earlier backup has records of epochs that the registry lacks, and is kept as {kept_path}."
        )


@click.command()
@click.argument("backup_path", metavar="FILE", type=EXISTING_FILE)
@add_directory_option
@add_etcd_options
def restore_command(
    backup_path: Path, data_directory: Path, etcd_urls: tuple[str, ...], etcd_tls_directory: Path | None
) -> None:
    """Replace the registry by the backup in FILE. Stop every replica first."""
    directory = CooperativeDirectory(data_directory)
    backup = read_backup(backup_path, directory.load_authority())

    async def restore_registry() -> None:
        registry = open_registry(directory, etcd_urls, etcd_tls_directory)
        try:
            await restore_backup(backup, registry)
        finally:
            await registry.close()

    asyncio.run(restore_registry())
    print_line(f"Restored the registry of {format_time(backup.created_at)}. Open invitations were dropped.")
    print_line("Start the replicas, then check the settings and the band plan in `cooperative status`.")


@click.command()
@add_json_option
@pass_client
async def confirm_registry_command(client: CooperativeClient, is_json: bool) -> None:
    """State that the coordinator only restarted, and that its registry was not rolled back.

    After a restart of every replica, the neighbours of each offline member are `incomplete`, and their shared
    cells are pinned. This command ends that. Do not run it if the coordinator's disk, or etcd, was restored
    from a snapshot: cells could then move onto the channels of offline members.
    """
    await client.confirm_registry()
    status = await client.get_status()
    if is_json:
        print_json({"registry": status.registry, "unreported": status.unreported})
        return
    print_line("The registry is confirmed.")
    if status.unreported:
        print_line(f"Still unreported since an earlier loss: {format_names(status.unreported)}")
