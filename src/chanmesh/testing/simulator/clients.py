"""The operators: they save documents, read results, and supply a document again after a lost disk."""

from collections.abc import Callable
from functools import partial

from chanmesh.checkers.problem import JsonObject, merge_patch, remove_history
from chanmesh.errors import ConflictError, UndecidedError
from chanmesh.model.document import Document
from chanmesh.model.parsing import parse_document
from chanmesh.model.result import Result
from chanmesh.model.what_if import WhatIfResult
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.history import Lock, Read, Restart, SavedRevision
from chanmesh.testing.simulator.recorder import Recorder, convert_document

_RETRY_INTERVAL_S = 2.0


class Clients:
    def __init__(self, cluster: Cluster, recorder: Recorder) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._files: dict[str, Document] = {}
        """Each operator's own copy of its document."""
        self._acknowledged: dict[str, SavedRevision] = {}
        self._unacknowledged: dict[str, list[SavedRevision]] = {}
        self._replaced: set[str] = set()
        """The operators whose present disk has acknowledged a whole document."""
        recorder.on_start = self._record_restart

    def save_document(self, data: JsonObject) -> None:
        """Save `data`, and retry until it is acknowledged or the operator has a newer document."""
        document = self._files[data["operator"]] = parse_document(remove_history(data))
        self._recorder.history.submitted.setdefault(document.operator, []).append(convert_document(document))
        self._submit_document(document, [], is_replacement=self._cluster.random.random() < 0.3)

    def lock_any_cell(self, operator: str) -> None:
        """Lock a cell of the operator's own copy on its channel in force, if it lists that channel."""
        driver = self._get_responsive_driver(operator)
        if driver is None or driver.agent.in_force is None or operator not in self._files:
            return
        document = convert_document(self._files[operator])
        locks = [
            {cell: {"locked": channel}}
            for cell, channel in driver.agent.in_force.assignment.items()
            if channel in document["cells"].get(cell, {}).get("channels", ())
        ]
        if locks:
            self._recorder.log(f"EDIT lock {operator}")
            self.save_document(merge_patch(document, {"cells": self._cluster.random.choice(locks)}))

    def supply_lost_document(self, operator: str) -> None:
        """Do what the agent's status asks for, unless it has acknowledged a replacement on this disk."""
        driver = self._get_responsive_driver(operator)
        if (
            driver is not None
            and operator not in self._replaced
            and (not driver.agent.saved_revision or driver.agent.get_status().lost_revisions)
        ):
            self._submit_document(self._files[operator], [], is_replacement=True)

    def forget_saves(self, operator: str) -> None:
        """The operator's disk was replaced, so its acknowledgements no longer bind the agent."""
        self._recorder.history.record_disk_loss(operator, self._cluster.scheduler.now)
        self._replaced.discard(operator)
        self._acknowledged.pop(operator, None)
        self._unacknowledged.pop(operator, None)

    def read_latest(self, operator: str, on_result: Callable[[Result], None] | None = None) -> None:
        driver = self._get_responsive_driver(operator)
        if driver is None:
            return
        scheduler = self._cluster.scheduler
        started_at, acknowledged = scheduler.now, self._acknowledged.get(operator)

        def record_read() -> None:
            try:
                result = driver.agent.get_result()
            except UndecidedError:
                self._cluster.counters["refused_read_count"] += 1
                return
            revision = acknowledged.number if acknowledged else 0
            self._recorder.record_read(Read(started_at, scheduler.now, result, revision))
            if on_result is not None:
                on_result(result)

        driver.establish_read_index(record_read)

    def ask_what_if(self, data: JsonObject, timeout_s: float) -> list[WhatIfResult]:
        """Return a list that receives the answer, unless the agent refuses, restarts or times out."""
        results: list[WhatIfResult] = []
        if (driver := self._get_responsive_driver(data["operator"])) is None:
            return results
        agent = driver.agent
        try:
            what_if = agent.start_what_if(
                agent.what_ifs.restrict_document(parse_document(data), driver.band_plan[0])
            )
        except ConflictError:
            return results
        is_open = True

        def finish_what_if(is_expired: bool = False) -> bool:
            nonlocal is_open
            if is_open and (result := what_if.result) is not None:
                self._recorder.log(f"what-if of {agent.operator}: {result}")
                results.append(result)
            if is_open and (results or is_expired):
                agent.what_ifs.remove_what_if(what_if)
                driver.request_step()
                is_open = False
            return not is_open

        self._recorder.log(f"WHAT-IF {data}")
        driver.call_after_steps(finish_what_if)
        driver.request_step()
        self._cluster.scheduler.call_later(timeout_s, finish_what_if, True)
        return results

    def _get_responsive_driver(self, operator: str) -> AgentDriver | None:
        driver = self._cluster.agents.get(operator)
        return driver if driver is not None and driver.is_running and not driver.pause_count else None

    def _submit_document(self, document: Document, replies: list[int], is_replacement: bool) -> None:
        operator = document.operator
        if replies or self._files[operator] is not document or operator not in self._cluster.agents:
            return
        driver = self._get_responsive_driver(operator)
        if driver is not None:
            saves = self._unacknowledged.setdefault(operator, [])
            try:
                number = driver.save_document(
                    document,
                    lambda: self._record_acknowledgement(operator, revision, replies, is_replacement),
                    is_replacement,
                )
            except (ConflictError, UndecidedError):
                self._cluster.counters["refused_save_count"] += 1
            else:
                revision = SavedRevision(number, convert_document(document))
                self._recorder.log(f"{operator} saves revision {number}: {revision.document}")
                saves.append(revision)
        retry = partial(self._submit_document, document, replies, is_replacement=True)
        self._cluster.scheduler.call_later(_RETRY_INTERVAL_S, retry)

    def _record_acknowledgement(
        self, operator: str, revision: SavedRevision, replies: list[int], is_replacement: bool
    ) -> None:
        replies.append(revision.number)
        if is_replacement:
            self._replaced.add(operator)
        self._acknowledged[operator] = revision
        saves = self._unacknowledged[operator]
        saves[:] = [save for save in saves if save.number > revision.number]
        driver = self._cluster.agents[operator]
        if driver.agent.has_unconfirmed_lock:  # The API's reply waits for this read.
            driver.establish_read_index(partial(self._record_locks, driver, revision))
        else:
            self._record_locks(driver, revision)

    def _record_locks(self, driver: AgentDriver, revision: SavedRevision) -> None:
        in_force, now = driver.agent.in_force, self._cluster.scheduler.now
        self._recorder.history.locks += [
            Lock(now, driver.operator, revision.number, cell, channel)
            for cell, channel in (in_force.assignment.items() if in_force else ())
            if revision.document["cells"].get(cell, {}).get("locked") == channel
        ]

    def _record_restart(self, driver: AgentDriver) -> None:
        operator = driver.operator
        if operator in self._acknowledged:
            restart = Restart(
                operator,
                self._cluster.scheduler.now,
                self._acknowledged[operator],
                get_saved_revision(driver),
                list(self._unacknowledged[operator]),
            )
            self._recorder.history.restarts.append(restart)


def get_saved_revision(driver: AgentDriver) -> SavedRevision:
    return SavedRevision(driver.agent.saved_revision, convert_document(driver.agent.document))
