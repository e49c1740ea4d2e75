"""Applies the removals that no epoch of this history has announced, because only copies of them survived.

A copy may be outdated by a readmission that is lost too, and a reset cannot be undone. A copy therefore
announces none. The name counts as absent for as long as the removal is current, and each neighbour's
unverified link is dropped when that neighbour reports it. A neighbour that knows of the readmission has
ended the removal by then, or its link shows it.
"""

from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.wire.control import Standing


def drop_removed_record(tables: LeaderTables, operator: str) -> None:
    """Drop an unreported state that the removal of `operator` has outdated.

    The name keeps a record only if a neighbour's link has shown a readmission.
    """
    registry, record = tables.registry, tables.registry.get_record(operator)
    is_readmitted = _is_after_removal(registry, operator, record.linked_epoch)
    is_removed = operator in registry.removed and (record.state_epoch > 0 or not is_readmitted)
    is_outdated = is_removed or 0 < record.state_epoch < registry.removal_epochs[operator]
    if record.standing is Standing.UNREPORTED and is_outdated:
        tables.changes.drop_change(operator, state_epoch=0)
        registry.remove_member(operator, is_announced=False)
        if is_readmitted:
            _create_linked_record(registry, operator, record.linked_epoch)
    tables.sessions.republish((operator,))


def record_linked_member(registry: RegistryState, operator: str, held_epoch: int) -> bool:
    """A neighbour held a link to `operator` in `held_epoch`, so a lost history had that member in force.

    Return whether that gave it a record, which reserves its name and protects its channels.
    """
    linked_epoch = 0 if registry.has_decided(held_epoch) else held_epoch
    if (record := registry.records.get(operator)) is not None:
        if record.standing is Standing.UNREPORTED and linked_epoch > record.linked_epoch:
            registry.update_record(operator, linked_epoch=linked_epoch)
        return False
    if registry.get_reset_epoch(operator) >= registry.header.base_epoch:
        return False
    if operator not in registry.removed or _is_after_removal(registry, operator, linked_epoch):
        _create_linked_record(registry, operator, linked_epoch)
    return operator in registry.records


def is_removed_link(registry: RegistryState, operator: str, held_epoch: int) -> bool:
    """Return whether a lost epoch has dropped the link to `operator` that a store held in `held_epoch`.

    A removal whose copy had no epoch is dated by the readmission. It still follows the epochs of the registry
    that lacked it, unless an earlier recovery took the link from a lost history.
    """
    removal_epoch = registry.removal_epochs.get(operator, 0)
    is_link_dated = registry.has_decided(held_epoch) and not registry.get_record(operator).linked_epoch
    return 0 < held_epoch < removal_epoch and (removal_epoch <= registry.header.base_epoch or is_link_dated)


def is_removed_state(registry: RegistryState, operator: str, state_epoch: int) -> bool:
    """Return whether a removal has ended the state that `operator` reports."""
    removal_epoch = registry.removal_epochs.get(operator, 0)
    # A revoked key can commit in this history until a copy of its revocation arrives.
    was_dropped = registry.has_decided(state_epoch) and not registry.is_in_force(operator)
    return bool(state_epoch and removal_epoch) and (state_epoch < removal_epoch or was_dropped)


def _is_after_removal(registry: RegistryState, operator: str, linked_epoch: int) -> bool:
    return linked_epoch >= max(registry.removal_epochs.get(operator, 0), 1)


def _create_linked_record(registry: RegistryState, operator: str, linked_epoch: int) -> None:
    epoch = registry.header.base_epoch
    registry.update_record(
        operator, standing=Standing.UNREPORTED, report_epoch=epoch, linked_epoch=linked_epoch
    )
