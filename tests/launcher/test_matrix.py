import asyncio
import json
import socket
import subprocess
import sys
from collections import Counter

import pytest

from benchmarks.matrix import rows, table
from benchmarks.matrix.__main__ import select_cases
from benchmarks.matrix.hosts import FirstHost, HostGroup
from benchmarks.matrix.inputs import Inputs
from benchmarks.matrix.measurement import Measurement, WrongAnswerError
from chanmesh.model.document import Cell, Document
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.static_ports import find_static_ports
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.regions import kinds
from tests.support.commands import REPOSITORY

CASES = {case.name: case for case in rows.list_cases()}


def start_matrix(arguments, directory):
    command = [sys.executable, "-m", "benchmarks.matrix", *arguments.split(), "--seed=1", "--processes=1"]
    command += [f"--cache-dir={directory}", f"--output={directory / 'records.jsonl'}"]
    return subprocess.Popen(command, cwd=REPOSITORY, stdout=subprocess.PIPE, text=True)


def find_free_port_range(count):
    return find_static_ports(["127.0.0.1", "127.0.0.2"], count).start


def measure_inputs(inputs, timeout_s=30):
    async def measure():
        host = FirstHost(HostGroup(["127.0.0.1"], 0, ""), ClusterOptions(process_count=1))
        async with host.open_cluster(0, inputs.documents, None) as driver:
            await Measurement(driver, inputs, record, print).measure_case(timeout_s)

    record = {"seed": 1}
    asyncio.run(measure())
    return record


def test_half_of_each_family_is_held_out_and_never_selected_by_default():
    counts = Counter((kind.partition("-")[0], kind in kinds.HELD_OUT_KINDS) for kind in kinds.REGION_KINDS)
    assert all(counts[family, False] == counts[family, True] for family, _ in counts)
    assert len(CASES) == len(rows.list_cases())
    assert not {case.kind for case in select_cases([], "tuning")} & kinds.HELD_OUT_KINDS
    assert len(select_cases(rows.QUICK_PATTERNS, "tuning")) == len(rows.QUICK_PATTERNS)


@pytest.mark.skipif(sys.platform != "linux", reason="needs the loopback address 127.0.0.2")
def test_two_hosts_measure_a_solve_and_a_refutation(tmp_path):
    arguments = "planted/loose planted/odd-cycle --scale=0.002 --hosts=127.0.0.1,127.0.0.2"
    arguments += f" --port={find_free_port_range(6)}"
    with (
        start_matrix(f"{arguments} --host-index=1", tmp_path) as second,
        start_matrix(arguments, tmp_path) as first,
    ):
        assert "planted: meets its must (2 aim)" in first.communicate()[0]
    assert (first.returncode, second.returncode) == (0, 0)
    records = table.read_records([tmp_path / "records.jsonl"])
    assert [record["outcome"] for record in records] == ["solved", "unsatisfiable"]
    assert min(record["counters"]["message_count"] for record in records) > 0


@pytest.mark.skipif(sys.platform != "linux", reason="needs the loopback address 127.0.0.2")
def test_start_waits_for_a_port_that_another_socket_holds():
    async def start_cluster():
        first_port = find_free_port_range(5)
        host = FirstHost(HostGroup(["127.0.0.2"], first_port, ""), ClusterOptions(process_count=1))
        with socket.create_server(("127.0.0.2", first_port + 3)) as previous_listener:
            asyncio.get_running_loop().call_later(4, previous_listener.close)
            async with host.open_cluster(0, [Document("a", {"c": Cell((1,))})], None) as driver:
                return driver.agent_processes[0].port - first_port, await driver.solve("cold")

    port_offset, outcome = asyncio.run(start_cluster())
    assert (port_offset, outcome.results[0].status) == (3, "solved")


def test_change_without_a_verdict_reports_its_progress_and_the_additions_beside_it(tmp_path):
    pytest.importorskip("ortools")
    with start_matrix("chains/chain-shift.change --scale=0.015 --timeout=4", tmp_path) as process:
        output = process.communicate()[0]
    assert process.returncode == 1
    assert "no verdict in 4 s; 0 of 1 hard changes decided" in output
    record = json.loads((tmp_path / "records.jsonl").read_text())
    assert (record["minimum_retuned_count"], record["is_minimum_exact"]) == (100, True)
    assert record["ordinary_count"] > 0


def test_retuning_is_counted_and_an_unexpected_verdict_is_wrong():
    documents = [Document("a", {"x0_0": Cell((1, 2), current=1), "x0_1": Cell((1, 2), current=1)})]
    changes = (Change(0, "a", {"cells": {"x0_0": {"channels": [2], "current": None}}}),)
    record = measure_inputs(Inputs(documents, "solved", changes))
    assert (record["outcome"], record["retuned_count"], record["decided_count"]) == ("solved", 1, 1)
    for inputs in (Inputs(documents, "unsatisfiable"), Inputs(documents, "unsatisfiable", changes)):
        with pytest.raises(WrongAnswerError, match="'solved'"):
            measure_inputs(inputs)


@pytest.mark.parametrize(
    ("name", "fields", "expected"),
    [
        ("additions/additions-disk.change", {}, "aim"),
        ("additions/additions-disk.change", {"time_s": 61}, "must"),
        ("additions/additions-disk.change", {"retuned_count": 31}, "must"),
        ("additions/additions-disk.change", {"median_s": 11}, "MISS"),
        ("additions/additions-disk.change", {"outcome": "timeout"}, "MISS"),
        ("additions/additions-disk.change", {"outcome": "wrong"}, "FAILED"),
        ("withdrawal/withdrawal-disk.change", {"all_decided_s": 61}, "must"),
        ("current/town-disk.current", {"retuned_count": 1}, "MISS"),
        ("town-cpu/town-disk", {"cpu_s": 151}, "MISS"),
    ],
)
def test_grade(name, fields, expected):
    record = {
        "outcome": "solved",
        "time_s": 1,
        "median_s": 1,
        "retuned_count": 0,
        "minimum_retuned_count": 10,
    }
    assert table.grade_record(CASES[name].row, record | fields) == expected


@pytest.mark.parametrize(
    ("outcomes", "expected"),
    [(["solved", "timeout"], True), (["timeout", "timeout"], False), (["solved", "wrong"], False)],
)
def test_public_row_allows_one_timeout_and_no_wrong_answer(outcomes, expected):
    cases = select_cases(["public"], "all")
    records = [
        {"case": case.name, "outcome": outcome, "time_s": 1, "cpu_s": 1, "timeout_s": 600}
        for case, outcome in zip(cases, outcomes, strict=False)
    ]
    assert table.format_table(cases, records, [])[1] == expected
