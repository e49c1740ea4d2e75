"""Consent for each constraint, between real agents."""

import json

import pytest

from chanmesh.model.consent import ConsentChangeError
from tests.support.live import poll_until

BIRCH_CELLS = {"east": {"channels": [5, 6, 8, 20]}}
SHARED_CELLS = {"east": {"channels": [5, 6, 8, 20], "shared_with": ["alder"]}}


@pytest.fixture
def operators(live):
    """alder/north is fixed at 5. Its constraint `ridge` waits for birch's consent."""
    birch = live.add_operator("birch", cells={"east": {"channels": [5]}})
    birch.apply_document(cells=BIRCH_CELLS)
    alder = live.add_operator("alder", cells={"north": {"channels": [5]}})
    alder.run_command("add constraint ridge north birch/east --distance 2 --wait", exit_code=5)
    return alder, birch


def get_consents(operator):
    return {item["name"]: item["consent"] for item in operator.read_json("get neighbour-constraints")}


def test_accepting_one_constraint_consents_to_no_other(operators):
    alder, birch = operators
    birch.run_command("accept alder --wait")
    channel = birch.get_result().assignment["east"]
    assert channel in (8, 20)
    line = f"add constraint probe north birch/east --type offset --distance {23 - channel} --wait"
    assert alder.read_json(line, exit_code=5)["unbound"] == ["probe"]
    assert birch.get_result().assignment == {"east": channel}
    assert get_consents(birch) == {"ridge": "accepted", "probe": "waiting"}
    assert "probe" in birch.run_command("status") and "ridge" in birch.run_command("get constraints")


def test_declaring_a_constraint_consents_to_no_other(operators):
    alder, birch = operators
    birch.run_command("add constraint own east alder/north --distance 1 --wait", exit_code=5)
    assert (alder.get_result().unbound, birch.get_result().assignment) == (("ridge",), {"east": 5})


def test_accepted_terms_bind_until_the_edited_ones_are_accepted(operators):
    alder, birch = operators
    birch.run_command("accept alder ridge --wait")
    edit = "add constraint ridge north birch/east --replace --type allowed --tuples '5 6' --wait"
    alder.run_command(edit, exit_code=5)
    assert birch.read_json("add cell east --channels 5,6,9 --replace --wait")["assignment"] == {"east": 9}
    birch.run_command("decline alder --wait")
    assert "declined; the accepted terms bind: separation" in birch.run_command("get neighbour-constraints")
    assert (alder.read_json("status")["declined"], birch.read_json("get requests")) == (["ridge"], [])
    assert birch.read_json("accept alder ridge --wait")["assignment"] == {"east": 6}
    assert alder.get_result().status == "solved"


def test_decision_covers_only_the_terms_that_the_operator_saw(operators):
    alder, birch = operators
    birch.get_result()
    seen = birch.call_client(lambda client: client.get_status()).consent_requests
    alder.run_command("add constraint ridge north birch/east --replace --distance 99 --wait", exit_code=5)
    revision = birch.call_client(lambda client: client.accept_constraints(seen))
    assert birch.get_result(revision=revision).assignment["east"] in (8, 20)
    assert alder.get_result().unbound == ("ridge",)
    current = birch.call_client(lambda client: client.list_neighbour_constraints())
    birch.get_result(revision=birch.call_client(lambda client: client.decline_constraints(current)))
    assert alder.read_json("status")["declined"] == ["ridge"]


def test_decline_shares_no_cell_and_reaches_the_declarer(operators):
    alder, birch = operators
    birch.run_command("decline alder --wait")
    assert "ridge (the neighbour has declined" in alder.run_command("status")
    assert alder.host.runners["alder"].core.links["birch"].peer.values == ()
    alder.run_command("remove constraint ridge --wait")
    birch.run_command("remove declined alder/ridge --wait")
    assert birch.read_json("get document") == {"operator": "birch", "cells": BIRCH_CELLS}


def test_replacement_from_an_older_file_keeps_the_accepted_constraints(operators):
    alder, birch = operators
    birch.run_command("accept alder --wait")
    birch.apply_document(cells=BIRCH_CELLS)
    document = {"operator": "birch", "cells": BIRCH_CELLS}
    birch.get_result(revision=birch.call_client(lambda client: client.replace_document(document)))
    assert alder.get_result().status == "solved"
    assert "unbinds constraint 'ridge' of alder" in birch.apply_document(
        "--unshare --wait", cells=BIRCH_CELLS
    )
    assert alder.get_result().unbound == ("ridge",)


@pytest.mark.parametrize(
    ("consent_command", "patch"),
    [
        ("share east alder", {"cells": {"east": {"shared_with": ["cedar"]}}}),
        ("share east alder", {"cells": {"east": None}}),
        ("accept alder", {"accepted": None}),
        ("accept alder", {"accepted": {"alder/ridge": {"distance": 1}}}),
        ("add constraint own east alder/north --distance 2", {"constraints": {"own": None}}),
    ],
)
def test_no_write_unbinds_a_constraint_without_confirmation(operators, consent_command, patch):
    alder, birch = operators
    revision = birch.read_json(f"{consent_command} --wait")["revision"]
    document = {"operator": "birch", "cells": BIRCH_CELLS, "accepted": {}}
    for write in (
        lambda client: client.patch_document(patch),
        lambda client: client.replace_document(document),
    ):
        with pytest.raises(ConsentChangeError, match="unbinds constraint 'ridge' of alder on 'east'"):
            birch.call_client(write)
    assert "pass --force" in birch.run_command("patch -", 2, json.dumps(patch))
    assert "unbinds constraint" in birch.run_command("patch - --dry-run", 0, json.dumps(patch))
    assert (birch.read_json("status")["saved_revision"], alder.get_result().status) == (revision, "solved")
    assert "unbinds constraint" in birch.run_command("patch - --force --wait --json", 0, json.dumps(patch))
    assert alder.get_result().unbound == ("ridge",)


@pytest.mark.parametrize(
    ("consent_command", "withdrawal_command"),
    [("share east alder", "unshare east alder"), ("accept alder", "decline alder ridge")],
)
def test_older_file_does_not_share_a_withdrawn_cell_again(operators, consent_command, withdrawal_command):
    alder, birch = operators
    birch.run_command(f"{consent_command} --wait")
    older = birch.read_json("get document")
    birch.run_command(f"{withdrawal_command} --wait")
    birch.stop_agent()
    birch.start_agent()
    assert "shares 'east' with alder again" in birch.run_command("apply - --json", 2, json.dumps(older))
    constraint = {"type": "offset", "cells": ["east", "alder/north"], "distance": 0}
    with pytest.raises(ConsentChangeError, match="again"):
        birch.call_client(lambda client: client.patch_document({"constraints": {"own": constraint}}))
    assert alder.get_result().unbound == ("ridge",)
    birch.run_command("apply - --force --wait", stdin=json.dumps(older))
    birch.run_command("apply - --wait", stdin=json.dumps(older))
    assert alder.get_result().status == "solved"


def test_standing_consent_narrows_to_the_bound_constraints(operators):
    alder, birch = operators
    birch.apply_document(cells=SHARED_CELLS)
    assert get_consents(birch) == {"ridge": "standing"}
    assert "--keep-constraints" in birch.run_command("decline alder ridge", exit_code=2)
    birch.run_command("unshare east alder --keep-constraints --wait")
    assert (get_consents(birch), alder.get_result().status) == ({"ridge": "accepted"}, "solved")


def test_agent_without_a_session_guards_constraints_that_it_has_not_seen(live):
    birch = live.add_operator("birch", cells=SHARED_CELLS)
    birch.stop_agent()
    live.stop_coordinator()
    birch.start_agent(is_connected=False)
    with pytest.raises(ConsentChangeError, match="removes alder from shared_with"):
        birch.call_client(lambda client: client.patch_document({"cells": {"east": {"shared_with": None}}}))


def test_operator_sees_which_constraint_retuned_it_and_what_was_shown(operators):
    alder, birch = operators
    first = birch.read_json("accept alder --wait")["assignment"]["east"]
    alder.run_command(f"add cell north --channels {first} --replace --wait")
    assert "east moved because of a move of alder (constraint alder/ridge)" in birch.run_command("diff")
    assert [item["previous_channel"] for item in birch.read_json("get retunings")] == [5, first]
    assert birch.run_command("get retunings").count("alder/ridge") == 2
    assert birch.read_json("get neighbour-constraints")[0]["retuning_count"] == 2
    shown_count = birch.read_json("get disclosure")["east"]["shown"]["alder"]
    assert shown_count >= 2 and f"{shown_count} of 4" in birch.run_command("get disclosure")


def test_refuted_deferred_constraint_does_not_blame_the_consent(live):
    alder = live.add_operator("alder", cells={"north": {"channels": [1]}})
    alder.stop_agent()
    birch = live.add_operator("birch")
    birch.apply_document(exit_code=5, cells={"east": {"channels": [1], "shared_with": ["alder"]}})
    birch.stop_agent()
    alder.start_agent()
    alder.run_command("add constraint k north birch/east --distance 1 --wait", exit_code=5)
    birch.start_agent()
    poll_until(lambda: alder.get_result().status == "unsatisfiable")
    assert alder.read_json("status")["unbound_causes"] == {"refuted": ["k"]}
