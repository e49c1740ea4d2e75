"""Sends the clients' requests, and records them with their replies."""

import asyncio
import itertools
import os
import random
import traceback
from collections import defaultdict

from scripts.promise_check.cluster.processes import wait_until
from scripts.promise_check.model.documents import apply_write, normalize_document
from scripts.promise_check.model.observation import get_observed
from scripts.promise_check.recording.radios import Radios
from scripts.promise_check.recording.workload import (
    add_contradictions,
    add_current_channels,
    add_towns,
    generate_documents,
)

MAX_EPOCH_GAP = 300  # Epoch numbers jump by more than this at a change of leader.
MAX_SCANNED_OPERATOR_COUNT = 100
"""Up to this number of operators, each agent is asked for each epoch."""
TERM_END_COUNT = 8
"""The last known epoch of a term and the numbers after it, which a scan tries too."""
WRONG_CURRENT_FRACTION = 0.04
RETRIED_STATUSES = (0, 429, 500, 503)


class Recorder:
    """The clients of a cluster, its fault injector, and the history of both."""

    def __init__(self, arguments, cluster):
        self.arguments, self.cluster, self.get_time = arguments, cluster, cluster.get_time
        self.rng = random.Random(arguments.seed)
        self.initial, solution = generate_documents(self.rng, arguments)
        self.planted = add_towns(
            self.rng, self.initial, arguments.towns, arguments.channels, arguments.hub_town_cells
        )
        add_contradictions(self.rng, self.initial, arguments.contradictory_fraction)
        if arguments.on_air:
            add_current_channels(self.rng, self.initial, solution | self.planted, WRONG_CURRENT_FRACTION)
        self.operators = list(self.initial)
        self.documents = {operator: normalize_document({"operator": operator}) for operator in self.operators}
        self.revisions, self.channels = defaultdict(int), defaultdict(dict)
        self.write_locks, self.tasks, self.counter = defaultdict(asyncio.Lock), set(), itertools.count()
        self.revoked, self.refuted, self.offline, self.is_loading = set(), set(), set(), True
        keys = (
            "writes",
            "reads",
            "document_reads",
            "what_ifs",
            "plans",
            "announcements",
            "faults",
            "losses",
            "revocations",
            "errors",
            "checkpoints",
            "outages",
            "backups",
            "uses",
            "run_outcomes",
        )
        self.history = {key: [] for key in keys} | {
            "epochs": {},
            "scans": {},
            "watches": {},
            "has_sparse_scans": arguments.operators > MAX_SCANNED_OPERATOR_COUNT,
            "arguments": vars(arguments),
        }
        self.retried_writes = {}
        """The last response of each write without a definite outcome, for the message of an aborted run."""
        self.recoveries = {}
        """The loss of each operator whose agent may still be frozen."""
        self.is_registry_recovering, self.outage_process = False, None
        self.backups, self.backup_locks, self.watchers = {}, defaultdict(asyncio.Lock), {}
        self.read_epochs = defaultdict(set)
        self.joiners = set()
        """The operators whose first save is scheduled."""
        self.observers = set(self.operators if arguments.observation else ())
        """The operators whose agents are in the observation mode."""
        self.regained_channels = defaultdict(dict)
        """The `observed` fields that each agent served last. The model predicts those with `current`."""
        self.radios = Radios(self)

    def start_task(self, coroutine):
        def record_exception(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                traceback.print_exception(task.exception())
                self.record_error("harness_error", repr(task.exception()))

        self.tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(record_exception)
        return task

    def record_error(self, kind, message):
        self.history["errors"].append([kind, f"at {self.get_time():.1f} s: {message}"])

    def list_members(self):
        return [operator for operator in self.operators if operator not in self.revoked]

    def is_old_release(self, operator):
        return self.cluster.operator_processes[operator].command[0] != os.environ["CHANMESH"]

    def may_have_regained_cells(self, operator):
        """After a lost store, the agent also observes the cells without `current` that it has regained."""
        losses = self.history["losses"]
        return operator in self.observers and any(each["operator"] == operator for each in losses)

    def list_saved_documents(self, operator):
        return [
            write["document"]
            for write in self.history["writes"]
            if write["operator"] == operator and "document" in write
        ]

    async def read_assignment(self, operator, **query):
        invoked_s, path = (
            self.get_time(),
            "/assignment?" + "&".join(f"{key}={value}" for key, value in query.items()),
        )
        response = await self.cluster.call_agent(operator, "GET", path)
        self.history["reads"].append(
            {
                "operator": operator,
                "query": query,
                "invoked_s": invoked_s,
                "completed_s": self.get_time(),
                "status": response.status,
                "answer": response.body,
            }
        )
        if response.status != 200:
            return None
        answer = response.body
        self.read_epochs[operator].add(answer["epoch"])
        if "epoch" not in query and "latest_epoch" not in answer:
            self.channels[operator] = answer.get("in_force", answer).get("assignment", {})
            (self.refuted.add if answer["status"] == "unsatisfiable" else self.refuted.discard)(operator)
        return answer

    async def read_document(self, operator, is_in_force=False):
        invoked_s = self.get_time()
        response = await self.cluster.call_agent(
            operator, "GET", "/document?in_force=true" if is_in_force else "/document"
        )
        if response.status != 200:
            return None
        if self.may_have_regained_cells(operator) and not is_in_force:
            self.regained_channels[operator] = get_observed({"cells": {}} | response.body)
        self.history["document_reads"].append(
            {
                "operator": operator,
                "invoked_s": invoked_s,
                "completed_s": self.get_time(),
                "is_in_force": is_in_force,
                "revision": response.etag,
                "document": normalize_document(response.body),
            }
        )
        return response

    async def read_status(self, operator):
        response = await self.cluster.call_agent(operator, "GET", "/status")
        return response.body if response.status == 200 else None

    async def submit_write(
        self, operator, method, path, body, if_match=None, is_forced=False, query="", key=None, **fields
    ):
        """Retry with one Idempotency-Key until the outcome is definite."""
        if if_match is None and operator in self.recoveries and not fields.get("is_recovery"):
            if_match = self.revisions[operator]
        headers = {"Idempotency-Key": key or f"key-{next(self.counter)}"} | (
            {} if if_match is None else {"If-Match": f'"{if_match}"'}
        )
        target = f"{path}?force={str(is_forced).lower()}{query}"
        write = {
            "operator": operator,
            "method": method,
            "path": path,
            "target": target,
            "body": body,
            "headers": headers,
            "if_match": if_match,
            "is_forced": is_forced,
            "invoked_s": self.get_time(),
            "statuses": [],
            **fields,
        }
        while True:
            timeout_s = (
                self.rng.uniform(0.001, 0.01) if self.rng.random() < 0.05 else 25
            )  # A lost connection.
            response = await self.cluster.call_agent(operator, method, target, body, headers, timeout_s)
            write["statuses"].append(response.status)
            if response.status not in RETRIED_STATUSES:
                self.retried_writes.pop(id(write), None)
                break
            self.retried_writes[id(write)] = f"{method} {path} of {operator}: {response}"
            if response.status == 500:
                self.record_error("status_500", f"{method} {path} of {operator}: {response.body}")
            await asyncio.sleep(0.25)
        write |= {"completed_s": self.get_time(), "status": response.status, "reply": response.body}
        if response.status == 200:
            write["revision"] = response.body["revision"]
            self.start_task(self.read_assignment(operator, revision=write["revision"], timeout=10))
            self.start_task(self.read_assignment(operator))
            if self.may_have_regained_cells(operator):
                await wait_until(lambda: self.read_document(operator), "a document", 300)
        return write

    def record_write(self, write, document=None):
        """Call it in the order of the revisions. Without `document`, the checker's model computes it."""
        if write["status"] == 200:
            operator = write["operator"]
            document = document or apply_write(
                self.documents[operator], write["method"], write["path"], write["body"]
            )
            write["document"] = self.documents[operator] = normalize_document(document)
            self.revisions[operator], write["is_observed"] = write["revision"], operator in self.observers
            write["regained"] = self.regained_channels[operator]
        self.history["writes"].append(write)

    def record_observed_revision(self, operator, method, revision, document, invoked_s):
        """Record a revision that no request saved: the agent's own (AGENT), or a backup's (RESTORE)."""
        write = {
            "operator": operator,
            "method": method,
            "path": "",
            "if_match": None,
            "status": 200,
            "statuses": [],
            "reply": {},
            "revision": revision,
            "invoked_s": invoked_s,
            "completed_s": self.get_time(),
        }
        self.record_write(write, document)

    async def record_agent_revisions(self, operator):
        """The caller holds the write lock."""
        if (response := await self.read_document(operator)) and response.etag > self.revisions[operator]:
            last = next(
                each
                for each in reversed(self.history["writes"])
                if each["operator"] == operator and each["status"] == 200
            )
            documents = {
                read["revision"]: read["document"]
                for read in self.history["document_reads"]
                if read["operator"] == operator
                and read["completed_s"] > last["invoked_s"]
                and read["revision"] > last["revision"]
                and not read["is_in_force"]
            }
            for revision, document in sorted(documents.items()):
                self.record_observed_revision(operator, "AGENT", revision, document, last["invoked_s"])

    async def send_write(self, operator, method, path, body, if_match=None, **fields):
        """Usually try without force first, and confirm after a 409. The caller holds the write lock."""
        for is_forced in (False, True) if self.rng.random() < 0.75 else (True,):
            write = await self.submit_write(operator, method, path, body, if_match, is_forced, **fields)
            document = None
            if write["status"] == 200 and (path == "/revert" or fields.get("is_recovery")):
                document = (await wait_until(lambda: self.read_document(operator), "a document", 300)).body
            self.record_write(write, document)
            if write["reply"].get("code") != "consent_change" or self.rng.random() < 0.3:
                break
        return write

    async def send_patch(self, operator, patch):
        if patch:
            if_match = self.revisions[operator] if self.rng.random() < 0.2 else None
            await self.send_write(operator, "PATCH", "/document", patch, if_match)

    async def record_epochs(self):
        status = await self.cluster.get_status()
        for summary in status.get("history", ()):
            known = self.history["epochs"].setdefault(str(summary["epoch"]), summary)
            if any(known.get(key) != summary.get(key) for key in ("verdict", "kind", "refuted_count")):
                self.record_error("O8 epoch reused", f"{known} became {summary}")
        return status

    async def call_until_answered(self, method, path, body=None):
        while (response := await self.cluster.call_coordinator(method, path, body, timeout_s=40)).status in (
            0,
            503,
        ):
            await asyncio.sleep(0.3)
        return response

    def list_epochs(self):
        observed = {
            *map(int, self.history["epochs"]),
            *(read["answer"]["epoch"] for read in self.history["reads"] if read["status"] == 200),
        }
        epochs = observed - {0}
        for first, second in itertools.pairwise(sorted(epochs)):
            epochs.update(range(first, second if second - first <= MAX_EPOCH_GAP else first + TERM_END_COUNT))
        return sorted(epochs)
