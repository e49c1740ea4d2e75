"""The rows of an agent's committed state, in format 3."""

from enum import IntEnum

from msgspec import Struct

from chanmesh.core.agent.link.state import LinkEnd
from chanmesh.wire.control import NO_REVISION, Revision, Standing

FORMAT_VERSION = 3
LINK_PREFIX = "link/"
VOTE_PREFIX = "vote/"
HEADER_KEY = "header"
RESTORED_KEY = "restored"
"""Written into a store that is restored from a backup. Its agent saves nothing until it has caught up."""


class CopyCheck(IntEnum):
    """Why the neighbours' copies of the own ends are compared with the document (`lost_entries.py`)."""

    NONE = 0
    RESTORED = 1
    """The document is a backup's, and no registry knows whether it was the latest."""
    UNCONFIRMED = 2
    """It replaces lost revisions, and the operator has not confirmed that it may omit their entries."""
    CONFIRMED = 3


class PlanCheck(Struct, frozen=True, array_like=True, gc=False):
    """How a state relates to the band plan (`core.agent.band_plan_moves`)."""

    version: int = 0
    """The last version of the band plan that an own attempt has applied to the private cells."""
    outside_cells: tuple[str, ...] = ()
    """The cells whose channels the band plan lacked when the state was voted for."""


class Header(Struct, gc=False, omit_defaults=True):
    """A map, so that a release which expects the array of format 1 refuses it."""

    format_version: int
    secret: bytes
    cluster_id: int = 0
    applied_epoch: int = 0
    state_epoch: int = 0
    """The last epoch that changed the revision in force or its values, or 0 if the registry has none."""
    in_force: Revision = NO_REVISION
    """As in the registry. Its document may be lost."""
    values: dict[str, int] = {}
    """Unless the store holds the state in force, they are only a preference."""
    plan_check: PlanCheck = PlanCheck()
    refuted: Revision = NO_REVISION
    standing: Standing = Standing.CURRENT
    held_epoch: int = 0
    """As in `StateSummary`."""
    unchecked_epoch: int = 0
    """`HeldEnds.epoch` of the last gap. 0 if the store is known to be old."""
    gap_id: bytes = b""
    """As in `Sync`."""
    unrecorded_states: tuple[tuple[Revision, dict[str, int] | None], ...] = ()
    """Without a state in force: those that a lost registry may have had. Only a vote's values are known."""
    unconfirmed: tuple[str, ...] = ()
    """As in the last `LogEntry` that has it."""
    lost_revision: int = 0
    """The highest revision that the registry names and this store lacks, until it is replaced."""
    replacement: int = 0
    """The last revision with which the operator replaced the document while the store held no state."""
    has_unchecked_replacement: bool = False
    """The registry has not named `replacement` yet, so a revision that it names instead is an older one."""
    restored_consent: tuple[str, ...] | None = None
    """The neighbours whose lost `accepted` entries the replacement has regained. None if it has its own."""
    has_implied_consent: bool = False
    """The store had format 1, and unapplied link updates may hold constraints bound by implication."""
    awaits_consent: bool = False
    """A lost document is replaced, and a neighbour that was not reached may still hold its `accepted`."""
    copy_check: CopyCheck = CopyCheck.NONE
    restored_epoch: int = 0
    """That of the backup, if the store was restored beside a recovering registry."""
    restored_links: tuple[str, ...] = ()
    """The neighbours whose links are still those of that backup."""
    removed_cells: tuple[str, ...] = ()
    """With `UNCONFIRMED`: the cells that the operator has removed from a document of this store."""
    inherited_accepted: tuple[str, ...] = ()
    inherited_declined: tuple[str, ...] = ()
    """The keys that the replacement has from an old store, not from the operator. A copy overrides them."""
    undated_accepted: tuple[str, ...] = ()
    """After an upgrade: the keys that may be an old store's. A copy replaces their terms, and drops none."""
    loss_cause: str = ""
    """A clause that says how a copy showed `lost_revision`. Empty if the registry names it."""
    key_generation: int = 1
    """That of the recovery key, for the next state that keeps all neighbours."""
    replacement_epoch: int = 0
    """The applied epoch when the operator last saved a whole document."""
    replacement_answer_epoch: int = 0
    """If no leader had answered the run that saved it: the epoch of that run's first answer."""
    is_replacement_dated: bool = False
    """A leader has answered the run that saved it, or a later one, so any later epoch is after that run."""
    shared_generation: int = 0
    """That of the key which the neighbours were given."""
    is_removed: bool = False
    """An epoch has taken the state with `values` out of force, so a cell's `current` takes precedence."""
    admitted_epoch: int = 0
    """As in `CopyReply`."""
    recovery_epoch: int = 0
    """The last applied epoch that announced a recovery of the registry."""
    has_replaced_loss: bool = False
    """With `UNCONFIRMED`: revisions are known to be lost, whatever the copies show."""
    has_unchecked_consent: bool = False
    """The replacement's consent is not yet compared with the last state in force (`resharing.py`)."""
    has_missed_epochs: bool = False
    """The unverified links predate a part of the log that the registry had truncated."""
    has_lost_document: bool = False
    """An answer to a report had a revision in force that this store lacks, and a copy may be outstanding."""

    @property
    def covered_number(self) -> int:
        """The newest revision that the registry has a verdict on."""
        return max(self.in_force.number, self.refuted.number)


class LinkChange(Struct, frozen=True, array_like=True, gc=False):
    own: LinkEnd
    peer: LinkEnd | None = None
    """The other end, if its vote commits with this one."""
    needs_peer: bool = False
    recovery_key: bytes = b""


class Candidate(Struct, frozen=True, array_like=True, gc=False):
    """A vote's content, as a difference from the committed state."""

    revision: Revision
    values: dict[str, int] | None
    """None if the vote changes only links."""
    links: dict[str, LinkChange | None]
    """None drops the link. Only a vote that was converted from format 1 has that."""
    key_generation: int = 0
    plan_check: PlanCheck = PlanCheck()
