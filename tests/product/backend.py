"""An in-memory agent behind the real HTTP server, for tests of the API, the commands and the page."""

import asyncio
import contextlib
import threading

from aiohttp import web
from msgspec.structs import replace

from chanmesh.agent.api import create_application
from chanmesh.errors import ConflictError, EpochUnavailableError, RevisionMismatchError
from chanmesh.model.document import Document
from chanmesh.model.parsing import apply_patch
from chanmesh.model.result import AgentStatus, Result

DOCUMENT = {
    "operator": "alder",
    "cells": {
        "north": {"channels": [1, 2, 3, 7], "shared_with": ["cedar"]},
        "core": {"channels": [4, 5]},
    },
    "rules": {"r1": {"type": "separation", "cells": ["north", "core"], "distance": 2}},
    "constraints": {"k1": {"type": "separation", "cells": ["north", "birch/east"], "distance": 1}},
}


class MemoryBackend:
    """Saves documents. The test decides epochs by calling `decide_epoch`."""

    def __init__(self, operator):
        self.operator = operator
        self.token = f"token-of-{operator}"
        self.is_ready = True
        self.revision = 0
        self.document = Document(operator, {})
        self.results = [Result(operator, 0, 0, "pending", saved_revision=0)]
        self.status_fields = {}
        self.explanation = None
        self.read_error = None
        self.write_error = None
        self.before_write = None
        self.after_write = None
        self.poll_count = 0
        self._idempotent_writes = {}

    def decide_epoch(self, assignment, unbound=()):
        status = "unsatisfiable" if assignment is None else "incomplete" if unbound else "solved"
        self.results.append(
            Result(self.operator, len(self.results), self.revision, status, assignment, unbound)
        )

    async def get_document(self):
        return self.revision, self.document

    async def replace_document(self, document, if_match, idempotency):
        return self._save_document(lambda: document, if_match, idempotency)

    async def patch_document(self, patch, if_match, idempotency):
        return self._save_document(lambda: apply_patch(self.document, patch), if_match, idempotency)

    def _save_document(self, create_document, if_match, idempotency):
        if self.before_write:
            self.before_write()
        if self.write_error:
            raise self.write_error
        if idempotency and idempotency[0] in self._idempotent_writes:
            fingerprint, revision = self._idempotent_writes[idempotency[0]]
            if fingerprint != idempotency[1]:
                raise ConflictError("the key was used for another request")
            return revision
        if if_match not in (None, self.revision):
            raise RevisionMismatchError(f"the saved revision is {self.revision}")
        self.document = create_document()
        self.revision += 1
        if idempotency:
            self._idempotent_writes[idempotency[0]] = idempotency[1], self.revision
        if self.after_write:
            self.after_write()
        return self.revision

    async def read_assignment(self, *, epoch, after, revision, timeout_s):
        if epoch is not None:
            if not 0 < epoch < len(self.results):
                raise EpochUnavailableError(f"epoch {epoch} is not in the history")
            return self.results[epoch]
        if self.read_error:
            raise self.read_error
        self.poll_count += 1
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    while (after is not None and self.results[-1].epoch <= after) or (
                        self.results[-1].revision < (revision or 0)
                    ):
                        await asyncio.sleep(0.01)
        finally:
            self.poll_count -= 1
        result = self.results[-1]
        if result.revision < self.revision:
            return Result(
                self.operator, result.epoch, result.revision, "pending", saved_revision=self.revision
            )
        return result

    async def get_explanation(self):
        if self.explanation is None:
            raise EpochUnavailableError("the latest epoch is not unsatisfiable")
        return self.explanation

    def get_status(self):
        result = self.results[-1]
        status = AgentStatus(
            operator=self.operator,
            state="idle",
            epoch=result.epoch,
            saved_revision=self.revision,
            covered_revision=result.revision,
            solved_revision=result.revision,
            attempt=None,
            neighbours={},
            waiting_for=(),
            lost_revisions=None,
            unbound=result.unbound,
            consent_requests=(),
            retuned={},
            retuned_epoch=None,
            counters={"message_count": 7},
        )
        return replace(status, **self.status_fields)


@contextlib.contextmanager
def serve_backends(backends):
    """Run the API on a loopback port in a thread, and yield its URL."""
    loop = asyncio.new_event_loop()
    application = create_application(backends, lambda: {"frame_count": 3, "connections": 2})
    runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=0.1)
    loop.run_until_complete(runner.setup())
    loop.run_until_complete(web.TCPSite(runner, "127.0.0.1", 0).start())
    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()
    try:
        yield f"http://127.0.0.1:{runner.addresses[0][1]}"
    finally:
        asyncio.run_coroutine_threadsafe(runner.cleanup(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
