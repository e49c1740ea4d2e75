"""What an operator and the cooperative do after each kind of loss, with the commands as real processes."""

import json
import re
import shutil

import pytest

from tests.support.commands import wait_until
from tests.support.cooperative import create_separation
from tests.support.shell import Shell, stop_process

ADDRESSES = ("--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0")
ALDER = {"operator": "alder", "cells": {"x": {"channels": [1, 2, 9], "current": 1}, "own": {"channels": [7]}}}
BIRCH = {
    "operator": "birch",
    "cells": {"y": {"channels": [1]}},
    "constraints": {"k": create_separation("y", "alder/x")},
}


class Journey:
    """alder has accepted birch's constraint, which moved alder/x away from the channel in `alder.json`."""

    def __init__(self, shell):
        self.shell, self.directory = shell, shell.directory
        self.processes = {"coordinator": shell.start_coordinator()}
        for document, exit_code in ((ALDER, 0), (BIRCH, 5)):
            name = document["operator"]
            output = self.join_cooperative(name)
            (self.directory / f"{name}.key").write_text(re.search(r"Recovery key: (\S+)", output)[1])
            (self.directory / f"{name}.json").write_text(json.dumps(document))
            self.start_agent(name)
            self.run_command(name, f"apply {name}.json --wait", exit_code)
        self.channels = json.loads(self.run_command("alder", "accept birch --wait --json"))["assignment"]
        assert self.channels["x"] != 1

    def join_cooperative(self, name, invite_options=(), join_options=()):
        *_, command = self.shell.run("cooperative", "invite", name, *invite_options).stdout.splitlines()
        return self.shell.run(*command.split()[1:], "--data-dir", name, *join_options).stdout

    def start_agent(self, name, *options):
        self.processes[name] = self.shell.start(name, "agent", "--data-dir", name, *ADDRESSES, *options)
        self.read_status(name)

    def stop_process(self, name):
        stop_process(self.processes.pop(name))

    def lose_disk(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()
        shutil.rmtree(self.directory / name)

    def run_command(self, name, line, exit_code=0):
        result = self.shell.run(*line.split(), "--data-dir", name, exit_codes=(exit_code,))
        return result.stdout if "--json" in line else result.stdout + result.stderr

    def read_status(self, name):
        return self.shell.read_json("status", "--data-dir", name)

    def wait_until_frozen(self, name):
        wait_until(lambda: self.read_status(name)["state"] == "frozen", 30)

    def wait_for_result(self, name, status):
        def read_result():
            result = self.shell.run("get", "--json", "--data-dir", name, exit_codes=(0, 4, 5))
            return json.loads(result.stdout or "{}")

        wait_until(lambda: read_result().get("status") == status, 60)
        return read_result()

    def check_recovered(self, **added_channels):
        assert self.wait_for_result("alder", "solved")["assignment"] == self.channels | added_channels
        assert self.wait_for_result("birch", "solved")["assignment"] == {"y": 1}
        assert "birch/k" in self.run_command("alder", "get accepted --json")


@pytest.fixture
def journey(tmp_path):
    with Shell(tmp_path) as shell:
        yield Journey(shell)


def test_lost_disk_with_a_backup(journey):
    journey.run_command("alder", "backup alder.backup")
    journey.lose_disk("alder")
    journey.run_command("alder", "restore alder.backup")
    journey.start_agent("alder")
    journey.check_recovered()

    journey.run_command("alder", "add cell later --channels 4 --wait")
    export = journey.run_command("alder", "get document --json")
    (journey.directory / "export.json").write_text(export)
    journey.lose_disk("alder")
    journey.run_command("alder", "restore alder.backup")
    journey.start_agent("alder")
    journey.wait_until_frozen("alder")
    journey.run_command("birch", "get")
    journey.run_command("alder", "apply export.json --wait")
    journey.check_recovered(later=4)


def test_lost_disk_with_the_key_beside_an_offline_neighbour(journey):
    assert (journey.directory / "alder/recovery-key").read_text().strip() == (
        journey.directory / "alder.key"
    ).read_text()
    journey.stop_process("birch")
    journey.lose_disk("alder")
    *_, command = journey.shell.run("cooperative", "invite", "alder", "--replace").stdout.splitlines()
    join = " ".join(command.split()[1:])
    assert "not that of 'alder'" in journey.run_command("alder", f"{join} --recovery-key birch.key", 2)
    journey.run_command("alder", f"{join} --recovery-key {(journey.directory / 'alder.key').read_text()}")
    journey.start_agent("alder")
    journey.wait_until_frozen("alder")
    journey.run_command("alder", "apply alder.json")
    wait_until(lambda: journey.read_status("alder")["state"] != "frozen", 30)
    journey.start_agent("birch")
    journey.check_recovered()


def test_lost_disk_without_a_backup_or_the_key(journey):
    journey.lose_disk("alder")
    journey.join_cooperative("alder", ["--replace"])
    journey.start_agent("alder")
    journey.wait_until_frozen("alder")
    journey.run_command("birch", "get")
    assert "keeps your acceptance of constraint 'k'" in journey.run_command("alder", "apply alder.json", 2)
    journey.run_command("alder", "apply alder.json --force --wait")
    journey.check_recovered()


def test_lost_disk_with_a_mirror(journey):
    journey.stop_process("alder")
    journey.start_agent("alder", "--mirror-dir", "mirror")
    journey.run_command("alder", "add cell later --channels 4")
    journey.lose_disk("alder")
    journey.run_command("alder", "restore mirror --recovery-key alder.key")
    journey.start_agent("alder", "--mirror-dir", "mirror")
    journey.check_recovered(later=4)


def test_unchanged_spreadsheet_recovers_a_lost_disk_after_a_band_is_withdrawn(journey):
    plan = {"unit_hz": 25_000, "bands": [{"first": 1, "last": 8}]}
    (journey.directory / "plan.json").write_text(json.dumps(plan))
    (journey.directory / "cells.csv").write_text("cell,channels\nx,[1 2 9]\nown,[7]\n")
    journey.shell.run("cooperative", "band-plan", "plan.json", "--yes")
    journey.channels["x"] = 2
    wait_until(lambda: journey.wait_for_result("alder", "solved")["assignment"] == journey.channels, 30)
    journey.lose_disk("alder")
    journey.join_cooperative("alder", ["--replace"], ["--recovery-key", "alder.key"])
    journey.start_agent("alder")
    journey.wait_until_frozen("alder")
    journey.run_command("alder", "apply cells.csv --replace --wait")
    journey.check_recovered()


def test_restarted_and_lost_registry(journey):
    journey.stop_process("birch")
    journey.stop_process("coordinator")
    journey.processes["coordinator"] = journey.shell.start_coordinator()
    assert journey.wait_for_result("alder", "incomplete")["unverified"] == ["birch"]
    journey.shell.run("cooperative", "confirm-registry")
    journey.wait_for_result("alder", "solved")

    journey.stop_process("coordinator")
    for path in journey.directory.glob("cooperative/registry.sqlite*"):
        path.unlink()
    journey.processes["coordinator"] = journey.shell.start_coordinator()
    journey.start_agent("birch")
    journey.check_recovered()
