"""`install-service` writes units whose commands run the agent, `watch` and a backup. None is enabled."""

import configparser
import re
import shlex
import shutil
import subprocess

import pytest

from tests.support.live import poll_until
from tests.support.shell import Shell

HOOK = 'echo "100% $CHANMESH_EPOCH" \\\\ >> hook.log;\ncat >> hook.log'


def read_unit(path, section="Service"):
    parser = configparser.ConfigParser(interpolation=None)
    parser.read(path)
    return parser[section]


def split_command(line):
    """Decode `ExecStart` as systemd.service(5) defines it. No specifier or variable may remain."""
    assert re.fullmatch(r'("[^"]*" ?)+', line) and not re.search("[%$]", re.sub(r"%%|\$\$", "", line))
    words = re.findall('"([^"]*)"', line.replace("%%", "%").replace("$$", "$"))
    return [re.sub(r"\\x(..)", lambda match: chr(int(match[1], 16)), word) for word in words]


@pytest.fixture
def processes(tmp_path):
    """A running coordinator, and the operator alder, which has joined and runs no agent."""
    with Shell(tmp_path) as processes:
        processes.start_coordinator()
        *_, command = processes.run("cooperative", "invite", "alder").stdout.splitlines()
        processes.run(*command.split()[1:], "--data-dir=alder")
        yield processes


def start_unit(processes, path):
    unit = read_unit(path)
    directory = unit.get("WorkingDirectory", "/")
    process = subprocess.Popen(
        split_command(unit["ExecStart"]), cwd=directory, env={}, stdout=subprocess.DEVNULL
    )
    processes.enter_context(process)
    processes.callback(process.kill)
    return process


@pytest.mark.slow
def test_commands_of_the_units_run_an_operator(processes, tmp_path):
    def run_command(line):
        result = processes.run(*shlex.split(line), "--data-dir=alder")
        return result.stdout + result.stderr

    units = tmp_path / "units"
    (tmp_path / "second disk").mkdir()
    (tmp_path / "agent.toml").write_text('listen = "127.0.0.1:0"\nmirror-dir = "second disk"\n')
    line = (
        "install-service --system --unit-dir units --config agent.toml --api-listen 127.0.0.1:0 "
        f"--exec '{HOOK}' --confirm --backup 'second disk/alder.backup'"
    )
    output = run_command(line)
    assert "systemctl enable chanmesh-agent.service chanmesh-watch.service chanmesh-backup.timer" in output
    agent_unit = read_unit(units / "chanmesh-agent.service")
    assert split_command(agent_unit["ReadWritePaths"]) == [f"-{tmp_path}/alder", f"-{tmp_path}/second disk"]
    assert agent_unit["User"] == tmp_path.owner()
    assert "RestartPreventExitStatus" not in agent_unit  # A late mount also gives exit code 2.
    for name, paths in (("agent", ["alder"]), ("backup", ["alder", "second disk"])):
        mounts = read_unit(units / f"chanmesh-{name}.service", "Unit")["RequiresMountsFor"]
        assert split_command(mounts) == [str(tmp_path / path) for path in paths]
    if shutil.which("systemd-analyze"):
        check = subprocess.run(
            ["systemd-analyze", "verify", *units.iterdir()], capture_output=True, text=True
        )
        assert (check.returncode, "chanmesh-" in check.stderr) == (0, False), check.stderr

    agent = start_unit(processes, units / "chanmesh-agent.service")
    assert processes.read_json("status", "--data-dir=alder")["has_mirror"]
    watch = start_unit(processes, units / "chanmesh-watch.service")
    poll_until(lambda: "is connected" in run_command("mode"))
    run_command("add cell north --channels 7 --wait")
    poll_until(lambda: processes.read_json("get", "--data-dir=alder")["cells"]["north"]["on_air"] == 7)
    assert re.search(r"100% \d+ \\\n", (tmp_path / "hook.log").read_text())
    assert start_unit(processes, units / "chanmesh-backup.service").wait(60) == 0
    assert (tmp_path / "second disk" / "alder.backup").exists()
    for process in (watch, agent):
        process.terminate()
    assert agent.wait(60) == 0
    run_command(line)


def test_user_units_are_replaced_only_by_force_and_bad_options_write_nothing(live, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
    alder, units = live.add_operator("alder"), tmp_path / "config" / "systemd" / "user"
    (tmp_path / "hook.toml").write_text('exec = "true"\nconfirm = true\n')
    for options, expected in {
        f"--config {tmp_path / 'hook.toml'}": "has no setting 'exec'; pass --exec",
        f"--backup {alder.directory / 'daily.backup'}": "inside the data directory",
        "--exec true": "--exec needs --confirm",
        "--name ../x": "--name is '../x'",
        "--mirror-dir missing": "is no directory",
        "--api-listen 192.0.2.1:7400": "not loopback",
        "--data-dir missing": "no such data directory",
    }.items():
        assert expected in alder.run_command(f"install-service --user {options}", exit_code=2)
    assert not units.exists()
    assert "loginctl enable-linger" in alder.run_command("install-service --user")
    texts = {path.name: path.read_text() for path in units.iterdir()}
    assert texts.keys() == {"chanmesh-agent.service", "chanmesh-watch.service"}
    assert not re.search("^(User|Protect)", texts["chanmesh-agent.service"], re.MULTILINE)

    line = "install-service --user --log-level debug --exec true --no-confirm"
    assert "pass --force" in alder.run_command(line, exit_code=1)
    assert texts == {path.name: path.read_text() for path in units.iterdir()}
    alder.run_command(f"{line} --force")
    assert split_command(read_unit(units / "chanmesh-watch.service")["ExecStart"])[-3:] == [
        "--exec=true",
        "--no-confirm",
        f"--state={alder.directory}/notification-state.json",
    ]
