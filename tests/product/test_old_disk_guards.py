"""The guards of a replacement on an old disk that only the replica's revision numbers reveal."""

import json
import shutil

import pytest

from tests.product.test_lost_disk import delete_store
from tests.support.cooperative import create_separation
from tests.support.live import poll_until


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the agent requests no copy")
def test_exact_export_passes_on_an_old_disk_after_a_lost_registry(live, tmp_path):
    accepted = {"alder/j": create_separation("y", "alder/x", 2)}
    birch = live.add_operator("birch", cells={"y": {"channels": [10]}}, accepted=accepted)
    constraints = {
        name: create_separation("x", "birch/y", distance) for name, distance in (("j", 2), ("k", 3))
    }
    alder = live.add_operator("alder")
    alder.apply_document(exit_code=5, cells={"x": {"channels": [1]}}, constraints=constraints)
    birch.get_result()
    birch.stop_agent()
    shutil.copytree(birch.directory, tmp_path / "snapshot")
    birch.start_agent()
    birch.run_command("accept alder k --wait")
    alder.get_result()
    export = json.dumps(birch.read_json("get document"))
    delete_store(birch)
    for path in (tmp_path / "snapshot").glob("store.sqlite*"):
        shutil.copy(path, birch.directory)
    live.run_coroutine(live.cooperative.stop_replica())
    for path in live.cooperative.path.glob("replica0/registry.sqlite*"):
        path.unlink()
    live.run_coroutine(live.cooperative.start_replica())
    birch.start_agent(is_connected=False)
    poll_until(lambda: birch.read_json("status")["lost_revisions"] and birch.host.services["birch"].is_ready)
    if "may have withdrawn" in (output := birch.run_command("apply -", exit_code=None, stdin=export)):
        pytest.fail(output)
