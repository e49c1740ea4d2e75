"""Builds a `History` from the events of a cluster. It is the one module that reads the stores' rows."""

from collections.abc import Callable, Mapping

from msgspec import msgpack

from chanmesh.checkers.problem import JsonObject
from chanmesh.core.agent.committed import Header
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.core.agent.links import derive_literal_key
from chanmesh.core.io import AgentOutput, LeaderOutput, format_number
from chanmesh.core.leader.ledger import AttemptRecord, LedgerHeader
from chanmesh.core.leader.status import EpochSummary
from chanmesh.errors import EpochUnavailableError
from chanmesh.model.document import Document
from chanmesh.model.result import Result
from chanmesh.protocol.control import AgentMessage, LeaderMessage, MemberRecord, Revision, Sync
from chanmesh.protocol.declaration import Declaration
from chanmesh.protocol.peer import Frame, PeerMessage, get_attempt_tag
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.history import Attempt, Epoch, History, SavedRevision
from chanmesh.testing.simulator.network import COORDINATOR
from chanmesh.testing.simulator.observer import Observer
from chanmesh.testing.simulator.scheduler import Scheduler

Trace = Callable[[str], None]


def decode_message(sender: str, receiver: str, payload: bytes) -> PeerMessage | AgentMessage | LeaderMessage:
    if sender == COORDINATOR:
        return msgpack.decode(payload, type=LeaderMessage)
    if receiver == COORDINATOR:
        message: AgentMessage = msgpack.decode(payload, type=AgentMessage)
        return message
    return msgpack.decode(payload, type=PeerMessage)


class Recorder(Observer):
    def __init__(self, scheduler: Scheduler, trace: Trace | None = None) -> None:
        self.history = History()
        self.on_start: Callable[[AgentDriver], None] = lambda driver: None
        self.on_epoch: Callable[[], None] = lambda: None
        self._scheduler = scheduler
        self._trace = trace
        self._submitted: dict[tuple[str, int], JsonObject] = {}
        self._revisions: dict[Revision, SavedRevision] = {}
        self._applied_epochs: dict[str, int] = {}
        self._header = LedgerHeader(0)
        self._attempt: AttemptRecord | None = None
        self._covered: dict[str, Revision] = {}
        self._attempts: dict[tuple[int, int], Attempt] = {}
        self._declarations: dict[tuple[str, str], dict[bytes, Declaration]] = {}
        self._undetected_loss: LedgerHeader | None = None
        """The header to which the registry silently went back, until a new lineage replaces it."""
        self._has_evidence_of_loss = False

    @property
    def is_decided_by_prior(self) -> bool:
        """Whether an earlier attempt derived the last epoch's refutation."""
        return self._header.refutation is not None and self._header.refutation.source is not None

    def log(self, text: str) -> None:
        if self._trace is not None:
            self._trace(f"{self._scheduler.now:8.3f} {text}")

    def record_submission(self, operator: str, revision: SavedRevision) -> None:
        self._submitted[operator, revision.number] = revision.document

    def record_result(self, result: Result) -> None:
        answers = self.history.results.setdefault((result.operator, result.epoch), [])
        if result not in answers:
            self.log(f"{result}")
            answers.append(result)

    def read_past_epochs(self, driver: AgentDriver) -> None:
        for epoch in self.history.epochs:
            try:
                self.record_result(driver.agent.get_result(epoch.number))
            except EpochUnavailableError:
                continue

    def record_registry_loss(self, rows: Mapping[str, bytes], is_announced: bool) -> None:
        """The registry went back to `rows`."""
        header = msgpack.decode(rows["header"], type=LedgerHeader) if rows else LedgerHeader(0)
        has_lost_attempts = (header.epoch, header.last_attempt) != (
            self._header.epoch,
            self._header.last_attempt,
        )
        self._undetected_loss = header if has_lost_attempts and not is_announced else None
        self._header = header
        self._attempt = _decode_attempt(rows)
        self._covered = {name: record.covered for name, record in _decode_records(rows).items()}

    # Events

    def on_agent_start(self, driver: AgentDriver) -> None:
        self.log(f"{driver.operator} starts")
        self._applied_epochs.pop(driver.operator, None)
        self.on_start(driver)

    def on_agent_step(self, driver: AgentDriver, output: AgentOutput) -> None:
        operator = driver.operator
        for key, data in output.writes.items():
            table, _, name = key.partition("/")
            if table == "revision" and data is not None:
                revision = Revision(int(name), msgpack.decode(data))
                self._revisions[revision] = SavedRevision(int(name), self._submitted[operator, int(name)])
            elif table == "attempt" and "/log/" in key and data is not None:
                header = msgpack.decode(
                    output.writes.get("header") or driver.store.rows["header"], type=Header
                )
                number = driver.agent.get_status().attempt
                assert number is not None
                self._attempts[header.lineage, number].derivations.append(data)
                # An author can seal a literal before its own half of the link secret is on the wire.
                sharing = DeclarationIndex(Document(operator, {}), header.secret)
                for peer in [sender for sender, receiver in self._declarations if receiver == operator]:
                    self._record_link_keys(operator, peer, sharing.get_declaration(peer))
        for peer, frame in (*output.peer_messages, *output.synced_peer_messages):
            if not isinstance(frame, Frame):
                continue
            if attempt := self._attempts.get((frame.attempt.lineage, frame.attempt.number)):
                attempt.changed.add(operator)
            if frame.offer is not None and frame.offer.declaration is not None:
                self._record_link_keys(operator, peer, frame.offer.declaration)
        if self._applied_epochs.get(operator) != driver.agent.applied_epoch:
            self._applied_epochs[operator] = driver.agent.applied_epoch
            self.read_past_epochs(driver)

    def _record_link_keys(self, sender: str, receiver: str, declaration: Declaration) -> None:
        declarations = self._declarations.setdefault((sender, receiver), {})
        if declaration.nonce not in declarations:
            declarations[declaration.nonce] = declaration
            for other in self._declarations.get((receiver, sender), {}).values():
                for owner in (sender, receiver):
                    self.history.link_keys.setdefault(owner, []).append(
                        derive_literal_key(declaration, other)
                    )

    def on_send(self, sender: str, receiver: str, payload: bytes) -> None:
        if self._trace is not None:
            message = decode_message(sender, receiver, payload)
            self.log(f"{sender or 'leader'} -> {receiver or 'leader'}: {message}")

    def on_leader_start(self) -> None:
        self._has_evidence_of_loss = False

    def on_leader_receive(self, sender: str, payload: bytes, holds_lease: bool) -> None:
        restored = self._undetected_loss
        if restored is not None and holds_lease:
            message = decode_message(sender, COORDINATOR, payload)
            if isinstance(message, Sync) and (
                message.applied_epoch > restored.epoch
                or (message.lineage == restored.lineage and message.highest_attempt > restored.last_attempt)
            ):
                self._has_evidence_of_loss = True

    def on_leader_step(self, output: LeaderOutput, holds_lease: bool) -> None:
        is_uninformed = self._undetected_loss is not None and holds_lease and not self._has_evidence_of_loss
        if is_uninformed and (output.messages or "attempt" in output.writes):
            self.log("the registry resumes without evidence of its loss")
            self.history.is_forked, self._undetected_loss = True, None

    def on_registry_write(self, rows: Mapping[str, bytes]) -> None:
        header = msgpack.decode(rows["header"], type=LedgerHeader)
        if header.lineage != self._header.lineage:
            self.log(f"lineage {header.lineage} starts after epoch {header.base_epoch}")
            self._header, self._covered = LedgerHeader(header.lineage, epoch=header.base_epoch), {}
            if header.base_epoch:
                self._undetected_loss = None
        for number in range(self._header.epoch + 1, header.epoch + 1):
            self._record_epoch(number, header, rows)
        self._header, attempt = header, _decode_attempt(rows)
        if attempt != self._attempt:
            self.log(f"open attempt: {attempt}")
            self._attempt = attempt
            if attempt is not None:
                self._record_attempt(attempt, rows)

    def _record_attempt(self, opened: AttemptRecord, rows: Mapping[str, bytes]) -> None:
        revisions = {operator: record.solved for operator, record in _decode_records(rows).items()}
        revisions |= {operator: request.revision for operator, request in opened.requests.items()}
        attempt = Attempt(
            opened.attempt.number,
            get_attempt_tag(opened.attempt.origin),
            max((epoch.number for epoch in self.history.epochs if epoch.is_solved), default=0),
            {
                operator: self._revisions[revision]
                for operator, revision in revisions.items()
                if revision.number and operator not in opened.removed
            },
            {*opened.requests, *opened.removed},
            [],
        )
        self._attempts[opened.attempt.lineage, attempt.number] = attempt
        self.history.attempts.append(attempt)

    def _record_epoch(self, number: int, header: LedgerHeader, rows: Mapping[str, bytes]) -> None:
        """One transaction can decide several epochs, so `rows` may be ahead of epoch `number`."""
        records = _decode_records(rows)
        for operator, record in records.items():
            for epoch, revision in ((record.vote_epoch, record.solved), *record.refuted):
                if epoch == number:
                    self._covered[operator] = revision
        for operator in msgpack.decode(rows.get(f"reset/{format_number(number)}", b"\x90")):
            if operator not in records:
                self._covered.pop(operator, None)
        is_solved = (
            msgpack.decode(rows[f"epoch/{format_number(number)}"], type=EpochSummary).verdict == "solved"
        )
        removed = self._attempt.removed if self._attempt and not is_solved else ()
        covered = {
            operator: self._revisions[revision]
            for operator, revision in self._covered.items()
            if revision.number
        }
        self.history.epochs.append(
            Epoch(number, header.lineage, self._scheduler.now, is_solved, covered, removed)
        )
        numbers = {operator: revision.number for operator, revision in covered.items()}
        self.log(f"epoch {number} is {'solved' if is_solved else 'unsatisfiable'} and covers {numbers}")
        self.on_epoch()


def _decode_attempt(rows: Mapping[str, bytes]) -> AttemptRecord | None:
    return msgpack.decode(rows["attempt"], type=AttemptRecord) if "attempt" in rows else None


def _decode_records(rows: Mapping[str, bytes]) -> dict[str, MemberRecord]:
    return {
        key.removeprefix("member/"): msgpack.decode(data, type=MemberRecord)
        for key, data in rows.items()
        if key.startswith("member/")
    }
