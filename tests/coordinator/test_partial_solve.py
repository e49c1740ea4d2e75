"""The exit code of a solve beside a blocked save, on real processes."""

import json

from tests.support.live import poll_until
from tests.support.shell import stop_process


def test_solve_beside_a_blocked_save_is_not_unsatisfiable(shell):
    shell.start_coordinator()
    shell.enrol_operator("alder", "birch")
    birch = shell.enrol_operator("birch", "alder")
    shell.set_channels("alder", [1])
    stop_process(birch)
    for cells in ({"north": {"channels": [2]}}, {"west": {"channels": [9]}}):
        (shell.directory / "patch.json").write_text(json.dumps({"cells": cells}))
        shell.run("patch", "patch.json", "--data-dir", "alder")
    poll_until(lambda: shell.read_json("cooperative", "status")["verdict"] == "partial")
    assert "partial" in shell.run("cooperative", "solve", "--wait", exit_codes=(5,)).stdout
