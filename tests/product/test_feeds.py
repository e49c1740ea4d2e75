"""The channels in force, and the feeds of their changes, from real agents."""

import json
from pathlib import Path

import pytest

from chanmesh.errors import UndecidedError
from tests.support.live import poll_until


@pytest.fixture
def operators(live):
    """alder/x must equal birch/x, so each channel that birch saves retunes alder."""
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 2, 3, 4], "shared_with": ["birch"]}})
    constraint = {"type": "offset", "cells": ["x", "alder/x"], "distance": 0}
    birch = live.add_operator("birch", cells={"x": {"channels": [1]}}, constraints={"k": constraint})
    return alder, birch


def retune_cells(birch, channel):
    return birch.read_json(f"add cell x --channels {channel} --replace --wait")["epoch"]


def save_contradiction(operator):
    operator.run_command("add rule never x --type forbidden --tuples '1;2;3;4' --force --wait", exit_code=3)


def test_retuning_is_delivered_while_an_own_change_is_blocked(live, operators):
    alder, birch = operators
    cedar = live.add_operator("cedar", cells={"y": {"channels": [7, 8], "shared_with": ["alder"]}})
    alder.run_command("add cell y --channels 7")
    alder.run_command("add constraint k y cedar/y --type offset --distance 0 --wait")
    cedar.stop_agent()
    alder.run_command("add cell y --channels 8 --replace")
    poll_until(lambda: alder.read_json("status")["state"] == "blocked")
    unrelated_epoch = birch.read_json("add cell other --channels 9 --wait")["epoch"]
    retune_cells(birch, 2)

    expected = {"revision": 3, "assignment": {"x": 2, "y": 7}}
    (delivered,) = alder.read_json_lines(f"watch --after {unrelated_epoch} --count 1")
    assert (delivered["status"], delivered["in_force"]) == ("pending", expected)
    assert alder.read_json("get", exit_code=4)["in_force"] == expected
    assert "Use the channels of revision 3" in alder.run_command("get", exit_code=4)
    assert '"x",2,' in alder.run_command("export", exit_code=4)


def test_feed_replays_each_retuning_before_an_unsatisfiable_epoch(operators):
    alder, birch = operators
    start_epoch = alder.get_result().epoch
    epochs = [retune_cells(birch, channel) for channel in (2, 1, 3)]
    save_contradiction(alder)
    first, second, third = alder.read_json_lines(f"watch --after {start_epoch} --count 3")
    assert [(result["epoch"], result["assignment"]["x"]) for result in (first, second)] == [
        (epochs[0], 2),
        (epochs[1], 1),
    ]
    assert first["latest_epoch"] > epochs[2]
    assert third.get("in_force", third)["assignment"] == {"x": 3}
    (latest,) = alder.read_json_lines("watch --count 1")
    assert (latest["status"], latest["in_force"]["assignment"]) == ("unsatisfiable", {"x": 3})


@pytest.mark.parametrize("interface", ["command", "client"])
def test_revert_returns_to_the_revision_in_force(operators, interface):
    alder, _ = operators
    document = alder.read_json("get document")
    save_contradiction(alder)
    assert "chanmesh revert" in alder.run_command("get", exit_code=3)
    if interface == "command":
        assert "Remove rule: never" in alder.run_command("revert")
    else:
        assert alder.call_client(lambda client: client.revert_document(if_match=2)) == 3
    assert alder.read_json("get --wait")["assignment"] == {"x": 1}
    assert alder.read_json("get document") == document


def test_revert_does_not_empty_a_document_that_was_never_in_force(live):
    alder = live.add_operator("alder")
    rules = {"never": {"type": "forbidden", "cells": ["x"], "tuples": [[1]]}}
    alder.apply_document("--force --wait", 3, cells={"x": {"channels": [1], "current": 2}}, rules=rules)
    assert "No channels are in force" in alder.run_command("export", exit_code=3)
    assert "no revision is in force" in alder.run_command("revert", exit_code=1)
    assert alder.read_json("status")["saved_revision"] == 1


def test_state_file_resumes_the_printed_changes_across_restarts(operators):
    alder, birch = operators
    line = "watch --state watch.json --count"
    results = alder.read_json_lines(f"{line} 1")
    for channel in (2, 1, 4):
        retune_cells(birch, channel)
    alder.stop_agent()
    alder.start_agent()
    results += alder.read_json_lines(f"{line} 1") + alder.read_json_lines(f"{line} 2")
    assert [result["assignment"]["x"] for result in results] == [1, 2, 1, 4]
    assert ["latest_epoch" in result for result in results] == [False, True, True, False]
    assert "not of 'birch'" in birch.run_command("watch --state watch.json", exit_code=2)


def test_plain_read_honours_its_timeout(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    live.stop_coordinator()
    with pytest.raises(UndecidedError, match=r"within 0\.1 s"):
        alder.get_result(timeout_s=0.1)


def test_refuted_change_is_reported_to_its_neighbour_and_to_everyone_else(live, operators):
    alder, birch = operators
    cedar = live.add_operator("cedar", cells={"y": {"channels": [7]}})
    birch.run_command("add constraint far x alder/x --distance 9 --wait", exit_code=3)
    words = "leaves out the unsatisfiable changes of 1 operator"
    for line in ("get", "export", f"get --epoch {alder.get_result().epoch}"):
        output = alder.run_command(line, exit_code=5)
        assert "birch/far" in output and words in output
        assert words in cedar.run_command(line) and words in birch.run_command(line, exit_code=3)
    assert words in cedar.run_command("watch --count 1")
    assert "birch/far" in alder.run_command("status") and "refuted" in birch.run_command("status")
    assert "None of your entries takes part" in cedar.run_command("explain")
    birch.run_command("revert --wait")
    assert (alder.get_result().status, cedar.get_result().refuted_count) == ("solved", 0)


def test_command_gets_no_token_and_an_export_is_private(operators, monkeypatch):
    alder, _ = operators
    token = (alder.directory / "api-token").read_text().strip()
    monkeypatch.setenv("CHANMESH_TOKEN", token)
    monkeypatch.setenv("CHANMESH_COOPERATIVE_TOKEN", token)
    alder.run_command(
        "watch --count 1 --confirm --exec 'printenv CHANMESH_EPOCH && env | grep ^CHANMESH_ > env.txt'"
    )
    assert token not in Path("env.txt").read_text()
    Path("existing.csv").touch(0o644)
    for name in ("new.csv", "new.json", "existing.csv"):
        alder.run_command(f"export -o {name}")
        assert Path(name).stat().st_mode & 0o777 == 0o600 and "solved" in Path(name).read_text()


def test_command_is_told_whether_the_constraints_of_its_channels_are_enforced(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    birch = live.add_operator("birch", cells={"y": {"channels": [2], "current": 2}})
    line = "watch --state watch.json --exec 'cat >> events.jsonl' --confirm --count 1"
    birch.run_command("add constraint k y alder/x --distance 1 --wait", exit_code=5)
    birch.run_command(line)
    alder.run_command("accept birch --wait")
    birch.run_command(line)
    events = [json.loads(text) for text in Path("events.jsonl").read_text().splitlines()]
    assert [
        (event["status"], event["is_enforced"], event["unenforced"], event["changes"]) for event in events
    ] == [
        ("incomplete", False, ["k"], {"y": [2, 2]}),
        ("solved", True, [], {}),
    ]
