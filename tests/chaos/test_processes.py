"""`chanmesh chaos run` on real processes: the product passes, and sabotaged versions of it fail."""

import json
import os
import subprocess
import sys

import pytest

ACKNOWLEDGE_BEFORE_WRITE = """
from chanmesh.agent.runner import AgentRunner
from chanmesh.core.transaction import Transaction

async def skip_sync(self):
    self.request_step()

AgentRunner.wait_until_stored = skip_sync
Transaction.require_sync = lambda self, delays_report=False: None
"""
ANSWER_WITHOUT_READ_INDEX = """
from chanmesh.agent.reads import establish_read

async def skip_read_index(runner, timeout_s, awaits_verdict):
    return runner.get_core()

establish_read.__code__ = skip_read_index.__code__
"""
DECIDE_WITHOUT_BALANCE = """
from msgspec.structs import replace
from chanmesh.core.leader.open_attempt import OpenAttempt
from chanmesh.core.leader.commit import CommitRule

def remove_needed_peers(vote, initiators):
    links = {peer: link for peer, link in vote.links.items() if peer in initiators or not link.needs_peer}
    return replace(vote, links=links)

def select_initiators(self):
    names = self.id.initiators
    return None if self.missing else {name: remove_needed_peers(self.votes[name], names) for name in names}

find_closed_set = OpenAttempt.find_closed_set
OpenAttempt.find_closed_set = lambda self: (find_closed_set if self.id.is_global else select_initiators)(self)
CommitRule.is_balanced = lambda self, votes, compared: True
"""
REFUTE_EVERY_CHANGE = """
from chanmesh.core.leader import Leader
from chanmesh.core.leader.proofs import ProofTable

def find_pending(self, proofs):
    syncs = {name: session.sync for name, session in self._sessions.sessions.items()}
    in_force = {name: self._registry.get_record(name).in_force.number for name in syncs}
    return {name: sync.saved for name, sync in syncs.items() if sync.saved.number > in_force[name] > 0}

def handle_sync_and_publish(self, *arguments):
    handle_sync(self, *arguments)
    self._proofs.is_changed = True

ProofTable.find_refuted = find_pending
handle_sync, Leader._handle_sync = Leader._handle_sync, handle_sync_and_publish
"""
REFUTE_BYSTANDERS = """
from chanmesh.core.leader.proofs import ProofTable

find_refuted, update_roles = ProofTable.find_refuted, ProofTable.update_roles

def add_pending(self, proofs):
    refuted = find_refuted(self, proofs)
    syncs = {name: session.sync for name, session in self._sessions.sessions.items() if refuted}
    in_force = {name: self._registry.get_record(name).in_force.number for name in syncs}
    pending = {name: sync.saved for name, sync in syncs.items() if sync.saved.number > in_force[name] > 0}
    return pending | refuted

def update_roles_always(self, operator):
    update_roles(self, operator)
    self.is_changed = True

ProofTable.find_refuted, ProofTable.update_roles = add_pending, update_roles_always
"""
IGNORE_CLAIMS = """
from chanmesh.clearance import blockers

blockers.has_conflict = lambda bound, own, other: False
"""
HIDE_EXCLUSIONS = """
from chanmesh.core.agent.storage.committed import CommittedState

CommittedState.list_excluded = lambda self: ()
"""
SKIP_FEED_CHANGES = """
from chanmesh.agent import reads

reads._find_next_change = lambda core, after: core.get_result()
"""
HIDE_NEIGHBOUR_CONSTRAINT = """
from chanmesh.agent import consent

list_all = consent.list_incoming_constraints
consent.list_incoming_constraints = lambda *arguments: list_all(*arguments)[1:]
"""


def run_chaos(directory, *arguments, environment=None):
    command = [sys.executable, "-m", "chanmesh", "chaos", "run", f"--data-dir={directory / 'run'}"]
    command += ["--operators=12", "--processes=2", "--read-rate=100", *arguments]
    process = subprocess.run(command, capture_output=True, text=True, env=environment)
    assert process.stdout, process.stderr
    return process.returncode, json.loads(process.stdout)


@pytest.mark.parametrize(("coordinator_count", "seed"), [(1, 1), (3, 2)])
def test_promises_hold_under_faults(tmp_path, coordinator_count, seed):
    arguments = ("--duration=8", "--fault-interval=1", "--fault-duration=2", f"--seed={seed}")
    exit_code, report = run_chaos(tmp_path, f"--coordinators={coordinator_count}", *arguments)
    assert (report["violations"], report["logs_with_exceptions"]) == ([], [])
    assert exit_code == 0 and report["decision_count"]
    assert report["fault_repair_count"] and report["fully_read_epoch_count"] and report["write_ok_count"]


def test_promises_hold_if_the_registry_and_disks_are_lost_together(tmp_path):
    arguments = ("--duration=6", "--loss-interval=2", "--fault=pause", "--fault-duration=1", "--seed=3")
    exit_code, report = run_chaos(tmp_path, *arguments)
    assert (report["violations"], report["logs_with_exceptions"]) == ([], [])
    assert exit_code == 0 and report["decision_count"]
    assert report["fault_registry_loss_count"] and report["fault_disk_loss_count"]


def test_radios_start_into_no_conflict_under_faults(tmp_path):
    arguments = ("--radios", "--duration=8", "--fault-interval=2", "--fault-duration=1", "--seed=4")
    exit_code, report = run_chaos(tmp_path, *arguments)
    assert (report["violations"], report["logs_with_exceptions"]) == ([], [])
    assert exit_code == 0 and report["radio_start_count"] and report["fault_repair_count"]


def test_cold_solves_are_requested_while_the_coordinator_is_killed(tmp_path):
    arguments = ("--duration=3", "--cold-solve-interval=0.2", "--fault=kill-all", "--fault-interval=1")
    _, report = run_chaos(tmp_path, *arguments, "--fault-duration=0.5")
    assert (report["violations"], report["logs_with_exceptions"]) == ([], [])
    assert report["fault_kill-all_count"]
    log = (tmp_path / "run" / "cluster" / "logs" / "coordinator-0.log").read_text()
    entries = map(json.loads, log.splitlines())
    assert any((entry["message"], entry.get("kind")) == ("epoch decided", "cold") for entry in entries)


@pytest.mark.parametrize(
    ("sabotage", "arguments", "promise"),
    [
        (ACKNOWLEDGE_BEFORE_WRITE, ("--duration=3", "--fault=kill", "--fault-interval=0.5"), "P4"),
        (ANSWER_WITHOUT_READ_INDEX, ("--duration=2", "--fault=pause"), "P2"),
        (DECIDE_WITHOUT_BALANCE, ("--duration=2", "--fault=pause", "--rtt-ms=20", "--rate=50"), "P1"),
        (REFUTE_EVERY_CHANGE, ("--duration=0.5", "--fault=pause"), "P3"),
        (REFUTE_BYSTANDERS, ("--duration=7", "--fault=pause", "--rtt-ms=20", "--rate=30"), "P3"),
        # With seed 0, a constraint is excluded only if its save overlaps a refutation by chance.
        (HIDE_EXCLUSIONS, ("--duration=7", "--fault=pause", "--rate=30", "--seed=1"), "P1"),
        (SKIP_FEED_CHANGES, ("--duration=3", "--fault=pause", "--rate=50", "--read-rate=400"), "P2"),
        (HIDE_NEIGHBOUR_CONSTRAINT, ("--duration=0.5", "--fault=pause"), "P11"),
        (IGNORE_CLAIMS, ("--duration=8", "--fault=pause", "--radios"), "P13"),
    ],
    ids=[
        "acknowledge_before_write",
        "answer_without_read_index",
        "decide_without_balance",
        "false_refutation",
        "refute_bystanders",
        "hide_exclusions",
        "skip_feed_changes",
        "hide_neighbour_constraint",
        "ignore_claims",
    ],
)
def test_sabotaged_system_is_caught(tmp_path, sabotage, arguments, promise):
    # Python imports this module in every process of the cluster.
    (tmp_path / "sitecustomize.py").write_text(sabotage)
    search_path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    exit_code, report = run_chaos(
        tmp_path,
        *arguments,
        *("--fault-duration=0.2", "--recovery-timeout=5"),
        environment={**os.environ, "PYTHONPATH": search_path},
    )
    assert exit_code == 1
    assert report["violations_by_promise"].get(promise), report
