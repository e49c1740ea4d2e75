"""Gives a frozen member's replacement the earlier terms of its constraints (`consent/superseded.py`).

No document has those terms, and a neighbour that accepted them relies on them. They come from the adopted
record. Without one, they come from the neighbour's handshake, which precedes any vote that could unbind them,
or from the draft if that neighbour has lost its copy too.
"""

from collections.abc import Iterable

from msgspec import Struct

from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.consent.superseded import Entries, get_entry_name, list_end_entries
from chanmesh.core.transaction import Table, Transaction
from chanmesh.wire.control import Revision
from chanmesh.wire.peer import EndOrigin


class _DeferredTerms(Struct, frozen=True, array_like=True, gc=False):
    names: tuple[str, ...]
    """The constraints that every revision in force since the replacement has declared."""
    drafted: Entries


class LostTerms:
    def __init__(self, transaction: Transaction, committed: CommittedState) -> None:
        self._committed = committed
        self._deferred = Table(transaction, "lost-terms/", str, _DeferredTerms)
        """For each neighbour that a replacement without a record has deferred, until its handshake."""

    def _is_recorded(self, peer: str) -> bool:
        return (recorded := self._committed.tracker.recorded) is not None and recorded.has_peer(peer)

    def _list_drafted(self, peer: str) -> Entries:
        end = self._committed.draft_ends.get(peer)
        return () if end is None else list_end_entries(end)

    def _adopt_entries(self, entries: dict[str, Entries], first_number: int) -> bool:
        committed = self._committed
        changes = [
            committed.superseded.adopt_entries(peer, each, first_number) for peer, each in entries.items()
        ]
        if any(changes):
            committed.refresh_state()
        return any(changes)

    def adopt_recorded_terms(self) -> None:
        """Call it when a store adopts a record, and when a frozen member saves a revision.

        A resuming store can lack terms too, if its conversion derived them from an older link.
        """
        committed = self._committed
        frozen, recorded = committed.tracker.frozen, committed.tracker.recorded
        if recorded is not None and (frozen is None or frozen.replacement):
            first_number = frozen.replacement if frozen else committed.header.in_force.number
            ends = recorded.declarations.items()
            self._adopt_entries({peer: list_end_entries(end) for peer, end in ends}, first_number)

    def adopt_drafted_terms(self, peers: Iterable[str]) -> None:
        """A vote can fit the recorded ends of `peers`, which send no handshake."""
        for peer in peers if self._committed.tracker.frozen is not None else ():
            self.adopt_returned_terms(peer, None)

    def adopt_returned_terms(self, peer: str, origin: EndOrigin | None) -> bool:
        """`origin` is from a full handshake of `peer`. Return whether it changes the own declaration."""
        if (frozen := self._committed.tracker.frozen) is not None:
            if not frozen.replacement or self._is_recorded(peer):
                return False
            entries = self._list_drafted(peer) if origin is None else origin.terms
            return self._adopt_entries({peer: entries}, frozen.replacement)
        if (row := self._deferred.get(peer)) is None:
            return False
        self._deferred.remove(peer)
        entries = row.drafted if origin is None else origin.terms
        entries = tuple(each for each in entries if get_entry_name(each) in row.names)
        return self._adopt_entries({peer: entries}, self._committed.header.in_force.number)

    def on_state_committed(self, revision: Revision) -> None:
        """Call it before the tracker hears that `revision` is in force."""
        is_replacement = self._committed.tracker.frozen is not None
        if not (is_replacement or self._deferred):
            return
        if is_replacement:  # A later replacement has adopted the terms of the record that this one ends.
            self._committed.superseded.discard_ended_entries(revision)
        index, rows = self._committed.get_index(revision.completed), dict(self._deferred)
        self._deferred.remove(*rows.keys() - set(revision.deferred))
        for peer in revision.deferred:
            names = tuple(name for name, _ in index.get_declaration(peer).constraints)
            if is_replacement and names and not self._is_recorded(peer):
                self._deferred.put(peer, _DeferredTerms(names, self._list_drafted(peer)))
            elif (row := rows.get(peer)) is not None and not set(row.names).issubset(names):
                self._deferred.put(
                    peer, _DeferredTerms(tuple(filter(names.__contains__, row.names)), row.drafted)
                )
