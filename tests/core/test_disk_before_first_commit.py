"""journal/bugs/recovery/disk-from-before-the-first-commit-drops-consent.md"""

import pytest

from chanmesh.core.agent.storage import rows as agent_rows
from chanmesh.core.leader.rows import RESTORED_KEY
from tests.core.test_lost_entries import STANDING, commit_patch, get_status, restore_backups
from tests.support.cooperative import Cooperative, create_document, create_separation

UNNOTICED = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a store without a state compares no copy"
)


@pytest.mark.parametrize(
    ("is_marked", "is_registry_lost"),
    [(False, False), (True, True), pytest.param(False, True, marks=UNNOTICED)],
)
def test_disk_from_before_the_first_commit_drops_no_consent(is_marked, is_registry_lost):
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [1, 2]), is_solved=False)
    store = cooperative.agents["a"].store.rows | ({agent_rows.RESTORED_KEY: b""} if is_marked else {})
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(10)
    commit_patch(cooperative, "a", STANDING)

    restore_backups(cooperative, store, {RESTORED_KEY: b""} if is_registry_lost else None)
    cooperative.run_for(60)
    cooperative.patch_document("b", {"constraints": {"k": create_separation("x", "a/x")}})
    cooperative.run_for(30)
    if not get_status(cooperative).lost_revisions:
        result = cooperative.read_latest("b")
        assert (result.unbound, result.channels) == (("k",), {"x": 1})
        pytest.fail("a reports no lost revision, and its standing consent is gone")
    cooperative.check_promises()
