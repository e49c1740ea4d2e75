"""The results of an intact store between a cold start and the answer to its report.

Only the answer says which neighbours those results must list, so they enter the history then.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from chanmesh.core.agent.storage.history import Entry, History
from chanmesh.core.transaction import Table, Transaction

PENDING_RESULT_PREFIX = "pending-result/"


class PendingResults:
    def __init__(self, transaction: Transaction, history: History) -> None:
        self._transaction = transaction
        self._history = history
        self._entries = Table(transaction, PENDING_RESULT_PREFIX, int, Entry)

    @property
    def last_entry(self) -> Entry | None:
        return next(reversed(self._entries.values()), None)

    def add_entry(self, entry: Entry) -> None:
        self._entries.put(entry.epoch, entry)

    def discard_entries(self) -> None:
        self._entries.remove(*self._entries)

    def release_entries(self, peers: Iterable[str]) -> None:
        """Append the entries to the history, each of which then also lists `peers`."""
        listed = set(peers)
        for entry in self._entries.values():
            self._history.append(replace(entry, unverified=tuple(sorted(listed.union(entry.unverified)))))
        self.discard_entries()
        self._transaction.require_sync()  # After a crash, another epoch could release them differently.
