"""What-ifs and retuning control, between real agents."""

import json

import pytest

from chanmesh.errors import InputError
from tests.support.live import poll_until

CONTRADICTION = {
    "cells": {"p": {"channels": [1, 2], "locked": 1}, "q": {"channels": [1]}},
    "rules": {"apart": {"type": "separation", "cells": ["p", "q"], "distance": 1}},
}


@pytest.fixture
def operators(live):
    """alder/x = 1 and birch/x = 2 must differ. Each could also use the other's channel, or 3."""
    birch = live.add_operator(
        "birch", cells={"x": {"channels": [1, 2, 3], "current": 2, "shared_with": ["alder"]}}
    )
    constraint = {"type": "separation", "cells": ["x", "birch/x"], "distance": 1}
    alder = live.add_operator(
        "alder", cells={"x": {"channels": [1, 2, 3], "current": 1}}, constraints={"k": constraint}
    )
    return alder, birch


def read_versions(operators):
    return [(operator.get_result(), operator.read_json("status")["saved_revision"]) for operator in operators]


def test_local_answer_names_the_own_moves_sends_nothing_and_matches_the_save(operators, monkeypatch):
    alder, birch = operators
    patch = {
        "cells": {"y": {"channels": [1]}},
        "rules": {"apart": {"type": "separation", "cells": ["x", "y"], "distance": 1}},
        "constraints": {"new": {"type": "separation", "cells": ["y", "birch/private"], "distance": 1}},
    }
    versions, sent = read_versions(operators), []
    with monkeypatch.context() as patches:
        patches.setattr(alder.host, "send_peer", lambda *message: sent.append(message))
        answer = alder.call_client(lambda client: client.run_what_if(patch=patch))
        output = alder.run_command("patch - --dry-run", 5, json.dumps(patch))
    assert (answer.status, answer.retuned, answer.unbound, answer.is_local) == (
        "unchecked",
        {"x": (1, 3)},
        ("new",),
        True,
    )
    assert "Not checked: new." in output and "has a solution. 1 of your cells would be retuned." in output
    assert (sent, read_versions(operators)) == ([], versions)
    alder.run_command("patch - --wait", 5, json.dumps(patch))
    assert (alder.get_result().assignment, birch.get_result().assignment) == (answer.assignment, {"x": 2})


def test_local_answer_is_undecided_if_a_neighbour_must_move_or_may_have_moved(live, operators):
    alder, _ = operators
    assert "does not fit" in alder.run_command("set x --locked 2 --dry-run --local", exit_code=4)
    alder.stop_agent()
    live.stop_coordinator()
    alder.start_agent(is_connected=False)
    assert "not up to date" in alder.run_command("set x --locked 3 --dry-run --local", exit_code=4)
    assert "Undecided" in alder.run_command("set x --locked 3 --dry-run --timeout 0.2", exit_code=4)


def test_document_that_contradicts_itself_is_saved_only_on_request(operators, monkeypatch):
    alder, _ = operators
    text = json.dumps(CONTRADICTION)
    expected = "no channels of p (locked to 1), q satisfy rule apart"
    assert expected in alder.run_command("validate -", 3, json.dumps({"operator": "alder", **CONTRADICTION}))
    assert "Locks that take part: p" in alder.run_command("patch - --dry-run", 3, text)
    assert expected in alder.run_command("patch -", 3, text)
    monkeypatch.setattr("chanmesh.cli.operator.changes.is_interactive", lambda: True)
    line = "add rule never x --type forbidden --tuples '1;2;3'"
    assert "Save it?" in alder.run_command(line, 3, "n\n")
    assert "Saved revision 2" in alder.run_command(line, 0, "y\n")


def test_lock_holds_the_channel_in_force_and_appears_in_the_explanation(operators):
    alder, birch = operators
    birch.run_command("lock x --wait")
    alder.run_command("set x --locked 2 --wait", exit_code=3)
    poll_until(lambda: "Locks that take part: x" in birch.run_command("explain", exit_code=None))
    birch.run_command("set x --preferred 3")
    birch.run_command("unlock x")
    poll_until(lambda: alder.get_result().assignment == {"x": 2})
    assert birch.read_json("get --wait")["assignment"] == {"x": 3}
    birch.run_command("set x --preferred none --current none")
    assert birch.read_json("get cells") == {"x": {"channels": [1, 2, 3], "shared_with": ["alder"]}}


def test_invalid_retuning_control_or_what_if_is_refused(operators):
    alder, _ = operators
    for options, expected in [
        ("--locked 9", "locked is 9, which channels does not list"),
        ("--preferred 2,9", "preferred lists 9"),
        ("--retune-cost 0", "retune_cost is 0"),
        ("--current 2147483648", "2147483648"),
    ]:
        assert expected in alder.run_command(f"set x {options}", exit_code=2)
    with pytest.raises(InputError, match="exactly one"):
        alder.call_client(lambda client: client.run_what_if())


def test_neighbours_answer_commits_nothing_is_visible_and_matches_the_save(operators):
    alder, birch = operators
    versions = read_versions(operators)
    answer = alder.read_json("set x --locked 2 --dry-run")["what_if"]
    assert answer == {
        "status": "retunes_neighbours",
        "assignment": {"x": 2},
        "retuned": {"x": [1, 2]},
        "retuned_neighbour_count": 1,
    }
    assert "Fits if 1 neighbour retunes." in alder.run_command("set x --locked 2 --dry-run")
    assert "2 from alder" in birch.run_command("status")
    assert read_versions(operators) == versions
    alder.run_command("set x --locked 2 --wait")
    assert birch.get_result().assignment != {"x": 2}


def test_what_if_that_needs_a_locked_or_offline_neighbour_says_so(operators):
    alder, birch = operators
    birch.run_command("lock x --wait")
    versions = read_versions(operators)
    output = alder.run_command("set x --locked 2 --dry-run", exit_code=3)
    assert "Locks that take part: x" in output and "Neighbours to call: birch" in output
    assert read_versions(operators) == versions
    birch.stop_agent()
    assert "depends on birch" in alder.run_command("set x --locked 2 --dry-run", exit_code=4)


@pytest.mark.parametrize("change", ["accept", "share", "add constraint"])
def test_what_if_that_adds_consent_or_shares_a_cell_is_local_until_confirmed(live, monkeypatch, change):
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 2, 3]}})
    birch = live.add_operator("birch", cells={"y": {"channels": [7, 12], "current": 7}})
    birch.run_command("add constraint k y alder/x --type offset --distance 10 --wait", exit_code=5)
    line = {
        "accept": "accept birch",
        "share": "share x birch",
        "add constraint": "add constraint own x birch/y --type offset --distance 10",
    }[change]
    sent = []
    with monkeypatch.context() as patches:
        patches.setattr(alder.host, "send_peer", lambda *message: sent.append(message))
        output = alder.run_command(f"{line} --dry-run --timeout 1", exit_code=4)
        patches.setattr("chanmesh.cli.operator.changes.is_interactive", lambda: True)
        prompt = alder.run_command(f"{line} --dry-run --timeout 1", 4, "n\n")
    assert not sent and not birch.read_json("status")["what_ifs"]
    assert "shows birch channels of 'x', which is not shared with it" in output and "Ask them?" in prompt
    assert "Fits if 1 neighbour retunes" in alder.run_command(f"{line} --dry-run --disclose")


@pytest.mark.parametrize("receiver", ["alder", "cedar", "elm"])
def test_what_ifs_under_standing_consent_see_a_quarter_of_a_list_across_restarts(live, receiver):
    channels = list(range(100, 160, 3))
    target = live.add_operator(receiver, cells={"x": {"channels": channels, "shared_with": ["birch"]}})
    birch = live.add_operator("birch", cells={"y": {"channels": [1], "shared_with": [receiver]}})

    def run_what_if(*probes):
        patch = {
            "cells": {f"p{index}": {"channels": list(probe)} for index, probe in enumerate(probes)},
            "constraints": {
                f"k{index}": {"type": "offset", "cells": [f"p{index}", f"{receiver}/x"], "distance": 0}
                for index in range(len(probes))
            },
        }
        return birch.call_client(lambda client: client.run_what_if(patch=patch, disclose=True, timeout_s=10))

    assert run_what_if([130]).status == "retunes_neighbours"
    statuses = [run_what_if(range(100, 130), range(130, 160)).status]
    for channel in channels[1:]:
        if channel % 10 == 0:
            for operator in (target, birch):
                operator.stop_agent()
                operator.start_agent()
        statuses.append(run_what_if([channel]).status)
    assert statuses.count("retunes_neighbours") <= 5 and statuses[-1] == "undecided"
    assert target.read_json("get disclosure")["x"]["shown"]["birch"] <= 1 + 5
    birch.run_command("add cell p --channels 157")
    birch.run_command(f"add constraint k p {receiver}/x --type offset --distance 0 --wait")


def test_local_answer_to_an_acceptance_names_the_declarer_which_then_moves(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 5], "current": 1}})
    birch = live.add_operator("birch", cells={"y": {"channels": [1, 9], "current": 1}})
    birch.run_command("add constraint k y alder/x --distance 1 --wait", exit_code=5)
    assert alder.read_json("accept birch --dry-run")["what_if"]["declarers"] == {"x": ["birch"]}
    assert alder.read_json("accept birch --wait")["assignment"] == {"x": 1}
    assert birch.get_result().assignment == {"y": 9}
