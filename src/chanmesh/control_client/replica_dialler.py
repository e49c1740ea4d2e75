"""Chooses the replica that a host connects to next, and the delay and timeouts of that attempt."""

import asyncio
import random
import time
from dataclasses import replace

from chanmesh.backoff import Backoff
from chanmesh.control_client.member_files import MemberFiles
from chanmesh.net import pki
from chanmesh.net.connection import Connection, ConnectionOptions, connect

REPLICA_OPTIONS = ConnectionOptions(heartbeat_interval_s=2, heartbeat_timeout_s=8)
"""A host leaves a silent replica much earlier, but only once another one has answered."""
_HANDSHAKE_TIMEOUT = Backoff(3.0, REPLICA_OPTIONS.handshake_timeout_s, factor=1.3)
"""With several replicas, a host soon leaves the queue of a busy one. Only timeouts make it grow."""
_ROUND_BACKOFF = Backoff(0.1, 3.0)
"""The delay between two rounds over all replicas."""
_NEXT_REPLICA_BACKOFF = Backoff(0.05, 0.05)
_INCOMPATIBLE_BACKOFF = Backoff(1.0, 30.0)


class ReplicaDialler:
    def __init__(self, files: MemberFiles, generator: random.Random) -> None:
        self.address = ""
        """The replica of the latest attempt."""
        self.failure_count = 0
        self._files = files
        self._generator = generator
        self._candidates: list[str] = []
        self._timeout_count = 0

    async def connect_next_replica(self, connected: str | None = None) -> Connection:
        """Raise OSError if the attempt fails. Each round tries every replica once, except `connected`."""
        files = self._files
        self._candidates = [each for each in self._candidates if each != connected]
        if not self._candidates:
            self._candidates = list(files.coordinators)
            if not files.is_overridden:
                self._generator.shuffle(self._candidates)
            self._candidates.sort(key=lambda candidate: candidate == (connected or self.address))
        self.address = self._candidates.pop(0)
        options, connected_at = self._get_options(), []
        try:
            connection = await connect(
                self.address,
                files.identity.context,
                options,
                pki.COORDINATOR_SERVER_NAME,
                on_connected=lambda: connected_at.append(time.monotonic()),
            )
        except OSError:
            if connected_at and time.monotonic() - connected_at[0] >= options.handshake_timeout_s:
                self._timeout_count += 1
            elif connected_at:
                self._timeout_count = 0  # The replica has exited, so earlier timeouts were not overload.
            raise
        self._timeout_count = 0
        return connection

    async def wait_before_retry(self, was_stable: bool, is_incompatible: bool) -> None:
        """`was_stable` says that the last attempt gave a lasting connection, which ends the backoff."""
        self.failure_count = 0 if was_stable else self.failure_count + 1
        backoff = _NEXT_REPLICA_BACKOFF if self._candidates else _ROUND_BACKOFF
        if is_incompatible:
            backoff = _INCOMPATIBLE_BACKOFF
        round_count = 1 + self.failure_count // len(self._files.coordinators)
        await asyncio.sleep(backoff.get_delay_s(round_count, self._generator))

    def _get_options(self) -> ConnectionOptions:
        if len(self._files.coordinators) == 1:
            return REPLICA_OPTIONS
        timeout_s = _HANDSHAKE_TIMEOUT.get_delay_s(self._timeout_count + 1)
        return replace(REPLICA_OPTIONS, handshake_timeout_s=int(timeout_s))
