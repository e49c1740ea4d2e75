"""The conflicts of the observation mode, which make the verdict partial."""

from collections.abc import Iterable, Mapping

from chanmesh.core.transaction import Table, Transaction
from chanmesh.wire.control import Vote


class ConflictTable:
    """The number of conflicts on each link. The votes keep it exact, and syncs restore it after a loss."""

    def __init__(self, transaction: Transaction) -> None:
        self._rows = Table(transaction, "conflicts/", str, int)
        """The conflict count of each link. The key is its two names in order, separated by a slash."""
        self.by_member: dict[str, dict[str, int]] = {}
        self.total_count = 0
        for key, count in self._rows.items():
            self._index_link(*key.split("/"), count=count)

    def _index_link(self, first: str, second: str, *, count: int) -> None:
        self.total_count += count - self.by_member.get(first, {}).get(second, 0)
        for operator, peer in ((first, second), (second, first)):
            row = self.by_member.setdefault(operator, {})
            row[peer] = count
            if not count:
                del row[peer]
            if not row:
                del self.by_member[operator]

    def _set_count(self, operator: str, peer: str, count: int) -> None:
        if operator != peer and count != self.by_member.get(operator, {}).get(peer, 0):
            self._index_link(operator, peer, count=count)
            key = "/".join(sorted((operator, peer)))
            self._rows.put(key, count) if count else self._rows.remove(key)

    def apply_vote(self, operator: str, vote: Vote, joint_peers: Iterable[str]) -> None:
        """`joint_peers` are those whose votes commit on the same link."""
        if vote.conflicts or operator in self.by_member:
            joint = set(joint_peers)
            for peer in vote.links:
                self._set_count(operator, peer, vote.conflicts.get(peer, (0, 0))[peer in joint])

    def replace_counts(self, operator: str, counts: Mapping[str, int]) -> None:
        if counts != (previous := self.by_member.get(operator, {})):
            for peer in {**previous, **counts}:
                self._set_count(operator, peer, counts.get(peer, 0))
