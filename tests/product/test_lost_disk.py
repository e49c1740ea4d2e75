"""An operator whose agent starts again with an empty store."""

from pathlib import Path

from tests.product.live import poll_until


def delete_store(operator):
    operator.stop_agent()
    for path in operator.directory.glob("store.sqlite*"):
        path.unlink()


def test_backup_of_an_empty_store_keeps_the_good_backup(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    assert "revision 1" in alder.run_command("backup good.backup")
    content = Path("good.backup").read_bytes()
    delete_store(alder)
    alder.start_agent(is_connected=False)
    assert "lacks" in alder.run_command("backup good.backup", exit_code=1)
    poll_until(lambda: alder.read_json("status")["lost_revisions"])
    alder.stop_agent()
    assert "lacks revision 1" in alder.run_command("backup other.backup", exit_code=1)
    assert (Path("good.backup").read_bytes(), Path("other.backup").exists()) == (content, False)


def test_backup_keeps_another_document_with_the_same_revision(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    alder.run_command("backup good.backup")
    delete_store(alder)
    live.run_coroutine(live.cooperative.stop_replica())
    alder.start_agent(is_connected=False)
    alder.apply_document("", cells={"y": {"channels": [1]}})
    assert "was kept" in alder.run_command("backup good.backup", exit_code=1)
