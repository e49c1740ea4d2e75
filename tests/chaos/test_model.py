"""Spin's exhaustive search of each model in models/, with every safeguard and without each one."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_DIRECTORY = Path(__file__).parents[2] / "models"
BOUNDS = {
    "commit": ["MAX_VOTES=2", "MAX_VOTES=3 MAX_CRASHES=0", "MAX_VOTES=2 MEMBERS=1", "MAX_VOTES=2 MEMBERS=7"],
    "leadership": [""],
    "refutation": [""],
    "session": [""],
}
SWITCHES = [
    (path.stem, switch)
    for path in sorted(MODEL_DIRECTORY.glob("*.pml"))
    for switch in sorted(set(re.findall(r"#ifn?def (NO_\w+)", path.read_text())))
]


def run_spin(directory, model, definitions, optimization):
    commands = (
        ["spin", *(f"-D{each}" for each in definitions.split()), "-a", MODEL_DIRECTORY / f"{model}.pml"],
        ["cc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
    )
    for command in commands:
        subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return subprocess.run(["./pan", "-E", "-n", "-w22"], cwd=directory, capture_output=True, text=True).stdout


@pytest.mark.parametrize(("model", "bounds"), [(model, each) for model in BOUNDS for each in BOUNDS[model]])
def test_exhaustive_search_finds_no_violation(tmp_path, model, bounds):
    output = run_spin(tmp_path, model, bounds, "-O1")
    assert "errors: 0" in output, output
    assert not re.search("not completed|too small|out of memory|truncated", output), output
    assert int(re.search(r"(\d+) states, stored", output)[1]) > 10_000


@pytest.mark.parametrize(("model", "switch"), SWITCHES)
def test_search_finds_a_violation_without_the_safeguard(tmp_path, model, switch):
    outputs = (run_spin(tmp_path, model, f"{switch} {bounds}", "-O0") for bounds in BOUNDS[model])
    assert any("assertion violated" in output and "invalid array index" not in output for output in outputs)
