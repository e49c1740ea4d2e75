"""Applies the removals that no epoch of this history has announced, because only copies of them survived.

A copy may be outdated by a readmission that is lost too, and a reset cannot be undone. A copy therefore
announces none. The name counts as absent for as long as the removal is current, and each neighbour's
unverified link is dropped when that neighbour reports it. A neighbour that knows of the readmission has
ended the removal by then, or its link shows it.
"""

from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.wire.control import Standing


def drop_removed_record(tables: LeaderTables, operator: str, is_new: bool) -> None:
    """Delete an unreported record that the removal of `operator` has outdated.

    One that `record_linked_member` created since the last recovery yields only to a removal that `is_new`.
    """
    registry, record = tables.registry, tables.registry.get_record(operator)
    is_removed = operator in registry.removed and (is_new or record.report_epoch < registry.header.base_epoch)
    is_outdated = is_removed or 0 < record.state_epoch < registry.removal_epochs[operator]
    if record.standing is Standing.UNREPORTED and is_outdated:
        tables.changes.drop_change(operator, state_epoch=0)
        registry.remove_member(operator, is_announced=False)
    tables.sessions.republish((operator,))


def record_linked_member(registry: RegistryState, operator: str, held_epoch: int) -> bool:
    """A neighbour held a link to `operator` in `held_epoch`, so a lost history had that member in force.

    Return whether that gave it a record, which reserves its name and protects its channels.
    """
    if operator in registry.records or registry.get_reset_epoch(operator) >= registry.header.base_epoch:
        return False
    is_later = held_epoch >= registry.removal_epochs.get(operator, 0) and not registry.has_decided(held_epoch)
    if is_later or operator not in registry.removed:
        registry.update_record(
            operator, standing=Standing.UNREPORTED, report_epoch=registry.header.base_epoch
        )
    return operator in registry.records
