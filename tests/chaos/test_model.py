"""Spin's exhaustive search of each model in models/, with every safeguard and without each one."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_DIRECTORY = Path(__file__).parents[2] / "models"
BOUNDS = {
    "commit": ["MAX_VOTES=2", "MAX_VOTES=3 MAX_CRASHES=0", "MAX_VOTES=2 MEMBERS=1", "MAX_VOTES=2 MEMBERS=7"],
    "leadership": [""],
    "recovery": [
        "MAX_FAULTS=1 MAX_CHANGES=2",
        "MAX_FAULTS=2 MAX_CHANGES=1",
        "ANY_FAULT MAX_FAULTS=2 MAX_CHANGES=1",
    ],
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
RECOVERY_MUTATIONS = [
    ("NO_RECORD", 1, 1, "needless_freeze"),
    ("NO_STAMP_CHECK", 1, 1, "change_vanishes"),
    ("HIGHEST_VERSION_WINS", 1, 2, "change_vanishes"),
    ("NO_RESTORE_MARK", 2, 1, "change_vanishes"),
    ("ANY_FAULT NO_COPY_CHECK", 2, 2, "witnessed_withdrawal_returns"),
    ("NO_COLD_START", 1, 2, "solved_beside_conflict"),
    ("NO_DIGEST_CHECK", 1, 2, "solved_beside_conflict"),
    ("NO_VOTED_LINKS", 1, 2, "solved_beside_conflict"),
    ("NO_FREEZE", 1, 1, "change_vanishes"),
    ("SUSPEND_CONSENT", 1, 1, "moves_onto_neighbour"),
    ("NO_CERTAINTY_CHECK", 2, 2, "change_vanishes"),
    ("NO_LISTING", 1, 2, "solved_beside_conflict"),
    ("NO_PIN", 1, 1, "moves_onto_neighbour"),
    ("NO_REPLACEMENT_WAIT", 1, 1, "moves_onto_neighbour"),
    ("NO_REPAIR", 1, 1, "recovery_does_not_end"),
    ("NO_WITHDRAWAL_PIN", 0, 2, "withdrawn_consent_moves"),
    ("NO_CLOCK_FLOOR", 1, 1, "epoch_goes_back"),
    ("ANY_FAULT ALL_PROPERTIES", 1, 1, "change_vanishes"),
    ("WITHOUT_E2", 2, 1, "change_vanishes"),
]
"""(switches, faults, changes, the violated property). That model prints the name of a violated property."""
UNTESTED_RECOVERY_SWITCH = "NO_REPORT_STAMP"
"""Its violation needs three faults and two changes, which take over 10^8 states."""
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


@pytest.mark.parametrize(("switches", "fault_count", "change_count", "violation"), RECOVERY_MUTATIONS)
def test_removing_a_rule_of_recovery_violates_a_property(
    tmp_path, switches, fault_count, change_count, violation
):
    definitions = f"{switches} MAX_FAULTS={fault_count} MAX_CHANGES={change_count}"
    assert "assertion violated" in run_spin(tmp_path, read_model("recovery"), definitions, "-O1")
    replay = ["spin", *(f"-D{each}" for each in definitions.split()), "-t", "model.pml"]
    trace = subprocess.run(replay, cwd=tmp_path, capture_output=True, text=True).stdout
    assert re.search(r"VIOLATION (\w+)", trace)[1] == violation


def test_every_switch_of_the_recovery_model_is_tested():
    tested = {switch for switches, *_ in RECOVERY_MUTATIONS for switch in switches.split()}
    assert set(re.findall(r"#ifn?def (NO_\w+)", read_model("recovery"))) - tested == {
        UNTESTED_RECOVERY_SWITCH
    }


@pytest.mark.parametrize(
    "model", sorted({path.stem for path in MODEL_DIRECTORY.glob("*.pml")} - {"recovery"})
)
def test_every_switch_and_assertion_of_the_model_is_tested(model):
    source, assertions = read_model(model), SAFEGUARDS[model]
    assert set(re.findall(r"#ifn?def (NO_\w+)", source)) == set(" ".join(assertions.values()).split())
    assert source.count("assert(") == len(assertions)
