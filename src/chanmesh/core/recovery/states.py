"""How far a store can be trusted. `tracker.py` has the transitions."""

from msgspec import Struct

from chanmesh.wire.control import NO_REVISION, Revision, StateSummary

STATE_KEY = "recovery"
MARK_KEY = "restored"
"""The row by which `restore` and `join` mark a store. Its agent saves nothing until a leader answers."""


class Adoption(Struct, frozen=True):
    """A certain record as the leader sent it. The store reports it again after a cold start."""

    summary: StateSummary
    stamp_epoch: int


class Intact(Struct, frozen=True, tag=True):
    """The store has the last saved revision, and the state in force if there is one."""


class Resuming(Struct, frozen=True, tag=True):
    """The store has the last saved revision and the record. A vote regains the private cells' channels."""

    adoption: Adoption


class Frozen(Struct, frozen=True, tag=True):
    """The store may lack the last saved revision. The member votes only for its operator's replacement."""

    adoption: Adoption | None = None
    """None if the record is uncertain or absent, or was sealed under another key."""
    is_certain: bool = False
    """The registry knew the member's state in force, and thus its neighbours, at the last answer."""
    lost_revision: Revision = NO_REVISION
    """The last saved revision that the registry knew."""
    lost_revision_epoch: int = 0
    replacement: int = 0
    """The number of the latest revision that the operator has saved since the freeze, or 0."""
    defers_offline: bool = False
    """The replacement leaves out the offline neighbours whose votes it would need."""
    draft_epoch: int = 0
    """The epoch of the source of the draft. A neighbour's copy from a later epoch takes precedence."""
    has_other_key: bool = False
    """The registry has a record, which the store's recovery key does not open."""
    has_pending_save: bool = False
    """The old store's last save was not in force. It may have been made after the store went back."""


class Suspect(Struct, frozen=True, tag=True):
    """The store is marked, or has been shown a foreign stamp. It saves nothing until the leader answers."""

    previous: Intact | Resuming | Frozen = Intact()
    is_contradicted: bool = False
    """A neighbour has shown the foreign stamp, so the registry's record is old too."""
    lacks_revision: bool = False
    """The saved document is known to differ from the operator's last one, whatever the stamps show."""


StoreState = Intact | Suspect | Resuming | Frozen
