"""What one simulated run did and answered: the only input of the checkers."""

from collections.abc import Hashable, Iterator
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from chanmesh.checkers.neighbours import remove_neighbours
from chanmesh.checkers.problem import SUPERSEDED, JsonObject
from chanmesh.model.explanation import Explanation
from chanmesh.model.result import AgentStatus, Result
from chanmesh.model.what_if import WhatIfBudget, WhatIfResult
from chanmesh.testing.simulator.oracle import is_component_satisfiable, restrict_document
from chanmesh.wire.fields import Codebook, Slots
from chanmesh.wire.search import Nogood

Cell = tuple[str, str]

MAX_TRANSACTION_S = 0.05
"""A registry transaction that began before an event commits within this time."""
MAX_BATCH_DELAY_S = 1.25
"""A leader with the slowest clock acts on a sync within this time."""


class SavedRevision(NamedTuple):
    number: int
    document: JsonObject
    deferred: tuple[str, ...] = ()
    """The members whose declarations are left out of `document`."""
    whole: "SavedRevision | None" = None
    """With `deferred`: the revision as it was saved."""


class Epoch(NamedTuple):
    """A decision, as the registry committed it."""

    number: int
    history_id: tuple[int, int]
    """(the epoch of the last recovery, how often the registry has lost state)."""
    time: float
    in_force: dict[str, SavedRevision]
    refuted: dict[str, SavedRevision]
    committed: dict[str, dict[str, int]]
    """The channels of the votes that it commits. Their agents may lose them before they report them."""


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
    """Those with which each operator took part. An epoch can replace one while the attempt runs."""
    nogoods: dict[Nogood, None] = field(default_factory=dict)
    """Those that were sent or logged."""
    claim_slots: dict[bytes, tuple[Slots, ...]] = field(default_factory=dict)
    """Those that each logged nogood's claim names, by its id."""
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
    acknowledged_revision: int
    """The operator's last acknowledged revision when the read started, or 0 if its disk lost that."""


class Refusal(NamedTuple):
    """An agent did not answer for the epoch of `read` by number, although it had reported it."""

    time: float
    read: Read


class Restart(NamedTuple):
    """An agent started on the disk that it had before."""

    operator: str
    time: float
    acknowledged: SavedRevision
    found: SavedRevision
    """The store's newest revision."""
    later: list[SavedRevision]
    """The saves after `acknowledged`, whose acknowledgements the crash prevented."""


class Lock(NamedTuple):
    """The acknowledged `revision` locks `cell` on the channel that it had in force at `time`."""

    time: float
    operator: str
    revision: int
    cell: str
    channel: int


@dataclass(slots=True)
class Rollback:
    """The registry silently went back to `epoch`. Only a member that applied a later one can tell."""

    time: float
    epoch: int
    revealed_at: float = inf
    """When the leader first heard from such a member."""
    hidden: frozenset[int] = frozenset()
    """The older epochs that an earlier rollback had hidden when `epoch` was decided."""

    def has_lost(self, epoch: Epoch) -> bool:
        return (epoch.number > self.epoch and epoch.time < self.time) or epoch.number in self.hidden


class Snapshot(NamedTuple):
    """The latest result of each running agent, with the newest revision that each had saved."""

    results: dict[str, Result]
    saved: dict[str, SavedRevision]
    audit_state: str | None
    """None unless the last epoch refutes a revision."""
    statuses: dict[str, AgentStatus]
    states: dict[str, OperatorState]
    """The last known state of each member."""
    lost_documents: frozenset[str]
    """The members whose disk was replaced by one that lacks the revision of that state."""
    earlier_states: list[tuple[str, OperatorState]]
    """Those of the same members that a neighbour's unverified link still holds after a second loss."""
    withdrawn: frozenset[int]
    """The channels that the band plan lacks."""
    is_registry_lost: bool
    removed: frozenset[str] = frozenset()
    """The names that the cooperative has revoked."""
    has_leader_changed: bool = False
    """A name without channels may then have had some in an epoch that a silent rollback lost."""
    lost_revisions: tuple[tuple[str, JsonObject], ...] = ()
    """The documents that each operator had in force before its last disk loss, or lost with a registry."""

    def has_lost_end(self, *ends: str) -> bool:
        """Return whether one of `ends` may have lost its channels, and so cannot verify a link.

        After a lost registry, an old disk from before its first commit looks like that of a new member.
        """
        return any(
            (name in self.states or self.is_registry_lost)
            and name in self.results
            and not self.results[name].channels
            for name in ends
        )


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
    submitted: dict[str, list[JsonObject]] = field(default_factory=dict)
    """The documents that each operator gave to its agent."""
    ancestries: dict[Hashable, tuple[SavedRevision, ...]] = field(default_factory=dict)
    """For each save: the revisions of its disk, from the one that the agent knew to be in force to itself."""
    saves: dict[str, list[tuple[float, SavedRevision]]] = field(default_factory=dict)
    """The revisions that each agent wrote, with the time."""
    terms_at_losses: list[tuple[float, SavedRevision, JsonObject]] = field(default_factory=list)
    """The earlier terms that each save had at each loss of its disk. Regained terms replace them later."""
    epochs: list[Epoch] = field(default_factory=list)
    attempts: dict[bytes, Attempt] = field(default_factory=dict)
    """By tag."""
    link_keys: dict[str, dict[bytes, str]] = field(default_factory=dict)
    """For each operator, every key that can seal a literal about its cells, with the link's other end."""
    results: dict[tuple[str, int], list[Result]] = field(default_factory=dict)
    """(operator, epoch) to each distinct answer that the operator's agent gave for the epoch."""
    unsynced_results: set[tuple[str, int]] = field(default_factory=set)
    """The keys of `results` that a crash erased before their fsync, so that no read could return them."""
    reads: list[Read] = field(default_factory=list)
    refusals: list[Refusal] = field(default_factory=list)
    """Without those of epochs that more than `history_length` changes have displaced."""
    restarts: list[Restart] = field(default_factory=list)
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
    loss_reporters: list[str] = field(default_factory=list)
    """The operators whose agents have taken their disk for an old one, or found a revision missing."""
    lost_disks: dict[str, list[float]] = field(default_factory=dict)
    """The times at which each operator's disk was replaced by an old or empty one."""
    locks: list[Lock] = field(default_factory=list)
    band_plans: list[tuple[float, frozenset[int]]] = field(default_factory=lambda: [(0.0, frozenset())])
    """The time of each publication, with the channels that the plan lacks."""
    registry_losses: list[float] = field(default_factory=list)
    leader_changes: list[float] = field(default_factory=list)
    shown_states: dict[str, list[float]] = field(default_factory=dict)
    """When the leader received a sync in which each member's store held its state in force."""
    rollbacks: list[Rollback] = field(default_factory=list)
    revocations: dict[str, list[float]] = field(default_factory=dict)
    """When each operator was revoked, and each later epoch until it is out of force or starts again."""

    @property
    def has_lost_disk(self) -> bool:
        return bool(self.lost_disks)

    def record_disk_loss(self, operator: str, time: float) -> None:
        self.lost_disks.setdefault(operator, []).append(time)
        for _, saved in self.saves.get(operator, ()):
            self.terms_at_losses.append((time, saved, dict(saved.document[SUPERSEDED])))

    def was_disk_lost(self, operator: str, since: float, until: float) -> bool:
        return any(since <= time <= until for time in self.lost_disks.get(operator, ()))

    def was_revoked(self, operator: str, since: float, until: float) -> bool:
        return any(since <= time <= until for time in self.revocations.get(operator, ()))

    def was_registry_lost(self, since: float, until: float) -> bool:
        return any(since <= time <= until for time in self.registry_losses)

    def may_hide_state(self, operator: str, time: float) -> bool:
        """Return whether the leader at `time` cannot exclude that a rollback lost a state of `operator`."""
        starts = [each for each in self.leader_changes if each <= time]
        shown = self.shown_states.get(operator, ())
        return bool(starts) and not any(starts[-1] <= each < time - MAX_BATCH_DELAY_S for each in shown)

    def has_lost_state(self, operator: str, epoch: Epoch) -> bool:
        """Return whether the disk of `operator` was replaced between its last commit and `epoch`."""
        times = [each.time for each in self.epochs if operator in each.committed and each.time <= epoch.time]
        return self.was_disk_lost(operator, max(times, default=0.0), epoch.time)

    def get_save_time(self, operator: str, revision: SavedRevision) -> float:
        return min(time for time, each in self.saves[operator] if each == (revision.whole or revision))

    def is_hidden_from(self, lost: Epoch, epoch: Epoch) -> bool:
        """Return whether the registry decided `epoch` while nothing could tell it that it had lost `lost`."""
        return any(
            each.has_lost(lost) and each.time < epoch.time <= each.revealed_at for each in self.rollbacks
        )

    def list_documents(self, epoch: Epoch) -> dict[str, JsonObject]:
        """Return the documents in force, without the links that no answer for `epoch` vouches for.

        After a lost registry, the two ends of a link can be of different epochs. If both lost their disks,
        nobody holds the link. Each answer then has to list the other end as unverified.
        """
        documents = {name: revision.document for name, revision in epoch.in_force.items()}
        is_registry_lost = self.was_registry_lost(0.0, epoch.time)
        lost = {name for name in documents if is_registry_lost or self.was_disk_lost(name, 0.0, epoch.time)}
        if len(lost) < 2:
            return documents
        vouched = {
            frozenset((name, peer))
            for name in documents
            for answer in self.results.get((name, epoch.number), ())
            for peer in documents.keys() - set(answer.unverified)
            if answer.channels is not None
        }
        return {
            name: remove_neighbours(
                document, [peer for peer in lost if name in lost and {name, peer} not in vouched]
            )
            for name, document in documents.items()
        }

    def has_contradiction(self, operator: str, epoch: Epoch, time: float) -> bool:
        """Return whether the revisions in force around `operator` fail under the band plan of `time`."""
        withdrawn = [channels for start, channels in self.band_plans if start <= time][-1]
        documents = {
            name: restrict_document(revision.document, withdrawn, state.channels if state else None)
            for name, revision in epoch.in_force.items()
            for state in [next(self.iterate_states(name, epoch), None)]
        }
        return not is_component_satisfiable(documents, operator)

    def iterate_states(self, operator: str, last: Epoch) -> Iterator[OperatorState]:
        """Yield the known states of `operator` from epoch `last` backwards, up to its revocation."""
        for epoch in reversed(self.epochs):
            if epoch.number > last.number or operator not in epoch.in_force:
                continue
            if self.was_revoked(operator, epoch.time, last.time) and operator not in last.in_force:
                return
            answers = self.results.get((operator, epoch.number), ())
            reported = next((answer.channels for answer in answers if answer.channels is not None), None)
            if (channels := epoch.committed.get(operator, reported)) is not None:
                yield OperatorState(epoch, epoch.in_force[operator], channels)
