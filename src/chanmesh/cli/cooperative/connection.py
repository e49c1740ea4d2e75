"""How the cooperative's commands reach a replica, and the options that they share."""

import asyncio
import functools
import sys
from collections.abc import Callable, Coroutine
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import click

from chanmesh.cli.parameters import DIRECTORY, Command, list_overridden_parameters
from chanmesh.cli.settings import add_setting
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.errors import InputError

add_directory_option = add_setting(
    "--data-dir",
    "data_directory",
    type=DIRECTORY,
    default="cooperative",
    envvar="CHANMESH_COOPERATIVE_DIR",
    help="The replica's directory, made by `chanmesh cooperative init` or `add-replica`.",
)


def add_etcd_options(command: Command) -> Command:
    command = add_setting(
        "--etcd-tls-dir",
        "etcd_tls_directory",
        type=click.Path(file_okay=False, exists=True, path_type=Path),
        help="Directory with etcd's ca.pem and client.pem.",
    )(command)
    return add_setting(
        "--etcd",
        "etcd_urls",
        multiple=True,
        metavar="URL",
        help="An etcd member's https URL; repeat for each. Without it, the registry is embedded.",
    )(command)


def pass_client(command: Callable[..., Coroutine[Any, Any, None]]) -> Command:
    """Add the connection options, and run the asynchronous `command` with a client as its first argument."""

    @add_directory_option
    @add_setting("--url", envvar="CHANMESH_COOPERATIVE_URL", help="A replica's API, instead of --data-dir's.")
    @add_setting(
        "--token", envvar="CHANMESH_COOPERATIVE_TOKEN", help="The API token, instead of --data-dir's."
    )
    @functools.wraps(command)
    def run_command(data_directory: Path, url: str | None, token: str | None, **arguments: Any) -> None:
        directory = CooperativeDirectory(data_directory)
        if overridden := list_overridden_parameters():
            url, token = None if "url" in overridden else url, None

        async def call_command() -> None:
            api_token = token or directory.read_token()
            async with CooperativeClient(
                url or f"http://{directory.read_api_address()}", api_token
            ) as client:
                await command(client, **arguments)

        asyncio.run(call_command())

    return run_command


def confirm_action(consequence: str) -> None:
    """Return only if the user accepts `consequence` at a terminal."""
    if not sys.stdin.isatty():
        raise InputError(f"{consequence}; pass --yes to continue")
    click.confirm(f"{consequence}. Continue?", abort=True, err=True)


def format_date(timestamp: float | None) -> str | None:
    return None if timestamp is None else f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%d}"
