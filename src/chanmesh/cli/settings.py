"""Settings of the long-running commands. A flag overrides the environment, which overrides the TOML file.

The option `--api-listen` is the variable `CHANMESH_API_LISTEN` and the TOML key `api-listen`.
"""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from chanmesh.cli.parameters import DEFAULT_DATA_DIRECTORY, DIRECTORY, EXISTING_FILE, Command
from chanmesh.errors import InputError
from chanmesh.logs import LOG_FORMATS, LOG_LEVELS, configure_logging
from chanmesh.net.conditions import NetworkConditions
from chanmesh.net.connection import is_loopback_host, parse_address
from chanmesh.search.options import SearchOptions

SEARCH_PRESETS = {"default": SearchOptions(), "textbook": SearchOptions.textbook()}
"""The choices of `--search`."""


class AddressType(click.types.StringParamType):
    name = "host:port"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> str:
        try:
            parse_address(str(value))
        except InputError as error:
            self.fail(str(error), param, ctx)
        return str(value)


ADDRESS = AddressType()


def add_setting(flag: str, *declarations: str, **attributes: Any) -> Callable[[Command], Command]:
    """Like `click.option`, with the environment variable that belongs to `flag`."""
    variable = "CHANMESH_" + flag.split("/")[0].removeprefix("--").replace("-", "_").upper()
    defaults = {"envvar": variable, "show_envvar": True, "show_default": True}
    return click.option(flag, *declarations, **{**defaults, **attributes})


def _load_config_file(context: click.Context, config: click.Parameter, path: Path | None) -> Path | None:
    if path is None:
        return None
    # Imported on demand, to save an agent's memory.
    import difflib
    import tomllib

    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise InputError(f"{path}: {error}") from error
    options = {
        option.opts[0].removeprefix("--"): option
        for option in context.command.params
        if isinstance(option, click.Option) and option is not config
    }
    defaults: dict[str, Any] = {}
    for key, value in table.items():
        option = options.get(key.replace("_", "-"))
        if option is None or option.name is None:
            matches = difflib.get_close_matches(key, options, 1)
            hint = f"; did you mean {matches[0]!r}?" if matches else ""
            raise InputError(f"{path}: unknown setting {key!r}{hint}")
        if option.name in defaults:
            raise InputError(f"{path}: setting {key!r} appears twice")
        if isinstance(value, dict) or (isinstance(value, list) and not option.multiple):
            raise InputError(f"{path}: setting {key!r} is {value!r}, expected a single value")
        # As text, a value gets exactly the checks of its flag.
        texts = [str(item) for item in (value if isinstance(value, list) else [value])]
        if isinstance(option.type, click.Path):
            texts = [str(path.parent / Path(text).expanduser()) for text in texts]
        defaults[option.name] = texts if option.multiple else texts[0]
        try:
            option.type_cast_value(context, defaults[option.name])
        except click.BadParameter as error:
            raise InputError(f"{path}: setting {key!r}: {error.message}") from error
    context.default_map = defaults
    return path


add_config_option = add_setting(
    "--config",
    type=EXISTING_FILE,
    is_eager=True,
    expose_value=False,
    callback=_load_config_file,
    help="TOML file whose keys are these options' names. Paths are relative to the file.",
)


add_data_directory_option = add_setting(
    "--data-dir",
    "data_directory",
    type=DIRECTORY,
    default=DEFAULT_DATA_DIRECTORY,
    help="The operator's key, API token and store.",
)


def check_api_address(api_listen: str, insecure_api: bool) -> None:
    if not insecure_api and not is_loopback_host(parse_address(api_listen)[0]):
        raise InputError(
            f"--api-listen is {api_listen!r}, which is not loopback: the API has no TLS, so its "
            "token and data would be sent unencrypted. Use an SSH tunnel or a TLS proxy, or pass "
            "--insecure-api on a trusted network"
        )


def add_api_options(default_address: str) -> Callable[[Command], Command]:
    """Add --api-listen. The HTTP APIs have no TLS, so an address beyond loopback needs --insecure-api."""

    def decorate_command(command: Command) -> Command:
        @add_setting("--api-listen", type=ADDRESS, default=default_address, help="The HTTP API and web page.")
        @add_setting("--insecure-api", is_flag=True, help="Allow a non-loopback --api-listen, without TLS.")
        @functools.wraps(command)
        def run_command(api_listen: str, insecure_api: bool, **arguments: Any) -> Any:
            check_api_address(api_listen, insecure_api)
            return command(api_listen=api_listen, **arguments)

        return run_command

    return decorate_command


def add_logging_options(command: Command) -> Command:
    """Add --log-level and --log-format, and configure logging before `command` runs."""

    @add_setting("--log-level", type=click.Choice(LOG_LEVELS, case_sensitive=False), default="info")
    @add_setting("--log-format", type=click.Choice(LOG_FORMATS, case_sensitive=False), default="auto")
    @functools.wraps(command)
    def run_command(log_level: str, log_format: str, **arguments: Any) -> Any:
        configure_logging(log_level, log_format)
        return command(**arguments)

    return run_command


def add_conditions_options(command: Command, is_hidden: bool = False) -> Command:
    """Add the flags for injected network conditions, passed to `command` as `conditions`.

    They have no environment variables, which could slow a production agent unnoticed.
    """
    add_option = functools.partial(click.option, default=0.0, hidden=is_hidden)

    @add_option("--rtt-ms", help="Injected round-trip time, for tests.")
    @add_option("--jitter-ms", help="Injected extra delay of up to this much, each way.")
    @add_option("--loss-percent", help="Injected loss. Each costs a TCP retransmission.")
    @add_option("--reorder-percent", help="Injected reordering.")
    @functools.wraps(command)
    def run_command(
        rtt_ms: float, jitter_ms: float, loss_percent: float, reorder_percent: float, **arguments: Any
    ) -> Any:
        conditions = NetworkConditions(rtt_ms, jitter_ms, loss_percent, reorder_percent)
        return command(conditions=conditions, **arguments)

    return run_command
