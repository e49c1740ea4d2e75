"""A neighbour that was offline through several recoveries still reveals an old disk."""

import pytest

from tests.core.test_lost_consent import OTHER_DOCUMENT
from tests.core.test_lost_entries import LOST_PATCHES, commit_patch, get_status, restore_backups
from tests.core.test_unmarked_disks import RESTORED
from tests.support.cooperative import Cooperative, create_document, create_separation


@pytest.mark.parametrize("kind", LOST_PATCHES)
@pytest.mark.parametrize("recovery_count", [1, 2])
def test_commit_between_two_recoveries_hides_no_lost_revision(kind, recovery_count):
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("b", [1]))
    old_disk = dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "b", {"constraints": {"a": create_separation("x", "a/x")}})
    commit_patch(cooperative, "a", LOST_PATCHES[kind])
    cooperative.stop_agent("a", old_disk)
    cooperative.stop_agent("b")
    cooperative.replace_registry(RESTORED)
    restore_backups(cooperative, None)
    cooperative.documents["a"] = OTHER_DOCUMENT
    commit_patch(cooperative, "a", {"cells": {"private": {"channels": [9]}}})
    if recovery_count == 2:
        cooperative.replace_registry(RESTORED)
        cooperative.run_for(20)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert cooperative.sum_counters()["old_disk_count"]
    assert get_status(cooperative).lost_revisions
