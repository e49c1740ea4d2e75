"""An agent's process keeps answering, within its memory, with every rule type at the documented limits.

A stall is measured in the agent's CPU time, so other load on the machine does not lengthen it.
"""

import asyncio
import contextlib
import resource
import threading
from http.client import HTTPConnection
from itertools import pairwise
from urllib.parse import urlsplit

import psutil
import pytest

from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.client import AgentClient
from chanmesh.errors import UndecidedError
from tests.support.control_plane import wait_until
from tests.support.limit_cases import CASES, build_cells
from tests.support.live import LiveCooperative
from tests.support.shell import Shell
from tests.support.transport import run_async

MEMORY_BYTES = 2 * 2**30
MAX_STALL_CPU_S = 8
TIMEOUT_S = 240


class AgentProcess:
    def __init__(self, live, shell, operator):
        self._shell, self._operator = shell, operator
        self._directory = live.cooperative.provision(operator).directory
        self._log_path = shell.directory / f"{operator}.log"

    @contextlib.asynccontextmanager
    async def run_agent(self):
        """Yield a client. The process is killed at the exit, and must not have stalled or failed."""
        self._log_path.write_text("")
        addresses = ("--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0")
        process = self._shell.start(self._operator, "agent", f"--data-dir={self._directory}", *addresses)
        await wait_until(lambda: '"agent started"' in self._log_path.read_text(), TIMEOUT_S)
        resource.prlimit(process.pid, resource.RLIMIT_DATA, (MEMORY_BYTES, MEMORY_BYTES))
        endpoint, is_done = find_endpoint(self._directory, None, None, None), threading.Event()
        monitor = asyncio.create_task(asyncio.to_thread(measure_stall_s, process.pid, endpoint.url, is_done))
        try:
            async with AgentClient(endpoint.url, self._operator, endpoint.token) as client:
                yield client
            is_done.set()
            assert await monitor < MAX_STALL_CPU_S
            assert "agent failed" not in self._log_path.read_text()
        finally:
            is_done.set()
            process.kill()
            process.wait()


def measure_stall_s(pid, url, is_done):
    """Return the most CPU time that the event loop of the agent spent between two answers."""
    process, times_s, had_session = psutil.Process(pid), [], False
    while True:
        is_last = is_done.wait(0.05)
        with contextlib.closing(HTTPConnection(urlsplit(url).netloc, timeout=TIMEOUT_S)) as connection:
            connection.request("GET", "/healthz")
            status = connection.getresponse().status
        assert status == 200 or (status == 503 and not had_session), "the agent lost its session"
        had_session = status == 200
        times_s.append(next(thread.user_time for thread in process.threads() if thread.id == pid))
        if is_last:
            return max((later - earlier for earlier, later in pairwise(times_s)), default=0)


async def save_patch(client, patch):
    """Return the status of the new revision."""
    revision = await client.patch_document(patch)
    return (await client.wait_for_assignment(revision=revision, timeout_s=TIMEOUT_S)).status


async def verify_refutation(live):
    audit = await asyncio.to_thread(live.run_coroutine, live.cooperative.client.audit_refutation())
    assert audit.failed_at is None


@pytest.fixture
def agents(tmp_path):
    with LiveCooperative(tmp_path) as live, Shell(tmp_path) as shell:
        yield live, AgentProcess(live, shell, "a"), AgentProcess(live, shell, "b")


@pytest.mark.parametrize("name", CASES)
@run_async
async def test_agent_answers_through_a_save_a_what_if_a_refutation_a_restart_and_an_audit(name, agents):
    (live, owner, neighbour), case = agents, CASES[name]()
    async with neighbour.run_agent() as neighbour_client:
        async with owner.run_agent() as client:
            assert await save_patch(client, case.document) == "solved"
            assert await save_patch(neighbour_client, case.neighbour) == "solved"
            await neighbour_client.run_what_if(patch=case.what_if, timeout_s=2)
            assert await save_patch(neighbour_client, case.contradiction) == "unsatisfiable"
            await verify_refutation(live)
        async with owner.run_agent() as client:
            await client.wait_for_assignment(timeout_s=TIMEOUT_S)
            await verify_refutation(live)


@pytest.mark.parametrize("name", ["intermodulation", "max_distinct"])
@run_async
async def test_undecidable_revision_can_be_reverted_after_a_restart(name, agents):
    _, owner, _ = agents
    if name == "intermodulation":
        cells, fields = build_cells([range(961)] * 32), {"distance": 4, "transmitters": 3}
    else:
        cells, fields = (
            build_cells([range(30 * index, 30 * index + 30) for index in range(1200)]),
            {"count": 600},
        )
    rules = {"hard": {"type": name, "cells": list(cells), **fields}}
    async with owner.run_agent() as client:
        assert await save_patch(client, {"cells": build_cells([[1]], "x")}) == "solved"
        await client.patch_document({"cells": cells, "rules": rules})
    async with owner.run_agent() as client:
        with pytest.raises(UndecidedError):
            await client.wait_for_assignment(revision=2, timeout_s=3)
        revision = await client.revert_document()
        assert (await client.wait_for_assignment(revision=revision, timeout_s=TIMEOUT_S)).status == "solved"


@run_async
async def test_agent_answers_while_it_solves_a_document_of_nearly_the_largest_size(agents):
    _, owner, _ = agents
    cells = {f"c{index}": {"channels": "1-4096"} for index in range(1600)}
    rules = {"radios": {"type": "max_distinct", "cells": list(cells), "count": 1}}
    async with owner.run_agent() as client:
        assert await save_patch(client, {"cells": cells, "rules": rules}) == "solved"
        assert await save_patch(client, {"cells": {"c0": {"channels": [7]}}}) == "solved"
