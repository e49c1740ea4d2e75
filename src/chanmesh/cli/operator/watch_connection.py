"""The requests of `watch --exec` for runs, and its confirmations. Both are repeated through any outage."""

import asyncio
import contextlib
import hashlib
import secrets
import socket
import time
from collections import deque
from collections.abc import Collection
from pathlib import Path

from msgspec.structs import replace

from chanmesh.cli.operator import output
from chanmesh.client import POLL_TIMEOUT_S, RETRY_INTERVAL_S, TRANSIENT_ERRORS, AgentClient
from chanmesh.errors import ChanmeshError, ConflictError, InputError
from chanmesh.model.instructions import LEASE_TIMEOUT_S, Confirmation, InstructionRequest, Instructions

FLUSH_TIMEOUT_S = 2.0
"""How long `watch` waits for the agent before it goes on or exits. A lost confirmation repeats the run."""
TAKEOVER_TIMEOUT_S = LEASE_TIMEOUT_S + 1.0
"""The lease of a killed `watch` has expired after this."""
_OUTDATED_VERSION = "outdated"
"""The agent replies at once to a poll with a version that it does not have."""


def create_watcher_id(state_path: Path | None) -> str:
    """The lock on `state_path` excludes other processes, so a restarted `watch` can reuse the lease."""
    if state_path is None:
        return secrets.token_hex(8)
    return hashlib.sha256(socket.gethostname().encode() + bytes(state_path.resolve())).hexdigest()[:16]


class AgentConnection:
    def __init__(self, client: AgentClient, template: InstructionRequest) -> None:
        """`template` has the fields that all requests share."""
        self._client = client
        self._template = template
        self._confirmations: deque[Confirmation] = deque()
        self._poll: asyncio.Task[Instructions] | None = None
        self._pause = (False, False)
        """`is_paused` and `takes_stops` of the open poll."""
        self._version: str | None = None

    def start_poll(
        self, is_paused: bool, takes_stops: bool, running: Collection[int], last_sequence: int
    ) -> asyncio.Task[Instructions]:
        """Return the open poll, or a new one. It first sends the confirmations that were added."""
        if self._poll is not None and not self._poll.done() and (is_paused, takes_stops) != self._pause:
            self._cancel_poll()
        if self._poll is None or self._poll.done():
            request = replace(
                self._template,
                is_paused=is_paused,
                takes_stops=takes_stops,
                running=tuple(sorted(running)),
                last_sequence=last_sequence,
            )
            self._poll = asyncio.create_task(self._poll_instructions(request))
            self._pause = (is_paused, takes_stops)
        return self._poll

    def add_confirmation(self, confirmation: Confirmation) -> None:
        """The reply of the next poll includes its effect."""
        self._cancel_poll()
        self._confirmations.append(confirmation)

    async def flush_confirmations(self) -> None:
        if self._confirmations:
            self._cancel_poll()
            with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
                async with asyncio.timeout(FLUSH_TIMEOUT_S):
                    await self._send_confirmations()

    async def close(self) -> None:
        self._cancel_poll()
        with contextlib.suppress(TimeoutError, ChanmeshError):
            watcher = self._template.watcher or ""
            async with asyncio.timeout(FLUSH_TIMEOUT_S):
                await self._client.radios.release_watcher(watcher)

    def _cancel_poll(self) -> None:
        """The agent clears the cells of a run again if its reply is lost this way."""
        if self._poll is not None:
            self._poll.cancel()
            self._poll = None
        self._version = self._version and _OUTDATED_VERSION

    async def _send_confirmations(self) -> None:
        while self._confirmations:
            try:
                await self._client.radios.send_confirmation(self._confirmations[0])
            except (ConflictError, InputError) as error:
                output.print_line(f"The agent refused a confirmation: {error}", is_error=True)
            self._confirmations.popleft()

    async def _poll_instructions(self, request: InstructionRequest) -> Instructions:
        refused_at = None
        while True:
            try:
                await self._send_confirmations()
                request = replace(request, version=self._version)
                instructions = await self._client.radios.request_instructions(request, POLL_TIMEOUT_S)
            except ConflictError:
                refused_at = refused_at or time.monotonic()
                if time.monotonic() > refused_at + TAKEOVER_TIMEOUT_S:
                    raise
            except TRANSIENT_ERRORS:
                self._version = self._version and _OUTDATED_VERSION
            else:
                self._version = instructions.version
                return instructions
            await asyncio.sleep(RETRY_INTERVAL_S)
