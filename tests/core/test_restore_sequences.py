"""An old store is recognised as one, whatever happens to the registry before or during its recovery."""

import pytest

from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT, assert_bound, save_document
from tests.core.test_lost_entries import commit_patch, create_backups, create_cooperative, restore_backups
from tests.support.cooperative import create_separation


@pytest.mark.parametrize("is_applied_first", [False, True])
@pytest.mark.parametrize("is_registry_restored", [False, True])
def test_returned_acceptance_replaces_that_of_a_backup_after_a_registry_loss(
    is_applied_first, is_registry_restored
):
    cooperative = create_cooperative(accepted=ACCEPTED)
    cooperative.read_statuses()
    store, registry = create_backups(cooperative)
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [5]}}})
    commit_patch(cooperative, "b", {"constraints": {"a": {"distance": 2}}})
    commit_patch(cooperative, "a", {"accepted": {"b/a": create_separation("x", "b/x", 2)}})
    cooperative.stop_agent("b")
    restore_backups(cooperative, store)
    if is_applied_first:
        save_document(cooperative, OTHER_DOCUMENT | {"accepted": ACCEPTED}, keeps_consent=True)
    cooperative.replace_registry(registry if is_registry_restored else {})
    cooperative.run_for(20)
    if not is_applied_first:
        save_document(cooperative, OTHER_DOCUMENT | {"accepted": ACCEPTED}, keeps_consent=True)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert cooperative.agents["a"].agent.document_in_force.accepted["b/a"].distance == 2
    assert_bound(cooperative, True)


def test_returned_acceptance_replaces_that_of_a_backup_that_0_5_0_restored():
    cooperative = create_cooperative(accepted=ACCEPTED)
    cooperative.read_statuses()
    store, _ = create_backups(cooperative)
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [5]}}})
    commit_patch(cooperative, "b", {"constraints": {"a": {"distance": 2}}})
    commit_patch(cooperative, "a", {"accepted": {"b/a": create_separation("x", "b/x", 2)}})
    restore_backups(cooperative, store)
    cooperative.agents["a"].agent._committed.header.has_lost_document = False
    save_document(cooperative, OTHER_DOCUMENT | {"accepted": ACCEPTED}, keeps_consent=True)
    cooperative.run_for(20)
    assert cooperative.agents["a"].agent.document_in_force.accepted["b/a"].distance == 2
