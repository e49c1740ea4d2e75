"""A local cluster in which some agent processes cannot accept a connection."""

import asyncio
import contextlib
import socket
import sys
from collections.abc import Sequence
from functools import cached_property

from chanmesh.control_client.enrolment import Token, join_cooperative
from chanmesh.testing.launcher.local import LOOPBACK_HOST, LocalCluster
from chanmesh.testing.launcher.polling import RETRY_INTERVAL_S, retry_request
from chanmesh.testing.launcher.progress import ProgressCallback, ignore_progress


def open_silent_port(stack: contextlib.ExitStack) -> int:
    """Return a loopback port that drops every SYN, as a firewall does, because its accept queue is full."""
    listener = stack.enter_context(socket.create_server((LOOPBACK_HOST, 0), backlog=0))
    stack.enter_context(socket.create_connection(listener.getsockname()))
    return int(listener.getsockname()[1])


class NatCluster(LocalCluster):
    """Set the two attributes before entering the cluster."""

    nat_names: Sequence[str] = ()
    """The agent processes that advertise a port which drops every SYN."""
    relay_names: Sequence[str] = ()
    """Dedicated relays, each a further process."""

    @cached_property
    def _silent_port(self) -> int:
        return open_silent_port(self._reservations)

    def build_command(self, name: str) -> list[str]:
        if name in self.relay_names:
            arguments = [f"--data-dir={self.directory / name}", f"--listen={LOOPBACK_HOST}:0"]
            return [sys.executable, "-m", "chanmesh", "relay", *arguments]
        command = super().build_command(name)
        if name in self.nat_names:
            command = [argument for argument in command if not argument.startswith("--advertise=")]
            command.append(f"--advertise={LOOPBACK_HOST}:{self._silent_port}")
        return command

    async def start(
        self, on_progress: ProgressCallback = ignore_progress, saves_documents: bool = True
    ) -> None:
        if self.relay_names:
            for name in (*self.list_names("etcd"), *self.list_names("coordinator")):
                self.start_process(name)
            await self.supervise(self._start_relays())
        await super().start(on_progress, saves_documents)

    async def _start_relays(self) -> None:
        client = self.driver.get_cooperative_client()
        for invitation in await retry_request(lambda: client.invite_operators(self.relay_names)):
            await join_cooperative(Token.decode(invitation.token), self.directory / invitation.operator)
            self.start_process(invitation.operator)
        await client.change_settings({"relays": self.relay_names})
        await self.wait_for_relays()

    async def wait_for_relays(self) -> None:
        client = self.driver.get_cooperative_client()
        while any(
            member.state != "online"
            for member in await client.list_members()
            if member.operator in self.relay_names
        ):
            await asyncio.sleep(RETRY_INTERVAL_S)
