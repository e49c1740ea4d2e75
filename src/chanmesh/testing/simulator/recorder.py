"""Builds a `History` from the events of a cluster.

From an agent it takes only what the API shows: the document and its revision, results and the status. The
decisions come from the registry's transactions, with the channels of the votes that those name.
"""

from collections.abc import Callable, Iterable, Mapping
from itertools import groupby, takewhile

from msgspec import msgpack

from chanmesh.checkers.neighbours import remove_neighbours
from chanmesh.checkers.problem import SUPERSEDED, merge_patch
from chanmesh.core.agent.storage import rows as agent_rows
from chanmesh.core.agent.storage.variants import VARIANT_PREFIX, Variant
from chanmesh.core.io import AgentOutput, format_number
from chanmesh.core.leader.archive import EpochArchive
from chanmesh.core.leader.rows import HEADER_KEY, MemberRecord, RegistryHeader
from chanmesh.core.leader.status import EpochSummary
from chanmesh.core.transaction import MemoryRows, Transaction
from chanmesh.errors import EpochUnavailableError, UndecidedError
from chanmesh.model.result import Result
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.attempt_recorder import AttemptRecorder, convert_document
from chanmesh.testing.simulator.history import (
    DiskFault,
    Epoch,
    History,
    Read,
    Refusal,
    RegistryFault,
    Request,
    Restart,
    Save,
    SavedRevision,
)
from chanmesh.testing.simulator.network import COORDINATOR
from chanmesh.testing.simulator.observer import Observer
from chanmesh.testing.simulator.scheduler import Scheduler
from chanmesh.testing.simulator.terms import TermsOracle
from chanmesh.wire.clearance import ClearanceMessage
from chanmesh.wire.control import AgentMessage, LeaderMessage, Revision
from chanmesh.wire.peer import PeerMessage

Trace = Callable[[str], None]

_LEADER_DECODER: msgpack.Decoder[LeaderMessage] = msgpack.Decoder(LeaderMessage)
_AGENT_DECODER: msgpack.Decoder[AgentMessage] = msgpack.Decoder(AgentMessage)
_PEER_DECODER: msgpack.Decoder[PeerMessage | ClearanceMessage] = msgpack.Decoder(
    PeerMessage | ClearanceMessage
)


def decode_message(
    sender: str, receiver: str, payload: bytes
) -> PeerMessage | ClearanceMessage | AgentMessage | LeaderMessage:
    if sender == COORDINATOR:
        return _LEADER_DECODER.decode(payload)
    return (_AGENT_DECODER if receiver == COORDINATOR else _PEER_DECODER).decode(payload)


class Recorder(Observer):
    def __init__(self, scheduler: Scheduler, trace: Trace | None = None) -> None:
        self.history = History()
        self.on_epoch: Callable[[], None] = lambda: None
        self.on_new_channels: Callable[[str], None] = lambda operator: None
        self._scheduler = scheduler
        self._trace = trace
        self._terms = TermsOracle(self.history)
        self._attempts = AttemptRecorder(self.history)
        self._save_indexes: dict[tuple[str, int, bytes], int] = {}
        """The index of each save, keyed by the operator and the revision's number and identifier."""
        self._served_indexes: dict[str, int] = {}
        """The index of the save whose document each agent serves."""
        self._asking: set[str] = set()
        """The operators whose agents ask for a document."""
        self._applied_epochs: dict[str, int] = {}
        self._votes: dict[bytes, tuple[float, dict[str, int]]] = {}
        """The time and the channels of each stored vote that no epoch has committed, by its stamp."""
        self._held_entries: dict[tuple[str, int], dict[str, int]] = {}
        """`SavedRevision.held`, by the operator and the number of the variant."""
        self._kept_cells: dict[tuple[str, int], tuple[str, ...]] = {}
        self._marks: dict[tuple[str, int], dict[str, int | None]] = {}
        """`Variant.marks`, whose effects `checkers/observation.py` checks."""
        self._reported: dict[tuple[str, int], Read] = {}
        self._revoked: set[str] = set()
        """Revoked members that no epoch has taken out of force yet."""
        self._restarted: set[str] = set()
        """Revoked members whose agents have started again. Only the present leader has their revocation."""
        self._failed_writers: set[str] = set()
        """The operators whose disk has been full at any time."""
        self._last_channels: dict[str, dict[str, int] | None] = {}
        self._last_epoch = self._last_term = 0

    def log(self, text: str) -> None:
        if self._trace is not None:
            self._trace(f"{self._scheduler.now:8.3f} {text}")

    # Clients

    def record_result(self, result: Result) -> None:
        self.history.unsynced_results.discard((result.operator, result.epoch))
        answers = self.history.results.setdefault((result.operator, result.epoch), [])
        if result not in answers:
            self.log(f"{result}")
            answers.append(result)
            if result.channels != self._last_channels.get(result.operator):
                self._last_channels[result.operator] = result.channels
                self.on_new_channels(result.operator)

    def record_read(self, started_at: float, result: Result) -> None:
        self.log(f"read from {started_at}: {result}")
        read = Read(started_at, self._scheduler.now, result, self._served_indexes[result.operator])
        self.history.reads.append(read)
        if result.status != "pending":
            self.record_result(result)
            self._reported[result.operator, result.epoch] = read

    def read_past_epochs(self, driver: AgentDriver, unapplied_keys: Iterable[str] = ()) -> None:
        keys = {key for key in (*driver.store.rows, *unapplied_keys) if key.startswith("history/")}
        is_full = len(keys) >= driver.cluster.agent_options.history_length
        has_answered = False
        for epoch in self.history.epochs:
            if epoch.number > driver.agent.applied_epoch:
                return  # The API catches up before it answers.
            try:
                self.record_result(driver.agent.get_result(epoch.number))
                has_answered = True
            except (EpochUnavailableError, UndecidedError):
                if (read := self._reported.pop((driver.operator, epoch.number), None)) and (
                    has_answered or not is_full
                ):
                    self.history.refusals.append(Refusal(self._scheduler.now, read))

    def get_saved_revision(self, driver: AgentDriver) -> SavedRevision:
        """Return the revision that the agent of `driver` serves."""
        if (index := self._served_indexes[driver.operator]) < 0:
            return SavedRevision(0, convert_document(driver.agent.document) | {SUPERSEDED: {}})
        return self._terms.get_revision(driver.operator, index)

    def record_save(self, driver: AgentDriver, request: Request | None) -> Save:
        """The agent of `driver` has just created a revision."""
        agent, operator, now = driver.agent, driver.operator, self._scheduler.now
        saves, parent_index = self.history.saves.setdefault(operator, []), self._served_indexes[operator]
        number, document = agent.saved_revision, convert_document(agent.document)
        if agent.is_frozen:
            revision = self._terms.build_replacement(operator, number, document, now)
        else:
            epochs = (each for each in reversed(self.history.epochs) if each.number <= agent.applied_epoch)
            revision = self._terms.build_successor(
                operator, number, document, parent_index, next(epochs, None)
            )
        self.log(f"{operator} saves revision {number}: {revision.document}")
        key = (operator, number, agent.revisions.saved.identifier)
        self._served_indexes[operator] = self._save_indexes[key] = len(saves)
        saves.append(Save(now, revision, parent_index, request))
        return saves[-1]

    def _find_save_index(self, operator: str, revision: Revision) -> int | None:
        return (
            self._save_indexes.get((operator, revision.number, revision.identifier))
            if revision.number
            else -1
        )

    # Faults

    def record_disk_fault(self, operator: str, fault: DiskFault) -> None:
        self.log(f"the disk of {operator} is replaced: {fault}")
        self.history.disk_faults.setdefault(operator, []).append(fault)
        self._terms.on_copies_lost(operator)
        self._asking.discard(operator)

    def record_registry_fault(self, fault: RegistryFault, rows: Mapping[str, bytes]) -> None:
        """The registry has gone back to `rows`."""
        self.log(f"the registry is replaced: {fault}")
        self.history.registry_faults.append(fault)
        header = msgpack.decode(rows[HEADER_KEY], type=RegistryHeader) if HEADER_KEY in rows else None
        self._last_epoch = header.epoch if header else 0

    def on_cold_start(self) -> None:
        self.log("a leader starts without continuity")
        self.history.cold_starts.append(self._scheduler.now)

    def on_revocation(self, operator: str) -> None:
        self.history.revocations.setdefault(operator, []).append(self._scheduler.now)
        self._terms.on_copies_lost(operator)
        self._revoked.add(operator)

    # Agents

    def on_agent_start(self, driver: AgentDriver) -> None:
        operator = driver.operator
        self.log(f"{operator} starts")
        self._applied_epochs.pop(operator, None)
        index = self._find_save_index(operator, driver.agent.revisions.saved)
        self._served_indexes[operator] = -1 if index is None else index
        if index is None:  # A test has started it on a prepared store.
            self.record_save(driver, Request(convert_document(driver.agent.document)))
        document = convert_document(driver.agent.document)
        self.history.restarts.append(
            Restart(operator, self._scheduler.now, self._served_indexes[operator], document)
        )
        self._record_secret(operator, driver.store.get(agent_rows.HEADER_KEY))
        self._record_unsynced_results(driver)
        if operator in self._revoked:
            self._revoked.remove(operator)
            self._restarted.add(operator)

    def _record_secret(self, operator: str, header: bytes | None) -> None:
        if header:
            self._attempts.add_secret(operator, msgpack.decode(header, type=agent_rows.Header).secret)

    def _record_unsynced_results(self, driver: AgentDriver) -> None:
        """A read waits for the fsync of its epoch or, once a write has failed, for that of its own state."""
        operator = driver.operator
        if driver.epoch_on_full_disk is not None:
            self._failed_writers.add(operator)
        read_epochs = [each.result.epoch for each in self.history.reads if each.result.operator == operator]
        last_epoch = max([driver.agent.applied_epoch, *read_epochs])
        if operator in self._failed_writers:
            later = (each for each in self.history.epochs if each.number > last_epoch)
            unchanged = takewhile(lambda each: operator not in each.committed, later)
            last_epoch = max((each.number for each in unchanged), default=last_epoch)
        self.history.unsynced_results.update(
            key for key in self.history.results if key[0] == operator and key[1] > last_epoch
        )

    def on_agent_step(self, driver: AgentDriver, output: AgentOutput) -> None:
        agent, operator = driver.agent, driver.operator
        self._attempts.record_step(driver, output)
        if self.history.modes:
            heard, is_observing = (
                self.history.heard_modes.setdefault(operator, []),
                driver.band_plan[2].is_observing,
            )
            if not heard or heard[-1][1] != is_observing:
                heard.append((self._scheduler.now, is_observing))
        self._record_secret(operator, output.writes.get(agent_rows.HEADER_KEY))
        for key, data in output.writes.items():
            is_vote = key.startswith(agent_rows.VOTE_PREFIX)
            if (
                is_vote
                and data
                and (values := msgpack.decode(data, type=agent_rows.Candidate).values) is not None
            ):
                self._votes[bytes.fromhex(key.removeprefix(agent_rows.VOTE_PREFIX))] = (
                    self._scheduler.now,
                    values,
                )
        if (index := self._find_save_index(operator, agent.revisions.saved)) is None:
            self.record_save(driver, None)
        else:
            self._served_indexes[operator] = index
        for key, data in output.writes.items():
            if key.startswith(VARIANT_PREFIX) and data:
                self._record_variant(
                    operator, int(key.removeprefix(VARIANT_PREFIX)), msgpack.decode(data, type=Variant)
                )
        if not agent.needs_replacement:
            self._asking.discard(operator)
        elif operator not in self._asking:
            self.log(f"{operator} is frozen")
            self._asking.add(operator)
            self.history.freezes.setdefault(operator, []).append(self._scheduler.now)
        if self._applied_epochs.get(operator) != agent.applied_epoch:
            self._applied_epochs[operator] = agent.applied_epoch
            self.history.applied_epochs.setdefault(operator, []).append(
                (self._scheduler.now, agent.applied_epoch)
            )
            for epoch, retunings in groupby(agent.history.list_retunings(), lambda each: each.epoch):
                self.history.retunings[operator, epoch] = list(retunings)
            self.read_past_epochs(driver, output.writes)

    def on_send(self, sender: str, receiver: str, payload: bytes) -> None:
        if self._trace is not None:
            message = decode_message(sender, receiver, payload)
            self.log(f"{sender or 'leader'} -> {receiver or 'leader'}: {message}")

    # The registry

    def on_registry_write(self, rows: Mapping[str, bytes]) -> None:
        header = msgpack.decode(rows[HEADER_KEY], type=RegistryHeader)
        if self._last_term != header.term:
            self._restarted.clear()
        self._last_term = header.term
        if header.epoch != self._last_epoch:
            self._record_epoch(header.epoch, rows)
        self._last_epoch = header.epoch

    def _get_revision(self, operator: str, revision: Revision) -> SavedRevision:
        index = self._save_indexes[operator, revision.number, revision.identifier]
        held = self._held_entries[operator, revision.variant] if revision.variant else {}
        saved = self._terms.get_variant(operator, index, held)._replace(variant=revision.variant)
        if self._kept_cells.get((operator, revision.variant)):
            saved = saved._replace(holds_moves=True)
        if marks := self._marks.get((operator, revision.variant)):
            patch = {"cells": {name: {"observed": channel} for name, channel in marks.items()}}
            saved = saved._replace(document=merge_patch(saved.document, patch))
        if not revision.deferred:
            return saved
        return saved._replace(
            document=remove_neighbours(saved.document, revision.deferred), deferred=revision.deferred
        )

    def _record_variant(self, operator: str, number: int, variant: Variant) -> None:
        """Take only the names and numbers that the results will show, as `checkers/validity.py` confirms."""
        self._marks[operator, number] = variant.marks
        self._kept_cells[operator, number] = variant.kept_cells
        ancestors = self.history.iterate_ancestors(operator, self._served_indexes[operator])
        indexes = {each.revision.number: each.revision.save_index for each in ancestors} | {0: -1}
        self._held_entries[operator, number] = {key: indexes[each] for key, each in variant.held.items()}

    def _record_epoch(self, number: int, rows: Mapping[str, bytes]) -> None:
        history, now = self.history, self._scheduler.now
        records = {
            key.removeprefix("member/"): msgpack.decode(data, type=MemberRecord)
            for key, data in rows.items()
            if key.startswith("member/")
        }
        in_force = {
            name: self._get_revision(name, row.in_force)
            for name, row in records.items()
            if row.in_force.number
        }
        refuted = {
            name: self._get_revision(name, row.refuted.whole)
            for name, row in records.items()
            if row.refuted.number
        }
        # A report can name an earlier vote, which its epoch does not commit again.
        votes = {
            name: self._votes.pop(row.stamp)
            for name, row in records.items()
            if row.state_epoch == number and row.stamp in self._votes
        }
        committed = {name: channels for name, (_, channels) in votes.items()}
        vote_times = {name: time for name, (time, _) in votes.items()}
        for operator in self._revoked | (self._restarted - in_force.keys()):
            history.revocations[operator].append(now)
        self._revoked &= in_force.keys()
        self._restarted &= in_force.keys()
        summary = msgpack.decode(rows[f"epoch/{format_number(number)}"], type=EpochSummary)
        keys = (f"archive/row/{format_number(number)}", "archive/page/")
        archived = MemoryRows(item for item in rows.items() if item[0].startswith(keys))
        history.epoch_records[number] = EpochArchive(Transaction(archived), float).find_record(number)
        history.verdicts[number] = (summary.verdict, summary.conflict_count)
        history.epochs.append(
            Epoch(number, len(history.registry_faults), now, in_force, refuted, committed, vote_times)
        )
        numbers = [{name: revision.number for name, revision in each.items()} for each in (in_force, refuted)]
        self.log(f"epoch {number} has {numbers[0]} in force, refutes {numbers[1]} and commits {committed}")
        self.on_epoch()
