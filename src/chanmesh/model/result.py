"""What an agent tells its own operator."""

from collections.abc import Mapping
from typing import Literal

from msgspec import Struct

from chanmesh.model.band_plan import BandPlan
from chanmesh.model.connectivity import Connectivity
from chanmesh.model.rules import Constraint
from chanmesh.model.what_if import NeighbourWhatIf

ResultStatus = Literal["solved", "unsatisfiable", "incomplete", "pending", "unconfirmed"]
"""Only the commands use `unconfirmed`, for `AgentStatus.last_known`. The API answers 503 instead."""
AgentState = Literal[
    "connecting",
    "idle",
    "queued",
    "searching",
    "blocked",
    "cancelled",
    "refuted",
    "recovering",
    "frozen",
    "unavailable",
    "revoked",
]
UnboundCause = Literal["waiting", "declined", "refuted", "unverified", "absent"]
RetuningCause = Literal["edit", "band_plan", "rule", "constraint", "search", "unknown"]
NeighbourAction = Literal["move", "change", "own_change", "conflict"]
"""`glossary` describes the values of these four."""

ChannelChanges = Mapping[str, tuple[int | None, int | None]]
"""Cell to (old channel, new channel). None means that the cell is absent."""


def compare_assignments(old: Mapping[str, int], new: Mapping[str, int]) -> ChannelChanges:
    pairs = ((cell, (old.get(cell), new.get(cell))) for cell in sorted({*old, *new}))
    return {cell: pair for cell, pair in pairs if pair[0] != pair[1]}


class InForce(Struct, frozen=True):
    """The channels that an epoch gives an operator's last solved revision."""

    revision: int
    assignment: dict[str, int]


class Result(Struct, frozen=True, omit_defaults=True):
    """One agent's answer for one epoch. `revision` is the revision that the epoch covers."""

    operator: str
    epoch: int
    revision: int
    status: ResultStatus
    assignment: dict[str, int] | None = None
    unbound: tuple[str, ...] = ()
    """Names of this operator's constraints that do not bind. `AgentStatus.unbound_causes` says why."""
    saved_revision: int | None = None
    """With status `pending`: the revision that no epoch covers yet."""
    in_force: InForce | None = None
    """With status `pending` or `unsatisfiable`: the channels to use, if any revision was solved."""
    excluded: tuple[str, ...] = ()
    """Consented constraints on this operator's cells that the epoch leaves out with a refuted revision.

    A neighbour's constraint is named "operator/name".
    """
    unverified: tuple[str, ...] = ()
    """Neighbours whose constraints and consent are unknown.

    They have been offline since the document first named them, or since state was lost.
    """
    refuted_count: int = 0
    """How many operators' saved revisions the epoch leaves out as refuted."""
    latest_epoch: int | None = None
    """Set only if `?after=` replays an earlier change, so that `epoch` is not the latest."""
    outside_band_plan: tuple[str, ...] = ()
    """The cells that are still on a channel which the band plan has withdrawn."""
    held: dict[str, int] = {}
    """The saved entries that are not in force, such as "rules.r1", each with the revision whose version is.

    The document in force is that of the revision with the channels, with those versions of these entries.
    """
    conflicts: tuple[str, ...] = ()
    """The entries that the observed channels violate: constraints as in `excluded`, "rules.NAME" and, for a
    cell outside its own list or off its lock, "cells.NAME"."""

    @property
    def channels(self) -> dict[str, int] | None:
        """The channels to use, whatever the status, or None if no revision is in force."""
        return self.assignment if self.in_force is None else self.in_force.assignment


class Retuning(Struct, frozen=True):
    """One move of an existing cell, or of a new cell away from its `current`."""

    epoch: int
    time: float | None
    """When the agent applied the epoch, in seconds since 1970. None if it was not recorded."""
    cell: str
    previous_channel: int
    channel: int
    causes: tuple[str, ...] = ()
    """The bound constraints that `previous_channel` violates in `epoch`. A neighbour's is "operator/name"."""
    rules: tuple[str, ...] = ()
    """The own rules that `previous_channel` violates. At most one of `causes` and `rules` has names."""
    cause: RetuningCause = "unknown"
    neighbours: dict[str, NeighbourAction] = {}
    """The other ends of `causes`, with what made those exclude `previous_channel` in this epoch.

    A cell that follows another own cell because of `rules` has that cell's neighbours.
    """


class ConsentRequest(Struct, frozen=True):
    """A neighbour's constraint that this operator has neither consented to nor declined."""

    operator: str
    name: str
    cell: str
    constraint: Constraint
    consent: Literal["waiting", "unknown_cell"] = "waiting"


class ReplayBounds(Struct, frozen=True):
    """The epochs before which a past result must not be used as it is. Each is 0 if there is none."""

    removal_epoch: int = 0
    """Earlier channels were withdrawn by a revocation or a leave, or may have been in missed epochs."""
    renumbering_epoch: int = 0
    """Earlier channels may have had another unit or origin than the band plan has."""
    first_plan_epoch: int = 0
    """Earlier channels had no band plan."""
    replaced_plan_epoch: int = 0
    """Up to and including this one, another unit or origin was recorded."""


class SecondCopy(Struct, frozen=True):
    """The latest copy of the store that the agent knows of."""

    kind: Literal["mirror", "backup"]
    path: str
    revision: int
    time: float
    """When it was written, in seconds since 1970."""
    is_same_disk: bool
    """Whether the copy is on the store's file system, so that one failure can destroy both."""


class AgentStatus(Struct, frozen=True):
    operator: str
    state: AgentState
    epoch: int
    saved_revision: int
    covered_revision: int
    solved_revision: int
    attempt: int | None
    neighbours: dict[str, str]
    """Neighbour name to "online", "offline", "absent", or "unknown" without a coordinator."""
    waiting_for: tuple[str, ...]
    lost_revisions: tuple[int, int] | None
    """With state `frozen`: the first and last revision that the registry names and the store lacks."""
    unbound: tuple[str, ...]
    consent_requests: tuple[ConsentRequest, ...]
    retuned: dict[str, tuple[int, int]]
    """Cell to (previous channel, channel), for the cells that `retuned_epoch` changed."""
    retuned_epoch: int | None
    counters: dict[str, int]
    what_ifs: tuple[NeighbourWhatIf, ...] = ()
    """The recent what-ifs of other operators that reached this agent, oldest first."""
    excluded: tuple[str, ...] = ()
    unverified: tuple[str, ...] = ()
    """Both are as in a `Result` of the revision in force."""
    declined: tuple[str, ...] = ()
    """The subset of `unbound` that the neighbour has declined."""
    unbound_causes: dict[UnboundCause, tuple[str, ...]] = {}
    """The names in `unbound`, by cause."""
    last_known: InForce | None = None
    """The channels in force in `epoch`, which may not be the latest epoch."""
    first_epoch: int | None = None
    """The first epoch in the agent's history. Earlier channels and retunings are not known."""
    history_gaps: tuple[tuple[int, int], ...] = ()
    """The first and last epoch of each later range whose retunings are not known, as after a restore."""
    connectivity: Connectivity | None = None
    band_plan: BandPlan | None = None
    band_plan_violations: tuple[str, ...] = ()
    """A sentence for each of the first cells in force outside `band_plan`, and one for all saved entries."""
    pending_protections: tuple[str, ...] = ()
    """A sentence for each of the first saved locks, acceptances and withdrawals that are not in force."""
    pending_withdrawals: tuple[tuple[str, str, str], ...] = ()
    """(neighbour, cell, constraint) of each withdrawal that is not in force. "" is standing consent."""
    earlier_terms: dict[str, Constraint] = {}
    """For the edited constraints in `unbound`: the accepted terms that bind in their place."""
    has_withdrawn_acceptance: bool = False
    """An export must then state an empty `accepted`, or it could take the entry from an outdated draft."""
    has_unconfirmed_lock: bool = False
    """A vote that moves a locked cell may still commit."""
    has_unknown_channels: bool = False
    """The store was restored or has lost its state, so other channels than it has may be in force."""
    is_frozen: bool = False
    """The store may lack the last revision, and no replacement is in force. Its cells cannot move."""
    needs_replacement: bool = False
    """The agent is frozen, and takes no write but a whole document. False once that is saved."""
    has_other_recovery_key: bool = False
    """The agent is frozen, and its recovery key does not open its record in the registry."""
    replay_bounds: ReplayBounds = ReplayBounds()
    is_restored: bool = False
    """The store is a backup or is new, and has reached no coordinator yet, so it may lack revisions."""
    is_out_of_force: bool = False
    """The coordinator has confirmed that no revision is in force, not even a lost one."""
    held: dict[str, int] = {}
    """The held entries, as in the `Result` of `epoch`."""
    is_observing: bool = False
    """The cooperative is in the observation mode, as far as this agent knows."""
    second_copy: SecondCopy | None = None
    has_mirror: bool = False
    mirror_error: str = ""
    """Why the last write to the mirror failed. Saves are refused until one succeeds."""
    copy_warnings: tuple[str, ...] = ()
    """Why the last backup was refused, and why this run last kept, set aside or restored a copy."""

    @property
    def uncopied_revision_count(self) -> int:
        """How many saved revisions only the store has."""
        return max(self.saved_revision - (self.second_copy.revision if self.second_copy else 0), 0)
