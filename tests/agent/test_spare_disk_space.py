"""The core learns from its store whether the disk has spare space."""

from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

from chanmesh.agent.runner import AgentRunner, Runtime
from chanmesh.agent.store import RESERVED_DISK_BYTES, Store
from chanmesh.core.options import AgentOptions


def test_spare_space_excludes_the_reserve_and_the_size_of_the_store(tmp_path, monkeypatch):
    store = Store(tmp_path / "store.sqlite", "a")
    runner = AgentRunner("a", store, Runtime(Mock(), Mock(), Mock(), AgentOptions(), Counter()))
    runner._restart_core()
    usage = SimpleNamespace(free=RESERVED_DISK_BYTES + store.path.stat().st_size)
    monkeypatch.setattr("shutil.disk_usage", lambda _: usage)
    assert runner.core.load.has_spare_disk_space()
    usage.free -= 1
    assert not runner.core.load.has_spare_disk_space()
    store.close()
