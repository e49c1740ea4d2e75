"""`chanmesh relay` needs an enrolled data directory that no agent uses."""

from click.testing import CliRunner

from chanmesh.cli.main import main


def run_relay(directory):
    return CliRunner().invoke(main, ["relay", "--data-dir", str(directory), "--listen", "127.0.0.1:0"])


def test_directory_of_a_running_agent_is_refused(live):
    alder = live.add_operator("alder", cells={"north": {"channels": [1]}})
    result = run_relay(alder.directory)
    assert result.exit_code and "in use by a running agent" in result.output


def test_missing_directory_is_refused_with_the_enrolment_step(tmp_path):
    result = run_relay(tmp_path / "missing")
    assert result.exit_code == 2 and "chanmesh join" in result.output
