"""The rows of an agent's committed state, in format 4."""

from msgspec import Struct

from chanmesh.core.agent.link.state import LinkEnd
from chanmesh.wire.control import NO_REVISION, Revision

FORMAT_VERSION = 4
LINK_PREFIX = "link/"
VOTE_PREFIX = "vote/"
HEADER_KEY = "header"
LISTING_KEY = "listing"
RECOVERY_KEY_BYTES = 32


class Gap(Struct, frozen=True, gc=False, omit_defaults=True):
    """The store gives no result until the leader has answered its report."""

    id: bytes
    """`Report.gap_id`."""
    held_epoch: int = 0
    """The last epoch that the store had applied before the gap."""
    has_missed_entries: bool = False
    """The log does not continue the store's state, so the links are outdated."""


class PlanCheck(Struct, frozen=True, array_like=True, gc=False):
    """How a state relates to the band plan (`core.agent.band_plan_moves`)."""

    version: int = 0
    """The last version of the band plan that an own attempt has applied to the private cells."""
    outside_cells: tuple[str, ...] = ()
    """The cells whose channels the band plan lacked when the state was voted for."""


class Header(Struct, gc=False, omit_defaults=True):
    """The store's header row. It is encoded as a map, so that every release can read `format_version`."""

    format_version: int
    secret: bytes
    """The recovery key, from which the key of the shared record and the links' nonces are derived."""
    cluster_id: int = 0
    applied_epoch: int = 0
    state_epoch: int = 0
    """The last epoch that changed the revision in force or its values, or 0 if the registry has none."""
    in_force: Revision = NO_REVISION
    """The revision that the registry has in force. Its document may be lost."""
    values: dict[str, int] = {}
    """The channel of each cell. Unless the store holds the state in force, they are only a preference."""
    stamp: bytes = b""
    """The stamp of the state in force."""
    plan_check: PlanCheck = PlanCheck()
    refuted: Revision = NO_REVISION
    gap: Gap | None = None
    is_removed: bool = False
    """An epoch has taken the state with `values` out of force, so a cell's `current` takes precedence."""
    is_key_replaced: bool = False
    """The coordinator has refused this agent since its last update, because another key has its name."""

    @property
    def covered_number(self) -> int:
        """The newest revision that the registry has a verdict on."""
        return max(self.in_force.number, self.refuted.number)


class Listing(Struct, frozen=True, gc=False, omit_defaults=True):
    """The neighbours that the leader has told this member to list, as in the last `LogEntry` with each."""

    unreported: tuple[str, ...] = ()
    deferrers: tuple[str, ...] = ()


class LinkChange(Struct, frozen=True, array_like=True, gc=False):
    own: LinkEnd
    peer: LinkEnd | None = None
    """The other end, if its vote commits with this one."""
    needs_peer: bool = False


class Candidate(Struct, frozen=True, array_like=True, gc=False):
    """A vote's content, as a difference from the committed state."""

    revision: Revision
    values: dict[str, int] | None
    """None if the vote changes only links."""
    links: dict[str, LinkChange | None]
    """None drops the link."""
    plan_check: PlanCheck = PlanCheck()
