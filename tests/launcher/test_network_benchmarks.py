"""Small runs of the NAT and recovery benchmarks, on real processes."""

import json
import subprocess
import sys

from tests.support.commands import REPOSITORY


def run_benchmark(name, arguments):
    command = [sys.executable, "-m", f"benchmarks.{name}", *arguments.split()]
    output = subprocess.run(command, cwd=REPOSITORY, check=True, stdout=subprocess.PIPE).stdout
    return [json.loads(line) for line in output.splitlines()]


def test_operators_without_inbound_ports_survive_the_loss_of_a_relay():
    (report,) = run_benchmark("nat", "dedicated --operators 40 --processes 8 --changes 30")
    assert report["nat_operator_count"] == 20
    assert report["killed_relay"] in report["relayed_links"]
    assert report["killed_relay"] not in report["relayed_links_afterwards"]
    assert sum(report["relayed_links_afterwards"].values()) == sum(report["relayed_links"].values())


def test_every_change_is_covered_after_the_leader_is_killed():
    (report,) = run_benchmark("recovery", "kill-leader --operators 60 --replicas 3 --workers 1")
    assert report["backlog_s"] >= report["first_epoch_s"] > 0
