"""Spin's exhaustive search of each model in models/, with every safeguard and without each one."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_DIRECTORY = Path(__file__).parents[2] / "models"
BOUNDS = {
    "commit": ["MAX_VOTES=2", "MAX_VOTES=3 MAX_CRASHES=0", "MAX_VOTES=2 MEMBERS=1", "MAX_VOTES=2 MEMBERS=7"],
    "leadership": [""],
    "recovery": ["", "MAX_DISK_LOSSES=2 MAX_EPOCH=3"],
    "refutation": [""],
    "session": ["", "GLOBAL_VOTES=0"],
}
SAFEGUARDS = {
    "commit": {
        "(channels & 3) != 3": """
            NO_BALANCE NO_BYPASS_CHECK NO_CLOSURE NO_FLOOR NO_GUARD NO_JOINT_DIGEST NO_LINK_REBASE
            NO_PEER_LINK_VERSION
        """,
        ".linked ==": "NO_ABSENCE_CHECK",
        ".own_ends ==": "NO_LINK_ONLY_CANDIDATE NO_MISSING_LINK_WRITE NO_OWN_LINK_VERSION",
        ".peer_ends ==": "NO_JOINT_LIST NO_LINK_UPDATE NO_STATE_REBASE NO_STATE_VERSION",
    },
    "leadership": {
        "!is_decided[number]": "NO_MINIMUM_EPOCH NO_WRITE_FENCE",
        ">= reported_epochs": "NO_READ_FENCE",
    },
    "recovery": {
        "|| has_lost_disk": "NO_STATE_COPY NO_SUSPENSION",
        "!IS_SOLVED(i)": "NO_DEFERRAL NO_SUSPENSION_MARK",
        "&& is_ahead[OTHER]": "NO_LISTING_AFTER_COMMIT NO_LISTING_AFTER_RESTART NO_LISTING_AFTER_VOTE",
        "&& registry_loss_count ||": "NO_PIN",
        "value == records[i].channel": "NO_COPY_AGE_CHECK NO_FINGERPRINT",
        "digests[i].peer_channel == records": "NO_DIGEST_AGE_CHECK NO_DIGEST_COMPARISON",
        "stores[i].channel == records": "NO_STATE_COMPARISON",
        "stores[i].peer_channel == records": "NO_LINK_INVALIDATION NO_REPORT_BEFORE_VERIFICATION",
    },
    "refutation": {
        "has_conflict &&": """
            NO_AUDIT NO_FAILURE_ALONE NO_REGISTRY_REVISION
            NO_ROLE_UPDATE_ON_COMMIT NO_SYNC_BEFORE_COMMIT
        """,
        "!ARE_DISTINCT(LATEST": "NO_LEAST_FIXED_POINT NO_RELAXATION_WAIT NO_ROLE_UPDATE_ON_SYNC",
    },
    "session": {
        "!is_rejoining || has_old_disk": """
            NO_BOOT_CHECK NO_DURABLE_ACK NO_LATE_VOTE_CHECK NO_SESSION_CHECK NO_SESSION_WITHDRAWAL
            NO_SYNC_ORDER NO_VOTE_SYNC NO_WITHDRAWAL NO_WITHDRAWAL_ACK NO_KEPT_VOTE_NOTICE
        """,
        "store.applied_entries ==": "NO_GAP_CHECK NO_TRUNCATION_CHECK NO_UNKNOWN_VOTE_CHECK",
    },
}
"""For each model, a text that identifies one assertion, and the switches that must violate that assertion."""
CASES = [
    pytest.param(model, switch, assertion, id=f"{model}-{switch}")
    for model, assertions in SAFEGUARDS.items()
    for assertion, switches in assertions.items()
    for switch in switches.split()
]


def read_model(model):
    return (MODEL_DIRECTORY / f"{model}.pml").read_text()


def keep_only_assertion(source, assertion):
    """Disable every assertion except the one whose first line contains `assertion`."""
    lines = [line if assertion in line else line.replace("assert(", "IGNORE(") for line in source.split("\n")]
    assert sum(line.count("assert(") for line in lines) == 1
    return "\n".join(["#define IGNORE(condition) skip", *lines])


def run_spin(directory, source, definitions, optimization):
    (directory / "model.pml").write_text(source)
    commands = (
        ["spin", *(f"-D{each}" for each in definitions.split()), "-a", "model.pml"],
        ["cc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
    )
    for command in commands:
        subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return subprocess.run(["./pan", "-E", "-n", "-w22"], cwd=directory, capture_output=True, text=True).stdout


@pytest.mark.parametrize(("model", "bounds"), [(model, each) for model in BOUNDS for each in BOUNDS[model]])
def test_exhaustive_search_finds_no_violation(tmp_path, model, bounds):
    output = run_spin(tmp_path, read_model(model), bounds, "-O1")
    assert "errors: 0" in output, output
    assert not re.search("not completed|too small|out of memory|truncated", output), output
    assert int(re.search(r"(\d+) states, stored", output)[1]) > 10_000


@pytest.mark.parametrize(("model", "switch", "assertion"), CASES)
def test_removing_the_safeguard_violates_its_own_assertion(tmp_path, model, switch, assertion):
    source = keep_only_assertion(read_model(model), assertion)
    outputs = (run_spin(tmp_path, source, f"{switch} {bounds}", "-O0") for bounds in BOUNDS[model])
    assert any("assertion violated" in output and "invalid array index" not in output for output in outputs)


@pytest.mark.parametrize("model", sorted(path.stem for path in MODEL_DIRECTORY.glob("*.pml")))
def test_every_switch_and_assertion_of_the_model_is_tested(model):
    source, assertions = read_model(model), SAFEGUARDS[model]
    assert set(re.findall(r"#ifn?def (NO_\w+)", source)) == set(" ".join(assertions.values()).split())
    assert source.count("assert(") == len(assertions)
