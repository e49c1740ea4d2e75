"""Writes at an agent that has no coordinator, or no state, between real agents."""

import pytest

from chanmesh.agent.host import Host
from chanmesh.model.consent import ConsentChangeError
from tests.product.test_lost_disk import delete_store
from tests.support.cooperative import create_separation
from tests.support.live import poll_until


def patch_document(operator, patch):
    return operator.call_client(lambda client: client.patch_document(patch))


def test_other_accepted_terms_need_confirmation_without_a_coordinator(live):
    accepted = {"alder/k": create_separation("y", "alder/x", 3)}
    birch = live.add_operator("birch", cells={"y": {"channels": [9]}}, accepted=accepted)
    alder = live.add_operator("alder", cells={"x": {"channels": [1], "shared_with": ["birch"]}})
    birch.get_result()
    birch.stop_agent()
    patch_document(alder, {"constraints": {"k": create_separation("x", "birch/y", 3)}})
    live.run_coroutine(live.cooperative.stop_replica())
    alder.stop_agent()
    birch.start_agent(is_connected=False)
    with pytest.raises(ConsentChangeError, match="accepted terms of constraint 'k'"):
        patch_document(birch, {"accepted": {"alder/k": {"distance": 2}}})


def test_constraint_on_a_link_that_is_only_voted_may_be_mirrored(live, monkeypatch):
    birch = live.add_operator("birch", cells={"y": {"channels": [2]}})
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    deliver = Host.on_leader_message
    monkeypatch.setattr(
        Host, "on_leader_message", lambda host, name, message: name == "alder" or deliver(host, name, message)
    )
    patch_document(alder, {"constraints": {"k": create_separation("x", "birch/y")}})
    poll_until(lambda: birch.read_json("get neighbour-constraints"))
    with pytest.raises(ConsentChangeError, match="mirrors 'k'"):
        patch_document(alder, {"constraints": None})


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
    delete_store(alder)
    alder.start_agent(is_connected=False)
    poll_until(lambda: alder.read_json("status")["lost_revisions"])
    cells["w"]["channels"] = [6]
    alder.apply_document("--force", cells=cells, constraints=constraints)
    poll_until(lambda: alder.read_json("status")["waiting_for"] == ["cedar"])
    assert "still holds" in alder.run_command(f"{line} --force", exit_code=4)


def test_unsharing_from_an_offline_neighbour_after_a_lost_disk_is_not_in_force(live):
    cells = {
        "x": {"channels": [1], "shared_with": ["birch"]},
        "w": {"channels": [5], "shared_with": ["cedar"]},
    }
    alder = live.add_operator("alder", cells=cells)
    for name, channels, cell in (("birch", [2], "x"), ("cedar", [6, 7], "w")):
        constraints = {"k": create_separation("y", f"alder/{cell}")}
        live.add_operator(
            name, cells={"y": {"channels": channels, "current": channels[0]}}, constraints=constraints
        ).stop_agent()
    delete_store(alder)
    alder.start_agent(is_connected=False)
    poll_until(lambda: alder.read_json("status")["lost_revisions"])
    cells["w"]["channels"] = [6]
    alder.apply_document("--force", cells=cells)
    poll_until(lambda: alder.read_json("status")["waiting_for"])
    assert "still holds" in alder.run_command("unshare x birch --force", exit_code=4)
