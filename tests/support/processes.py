"""A coordinator and agents as real processes, driven by the commands."""

import json
from types import SimpleNamespace

from tests.support.browser import wait_for_text


class ProcessCooperative:
    def __init__(self, shell, *names):
        self._shell = shell
        shell.run_line("chanmesh cooperative init --address 127.0.0.1:7410")
        self.start_coordinator()
        shell.run_line(f"chanmesh cooperative invite {' '.join(names)}")
        self.operators = {
            name: SimpleNamespace(name=name, directory=shell.directory / name) for name in names
        }
        for name in names:
            shell.run_line(f"chanmesh join {name.upper()}_TOKEN --data-dir {name}")
            self.start_agent(name)

    def start_coordinator(self):
        self._shell.run_line("chanmesh coordinator --listen 127.0.0.1:7410 2> coordinator.log &")

    def start_agent(self, name):
        self._shell.run_line(f"chanmesh agent --data-dir {name} 2> {name}.log &")

    def restart_all(self):
        for name in (*self.operators, "coordinator"):
            self._shell.stop_job(f"{name}.log")
        self.start_coordinator()
        for name in self.operators:
            self.start_agent(name)

    def run_command(self, name, line, exit_code=0):
        """`name` is an operator, or "cooperative"."""
        line = f"cooperative {line}" if name == "cooperative" else f"{line} --data-dir {name}"
        return self._shell.run_line(f"chanmesh {line}  # exit code {exit_code}")

    def read_json(self, name, line, exit_code=0):
        return json.loads(self.run_command(name, f"{line} --json", exit_code))

    def write_file(self, file_name, content):
        path = self._shell.directory / file_name
        path.write_text(content if isinstance(content, str) else json.dumps(content))
        return path

    def publish_plan(self, **fields):
        self.write_file("plan.json", fields)
        self.run_command("cooperative", "band-plan plan.json --force")

    def apply_document(self, name, exit_code=0, **sections):
        self.write_file(f"{name}.json", {"operator": name, **sections})
        return self.run_command(name, f"apply {name}.json --wait", exit_code)

    def open_page(self, browser, name):
        browser.get(self.run_command(name, "page").strip())
        wait_for_text(browser, "#summary", "Epoch")
