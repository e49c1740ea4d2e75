import contextlib
import stat

import pytest

from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.store import Store
from chanmesh.core.agent import Agent
from chanmesh.model.document import Cell, Document
from chanmesh.net import pki
from tests.support.data_directories import provision_directory, run_command
from tests.support.hosts import create_first_store


def write_value(store, value):
    store.stage([], {"key": value})
    store.commit()


def read_value(path):
    with contextlib.closing(Store(OperatorDirectory(path).store_path, "a")) as store:
        return store.get("key")


@pytest.fixture
def store(tmp_path):
    """An open store that was backed up to `backup` at value 1, and now holds value 2."""
    directory = provision_directory(tmp_path / "a", "a")
    create_first_store(directory.path, "a")
    with contextlib.closing(Store(directory.store_path, "a")) as store:
        write_value(store, b"1")
        assert run_command("backup", tmp_path / "backup", "--data-dir", directory.path).exit_code == 0
        agent = Agent("a", store)
        agent.save_document(Document("a", {"x": Cell((1,))}))
        store.stage([], agent.step(0.0).writes)
        write_value(store, b"2")
        yield store


def test_backup_of_a_running_agent_restores_on_an_empty_disk(store, tmp_path):
    target = tmp_path / "new" / "a"
    assert run_command("restore", tmp_path / "backup", "--data-dir", target).exit_code == 0
    assert read_value(target) == b"1"
    for name in ("identity.pem", "ca.pem", "coordinators.txt", "api-token"):
        assert (target / name).read_bytes() == (tmp_path / "a" / name).read_bytes()
    assert {stat.S_IMODE(path.stat().st_mode) for path in [tmp_path / "backup", *target.iterdir()]} == {0o600}
    assert stat.S_IMODE(target.stat().st_mode) == 0o700


def test_restore_needs_a_stopped_agent_and_force(store, tmp_path):
    arguments = ["restore", tmp_path / "backup", "--data-dir", tmp_path / "a"]
    assert "in use" in run_command(*arguments, "--force").output
    store.close()
    assert "--force" in run_command(*arguments).output
    assert read_value(tmp_path / "a") == b"2"
    assert run_command(*arguments, "--force").exit_code == 0
    assert read_value(tmp_path / "a") == b"1"


def test_restore_discards_the_log_of_the_replaced_store(store, tmp_path):
    log_path = tmp_path / "a" / "store.sqlite-wal"
    log = log_path.read_bytes()
    store.close()
    log_path.write_bytes(log)
    assert run_command("restore", tmp_path / "backup", "--data-dir", tmp_path / "a", "--force").exit_code == 0
    assert read_value(tmp_path / "a") == b"1"


def test_restore_keeps_newer_credentials(store, tmp_path):
    identity = (provision_directory(tmp_path / "rejoined", "a").path / "identity.pem").read_bytes()
    assert run_command("restore", tmp_path / "backup", "--data-dir", tmp_path / "rejoined").exit_code == 0
    assert (tmp_path / "rejoined" / "identity.pem").read_bytes() == identity


def test_restore_refuses_another_operators_directory(store, tmp_path):
    other = provision_directory(tmp_path / "b", "b")
    result = run_command("restore", tmp_path / "backup", "--data-dir", other.path)
    assert (result.exit_code, other.store_path.exists()) == (2, False)
    assert "backup of 'a'" in result.output


@pytest.mark.parametrize("size", [0, 50, 5000])
def test_truncated_backup_changes_nothing(store, tmp_path, size):
    (tmp_path / "truncated").write_bytes((tmp_path / "backup").read_bytes()[:size])
    result = run_command("restore", tmp_path / "truncated", "--data-dir", tmp_path / "new")
    assert (result.exit_code, (tmp_path / "new").exists()) == (2, False)
    assert "not a usable backup" in result.output


def test_backup_cannot_overwrite_the_store(store, tmp_path):
    assert run_command("backup", store.path, "--data-dir", tmp_path / "a").exit_code == 2
    assert store.get("key") == b"2"


def test_backup_overwrites_only_an_earlier_backup_of_the_operator(store, tmp_path):
    other = provision_directory(tmp_path / "b", "b")
    Store(other.store_path, "b").close()
    document_path = tmp_path / "a.toml"
    document_path.write_text('operator = "a"')
    for path, operator in [(document_path, "a"), (other.store_path, "a"), (tmp_path / "backup", "b")]:
        content = path.read_bytes()
        result = run_command("backup", path, "--data-dir", tmp_path / operator)
        assert (result.exit_code, path.read_bytes()) == (2, content)
    assert run_command("backup", tmp_path / "backup", "--data-dir", tmp_path / "a").exit_code == 0


def test_restore_names_a_damaged_authority_file(store, tmp_path):
    target = provision_directory(tmp_path / "new", "a").path
    (target / pki.AUTHORITY_FILE).write_bytes(b"")
    result = run_command("restore", tmp_path / "backup", "--data-dir", target)
    assert result.exit_code == 2
    assert f"{target / pki.AUTHORITY_FILE}: cannot load" in result.output
    assert not OperatorDirectory(target).store_path.exists()
