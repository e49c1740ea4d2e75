"""Withdrawals of consent while the saved revision is blocked, between real agents."""

import pytest

from tests.core.cooperative import create_separation
from tests.product.live import poll_until

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a removed cell is listed only after a refutation"
)


@pytest.mark.parametrize("line", ["unshare x birch", pytest.param("remove cell x", marks=EXPECTED_FAILURE)])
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
    if "still holds" not in output or "still holds" not in alder.run_command("status", exit_code=None):
        pytest.fail(f"{line!r} or `status` does not report that the consent to birch still holds")
