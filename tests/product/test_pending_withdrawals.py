"""Withdrawals of consent while the saved revision has no verdict, between real agents."""

import json

import pytest

from tests.support.cooperative import create_separation
from tests.support.live import poll_until


@pytest.mark.parametrize("line", ["unshare x birch", "remove cell x"])
def test_withdrawal_behind_a_blocked_revision_says_that_the_consent_still_holds(live, line):
    def is_blocked():
        return alder.read_json("status", None)["state"] == "blocked"

    cedar = live.add_operator(
        "cedar", cells={"c": {"channels": [5, 6], "current": 5, "shared_with": ["alder"]}}
    )
    cells = {"x": {"channels": [1, 2], "shared_with": ["birch"]}, "w": {"channels": [7]}}
    alder = live.add_operator("alder", cells=cells, constraints={"m": create_separation("w", "cedar/c")})
    constraints = {"k": create_separation("y", "alder/x")}
    birch = live.add_operator("birch", cells={"y": {"channels": [3]}}, constraints=constraints)
    cedar.stop_agent()
    # The blocked save also edits x, so that the withdrawal cannot commit without it.
    patch = {"cells": {"w": {"channels": [5]}, "x": {"retune_cost": 2}}}
    alder.run_command("patch -", stdin=json.dumps(patch))
    poll_until(is_blocked)
    output = alder.run_command(f"{line} --force", exit_code=None)
    poll_until(is_blocked)
    assert "unbinds constraint 'k' of birch" in output and not birch.get_result().unbound
    assert "still holds" in output and "still holds" in alder.run_command("status", exit_code=None)


def test_withdrawal_comes_into_force_beside_a_blocked_save_of_another_cell(live):
    cedar = live.add_operator(
        "cedar", cells={"c": {"channels": [5, 6], "current": 5, "shared_with": ["alder"]}}
    )
    cells = {"x": {"channels": [1, 2], "shared_with": ["birch"]}, "w": {"channels": [7]}}
    alder = live.add_operator("alder", cells=cells, constraints={"m": create_separation("w", "cedar/c")})
    constraints = {"k": create_separation("y", "alder/x")}
    birch = live.add_operator("birch", cells={"y": {"channels": [3]}}, constraints=constraints)
    cedar.stop_agent()
    alder.run_command("add cell w --channels 5 --replace")
    alder.run_command("unshare x birch --force", exit_code=None)
    poll_until(lambda: birch.get_result().unbound == ("k",))
    poll_until(lambda: "still holds" not in alder.run_command("status", exit_code=None))


@pytest.mark.parametrize("line", ["unshare x birch", "remove cell x"])
def test_withdrawal_in_a_coordinator_outage_says_that_the_consent_still_holds(live, line):
    cells = {"x": {"channels": [1, 2], "shared_with": ["birch"]}, "w": {"channels": [7]}}
    alder = live.add_operator("alder", cells=cells)
    constraints = {"k": create_separation("y", "alder/x")}
    live.add_operator("birch", cells={"y": {"channels": [3]}}, constraints=constraints)
    live.stop_coordinator()
    assert "still holds" in alder.run_command(f"{line} --force", exit_code=4)
    assert "still holds" in alder.run_command("status", exit_code=None)


@pytest.mark.parametrize("section", ["accepted", "declined"])
def test_removal_of_an_unknown_decision_names_its_section(live, section):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    assert f"unknown {section} 'birch/k'" in alder.run_command(f"remove {section} birch/k", exit_code=2)


@pytest.mark.parametrize(
    ("line", "consent"), [("unshare x birch", "standing"), ("remove constraint m", "mirror")]
)
def test_withdrawal_behind_a_blocked_replacement_says_that_the_consent_still_holds(live, line, consent):
    cells = {
        "x": {"channels": [1], "shared_with": ["birch"] if consent == "standing" else []},
        "w": {"channels": [5], "shared_with": ["cedar"]},
    }
    constraints = {"m": create_separation("x", "birch/y")} if consent == "mirror" else {}
    alder = live.add_operator("alder", cells=cells)
    birch = live.add_operator("birch", cells={"y": {"channels": [2]}})
    birch.run_command("add constraint k y alder/x --distance 1 --wait", exit_code=None)
    cedar = live.add_operator(
        "cedar",
        cells={"z": {"channels": [6, 7], "current": 6}},
        constraints={"k": create_separation("z", "alder/w")},
    )
    alder.apply_document(cells=cells, constraints=constraints)
    cedar.stop_agent()
    alder.delete_store()
    alder.start_frozen_agent()
    cells["w"]["channels"] = [6]
    alder.apply_document("--force", cells=cells, constraints=constraints)
    poll_until(lambda: alder.read_json("status")["waiting_for"] == ["cedar"])
    assert "still holds" in alder.run_command(f"{line} --force", exit_code=4)


@pytest.mark.parametrize(
    ("has_backup", "line"),
    [(True, "unshare x birch"), (False, "unshare x birch"), (False, "apply - --unshare")],
)
def test_withdrawal_from_an_offline_neighbour_after_a_loss_says_that_the_consent_still_holds(
    live, has_backup, line
):
    cells = {
        "x": {"channels": [1], "shared_with": ["birch"]},
        "w": {"channels": [5], "shared_with": ["cedar"]},
    }
    alder = live.add_operator("alder", cells=cells)
    neighbours = [
        live.add_operator(
            name,
            cells={"y": {"channels": channels, "current": channels[0]}},
            constraints={"k": create_separation("y", f"alder/{cell}")},
        )
        for name, channels, cell in (("birch", [2], "x"), ("cedar", [6, 7], "w"))
    ]
    alder.get_result()
    alder.run_command("backup alder.backup")
    alder.run_command("add cell p --channels 9 --wait")
    for neighbour in neighbours:
        neighbour.stop_agent()
    alder.delete_store()
    if has_backup:
        alder.run_command("restore alder.backup")
    alder.start_frozen_agent()
    cells["w"]["channels"] = [6]
    alder.apply_document("--force", cells=cells)
    poll_until(lambda: alder.read_json("status")["waiting_for"])
    document = json.dumps({"operator": "alder", "cells": cells | {"x": {"channels": [1]}}})
    output = alder.run_command(f"{line} --force", exit_code=4, stdin=document)
    assert "Saved revision" in output and "still holds" in output
