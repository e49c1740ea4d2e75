"""While a save is refuted, the later independent saves and the band plan's moves come into force."""

import json

import pytest
from click.testing import CliRunner

from chanmesh.cli.main import main
from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.errors import UndecidedError
from tests.support.browser import answer_dialog, press_button, wait_for_text
from tests.support.cooperative import CONTRADICTION, create_separation
from tests.support.live import poll_until

WITHOUT_FOUR_TO_SIX = [{"first": 0, "last": 3}, {"first": 7, "last": 20}]


def read_changes(live, options=""):
    client = live.cooperative.client
    line = f"cooperative changes --url={client.url} --token={client.token} {options}"
    return CliRunner().invoke(main, line.split()).output


@pytest.fixture
def operators(live):
    return live.add_flexible_pair()


@pytest.fixture
def alder(operators):
    """Revision 2 is refuted, because birch needs channel 2."""
    alder, _ = operators
    alder.run_command("add cell x --channels 2 --replace --force --wait", exit_code=3)
    return alder


def test_later_save_comes_into_force_and_revert_keeps_it(live, alder):
    preview = alder.run_command("add cell z --channels 7 --dry-run")
    assert "Fits as things are" in preview and "Left out, because it stays held: cell x" in preview
    assert "Unsatisfiable" in alder.run_command("set x --retune-cost 5 --dry-run", exit_code=3)
    output = alder.run_command("add cell z --channels 7 --wait", exit_code=3)
    assert "Held, so not in force as saved: cell x. Every other change is in force." in output
    assert "Use the channels of revision 3 without its held changes" in output
    result = alder.read_json("get", exit_code=3)
    assert (result["status"], result["held"]) == ("unsatisfiable", {"cells.x": 1})
    assert result["in_force"] == {"revision": 3, "assignment": {"x": 1, "z": 7}}
    status = alder.run_command("status")
    assert "3 saved, 3 partly in force" in status and "Held         cell x" in status
    assert "refuted, partly in force" in poll_until(lambda: read_changes(live))

    assert "Change cell: x" in alder.run_command("revert --wait")
    result = alder.read_json("get")
    assert (result["status"], result["assignment"], result.get("held")) == ("solved", {"x": 1, "z": 7}, None)
    assert json.loads(read_changes(live, "--json")) == []


def test_held_save_commits_once_there_is_room_also_after_a_restart(operators, alder):
    alder.run_command("add cell z --channels 7 --wait", exit_code=3)
    alder.stop_agent()
    alder.start_agent()
    assert alder.read_json("get --wait", exit_code=3)["held"] == {"cells.x": 1}
    operators[1].run_command("add cell y --channels 3 --replace --wait")
    poll_until(lambda: alder.get_result().status == "solved")
    assert alder.get_result().assignment == {"x": 2, "z": 7}


def test_backup_with_a_held_save_is_restored(alder, tmp_path):
    alder.run_command("add cell z --channels 7 --wait", exit_code=3)
    alder.run_command(f"backup {tmp_path / 'alder.backup'}")
    alder.stop_agent()
    alder.run_command(f"restore --force {tmp_path / 'alder.backup'}")
    alder.start_agent()
    assert poll_until(lambda: alder.get_result().channels) == {"x": 1, "z": 7}
    alder.run_command("add cell w --channels 8 --wait", exit_code=3)
    poll_until(lambda: alder.get_result().channels == {"x": 1, "z": 7, "w": 8})


def test_page_names_and_withdraws_the_held_changes(browser, alder):
    alder.run_command("add cell z --channels 7 --wait", exit_code=3)
    endpoint = find_endpoint(alder.directory, None, None, None)
    browser.get(f"{endpoint.url}/#operator=alder&token={endpoint.token}")
    wait_for_text(browser, "#summary", "Held, so not in force as saved: cell x.")
    press_button(browser, "summary", "Withdraw the held changes")
    answer_dialog(browser)
    assert poll_until(lambda: alder.get_result().assignment) == {"x": 1, "z": 7}


@pytest.mark.parametrize("shared_with", [[], ["birch"]])
def test_locked_cell_keeps_no_other_cell_on_a_withdrawn_channel(live, shared_with):
    live.add_operator("birch", cells={"y": {"channels": [2]}})
    cells = {
        name: {"channels": [current, other], "current": current, "shared_with": shared_with}
        for name, current, other in (("H02", 4, 10), ("H06", 5, 11), ("H17", 6, 12))
    }
    hub = live.add_operator("hub", cells=cells)
    hub.run_command("lock H02 --wait")
    assert live.publish_plan(WITHOUT_FOUR_TO_SIX).exit_code == 0
    poll_until(lambda: hub.get_result().channels == {"H02": 4, "H06": 11, "H17": 12})
    output = hub.run_command("get --wait", exit_code=3 if shared_with else 5)
    assert "Still on a channel that the band plan has withdrawn: H02." in output
    assert "chanmesh revert" not in output
    hub.run_command("unlock H02 --wait")
    poll_until(lambda: hub.get_result().assignment == {"H02": 10, "H06": 11, "H17": 12})


def test_refuted_save_keeps_no_cell_on_a_withdrawn_channel(live, alder):
    cell = {"channels": [5, 11], "current": 5, "shared_with": ["birch"]}
    alder.save_patch({"cells": {"z": cell}}, exit_code=3)
    assert alder.get_result().channels == {"x": 1, "z": 5}
    live.publish_plan(WITHOUT_FOUR_TO_SIX)
    poll_until(lambda: alder.get_result().channels == {"x": 1, "z": 11})
    assert alder.get_result().held == {"cells.x": 1}


def test_one_impossible_acceptance_suspends_no_other(live):
    juniper = live.add_operator("juniper", cells={"j": {"channels": [5, 15]}})
    declarers = {}
    for name, distances in (("fir", [100, 2]), ("ginkgo", [1, 2]), ("hazel", [3])):
        declarers[name] = live.add_operator(name, cells={"n": {"channels": [10]}})
        constraints = {f"k{each}": create_separation("n", "juniper/j", each) for each in distances}
        declarers[name].save_patch({"constraints": constraints}, exit_code=5)
    output = juniper.run_command("accept --all --yes --wait", exit_code=5)
    assert "no room for what you accepted" in output and "accepted constraint fir/k100." in output

    result = juniper.read_json("get", exit_code=5)
    assert (result["status"], result["excluded"]) == ("incomplete", ["fir/k100"])
    assert list(result["held"]) == ["accepted.fir/k100"] and result["assignment"]
    assert [declarers[name].read_json("get")["status"] for name in ("ginkgo", "hazel")] == ["solved"] * 2
    poll_until(lambda: declarers["fir"].get_result().excluded == ("k100",))
    assert declarers["fir"].read_json("status")["unbound_causes"] == {"refuted": ["k100"]}
    poll_until(lambda: "no room for the constraints that it accepted from fir" in read_changes(live))

    juniper.run_command("add cell other --channels 7 --wait", exit_code=5)
    assert juniper.get_result().assignment["other"] == 7
    declarers["fir"].save_patch({"constraints": {"k100": None}})
    poll_until(lambda: juniper.get_result().status == "solved")


def test_acceptor_reverts_only_its_held_acceptance(live):
    juniper = live.add_operator("juniper", cells={"j": {"channels": [5]}})
    fir = live.add_operator("fir", cells={"n": {"channels": [5]}})
    fir.save_patch({"constraints": {"nj": create_separation("n", "juniper/j")}}, exit_code=5)
    juniper.run_command("accept fir nj --wait", exit_code=5)
    juniper.run_command("add cell other --channels 7 --wait", exit_code=5)
    juniper.run_command("revert --wait")
    assert juniper.get_result().assignment == {"j": 5, "other": 7}
    assert fir.read_json("status")["unbound"] == ["nj"] and not fir.get_result().excluded


def test_withdrawal_and_acceptance_after_a_refuted_save_are_not_reported_as_pending(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    birch = live.add_operator("birch", cells={"y": {"channels": [2]}})
    birch.save_patch({"constraints": {"k": create_separation("y", "alder/x")}}, exit_code=5)
    alder.save_patch(CONTRADICTION, exit_code=3)
    assert "not in force" not in alder.run_command("accept birch k")
    assert birch.get_result().status == "solved"
    assert "still holds" not in alder.run_command("decline birch k")
    assert birch.get_result().unbound == ("k",)


def test_withdrawal_that_shares_an_entry_with_the_held_save_still_holds(operators):
    alder, birch = operators
    alder.save_patch(
        CONTRADICTION | {"cells": CONTRADICTION["cells"] | {"x": {"retune_cost": 2}}}, exit_code=3
    )
    assert "still holds" in alder.run_command("unshare x birch --force", exit_code=4)
    assert birch.get_result().unbound == ()


def test_new_cell_without_room_stays_off_the_air_and_its_incumbent_goes_on(live):
    juniper = live.add_operator("juniper", cells={"J": {"channels": [5], "current": 5}})
    fir = live.add_operator("fir", cells={"other": {"channels": [9], "current": 9}})
    patch = {"cells": {"N": {"channels": [5]}}, "constraints": {"nj": create_separation("N", "juniper/J")}}
    fir.save_patch(patch, exit_code=5)
    juniper.run_command("accept fir nj --wait", exit_code=5)
    assert "nj (there is no room for it" in fir.run_command("get", exit_code=5)
    cell = fir.read_json("get instructions", exit_code=None)["cells"]["N"]
    assert (cell["state"], cell["may_transmit"]) == ("needs_consent", False)
    juniper.run_command("add cell other --channels 7 --wait", exit_code=5)
    assert juniper.get_result().assignment == {"J": 5, "other": 7}

    fir.run_command("add cell N --channels 5-6 --replace")
    poll_until(lambda: [each.get_result().status for each in (fir, juniper)] == ["solved"] * 2)
    poll_until(lambda: fir.read_json("get instructions", exit_code=None)["cells"]["N"]["may_transmit"])
    assert fir.get_result().assignment["N"] == 6


def test_save_beside_a_held_contradiction_needs_no_confirmation(operators):
    alder, _ = operators
    alder.save_patch(CONTRADICTION, exit_code=3)
    assert "Saved revision 3" in alder.run_command("add cell z --channels 7")
    poll_until(lambda: alder.get_result().channels == {"x": 1, "z": 7})


def save_refuted_patch(operator, patch):
    operator.run_command("patch - --force --wait", exit_code=3, stdin=json.dumps(patch))


def create_request_without_room(live):
    birch = live.add_operator("birch", cells={"y": {"channels": [2]}})
    constraint = create_separation("x", "birch/y")
    alder = live.add_operator("alder", cells={"x": {"channels": [2]}})
    alder.save_patch({"constraints": {"k": constraint}}, exit_code=5)
    poll_until(lambda: birch.read_json("get requests"))
    birch.run_command("accept alder --wait", exit_code=5)
    poll_until(lambda: alder.get_result().excluded)
    return alder, birch


def test_wait_for_a_save_that_makes_room_includes_the_held_acceptance(live):
    alder, _ = create_request_without_room(live)
    assert "consent" not in alder.run_command("add cell x --channels 3 --replace --wait")


def test_preview_lists_no_held_constraint_as_a_request(operators):
    alder, _ = operators
    patch = CONTRADICTION | {"constraints": {"held": create_separation("p", "birch/y")}}
    save_refuted_patch(alder, patch)
    preview = alder.read_json("add cell z --channels 7 --dry-run")["what_if"]
    assert (preview["status"], preview.get("requests")) == ("fits", None)


def test_explanation_separates_the_own_contradiction_from_that_of_a_neighbour(live):
    alder, _ = create_request_without_room(live)
    save_refuted_patch(alder, CONTRADICTION)
    first, second = alder.run_command("explain").split("Contradiction 2, which refutes another operator's")
    assert ("typo" in first, "birch" in first, "typo" in second, "birch" in second) == (
        True,
        False,
        False,
        True,
    )
    own, other = alder.read_json("explain")["contradictions"]
    assert (own["is_own"], list(own["cells"])) == (True, ["p", "q"])
    assert (other["is_own"], list(other["constraints"])) == (False, ["k"])


def test_wait_for_a_blocked_save_outlasts_the_commit_of_a_later_one(operators):
    alder, birch = operators
    birch.run_command("add cell y --channels 2,3 --replace --wait")
    birch.stop_agent()
    alder.run_command("add cell x --channels 2 --replace --force")
    revision = alder.read_json("status", exit_code=None)["saved_revision"]
    alder.run_command("add cell z --channels 7")
    poll_until(lambda: alder.get_result().channels == {"x": 1, "z": 7})
    with pytest.raises(UndecidedError):
        alder.call_client(lambda client: client.wait_for_assignment(revision=revision, timeout_s=2))
    earlier = alder.call_client(
        lambda client: client.wait_for_assignment(revision=revision - 1, timeout_s=30)
    )
    assert (earlier.status, earlier.channels) == ("incomplete", {"x": 1, "z": 7})
    assert "Held, so not in force as saved: cell x." in alder.run_command("get", exit_code=4)
    birch.start_agent()
    assert alder.read_json("get --wait")["assignment"] == {"x": 2, "z": 7}
