"""Keeps P12 while nothing shows whether a change of leader was a silent rollback of the registry.

A member is *confirmed* once its store has shown this leader the state in force. Until then, it may use other
channels, which a lost epoch fitted to its neighbours' ends. A neighbour therefore lists it as unverified,
unless that neighbour's end is still the one that every lost epoch had. That is not known if the neighbour:

- commits a new end (`CommitRule.commit_votes`);
- holds a vote on the link, which a lost epoch may have committed;
- has restarted since a leader last answered it, so that its disk may be as old as the registry.

The listing pins nothing. `models/recovery.pml` checks the rule.
"""

from math import inf

from chanmesh.core.leader.recovery import BATCH_INTERVAL_S
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.core.leader.updates import UpdateQueue
from chanmesh.wire.control import Standing, Sync


class RollbackGuard:
    def __init__(self, tables: LeaderTables, updates: UpdateQueue) -> None:
        self._registry, self._sessions, self._updates = tables.registry, tables.sessions, updates
        self._doubts: dict[str, tuple[int, list[str]]] = {}
        """For each member whose updates are withheld: its first unchecked epoch and awaited neighbours."""
        self._confirmed_count = 0
        self._batch_at = -inf

    def on_sync(self, operator: str, sync: Sync, is_new_session: bool) -> None:
        registry, record = self._registry, self._registry.get_record(operator)
        entries = registry.list_entries_after(operator, sync.applied_epoch) if sync.stored_votes else ()
        is_held = sync.state_epoch == record.state_epoch or any(
            each.epoch == record.state_epoch and each.votes.keys() & sync.stored_votes for each in entries
        )
        if record.state_epoch and is_held and sync.standing is record.standing is Standing.CURRENT:
            registry.confirmed.add(operator)
        # This store has passed the check for each term of which it has reported an epoch.
        first_epoch = registry.find_term_start(max(sync.applied_epoch, record.volatile_epoch))
        if is_new_session and first_epoch and sync.voted_peers != ():
            named = registry.find_neighbours(operator) or ()
            peers = sorted(set(named).intersection(sync.voted_peers or named))
            if peers or first_epoch < registry.header.base_epoch:
                self._doubts[operator] = (first_epoch, peers)
                self._updates.withheld.add(operator)

    def step(self, now: float) -> float:
        """Add and remove the listings that are due. Return when to step again."""
        registry = self._registry
        if not self._doubts and not (registry.listing and len(registry.confirmed) > self._confirmed_count):
            return inf
        if now >= self._batch_at:
            self._batch_at, self._confirmed_count = now + BATCH_INTERVAL_S, len(registry.confirmed)
            for operator in list(registry.listing):
                registry.update_unconfirmed(operator)
            for operator in list(self._doubts):
                self._resolve_doubt(operator)
        return self._batch_at

    def _resolve_doubt(self, operator: str) -> None:
        registry, (first_epoch, peers) = self._registry, self._doubts[operator]
        peers[:] = registry.select_unconfirmed(peers)
        if peers and self._sessions.reconnect_deadline:
            return  # After a restart of everything, nearly all of them are about to connect.
        if registry.is_in_force(operator) and (peers or first_epoch < registry.header.base_epoch):
            registry.update_unconfirmed(operator, peers)
            registry.open_entry(operator).unknown_epoch = first_epoch
        del self._doubts[operator]
        self._updates.withheld.remove(operator)
        self._updates.add_recipients((operator,))
