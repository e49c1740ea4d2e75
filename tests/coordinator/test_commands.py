"""The guards of the cooperative's commands, on real processes."""

import shutil
import tarfile
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from tests.support.shell import stop_process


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
    for name in ("registry.sqlite", "replica-state.sqlite"):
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


def test_token_does_not_reach_the_next_holder_of_the_port(shell, tmp_path):
    requests = []

    class RecordingHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            requests.append(f"{self.path} {self.headers}")
            self.send_error(404)

    stop_process(shell.start_coordinator())
    port = int((tmp_path / "cooperative/api-address").read_text().split(":")[1])
    with HTTPServer(("127.0.0.1", port), RecordingHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        shell.run("cooperative", "status", exit_codes=(1,))
        server.shutdown()
    assert requests and (tmp_path / "cooperative/api-token").read_text().strip() not in "".join(requests)


def test_policy_commands_show_what_they_published(shell):
    shell.start_coordinator()
    assert shell.read_json("cooperative", "band-plan") is None
    example_path = Path(__file__).parents[2] / "examples" / "band-plan.toml"
    assert "channel n is" in shell.run("cooperative", "band-plan", str(example_path)).stdout
    assert "Band plan:" in shell.run("cooperative", "status").stdout
    assert shell.read_json("cooperative", "band-plan", "--remove") is None
    shell.run(*shell.run("cooperative", "invite", "relay1").stdout.split()[-2:], "--data-dir", "relay1")
    assert "relay1" in shell.run("cooperative", "members", "--condition", "never_started").stdout
    assert shell.read_json("cooperative", "relays", "relay1") == ["relay1"]
    assert "rotating to number 2" in shell.run("cooperative", "rotate-ca", "start").stdout
    shell.run("cooperative", "rotate-ca", "finish", exit_codes=(1,))


def test_nightly_run_names_the_members_that_did_not_answer(shell):
    shell.start_coordinator()
    shell.enrol_operator("alder", "birch")
    birch = shell.enrol_operator("birch", "alder")
    shell.set_channels("birch", [1])
    stop_process(birch)
    assert "No answer from: birch." in shell.run("cooperative", "solve", "--wait").stdout
    assert "no answer from birch" in shell.run("cooperative", "status").stdout


def test_confirm_registry_ends_the_listings_of_a_restart_but_not_those_of_a_restore(shell):
    coordinator = shell.start_coordinator()
    shell.enrol_operator("alder", "birch")
    birch = shell.enrol_operator("birch", "alder")
    shell.set_channels("birch", [1])
    shell.run("cooperative", "backup", "registry.backup")
    for process in (birch, coordinator):
        stop_process(process)
    coordinator = shell.start_coordinator()
    assert "confirm-registry" in shell.run("cooperative", "status").stdout
    assert shell.read_json("cooperative", "confirm-registry") == {"registry": "confirmed", "unreported": []}
    assert "Unreported" not in shell.run("cooperative", "status").stdout

    stop_process(coordinator)
    shell.run("cooperative", "restore", "registry.backup")
    shell.start_coordinator()
    assert "it was restored" in shell.run("cooperative", "confirm-registry", exit_codes=(1,)).stderr
    assert "birch" in shell.read_json("cooperative", "status")["unreported"]
