"""The cooperative's journey through the commands of docs/operations.md, on real processes."""

import json
import signal

from tests.support.control_plane import reserve_address
from tests.support.shell import stop_process


def test_single_coordinator(shell):
    address = reserve_address(shell)
    assert "cooperative init" in shell.run("coordinator", exit_codes=(2,)).stderr
    shell.run("cooperative", "init", "--address", address)
    assert "already" in shell.run("cooperative", "init", "--address", address, exit_codes=(2,)).stderr
    (shell.directory / "coordinator.toml").write_text(f'listen = "{address}"\napi-listen = "127.0.0.1:0"\n')
    coordinator = shell.start("coordinator", "coordinator", "--config", "coordinator.toml")
    schedule = shell.read_json("cooperative", "nightly", "03:30", "--timezone", "Europe/Oslo")
    assert schedule["nightly_time"] == "03:30"

    shell.enrol_operator("alder", "birch")
    shell.enrol_operator("birch", "alder")
    assert "solved (nightly" in shell.run("cooperative", "solve", "--wait").stdout
    watcher = shell.start("watcher", "cooperative", "epochs", "--watch", "--json")
    first_epoch = json.loads(watcher.stdout.readline())["epoch"]
    shell.set_channels("birch", [1])
    assert json.loads(watcher.stdout.readline())["epoch"] == first_epoch + 1
    for _ in range(2):
        shell.run("cooperative", "backup", "registry.backup")
    result = shell.run("cooperative", "backup", "cooperative/ca-key.pem", exit_codes=(2,))
    assert "is not a backup" in result.stderr

    shell.set_channels("alder", [1], exit_code=3)
    output = shell.run("cooperative", "solve", "--wait", exit_codes=(3,)).stdout
    assert "partial (nightly" in output and "left out: alder" in output
    (change,) = shell.read_json("cooperative", "changes")
    assert (change["operator"], change["revision"], change["state"]) == ("alder", 2, "refuted")
    assert "verified" in shell.run("audit").stdout
    status = shell.run("cooperative", "status").stdout
    assert "Refuted:   alder" in status and "2 of 2 online" in status and "north" not in status
    shell.set_channels("alder", [5])

    assert "running" in shell.run("cooperative", "restore", "registry.backup", exit_codes=(1,)).stderr
    stop_process(coordinator)
    shell.run("cooperative", "restore", "registry.backup")
    coordinator = shell.start("coordinator", "coordinator", "--config", "coordinator.toml")
    assert shell.read_json("get", "--wait", "--data-dir", "alder")["assignment"] == {"north": 5}

    shell.run("cooperative", "revoke", "birch")
    shell.run("leave", "--yes", "--data-dir", "alder")
    assert shell.run("cooperative", "members").stdout.count("revoked") == 2
    stop_process(coordinator)
    records = [json.loads(line) for line in (shell.directory / "coordinator.log").read_text().splitlines()]
    assert {"member enrolled", "member removed", "coordinator stopped"} <= {
        item["message"] for item in records
    }
    assert not [record for record in records if record["level"] == "error"]


def test_replicas_survive_a_paused_leader_and_a_lost_etcd_member(shell, private_etcd):
    addresses = [reserve_address(shell) for _ in range(3)]
    directories = ["cooperative", "replica-b", "replica-c"]
    shell.run("cooperative", "init", *(f"--address={address}" for address in addresses))
    for directory in directories[1:]:
        shell.run("cooperative", "add-replica", directory)
    assert "--etcd is missing" in shell.run("coordinator", "--data-dir=replica-b", exit_codes=(2,)).stderr
    options = [f"--etcd={url}" for url in private_etcd.urls]
    options += [f"--etcd-tls-dir={private_etcd.tls_directory}", "--api-listen=127.0.0.1:0"]
    replicas = {
        address: shell.start(
            directory, "coordinator", f"--data-dir={directory}", f"--listen={address}", *options
        )
        for address, directory in zip(addresses, directories, strict=True)
    }
    leader = shell.read_json("cooperative", "status")["leader"]
    shell.enrol_operator("alder", "birch")
    shell.enrol_operator("birch", "alder")
    shell.set_channels("alder", [1])

    replicas[leader].send_signal(signal.SIGSTOP)
    shell.set_channels("alder", [2])
    replicas[leader].send_signal(signal.SIGCONT)
    status = shell.read_json("cooperative", "status", "--data-dir", directories[addresses.index(leader)])
    assert status["leader"] != leader

    private_etcd.kill_member(0)
    shell.set_channels("alder", [1])
    result = shell.read_json("get", "--wait", "--data-dir", "birch")
    assert result["assignment"] == {"north": 2} and result["epoch"] > status["epoch"]
    for process in replicas.values():
        stop_process(process)


def test_etcd_certificates_use_their_own_authority(shell):
    shell.run("cooperative", "init", "--address", "coordinator.example:7410")
    assert (
        "not etcd's"
        in shell.run("cooperative", "etcd-certificates", "cooperative", "a=b", exit_codes=(2,)).stderr
    )
    shell.run(
        "cooperative", "etcd-certificates", "etcd-tls", "etcd-a=192.0.2.1,a.example", "etcd-b=192.0.2.2"
    )
    names = {path.name for path in (shell.directory / "etcd-tls").iterdir()}
    assert names == {"ca.pem", "ca-key.pem", "client.pem", "etcd-a.pem", "etcd-b.pem"}
