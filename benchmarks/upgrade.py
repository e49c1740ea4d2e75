"""Upgrades a running cooperative of an earlier release: `python -m benchmarks.upgrade OLD_COMMAND`.

OLD_COMMAND is the path of that release's `chanmesh`. The cooperative has accepted and earlier terms, standing
consent, a lock, a band plan, a refuted revision, backups and an offline member. The script follows the steps
in docs/operations.md with the commands alone, and exits with 1 at the first check that fails.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import click

from chanmesh.testing.launcher.etcd import LocalEtcdCluster, reserve_loopback_port

NEW_COMMAND = (sys.executable, "-m", "chanmesh")
TIMEOUT_S = 60
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("CHANMESH_")}
BAND_PLAN = {"unit_hz": 25_000, "bands": [{"first": 1, "last": 12}]}
OFFLINE_OPERATOR = "elm"


def create_separation(own_cell: str, other_cell: str, distance: int = 1) -> dict[str, Any]:
    return {"type": "separation", "cells": [own_cell, other_cell], "distance": distance}


DOCUMENTS: dict[str, dict[str, Any]] = {
    "alder": {
        "cells": {
            "x": {"channels": [1, 2, 3, 9], "current": 1},
            "w": {"channels": [4, 5, 6], "current": 4, "shared_with": ["cedar", "elm"]},
            "own": {"channels": [2, 7, 8]},
        },
        "rules": {"r": create_separation("x", "own")},
    },
    "birch": {"cells": {"y": {"channels": [1]}}, "constraints": {"k": create_separation("y", "alder/x")}},
    "cedar": {"cells": {"z": {"channels": [4]}}, "constraints": {"m": create_separation("z", "alder/w")}},
    "elm": {"cells": {"v": {"channels": [10, 11]}}, "constraints": {"n": create_separation("v", "alder/w")}},
}


def require_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise click.ClickException(f"{description}: got {actual!r}, expected {expected!r}")


def wait_until_equal(description: str, get_actual: Callable[[], object], expected: object) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while (actual := get_actual()) != expected and time.monotonic() < deadline:
        time.sleep(0.2)
    require_equal(description, actual, expected)


class Cooperative(contextlib.ExitStack):
    """Each replica and operator has a directory of its name, and runs the release in `commands`."""

    def __init__(self, directory: Path, old_command: str, replica_count: int) -> None:
        super().__init__()
        self.directory = directory
        self.replicas = [f"replica{index}" for index in range(replica_count)]
        self.addresses = {name: f"127.0.0.1:{reserve_loopback_port(self)}" for name in self.replicas}
        self.old_command = (old_command,)
        self.commands = dict.fromkeys([*self.replicas, *DOCUMENTS], self.old_command)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.etcd_options: list[str] = []
        if replica_count > 1:
            etcd = LocalEtcdCluster(directory / "etcd")
            self.callback(etcd.stop)
            etcd.start()
            self.etcd_options = [f"--etcd-tls-dir={etcd.tls_directory}", *map("--etcd={}".format, etcd.urls)]
        self.callback(lambda: self.stop_processes(list(self.processes)))

    def try_command(self, name: str, *arguments: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
        group = ("cooperative",) if name in self.replicas else ()
        return subprocess.run(
            [*self.commands[name], *group, *arguments, f"--data-dir={name}"],
            input=stdin,
            capture_output=True,
            text=True,
            cwd=self.directory,
            env=ENVIRONMENT,
            timeout=2 * TIMEOUT_S,
        )

    def run_command(self, name: str, *arguments: str, stdin: str = "", exit_code: int = 0) -> str:
        result = self.try_command(name, *arguments, stdin=stdin)
        require_equal(f"exit code of {name}'s {arguments[0]} ({result.stderr})", result.returncode, exit_code)
        return result.stdout

    def read_json(self, name: str, *arguments: str) -> Any:
        """Return {} if the command prints nothing."""
        return json.loads(self.try_command(name, *arguments, "--json").stdout or "{}")

    def save_patch(self, name: str, patch: dict[str, Any], *options: str, exit_code: int = 0) -> None:
        self.run_command(name, "patch", "-", *options, stdin=json.dumps(patch), exit_code=exit_code)

    def start_processes(self, names: Iterable[str]) -> None:
        for name in names:
            arguments = ["agent", "--listen=127.0.0.1:0"]
            if name in self.replicas:
                arguments = ["coordinator", f"--listen={self.addresses[name]}", *self.etcd_options]
            with (self.directory / f"{name}.log").open("ab") as log_file:
                self.processes[name] = subprocess.Popen(
                    [*self.commands[name], *arguments, f"--data-dir={name}", "--api-listen=127.0.0.1:0"],
                    stdout=log_file,
                    stderr=log_file,
                    cwd=self.directory,
                    env=ENVIRONMENT,
                )
        for name in names:
            wait_until_equal(f"{name} answers", lambda name=name: bool(self.read_json(name, "status")), True)

    def stop_processes(self, names: Iterable[str]) -> None:
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait(TIMEOUT_S)

    def upgrade_processes(self, names: list[str]) -> None:
        self.stop_processes([name for name in names if name in self.processes])
        self.commands |= dict.fromkeys(names, NEW_COMMAND)
        self.start_processes(names)

    def read_verdict(self, name: str) -> dict[str, Any]:
        result = self.read_json(name, "get")
        fields = ("revision", "status", "assignment", "in_force", "unbound", "unverified", "excluded")
        return {field: result[field] for field in fields if result.get(field)}

    def read_private_state(self, name: str) -> dict[str, Any]:
        """A retuning's empty fields are omitted, because a later release may add some."""
        state = {each: self.read_json(name, "get", each) for each in ("document", "retunings", "band-plan")}
        retunings = [{key: each[key] for key in each if each[key] != {}} for each in state["retunings"]]
        return state | {"retunings": retunings}

    def list_outdated_members(self) -> list[str]:
        members = self.read_json(self.replicas[0], "members", "--condition=outdated")
        return sorted(member["operator"] for member in members)


def build_old_cooperative(cooperative: Cooperative) -> None:
    first, *others = cooperative.replicas
    cooperative.run_command(first, "init", *map("--address={}".format, cooperative.addresses.values()))
    for name in others:
        cooperative.run_command(first, "add-replica", name)
    cooperative.start_processes(cooperative.replicas)
    (cooperative.directory / "plan.json").write_text(json.dumps(BAND_PLAN))
    cooperative.run_command(first, "band-plan", "plan.json", "--yes")
    for name in DOCUMENTS:
        cooperative.run_command(name, "join", cooperative.run_command(first, "invite", name).split()[-1])
    cooperative.start_processes(DOCUMENTS)
    for name, document in DOCUMENTS.items():
        cooperative.try_command(name, "apply", "-", "--wait", stdin=json.dumps({"operator": name} | document))
    cooperative.run_command("alder", "accept", "birch", "--wait")
    cooperative.run_command("alder", "lock", "x", "--wait")
    cooperative.run_command("alder", "backup", "alder-outdated.backup")
    cooperative.save_patch("alder", {"cells": {"later": {"channels": [12]}}}, "--wait")
    cooperative.save_patch("birch", {"constraints": {"k": {"distance": 5}}}, "--wait", exit_code=5)
    contradiction = {"cells": {"z": {"channels": [5]}}, "constraints": {"m": {"distance": 3}}}
    cooperative.save_patch("cedar", contradiction, "--wait", exit_code=3)
    for name in DOCUMENTS:
        cooperative.run_command(name, "backup", f"{name}.backup")


class Expectations:
    """What each operator read before the upgrade."""

    def __init__(self, cooperative: Cooperative) -> None:
        self._cooperative = cooperative
        self.verdicts = {name: cooperative.read_verdict(name) for name in DOCUMENTS}
        self.private_states = {name: cooperative.read_private_state(name) for name in DOCUMENTS}
        self.results = {name: cooperative.read_json(name, "get") for name in DOCUMENTS}

    def check_verdict(self, name: str) -> None:
        cooperative = self._cooperative
        wait_until_equal(f"{name}'s result", lambda: cooperative.read_verdict(name), self.verdicts[name])

    def check_operator(self, name: str) -> None:
        cooperative, result = self._cooperative, self.results[name]
        self.check_verdict(name)
        require_equal(f"{name}'s state", cooperative.read_private_state(name), self.private_states[name])
        past_result = cooperative.read_json(name, "get", f"--epoch={result['epoch']}")
        require_equal(f"{name}'s past epoch", {field: past_result.get(field) for field in result}, result)
        require_equal("the epoch grew", cooperative.read_json(name, "get")["epoch"] > result["epoch"], True)


def upgrade_cooperative(cooperative: Cooperative, expectations: Expectations) -> None:
    first, online = cooperative.replicas[0], [name for name in DOCUMENTS if name != OFFLINE_OPERATOR]
    cooperative.stop_processes([OFFLINE_OPERATOR])
    cooperative.run_command(first, "backup", "registry.backup")
    cooperative.upgrade_processes(cooperative.replicas)
    cooperative.run_command(first, "confirm-registry")
    wait_until_equal("outdated members", lambda: set(online) <= {*cooperative.list_outdated_members()}, True)
    for name in online:
        status = cooperative.read_json(name, "status")
        click.echo(f"{name} before its upgrade: {status['connectivity']['reason']}")
        require_equal(f"{name}'s connection", status["connectivity"]["coordinator"], "outdated")
        result = expectations.results[name]
        channels = (result.get("in_force") or result)["assignment"]
        require_equal(f"{name}'s last channels", status["last_known"]["assignment"], channels)
    for name in [*online, OFFLINE_OPERATOR]:
        cooperative.upgrade_processes([name])
        expectations.check_operator(name)
    for name in DOCUMENTS:
        expectations.check_operator(name)
    require_equal("outdated members", cooperative.list_outdated_members(), [])
    require_equal(
        "cedar's explanation", "m" in cooperative.read_json("cedar", "explain")["constraints"], True
    )


def check_old_client(cooperative: Cooperative, expectations: Expectations) -> None:
    """The earlier release's commands stand for the programs that use its HTTP API and its Python client."""
    cooperative.commands["alder"] = cooperative.old_command
    expectations.check_operator("alder")
    for arguments in (["status"], ["get", "neighbour-constraints"], ["unlock", "x", "--dry-run"], ["diff"]):
        cooperative.run_command("alder", *arguments)
    cooperative.commands["alder"] = NEW_COMMAND


def restore_operator(cooperative: Cooperative, name: str, backup_name: str) -> None:
    cooperative.stop_processes([name])
    shutil.rmtree(cooperative.directory / name)
    cooperative.run_command(name, "restore", backup_name)
    cooperative.start_processes([name])


def restore_old_backups(cooperative: Cooperative, expectations: Expectations) -> None:
    for name in ("birch", "elm", "alder"):
        restore_operator(cooperative, name, f"{name}.backup")
        expectations.check_verdict(name)
    cooperative.stop_processes(cooperative.replicas)
    cooperative.run_command(cooperative.replicas[0], "restore", "registry.backup", *cooperative.etcd_options)
    cooperative.start_processes(cooperative.replicas)
    for name in DOCUMENTS:
        expectations.check_verdict(name)
    restore_operator(cooperative, "alder", "alder-outdated.backup")
    wait_until_equal("alder's state", lambda: cooperative.read_json("alder", "status")["state"], "frozen")
    document = json.dumps(expectations.private_states["alder"]["document"])
    cooperative.run_command("alder", "apply", "-", stdin=document)
    expectations.verdicts["alder"]["revision"] += 1
    for name in DOCUMENTS:
        expectations.check_verdict(name)
    cooperative.run_command("cedar", "revert", "--wait")


@click.command()
@click.argument("old_command", type=click.Path(exists=True, dir_okay=False, resolve_path=True))
@click.option("--replicas", "replica_count", default=1, help="More than one replica needs etcd on PATH.")
@click.option("--output-dir", "output_directory", type=Path, help="Keeps the logs and stores.")
def main(old_command: str, replica_count: int, output_directory: Path | None) -> None:
    with contextlib.ExitStack() as resources:
        directory = output_directory or Path(resources.enter_context(tempfile.TemporaryDirectory()))
        directory.mkdir(parents=True, exist_ok=True)
        cooperative = resources.enter_context(Cooperative(directory.resolve(), old_command, replica_count))
        build_old_cooperative(cooperative)
        expectations = Expectations(cooperative)
        click.echo(f"Before the upgrade: {json.dumps(expectations.verdicts)}")
        upgrade_cooperative(cooperative, expectations)
        click.echo("The upgrade changed no result, document, retuning or past epoch.")
        check_old_client(cooperative, expectations)
        click.echo("The earlier release's commands read the upgraded agent.")
        restore_old_backups(cooperative, expectations)
        click.echo("The earlier release's backups were restored, and no cell was retuned.")


if __name__ == "__main__":
    main()
