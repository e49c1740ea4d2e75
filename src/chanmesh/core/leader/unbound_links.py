"""Remembers the links on which a neighbour's acceptances bind nothing, in case both ends lose their disks.

The declarer would otherwise take those acceptances for earlier terms (`core.agent.lost_entries`). A report
holds until an epoch writes the link. None is stored, because a rollback could hide such a write.
"""

from collections.abc import Callable

from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.wire.control import Standing, Sync


class UnboundLinks:
    def __init__(self, registry: RegistryState, get_link_epoch: Callable[[str, str], int]) -> None:
        self._registry, self._get_link_epoch = registry, get_link_epoch
        self._reports: dict[str, tuple[int, tuple[str, ...]]] = {}
        """By member: `applied_epoch` and `unbound_peers` of its latest sync that had any."""

    def on_sync(self, operator: str, sync: Sync) -> None:
        registry, record = self._registry, self._registry.get_record(operator)
        if not sync.unbound_peers or record.standing is not Standing.CURRENT:
            return
        previous_epoch, _ = self._reports.get(operator, (0, ()))
        is_recent = sync.applied_epoch >= max(previous_epoch, record.report_epoch)
        is_held = (sync.cluster_id, sync.state_epoch) == (registry.header.cluster_id, record.state_epoch)
        if is_recent and is_held and registry.has_decided(sync.applied_epoch):
            self._reports[operator] = (sync.applied_epoch, sync.unbound_peers)

    def list_peers(self, operator: str) -> tuple[str, ...]:
        """Return `ReportAnswer.unbound_peers`."""
        registry, (epoch, peers) = self._registry, self._reports.get(operator, (0, ()))
        if epoch < max(registry.header.base_epoch, registry.get_reset_epoch(operator)):
            return ()
        return tuple(
            peer
            for peer in peers
            if epoch >= max(self._get_link_epoch(operator, peer), registry.get_reset_epoch(peer))
        )
