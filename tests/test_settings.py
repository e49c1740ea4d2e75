import json
import logging
import subprocess
import sys

import click
import pytest
from click.testing import CliRunner

from chanmesh.cli.settings import (
    ADDRESS,
    add_conditions_options,
    add_config_option,
    add_data_directory_option,
    add_setting,
)
from chanmesh.errors import InputError
from chanmesh.logs import StructuredFormatter


@click.command()
@add_config_option
@add_data_directory_option
@add_setting("--api-listen", type=ADDRESS, default="default:1")
@add_setting("--coordinator", type=ADDRESS, multiple=True)
@add_conditions_options
def show_settings(data_directory, api_listen, coordinator, conditions):
    click.echo(json.dumps([str(data_directory), api_listen, coordinator, conditions.rtt_ms]))


def invoke_command(tmp_path, config, *arguments, **environment):
    (tmp_path / "agent.toml").write_text(config)
    arguments = ["--config", str(tmp_path / "agent.toml"), *arguments]
    return json.loads(
        CliRunner().invoke(show_settings, arguments, env=environment, catch_exceptions=False).output
    )


def test_flag_overrides_environment_which_overrides_file(tmp_path):
    config = 'api-listen = "file:1"'
    assert invoke_command(tmp_path, "")[1] == "default:1"
    assert invoke_command(tmp_path, config)[1] == "file:1"
    assert invoke_command(tmp_path, config, CHANMESH_API_LISTEN="variable:1")[1] == "variable:1"
    assert invoke_command(tmp_path, config, "--api-listen=flag:1", CHANMESH_API_LISTEN="v:1")[1] == "flag:1"


def test_file_holds_lists_numbers_and_relative_paths(tmp_path):
    config = 'data_dir = "data"\ncoordinator = ["a:1", "b:2"]\nrtt-ms = 100'
    assert invoke_command(tmp_path, config) == [str(tmp_path / "data"), "default:1", ["a:1", "b:2"], 100]


@pytest.mark.parametrize(
    ("config", "message"),
    [
        ('api-lisen = "a:1"', "unknown setting 'api-lisen'; did you mean 'api-listen'"),
        ('api-listen = "a:1"\napi_listen = "a:2"', "appears twice"),
        ("api-listen = 7400", "setting 'api-listen': address '7400'"),
        ("rtt-ms = true", "setting 'rtt-ms'"),
        ("rtt-ms = [1]", "expected a single value"),
        ("rtt-ms = =", "line 1"),
    ],
)
def test_bad_file_is_named_with_its_entry(tmp_path, config, message):
    with pytest.raises(InputError, match=f"agent.toml: .*{message}"):
        invoke_command(tmp_path, config)


@pytest.mark.parametrize("includes_exception_text", [False, True])
def test_log_shows_exception_text_only_on_request(includes_exception_text):
    cell = "private-cell"
    try:
        raise KeyError(cell)
    except KeyError:
        record = logging.makeLogRecord({"msg": "failed", "exc_info": sys.exc_info(), "operator": "a\nb"})
    line = StructuredFormatter(True, includes_exception_text).format(record)
    assert json.loads(line)["operator"] == "a\nb"
    assert "KeyError" in line
    assert (cell in line) == includes_exception_text


@pytest.mark.parametrize("command", ["agent", "coordinator"])
@pytest.mark.parametrize(
    ("options", "is_refused"),
    [
        ("--api-listen=0.0.0.0:0", True),
        ("--api-listen=[::]:0", True),
        ("--api-listen=0.0.0.0:0 --insecure-api", False),
        ("--api-listen=[::1]:0", False),
        ("--api-listen=localhost:0", False),
    ],
)
def test_api_beyond_loopback_needs_a_flag(tmp_path, command, options, is_refused):
    """The data directory is empty, so an accepted address also ends the command before it binds."""
    arguments = [sys.executable, "-m", "chanmesh", command, f"--data-dir={tmp_path}", *options.split()]
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=60)
    assert result.returncode == 2
    assert ("has no TLS" if is_refused else str(tmp_path)) in result.stderr
