"""`chanmesh install-service`: writes the systemd units of an agent, its `watch` and a daily backup."""

import copy
import os
import re
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import click
from click.core import ParameterSource

from chanmesh.agent.directory import find_operator_directory
from chanmesh.cli.agent import agent_command
from chanmesh.cli.operator.watch import check_hook_options, watch_command
from chanmesh.cli.parameters import DIRECTORY, FILE, get_environment_operator
from chanmesh.cli.settings import check_api_address
from chanmesh.cli.systemd_units import UnitFormatter
from chanmesh.errors import ChanmeshError, ConflictError, InputError
from chanmesh.files import write_private_file

SYSTEM_UNIT_DIRECTORY = Path("/etc/systemd/system")
_HOOK_NAMES = ("command", "is_confirming", "is_per_cell", "command_timeout_s", "stale_after_s", "state_path")


def _copy_options(command: click.Command) -> Iterator[click.Option]:
    for option in command.params:
        if isinstance(option, click.Option) and not option.hidden:
            yield (duplicate := copy.copy(option))
            duplicate.expose_value = True


_AGENT_OPTIONS = list(_copy_options(agent_command))
_HOOK_OPTIONS = [option for option in _copy_options(watch_command) if option.name in _HOOK_NAMES]


def _list_arguments(options: Iterable[click.Option], values: Mapping[str, Any]) -> Iterator[str]:
    """Yield a flag for each of `options` that a flag or the environment has set. `--config` keeps its own."""
    context = click.get_current_context()
    for option in options:
        name = option.name or ""
        is_stated = context.get_parameter_source(name) in (
            ParameterSource.COMMANDLINE,
            ParameterSource.ENVIRONMENT,
        )
        if not is_stated or name == "data_directory":
            continue
        if option.is_flag:
            yield from option.opts[:1] if values[name] else option.secondary_opts[:1]
            continue
        for value in values[name] if option.multiple else [values[name]]:
            yield f"{option.opts[0]}={value.expanduser().absolute() if isinstance(value, Path) else value}"


def _check_config_keys(path: Path | None) -> None:
    """The agent's unit gets the file itself, so it may have only the agent's settings."""
    context = click.get_current_context()
    for option in context.command.params:
        if option.name in (context.default_map or {}) and option not in _AGENT_OPTIONS:
            flag = option.opts[0]
            raise InputError(
                f"{path}: the agent reads this file, and has no setting {flag.removeprefix('--')!r}; "
                f"pass {flag} on the command line"
            )


def _find_owner(path: Path) -> str:
    try:
        return path.owner()
    except KeyError:
        raise InputError(
            f"{path} belongs to the user id {path.stat().st_uid}, which has no account"
        ) from None


def _write_units(directory: Path, units: Mapping[str, str], is_forced: bool) -> None:
    contents = {directory / name: os.fsencode(text) for name, text in units.items()}
    try:
        changed = [
            path for path, content in contents.items() if path.exists() and path.read_bytes() != content
        ]
        if changed and not is_forced:
            raise ConflictError(f"{changed[0]} exists with other settings; pass --force to replace the units")
        directory.mkdir(parents=True, exist_ok=True)
        for path, content in contents.items():
            write_private_file(path, content)
            path.chmod(0o644)
            click.echo(f"Wrote {path}")
    except OSError as error:
        raise ChanmeshError(f"{directory}: cannot write the units: {error.strerror}") from None


@click.command("install-service", params=[*_AGENT_OPTIONS, *_HOOK_OPTIONS])
@click.option(
    "--backup", "backup_path", type=FILE, help="Also write a timer for a daily backup to this file."
)
@click.option(
    "--system/--user",
    "is_system",
    default=lambda: os.geteuid() == 0,
    help="Write system units that run as the data directory's owner (root's default), or user units.",
)
@click.option(
    "--unit-dir", "unit_directory", type=DIRECTORY, help="Write the units here, not where systemd reads them."
)
@click.option("--name", default="chanmesh", show_default=True, help="The prefix of the units' names.")
@click.option("--force", "is_forced", is_flag=True, help="Replace units that have other settings.")
def install_service_command(
    backup_path: Path | None,
    is_system: bool,
    unit_directory: Path | None,
    name: str,
    is_forced: bool,
    **values: Any,
) -> None:
    """Write systemd units that keep the agent and `watch` running.

    It takes the options of `chanmesh agent`, and those of `chanmesh watch --exec`. Without --exec, `watch`
    only logs each change. It starts nothing, and prints the commands that do.
    """
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,99}", name):
        raise InputError(f"--name is {name!r}; expected 1 to 100 ASCII letters, digits, '.', '_' or '-'")
    _check_config_keys(values["config"])
    check_api_address(values["api_listen"], values["insecure_api"])
    check_hook_options(
        values["command"], values["is_confirming"], values["is_per_cell"], values["stale_after_s"]
    )
    directory = find_operator_directory(values["data_directory"], get_environment_operator())
    operator, data_path = directory.read_operator(), directory.path.absolute()
    mirror_paths = [path.expanduser().absolute() for path in [values["mirror_directory"]] if path]
    backup_paths = [path.expanduser().absolute() for path in [backup_path] if path]
    for path in (*mirror_paths, *(each.parent for each in backup_paths)):
        if not path.is_dir():
            raise InputError(f"{path} is no directory; create it for the owner of {data_path}")
    if any(path.resolve().parent == data_path.resolve() for path in backup_paths):
        raise InputError(f"{backup_path} is inside the data directory; choose a path on another disk")
    location, formatter = (
        f"--data-dir={data_path}",
        UnitFormatter(name, _find_owner(data_path) if is_system else None),
    )
    hook_arguments = [location, *_list_arguments(_HOOK_OPTIONS, values)]
    if values["command"] and values["state_path"] is None:
        file_name = "watch-state.json" if values["is_confirming"] else "notification-state.json"
        hook_arguments.append(f"--state={data_path / file_name}")
    units = formatter.format_agent(
        [location, *_list_arguments(_AGENT_OPTIONS, values)], data_path, mirror_paths
    )
    units |= formatter.format_watch(
        hook_arguments, Path.cwd() if values["command"] else None, values["command_timeout_s"]
    )
    for path in backup_paths:
        units |= formatter.format_backup([str(path), location], [data_path, path.parent])
    user_directory = Path(os.environ.get("XDG_CONFIG_HOME") or "~/.config").expanduser() / "systemd" / "user"
    default_directory = SYSTEM_UNIT_DIRECTORY if is_system else user_directory
    _write_units(unit_directory or default_directory, units, is_forced)
    if unit_directory is not None:
        click.echo(f"Copy them to {default_directory}.")
    systemctl = "systemctl" if is_system else "systemctl --user"
    started = " ".join(each for each in units if each != f"{name}-backup.service")
    click.echo(
        f"To run the agent of {operator} now and after each boot, stop any other process of it, and run:"
    )
    for line in (
        f"{systemctl} daemon-reload",
        f"{systemctl} enable {started}",
        f"{systemctl} restart {started}",
    ):
        click.echo(f"  {line}")
    if not is_system:
        click.echo("  loginctl enable-linger")
