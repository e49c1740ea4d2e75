"""What becomes of the saves that a rolled-back store acknowledged before it reached a coordinator."""

import shutil

from tests.support.cooperative import create_separation


def test_acknowledged_withdrawal_is_not_undone_unasked(live, tmp_path):
    cells = {"x": {"channels": [1, 2]}}
    alder, birch = live.add_operator("alder", cells=cells), live.add_operator("birch")
    constraints = {"k": create_separation("y", "alder/x")}
    birch.apply_document(exit_code=5, cells={"y": {"channels": [1]}}, constraints=constraints)
    alder.run_command("accept birch --wait")
    alder.stop_agent()
    shutil.copytree(alder.directory, tmp_path / "snapshot")
    alder.start_agent()
    alder.run_command("add cell later --channels 1 --wait")
    alder.stop_agent()
    shutil.rmtree(alder.directory)
    shutil.copytree(tmp_path / "snapshot", alder.directory)
    live.stop_coordinator()
    alder.start_agent(is_connected=False)
    alder.run_command("remove accepted birch/k", exit_code=4)
    alder.stop_agent()
    live.start_coordinator()
    live.run_coroutine(live.cooperative.client.confirm_registry())
    alder.start_frozen_agent()
    assert "after that consent was withdrawn" in alder.apply_document(exit_code=2, cells=cells)
    alder.apply_document("--force --wait", cells=cells, accepted={})
    assert birch.get_result().unbound == ("k",)
