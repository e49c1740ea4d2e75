"""Applies the removals that no epoch of this history has announced, because only copies of them survived.

A copy may be outdated by a readmission that is lost too, and a reset cannot be undone. A copy therefore
announces none. The name counts as absent for as long as the removal is current, and each neighbour's link is
dropped when that neighbour reports it, unless a lost epoch after the removal wrote or verified that link.
"""

from chanmesh.core.leader.registry_state import RegistryState


def has_removed_state(registry: RegistryState, operator: str) -> bool:
    """Return whether the record of `operator` has a state that a removal has ended."""
    state_epoch = registry.get_record(operator).state_epoch
    return state_epoch > 0 and (
        operator in registry.removed or state_epoch < registry.removal_epochs[operator]
    )


def is_removed_state(registry: RegistryState, operator: str, state_epoch: int) -> bool:
    """Return whether a removal has ended the state from `state_epoch` that `operator` reports."""
    removal_epoch = registry.removal_epochs.get(operator, 0)
    # A revoked key can commit in this history until a copy of its revocation arrives.
    was_dropped = registry.has_decided(state_epoch) and not registry.is_in_force(operator)
    return bool(removal_epoch) and (state_epoch < removal_epoch or was_dropped)


def is_readmitted(registry: RegistryState, operator: str, linked_epoch: int) -> bool:
    """Return whether a link that was valid in the lost `linked_epoch` follows the last removal."""
    return linked_epoch >= max(registry.removal_epochs.get(operator, 0), 1)


def record_linked_member(registry: RegistryState, operator: str, held_epoch: int) -> bool:
    """A link to `operator` was valid in `held_epoch`, so a lost history may have had it in force.

    Return whether that wrote an uncertain record, which reserves the name and protects its channels.
    """
    linked_epoch = 0 if registry.has_decided(held_epoch) else held_epoch
    if (record := registry.records.get(operator)) is not None:
        # A name that was readmitted in this history may have been readmitted in the lost one too.
        was_removed = bool(registry.removal_epochs.get(operator)) and not record.held_epoch
        is_doubted = was_removed and is_readmitted(registry, operator, linked_epoch)
        if linked_epoch <= record.linked_epoch or (registry.is_certain(operator) and not is_doubted):
            return False
        registry.update_record(operator, certain_epoch=0, linked_epoch=linked_epoch)
        return True
    is_removed = operator in registry.removed and not is_readmitted(registry, operator, linked_epoch)
    if is_removed or registry.get_reset_epoch(operator) >= registry.certainty_epoch:
        return False
    registry.update_record(operator, report_epoch=0, certain_epoch=0, linked_epoch=linked_epoch)
    return True
