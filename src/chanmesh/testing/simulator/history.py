"""What one simulated run did and answered: the only input of the checkers.

It holds the clients' requests and replies, the injected faults and the registry's decisions. No entry
changes once it is recorded, and none is copied from what an agent believes about its past.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from math import inf
from typing import Literal, NamedTuple

from chanmesh.checkers.held import rebuild_document
from chanmesh.checkers.neighbours import remove_neighbours
from chanmesh.checkers.problem import SUPERSEDED, JsonObject
from chanmesh.core.leader.archive import EpochRecord
from chanmesh.model.explanation import Explanation
from chanmesh.model.result import AgentStatus, Result, Retuning
from chanmesh.model.what_if import WhatIfBudget, WhatIfResult
from chanmesh.testing.air.log import AirLog
from chanmesh.wire.fields import Codebook, Slots
from chanmesh.wire.search import Nogood

Cell = tuple[str, str]

MAX_TRANSACTION_S = 0.05
"""A registry transaction that began before an event commits within this time."""


class SavedRevision(NamedTuple):
    number: int
    document: JsonObject
    """The saved document.

    Its section `SUPERSEDED` has the earlier terms that must bind if the neighbour has accepted them.
    """
    save_index: int = -1
    """The index in `History.saves`, or -1 for no revision. A lost disk can make `number` ambiguous."""
    possible_terms: JsonObject = {}  # noqa: RUF012
    """The earlier terms that may bind. They exceed those of `document` only after a lost disk."""
    deferred: tuple[str, ...] = ()
    """The members whose declarations are left out of `document`."""
    held: dict[str, int] = {}  # noqa: RUF012
    """For each entry that `document` has from another save, the index of that save."""
    variant: int = 0
    """Distinguishes the states in force of one save."""
    holds_moves: bool = False
    """Some cells may stay on withdrawn channels."""

    @property
    def strictest(self) -> JsonObject:
        """`document` with `possible_terms`. A refutation may rest on them."""
        return self.document | {SUPERSEDED: self.possible_terms}


class Request(NamedTuple):
    """A client's write."""

    file: JsonObject
    is_forced: bool = True
    is_confirmation: bool = False
    """The member was frozen."""
    omits_consent: bool = False
    """The file has no sections `accepted` and `declined`."""
    defers_offline: bool = False
    is_patch: bool = False
    """`file` is the result of an edit of the document that the agent served."""


@dataclass(slots=True)
class Save:
    """A revision that an agent has created. A crash can erase it until it is acknowledged."""

    time: float
    revision: SavedRevision
    parent_index: int
    """The index of the save that the agent served until then, or -1."""
    request: Request | None
    """None if the agent saved its document again by itself."""
    acknowledged_at: float = inf
    confirmed_at: float = inf
    """When the reply promised that the locks of the revision hold."""


class Epoch(NamedTuple):
    """A decision, as the registry committed it."""

    number: int
    history_id: int
    """The number of registry faults before it."""
    time: float
    in_force: dict[str, SavedRevision]
    """After a registry fault, an entry is outdated until its member has reported."""
    refuted: dict[str, SavedRevision]
    committed: dict[str, dict[str, int]]
    """The channels of the votes that it commits. Their agents may lose them before they report them."""
    vote_times: dict[str, float] = {}  # noqa: RUF012
    """When each of those votes was cast."""


class OperatorState(NamedTuple):
    """A revision in force with its channels, as `epoch` committed them or its agent gave them."""

    epoch: Epoch
    revision: SavedRevision
    channels: dict[str, int]


@dataclass(slots=True)
class Attempt:
    initiators: tuple[str, ...]
    first_epoch: int
    """The oldest epoch that a participant had applied."""
    last_epoch: int
    documents: dict[str, list[JsonObject]] = field(default_factory=dict)
    """The documents with which each operator took part. An epoch can replace one while the attempt runs."""
    nogoods: dict[Nogood, None] = field(default_factory=dict)
    """The nogoods that were sent or logged."""
    claim_slots: dict[bytes, tuple[Slots, ...]] = field(default_factory=dict)
    """The slots that each logged nogood's claim names, by the nogood's id."""
    codebooks: dict[tuple[str, bytes], Codebook] = field(default_factory=dict)
    """By (owner, handle)."""
    linked_channels: dict[Cell, set[int]] = field(default_factory=dict)
    """The channels that the participants' committed links held for their neighbours' cells."""
    pinned_channels: dict[str, dict[Cell, set[int]]] = field(default_factory=dict)
    """For each neighbour, the channels of the participants' own ends of their unverified links to it."""
    sent_channels: dict[Cell, set[int]] = field(default_factory=dict)
    """The tentative channels that the participants sent."""


class Read(NamedTuple):
    """A read of the latest epoch."""

    started_at: float
    ended_at: float
    result: Result
    save_index: int
    """The index of the save whose document the agent served at `ended_at`, or -1."""


class Refusal(NamedTuple):
    """An agent did not answer for the epoch of `read` by number, although it had reported it."""

    time: float
    read: Read


class Restart(NamedTuple):
    """An agent started, and served `document` as the revision of the save `save_index`."""

    operator: str
    time: float
    save_index: int
    document: JsonObject


class DiskFault(NamedTuple):
    """A store was replaced by its copy from `backup_time`."""

    time: float
    kind: Literal["lost", "restored", "rolled_back"]
    """`rolled_back` is silent, and `restored` uses the command `restore`."""
    backup_time: float = -inf
    has_key: bool = True


class RegistryFault(NamedTuple):
    """The registry was replaced by its copy from `backup_time`, or by an empty one."""

    time: float
    backup_time: float = -inf


class Snapshot(NamedTuple):
    """The latest result of each running agent, with the newest revision that each had saved."""

    results: dict[str, Result]
    saved: dict[str, SavedRevision]
    audit_state: str | None
    """None unless the last epoch refutes a revision."""
    statuses: dict[str, AgentStatus]
    states: dict[str, OperatorState]
    """The last known state of each member."""
    frozen: frozenset[str]
    """The members that have asked for a document, and whose replacement is not in force."""
    deferring: frozenset[str]
    """The members whose saved revision was applied with `--defer-offline`."""
    withdrawn: frozenset[int]
    """The channels that the band plan lacks."""
    pending_saves: dict[str, list[set[str]]] = {}  # noqa: RUF012
    """The entries that each save has changed, from the last that was in force whole to the saved one."""
    past_deferrers: frozenset[str] = frozenset()
    """The operators whose revision in force has ever deferred a member."""
    pending_revisions: dict[str, list[JsonObject]] = {}  # noqa: RUF012
    """The documents of `pending_saves`, newest first, and the one before them."""


class Probe(NamedTuple):
    """One action on a settled cooperative, with the results before and after it."""

    action: str
    offline: str | None
    before: Snapshot
    after: Snapshot
    may_retune: bool


class WhatIf(NamedTuple):
    """A what-if on a settled cooperative, and then the save of the same document."""

    document: JsonObject
    result: WhatIfResult | None
    before: Snapshot
    after: Snapshot
    after_save: Snapshot
    may_time_out: bool
    """The network lost or delayed messages."""
    budgets: dict[str, WhatIfBudget]
    """What each agent had charged to the asker, after the what-if."""


class TimedRequest(NamedTuple):
    """A request that needs no faulty operator."""

    description: str
    started_at: float
    latency_s: float
    """The measurement ends just after `timeout_s`."""
    timeout_s: float


@dataclass(slots=True)
class History:
    starts_unsatisfiable: bool = False
    air: AirLog | None = None
    """None in a run without radios."""
    saves: dict[str, list[Save]] = field(default_factory=dict)
    epochs: list[Epoch] = field(default_factory=list)
    attempts: dict[bytes, Attempt] = field(default_factory=dict)
    """The attempts, keyed by tag."""
    link_keys: dict[str, dict[bytes, str]] = field(default_factory=dict)
    """For each operator, every key that can seal a literal about its cells, with the link's other end."""
    results: dict[tuple[str, int], list[Result]] = field(default_factory=dict)
    """(operator, epoch) to each distinct answer that the operator's agent gave for the epoch."""
    unsynced_results: set[tuple[str, int]] = field(default_factory=set)
    """The keys of `results` that a crash erased before their fsync, so that no read could return them."""
    reads: list[Read] = field(default_factory=list)
    refusals: list[Refusal] = field(default_factory=list)
    """The refusals, except those of epochs that more than `history_length` changes have displaced."""
    restarts: list[Restart] = field(default_factory=list)
    refused_files: dict[str, tuple[float, JsonObject]] = field(default_factory=dict)
    """The last file of each operator that its agent refused as invalid even after a correction, and when."""
    freezes: dict[str, list[float]] = field(default_factory=dict)
    """The times at which each agent began to ask its operator for a document."""
    settled: list[Snapshot] = field(default_factory=list)
    """Taken with every agent up and connected, when the results were final or the timeout had passed."""
    explanations: list[list[Explanation]] = field(default_factory=list)
    """Every agent's, for each settled snapshot whose audit is verified."""
    probes: list[Probe] = field(default_factory=list)
    timed_requests: list[TimedRequest] = field(default_factory=list)
    what_ifs: list[WhatIf] = field(default_factory=list)
    unexplained_stall_count: int = 0
    """Attempts that the leader retried for silence, although nothing was lost and nobody left."""
    unexplained_recovery_count: int = 0
    """Agents and registries that found their state behind, although no disk was replaced."""
    band_plans: list[tuple[float, frozenset[int]]] = field(default_factory=lambda: [(0.0, frozenset())])
    """The time of each publication, with the channels that the plan lacks."""
    announcements: list[tuple[float, frozenset[int]]] = field(default_factory=list)
    """From each time on: the channels that an announced plan lacks."""
    expirations: list[tuple[float, frozenset[int]]] = field(default_factory=lambda: [(0.0, frozenset())])
    """From each time on: the channels whose deadline has passed."""
    modes: list[tuple[float, bool]] = field(default_factory=list)
    """From each time on: whether the cooperative is in the observation mode."""
    heard_modes: dict[str, list[tuple[float, bool]]] = field(default_factory=dict)
    """For each agent, from each time on: whether its copy of the policy has the observation mode."""
    applied_epochs: dict[str, list[tuple[float, int]]] = field(default_factory=dict)
    """For each agent, from each time on: its applied epoch."""
    verdicts: dict[int, tuple[str, int]] = field(default_factory=dict)
    """The cooperative's verdict and number of conflicts in each epoch."""
    epoch_records: dict[int, EpochRecord] = field(default_factory=dict)
    retunings: dict[tuple[str, int], list[Retuning]] = field(default_factory=dict)
    """By (operator, epoch), as the agent has listed them."""
    cancelled_announcements: list[tuple[Snapshot, Snapshot]] = field(default_factory=list)
    """The settled cooperative before an announcement, and after its cancellation."""
    disk_faults: dict[str, list[DiskFault]] = field(default_factory=dict)
    registry_faults: list[RegistryFault] = field(default_factory=list)
    cold_starts: list[float] = field(default_factory=list)
    """The times at which a leader without continuity started, other than the first."""
    revocations: dict[str, list[float]] = field(default_factory=dict)
    """When each operator was revoked, and each later epoch until it is out of force or starts again."""

    def get_save(self, operator: str, revision: SavedRevision) -> Save:
        return self.saves[operator][revision.save_index]

    def get_completed_document(self, operator: str, revision: SavedRevision) -> JsonObject:
        """Return the document of `revision` with its declarations to the deferred members."""
        saves = self.saves[operator]
        document = saves[revision.save_index].revision.document
        return rebuild_document(
            document, revision.held, lambda index: saves[index].revision.document if index >= 0 else {}
        )

    def iterate_ancestors(self, operator: str, index: int) -> Iterator[Save]:
        """Yield the save `index` and the saves that its store had served before, the newest first."""
        while index >= 0:
            yield (save := self.saves[operator][index])
            index = save.parent_index

    def list_disk_faults(self, operator: str, since: float, until: float) -> list[DiskFault]:
        return [each for each in self.disk_faults.get(operator, ()) if since <= each.time <= until]

    def was_disk_lost(self, operator: str, since: float, until: float) -> bool:
        return bool(self.list_disk_faults(operator, since, until))

    def was_revoked(self, operator: str, since: float, until: float) -> bool:
        return any(since <= time <= until for time in self.revocations.get(operator, ()))

    def was_registry_lost(self, since: float, until: float) -> bool:
        return any(since <= each.time <= until for each in self.registry_faults)

    def has_cold_start(self, since: float, until: float) -> bool:
        return any(since <= time <= until for time in self.cold_starts)

    def find_last_read(self, operator: str, until: float, has_channels: bool = False) -> Read | None:
        reads = (each for each in reversed(self.reads) if each.result.operator == operator)
        return next(
            (each for each in reads if each.ended_at <= until and (each.result.channels or not has_channels)),
            None,
        )

    def find_last_epoch(self, until: float) -> Epoch | None:
        return next((each for each in reversed(self.epochs) if each.time <= until), None)

    def is_link_verified(self, epoch: Epoch, operator: str, peer: str) -> bool:
        """Return whether `operator` answered for `epoch` with channels, and did not list `peer`."""
        answers = self.results.get((operator, epoch.number), ())
        return any(each.channels is not None and peer not in each.unverified for each in answers)

    def list_documents(self, epoch: Epoch) -> dict[str, JsonObject]:
        """Return the documents in force, without the links whose ends can be of different histories.

        After a registry fault, a link counts if both members have reported, and an answer vouches for it.
        """
        documents = {name: revision.document for name, revision in epoch.in_force.items()}
        if not epoch.history_id:
            return documents
        states = {name: next(self.iterate_states(name, epoch), None) for name in documents}
        reported = {
            name for name, state in states.items() if state and state.epoch.history_id == epoch.history_id
        }

        def is_vouched(name: str, peer: str) -> bool:
            is_verified = self.is_link_verified(epoch, name, peer) or self.is_link_verified(epoch, peer, name)
            return is_verified and reported.issuperset((name, peer))

        return {
            name: remove_neighbours(document, [peer for peer in documents if not is_vouched(name, peer)])
            for name, document in documents.items()
        }

    def iterate_states(self, operator: str, last: Epoch) -> Iterator[OperatorState]:
        """Yield the known states of `operator` from epoch `last` backwards, up to its revocation."""
        for epoch in reversed(self.epochs):
            if epoch.time > last.time or operator not in epoch.in_force:
                continue
            if self.was_revoked(operator, epoch.time, last.time) and operator not in last.in_force:
                return
            answers = self.results.get((operator, epoch.number), ())
            reported = next((answer.channels for answer in answers if answer.channels is not None), None)
            if (channels := epoch.committed.get(operator, reported)) is not None:
                yield OperatorState(epoch, epoch.in_force[operator], channels)

    def list_current_states(self, operator: str, last: Epoch) -> list[OperatorState]:
        """Return the states that `operator` may have in epoch `last`, from the newest to a final one."""
        states = []
        for state in self.iterate_states(operator, last):
            states.append(state)
            if self.is_final(operator, state, last):
                break
        return states

    def is_refutation_copied(self, epoch: Epoch, operator: str) -> bool:
        """Return whether `epoch` only has the refutation of `operator` from an old registry."""
        if not epoch.history_id or operator not in epoch.refuted:
            return False
        restored = self.find_last_epoch(self.registry_faults[epoch.history_id - 1].backup_time)
        since = [
            each for each in self.epochs if each.history_id == epoch.history_id and each.time <= epoch.time
        ]
        return restored is not None and all(
            each.refuted.get(operator) == epoch.refuted[operator] for each in (restored, *since)
        )

    def list_outdated_refutations(self, epoch: Epoch) -> list[str]:
        """Return the owners of the copied refutations in `epoch` that no answer repeats."""
        return [
            name
            for name, revision in epoch.refuted.items()
            if self.is_refutation_copied(epoch, name)
            and all(each.revision != revision.number for each in self.results.get((name, epoch.number), ()))
        ]

    def is_final(self, operator: str, state: OperatorState, last: Epoch) -> bool:
        """A registry fault before epoch `last` can undo a commit until its agent has stored it."""
        key = (operator, state.epoch.number)
        is_stored = key in self.results and key not in self.unsynced_results
        return is_stored or state.epoch.history_id == last.history_id
