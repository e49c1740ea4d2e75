"""A coordinator and agents as real processes, for the journeys through the commands and the page."""

import json
import shlex

import pytest

from tests.support.browser import wait_for_text
from tests.support.shell import Shell


class OperatorProcess:
    def __init__(self, shell, name, is_started=True):
        self.shell, self.name = shell, name
        *_, command = shell.run("cooperative", "invite", name).stdout.splitlines()
        shell.run(*command.split()[1:], "--data-dir", name)
        if is_started:
            shell.start(name, "agent", "--data-dir", name, "--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0")
            self.read_json("status")

    def run_command(self, line, exit_code=0):
        result = self.shell.run(*shlex.split(line), "--data-dir", self.name, exit_codes=(exit_code,))
        return result.stdout + result.stderr

    def read_json(self, line):
        return self.shell.read_json(*shlex.split(line), "--data-dir", self.name)

    def apply_document(self, exit_code=0, **sections):
        (self.shell.directory / "document.json").write_text(json.dumps({"operator": self.name, **sections}))
        return self.run_command("apply document.json --wait --force", exit_code)

    def open_page(self, browser):
        browser.get(self.run_command("page").strip())
        wait_for_text(browser, "#operator", self.name)


class ProcessCooperative(Shell):
    def publish_plan(self, **fields):
        (self.directory / "plan.json").write_text(json.dumps(fields))
        self.run("cooperative", "band-plan", "plan.json", "--force")

    def add_operator(self, name, is_started=True):
        return OperatorProcess(self, name, is_started)


@pytest.fixture
def processes(tmp_path):
    with ProcessCooperative(tmp_path) as cooperative:
        cooperative.start_coordinator()
        yield cooperative
