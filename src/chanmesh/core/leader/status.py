"""What the leader shows the cooperative. It holds names and counts, and nothing private."""

from typing import Literal

from msgspec import Struct

EpochKind = Literal["change", "nightly", "cold", "recovery"]
AttemptKindName = Literal[
    "change", "what-if", "cold", "relaxed", "batch", "checkpoint", "completion", "audit"
]
ChangeStateName = Literal["queued", "searching", "blocked", "cancelled", "refuted", "offline"]
Verdict = Literal["solved", "partial", "unsatisfiable"]
"""A partial epoch leaves out held saves, or has conflicts. Only a migrated one is unsatisfiable."""
Certainty = Literal["confirmed", "unconfirmed", "behind"]
"""What is known about the last cold start: it followed no rollback, it may have, or epochs were lost."""


class EpochSummary(Struct):
    """A summary changes only while its epoch is open."""

    epoch: int
    verdict: Verdict
    kind: EpochKind
    initiator_count: int
    voter_count: int
    duration_s: float
    refuted_count: int = 0
    unanswered: tuple[str, ...] = ()
    """The members that did not answer a nightly run, or that a cold solve went on without."""
    conflict_count: int = 0
    """How many constraints the observed channels violate."""


class AttemptStatus(Struct, frozen=True):
    id: str
    kind: AttemptKindName
    initiators: tuple[str, ...]
    """Empty if the attempt covers the whole cooperative, or a whole batch."""
    age_s: float
    voter_count: int
    searching_count: int
    """Agents that have reported a continuing search in the last few seconds."""
    waiting_for: tuple[str, ...]
    """Some of the operators whose votes are missing, out of `waiting_count`."""
    waiting_count: int
    participants: tuple[str, ...]
    """Some of the operators that have reported or voted in it, out of `participant_count`."""
    participant_count: int
    conflict_count: int
    """The participants whose last report, if it is recent, says that they violate a constraint."""
    has_region: bool = False
    """Whether a region is running. `conflict_count` does not fall until that ends."""


class ChangeStatus(Struct, frozen=True):
    """A saved revision that is not in force."""

    operator: str
    revision: int
    state: ChangeStateName
    age_s: float
    waiting_for: tuple[str, ...] = ()
    is_partly_in_force: bool = False
    """The revision is in force without its held entries, or without its links to deferred members."""
    declarers: tuple[str, ...] = ()
    """If the owner is online and holds only acceptances: the neighbours that declare those constraints."""


class AuditStatus(Struct, frozen=True):
    """The last audit of the standing refutations."""

    epoch: int
    round: int
    state: Literal["running", "verified", "failed"]
    depth: int = 0
    """The largest distance of a checked step from its empty nogood."""
    failed_at: str | None = None


class LeaderStatus(Struct, frozen=True):
    epoch: int
    verdict: Verdict | None
    """None before the first epoch."""
    history: tuple[EpochSummary, ...]
    """Oldest first. Nightly runs and cold solves stay in it however many changes follow them."""
    attempts: tuple[AttemptStatus, ...]
    changes: tuple[ChangeStatus, ...]
    online_count: int
    offline: tuple[str, ...]
    unavailable: tuple[str, ...] = ()
    """Connected members that cannot write, or have lost their document or state."""
    refuted: tuple[str, ...] = ()
    """The operators whose saved revisions the latest epoch leaves out as refuted."""
    audit: AuditStatus | None = None
    nightly_waiting_for: tuple[str, ...] | None = None
    """Some of the members that the nightly run waits for, or None unless one is running."""
    nightly_waiting_count: int = 0
    registry: Certainty = "confirmed"
    unreported: tuple[str, ...] = ()
    """The names whose records are uncertain, so that their neighbours' results are `incomplete`."""
    has_contradiction: bool = False
    """An audited proof holds on the latest saved revisions. That is known before any owner is refuted."""
    conflict_count: int = 0
    """How many constraints the observed channels violate."""
    conflicts: dict[str, int] = {}
    """The conflict count of each member that has any. A constraint counts at both of its ends."""


def format_attempt_id(number: int) -> str:
    return f"{number:014x}"
