import importlib
import json
import subprocess
import sys

import pytest

from benchmarks.disturbances import build_contradiction, build_undecidable
from benchmarks.roofline import simulate_network_floor_s
from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.workloads.central import flatten_documents, solve_centrally
from chanmesh.testing.workloads.changes import apply_changes
from chanmesh.testing.workloads.generate import generate_scenario
from tests.support.commands import REPOSITORY


@pytest.mark.parametrize("name", sorted(path.stem for path in (REPOSITORY / "benchmarks").glob("*.py")))
def test_benchmark_imports_and_is_described(name):
    assert importlib.import_module(f"benchmarks.{name}").__doc__


def run_benchmark(command):
    """Return the JSON lines that `python -m benchmarks.<command>` prints."""
    output = subprocess.check_output([sys.executable, "-m", *f"benchmarks.{command}".split()], cwd=REPOSITORY)
    return [json.loads(line) for line in output.splitlines()]


def test_hub_accepts_the_generated_frames():
    (report,) = run_benchmark("hub --neighbours 5 --processes 1 --load 200 1")
    (stage,) = report["stages"]
    assert stage["received_frame_rate"] > 0
    assert stage["refused_message_count"] == 0


def test_isolation_verifies_slow_changes_beside_additions():
    long_change, busy_hub = run_benchmark(
        "isolation long-change busy-hub --operators 30 --processes 1 --duration 1 --long-change 1 --rate 5"
    )
    assert long_change["alone_s"] > 0.04 * long_change["chain_length"]
    assert busy_hub["hub_save_count"] == 2
    assert min(long_change["checked_relation_count"], busy_hub["checked_relation_count"]) > 0


def test_network_floor_counts_sequential_hops():
    documents = generate_scenario("medium", 50, 1)
    assert simulate_network_floor_s(documents, NetworkConditions(rtt_ms=100), exchange_count=2) == 0.25
    assert simulate_network_floor_s(documents, NetworkConditions(rtt_ms=100, loss_percent=5), 2) > 0.55


def test_suite_writes_figures_and_a_plot(tmp_path):
    arguments = ["cold-medium", "--seed", "1", "--scale", "0.001", "--output", tmp_path]
    subprocess.run([sys.executable, "-m", "benchmarks.suite", *arguments], cwd=REPOSITORY, check=True)
    figures = json.loads((tmp_path / "suite.jsonl").read_text())["figures"]
    assert figures["cold"]["counters"]["vote_count"] >= 20
    assert "retuned_cell_count" not in figures["nightly"]["counters"]
    assert (tmp_path / "solve.png").read_bytes().startswith(b"\x89PNG")


def test_isolation_reports_verified_latencies_while_a_hub_is_down():
    (report,) = run_benchmark("isolation hub-killed --operators 30 --processes 1 --duration 3")
    assert report["faulty_operator_count"] == 1
    assert report["checked_relation_count"] > report["change_count"] > 0
    assert report["latency_s"]["max"] >= report["latency_s"]["p50"] > 0


@pytest.mark.parametrize(
    ("build_disturbance", "span", "expected"),
    [(build_contradiction, 5, "unsatisfiable"), (build_undecidable, 10, "undecided")],
)
def test_disturbance_is_satisfiable_until_its_trigger(build_disturbance, span, expected):
    documents = generate_scenario("medium", 20, 1)
    phases, trigger = build_disturbance([document.operator for document in documents[-span:]], 1, "d_")
    documents = apply_changes(documents, [*phases[0], *phases[1]])
    assert solve_centrally(documents).status == "solved"
    documents = apply_changes(documents, [trigger])
    assert not flatten_documents(documents).unbound
    assert solve_centrally(documents, 2 if expected == "undecided" else None).status == expected


def test_first_night_decides_the_healthy_operators_beside_faults():
    (report,) = run_benchmark("first_night --operators 30 --processes 1 --contradictions 1 --undecidable 0")
    assert (report["healthy_count"], report["undecided_count"], report["refuted_count"]) == (24, 0, 1)
