"""What the commands say about a member's certificate and enrolment."""

import pytest

from chanmesh.model.band_plan import Band, BandPlan
from tests.product.live import poll_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a member has only its first condition")
def test_member_outside_the_band_plan_is_also_listed_under_the_old_authority(live):
    client = live.cooperative.client
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    live.run_coroutine(client.publish_band_plan(BandPlan(100, (Band(2, 2),)), is_confirmed=True))
    poll_until(lambda: "outside_band_plan" in live.run_coroutine(client.get_status()).conditions)
    alder.stop_agent()
    live.run_coroutine(client.rotate_authority("start"))
    poll_until(lambda: "old_authority" in live.run_coroutine(client.get_status()).conditions, 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a running agent loads its key only once")
def test_join_beside_a_running_agent_takes_effect_or_asks_for_a_restart(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    live.run_coroutine(live.cooperative.client.revoke_member("alder"))
    poll_until(lambda: alder.read_json("status", None)["state"] == "revoked")
    invitation = alder.run_command("cooperative invite alder --replace --data-dir replica0")
    (line,) = (each for each in invitation.splitlines() if each.startswith("chanmesh join"))
    if "restart" not in alder.run_command(f"join {line.split()[-1]}").lower():
        poll_until(lambda: alder.read_json("status", None)["state"] != "revoked", 5)
