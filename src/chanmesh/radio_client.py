"""The part of the Python client that reads the cells' states, gets instructions and confirms them."""

from collections.abc import Awaitable, Collection, Mapping
from typing import Protocol, TypeVar

from chanmesh.model.clearance import RunOutcome
from chanmesh.model.instructions import (
    Confirmation,
    ForcedClearance,
    InstructionRequest,
    Instructions,
    ModeChange,
    RadioStatus,
    WatcherRelease,
)
from chanmesh.model.observation import ConflictList

T = TypeVar("T")

REPLY_TIMEOUT_S = 60.0
"""How long a request for instructions waits for its reply after the long poll's own timeout."""


class SendRequest(Protocol):
    def __call__(
        self,
        method: str,
        resource: str,
        response_type: type[T],
        *,
        query: Mapping[str, str] | None = ...,
        body: object = ...,
        timeout_s: float = ...,
    ) -> Awaitable[tuple[T, Mapping[str, str]]]: ...


class RadioClient:
    """`AgentClient.radios`. Every write returns once it is durable, and can be repeated."""

    def __init__(self, send_request: SendRequest) -> None:
        self._send_request = send_request

    async def get_status(self) -> RadioStatus:
        """Return each cell's state. It needs no coordinator, so its epoch may not be the latest."""
        return (await self._send_request("GET", "cells", RadioStatus))[0]

    async def list_conflicts(self) -> ConflictList:
        """Return what the observed channels violate in the agent's applied epoch."""
        return (await self._send_request("GET", "conflicts", ConflictList))[0]

    async def request_instructions(
        self, request: InstructionRequest | None = None, timeout_s: float | None = None
    ) -> Instructions:
        """Without `request`, clear for a person what can be retuned now. With one, poll as a watcher."""
        instructions, _ = await self._send_request(
            "POST",
            "instructions",
            Instructions,
            query=None if timeout_s is None else {"timeout": f"{max(timeout_s, 0.001):.3f}"},
            body=request or InstructionRequest(),
            timeout_s=REPLY_TIMEOUT_S + (timeout_s or 0),
        )
        return instructions

    async def release_watcher(self, watcher: str) -> None:
        """End the lease of `watcher`, so that another one need not wait for its timeout."""
        await self._send_request("POST", "release", WatcherRelease, body=WatcherRelease(watcher))

    async def finish_run(
        self, sequence: int, outcome: RunOutcome = "done", cells: Collection[str] | None = None
    ) -> RadioStatus:
        """Report the outcome of the run `sequence`, for `cells` or for all of its cells."""
        names = None if cells is None else tuple(cells)
        return await self.send_confirmation(Confirmation(sequence=sequence, outcome=outcome, cells=names))

    async def confirm_channels(self, channels: Mapping[str, int | None]) -> RadioStatus:
        """State the channel on which each of these cells transmits. None is off."""
        return await self.send_confirmation(Confirmation(channels=dict(channels)))

    async def confirm_epoch(self, epoch: int) -> RadioStatus:
        """State that every cell is on its channel of `epoch`, and that the cells which it lacks are off."""
        return await self.send_confirmation(Confirmation(epoch=epoch))

    async def send_confirmation(self, confirmation: Confirmation) -> RadioStatus:
        return (await self._send_request("POST", "confirm", RadioStatus, body=confirmation))[0]

    async def force_clearance(self, cell: str, target: int | None = None) -> RadioStatus:
        """Clear `cell` for `target`, by default its present one, although it may start into a conflict."""
        if target is None and (status := (await self.get_status()).cells.get(cell)) is not None:
            target = status.target  # A repeat of the request must not cover a later one.
        body = ForcedClearance(cell, True, target)
        return (await self._send_request("POST", "clear", RadioStatus, body=body))[0]

    async def set_manual_mode(self) -> RadioStatus:
        return (await self._send_request("PUT", "mode", RadioStatus, body=ModeChange("manual")))[0]
