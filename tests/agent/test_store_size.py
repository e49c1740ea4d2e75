"""A store returns the disk space of a search's deleted rows."""

from chanmesh.agent.store import Store


def test_store_shrinks_after_the_rows_of_a_long_search_are_deleted(tmp_path):
    store = Store(tmp_path / "store.sqlite", "a")
    store.stage((), {"header": b"kept"} | {f"attempt/1/{index}": bytes(5_000) for index in range(4_000)})
    store.commit()
    store.stage(["attempt/1/"], {})
    store.commit()
    while store.has_pending_deletions:
        store.commit()
    assert store.path.stat().st_size < 2**20
    store.close()
    store = Store(store.path, "a")
    assert store.scan("") == [("header", b"kept")]
    store.close()
