import json
import subprocess
import sys

from benchmarks.roofline import simulate_network_floor_s
from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.workloads.generate import generate_scenario
from tests.launcher.commands import REPOSITORY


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
