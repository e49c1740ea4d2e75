"""Everything that a driver knows about a new term, beside the registry's rows. No field has a default."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from enum import Enum, auto
from typing import NamedTuple

from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.wire.control import Revision


class StartKind(Enum):
    FIRST = auto()
    """No leader of this cooperative has run. If the registry has rows, the start is cold."""
    CONTINUED = auto()
    """This process followed the previous leader, and the registry has been reachable since."""
    COLD = auto()
    """Any other start. The registry may have been rolled back, so every record becomes uncertain."""


class Removal(NamedTuple):
    epoch: int
    """A removal has ended the member's states from before this epoch. 0 if only a key was replaced."""
    is_current: bool
    """No readmission is known."""


class DatedRevision(NamedTuple):
    """`Update.saved` and `Update.saved_epoch`."""

    revision: Revision
    epoch: int


@dataclass(frozen=True, slots=True, kw_only=True)
class TermStart:
    kind: StartKind
    minimum_epoch: int
    """The clock floor. It exceeds every epoch of an earlier term, also in a lost history."""
    seen_epoch: int
    """The latest epoch that this replica knows to be committed. A registry that lacks it has lost epochs."""
    removals: Mapping[str, Removal]
    """All removals that the registry or this replica knows of."""
    saved_revisions: Mapping[str, DatedRevision]
    """This replica's copy of each member's last saved revision, from the updates of earlier leaders."""
    list_member_names: Callable[[], Iterable[str]]
    """Returns the members that run an agent, also those of a lost history. It affects only summaries."""


def mark_restored(rows: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return the core's `rows` of a backup as `cooperative restore` writes them."""
    return {**rows, RESTORED_KEY: b""}
