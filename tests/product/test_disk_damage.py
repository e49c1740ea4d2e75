"""Each row and file of one disk is damaged in turn. The other disk then returns everything acknowledged."""

import contextlib
import random
import shutil
import sqlite3
from functools import partial

import pytest

from chanmesh.agent.backup_checks import load_agent
from chanmesh.agent.mirror.sync import MirrorError
from chanmesh.agent.mirror.writer import WriteKind
from chanmesh.agent.store import open_existing
from chanmesh.errors import ChanmeshError
from chanmesh.net import pki
from tests.support.cooperative import create_separation
from tests.support.live import LiveCooperative, poll_until

SEED = 46
FAULTS = ("flip", "truncate", "delete", "roll back")
CELLS = {
    "harbour": {"channels": [1, 2], "current": 1, "shared_with": ["birch"]},
    "core": {"channels": [4, 5], "current": 5},
}


class Scenario:
    """alder's two disks, as they are in the end and as they were before a save, a move and a rotation."""

    def __init__(self, live, root):
        self.live, self.root = live, root
        self.alder = alder = live.add_operator("alder")
        alder.stop_agent()
        alder.mirror_directory = root / "mirror"
        self.disks = {"store": alder.directory, "mirror": alder.mirror_directory}
        alder.start_agent()
        alder.apply_document(cells=CELLS)
        constraints = {"k": create_separation("y", "alder/harbour")}
        birch = live.add_operator("birch", cells={"y": {"channels": [2]}}, constraints=constraints)
        self._take_snapshot("earlier")
        alder.start_agent()
        birch.save_patch({"cells": {"y": {"channels": [1]}}})
        alder.run_command("add cell vault --channels 7,8 --wait")
        client = live.cooperative.client
        live.run_coroutine(client.rotate_authority("start"))
        poll_until(lambda: "old_authority" not in live.run_coroutine(client.get_status()).conditions)
        live.run_coroutine(client.rotate_authority("finish"))
        poll_until(lambda: (alder.directory / pki.AUTHORITY_FILE).read_bytes().count(b"BEGIN") == 1)
        self._take_snapshot("latest")
        birch.stop_agent()
        live.stop_coordinator()  # No leader can return what the disks lose.
        self.expected = self.read_state()

    def _take_snapshot(self, name):
        self.alder.stop_agent()
        for disk, path in self.disks.items():
            shutil.copytree(path, self.root / name / disk)

    def reset_disks(self):
        self.alder.stop_agent()
        for disk, path in self.disks.items():
            shutil.rmtree(path, ignore_errors=True)
            shutil.copytree(self.root / "latest" / disk, path)

    def read_state(self):
        directory = self.alder.directory
        with open_existing(directory / "store.sqlite") as store:
            agent = load_agent(store, directory)
        state = {name: (directory / name).read_bytes() for name in (pki.IDENTITY_FILE, pki.AUTHORITY_FILE)}
        expected_addresses = set(pki.read_coordinators(self.root / "latest" / "store"))
        state["addresses"] = expected_addresses.intersection(pki.read_coordinators(directory))
        return state | {"document": agent.document, "retunings": agent.history.list_retunings()}

    def start_agent(self):
        """Return once the agent has checked both disks, or has refused to start."""
        with contextlib.suppress(ChanmeshError):
            self.alder.start_agent(is_connected=False)
            self.verify_disks()

    def verify_disks(self):
        def verify_copies():
            with contextlib.suppress(MirrorError):
                self.live.run_coroutine(self.alder.host.runners["alder"].mirror.sync(WriteKind.VERIFICATION))
                return True

        poll_until(verify_copies)

    def restore_mirror(self):
        shutil.rmtree(self.alder.directory)
        key_path = self.root / "latest" / "store" / "recovery-key"
        self.alder.run_command(f"restore {self.alder.mirror_directory} --recovery-key {key_path}")


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    root = tmp_path_factory.mktemp("disks")
    with LiveCooperative(root) as live:
        yield Scenario(live, root)


def damage_value(value, earlier, fault, generator):
    """Return None for a deletion."""
    if fault == "flip" and value:
        index = generator.randrange(len(value))
        return value[:index] + bytes([value[index] ^ 1 << generator.randrange(8)]) + value[index + 1 :]
    if fault == "truncate" and value:
        return value[: generator.randrange(len(value))]
    return earlier if fault == "roll back" else None


def read_rows(path, table):
    with contextlib.closing(sqlite3.connect(f"{path.as_uri()}?immutable=1", uri=True)) as connection:
        return dict(connection.execute(f"SELECT * FROM {table}"))


def write_row(path, table, key, value):
    column = "key" if table == "entries" else "name"
    with open_existing(path) as connection:
        connection.execute(f"DELETE FROM {table} WHERE {column} = ?", (key,))
        if value is not None:
            connection.execute(f"INSERT INTO {table} VALUES (?, ?)", (key, value))


def write_file(path, content):
    if content is None:
        path.unlink()
    else:
        with path.open("r+b") as file:  # A disk changes a file in place.
            file.write(content)
            file.truncate()


def list_faults(scenario, disk, fault):
    """Yield a description, whether it is about a row, and a function that causes the fault."""
    generator, directory = random.Random(f"{SEED} {disk} {fault}"), scenario.disks[disk]
    latest, earlier = (scenario.root / name / disk for name in ("latest", "earlier"))
    for path in sorted(latest.iterdir()):
        old_path, content = earlier / path.name, path.read_bytes()
        damaged = damage_value(
            content, old_path.read_bytes() if old_path.exists() else None, fault, generator
        )
        if damaged != content:
            yield path.name, False, partial(write_file, directory / path.name, damaged)
        for table in {".sqlite": ["entries"], ".mirror": ["sealed_rows", "spare_rows"]}.get(path.suffix, ()):
            old_rows = read_rows(old_path, table)
            for key, value in read_rows(path, table).items():
                if (damaged := damage_value(value, old_rows.get(key), fault, generator)) != value:
                    yield (
                        f"{table} {key}",
                        True,
                        partial(write_row, directory / path.name, table, key, damaged),
                    )


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
@pytest.mark.parametrize("fault", FAULTS)
def test_mirror_outlasts_each_fault_of_the_first_disk(scenario, fault, is_running):
    faults = list(list_faults(scenario, "store", fault))
    assert len(faults) > 10
    for description, is_row, cause_fault in faults:
        scenario.reset_disks()
        if is_running:
            scenario.start_agent()
            cause_fault()
            scenario.verify_disks()
        else:
            cause_fault()
            scenario.start_agent()
        scenario.alder.stop_agent()
        if is_row or description in ("store.sqlite", pki.IDENTITY_FILE, pki.AUTHORITY_FILE):
            assert scenario.read_state() == scenario.expected, f"{description} was not repaired"
        scenario.restore_mirror()
        assert scenario.read_state() == scenario.expected, description


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
@pytest.mark.parametrize("fault", FAULTS)
def test_store_outlasts_and_repairs_each_fault_of_the_mirror(scenario, fault, is_running):
    for description, _, cause_fault in list_faults(scenario, "mirror", fault):
        scenario.reset_disks()
        if is_running:
            scenario.start_agent()
            cause_fault()
            scenario.verify_disks()
        else:
            cause_fault()
            scenario.start_agent()
        assert not scenario.alder.host.runners["alder"].core.is_marked, description
        scenario.alder.stop_agent()
        assert scenario.read_state() == scenario.expected, description
        path = min(scenario.alder.mirror_directory.iterdir(), key=lambda each: len(each.name))
        assert read_rows(path, "sealed_rows").keys() == read_rows(path, "spare_rows").keys(), description
        scenario.restore_mirror()
        assert scenario.read_state() == scenario.expected, description


@pytest.mark.parametrize("fault", FAULTS)
def test_mirror_with_one_damaged_row_is_restored(scenario, fault):
    for description, is_row, cause_fault in list_faults(scenario, "mirror", fault):
        if is_row:
            scenario.reset_disks()
            cause_fault()
            scenario.restore_mirror()
            assert scenario.read_state() == scenario.expected, description


@pytest.mark.parametrize("disk", ["store", "mirror"])
def test_database_that_a_flipped_bit_makes_read_only_is_replaced(scenario, disk):
    scenario.reset_disks()
    (path,) = (each for each in scenario.disks[disk].iterdir() if each.suffix in (".sqlite", ".mirror"))
    content = path.read_bytes()
    write_file(path, content[:18] + bytes([content[18] ^ 0x80]) + content[19:])
    scenario.start_agent()
    scenario.alder.stop_agent()
    assert path.read_bytes()[18] == content[18] and scenario.read_state() == scenario.expected
