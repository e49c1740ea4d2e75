"""Meshes on loopback sockets, with an in-memory directory."""

import asyncio
import contextlib

from chanmesh.net import pki
from chanmesh.net.mesh import Mesh
from chanmesh.net.mesh_options import MeshOptions
from chanmesh.net.revocations import RevocationList
from chanmesh.wire.control import Presence
from tests.support.transport import create_identity

OPTIONS = MeshOptions(dial_delay_s=0.05, max_redial_delay_s=0.05, sweep_interval_s=0.3)


class Node:
    """A mesh that records its callbacks."""

    def __init__(self, network, identity, options):
        self.identity = identity
        self.messages, self.reconnections, self.presence, self.watched = [], [], {}, set()
        self.mesh = Mesh(identity, network.revocations, self, options)
        self.relays = None
        self._network = network

    def watch_directory(self, names):
        self.watched.update(names)
        for name in names:
            asyncio.get_running_loop().call_soon(self.update_entry, name)

    def update_entry(self, name):
        self.mesh.update_entry(name, *self._network.directory.get(name, ("", b"", Presence.ABSENT)))

    def request_connection(self, peer):
        sender = self.identity.credentials.operator
        for node in self._network.nodes if self._network.has_leader else ():
            if node.identity.host_id == self._network.directory[peer][1]:
                node.watch_directory([sender])
                asyncio.get_running_loop().call_soon(node.mesh.handle_connection_request, sender)

    def list_relays(self):
        return self._network.relays if self.relays is None else self.relays

    def get_metric(self, name):
        return self.mesh.get_metrics()[name]

    def on_peer_message(self, *envelope):
        self.messages.append(envelope)

    def on_presence_changed(self, operator, peer, presence):
        self.presence[operator, peer] = presence

    def on_peer_transfer(self, operator, peer):
        pass

    def on_peer_reconnected(self, operator, peer):
        self.reconnections.append((operator, peer))


class Network(contextlib.ExitStack):
    """Hosts with an in-memory directory."""

    def __init__(self, path):
        super().__init__()
        self.authority, self.path, self.directory, self.nodes = pki.Authority.create(), path, {}, []
        self.revocations, self.relays, self.has_leader = RevocationList(), [], True

    async def add_node(
        self, *operators, identity=None, address="127.0.0.1:0", advertised=None, options=OPTIONS
    ):
        node = Node(self, identity or create_identity(self.authority, self.path, operators[0]), options)
        node.address = await node.mesh.listen(address)
        self.nodes.append(node)
        self.callback(node.mesh.close)
        for operator in operators:
            self.publish(operator, advertised or node.address, node.identity.host_id, Presence.ONLINE)
        return node

    def stop_node(self, node):
        node.mesh.close()
        self.nodes.remove(node)

    def publish(self, operator, *entry):
        self.directory[operator] = entry
        for node in self.nodes:
            if operator in node.watched:
                node.update_entry(operator)
