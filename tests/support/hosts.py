"""Real hosts in the test's own event loop."""

import contextlib
import os

from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.host import Host, HostSettings
from chanmesh.agent.store_setup import complete_join
from chanmesh.net import pki
from chanmesh.testing.launcher.keys import provision_operator
from tests.support.control_plane import Cooperative, create_document, wait_for_solution


def create_first_store(path, operator):
    """Do what a first `join` does after it has the certificate."""
    complete_join(OperatorDirectory(path), operator, os.urandom(32), is_first=True)


def create_patch(cell):
    return {"cells": {cell: {"channels": [1, 2]}}}


def provision_operators(path, coordinators=("127.0.0.1:0",), authority=None, operators="ab"):
    """Nothing can listen on port 0, so by default the agents are cut off from the registry."""
    authority = authority or pki.Authority.create()
    for operator in operators:
        provision_operator(authority, operator, path / operator, coordinators)
        create_first_store(path / operator, operator)
    return HostSettings(path)


@contextlib.asynccontextmanager
async def run_solved_pair(path):
    async with Cooperative(path) as cooperative:
        settings = provision_operators(path / "agents", cooperative.addresses, cooperative.authority)
        async with Host(settings) as host:
            for operator, neighbour in ("ab", "ba"):
                await host.services[operator].replace_document(create_document(operator, neighbour))
            await wait_for_solution(host.services.values())
            yield host, cooperative
