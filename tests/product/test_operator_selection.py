"""Commands that work on the data directory act on the operator that the other commands select."""

from pathlib import Path

import pytest


@pytest.mark.parametrize("command", ["leave --yes", "backup copy.backup"])
def test_command_refuses_the_directory_of_another_operator(live, monkeypatch, command):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    monkeypatch.setenv("CHANMESH_OPERATOR", "birch")
    assert "not to 'birch'" in alder.run_command(command, exit_code=2)
    assert (alder.get_result().status, Path("copy.backup").exists()) == ("solved", False)
    assert "alder" in alder.run_command(f"{command} --data-dir {alder.directory}")
