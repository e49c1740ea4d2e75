"""The operators: they save documents, read results, and confirm a document when their agent is frozen."""

from collections.abc import Callable
from functools import partial

from chanmesh.checkers.problem import JsonObject, merge_patch, remove_history
from chanmesh.core.agent.editing import Edit, create_replacement, create_revert
from chanmesh.errors import ConflictError, InputError, UndecidedError
from chanmesh.model.consent import CHANGE_KINDS, ConsentChangeError
from chanmesh.model.editing import CONSENT_SECTIONS, refresh_current_channels
from chanmesh.model.parsing import parse_document
from chanmesh.model.replies import WriteReply
from chanmesh.model.result import Result
from chanmesh.model.what_if import WhatIfResult
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.attempt_recorder import convert_document
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.history import Request, Save
from chanmesh.testing.simulator.recorder import Recorder

_RETRY_INTERVAL_S = 2.0


def _remove_channels(file: JsonObject, withdrawn: frozenset[int]) -> JsonObject:
    """Return `file` as its operator corrects it after the band plan has refused it, if it can."""
    cells = {}
    for name, cell in file["cells"].items():
        if channels := [each for each in cell["channels"] if each not in withdrawn]:
            fields = {key: None for key in ("current", "locked") if cell.get(key) in withdrawn}
            preferred = [each for each in cell.get("preferred") or () if each not in withdrawn]
            cells[name] = fields | {"channels": channels, "preferred": preferred or None}
    corrected: JsonObject = merge_patch(file, {"cells": cells})
    return corrected


def remove_consent_sections(file: JsonObject) -> JsonObject:
    return {key: section for key, section in file.items() if key not in CONSENT_SECTIONS}


class Clients:
    def __init__(self, cluster: Cluster, recorder: Recorder) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self.files: dict[str, list[JsonObject]] = {}
        """Each operator's own copies of its document, the newest last."""

    def save_document(self, data: JsonObject) -> None:
        """Save `data`, and retry until it is acknowledged or the operator has a newer file."""
        file = self._add_file(data)
        self._submit_until_acknowledged(file, [], is_replacement=self._cluster.random.random() < 0.3)

    def submit_document(
        self, data: JsonObject, is_forced: bool = False, defers_offline: bool = False, is_patch: bool = False
    ) -> WriteReply:
        """Apply `data` once, and raise the agent's refusal. Without `is_patch`, it is a whole file.

        As with `chanmesh apply`, a file without the section `accepted` keeps the agent's consent decisions.
        """
        driver = self._cluster.agents[data["operator"]]
        file = convert_document(parse_document(remove_history(data)))
        request = Request(
            file, is_forced, driver.agent.is_frozen, "accepted" not in data, defers_offline, is_patch
        )
        reply = self._send_request(driver, request, not is_patch, on_acknowledged=lambda: None)
        self._add_file(convert_document(driver.agent.document))
        return reply

    def confirm_document(
        self, data: JsonObject, defers_offline: bool = False, is_patch: bool = False
    ) -> None:
        """Apply `data`, and answer the prompt with yes if there is one."""
        try:
            self.submit_document(data, False, defers_offline, is_patch)
        except ConsentChangeError:
            self._cluster.counters["prompted_save_count"] += 1
            self.submit_document(data, True, defers_offline, is_patch)

    def needs_document(self, operator: str) -> bool:
        """Return whether the agent's status asks for a document."""
        driver = self._get_responsive_driver(operator)
        if driver is None or driver.agent.is_marked or operator not in self.files:
            return False
        return driver.agent.needs_replacement or not driver.agent.saved_revision

    def supply_lost_document(
        self, operator: str, data: JsonObject | None = None, defers_offline: bool = False
    ) -> None:
        """Confirm `data`, or else the newest file, if the agent's status asks for a document."""
        if self.needs_document(operator):
            file = data or self.files[operator][-1]
            try:
                self.confirm_document(file, defers_offline)
            except ConflictError:  # Only a neighbour that has not answered knows the acceptances.
                if "accepted" in file:
                    raise
                self._cluster.counters["refused_save_count"] += 1
                if data is None:  # The newest file is complete, so its operator states the empty section.
                    self.supply_lost_document(operator, {"accepted": {}} | file, defers_offline)
            except InputError:  # Only a frozen member's file may list withdrawn channels.
                self._add_file(self._correct_file(file))
                self._submit_until_acknowledged(self.files[operator][-1], [], is_replacement=True)

    def lock_any_cell(self, operator: str) -> None:
        """Lock a cell of the operator's own copy on its channel in force, if it lists that channel."""
        driver = self._get_responsive_driver(operator)
        if driver is None or driver.agent.in_force is None or operator not in self.files:
            return
        document = self.files[operator][-1]
        locks = [
            {cell: {"locked": channel}}
            for cell, channel in driver.agent.in_force.assignment.items()
            if channel in document["cells"].get(cell, {}).get("channels", ())
        ]
        if locks:
            self._recorder.log(f"EDIT lock {operator}")
            self.save_document(merge_patch(document, {"cells": self._cluster.random.choice(locks)}))

    def revert_document(self, operator: str) -> WriteReply:
        """Save the document in force again as `POST /revert` does, and raise the agent's refusal."""
        driver = self._cluster.agents[operator]
        if (in_force := driver.agent.in_force) is None:
            raise ConflictError("no revision is in force")
        document = driver.agent.document_in_force
        request = Request(remove_history(convert_document(document)), is_forced=True)
        return self._send_edit(driver, request, create_revert(in_force.revision, document), lambda: None)

    def apply_export(self, operator: str) -> WriteReply:
        """Apply the output of `chanmesh get document` unchanged, and raise the agent's refusal."""
        driver = self._cluster.agents[operator]
        in_force = driver.agent.in_force
        document = refresh_current_channels(driver.agent.document, in_force.assignment if in_force else {})
        request = Request(remove_history(convert_document(document)))
        return self._send_edit(driver, request, create_replacement(document), lambda: None)

    def read_latest(self, operator: str, on_result: Callable[[Result], None] | None = None) -> None:
        driver = self._get_responsive_driver(operator)
        if driver is None:
            return
        started_at = self._cluster.scheduler.now

        def record_read() -> None:
            try:
                result = driver.agent.get_result()
            except UndecidedError:
                self._cluster.counters["refused_read_count"] += 1
                return
            self._recorder.record_read(started_at, result)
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
            document = agent.observation.mark_cells(parse_document(data))
            what_if = agent.start_what_if(agent.preview_save(document))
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

    def _add_file(self, data: JsonObject) -> JsonObject:
        file = convert_document(parse_document(remove_history(data)))
        self.files.setdefault(file["operator"], []).append(file)
        return file

    def _correct_file(self, file: JsonObject) -> JsonObject:
        return _remove_channels(file, self._recorder.history.band_plans[-1][1])

    def _submit_until_acknowledged(self, file: JsonObject, replies: list[None], is_replacement: bool) -> None:
        operator = file["operator"]
        if replies or self.files[operator][-1] is not file or operator not in self._cluster.agents:
            return
        if (driver := self._get_responsive_driver(operator)) is not None:
            request = Request(file, is_confirmation=driver.agent.is_frozen)
            send = partial(
                self._send_request,
                driver,
                is_replacement=is_replacement,
                on_acknowledged=lambda: replies.append(None),
            )
            try:
                send(request)
            except InputError:
                self._cluster.counters["corrected_save_count"] += 1
                corrected = convert_document(parse_document(self._correct_file(file)))
                try:
                    send(request._replace(file=corrected))
                except InputError:
                    self._recorder.history.refused_files[operator] = (self._cluster.scheduler.now, corrected)
                except ConflictError:  # It needs an announced channel.
                    retry = partial(self._submit_until_acknowledged, file, replies, is_replacement)
                    self._cluster.scheduler.call_later(_RETRY_INTERVAL_S, retry)
                return
            except (ConflictError, UndecidedError):
                self._cluster.counters["refused_save_count"] += 1
        retry = partial(self._submit_until_acknowledged, file, replies, is_replacement=True)
        self._cluster.scheduler.call_later(_RETRY_INTERVAL_S, retry)

    def _send_request(
        self, driver: AgentDriver, request: Request, is_replacement: bool, on_acknowledged: Callable[[], None]
    ) -> WriteReply:
        document = parse_document(request.file)
        edit = Edit(
            lambda _: document,
            is_replacement,
            CONSENT_SECTIONS if request.omits_consent else (),
            CHANGE_KINDS if request.is_forced else (),
            defers_offline=request.defers_offline,
        )
        return self._send_edit(driver, request, edit, on_acknowledged)

    def _send_edit(
        self, driver: AgentDriver, request: Request, edit: Edit, on_acknowledged: Callable[[], None]
    ) -> WriteReply:
        def acknowledge_save() -> None:
            self._record_acknowledgement(driver, save)
            on_acknowledged()

        reply = driver.submit_edit(edit, acknowledge_save)
        save = self._recorder.record_save(driver, request)
        return reply

    def _record_acknowledgement(self, driver: AgentDriver, save: Save) -> None:
        scheduler = self._cluster.scheduler
        save.acknowledged_at = scheduler.now

        def confirm_save() -> None:
            save.confirmed_at = scheduler.now

        # The API's reply waits for this read.
        if driver.agent.has_unconfirmed_lock or driver.agent.attempts.list_unconfirmed_pins():
            driver.establish_read_index(confirm_save)
        else:
            confirm_save()
