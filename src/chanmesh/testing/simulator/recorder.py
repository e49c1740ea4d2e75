"""Builds a `History` from the events of a cluster. It is the one module that reads the stores' rows."""

from collections.abc import Callable, Iterable, Mapping
from itertools import takewhile
from typing import NamedTuple

from msgspec import msgpack

from chanmesh.checkers.neighbours import remove_neighbours
from chanmesh.checkers.problem import SUPERSEDED, JsonObject, undo_removals
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.core.agent.link.state import LinkState, derive_literal_key, map_values
from chanmesh.core.agent.storage import rows as agent_rows
from chanmesh.core.io import AgentOutput, format_number
from chanmesh.core.leader.rows import HEADER_KEY, RESTORED_KEY, MemberRecord, RegistryHeader, format_log_key
from chanmesh.errors import EpochUnavailableError
from chanmesh.model.document import Document
from chanmesh.model.result import Result
from chanmesh.search.derivation import LOG_PREFIX, decode_derivation
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.history import (
    MAX_TRANSACTION_S,
    Attempt,
    Cell,
    Epoch,
    History,
    Read,
    Refusal,
    Rollback,
    SavedRevision,
)
from chanmesh.testing.simulator.network import COORDINATOR
from chanmesh.testing.simulator.observer import Observer
from chanmesh.testing.simulator.scheduler import Scheduler
from chanmesh.testing.simulator.written_documents import read_superseded_terms, read_written_document
from chanmesh.wire.clearance import ClearanceMessage
from chanmesh.wire.control import AgentMessage, LeaderMessage, LogEntry, Revision, Standing, Sync
from chanmesh.wire.fields import Codebook
from chanmesh.wire.peer import Frame, PeerMessage
from chanmesh.wire.search import Backtrack
from chanmesh.wire.search.spaces import SpaceNogoods, SpaceValues

Trace = Callable[[str], None]


def decode_message(
    sender: str, receiver: str, payload: bytes
) -> PeerMessage | ClearanceMessage | AgentMessage | LeaderMessage:
    if sender == COORDINATOR:
        return msgpack.decode(payload, type=LeaderMessage)
    if receiver == COORDINATOR:
        message: AgentMessage = msgpack.decode(payload, type=AgentMessage)
        return message
    peer_message: PeerMessage | ClearanceMessage = msgpack.decode(
        payload, type=PeerMessage | ClearanceMessage
    )
    return peer_message


def convert_document(document: Document) -> JsonObject:
    """Return `document` as plain JSON values, equal to its decoded row."""
    converted: JsonObject = msgpack.decode(msgpack.encode(document))
    return converted


def _add_codebook(attempt: Attempt, codebook: Codebook) -> None:
    key = (codebook.owner, codebook.handle)
    if len(codebook.channels) >= len(attempt.codebooks.get(key, codebook).channels):
        attempt.codebooks[key] = codebook


def _add_channels(channels: dict[Cell, set[int]], operator: str, values: Mapping[str, int]) -> None:
    for cell, channel in values.items():
        channels.setdefault((operator, cell), set()).add(channel)


class _Verdict(NamedTuple):
    """What the registry has decided about one operator."""

    epoch: Epoch | None = None
    in_force: SavedRevision | None = None
    is_refuted: bool = False


class Recorder(Observer):
    def __init__(self, scheduler: Scheduler, trace: Trace | None = None) -> None:
        self.history = History()
        self.on_start: Callable[[AgentDriver], None] = lambda driver: None
        self.on_epoch: Callable[[], None] = lambda: None
        self.on_new_channels: Callable[[str], None] = lambda operator: None
        self.is_awaiting_first_solve = False
        self._scheduler = scheduler
        self._trace = trace
        self._revisions: dict[Revision, SavedRevision] = {}
        self._latest: dict[str, tuple[SavedRevision, ...]] = {}
        """The revisions that each operator's disk has saved, from the one in force at its last save."""
        self._unwritten_documents: dict[Revision, bytes] = {}
        """Of several documents that are saved between two steps, only the last reaches the disk."""
        self._verdicts: dict[str, list[_Verdict]] = {}
        """For each epoch that an agent has applied by the end of a step, in that order."""
        self._applied_epochs: dict[str, int] = {}
        self._attempts: dict[int, Attempt] = {}
        self._attempt_documents: dict[tuple[int, str], Document] = {}
        self._derivations: set[tuple[int, bytes]] = set()
        self._secrets: dict[bytes, DeclarationIndex] = {}
        self._vote_channels: dict[bytes, dict[str, int]] = {}
        self._reported: dict[tuple[str, int], Read] = {}
        self._revoked: set[str] = set()
        """Revoked members that no epoch has taken out of force yet."""
        self._restarted: set[str] = set()
        """Those whose agents have since started again. Only the present leader still has their revocation."""
        self._failed_writers: set[str] = set()
        """The operators whose disk has been full at any time."""
        self._last_channels: dict[str, dict[str, int] | None] = {}
        self._state_epochs: dict[str, int] = {}
        self._last_epoch = self._last_term = 0

    def log(self, text: str) -> None:
        if self._trace is not None:
            self._trace(f"{self._scheduler.now:8.3f} {text}")

    def record_result(self, result: Result) -> None:
        self.history.unsynced_results.discard((result.operator, result.epoch))
        answers = self.history.results.setdefault((result.operator, result.epoch), [])
        if result not in answers:
            self.log(f"{result}")
            answers.append(result)
            if result.channels != self._last_channels.get(result.operator):
                self._last_channels[result.operator] = result.channels
                self.on_new_channels(result.operator)

    def record_read(self, read: Read) -> None:
        self.log(f"read from {read.started_at}: {read.result}")
        self.history.reads.append(read)
        if read.result.status != "pending":
            self.record_result(read.result)
            self._reported[read.result.operator, read.result.epoch] = read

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
            except EpochUnavailableError:
                if (read := self._reported.pop((driver.operator, epoch.number), None)) and (
                    has_answered or not is_full
                ):
                    self.history.refusals.append(Refusal(self._scheduler.now, read))

    def get_saved_revision(self, driver: AgentDriver) -> SavedRevision:
        """Return it with its constraints' history, also before a step has written it."""
        agent = driver.agent
        return self._revisions.get(agent.revisions.saved) or SavedRevision(
            agent.saved_revision, self._add_history(driver.operator, convert_document(agent.document))
        )

    def _add_history(self, operator: str, document: JsonObject) -> JsonObject:
        verdict = self._verdicts[operator][-1]
        refuted_base = verdict.in_force.document if verdict.in_force and verdict.is_refuted else {}
        return undo_removals(
            document, [each.document for each in self._list_ancestors(operator)], refuted_base
        )

    def _list_ancestors(self, operator: str) -> tuple[SavedRevision, ...]:
        """Return the revisions of the operator's disk from the one in force, and at least the last."""
        latest, in_force = self._latest.get(operator, ()), self._verdicts[operator][-1].in_force
        return tuple(each for each in latest if not in_force or each.number >= in_force.number) or latest[-1:]

    def _record_verdict(self, driver: AgentDriver) -> None:
        """Take only the number of the applied epoch from the agent, and its content from the history."""
        operator, number = driver.operator, driver.agent.applied_epoch
        previous = self._verdicts[operator][-1]
        if number == (previous.epoch.number if previous.epoch else 0):
            return
        epoch = next((each for each in reversed(self.history.epochs) if each.number == number), None)
        if epoch is None:
            return
        in_force = epoch.in_force.get(operator)
        since = previous.epoch.time if previous.epoch else 0.0
        if in_force is None and not self.history.was_revoked(operator, since, epoch.time):
            in_force = previous.in_force  # It has not reported to a recovering registry yet.
        whole = in_force and (in_force.whole or in_force)
        self._verdicts[operator].append(_Verdict(epoch, whole, operator in epoch.refuted))

    def _restore_verdict(self, driver: AgentDriver) -> None:
        """A crash or an old disk returns the agent to an epoch that it had applied earlier."""
        verdicts, number = self._verdicts.setdefault(driver.operator, []), driver.agent.applied_epoch
        applied = (each for each in reversed(verdicts) if each.epoch and each.epoch.number == number)
        verdicts.append(next(applied, _Verdict()))

    def _add_revision(self, driver: AgentDriver, revision: Revision, document: JsonObject) -> SavedRevision:
        operator = driver.operator
        saved = self._revisions[revision] = SavedRevision(
            revision.number, self._add_history(operator, document)
        )
        self._latest[operator] = self.history.ancestries[revision] = (*self._list_ancestors(operator), saved)
        return saved

    def _record_regained_terms(self, driver: AgentDriver) -> None:
        """After a lost disk, the history of a constraint is the part that a neighbour could return."""
        agent, submitted = driver.agent, self.history.submitted.get(driver.operator, [])
        for revision, saved in self._revisions.items():
            if agent.revisions.find_document(revision) is not None:
                entries = agent._committed.superseded.get_entries(revision.number)
                superseded = saved.document[SUPERSEDED]  # Its copies for deferred members share it.
                superseded.clear()
                superseded.update(read_superseded_terms(entries, submitted))

    def has_lost_revision(self, driver: AgentDriver, revision: SavedRevision) -> bool:
        name = format_number(revision.number)
        has_document = driver.store.get(f"document/{name}") or driver.store.get(f"delta/{name}")
        data = has_document and driver.store.get(f"revision/{name}")
        stored = data and self._revisions.get(Revision(revision.number, msgpack.decode(data)))
        return driver.operator in self.history.lost_disks and stored is not (revision.whole or revision)

    def record_loss_reports(self, driver: AgentDriver) -> None:
        if any(driver.get_counters()[name] for name in ("old_disk_count", "lost_revision_count")):
            self.history.loss_reporters.append(driver.operator)

    def record_registry_loss(self, rows: Mapping[str, bytes]) -> None:
        """The registry went back to `rows`."""
        self.history.registry_losses.append(self._scheduler.now)
        header = msgpack.decode(rows[HEADER_KEY], type=RegistryHeader) if HEADER_KEY in rows else None
        self._last_epoch = header.epoch if header else 0
        if rows and RESTORED_KEY not in rows:
            hidden = frozenset(
                lost.number
                for restored in self.history.epochs
                if restored.number == self._last_epoch
                for lost in self.history.epochs
                if self.history.is_hidden_from(lost, restored)
            )
            self.history.rollbacks.append(Rollback(self._scheduler.now, self._last_epoch, hidden=hidden))
        else:
            for rollback in self.history.rollbacks:
                rollback.revealed_at = min(rollback.revealed_at, self._scheduler.now)

    # Events

    def on_agent_start(self, driver: AgentDriver) -> None:
        self.log(f"{driver.operator} starts")
        self._applied_epochs.pop(driver.operator, None)
        self._restore_verdict(driver)
        ancestry = self.history.ancestries.get(driver.agent.revisions.saved)
        self._latest[driver.operator] = ancestry or (self.get_saved_revision(driver),)
        self._record_unsynced_results(driver)
        if driver.operator in self._revoked:
            self._revoked.remove(driver.operator)
            self._restarted.add(driver.operator)
        self.on_start(driver)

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

    def on_save(self, driver: AgentDriver) -> None:
        self._unwritten_documents[driver.agent.revisions.saved] = msgpack.encode(driver.agent.document)

    def on_agent_step(self, driver: AgentDriver, output: AgentOutput) -> None:
        self._record_attempts(driver, output)
        self._record_unwritten_derivations(driver)
        for key, data in output.writes.items():
            table, _, name = key.partition("/")
            if table == "revision" and data:
                revision = Revision(int(name), msgpack.decode(data))
                unwritten = self._unwritten_documents.pop(revision, None)
                if document := read_written_document(driver.store, output, name) or unwritten:
                    saved = self._add_revision(driver, revision, msgpack.decode(document))
                    self.history.saves.setdefault(driver.operator, []).append((self._scheduler.now, saved))
            elif table == "attempt" and data and name.partition("/")[2].startswith(LOG_PREFIX):
                self._record_derivation(int(name.partition("/")[0].partition(".")[0]), data)
            elif table == "vote" and data:
                if (values := msgpack.decode(data, type=agent_rows.Candidate).values) is not None:
                    self._vote_channels[bytes.fromhex(name)] = values
            elif key == agent_rows.HEADER_KEY and data:
                self._record_link_keys(driver.operator, msgpack.decode(data, type=agent_rows.Header).secret)
        self._record_verdict(driver)
        if driver.operator in self.history.lost_disks and any(
            key.startswith(("revision/", "superseded/")) for key in output.writes
        ):
            self._record_regained_terms(driver)
        if self._applied_epochs.get(driver.operator) != driver.agent.applied_epoch:
            self._applied_epochs[driver.operator] = driver.agent.applied_epoch
            self.read_past_epochs(driver, output.writes)

    def _record_unwritten_derivations(self, driver: AgentDriver) -> None:
        """A short search never stores its rows, which alone may hold the codebook of a sent nogood."""
        for state in driver.agent.attempts.open.values():
            for key, data in state._run._unwritten.items() if state._run else ():
                if data and key.startswith(LOG_PREFIX):
                    self._record_derivation(state.id.number, data)

    def _record_derivation(self, attempt_number: int, data: bytes) -> None:
        if (attempt_number, data) in self._derivations:
            return
        self._derivations.add((attempt_number, data))
        attempt, derivation = self._attempts[attempt_number], decode_derivation(data)
        attempt.nogoods[derivation.nogood] = None
        attempt.claim_slots[derivation.nogood.id] = derivation.claim_slots
        for codebook in derivation.codebooks:
            _add_codebook(attempt, codebook)

    def _record_attempts(self, driver: AgentDriver, output: AgentOutput) -> None:
        operator, epoch = driver.operator, driver.agent.applied_epoch
        for state in driver.agent.attempts.open.values():
            attempt_id, document = state.id, state.index.document
            if (attempt := self._attempts.get(attempt_id.number)) is None:
                attempt = self._attempts[attempt_id.number] = Attempt(attempt_id.initiators, epoch, epoch)
                self.history.attempts[attempt_id.tag] = attempt
            attempt.first_epoch = min(attempt.first_epoch, epoch)
            attempt.last_epoch = max(attempt.last_epoch, epoch)
            if self._attempt_documents.get((attempt_id.number, operator)) is not document:
                self._attempt_documents[attempt_id.number, operator] = document
                attempt.documents.setdefault(operator, []).append(convert_document(document))
            for peer, link in driver.agent.links.items():
                _add_channels(attempt.linked_channels, peer, map_values(link.peer))
                if link.state is not LinkState.VERIFIED:
                    _add_channels(
                        attempt.pinned_channels.setdefault(peer, {}), operator, map_values(link.own)
                    )
        for _, message in output.peer_messages:
            if not isinstance(message, Frame) or not (message.items or message.values):
                continue
            attempt = self._attempts[message.attempt.number]
            _add_channels(attempt.sent_channels, operator, message.values or {})
            for item in message.items:
                if isinstance(item, Backtrack):
                    attempt.nogoods[item.nogood] = None
                elif isinstance(item, SpaceNogoods):
                    attempt.nogoods.update(dict.fromkeys(item.nogoods))
                elif isinstance(item, SpaceValues) and item.cell:
                    _add_codebook(attempt, Codebook(operator, item.handle, item.cell, item.channels))

    def _record_link_keys(self, operator: str, secret: bytes) -> None:
        if secret in self._secrets:
            return
        own = self._secrets[secret] = DeclarationIndex(Document(operator, {}), secret)
        for other in self._secrets.values():
            if (peer := other.document.operator) != operator:
                key = derive_literal_key(own.get_declaration(peer), other.get_declaration(operator))
                self.history.link_keys.setdefault(operator, {})[key] = peer
                self.history.link_keys.setdefault(peer, {})[key] = operator

    def on_send(self, sender: str, receiver: str, payload: bytes) -> None:
        if self._trace is not None:
            message = decode_message(sender, receiver, payload)
            self.log(f"{sender or 'leader'} -> {receiver or 'leader'}: {message}")

    def on_leader_receive(self, operator: str, message: AgentMessage) -> None:
        if not isinstance(message, Sync):
            return
        if message.standing is Standing.CURRENT and message.state_epoch == self._state_epochs.get(operator):
            self.history.shown_states.setdefault(operator, []).append(self._scheduler.now)
        for rollback in self.history.rollbacks:
            if any(
                rollback.has_lost(each) and each.number == message.applied_epoch
                for each in self.history.epochs
            ):
                rollback.revealed_at = min(rollback.revealed_at, self._scheduler.now + MAX_TRANSACTION_S)

    def on_revocation(self, operator: str) -> None:
        self.history.revocations.setdefault(operator, []).append(self._scheduler.now)
        self._revoked.add(operator)

    def on_registry_write(self, rows: Mapping[str, bytes]) -> None:
        header = msgpack.decode(rows[HEADER_KEY], type=RegistryHeader)
        if self._last_term not in (0, header.term):
            self.history.leader_changes.append(self._scheduler.now)
            self._restarted.clear()
        self._last_term = header.term
        if header.epoch != self._last_epoch:
            self._record_epoch(header, rows)
        self._last_epoch = header.epoch
        self.is_awaiting_first_solve = header.is_held and not header.is_cold_due

    def _find_in_force(self, revision: Revision) -> SavedRevision:
        whole, deferred = self._revisions[Revision(revision.number, revision.identifier)], revision.deferred
        if not deferred:
            return whole
        return SavedRevision(whole.number, remove_neighbours(whole.document, deferred), deferred, whole)

    def _record_epoch(self, header: RegistryHeader, rows: Mapping[str, bytes]) -> None:
        records = {
            key.removeprefix("member/"): msgpack.decode(data, type=MemberRecord)
            for key, data in rows.items()
            if key.startswith("member/")
        }
        in_force = {
            name: self._find_in_force(row.in_force)
            for name, row in records.items()
            if row.in_force.number and row.standing is not Standing.UNREPORTED
        }
        self._state_epochs = {
            name: records[name].state_epoch for name in in_force if records[name].standing is Standing.CURRENT
        }
        refuted = {name: self._revisions[row.refuted] for name, row in records.items() if row.refuted.number}
        committed = {
            name: self._vote_channels[vote_id]
            for name in in_force
            if records[name].state_epoch == header.epoch
            and (data := rows.get(format_log_key(name, header.epoch)))
            for vote_id in msgpack.decode(data, type=LogEntry).votes
            if vote_id in self._vote_channels
        }
        for operator in self._revoked | (self._restarted - in_force.keys()):
            self.history.revocations[operator].append(self._scheduler.now)
        self._revoked &= in_force.keys()
        self._restarted &= in_force.keys()
        self.history.epochs.append(
            Epoch(
                header.epoch,
                (header.base_epoch, len(self.history.registry_losses)),
                self._scheduler.now,
                in_force,
                refuted,
                committed,
            )
        )
        numbers = [{name: revision.number for name, revision in each.items()} for each in (in_force, refuted)]
        self.log(
            f"epoch {header.epoch} has {numbers[0]} in force, refutes {numbers[1]} and commits {committed}"
        )
        self.on_epoch()
