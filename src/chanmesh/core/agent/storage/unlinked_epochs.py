"""Dates the absence of each link, so that a neighbour takes only a known absence for a removal.

Applying later epochs does not date it: a store that is old or lost may lack a link whose other end is
offline. An absence is known when the store drops the link, or when the registry lists every neighbour.
"""

from collections.abc import Mapping

from chanmesh.core.agent.link.state import Link
from chanmesh.core.transaction import Table, Transaction

_DEFAULT_KEY = ""
"""No operator has that name."""


class UnlinkedEpochs:
    def __init__(self, transaction: Transaction, applied_epoch: int) -> None:
        self._rows = Table(transaction, "unlinked/", str, int)
        """By peer, or under `_DEFAULT_KEY` for all others: as `CopyReply.unlinked_epoch`."""
        self.is_first_start = _DEFAULT_KEY not in self._rows
        """The store is empty or from before 0.6.0. The first step writes that row with the header."""
        # A store from before 0.6.0 has no record of the links that it dropped until `applied_epoch`.
        self._default_epoch = self._rows.get(_DEFAULT_KEY, applied_epoch)
        self._listed_epoch = 0
        self._dropped: set[str] = set()
        self._unreported: Mapping[str, int] = {}

    def get_epoch(self, peer: str) -> int:
        return self._rows.get(peer, self._default_epoch)

    def on_link_dropped(self, peer: str, link: Link) -> None:
        if peer in self._rows or not link.is_assumed:
            self._dropped.add(peer)

    def on_neighbours_listed(self, epoch: int, unreported: Mapping[str, int]) -> None:
        """`epoch` names every member that may hold a link, except those in `ReportAnswer.unreported`.

        Call `on_possible_link` for each named one in this step.
        """
        self._listed_epoch, self._unreported = epoch, unreported

    def on_possible_link(self, peer: str) -> None:
        if self._listed_epoch and peer not in self._rows:
            self._rows.put(peer, self._default_epoch)

    def save_rows(self, applied_epoch: int) -> None:
        """Call it when a step ends."""
        for peer in sorted(self._dropped):
            self._rows.put(peer, applied_epoch)
        for peer, epoch in self._unreported.items():
            if peer not in self._rows:
                self._rows.put(peer, max(epoch, self._default_epoch))
        self._default_epoch = self._listed_epoch or self._default_epoch
        self._listed_epoch, self._dropped, self._unreported = 0, set(), {}
        if self._rows.get(_DEFAULT_KEY) != self._default_epoch:
            self._rows.put(_DEFAULT_KEY, self._default_epoch)
