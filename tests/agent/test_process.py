"""The memory of an agent's process."""

import asyncio
import resource
import subprocess
import sys

import psutil
import pytest

from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.client import AgentClient
from chanmesh.errors import InputError
from chanmesh.net import pki
from chanmesh.testing.launcher.keys import provision_operator
from tests.support.hosts import create_first_store

IMPORT_SCRIPT = """
import sys
import chanmesh.cli.agent

assert not {"pysat", "prometheus_client", "psutil", "openpyxl"} & sys.modules.keys()
"""


def test_agent_imports_no_solver_or_metrics_library_until_it_needs_one():
    subprocess.run([sys.executable, "-c", IMPORT_SCRIPT], check=True, timeout=60)


def test_change_that_exceeds_the_memory_limit_is_refused_and_the_next_is_saved(tmp_path):
    names = [f"c{index}" for index in range(1500)]
    patches = [
        {"cells": {name: {"channels": list(range(1000, 5000))} for name in names[:500]}},
        {
            "cells": {name: {"channels": [index]} for index, name in enumerate(names)},
            "rules": {"pairs": {"type": "separation", "cells": names, "distance": 1}},
        },
        {"cells": [{}] * 5_000_000},
        {"cells": {name: {"channels": "1000-4999"} for name in names}},
    ]

    async def send_patches(agent):
        endpoint = find_endpoint(tmp_path, None, None, None)
        async with AgentClient(endpoint.url, "a", endpoint.token) as client:
            await client.patch_document({"cells": {"north": {"channels": [1]}}})
            limit = psutil.Process(agent.pid).memory_info().data + 150 * 2**20
            resource.prlimit(agent.pid, resource.RLIMIT_DATA, (limit, limit))
            for patch in patches:
                with pytest.raises(InputError, match=r"needs about \d+ MiB of memory"):
                    await client.patch_document(patch)
            assert await client.patch_document({"cells": {"south": {"channels": [1]}}}) == 2

    provision_operator(pki.Authority.create(), "a", tmp_path, ["127.0.0.1:0"])
    create_first_store(tmp_path, "a")
    command = [sys.executable, "-m", "chanmesh", "agent", f"--data-dir={tmp_path}"]
    command += ["--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as agent:
        try:
            assert any('"agent started"' in line for line in agent.stderr)
            asyncio.run(send_patches(agent))
        finally:
            agent.kill()
