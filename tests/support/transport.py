"""Credentials and polling for tests on loopback sockets."""

import asyncio
import functools

import uvloop

from chanmesh.net import pki
from chanmesh.testing.launcher.keys import provision_operator


def run_async(test):
    """Run a coroutine test on uvloop."""

    @functools.wraps(test)
    def run_test(*arguments, **keywords):
        return uvloop.run(test(*arguments, **keywords))

    return run_test


async def wait_until(condition, timeout_s=30):
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.005)


def create_identity(authority, directory, operator):
    return pki.HostIdentity(provision_operator(authority, operator, directory / operator, []))
