"""Rows that are damaged, or older than another copy's, reach no client and no other disk."""

import contextlib

import pytest

from chanmesh.agent.mirror.file import MirrorFile
from chanmesh.agent.mirror.sync import Mirror
from chanmesh.agent.store import DamagedStoreError, StorageError, Store, open_existing
from chanmesh.errors import ChanmeshError
from tests.support.live import poll_until
from tests.support.mirrors import (
    add_mirrored_operator,
    get_mirror_path,
    replace_channel_list,
    roll_back_disk,
    take_snapshot,
)

CELLS = {"harbour": {"channels": [1, 2], "current": 1}}


def fail_one_save(operator, monkeypatch):
    def refuse_write(*arguments):
        raise StorageError("No space left on device")

    with monkeypatch.context() as patcher:
        patcher.setattr(Store, "_write_rows", refuse_write)
        assert "No space left" in operator.run_command("add cell vault --channels 5", exit_code=1)


def test_restarted_core_loads_no_damaged_row_beside_a_mirror(live, tmp_path, monkeypatch):
    alder = add_mirrored_operator(live, tmp_path)
    runner = alder.host.runners["alder"]

    async def read_channels():
        with contextlib.suppress(ChanmeshError):
            return list(runner.get_core().document.cells["harbour"].channels)

    replace_channel_list(alder)
    with monkeypatch.context() as patcher:
        patcher.setattr(Mirror, "request_verification", lambda *arguments, **options: None)
        fail_one_save(alder, monkeypatch)
        assert live.run_coroutine(read_channels()) is None
    assert poll_until(lambda: live.run_coroutine(read_channels())) == [1, 2]
    alder.run_command("get --wait")
    alder.run_command("add cell vault --channels 5 --wait")


def test_restarted_core_freezes_a_damaged_store_without_a_mirror(live, monkeypatch):
    cedar = live.add_operator("cedar", cells=CELLS)
    replace_channel_list(cedar)
    fail_one_save(cedar, monkeypatch)
    poll_until(lambda: cedar.read_json("status", None)["needs_replacement"])
    cedar.apply_document("--force --wait", cells=CELLS)
    cedar.run_command("backup cedar.backup")


@pytest.mark.parametrize("statement", ["UPDATE entries SET value = x'02'", "DELETE FROM entries"])
def test_open_store_returns_no_changed_row(tmp_path, statement):
    with contextlib.closing(Store(tmp_path / "store.sqlite", "cedar")) as store:
        store.stage((), {"what-if/birch": b"\x01"})
        store.commit()
        with open_existing(store.path) as connection:
            connection.execute(statement)
        with pytest.raises(DamagedStoreError):
            store.get("what-if/birch")


def test_damaged_store_gives_no_past_result(live):
    cedar = live.add_operator("cedar", cells={"harbour": {"channels": [0x1234]}})
    epoch = cedar.get_result().epoch
    cedar.save_patch({"cells": {"harbour": {"channels": [5]}}})
    cedar.stop_agent()
    with open_existing(cedar.directory / "store.sqlite") as store:
        store.execute(
            "UPDATE entries SET value = CAST(replace(value, x'1234', x'1235') AS BLOB) "
            "WHERE CAST(key AS TEXT) LIKE 'history/%'"
        )
    cedar.start_frozen_agent()
    cedar.apply_document("--force --wait", cells={"harbour": {"channels": [5]}})
    assert cedar.get_result().channels == {"harbour": 5}
    with pytest.raises(ChanmeshError, match="not in the history"):
        cedar.get_result(epoch=epoch)


def test_own_save_of_an_old_store_does_not_displace_the_mirrored_save(live, tmp_path):
    alder = add_mirrored_operator(live, tmp_path)
    snapshot = take_snapshot(alder)
    live.stop_coordinator()
    alder.send_patch({"cells": {"west": {"channels": [9], "current": 9}}})
    roll_back_disk(alder, snapshot)
    (tmp_path / "second-disk").rename(tmp_path / "unmounted")
    live.start_coordinator()
    live.run_coroutine(live.cooperative.client.set_mode("observe"))
    alder.start_agent()
    runner = alder.host.runners["alder"]
    poll_until(lambda: runner.core.saved_revision == 2)
    live.run_coroutine(runner.wait_until_stored())
    (tmp_path / "unmounted").rename(tmp_path / "second-disk")
    assert "restored from the mirror" in poll_until(lambda: runner.mirror.notice)
    poll_until(lambda: (core := runner.core) and "west" in core.document.cells)


def test_mirror_with_a_damaged_row_stays_until_its_replacement_is_written(live, tmp_path, monkeypatch):
    def refuse_write(file, *arguments, **options):
        file.path.touch()
        raise OSError("No space left on device")

    alder = add_mirrored_operator(live, tmp_path)
    alder.stop_agent()
    path = get_mirror_path(alder)
    with open_existing(path) as mirror:
        mirror.execute("DELETE FROM spare_rows WHERE rowid = (SELECT min(rowid) FROM spare_rows)")
    with monkeypatch.context() as patcher:
        patcher.setattr(MirrorFile, "write_rows", refuse_write)
        alder.start_agent()
        assert "No space left" in poll_until(lambda: alder.host.runners["alder"].mirror.error)
        alder.stop_agent()
    assert list(alder.mirror_directory.iterdir()) == [path]
    (alder.directory / "store.sqlite").unlink()
    alder.start_agent()
    assert alder.read_json("get --wait")["assignment"] == {"harbour": 1}
