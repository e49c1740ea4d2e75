"""The command that has a refutation rechecked."""

import asyncio

import click
import msgspec

from chanmesh.cli.cooperative.connection import pass_client
from chanmesh.cli.parameters import add_json_option, create_timeout_option
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.errors import ExitCode, UndecidedError


@click.command("audit")
@create_timeout_option("The audit continues after a timeout.")
@add_json_option
@pass_client
async def audit_command(client: CooperativeClient, timeout_s: float, is_json: bool) -> None:
    """Have each involved agent recheck its own steps of the standing refutations.

    No secret leaves an agent. Exit code: 0 verified, 1 failed or no refutation, 4 timeout.
    """
    try:
        async with asyncio.timeout(timeout_s):
            audit = await client.audit_refutation()
    except TimeoutError:
        raise UndecidedError(
            f"the audit did not end within {timeout_s:g} s; a participant may be offline"
        ) from None
    if is_json:
        click.echo(msgspec.json.encode(audit))
    elif audit.failed_at is None:
        click.echo(f"Epoch {audit.epoch}: the refutation is verified (derivation depth {audit.depth}).")
    else:
        click.echo(f"Epoch {audit.epoch}: a step of {audit.failed_at} is invalid or missing from its log.")
    if audit.failed_at is not None:
        raise click.exceptions.Exit(ExitCode.FAILURE)
