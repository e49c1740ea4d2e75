"""The changes of the committed state, epoch by epoch. One step can apply any number of epochs."""

from typing import NamedTuple

from chanmesh.core.agent.link.state import Link
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.rules import Rule


class OwnState(NamedTuple):
    declarations: DeclarationIndex
    values: dict[str, int]
    rules: dict[str, Rule]
    """Those of the revision as it was saved."""


class FeedEntry(NamedTuple):
    epoch: int
    state: OwnState | None
    """The state in force after `epoch`."""
    links: list[tuple[str, Link | None, Link | None]]
    """(peer, previous link, link)."""


class CommitFeed:
    def __init__(self) -> None:
        self.entries: list[FeedEntry] = []
        """The new entries, until the reader takes them."""
        self.lost_cells: dict[str, list[str]] = {}
        """The shared cells of a lost state that a vote has replaced, with their neighbours. As `entries`."""
        self.may_lack_statement = False
        """The registry has a stamp of a statement or a what-if that the store lacks. As `entries`."""
        self._links: dict[str, Link | None] = {}

    @property
    def has_open_changes(self) -> bool:
        return bool(self._links)

    def add_link(self, peer: str, previous: Link | None) -> None:
        self._links.setdefault(peer, previous)

    def close_epoch(self, epoch: int, state: OwnState | None, links: dict[str, Link]) -> None:
        changes = [(peer, previous, links.get(peer)) for peer, previous in self._links.items()]
        self.entries.append(FeedEntry(epoch, state, changes))
        self._links = {}
