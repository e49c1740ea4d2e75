"""Runs the commands as real processes."""

import contextlib
import json
import os
import subprocess
import sys
import time

from tests.support.control_plane import reserve_address


class Shell(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        environment = {name: value for name, value in os.environ.items() if not name.startswith("CHANMESH_")}
        self._options = {"cwd": directory, "text": True, "env": environment, "stdin": subprocess.DEVNULL}

    def run(self, *arguments, exit_codes=(0,)):
        command = [sys.executable, "-m", "chanmesh", *arguments]
        result = subprocess.run(command, capture_output=True, timeout=120, **self._options)
        assert result.returncode in exit_codes, result.stdout + result.stderr
        return result

    def read_json(self, *arguments):
        """Repeat the command while its server is starting or has no leader."""
        deadline = time.monotonic() + 60
        while (result := self.run(*arguments, "--json", exit_codes=(0, 1, 2, 4))).returncode:
            assert time.monotonic() < deadline, result.stderr
        return json.loads(result.stdout)

    def start(self, log_name, *arguments):
        log_file = self.enter_context((self.directory / f"{log_name}.log").open("a"))
        command = [sys.executable, "-m", "chanmesh", *arguments]
        process = self.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log_file, **self._options)
        )
        self.callback(process.kill)
        return process

    def start_coordinator(self):
        """Start the single coordinator, after creating the cooperative if there is none."""
        addresses_path = self.directory / "cooperative" / "coordinators.txt"
        if not addresses_path.exists():
            self.run("cooperative", "init", "--address", reserve_address(self))
        addresses = ("--listen", addresses_path.read_text().strip(), "--api-listen", "127.0.0.1:0")
        process = self.start("coordinator", "coordinator", *addresses)
        self.read_json("cooperative", "status")
        return process

    def enrol_operator(self, operator, neighbour):
        """Return the operator's agent process, once it has saved its document."""
        *_, command = self.run("cooperative", "invite", operator).stdout.splitlines()
        self.run(*command.split()[1:], "--data-dir", operator)
        addresses = ("--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0")
        agent = self.start(operator, "agent", "--data-dir", operator, *addresses)
        constraint = {"type": "separation", "cells": ["north", f"{neighbour}/north"], "distance": 1}
        document = {
            "operator": operator,
            "cells": {"north": {"channels": [1, 2]}},
            "constraints": {"k": constraint},
        }
        (self.directory / f"{operator}.json").write_text(json.dumps(document))
        self.read_json("apply", f"{operator}.json", "--data-dir", operator)
        return agent

    def set_channels(self, operator, channels, exit_code=0):
        path = self.directory / "patch.json"
        path.write_text(json.dumps({"cells": {"north": {"channels": channels}}}))
        self.run("patch", path.name, "--wait", "--data-dir", operator, exit_codes=(exit_code,))


def stop_process(process):
    process.terminate()
    assert process.wait(60) == 0
