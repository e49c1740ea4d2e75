"""Runs the shell commands of the manual's pages."""

import os
import re
import shlex
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).parents[2]
COMMAND = [sys.executable, "-m", "chanmesh"]


class GuideShell:
    """Interprets the few shell constructs of the page, with free ports instead of the documented ones."""

    def __init__(self, directory, coordinator_port):
        self.directory = directory
        self.environment = {
            **os.environ,
            "CHANMESH_LISTEN": "127.0.0.1:0",
            "CHANMESH_API_LISTEN": "127.0.0.1:0",
        }
        self.jobs = {}
        self.epochs = {}
        """The documented number of an epoch to that of this run."""
        self.substitutions = {":7410": f":{coordinator_port}", ":7402": ":0", ":7403": ":0"}

    def start_process(self, arguments, **options):
        return subprocess.Popen(
            [*COMMAND, *arguments], cwd=self.directory, env=self.environment, text=True, **options
        )

    def start_job(self, arguments, log_name):
        log_path = self.directory / log_name
        with log_path.open("w") as log:
            job = self.jobs[log_name] = self.start_process(arguments, stderr=log)
        while arguments[0] != "watch" and not re.search("agent started|leading", log_path.read_text()):
            assert job.poll() is None, log_path.read_text()
            time.sleep(0.05)

    def stop_job(self, log_name):
        job = self.jobs.pop(log_name)
        job.terminate()
        assert job.wait(60) == 0

    def run_line(self, line):
        for old, new in self.substitutions.items():
            line = line.replace(old, new)
        line = re.sub(r"(?<=diff )\d+", lambda match: self.epochs[match[0]], line)
        program, *arguments = shlex.split(line, comments=True)
        if program == "export":
            self.environment.update(argument.split("=") for argument in arguments)
            return ""
        assert program == "chanmesh"
        if arguments[-1] == "&":
            self.start_job(arguments[:-3], log_name=arguments[-2])
            return ""
        process = self.start_process(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        output = process.communicate()[0]
        assert process.returncode == int(line.partition("# exit code")[2] or 0), f"{line}\n{output}"
        for operator, token in re.findall(r"# For (\w+).*\nchanmesh join (\S+)", output):
            self.substitutions[f"{operator.upper()}_TOKEN"] = token
        return output
