"""`chanmesh join` and `chanmesh leave`: an operator's membership."""

import asyncio
import sys
from pathlib import Path

import click

from chanmesh.agent.directory import OperatorDirectory, find_operator_directory, refuse_parent_directory
from chanmesh.agent.recovery_key import KEY_FILE, decode_key, encode_key
from chanmesh.agent.store_setup import complete_join, select_join_key
from chanmesh.cli.parameters import create_timeout_option, get_environment_operator
from chanmesh.cli.recovery_key import add_recovery_key_option
from chanmesh.cli.settings import add_data_directory_option
from chanmesh.control_client.enrolment import Token, join_cooperative, leave_cooperative
from chanmesh.errors import ChanmeshError
from chanmesh.net.pki import Credentials
from chanmesh.net.removal_marker import save_removal_marker

add_timeout_option = create_timeout_option("How long to keep trying the coordinators.", 30.0, max_s=3600)


@click.command()
@click.argument("token_text", metavar="TOKEN")
@add_data_directory_option
@add_recovery_key_option("After a lost disk: the recovery key that the first `join` printed.")
@add_timeout_option
def join_command(token_text: str, data_directory: Path, key_text: str | None, timeout_s: float) -> None:
    """Join the cooperative with a one-time TOKEN ("-" reads it from standard input).

    The private key is made on this machine and never leaves it. So is the recovery key, with which the
    agent regains its shared channels and consent after a lost disk. Keep a copy of that one elsewhere.
    """
    token = Token.decode(sys.stdin.read() if token_text == "-" else token_text)
    operator, directory = token.operator, OperatorDirectory(data_directory)
    refuse_parent_directory(data_directory)
    key = select_join_key(directory, operator, None if key_text is None else decode_key(key_text, operator))

    def finish_join() -> None:
        complete_join(directory, operator, key, token.is_first and key_text is None)
        click.echo(f"Joined as {operator}. The key is in {data_directory}. Next, start `chanmesh agent`.")
        if key_text is None:
            key_path = data_directory / KEY_FILE
            click.echo(f"Recovery key: {encode_key(key, operator)}")
            click.echo(f"It is also in {key_path}. Keep it secret, and keep a copy that outlasts this disk.")

    try:
        asyncio.run(join_cooperative(token, data_directory, timeout_s, finish_join))
    except OSError as error:
        raise ChanmeshError(f"{data_directory}: {error}; repeat the command with the same token") from error


@click.command()
@add_data_directory_option
@add_timeout_option
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
def leave_command(data_directory: Path, timeout_s: float, is_confirmed: bool) -> None:
    """Leave the cooperative. The next epoch drops this operator's cells and constraints."""
    data_directory = find_operator_directory(data_directory, get_environment_operator()).path
    credentials = Credentials.load(data_directory)
    operator = credentials.operator
    if not is_confirmed:
        click.confirm(f"Revoke the certificate of {operator}? Joining again needs a new token.", abort=True)
    asyncio.run(leave_cooperative(data_directory, timeout_s))
    save_removal_marker(credentials)
    click.echo(f"{operator} has left the cooperative. Its document is still in {data_directory}.")
