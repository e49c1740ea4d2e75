"""Withdrawals of consent while the saved revision has no verdict, between real agents."""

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
    alder.run_command("add cell w --channels 5 --replace")
    poll_until(is_blocked)
    output = alder.run_command(f"{line} --force", exit_code=None)
    poll_until(is_blocked)
    assert "unbinds constraint 'k' of birch" in output and not birch.get_result().unbound
    assert "still holds" in output and "still holds" in alder.run_command("status", exit_code=None)


@pytest.mark.parametrize("line", ["unshare x birch", "remove cell x"])
def test_withdrawal_in_a_coordinator_outage_says_that_the_consent_still_holds(live, line):
    cells = {"x": {"channels": [1, 2], "shared_with": ["birch"]}, "w": {"channels": [7]}}
    alder = live.add_operator("alder", cells=cells)
    constraints = {"k": create_separation("y", "alder/x")}
    live.add_operator("birch", cells={"y": {"channels": [3]}}, constraints=constraints)
    live.run_coroutine(live.cooperative.stop_replica())
    assert "still holds" in alder.run_command(f"{line} --force", exit_code=4)
    assert "still holds" in alder.run_command("status", exit_code=None)


@pytest.mark.parametrize("section", ["accepted", "declined"])
def test_removal_of_an_unknown_decision_names_its_section(live, section):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    assert f"unknown {section} 'birch/k'" in alder.run_command(f"remove {section} birch/k", exit_code=2)
