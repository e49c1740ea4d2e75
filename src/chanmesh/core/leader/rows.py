"""The rows of the registry, in format 4."""

from enum import IntEnum

from msgspec import Struct

from chanmesh.core.io import format_number
from chanmesh.wire.control import NO_REVISION, Revision
from chanmesh.wire.peer import AttemptId

FORMAT_VERSION = 4
CORE_PREFIX = "core/"
"""The coordinator stores these rows under this prefix, beside its own."""
HEADER_KEY = "header"
RESTORED_KEY = "restored"
"""Written into a registry that is restored from a backup, so that its first leader knows of the loss."""
CONTRADICTED_EPOCH = -1
"""The `MemberRecord.certain_epoch` of a record that is uncertain even without a cold start."""


class RegistryHeader(Struct):
    """The registry's header row. It is encoded as a map, so every release can read `format_version`."""

    format_version: int
    cluster_id: int
    term: int = 0
    base_epoch: int = 0
    """The epoch that announced the last cold start, or 0."""
    epoch: int = 0
    is_cold_due: bool = False
    is_nightly_due: bool = False
    global_attempt: AttemptId | None = None
    loss_epoch: int = 0
    """The last `base_epoch` before which the registry is known to have lost epochs, or 0."""
    is_confirmed: bool = False
    """The cooperative has stated that the cold starts after `loss_epoch` followed no rollback."""


class MemberRecord(Struct, frozen=True, array_like=True, gc=False):
    state_epoch: int = 0
    """The last epoch that changed the revision in force or its values, or 0 if none is in force."""
    in_force: Revision = NO_REVISION
    truncated_epoch: int = 0
    refuted: Revision = NO_REVISION
    stamp: bytes = b""
    stamp_epoch: int = 0
    """The epoch that first recorded `stamp`."""
    certain_epoch: int = 0
    """An epoch in which the record was known to be the member's latest state."""
    report_epoch: int = 0
    """The epoch that answered the member's last report."""
    is_lost: bool = False
    """The store that sent the last report lacks the state in force, and no vote has replaced that since."""
    held_epoch: int = 0
    """`Report.held_epoch` of the last report, or 0 if that vouched for nothing."""
    unreported: tuple[str, ...] = ()
    deferrers: tuple[str, ...] = ()
    """The member's two lists (`core.leader.listings`)."""
    is_volatile: bool = False
    """The member may have reported epochs that it could not store, so a removal keeps its log."""
    linked_epoch: int = 0
    """While the record is uncertain: the last lost epoch in which a neighbour held a link to the member."""
    budget_stamp: bytes = b""


class PendingChange(Struct, frozen=True, array_like=True, gc=False):
    revision: Revision
    saved_at: float
    """The wall-clock time since which the owner has had a saved revision that is not in force."""
    epoch: int = 0
    """The revision's `Update.saved_epoch`."""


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


def format_log_key(operator: str, epoch: int) -> str:
    return f"log/{operator}/{format_number(epoch)}"
