"""The rows of the registry, in format 3."""

from enum import IntEnum

from msgspec import Struct

from chanmesh.core.io import format_number
from chanmesh.wire.control import NO_REVISION, Revision, Standing
from chanmesh.wire.peer import AttemptId

FORMAT_VERSION = 3
HEADER_KEY = "header"
RESTORED_KEY = "restored"
"""Written into a registry that is restored from a backup, so that its first leader starts a recovery.

The value is empty, or the decimal number of an epoch that the lost history reached.
"""


class RegistryHeader(Struct):
    """A map, so that a release which expects the array of format 1 refuses it."""

    format_version: int
    cluster_id: int
    term: int = 0
    base_epoch: int = 0
    """The epoch that announced the last recovery of the registry, or 0."""
    epoch: int = 0
    is_held: bool = False
    """In a test cluster: the members wait for a cold solve, and join in it."""
    is_cold_due: bool = False
    is_nightly_due: bool = False
    global_attempt: AttemptId | None = None
    first_epoch: int = 0
    """Where the first leader started, if not at 1. The numbers that it skipped hide no lost epoch."""


class MemberRecord(Struct, frozen=True, array_like=True, gc=False):
    state_epoch: int = 0
    """The last epoch that changed the revision in force or its values, or 0 if none is in force."""
    in_force: Revision = NO_REVISION
    truncated_epoch: int = 0
    refuted: Revision = NO_REVISION
    fingerprint: bytes = b""
    standing: Standing = Standing.CURRENT
    report_epoch: int = 0
    """The epoch that answered the member's last report."""
    held_epoch: int = 0
    """From that report, or 0 if the state in force was lost."""
    vote_id: bytes = b""
    """That of the vote which `state_epoch` committed. Empty if the state was copied."""
    volatile_epoch: int = 0
    """An epoch of the last term in which the member may have reported epochs that it could not store."""
    unconfirmed: tuple[str, ...] = ()
    """The neighbours that it lists as unverified, because a lost epoch may have moved them.

    It also has those whose revision in force defers their link.
    """
    durable_epoch: int = 0
    """That of its disk in `volatile_epoch`. A store with an earlier one has replaced that disk."""
    linked_epoch: int = 0
    """The last lost epoch in which a neighbour held a link to it. A state or an intact store resets it."""
    acknowledged_epoch: int = 0
    """An epoch that the member has stored. Unlike `truncated_epoch`, no overflow of its log raises it."""
    recovered_epoch: int | None = None
    """`held_epoch` of its first report after the last recovery. None before 0.6.0."""


class PendingChange(Struct, frozen=True, array_like=True, gc=False):
    revision: Revision
    saved_at: float
    """The wall-clock time since which the owner has had a saved revision that is not in force."""
    epoch: int | None = None
    """As `Update.saved_epoch`."""


class ProofRole(IntEnum):
    """Which of a participant's revisions contain the entries that a proof uses."""

    NEUTRAL = 0
    """The one in force and the saved one."""
    OWNER = 1
    """The saved one, but not the one in force."""
    PENDING_RELAXATION = 2
    """The one in force, but not the saved one, which may therefore end the contradiction."""
    VOID = 3
    """Neither."""


class ProofRecord(Struct, array_like=True):
    """An empty nogood that has passed its audit."""

    attempt: AttemptId
    depth: int
    members: dict[str, tuple[ProofRole, Revision]]
    """Each participant's role, with the saved revision of an owner."""
    audits: dict[str, tuple[int, bytes]] = {}
    """The `boot_id` and the digest of each participant's report that the audit ended with."""
    plan_versions: dict[str, int] = {}
    """For each participant whose entries include the band plan: the version that it last reported for."""
    paused: tuple[Revision, tuple[str, ...]] | None = None
    """The only owner's revision whose refutation a pending relaxation ended, and who had its exclusions."""
    has_plan_versions: bool = False
    """False in a row of 0.5.0 or earlier, where any participant may have used the band plan."""


def format_log_key(operator: str, epoch: int) -> str:
    return f"log/{operator}/{format_number(epoch)}"
