"""The rows of an agent's committed state, in format 2."""

from msgspec import Struct

from chanmesh.core.agent.link.state import LinkEnd
from chanmesh.protocol.control import NO_REVISION, Revision

FORMAT_VERSION = 2
HEADER_KEY = "header"
RESTORED_KEY = "restored"
"""Written into a store that is restored from a backup. Its agent saves nothing until it has caught up."""


class Header(Struct, gc=False, omit_defaults=True):
    """A map, so that a release which expects the array of format 1 refuses it."""

    format_version: int
    secret: bytes
    cluster_id: int = 0
    applied_epoch: int = 0
    state_epoch: int = 0
    """The last epoch that changed the revision in force or its values, or 0 if the registry has none."""
    in_force: Revision = NO_REVISION
    """The revision that `values` belong to. It outlasts a lost registry, and lost links."""
    values: dict[str, int] = {}
    """Without `in_force`, they are only a preference."""
    refuted: Revision = NO_REVISION
    fingerprint: bytes = b""
    """While rejoining: that of the revision in force."""
    recorded: Revision = NO_REVISION
    """The revision that the registry has in force, whose values this store may have lost."""
    is_rejoining: bool = False
    """The store is behind the registry's log, and has dropped its links."""
    lost_revision: int = 0
    """The highest revision that the registry names and this store lacks, until it is replaced."""
    replacement: int = 0
    """The revision with which the operator replaced lost ones."""
    has_implied_consent: bool = False
    """The store had format 1, and unapplied link updates may hold constraints bound by implication."""

    @property
    def covered_number(self) -> int:
        """The newest revision that the registry has a verdict on."""
        return max(self.recorded.number, self.refuted.number)


class LinkChange(Struct, frozen=True, array_like=True, gc=False):
    own: LinkEnd
    peer: LinkEnd | None = None
    """The other end, if its vote commits with this one."""
    needs_peer: bool = False
    is_kept: bool = False
    """It becomes a lost link."""
    recovery_key: bytes = b""


class Candidate(Struct, frozen=True, array_like=True, gc=False):
    """A vote's content, as a difference from the committed state."""

    revision: Revision
    values: dict[str, int] | None
    """None if the vote changes only links."""
    links: dict[str, LinkChange | None]
    """None drops the link."""
    held_values: dict[str, int] | None = None
    """After a lost disk: the previous channels that neighbours held."""
