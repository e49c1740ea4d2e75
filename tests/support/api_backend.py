"""An in-memory agent behind the real HTTP server, for tests of the API, the commands and the page."""

import asyncio
import contextlib
import threading

from aiohttp import web
from msgspec.structs import replace

from chanmesh.agent.api import create_application
from chanmesh.agent.availability import find_availability
from chanmesh.agent.what_if import answer_locally
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.consent.grants import diff_indexes
from chanmesh.core.consent.guards import find_unbindings
from chanmesh.errors import ConflictError, EpochUnavailableError, RevisionMismatchError
from chanmesh.model.consent import ConsentChangeError, IncomingConstraint
from chanmesh.model.document import Document
from chanmesh.model.replies import WriteReply
from chanmesh.model.result import AgentStatus, InForce, Result
from tests.support.memory_radios import MemoryRadios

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
        self.radios = MemoryRadios(self)
        self.revision = 0
        self.document = Document(operator, {})
        self.results = [Result(operator, 0, 0, "pending", saved_revision=0)]
        self.status_fields = {}
        self.explanation = None
        self.in_force = 0, self.document
        self.what_if = None
        self.what_if_flags = []
        self.neighbour_constraints = []
        self.consent_changes = []
        self.retunings = []
        self.disclosure = {}
        self.read_error = None
        self.write_error = None
        self.before_write = None
        self.after_write = None
        self.poll_count = 0
        self._idempotent_writes = {}

    def decide_epoch(self, assignment, unbound=()):
        status = "unsatisfiable" if assignment is None else "incomplete" if unbound else "solved"
        in_force = self._get_in_force() if assignment is None else None
        if assignment is not None:
            self.in_force = self.revision, self.document
        self.results.append(
            Result(
                self.operator,
                len(self.results),
                self.revision,
                status,
                assignment,
                unbound,
                in_force=in_force,
            )
        )

    def _get_in_force(self):
        channels = self.results[-1].channels
        return None if channels is None else InForce(self.in_force[0], channels)

    async def get_draft(self):
        return self.document

    async def get_document(self):
        return self.revision, self.document

    def is_repeat(self, idempotency):
        return idempotency[0] in self._idempotent_writes

    async def get_document_in_force(self):
        return self.in_force

    async def run_what_if(self, edit, is_local, timeout_s, is_disclosing=False):
        self.what_if_flags.append((is_local, is_disclosing))
        document = edit.build_document(self.document)
        return self.what_if or answer_locally(document, {}, self.results[-1].channels or {}, 1, self.revision)

    async def find_availability(self, cell):
        index, values = DeclarationIndex(self.document, b""), self.results[-1].channels or {}
        return find_availability(cell, index, {}, values, self.get_band_plan(), self.results[-1].epoch)

    def get_band_plan(self):
        return self.status_fields.get("band_plan")

    def list_neighbour_constraints(self):
        return self.neighbour_constraints or [
            IncomingConstraint(item.operator, item.name, item.constraint, item.cell, "waiting", None)
            for item in self.get_status().consent_requests
        ]

    def list_retunings(self):
        return self.retunings

    def get_disclosure(self):
        return self.disclosure

    async def edit_document(self, edit):
        if_match, idempotency = edit.if_match, edit.idempotency
        if self.before_write:
            self.before_write()
        if self.write_error:
            raise self.write_error
        if idempotency and idempotency[0] in self._idempotent_writes:
            fingerprint, revision = self._idempotent_writes[idempotency[0]]
            if fingerprint != idempotency[1]:
                raise ConflictError("the key was used for another request")
            return WriteReply(self.operator, revision)
        if if_match not in (None, self.revision):
            raise RevisionMismatchError(f"the saved revision is {self.revision}")
        document = edit.build_document(self.document)
        diff = diff_indexes(*(DeclarationIndex(each, b"") for each in (self.document, document)), {})
        changes = list(find_unbindings(diff, document.cells if edit.is_replacement else (), ()))
        if unconfirmed := [
            item for item in (*changes, *self.consent_changes) if item.kind not in edit.confirmed
        ]:
            raise ConsentChangeError(unconfirmed)
        self.document = document
        self.revision += 1
        if idempotency:
            self._idempotent_writes[idempotency[0]] = idempotency[1], self.revision
        if self.after_write:
            self.after_write()
        return WriteReply(self.operator, self.revision, changes=tuple(changes))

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
                async with asyncio.timeout(timeout_s or 30):
                    while (after is not None and self.results[-1].epoch <= after) or (
                        self.results[-1].revision < (revision or 0)
                    ):
                        await asyncio.sleep(0.01)
        finally:
            self.poll_count -= 1
        result = self.results[-1]
        if result.revision < self.revision:
            return Result(
                self.operator,
                result.epoch,
                result.revision,
                "pending",
                saved_revision=self.revision,
                in_force=self._get_in_force(),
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
    runner = web.AppRunner(
        application, auto_decompress=False, handler_cancellation=True, shutdown_timeout=0.1
    )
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
