"""The guards of the cooperative's commands, on real processes."""

import shutil
import tarfile

from tests.coordinator.shell import stop_process


def test_backup_replaces_only_a_backup_that_it_supersedes(shell, tmp_path):
    def check_refusal(name, expected_message):
        content = (tmp_path / name).read_bytes()
        assert expected_message in shell.run("cooperative", "backup", name, exit_codes=(2,)).stderr
        assert (tmp_path / name).read_bytes() == content

    coordinator = shell.start_coordinator()
    with tarfile.open(tmp_path / "authority.tar.gz", "w:gz") as archive:
        archive.add(tmp_path / "cooperative" / "ca-key.pem")
    check_refusal("authority.tar.gz", "is not a backup")
    shell.run("cooperative", "backup", "registry.backup")
    shell.run("cooperative", "revoke", "--force", "alder")
    shell.run("cooperative", "backup", "registry.backup")

    stop_process(coordinator)
    for name in ("registry.sqlite", "revocations.json"):
        (tmp_path / "cooperative" / name).unlink()
    coordinator = shell.start_coordinator()
    check_refusal("registry.backup", "has lost (1, such as 'alder')")

    stop_process(coordinator)
    shutil.rmtree(tmp_path / "cooperative")
    shell.start_coordinator()
    check_refusal("registry.backup", "another cooperative")


def test_cold_solve_needs_confirmation(shell):
    shell.start_coordinator()
    shell.enrol_operator("alder", "birch")
    shell.run("cooperative", "solve", "--wait")
    assert "--yes" in shell.run("cooperative", "solve", "--cold", "--wait", exit_codes=(2,)).stderr
    assert "cold" not in shell.run("cooperative", "solve", "--wait").stdout
    assert "(cold" in shell.run("cooperative", "solve", "--cold", "--yes", "--wait").stdout
