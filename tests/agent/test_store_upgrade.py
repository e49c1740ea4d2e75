import contextlib
import sqlite3

import pytest

from chanmesh.agent import store as store_module
from chanmesh.agent.store import STORE_VERSION, StorageError, Store, read_cooperative_id


def test_old_store_opens_while_writes_fail_and_is_upgraded_before_its_first_commit(tmp_path, monkeypatch):
    path = tmp_path / "store.sqlite"
    with contextlib.closing(Store(path, "alder")) as store:
        store.stage([], {"key": b"old"})
        store.commit()
        store._connection.execute("PRAGMA user_version = 1")
    monkeypatch.setattr(store_module, "_SETTINGS", store_module._SETTINGS + "PRAGMA query_only = ON;")
    with contextlib.closing(Store(path, "alder", b"cooperative")) as store:
        assert store.get("key") == b"old"
        store.stage([], {"key": b"new"})
        with pytest.raises(StorageError):
            store.commit()
        store._connection.execute("PRAGMA query_only = OFF")
        store.stage([], {"key": b"new"})
        store.commit()
    with contextlib.closing(sqlite3.connect(path)) as connection:
        assert connection.execute("PRAGMA user_version").fetchone() == (STORE_VERSION,)
        assert read_cooperative_id(connection) == b"cooperative"
