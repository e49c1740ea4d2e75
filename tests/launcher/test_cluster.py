import asyncio
import json
import os
import re
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest
import uvloop

from benchmarks.session import Session
from chanmesh.errors import InputError
from chanmesh.testing.launcher import keys, polling, submitting
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.machine import Machine
from chanmesh.testing.launcher.static_ports import find_static_ports, read_ephemeral_ports
from chanmesh.testing.workloads.generate import generate_workload
from tests.support.commands import REPOSITORY, VALLEY, list_processes, run_chanmesh

SCRIPTS_ENVIRONMENT = {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}


def run_on_cluster(directory, options, check_cluster):
    workload = generate_workload("medium", 30, seed=2)

    async def run_check():
        async with LocalCluster(workload.documents, directory, options) as cluster:
            session = Session(cluster.driver, workload, seed=2)
            await cluster.supervise(session.measure_solve("cold"))
            await cluster.supervise(check_cluster(cluster, session))

    uvloop.run(run_check())
    assert list_processes(directory) == []


def test_addition_refutation_and_retraction(tmp_path, monkeypatch):
    monkeypatch.setattr(keys, "OPERATORS_PER_BATCH", 20)

    async def check_cluster(cluster, session):
        (change,), first_epoch = session.generate_changes(1), (await cluster.driver.get_leader_status()).epoch
        await session.apply_changes([change])
        with monkeypatch.context() as patch:
            patch.setattr(polling, "POLLS_PER_WORKER", 20)
            results = {result.operator: result for result in await session.verify_solution()}
        assert {result.epoch for result in results.values()} == {first_epoch + 1}
        assert change.patch["cells"].keys() <= results[change.operator].assignment.keys()

        client = cluster.driver.get_agent_client(change.operator)
        saved = await client.get_document()
        with pytest.raises(InputError, match="missing"):
            await client.patch_document(
                {"rules": {"r": {"type": "separation", "cells": ["missing", "x"], "distance": 1}}}
            )
        assert await client.get_document() == saved

        nightly = await cluster.driver.solve("nightly")
        assert all(result.assignment == results[result.operator].assignment for result in nightly.results)
        monkeypatch.setattr("chanmesh.testing.workloads.contradictions.PHASE_GAP_S", 0.1)
        await session.measure_refutation("odd-cycle", span=5)

    run_on_cluster(tmp_path, ClusterOptions(process_count=2), check_cluster)


def test_fast_stream_is_submitted_by_workers(tmp_path, monkeypatch):
    monkeypatch.setattr(submitting, "MIN_SPLIT_COUNT", 1)
    monkeypatch.setattr(submitting, "MAX_RATE_PER_PROCESS", 1)
    monkeypatch.setattr(submitting, "count_cores", lambda: 2)
    monkeypatch.setattr(submitting, "_submit_in_process", None)

    async def check_cluster(cluster, session):
        outcomes = await session.apply_changes(changes := session.generate_changes(8))
        assert [each.change for each in outcomes] == changes and all(each.latency_s > 0 for each in outcomes)
        await session.verify_solution()

    run_on_cluster(tmp_path, ClusterOptions(process_count=2), check_cluster)


def test_solve_reports_its_own_epoch_after_that_of_a_change(tmp_path, monkeypatch):
    async def check_cluster(cluster, session):
        drain_reads = cluster.driver._drain_reads

        async def decide_change_first(operators):
            await drain_reads(operators)
            await session.apply_changes(session.generate_changes(1))

        monkeypatch.setattr(cluster.driver, "_drain_reads", decide_change_first)
        outcome = await cluster.driver.solve("nightly")
        history = (await cluster.driver.get_leader_status()).history
        assert [(each.kind, each.initiator_count) for each in history[-2:]] == [
            ("change", 1),
            ("nightly", len(outcome.results)),
        ]
        assert {result.epoch for result in outcome.results} == {history[-2].epoch + 1}

    run_on_cluster(tmp_path, ClusterOptions(process_count=1), check_cluster)


def test_replicated_cluster_decides_after_each_kind_of_process_fails(tmp_path):
    async def check_cluster(cluster, session):
        stream = asyncio.create_task(session.apply_changes(session.generate_changes(20)))
        leader = await cluster.driver.find_leader()
        cluster.pause_process("agent-1")
        await cluster.restart_process("agent-0")
        await cluster.kill_process(leader)
        await cluster.kill_process("etcd-0")
        cluster.resume_process("agent-1")
        await stream
        await session.verify_solution()
        assert await cluster.driver.find_leader() != leader

    run_on_cluster(tmp_path, ClusterOptions(process_count=2, coordinator_count=3), check_cluster)


def test_cluster_resumes_after_down(tmp_path, monkeypatch):
    directory = ("--data-dir", tmp_path / "cluster")
    try:
        first_epoch = int(
            re.findall(r"Epoch (\d+) is solved", run_chanmesh("cluster", "up", VALLEY, *directory).stdout)[0]
        )
        assert "already holds" in run_chanmesh("cluster", "up", VALLEY, *directory, expected_code=2).stderr
        run_chanmesh("cluster", "env", "oak", *directory, expected_code=2)
        run_chanmesh("cluster", "down", *directory)
        assert list_processes(tmp_path) == []
        run_chanmesh("cluster", "status", *directory, expected_code=1)
        for process in Machine(directory[1]).processes.values():
            assert {process.port, process.api_port}.isdisjoint(read_ephemeral_ports())
        run_chanmesh("cluster", "up", *directory)
        output = run_chanmesh("cluster", "solve", "--cold", *directory).stdout
        status = json.loads(run_chanmesh("cluster", "status", "--json", *directory).stdout)
        assert f"Epoch {status['epoch']} is solved" in output
        assert (status["epoch"] > first_epoch, status["verdict"], status["online_count"]) == (
            True,
            "solved",
            5,
        )
        setting = run_chanmesh("cluster", "env", *directory).stdout.removeprefix("export ").strip()
        monkeypatch.setenv(*setting.split("=", 1))
        assert json.loads(run_chanmesh("cooperative", "status", "--json").stdout)["epoch"] == status["epoch"]
    finally:
        run_chanmesh("cluster", "down", "--delete", *directory)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.skipif(sys.platform != "linux", reason="needs several loopback addresses")
def test_bundles_run_on_separate_addresses(tmp_path):
    hosts = ["127.0.0.2", "127.0.0.3"]
    (tmp_path / "hosts").write_text("\n".join(hosts))
    first_port = find_static_ports(hosts, 8).start
    prepared = ("--data-dir", tmp_path / "prepared")
    run_chanmesh(
        "cluster", "prepare", VALLEY, "--hosts", tmp_path / "hosts", "--first-port", first_port, *prepared
    )
    for host in hosts:
        with tarfile.open(tmp_path / "prepared" / f"{host}.tar.gz") as archive:
            archive.extractall(tmp_path / host, filter="tar")
    try:
        for host in hosts:
            run_chanmesh("cluster", "up", "--data-dir", tmp_path / host / "bundle")
        run_chanmesh("cluster", "drive", "--output", tmp_path / "r.jsonl", *prepared)
    finally:
        for host in hosts:
            run_chanmesh("cluster", "down", "--data-dir", tmp_path / host / "bundle")
    run_chanmesh("verify", VALLEY, tmp_path / "r.jsonl")


def test_demo(tmp_path):
    environment = os.environ | SCRIPTS_ENVIRONMENT | {"TMPDIR": str(tmp_path)}
    script = REPOSITORY / "examples" / "demo.sh"
    completed = subprocess.run(["bash", script], capture_output=True, text=True, env=environment)
    assert completed.returncode == 0, completed.stderr
    assert "harbour" in completed.stdout
    first_epoch = int(re.findall(r"Epoch (\d+) is solved", completed.stdout)[0])
    assert f"Epoch {first_epoch + 1}: solved" in completed.stdout
    assert re.search(r"^harbour +2 +2 +on_air +yes", completed.stdout, re.MULTILINE)
    assert list_processes(tmp_path) == []


def test_first_night_goes_on_without_a_member_that_is_killed(tmp_path):
    workload = generate_workload("medium", 30, seed=2)
    operator = workload.rank_operators()[0].operator

    async def run_check():
        options = ClusterOptions(process_count=1)
        async with LocalCluster(
            workload.documents, tmp_path, options, dedicated_groups=[[operator]]
        ) as cluster:
            name, restarts = cluster.get_operator_process(operator).name, []

            def start_restart():
                cluster.pause_process(name)
                restarts.append(asyncio.create_task(cluster.restart_process(name, downtime_s=6)))

            outcome = await cluster.driver.solve("cold", on_start=start_restart)
            await Session(cluster.driver, workload, seed=2).verify_solution(outcome.results)
            return (await cluster.driver.get_leader_status()).history

    *earlier, last = uvloop.run(run_check())
    assert (sum(each.initiator_count for each in earlier), last.initiator_count) == (29, 1)
