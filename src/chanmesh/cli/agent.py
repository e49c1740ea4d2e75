"""`chanmesh agent`, `backup` and `restore`."""

import asyncio
import gc
import logging
import signal
import sys
from pathlib import Path

import click
import uvloop
from pysat._utils import MainThread

from chanmesh.agent.backup import create_backup, restore_backup
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.host import Host, HostSettings
from chanmesh.cli.settings import (
    ADDRESS,
    add_api_options,
    add_conditions_options,
    add_config_option,
    add_data_directory_option,
    add_logging_options,
    add_setting,
)
from chanmesh.core.options import AgentOptions
from chanmesh.net.conditions import NetworkConditions
from chanmesh.net.descriptors import raise_open_file_limit
from chanmesh.search.options import SearchOptions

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
    "--search",
    type=click.Choice(["default", "textbook"]),
    default="default",
    help="textbook is the slow benchmark baseline.",
)
@add_logging_options
@add_conditions_options
def agent_command(
    data_directory: Path,
    listen: str,
    advertise: str | None,
    api_listen: str,
    coordinators: tuple[str, ...],
    search: str,
    conditions: NetworkConditions,
) -> None:
    """Run an operator's agent until SIGTERM or Ctrl-C.

    If the data directory is the parent of several operators' directories, one process runs them all.
    """
    options = AgentOptions(search=SearchOptions.textbook() if search == "textbook" else SearchOptions())
    settings = HostSettings(data_directory, listen, advertise, api_listen, coordinators, conditions, options)
    raise_open_file_limit()
    _tune_interpreter()
    disable_solver_signal_handler()
    uvloop.run(_run_host(settings))


def _tune_interpreter() -> None:
    """journal/transport.md has what each setting gains."""
    # A commit thread waits this long for the GIL while the event loop is busy. The default is 5 ms.
    sys.setswitchinterval(0.001)
    # Most objects are long-lived link state, which the default threshold of 700 would scan again and again.
    gc.set_threshold(10_000, 10, 10)


def disable_solver_signal_handler() -> None:
    """On the main thread, python-sat takes over SIGINT during each call, and has no option against it.

    Its handler raises an error in the caller and leaves SIGINT blocked, so Ctrl-C would not stop the agent.
    """
    MainThread.check = staticmethod(lambda: False)


async def _run_host(settings: HostSettings) -> None:
    is_stopping = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, is_stopping.set)
    async with Host(settings) as host:
        gc.freeze()
        fields = {"api": f"http://{host.endpoints.api_address}", "peer_address": host.endpoints.peer_address}
        logger.info("agent started", extra={**fields, "operator_count": len(host.runners)})
        await is_stopping.wait()
    logger.info("agent stopped")


@click.command("backup")
@click.argument("backup_path", metavar="FILE", type=click.Path(dir_okay=False, path_type=Path))
@add_data_directory_option
def backup_command(backup_path: Path, data_directory: Path) -> None:
    """Save the operator's store and credentials to FILE. The agent may be running.

    FILE holds the private key and the private document, and only its owner can read it.
    """
    operator = create_backup(OperatorDirectory(data_directory), backup_path)
    click.echo(f"Backed up {operator} to {backup_path}.")


@click.command("restore")
@click.argument("backup_path", metavar="FILE", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@add_data_directory_option
@click.option("--force", is_flag=True, help="Replace an existing store, with the revisions that it holds.")
def restore_command(backup_path: Path, data_directory: Path, force: bool) -> None:
    """Restore an operator's data directory from FILE. The agent must be stopped.

    At its next start the agent catches up, and `chanmesh status` names any revisions that FILE lacks.
    """
    operator = restore_backup(backup_path, OperatorDirectory(data_directory), force)
    click.echo(f"Restored {operator} into {data_directory}. Start `chanmesh agent` to catch up.")
