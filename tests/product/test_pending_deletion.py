"""A real agent completes the deletion of a derivation log."""

from contextlib import closing

from chanmesh.agent.store import Store
from tests.agent.test_log_deletion import start_deletion
from tests.support.live import poll_until


def test_idle_agent_resumes_a_deletion_after_a_restart(live, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.store.MAX_DELETED_ROW_COUNT", 200)
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    alder.stop_agent()
    with closing(Store(alder.directory / "store.sqlite", "alder")) as store:
        start_deletion(store)
    alder.start_agent()
    poll_until(lambda: not alder.host.runners["alder"]._store.has_pending_deletions)
