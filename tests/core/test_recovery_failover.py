"""A new leader continues a recovery with what the earlier reports have shown."""

from tests.core.cooperative import Cooperative, create_document, create_separation
from tests.core.test_lost_consent import OTHER_DOCUMENT
from tests.core.test_lost_entries import LOST_PATCHES, commit_patch, get_status
from tests.core.test_unmarked_disks import RESTORED


def test_old_disk_is_detected_after_a_failover():
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("b", [1]))
    old_disk = dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "b", {"constraints": {"a": create_separation("x", "a/x")}})
    commit_patch(cooperative, "a", LOST_PATCHES["accepted"])
    cooperative.stop_agent("a", old_disk)
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(20)
    cooperative.replace_leader()
    cooperative.run_for(20)
    cooperative.start_agent("a")
    cooperative.run_for(20)
    assert get_status(cooperative).lost_revisions == (2, 2)
