"""Sends client requests and appends each one, with its reply and times, to a history file."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Iterable, Mapping
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

import msgspec

from chanmesh.checkers.problem import JsonObject
from chanmesh.client import AgentClient, AuthenticationError, RateLimitError
from chanmesh.errors import ChanmeshError, ConflictError, EpochUnavailableError, InputError
from chanmesh.model.document import Document
from chanmesh.model.result import AgentStatus, Result
from chanmesh.testing.history.format import (
    AssignmentRead,
    Audit,
    Blocked,
    Decision,
    Deferral,
    DocumentRead,
    Event,
    Fault,
    Frozen,
    Healed,
    Initial,
    Listing,
    Outcome,
    QuietNightly,
    RadioEvent,
    Request,
    WhatIf,
    Withdrawal,
    Write,
)
from chanmesh.testing.launcher.polling import retry_request
from chanmesh.testing.stored_results import StoredResults
from chanmesh.testing.workloads.files import Change

T = TypeVar("T")

REQUEST_TIMEOUT_S = 15.0
RETRY_INTERVAL_S = 0.25
WHAT_IF_TIMEOUT_S = 5.0
_REFUSALS = (InputError, ConflictError, EpochUnavailableError, AuthenticationError, RateLimitError)


def get_start_path(history_path: Path) -> Path:
    """Return the file with the Unix time from which the history's times count."""
    return history_path.with_name(f"{history_path.name}.start")


class Recorder:
    """A context manager. `documents` were saved as revision 1, then `earlier_changes`, and nothing else."""

    def __init__(
        self,
        clients: Mapping[str, AgentClient],
        documents: Iterable[Document],
        path: Path,
        earlier_changes: Iterable[Change] = (),
    ) -> None:
        self.clients = clients
        self._file = path.open("wb")
        self._started_at = time.monotonic()
        get_start_path(path).write_text(f"{time.time()}\n")
        self._serials = count(1)
        patches: dict[str, list[JsonObject]] = {}
        for change in earlier_changes:
            patches.setdefault(change.operator, []).append(change.patch)
        for document in documents:
            self._append_event(
                Initial(msgspec.to_builtins(document), tuple(patches.get(document.operator, ())))
            )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._file.close()

    def get_time(self) -> float:
        return time.monotonic() - self._started_at

    def record_fault(self, action: str, targets: Iterable[str] = (), full_disks: Iterable[str] = ()) -> None:
        self._append_event(Fault(self.get_time(), action, tuple(targets), full_disks=tuple(full_disks)))

    def record_disk_loss(self, stores: Mapping[str, StoredResults], is_silent: bool) -> None:
        """The results that are about to be lost count as reads by number."""
        for operator, store in stores.items():
            request: dict[str, Any] = self._start_request(operator) | {"outcome": "ok"}
            for result in store.results:
                self._append_event(
                    AssignmentRead(**request, epoch=result.epoch, result=msgspec.to_builtins(result))
                )
        last_epochs = {operator: store.last_epoch for operator, store in stores.items() if store.last_epoch}
        votes = {operator: store.votes for operator, store in stores.items() if store.votes}
        self._append_event(
            Fault(
                self.get_time(),
                "disk_loss",
                lost_disks=tuple(stores),
                is_silent=is_silent,
                last_epochs=last_epochs,
                votes=votes,
            )
        )

    def record_registry_loss(self) -> None:
        self._append_event(Fault(self.get_time(), "registry_loss", is_registry_lost=True))

    def record_decisions(self, decisions: Iterable[Decision]) -> None:
        """Record `decisions`, whose times are those of this machine's monotonic clock."""
        for decision in decisions:
            self._append_event(msgspec.structs.replace(decision, at=decision.at - self._started_at))

    def record_healing(self, timeout_s: float) -> None:
        self._append_event(Healed(self.get_time(), timeout_s))

    def record_withdrawal(self, invoked_at: float, channel: int) -> None:
        self._append_event(Withdrawal(invoked_at, self.get_time(), channel))

    def record_quiet_nightly(self, epoch: int) -> None:
        self._append_event(QuietNightly(self.get_time(), epoch))

    def record_radio(self, event: RadioEvent) -> None:
        self._append_event(event)

    def record_audit(self, state: str) -> None:
        self._append_event(Audit(self.get_time(), state))

    async def read_status(self, operator: str) -> AgentStatus | None:
        """Send one request, and record the status if it is `frozen`."""
        with contextlib.suppress(ChanmeshError, TimeoutError):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                status = await self.clients[operator].get_status()
            if status.state == "frozen":
                self._append_event(Frozen(self.get_time(), operator))
            return status
        return None

    async def read_blockers(self, operator: str, epoch: int) -> bool:
        """Record whom the saved revision waits for, and return True, if it is blocked."""
        if blocked := await self.read_blocked(operator, epoch):
            self._append_event(blocked)
        return blocked is not None

    async def read_blocked(self, operator: str, epoch: int) -> Blocked | None:
        status = await self.read_status(operator)
        if status is None or status.state != "blocked":
            return None
        return Blocked(self.get_time(), operator, epoch, status.saved_revision, status.waiting_for)

    async def record_deferral(self, first: Blocked) -> None:
        """Record `first`, and every blocked member that it waits for, directly or through others."""
        blocked, names = [first], [first.operator, *first.waiting_for]
        for index, name in enumerate(names):
            if name not in self.clients or name in (first.operator, *names[:index]):
                continue
            await self.read_assignment(name)  # Only a result without channels shows that it is still frozen.
            if each := await self.read_blocked(name, first.epoch):
                blocked.append(each)
                names += each.waiting_for
        self._append_event(Deferral(self.get_time(), blocked))

    async def write_document(
        self, operator: str, method: Literal["PUT", "PATCH"], body: JsonObject, defers_offline: bool = False
    ) -> Write:
        """Repeat the write under one idempotency key until it is acknowledged or refused."""
        client, key = self.clients[operator], f"history-{self._started_at}-{next(self._serials)}"
        send = (
            partial(client.replace_document, defer_offline=defers_offline)
            if method == "PUT"
            else client.patch_document
        )
        while True:
            write = Write(**self._start_request(operator), method=method, key=key, body=body)
            try:
                write.revision = await self._await_reply(write, send(body, idempotency_key=key, force=True))
            finally:
                self._append_event(write)
            if write.outcome != "unknown":
                return write
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def read_document(self, operator: str) -> DocumentRead:
        read = DocumentRead(**self._start_request(operator))
        if reply := await self._await_reply(read, self.clients[operator].get_document()):
            read.revision, read.document = reply[0], msgspec.to_builtins(reply[1])
        self._append_event(read)
        return read

    async def read_assignment(
        self,
        operator: str,
        epoch: int | None = None,
        after: int | None = None,
        revision: int | None = None,
        poll_timeout_s: float = 5.0,
    ) -> Result | None:
        """Send one read, and return None if it failed."""
        timeout_s = None if after is None and revision is None else poll_timeout_s
        read = AssignmentRead(
            **self._start_request(operator), epoch=epoch, after=after if revision is None else None
        )
        request = self.clients[operator].get_assignment(
            epoch=epoch, after=after, revision=revision, timeout_s=timeout_s
        )
        result = await self._await_reply(read, request)
        read.result = msgspec.to_builtins(result)
        if read.result and read.result.pop("latest_epoch", None):
            # A replayed result does not claim to be the latest, so it counts as a read by number.
            read.epoch = read.result["epoch"]
        self._append_event(read)
        return result

    async def run_what_if(self, operator: str, patch: JsonObject, is_satisfiable: bool) -> None:
        event = WhatIf(**self._start_request(operator), patch=patch, is_satisfiable=is_satisfiable)
        request = self.clients[operator].run_what_if(patch=patch, disclose=True, timeout_s=WHAT_IF_TIMEOUT_S)
        event.result = msgspec.to_builtins(await self._await_reply(event, request))
        self._append_event(event)

    async def read_listing(self, operator: str, epoch: int) -> tuple[str, ...]:
        """Record the listings while `epoch` is the latest. Return the neighbours in the explanation."""
        client, explanation = self.clients[operator], None
        with contextlib.suppress(EpochUnavailableError):
            explanation = await retry_request(client.get_explanation)
        constraints = await retry_request(client.list_neighbour_constraints)
        self._append_event(Listing(operator, epoch, *msgspec.to_builtins((constraints, explanation))))
        return explanation.neighbours if explanation else ()

    def _start_request(self, operator: str) -> dict[str, Any]:
        now = self.get_time()
        return {"operator": operator, "invoked_at": now, "completed_at": now, "outcome": "unknown"}

    async def _await_reply(self, event: Request, reply: Awaitable[T]) -> T | None:
        outcome: Outcome = "unknown"
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                value = await reply
            outcome = "ok"
            return value
        except (ChanmeshError, TimeoutError) as error:
            outcome = "refused" if isinstance(error, _REFUSALS) else "unknown"
            event.error = f"{type(error).__name__}: {error}"
            return None
        finally:
            event.outcome, event.completed_at = outcome, self.get_time()

    def _append_event(self, event: Event) -> None:
        self._file.write(msgspec.json.encode(event) + b"\n")
