"""A real coordinator and real agents on loopback sockets, in a thread."""

import asyncio
import contextlib
import json
import shlex
import threading
import time

from click.testing import CliRunner

from chanmesh.agent.host import Host, HostSettings
from chanmesh.cli.main import main
from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.client import AgentClient
from tests.support.control_plane import Cooperative, wait_until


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
        self.host = None

    def start_agent(self, is_connected=True):
        async def start_host():
            self.host = await self._resources.enter_async_context(Host(HostSettings(self.directory)))
            await wait_until(lambda: self.host.runners[self.name].core is not None)
            await wait_until(lambda: self.host.services[self.name].is_ready or not is_connected)

        self._live.run_coroutine(start_host())

    def stop_agent(self):
        self._live.run_coroutine(self._resources.aclose())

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

    def add_operator(self, name, **sections):
        """Start an agent and, if `sections` are given, wait until its document is solved."""
        operator = LiveOperator(self, name)
        self._operators.append(operator)
        operator.start_agent()
        if sections:
            operator.apply_document(**sections)
        return operator
