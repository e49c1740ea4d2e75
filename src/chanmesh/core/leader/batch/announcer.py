"""What the updates of one step say about the batches. Most of it is the same for all members of a batch."""

from collections.abc import Collection, Mapping

from chanmesh.core.leader.batch.phases import Batch
from chanmesh.core.leader.detachment import list_detached_for
from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.wire.control import BatchNotice
from chanmesh.wire.peer import AttemptId


class BatchAnnouncer:
    def __init__(
        self, batches: Collection[Batch], by_member: Mapping[str, Batch], registry: RegistryState
    ) -> None:
        self._by_member, self._registry = by_member, registry
        self._contents = {
            batch: (batch.notice, tuple([each.id for each in batch.list_attempts()])) for batch in batches
        }
        self._reattaching = [batch for batch in batches if batch.roster.return_counts]
        self._dropping = [
            batch
            for batch in batches
            if (batch.search and batch.search.detached) or (batch.checkpoint and batch.checkpoint.dropped)
        ]

    def find_membership(self, operator: str) -> tuple[BatchNotice | None, tuple[AttemptId, ...]]:
        """Return the batch of `operator`, and the attempts that it joins as a member or after its return."""
        own = self._by_member.get(operator)
        notice, attempts = (None, ()) if own is None else self._contents[own]
        for batch in self._reattaching:
            is_returned = operator in batch.roster.return_counts and self._registry.is_in_force(operator)
            if is_returned and batch is not own:
                attempts += tuple(each.id for each in batch.list_attempts() if each is batch.search)
        return notice, attempts

    def collect_dropped_peers(self, operator: str) -> dict[int, tuple[str, ...]]:
        """Return `Update.dropped`."""
        dropped = {}
        for batch in self._dropping:
            search = batch.search
            if search and search.detached and (operator in search.listeners or operator in search.detached):
                dropped[search.id.number] = list_detached_for(operator, search, self._registry)
            if (checkpoint := batch.checkpoint) is not None and operator in checkpoint.dropped:
                dropped[checkpoint.id.number] = tuple(sorted(checkpoint.dropped[operator]))
        return dropped
