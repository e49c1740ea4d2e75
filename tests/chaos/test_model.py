"""Spin's exhaustive search of models/epoch.pml, with every safeguard and without each one."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_PATH = Path(__file__).parents[2] / "models" / "epoch.pml"

INVALID_SOLUTION, LOST_VOTE = "first&&second", "has_old_disk"
WRONG_ANSWER, CHANGED_EPOCH, STALE_READ = "agents[a].channel==", ">decided_epoch", ">=reported_epoch"

# Smaller bounds only remove behaviours, and shorten the search for the violation.
ONE_LEADER = ("MAX_TERM=0", "MAX_OLD_DISKS=0")
ONE_ATTEMPT = ("MAX_ATTEMPTS=1", "MAX_VOTES=2", "MAX_OLD_DISKS=0")
SAFEGUARDS = {
    "NO_ATTEMPT_CHECK": (ONE_LEADER, LOST_VOTE),
    "NO_BALANCE": (ONE_LEADER, INVALID_SOLUTION),
    "NO_CONFLICT_CHECK": (ONE_LEADER, INVALID_SOLUTION),
    "NO_MAIL": (ONE_LEADER, INVALID_SOLUTION),
    "NO_READ_FENCE": (ONE_ATTEMPT, STALE_READ),
    "NO_REBASE": (ONE_LEADER, INVALID_SOLUTION),
    "NO_STALE_CHECK": (ONE_LEADER, INVALID_SOLUTION),
    "NO_STORE_CHECK": (("MAX_TERM=0",), WRONG_ANSWER),
    "NO_TERM_CHECK": (ONE_ATTEMPT, LOST_VOTE),
    "NO_VOTE_ID": (ONE_LEADER, WRONG_ANSWER),
    "NO_VOTE_SYNC": (ONE_LEADER, LOST_VOTE),
    "NO_WRITE_FENCE": (ONE_ATTEMPT, CHANGED_EPOCH),
}


def run_spin(directory, definitions, optimization):
    commands = (
        ["spin", *(f"-D{definition}" for definition in definitions), "-a", MODEL_PATH],
        ["cc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
    )
    for command in commands:
        subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return subprocess.run(["./pan", "-E", "-n"], cwd=directory, capture_output=True, text=True).stdout


def test_exhaustive_search_finds_no_violation(tmp_path):
    output = run_spin(tmp_path, (), "-O2")
    assert "errors: 0" in output, output
    assert not re.search("not completed|too small|out of memory|truncated", output), output
    assert int(re.search(r"(\d+) states, stored", output)[1]) > 1_000_000


@pytest.mark.parametrize("switch", SAFEGUARDS)
def test_search_finds_a_violation_without_the_safeguard(tmp_path, switch):
    bounds, assertion = SAFEGUARDS[switch]
    output = run_spin(tmp_path, (switch, *bounds), "-O0")
    violation = re.search("assertion violated (.*)", output)
    assert violation and assertion in violation[1], output


def test_every_switch_of_the_model_is_tested():
    assert set(re.findall(r"#ifn?def (NO_\w+)", MODEL_PATH.read_text())) == set(SAFEGUARDS)
