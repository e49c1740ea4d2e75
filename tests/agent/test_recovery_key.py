import contextlib
import os

import pytest

from chanmesh.agent import recovery_key
from chanmesh.agent.store_setup import complete_join, open_store, select_join_key
from chanmesh.core.agent import Agent
from chanmesh.errors import InputError
from tests.support.data_directories import provision_directory

KEY, OTHER_KEY = bytes(range(32)), bytes(32)
TEXT = recovery_key.encode_key(KEY, "a")


@pytest.fixture
def directory(tmp_path):
    return provision_directory(tmp_path / "a", "a")


def start_store(directory):
    """Return the key that an agent would use, and whether its store is marked."""
    store, key = open_store(directory, "a")
    with contextlib.closing(store):
        return key, Agent("a", store).is_marked


@pytest.mark.parametrize("text", [TEXT, TEXT.upper(), f" {TEXT[:40]}\r\n{TEXT[40:]}\n"])
def test_key_is_read_as_people_copy_it(text):
    assert recovery_key.decode_key(text, "a") == KEY


@pytest.mark.parametrize(
    "text",
    ["", TEXT[:-1], TEXT[:-8], TEXT[:20] + "7" + TEXT[21:], TEXT + "é", recovery_key.encode_key(KEY, "b")],
)
def test_wrong_key_is_refused_without_being_quoted(text):
    with pytest.raises(InputError) as refusal:
        recovery_key.decode_key(text, "a")
    assert TEXT[25:45] not in str(refusal.value)


@pytest.mark.parametrize("is_first", [False, True])
def test_only_a_first_join_gives_an_unmarked_store(directory, is_first):
    complete_join(directory, "a", KEY, is_first)
    assert start_store(directory) == (KEY, not is_first)
    directory.store_path.unlink()
    assert start_store(directory) == (KEY, True)


@pytest.mark.parametrize("content", [None, "damaged", recovery_key.encode_key(OTHER_KEY, "a")])
def test_start_repairs_the_key_file_and_destroys_no_valid_key(directory, content):
    complete_join(directory, "a", KEY, is_first=True)
    path = directory.path / recovery_key.KEY_FILE
    path.unlink()
    if content is not None:
        path.write_text(content)
    assert start_store(directory)[0] == recovery_key.load_key_file(directory.path, "a") == KEY
    kept = [each.read_text() for each in directory.path.glob("recovery-key.*")]
    assert kept == ([] if content in (None, "damaged") else [content])


def test_damaged_key_file_is_not_replaced_while_it_is_the_only_copy(directory):
    (directory.path / recovery_key.KEY_FILE).write_text(TEXT[:-1])
    with pytest.raises(InputError, match="correct the file"):
        start_store(directory)
    (directory.path / recovery_key.KEY_FILE).write_text(TEXT)
    assert start_store(directory) == (KEY, True)


def test_join_keeps_the_key_of_an_existing_store(directory):
    complete_join(directory, "a", KEY, is_first=True)
    assert select_join_key(directory, "a", None) == select_join_key(directory, "a", KEY) == KEY
    with pytest.raises(InputError, match="another recovery key"):
        select_join_key(directory, "a", OTHER_KEY)


def test_join_names_the_owner_of_another_operators_directory(directory):
    complete_join(directory, "a", KEY, is_first=False)
    with pytest.raises(InputError, match="belongs to 'a'"):
        select_join_key(directory, "b", None)


def test_key_file_that_a_start_writes_is_synced(directory, monkeypatch):
    """After a power loss and the loss of the store, an empty file would stop the agent."""
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino))
    start_store(directory)
    assert (directory.path / recovery_key.KEY_FILE).stat().st_ino in synced_inodes
