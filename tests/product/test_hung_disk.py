"""An agent whose disk hangs, or cannot be read, counts as offline."""

import threading

import pytest

from chanmesh.agent.store import StorageError, Store
from chanmesh.errors import ChanmeshError
from tests.support.cooperative import create_separation
from tests.support.live import WITH_NINE, WITHOUT_NINE, poll_until


def test_wider_band_plan_ends_a_refutation_beside_a_hung_disk(live, monkeypatch):
    birch = live.add_operator(
        "birch", cells={"y": {"channels": [1, 9], "current": 1, "shared_with": ["alder"]}}
    )
    constraints = {"k": create_separation("x", "birch/y")}
    alder = live.add_operator("alder", cells={"x": {"channels": [2]}}, constraints=constraints)
    live.publish_plan(WITHOUT_NINE)
    poll_until(lambda: all(each.read_json("status").get("band_plan") for each in (alder, birch)))
    alder.run_command("add cell x --channels 1 --replace --wait", exit_code=3)
    is_released, commit = threading.Event(), Store.commit

    def block_commit(store):
        if store.path.parent == birch.directory:
            is_released.wait()
        commit(store)

    monkeypatch.setattr(Store, "commit", block_commit)
    writer = threading.Thread(target=birch.call_client, args=[lambda client: client.patch_document({})])
    writer.start()
    try:
        poll_until(lambda: "birch" in live.run_coroutine(live.cooperative.client.get_status()).unavailable)
        live.publish_plan(WITH_NINE)
        poll_until(lambda: alder.get_result().status == "pending", timeout_s=20)
    finally:
        is_released.set()
        writer.join()
    poll_until(lambda: alder.get_result().status == "solved")


def test_agent_with_an_unreadable_store_is_unavailable(live, monkeypatch):
    def fail_access(*_):
        raise StorageError("database disk image is malformed")

    def list_unavailable():
        return live.run_coroutine(live.cooperative.client.get_status()).unavailable

    birch = live.add_operator("birch", cells={"y": {"channels": [1]}})
    with monkeypatch.context() as patch:
        for name in ("commit", "get", "scan"):
            patch.setattr(Store, name, fail_access)
        with pytest.raises(ChanmeshError):
            birch.call_client(lambda client: client.patch_document({"cells": {"z": {"channels": [2]}}}))
        poll_until(list_unavailable, timeout_s=20)
    poll_until(lambda: not list_unavailable())
