"""Parameter types, options and defaults that several commands share. It imports only click."""

import math
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
from click.core import ParameterSource

Command = Callable[..., Any]

DEFAULT_DATA_DIRECTORY = Path(os.environ.get("XDG_DATA_HOME") or "~/.local/share").expanduser() / "chanmesh"
"""An operator's data directory, for `join`, `agent` and the operator's commands."""
DEFAULT_TIMEOUT_S = 600.0


class NumberRange(click.FloatRange):
    """`click.FloatRange` alone accepts NaN."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        number = super().convert(value, param, ctx)
        if math.isnan(number):
            self.fail(f"{value} is not a number.", param, ctx)
        return number


FILE = click.Path(dir_okay=False, path_type=Path)
EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
DIRECTORY = click.Path(file_okay=False, path_type=Path)

add_json_option = click.option("--json", "is_json", is_flag=True, help="Print JSON for scripts.")


def create_timeout_option(
    help_text: str, default_s: float | None = DEFAULT_TIMEOUT_S, max_s: float | None = 1e6
) -> Callable[[Command], Command]:
    return click.option(
        "--timeout",
        "timeout_s",
        type=NumberRange(0, max_s, min_open=True),
        default=default_s,
        show_default=True,
        metavar="SECONDS",
        help=help_text,
    )


def list_overridden_parameters() -> set[str]:
    """Return the connection parameters that --data-dir overrides, because they are no flags.

    A URL or a token alone only completes the directory's, and the server refuses a pair that does not match.
    """
    context = click.get_current_context()
    flags = {
        name for name in context.params if context.get_parameter_source(name) == ParameterSource.COMMANDLINE
    }
    has_server = context.params["url"] and context.params["token"]
    is_overridden = "data_directory" in flags and has_server and "token" not in flags
    return {"url", "operator", "token"} - flags if is_overridden else set()


def get_environment_operator() -> str | None:
    """Return the operator that CHANMESH_OPERATOR selects, unless the flag --data-dir overrides it."""
    source = click.get_current_context().get_parameter_source("data_directory")
    return None if source == ParameterSource.COMMANDLINE else os.environ.get("CHANMESH_OPERATOR")
