"""An in-process cooperative on loopback sockets."""

import asyncio
import contextlib
import inspect
import shutil

from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.host import Host, HostSettings
from chanmesh.agent.store_setup import open_store
from chanmesh.control_client.client import ControlClient, ControlListener
from chanmesh.control_client.enrolment import Token
from chanmesh.control_protocol import wire
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.registry.etcd import EtcdRegistry
from chanmesh.coordinator.registry.selection import open_registry
from chanmesh.coordinator.replica.server import ReplicaOptions
from chanmesh.coordinator.service import serve_coordinator
from chanmesh.core.options import LeaderOptions
from chanmesh.errors import UndecidedError
from chanmesh.model.parsing import parse_document
from chanmesh.net import pki
from chanmesh.net.connection import connect
from chanmesh.testing.launcher.etcd import reserve_loopback_port
from chanmesh.testing.launcher.keys import provision_operator
from chanmesh.wire.control import Revision, Sync

LEADER_OPTIONS = LeaderOptions(reconnect_timeout_s=2)


async def wait_until(condition, timeout_s=60):
    """Return the first true value of `condition`, which may be asynchronous."""
    async with asyncio.timeout(timeout_s):
        while True:
            with contextlib.suppress(UndecidedError):
                value = condition()
                if value := await value if inspect.isawaitable(value) else value:
                    return value
            await asyncio.sleep(0.01)


def reserve_address(stack):
    return f"127.0.0.1:{reserve_loopback_port(stack)}"


def create_sync(sequence=1):
    return Sync(1, sequence, saved=Revision(1, b"revision"))


def create_document(operator, neighbour):
    """One cell that must differ from the neighbour's."""
    constraint = {"type": "separation", "cells": ["north", f"{neighbour}/north"], "distance": 1}
    cells = {"north": {"channels": [1, 2, 3]}}
    return parse_document({"operator": operator, "cells": cells, "constraints": {"k1": constraint}})


class RecordingHost(ControlListener):
    """A `ControlClient` whose operators send one `Sync` per session."""

    def __init__(self, credentials, address, coordinators):
        self.sessions = set()
        self.messages = []
        self.changes = []
        self.identity_change_count = 0
        self.client = ControlClient(credentials, self, coordinators=coordinators)
        self.client.start(address)

    def on_session_opened(self, operator):
        self.sessions.add(operator)
        self.client.send(operator, create_sync())

    def on_session_lost(self, operator):
        self.sessions.remove(operator)

    def on_leader_message(self, operator, message):
        self.messages.append((operator, message))

    def on_directory_changed(self, changes):
        self.changes += changes.items()

    def on_identity_changed(self):
        self.identity_change_count += 1

    async def wait_for_entry(self, name, **expected):
        self.client.watch([name])
        await wait_until(lambda: name in self.client.entries)
        await wait_until(
            lambda: all(getattr(self.client.entries[name], key) == value for key, value in expected.items())
        )
        return self.client.entries[name]


class Cooperative(contextlib.AsyncExitStack):
    """With `etcd`, the replicas share a key prefix that is unique to `path`."""

    def __init__(self, path, replica_count=1, etcd=None):
        super().__init__()
        self.path = path
        self.addresses = [reserve_address(self) for _ in range(replica_count)]
        first = CooperativeDirectory(path / "replica0")
        self.authority = first.create(self.addresses)
        self.directories = [first, *(first.copy_to(path / f"replica{n}") for n in range(1, replica_count))]
        self.replicas = {}
        self.clients = {}
        self._etcd = etcd
        self._stacks = {}

    async def __aenter__(self):
        for index in range(len(self.addresses)):
            await self.start_replica(index)
            if len(self.addresses) > 1:  # An added replica that has followed no leader would start cold.
                await wait_until(self.replicas[index].router.has_leader.is_set)
        return self

    @property
    def client(self):
        return next(iter(self.clients.values()))

    def open_registry(self, index=0):
        if self._etcd is None:
            return open_registry(self.directories[index], (), None)
        return EtcdRegistry(self._etcd.urls, self._etcd.tls_directory, f"{self.path}/")

    async def start_replica(self, index=0):
        directory = self.directories[index]
        stack = self._stacks[index] = await self.enter_async_context(contextlib.AsyncExitStack())
        options = ReplicaOptions(self.addresses[index], leader=LEADER_OPTIONS)
        service = serve_coordinator(directory, self.open_registry(index), options, "127.0.0.1:0")
        self.replicas[index] = await stack.enter_async_context(service)
        client = CooperativeClient(f"http://{directory.read_api_address()}", directory.read_token())
        self.clients[index] = await stack.enter_async_context(client)

    async def stop_replica(self, index=0):
        del self.replicas[index], self.clients[index]
        await self._stacks.pop(index).aclose()

    async def copy_disk(self):
        await self.stop_replica()
        shutil.copytree(self.directories[0].path, self.path / "disk-copy")
        await self.start_replica()

    async def restore_disk(self):
        """Restart the first replica on the directory that `copy_disk` saved."""
        await self.stop_replica()
        shutil.rmtree(self.directories[0].path)
        shutil.copytree(self.path / "disk-copy", self.directories[0].path)
        await self.start_replica()

    async def find_leader(self):
        return self.addresses.index((await wait_until(self.client.get_status)).leader)

    async def get_member_states(self):
        return {member.operator: member.state for member in await self.client.list_members()}

    def provision(self, operator):
        return provision_operator(self.authority, operator, self.path / operator, self.addresses)

    def start_host(self, *credentials, address="127.0.0.1:1", coordinators=()):
        host = RecordingHost(credentials, address, coordinators)
        self.push_async_callback(host.client.close)
        return host

    async def connect_host(self, *credentials, **options):
        host = self.start_host(*credentials, **options)
        await wait_until(lambda: len({operator for operator, _ in host.messages}) == len(credentials))
        return host

    def create_first_store(self, operator):
        """Write the store of a first `join`. The agent takes a missing one for a lost disk."""
        open_store(OperatorDirectory(self.path / operator), operator, is_first=True)[0].close()

    async def start_new_agent(self, operator, coordinators=()):
        self.provision(operator)
        self.create_first_store(operator)
        return await self.restart_agent(operator, coordinators)

    async def start_agent(self, operator, neighbour, coordinators=()):
        """Return the service of a real agent that has saved its document."""
        service = await self.start_new_agent(operator, coordinators)
        await service.replace_document(create_document(operator, neighbour), None, None)
        return service

    async def restart_agent(self, operator, coordinators=()):
        settings = HostSettings(self.path / operator, coordinators=tuple(coordinators))
        stack = self._stacks[operator] = await self.enter_async_context(contextlib.AsyncExitStack())
        return (await stack.enter_async_context(Host(settings))).services[operator]

    async def stop_agent(self, operator):
        await self._stacks.pop(operator).aclose()

    async def open_connection(self, credentials):
        """Return a bare connection to the first replica, and its challenge."""
        context = pki.HostIdentity(credentials).context
        connection = await connect(self.addresses[0], context, server_hostname=pki.COORDINATOR_SERVER_NAME)
        self.callback(connection.close)
        return connection, (await receive_frame(connection)).nonce


async def receive_frame(connection):
    """Return the next frame that is not a policy."""
    frame = wire.replica_frame_decoder.decode(await asyncio.wait_for(connection.receive(), 60))
    return await receive_frame(connection) if isinstance(frame, wire.PolicyChanged) else frame


async def wait_for_solution(services, after=0):
    """Return the first epoch above `after` that all `services` report as solved, and their channels."""

    async def read_solution():
        results = [await service.read_assignment(timeout_s=5) for service in services]
        epoch = results[0].epoch
        if all(result.status == "solved" and result.epoch == epoch > after for result in results):
            return epoch, [result.assignment["north"] for result in results]

    return await wait_until(read_solution)


async def create_token(cooperative, operator, **options):
    (invitation,) = await cooperative.client.invite_operators([operator], **options)
    return Token.decode(invitation.token)


def reissue_certificate(authority, credentials, lifetime_s):
    identity = credentials.identity
    credentials.replace_certificate(
        authority.issue_certificate(
            identity.role, identity.name, identity.public_key, identity.generation, lifetime_s
        )
    )
