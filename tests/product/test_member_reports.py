"""What the commands say about a member's certificate and enrolment."""

import pytest

from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.net.pki import Credentials
from tests.support.live import poll_until


def test_member_outside_the_band_plan_is_also_listed_under_the_old_authority(live):
    client = live.cooperative.client
    alder = live.add_operator("alder", cells={"x": {"channels": [1], "shared_with": ["birch"]}})
    live.run_coroutine(client.publish_band_plan(BandPlan(100, (Band(2, 2),)), is_confirmed=True))
    poll_until(lambda: "outside_band_plan" in live.run_coroutine(client.get_status()).conditions)
    alder.stop_agent()
    live.run_coroutine(client.rotate_authority("start"))
    poll_until(lambda: "old_authority" in live.run_coroutine(client.get_status()).conditions)


def test_join_beside_a_running_agent_takes_effect_or_asks_for_a_restart(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    live.run_coroutine(live.cooperative.client.revoke_member("alder"))
    poll_until(lambda: alder.read_json("status", None)["state"] == "revoked")
    invitation = alder.run_command("cooperative invite alder --replace --data-dir replica0")
    (line,) = (each for each in invitation.splitlines() if each.startswith("chanmesh join"))
    alder.run_command(f"join {line.split()[-1]}")
    poll_until(lambda: alder.read_json("status", None)["connectivity"]["coordinator"] == "connected")
    assert alder.read_json("add cell y --channels 2 --wait")["assignment"] == {"x": 1, "y": 2}


@pytest.mark.parametrize("has_left", [False, True])
def test_running_agent_reaches_its_neighbour_after_a_new_join(live, has_left):
    birch = live.add_operator("birch", cells={"y": {"channels": [3], "shared_with": ["alder"]}})
    constraint = {"type": "separation", "cells": ["x", "birch/y"], "distance": 1}
    alder = live.add_operator(
        "alder", cells={"x": {"channels": [1, 2], "current": 1}}, constraints={"xy": constraint}
    )
    if has_left:
        alder.run_command("leave --yes")
    alder.join_again(is_replacement=True)
    credentials, identity = alder.host._control.files.credentials, Credentials.load(alder.directory).identity
    poll_until(lambda: credentials["alder"].identity == identity)
    poll_until(lambda: alder.read_json("status", None)["connectivity"]["coordinator"] == "connected")
    poll_until(lambda: alder.get_result().status == "solved")
    birch.run_command("patch - --wait", stdin='{"cells": {"y": {"channels": [1]}}}')
    assert alder.get_result().assignment == {"x": 2}
