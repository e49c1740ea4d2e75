"""`chanmesh agent`, `backup` and `restore`. Each imports only what it needs, to save memory."""

import logging
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import click
import uvloop

from chanmesh.agent.directory import OperatorDirectory, find_operator_directory, refuse_parent_directory
from chanmesh.agent.process import catch_stop_signals, disable_system_certificates, tune_interpreter
from chanmesh.cli.parameters import DIRECTORY, get_environment_operator
from chanmesh.cli.recovery_key import add_recovery_key_option
from chanmesh.cli.settings import (
    ADDRESS,
    SEARCH_PRESETS,
    add_api_options,
    add_conditions_options,
    add_config_option,
    add_data_directory_option,
    add_logging_options,
    add_setting,
)
from chanmesh.collector import BLOCKS_PER_AGENT, GarbageCollector
from chanmesh.core.options import AgentOptions
from chanmesh.net.conditions import NetworkConditions
from chanmesh.net.descriptors import raise_open_file_limit

if TYPE_CHECKING:
    from chanmesh.agent.host import Host

logger = logging.getLogger(__name__)


@click.command("agent")
@add_config_option
@add_data_directory_option
@add_setting("--listen", type=ADDRESS, default="0.0.0.0:7401", help="Where other operators' agents connect.")
@add_setting(
    "--advertise",
    type=ADDRESS,
    help="The address that other agents dial, if it differs from --listen, as behind NAT.",
)
@add_api_options("127.0.0.1:7400")
@add_setting(
    "--coordinator",
    "coordinators",
    type=ADDRESS,
    multiple=True,
    help="A coordinator replica, in order of preference. Overrides the addresses saved at enrolment.",
)
@add_setting(
    "--mirror-dir",
    "mirror_directory",
    type=DIRECTORY,
    help="A directory on a second disk. A save is acknowledged once an encrypted copy is there too.",
)
@click.option("--search", type=click.Choice(list(SEARCH_PRESETS)), default="default", hidden=True)
@add_logging_options
@partial(add_conditions_options, is_hidden=True)
def agent_command(
    data_directory: Path,
    listen: str,
    advertise: str | None,
    api_listen: str,
    coordinators: tuple[str, ...],
    mirror_directory: Path | None,
    search: str,
    conditions: NetworkConditions,
) -> None:
    """Run an operator's agent until SIGTERM or Ctrl-C.

    If the data directory is the parent of several operators' directories, one process runs them all.
    """
    tune_interpreter()
    disable_system_certificates()
    from chanmesh.agent.host import Host, HostSettings

    options = AgentOptions(search=SEARCH_PRESETS[search])
    settings = HostSettings(
        data_directory,
        listen,
        advertise,
        api_listen,
        coordinators,
        options,
        mirror_directory=mirror_directory,
    )
    raise_open_file_limit()
    if conditions.is_enabled:
        from chanmesh.testing.injection import InjectingHost

        uvloop.run(_run_host(InjectingHost(settings, conditions)))
    else:
        uvloop.run(_run_host(Host(settings)))


async def _run_host(host: "Host") -> None:
    with catch_stop_signals() as is_stopping:
        async with host:
            endpoints = host.endpoints
            fields = {"api": f"http://{endpoints.api_address}", "peer_address": endpoints.peer_address}
            logger.info("agent started", extra={**fields, "operator_count": len(host.runners)})
            with GarbageCollector(lambda: BLOCKS_PER_AGENT * len(host.runners), host.announce_long_step):
                await is_stopping.wait()
    logger.info("agent stopped")


@click.command("backup")
@click.argument("backup_path", metavar="FILE", type=click.Path(dir_okay=False, path_type=Path))
@add_data_directory_option
def backup_command(backup_path: Path, data_directory: Path) -> None:
    """Save the operator's store and credentials to FILE. The agent may be running.

    FILE holds the private key and the private document, and only its owner can read it.
    """
    from chanmesh.agent.backup import create_backup

    directory = find_operator_directory(data_directory, get_environment_operator())
    operator, revision, kept_path = create_backup(directory, backup_path)
    content = f"revision {revision}" if revision else "no document"
    click.echo(f"Backed up {operator} to {backup_path}, with {content}.")
    if kept_path is not None:
        click.echo(f"The earlier backup has results that the store lacks, so it is kept as {kept_path}.")


@click.command("restore")
@click.argument("source", type=click.Path(exists=True, path_type=Path))
@add_data_directory_option
@add_recovery_key_option("Opens a mirror, if the data directory no longer has the key.")
@click.option("--force", is_flag=True, help="Replace an existing store, with the revisions that it holds.")
def restore_command(source: Path, data_directory: Path, key_text: str | None, force: bool) -> None:
    """Restore an operator's data directory. The agent must be stopped.

    SOURCE is a file that `chanmesh backup` wrote, or the directory of `agent --mirror-dir`. At its next
    start the agent catches up. If `chanmesh status` then says frozen, apply the whole document.
    """
    from chanmesh.agent.backup import has_checksum, restore_backup
    from chanmesh.agent.mirror.restoring import is_mirror, restore_mirror
    from chanmesh.agent.recovery_key import KEY_FILE, read_key_text

    refuse_parent_directory(data_directory)
    directory, key_path = OperatorDirectory(data_directory), data_directory / KEY_FILE
    kept_keys = set(data_directory.glob(f"{KEY_FILE}.*"))
    if is_mirror(source):
        operator = restore_mirror(source, directory, key_text, force)
    else:
        operator = restore_backup(source, directory, force)
        if not has_checksum(source):
            click.echo(f"{source} has no checksum, so check `chanmesh get document` for damage.", err=True)
    click.echo(
        f"Restored {operator} into {data_directory}. Start `chanmesh agent` to catch up. "
        "If `chanmesh status` then says frozen, apply the whole document. "
        "Finally, state each radio's channel with `chanmesh confirm`."
    )
    if set(data_directory.glob(f"{KEY_FILE}.*")) != kept_keys:
        click.echo(
            f"The restored store has another recovery key than {data_directory} had. Your copy of that one "
            f"opens neither the mirror nor the record, so keep a copy of {key_path} instead."
        )
        click.echo(f"Recovery key: {read_key_text(key_path).strip()}")
