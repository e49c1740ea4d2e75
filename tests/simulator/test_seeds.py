"""A quick subset of `chanmesh simulate --seeds`."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from chanmesh.core.options import AgentOptions
from chanmesh.search.options import SearchOptions
from chanmesh.testing.simulator.seeds import run_seeds

PROCESS_COUNT = 3
"""For the sweeps with faults. Their assertions are on totals over all seeds, so each is one test."""


@pytest.mark.long
def test_verdicts_and_nogoods_agree_with_a_central_solver():
    summary = run_seeds(range(1, 121))
    assert summary.failures == {}
    assert 0.35 < summary.totals["instance.unsatisfiable_count"] / summary.seed_count < 0.65
    for name in ("solved_epoch_count", "partial_epoch_count", "nogood_count", "probe_count"):
        assert summary.totals[f"checked.{name}"] > 100


def test_textbook_search_agrees_with_a_central_solver():
    summary = run_seeds(range(1, 41), agent_options=AgentOptions(search=SearchOptions.textbook()))
    assert summary.failures == {}
    assert summary.totals["checked.nogood_count"] > 100


@pytest.mark.long
def test_promises_hold_under_faults_and_rare_paths_are_reached():
    summary = run_seeds(range(1, 201), has_faults=True, process_count=PROCESS_COUNT)
    assert summary.failures == {}
    rare_paths = {
        "agent.link_update_count",
        "agent.lost_revision_count",
        "agent.peer_timeout_count",
        "agent.rejoin_count",
        "agent.resume_count",
        "agent.revote_count",
        "checked.what_if_fits_count",
        "checked.what_if_retunes_neighbours_count",
        "checked.what_if_unsatisfiable_count",
        "fault.cancelled_attempt_count",
        "fault.fenced_leader_count",
        "fault.full_disk_restart_count",
        "fault.lost_transaction_count",
        "fault.postponed_vote_count",
        "fault.refused_save_count",
        "leader.blocked_count",
        "leader.joint_attempt_count",
        "leader.merge_count",
        "leader.new_history_count",
        "leader.outdated_proof_count",
        "leader.reservation_count",
        "leader.stale_vote_count",
    }
    assert rare_paths - summary.totals.keys() == set()


@pytest.mark.long
def test_unrelated_changes_stay_quick_beside_every_kind_of_lasting_fault():
    summary = run_seeds(range(1, 6), has_faults=True, is_liveness=True)
    assert summary.failures == {}
    assert len(summary.latencies_s) == 600
    assert sum(name.startswith("fault.") for name in summary.totals) == 9


@pytest.mark.long
def test_promises_hold_when_disks_and_registries_are_lost_together():
    summary = run_seeds(range(1, 101), has_faults=True, has_losses=True, process_count=PROCESS_COUNT)
    assert summary.failures == {}
    for name in ("erase_disk", "restore_old_disk", "empty_registry", "old_registry", "start_outage"):
        assert summary.seed_counts[f"fault.{name}_count"] > 15
    assert summary.seed_counts["checked.partial_epoch_count"] > 50


@pytest.mark.long
def test_promises_hold_while_refuted_documents_are_edited():
    summary = run_seeds(
        range(1, 121), has_faults=True, has_losses=True, has_held_saves=True, process_count=PROCESS_COUNT
    )
    assert summary.failures == {}
    assert summary.seed_counts["checked.variant_count"] > 40
    assert summary.seed_counts["checked.held_acceptance_count"] > 7


@pytest.mark.parametrize(
    "flags", [[], ["--faults"], ["--losses"], pytest.param(["--held"], marks=pytest.mark.long)]
)
def test_trace_is_independent_of_the_hash_seed(flags):
    command = [sys.executable, "-m", "chanmesh", "simulate", "--seeds", "1..25", "--trace", *flags]

    def record_trace(hash_seed):
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        output = subprocess.run(command, env=environment, capture_output=True, text=True, check=True).stdout
        return [line for line in output.splitlines() if not line.startswith('  "duration_s"')]

    with ThreadPoolExecutor() as executor:
        traces = list(executor.map(record_trace, ("1", "2")))
    assert len(traces[0]) > 5000
    assert next((pair for pair in zip(*traces, strict=True) if pair[0] != pair[1]), None) is None
