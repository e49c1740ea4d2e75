"""A real coordinator and real agents on loopback sockets, in a thread."""

import asyncio
import contextlib
import json
import shlex
import threading
import time

from click.testing import CliRunner

from chanmesh.agent.host import Host, HostSettings
from chanmesh.agent.recovery_key import KEY_FILE
from chanmesh.cli.main import main
from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.client import AgentClient
from chanmesh.control_client.enrolment import join_cooperative
from tests.support.control_plane import Cooperative, create_token, wait_until
from tests.support.hosts import create_first_store

WITHOUT_NINE = [{"first": 1, "last": 8}]
WITH_NINE = [{"first": 1, "last": 9}]


def poll_until(condition, timeout_s=60):
    """Return the first true value of `condition`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, "the condition stayed false"
        time.sleep(0.02)
    return value


class LiveOperator:
    def __init__(self, live, name):
        self._live = live
        self._resources = contextlib.AsyncExitStack()
        self.name = name
        self.directory = live.cooperative.provision(name).directory
        create_first_store(self.directory, name)
        self.mirror_directory = None
        self.host = None

    def start_agent(self, is_connected=True):
        async def start_host():
            settings = HostSettings(self.directory, mirror_directory=self.mirror_directory)
            self.host = await self._resources.enter_async_context(Host(settings))
            await wait_until(lambda: self.host.runners[self.name].core is not None)
            await wait_until(lambda: self.host.services[self.name].is_ready or not is_connected)

        self._live.run_coroutine(start_host())

    def stop_agent(self):
        self._live.run_coroutine(self._resources.aclose())

    def delete_store(self, has_key=True):
        """Stop the agent. Without `has_key`, the recovery key is lost too."""
        self.stop_agent()
        for path in self.directory.glob("store.sqlite*"):
            path.unlink()
        if not has_key:
            (self.directory / KEY_FILE).unlink()

    def start_frozen_agent(self):
        """Start the agent, and wait until it asks for a whole document."""
        self.start_agent(is_connected=False)
        poll_until(lambda: self.read_json("status")["needs_replacement"])

    def join_again(self, **options):
        token = self._live.run_coroutine(create_token(self._live.cooperative, self.name, **options))
        self._live.run_coroutine(join_cooperative(token, self.directory))

    def save_patch(self, patch, exit_code=0):
        self.run_command("patch - --wait --force", exit_code, json.dumps(patch))

    def send_patch(self, patch, **options):
        """Return the API's whole reply."""
        return self.call_client(lambda client: client.write_document("PATCH", "document", patch, **options))

    def ask_what_if(self, **arguments):
        return self.call_client(lambda client: client.run_what_if(**arguments))

    def run_command(self, line, exit_code=0, stdin=None):
        """Return the output of `chanmesh LINE`. An `exit_code` of None accepts any."""
        return self._invoke_command(line, exit_code, stdin).output

    def read_json(self, line, exit_code=0):
        return json.loads(self._invoke_command(f"{line} --json", exit_code).stdout)

    def read_json_lines(self, line):
        return [json.loads(text) for text in self._invoke_command(f"{line} --json", 0).stdout.splitlines()]

    def apply_document(self, options="--wait", exit_code=0, **sections):
        return self.run_command(
            f"apply - {options}", exit_code, json.dumps({"operator": self.name, **sections})
        )

    def call_client(self, use_client):
        async def run_client():
            endpoint = find_endpoint(self.directory, None, None, None)
            async with AgentClient(endpoint.url, self.name, endpoint.token) as client:
                return await use_client(client)

        return asyncio.run(run_client())

    def get_result(self, **query):
        return self.call_client(lambda client: client.get_assignment(**query))

    def _invoke_command(self, line, exit_code, stdin=None):
        environment = {"CHANMESH_DATA_DIR": str(self.directory)}
        result = CliRunner().invoke(main, shlex.split(line), stdin, environment, catch_exceptions=False)
        assert exit_code in (None, result.exit_code), f"exit code {result.exit_code}: {result.output}"
        return result


class LiveCooperative:
    def __init__(self, path, replica_count=1, etcd=None):
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._operators = []
        self.cooperative = Cooperative(path, replica_count, etcd)

    def __enter__(self):
        self._thread.start()
        self.run_coroutine(self.cooperative.__aenter__())
        return self

    def __exit__(self, *exception):
        for operator in self._operators:
            operator.stop_agent()
        self.run_coroutine(self.cooperative.aclose())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def stop_coordinator(self):
        self.run_coroutine(self.cooperative.stop_replica())

    def start_coordinator(self):
        self.run_coroutine(self.cooperative.start_replica())

    def lose_registry(self):
        """Restart the single coordinator without its registry."""
        self.stop_coordinator()
        for path in self.cooperative.path.glob("replica0/registry.sqlite*"):
            path.unlink()
        self.start_coordinator()

    def publish_plan(self, bands, options=("--force",), stdin=None, **fields):
        path, client = self.cooperative.path / "plan.json", self.cooperative.client
        path.write_text(json.dumps({"unit_hz": 25_000, "bands": bands, **fields}))
        arguments = ["cooperative", "band-plan", str(path), f"--url={client.url}", f"--token={client.token}"]
        return CliRunner().invoke(main, [*arguments, *options], stdin)

    def add_flexible_pair(self):
        """Return alder and birch. alder/x = 1 may also use 9, and differs from birch/y = 2."""
        cells = {"x": {"channels": [1, 9], "current": 1, "shared_with": ["birch"]}}
        constraint = {"type": "separation", "cells": ["y", "alder/x"], "distance": 1}
        alder = self.add_operator("alder", cells=cells)
        return alder, self.add_operator(
            "birch", cells={"y": {"channels": [2]}}, constraints={"k": constraint}
        )

    def add_operator(self, name, **sections):
        """Start an agent and, if `sections` are given, wait until its document is solved."""
        operator = LiveOperator(self, name)
        self._operators.append(operator)
        operator.start_agent()
        if sections:
            operator.apply_document(**sections)
        return operator
