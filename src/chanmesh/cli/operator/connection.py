"""The options that locate the agent, and the adapter from click to asynchronous commands."""

import asyncio
import contextlib
import functools
import os
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import click

from chanmesh.agent.directory import OperatorDirectory, find_operator_directory
from chanmesh.cli.operator.output import UnboundCauses, format_waiting_for, print_line
from chanmesh.cli.parameters import (
    DEFAULT_DATA_DIRECTORY,
    Command,
    create_timeout_option,
    list_overridden_parameters,
)
from chanmesh.client import AgentClient, AgentUnreachableError
from chanmesh.errors import ExitCode, InputError, UndecidedError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.glossary import AGENT_STATES
from chanmesh.model.result import Result

REFRESH_TIMEOUT_S = 2.0
STATUS_EXIT_CODES = {
    "solved": ExitCode.DONE,
    "unsatisfiable": ExitCode.UNSATISFIABLE,
    "pending": ExitCode.UNDECIDED,
    "unconfirmed": ExitCode.UNDECIDED,
    "incomplete": ExitCode.INCOMPLETE,
}

add_timeout_option = create_timeout_option("How long to wait for a verdict.", max_s=None)
add_epoch_option = click.option(
    "--epoch", type=click.IntRange(min=0), help="Read this epoch, not the latest."
)
add_wait_option = click.option(
    "--wait", "is_waiting", is_flag=True, help="Wait until an epoch covers the change."
)


@dataclass(frozen=True, slots=True)
class Endpoint:
    url: str
    operator: str
    token: str
    find_url: Callable[[], str] | None = None
    """Reads `url` again, if it is from the data directory."""
    directory: Path | None = None
    """The operator's data directory, if it was read."""


def find_endpoint(
    data_directory: Path,
    url: str | None,
    operator: str | None,
    token: str | None,
    may_be_stopped: bool = False,
) -> Endpoint:
    """Read from the data directory whatever the other arguments leave open.

    With `may_be_stopped`, a URL from the directory is read only by `find_url`.
    """
    if url and operator and token:
        return Endpoint(url, operator, token)
    directory = find_operator_directory(data_directory, operator)
    owner = operator or directory.read_operator()
    find_url = None if url else functools.partial(_follow_api_url, directory)
    url = url or ("" if may_be_stopped else _read_api_url(directory))
    return Endpoint(url, owner, token or directory.read_token(), find_url, directory.path)


def _read_api_url(directory: OperatorDirectory) -> str:
    """Return the URL of the running agent. A stopped agent's port may belong to another user by now."""
    endpoints = directory.read_endpoints()
    url = f"http://{endpoints.api_address}"
    try:
        os.kill(endpoints.pid, 0)
    except (ProcessLookupError, PermissionError):
        raise AgentUnreachableError(
            f"the process {endpoints.pid} that served {url} has ended; is `chanmesh agent` running? "
            "For an agent in another container, pass --url"
        ) from None
    return url


def _follow_api_url(directory: OperatorDirectory) -> str:
    """For a running command, a missing file is an outage: the directory may be in the middle of a restore."""
    try:
        return _read_api_url(directory)
    except InputError as error:
        raise AgentUnreachableError(str(error)) from None


def pass_endpoint(command: Command) -> Command:
    """Add the connection options, and pass the `Endpoint` as the first argument."""

    @click.option(
        "--data-dir",
        "data_directory",
        type=click.Path(path_type=Path),
        default=DEFAULT_DATA_DIRECTORY,
        envvar="CHANMESH_DATA_DIR",
        show_default=True,
        show_envvar=True,
        help="The agent's data directory, which holds its address and token.",
    )
    @click.option("--url", envvar="CHANMESH_URL", show_envvar=True, help="The agent's API, if not local.")
    @click.option("--operator", envvar="CHANMESH_OPERATOR", show_envvar=True, help="The operator's name.")
    @click.option("--token", envvar="CHANMESH_TOKEN", show_envvar=True, help="The API token.")
    @functools.wraps(command)
    def run_command(
        data_directory: Path, url: str | None, operator: str | None, token: str | None, **arguments: Any
    ) -> None:
        if overridden := list_overridden_parameters():
            url, token = None if "url" in overridden else url, None
            if "operator" in overridden and not (data_directory.expanduser() / (operator or "")).is_dir():
                operator = None
        may_be_stopped = arguments.get("stale_after_s") is not None  # `watch` then reports a stopped agent.
        command(find_endpoint(data_directory, url, operator, token, may_be_stopped), **arguments)

    return run_command


def run_with_client(
    endpoint: Endpoint, command: Callable[..., Coroutine[Any, Any, ExitCode]], /, **arguments: Any
) -> None:
    """Run `command` with an `AgentClient` as its first argument, and exit with the code that it returns."""

    async def run_command() -> ExitCode:
        async with AgentClient(
            endpoint.url, endpoint.operator, endpoint.token, find_url=endpoint.find_url
        ) as client:
            try:
                return await command(client, **arguments)
            except AgentUnreachableError as error:
                raise AgentUnreachableError(f"{error}; is `chanmesh agent` running?") from error

    click.get_current_context().exit(asyncio.run(run_command()))


def pass_client(command: Callable[..., Coroutine[Any, Any, ExitCode]]) -> Command:
    """Add the connection options, and call `run_with_client`."""

    @pass_endpoint
    @functools.wraps(command)
    def run_command(endpoint: Endpoint, **arguments: Any) -> None:
        run_with_client(endpoint, command, **arguments)

    return run_command


async def read_display_plan(client: AgentClient, is_json: bool) -> BandPlan | None:
    """Return the band plan for printing frequencies. JSON output has channel numbers only."""
    return None if is_json else await client.get_band_plan()


async def read_epoch_plan(client: AgentClient, epoch: int | None, is_json: bool = False) -> BandPlan | None:
    """Like `read_display_plan`, but None if the past `epoch` had another unit or origin."""
    plan = await read_display_plan(client, is_json)
    if plan is None or epoch is None:
        return plan
    if epoch > (await client.get_status()).replay_bounds.replaced_plan_epoch:
        return plan
    print_line(
        f"Epoch {epoch} may have had another band plan, so its frequencies are left out.", is_error=True
    )
    return None


async def read_unbound_causes(client: AgentClient, result: Result) -> UnboundCauses | None:
    """Return the causes of `result.unbound`, or None if they are not known: the agent has only the latest."""
    if not result.unbound:
        return None
    status = await client.get_status()
    return status.unbound_causes if status.unbound == result.unbound else None


async def refresh_local_state(client: AgentClient) -> None:
    """Bring the agent up to the latest epoch, if the registry answers within `REFRESH_TIMEOUT_S`."""
    with contextlib.suppress(UndecidedError):
        await client.get_assignment(timeout_s=REFRESH_TIMEOUT_S)


async def wait_for_revision(client: AgentClient, revision: int, timeout_s: float) -> Result:
    """Wait for an epoch that covers `revision`. The error at timeout says what the agent waits for."""
    try:
        return await client.wait_for_assignment(revision=revision, timeout_s=timeout_s)
    except UndecidedError as error:
        status = await client.get_status()
        cause = f", waiting for {format_waiting_for(status.waiting_for)}" if status.waiting_for else ""
        raise UndecidedError(
            f"{error}. The agent is {status.state} ({AGENT_STATES[status.state]}){cause}. "
            f"Revision {status.saved_revision} stays saved."
        ) from None
