"""What an agent tells its own operator."""

from typing import Literal

from msgspec import Struct

from chanmesh.model.rules import Constraint

ResultStatus = Literal["solved", "unsatisfiable", "incomplete", "pending"]
AgentState = Literal["connecting", "idle", "waiting", "searching", "deferred", "blocked", "recovering"]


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
    """Names of this operator's constraints whose second cell is not shared with it."""
    saved_revision: int | None = None
    """With status `pending`: the revision that no epoch covers yet."""
    in_force: InForce | None = None
    """With status `pending` or `unsatisfiable`: the channels to use, if any revision was solved."""
    excluded: tuple[str, ...] = ()
    """Consented constraints on this operator's cells that the epoch leaves out with a refuted revision.

    A neighbour's constraint is named "operator/name".
    """
    refuted_count: int = 0
    """How many operators' saved revisions the epoch leaves out as refuted."""


class ConsentRequest(Struct, frozen=True):
    """A neighbour's constraint that names a cell which this operator does not share with it."""

    operator: str
    name: str
    cell: str
    constraint: Constraint


class AgentStatus(Struct, frozen=True):
    operator: str
    state: AgentState
    epoch: int
    saved_revision: int
    covered_revision: int
    solved_revision: int
    attempt: int | None
    neighbours: dict[str, str]
    """Neighbour name to "online", "offline" or "absent"."""
    waiting_for: tuple[str, ...]
    lost_revisions: tuple[int, int] | None
    """With state `recovering`: the first and last revision that the registry names and the store lacks."""
    unbound: tuple[str, ...]
    consent_requests: tuple[ConsentRequest, ...]
    retuned: dict[str, tuple[int, int]]
    """Cell to (previous channel, channel), for the cells that `retuned_epoch` changed."""
    retuned_epoch: int | None
    counters: dict[str, int]
