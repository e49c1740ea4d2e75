"""What the leader shows the cooperative. It holds names and counts, and nothing private."""

from typing import Literal

from msgspec import Struct

AttemptKind = Literal["change", "nightly", "cold"]
Verdict = Literal["solved", "unsatisfiable"]


class EpochSummary(Struct, frozen=True):
    epoch: int
    verdict: Verdict
    kind: AttemptKind
    initiator_count: int
    voter_count: int
    duration_s: float


class AttemptStatus(Struct, frozen=True):
    number: int
    epoch: int
    kind: AttemptKind
    age_s: float
    initiator_count: int
    voter_count: int
    missing_initiator_count: int
    searching_count: int
    """Agents that have reported a continuing search in the last few seconds."""


class AuditStatus(Struct, frozen=True):
    """The audit of the latest epoch's refutation."""

    epoch: int
    round: int
    state: Literal["running", "verified", "failed"]
    depth: int = 0
    """The longest chain of derivation steps that was checked."""
    failed_at: str | None = None


class LeaderStatus(Struct, frozen=True):
    epoch: int
    verdict: Verdict | None
    """None before the first epoch of the registry's lineage."""
    history: tuple[EpochSummary, ...]
    """Oldest first."""
    attempt: AttemptStatus | None
    online_count: int
    offline: tuple[str, ...]
    waiting_count: int
    deferred_count: int
    blocked_count: int
    refuted: tuple[str, ...] = ()
    """The operators whose changes the latest epoch refuted."""
    audit: AuditStatus | None = None
    is_starting: bool = False
    """The leader is waiting for members to reconnect, and answers none yet."""
