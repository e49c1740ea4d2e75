"""A new leader continues a recovery with what the earlier reports have shown."""

from tests.core.cooperative import CONTRADICTION, Cooperative, create_document, create_separation
from tests.core.test_lost_consent import OTHER_DOCUMENT
from tests.core.test_lost_entries import (
    LOST_PATCHES,
    commit_patch,
    create_backups,
    get_status,
    restore_backups,
)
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


def test_restored_member_is_solved_beside_a_member_whose_only_revision_is_refuted():
    cooperative = Cooperative(
        create_document("a", [1], "b"),
        create_document("b", [2], differs_from="a"),
        {"operator": "c"} | CONTRADICTION,
    )
    cooperative.run_for(5)
    backups = create_backups(cooperative)
    cooperative.stop_agent("c")
    restore_backups(cooperative, *backups)
    assert cooperative.read_latest("a").unverified == ("c",)
    cooperative.start_agent("c")
    cooperative.run_for(20)
    assert cooperative.read_latest("a").status == "solved"
