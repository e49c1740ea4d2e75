"""The consent that the operator has withdrawn, so that an older file cannot give it again unnoticed."""

from collections.abc import Collection

from chanmesh.core.consent.grants import GrantDiff, GrantKey
from chanmesh.core.transaction import Table, Transaction

WITHDRAWAL_PREFIX = "withdrawal/"


class WithdrawalLog:
    def __init__(self, transaction: Transaction) -> None:
        self._rows = Table(transaction, WITHDRAWAL_PREFIX, str, tuple[tuple[str, str], ...])
        """By peer: the sorted (cell, name) of each withdrawn grant."""

    @property
    def is_empty(self) -> bool:
        return not self._rows

    @property
    def has_acceptance(self) -> bool:
        return any(name for row in self._rows.values() for _, name in row)

    def find_repeats(self, diff: GrantDiff) -> list[tuple[str, str]]:
        """Return each (cell, peer) for which `diff` repeats a withdrawn consent, or shows its cell again."""
        if not self._rows:
            return []
        given = {grant.key for grant in diff.reverse().list_withdrawals()}
        given.update(grant.key for grant in diff.added if grant.kind == "shown")
        return sorted(
            {
                (cell, peer)
                for peer in {key[0] for key in given}
                for cell, name in self._rows.get(peer, ())
                if (peer, cell, name) in given or (peer, cell, "") in given
            }
        )

    def record_diff(self, diff: GrantDiff, cells: Collection[str]) -> None:
        """Apply the `diff` of a saved document with `cells`. Removing a cell records no withdrawal."""
        changes: dict[GrantKey, bool] = {}
        if self._rows:
            changes = {grant.key: False for grant in diff.reverse().list_withdrawals()}
        changes.update({grant.key: True for grant in diff.list_withdrawals() if grant.cell in cells})
        rows: dict[str, set[tuple[str, str]]] = {}
        for (peer, cell, name), is_withdrawn in changes.items():
            if peer not in rows:
                rows[peer] = set(self._rows.get(peer, ()))
            (rows[peer].add if is_withdrawn else rows[peer].discard)((cell, name))
        for peer, row in rows.items():
            if row:
                self._rows.put(peer, tuple(sorted(row)))
            else:
                self._rows.remove(peer)
