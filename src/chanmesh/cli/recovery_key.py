"""The option --recovery-key of `join` and `restore`."""

import os
from collections.abc import Callable
from pathlib import Path

import click

from chanmesh.agent.recovery_key import KEY_PREFIX, read_key_text
from chanmesh.cli.parameters import Command
from chanmesh.errors import InputError


def _read_key(context: click.Context, parameter: click.Parameter, value: str | None) -> str | None:
    if value is None or value.strip().lower().startswith(KEY_PREFIX):
        return value
    if not os.path.exists(value):  # The message omits `value`, which may be a mistyped key.
        raise InputError(f"--recovery-key is neither a key, which starts with {KEY_PREFIX!r}, nor a file")
    return read_key_text(Path(value))


def add_recovery_key_option(purpose: str) -> Callable[[Command], Command]:
    """The command receives the key's text as `key_text`."""
    return click.option(
        "--recovery-key",
        "key_text",
        metavar="KEY|FILE",
        envvar="CHANMESH_RECOVERY_KEY",
        show_envvar=True,
        callback=_read_key,
        help=f"{purpose} Prefer a file, because other users can read a command's arguments.",
    )
