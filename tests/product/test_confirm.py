"""Retuning without a hook: `confirm`, `clear`, `get instructions`, and their requests, on real agents."""

import json
import logging
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.errors import ConflictError, InputError
from chanmesh.model.instructions import Confirmation, InstructionRequest
from tests.support.control_plane import create_token
from tests.support.cooperative import create_separation
from tests.support.hook_radios import read_cell, wait_for_state
from tests.support.live import WITHOUT_NINE, poll_until


def add_pair(live, birch_channels):
    """alder/x is on 1 and birch/y on 2, and they must differ."""
    cell = {"channels": birch_channels, "current": 2, "shared_with": ["alder"]}
    birch = live.add_operator("birch", cells={"y": cell})
    cells = {"x": {"channels": [1, 2], "current": 1}}
    return live.add_operator(
        "alder", cells=cells, constraints={"k": create_separation("x", "birch/y")}
    ), birch


@pytest.fixture
def operators(live):
    """alder/x waits for channel 2, which birch/y has to leave for 3."""
    alder, birch = add_pair(live, [2, 3])
    alder.run_command("set x --locked 2 --wait")
    return alder, birch


def normalize_text(text):
    return " ".join(text.split())


def test_confirmation_releases_the_old_channel(operators):
    alder, birch = operators
    assert "x 2 1 waiting only on 1 birch/y Do not use the targets of these cells yet: x." in normalize_text(
        alder.run_command("get")
    )
    assert "y 3 2 retune_due yes - Tune these cells to their targets now" in normalize_text(
        birch.run_command("get")
    )
    assert "can start a conflict" in birch.run_command("status")
    assert "Warning" not in birch.run_command("confirm y --channel 3")
    wait_for_state(alder, "x", "retune_due", may_transmit=True)
    alder.run_command(f"confirm --all --epoch {alder.get_result().epoch}")
    for line in ("get", "status", "export"):
        cell = alder.read_json(line)["cells"]["x"]
        assert (cell["state"], cell["target"], cell["on_air"], cell["may_transmit"]) == ("on_air", 2, 2, True)


def test_confirmation_of_an_earlier_epoch_leaves_the_later_target_due(operators):
    _, birch = operators
    epoch = birch.get_result().epoch
    birch.run_command("add cell y --channels 4 --replace --wait")
    assert "Warning" not in birch.run_command(f"confirm y --epoch {epoch}")
    wait_for_state(birch, "y", "retune_due", on_air=3, target=4)
    assert "cells" not in birch.read_json(f"get --epoch {epoch}")
    assert "says which may be used now" in birch.run_command(f"get --epoch {epoch}")


@pytest.mark.parametrize("channel", [2, 9])
def test_confirmation_of_an_uncleared_channel_is_recorded_with_a_warning(operators, channel):
    alder, _ = operators
    assert f"may be disturbed: x on {channel}." in alder.run_command(f"confirm x --channel {channel}")
    assert read_cell(alder, "x").on_air == channel


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("confirm y", "exactly one of --channel, --off and --epoch"),
        ("confirm y --off --channel 3", "exactly one of"),
        ("confirm --off", "either CELL or --all"),
        ("confirm --all --channel 3", "--all takes --epoch or --off"),
        ("confirm y yy --off", "'yy' is not in force; did you mean 'y'?"),
        ("confirm y --channel three", "'three'"),
        ("confirm y --channel '450 MHz'", "band plan"),
        ("clear yy --force", "'yy' is not in force"),
    ],
)
def test_invalid_command_changes_nothing(operators, line, message):
    _, birch = operators
    assert message in birch.run_command(line, exit_code=2)
    assert read_cell(birch, "y").on_air == 2


def test_invalid_request_changes_nothing(operators):
    _, birch = operators
    for confirmation, message in [
        (Confirmation(), "exactly one of"),
        (Confirmation(channels={"y": 3}, epoch=1), "exactly one of"),
        (Confirmation(channels={"y": 3}, outcome="failed"), "need the field 'sequence'"),
        (Confirmation(channels={"y": -1}), r"\$\.channels"),
        (Confirmation(channels={"y": 3, "z": 1}), "'z' is not in the document in force"),
    ]:
        with pytest.raises(InputError, match=message):
            birch.call_client(lambda client, body=confirmation: client.radios.send_confirmation(body))
    with pytest.raises(InputError, match="no watcher"):
        birch.call_client(
            lambda client: client.radios.request_instructions(InstructionRequest(is_paused=True))
        )
    assert read_cell(birch, "y").on_air == 2


def test_forced_clearance_needs_the_flag_and_is_logged(operators, caplog):
    alder, birch = operators
    wait_for_state(alder, "x", "waiting")
    birch.stop_agent()
    assert "pass --force" in alder.run_command("clear x", exit_code=2)
    assert not read_cell(alder, "x").may_transmit
    with caplog.at_level(logging.WARNING):
        assert "Cleared x by force, without waiting for birch/y." in alder.run_command("clear x --force")
    assert read_cell(alder, "x").may_transmit
    (record,) = (record for record in caplog.records if "forced" in record.message)
    assert record.operator == "alder" and not hasattr(record, "cell")


def test_instructions_are_listed_until_they_are_confirmed(operators):
    alder, birch = operators
    assert "No cell is cleared to retune now." in alder.run_command("get instructions")
    for _ in range(2):
        answer = birch.read_json("get instructions")
        assert (answer["transmit"], answer["changes"], answer["mode"]) == (
            {"y": 3},
            {"y": [2, 3]},
            "per_cell",
        )
    birch.run_command("confirm y --channel 3")
    wait_for_state(alder, "x", "retune_due", may_transmit=False)
    assert "only `chanmesh get instructions` clears a cell" in alder.run_command("get")
    assert "CELL FROM TO x 1 2" in normalize_text(alder.run_command("get instructions"))
    assert birch.read_json("get instructions")["transmit"] == {}


def test_swap_without_hooks_names_the_cell_to_switch_off(live):
    alder, birch = add_pair(live, [1, 2])
    alder.run_command("set x --locked 2 --wait")
    cells = {alder: ("x", 2), birch: ("y", 1)}
    (first,) = poll_until(lambda: [each for each in cells if read_cell(each, cells[each][0]).must_stop])
    (second,) = cells.keys() - {first}
    assert f"Switch these cells off now: {cells[first][0]}." in first.run_command("get")
    first.run_command(f"confirm {cells[first][0]} --off")
    for operator in (second, first):
        cell, channel = cells[operator]
        wait_for_state(operator, cell, "retune_due", may_transmit=True)
        operator.run_command(f"confirm {cell} --channel {channel}")
        assert read_cell(operator, cell).state == "on_air"


def test_removed_cell_keeps_its_channel_until_it_is_confirmed_off(operators):
    alder, birch = operators
    assert "Switch these cells off now: y." in birch.run_command("remove cell y --wait")
    wait_for_state(alder, "x", "waiting")
    birch.run_command("confirm --all --off")
    wait_for_state(alder, "x", "retune_due", may_transmit=True)
    assert read_cell(birch, "y") is None


def test_cell_that_was_confirmed_off_is_cleared_again_whatever_its_current(live):
    alder, birch = add_pair(live, [2])
    birch.run_command("remove cell y --wait")
    birch.run_command("confirm y --off")
    alder.run_command("confirm x --channel 2")
    birch.apply_document(cells={"y": {"channels": [2], "current": 2, "shared_with": ["alder"]}})
    wait_for_state(birch, "y", "waiting", on_air=None, may_transmit=False)
    alder.run_command("confirm x --channel 1")
    wait_for_state(birch, "y", "retune_due", may_transmit=True)


def test_renamed_cell_is_cleared_whatever_its_current(operators):
    alder, birch = operators
    birch.run_command("confirm y --channel 3")
    alder.run_command("confirm x --channel 2")
    alder.save_patch({"cells": {"x": {"locked": None, "shared_with": ["birch"]}}, "constraints": {"k": None}})
    birch.apply_document(
        "--wait --force",
        cells={"z": {"channels": [2], "current": 2}},
        constraints={"k": create_separation("z", "alder/x")},
    )
    wait_for_state(birch, "z", "waiting", on_air=None, may_transmit=False)
    alder.run_command("confirm x --channel 1")
    wait_for_state(birch, "z", "retune_due", may_transmit=True)
    birch.save_patch({"cells": {"other": {"channels": [2], "current": 2}}})
    assert read_cell(birch, "other").state == "on_air"


def test_client_polls_as_a_watcher_and_reports_each_cell(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}, "y": {"channels": [2]}})

    async def retune_radios(client):
        request = InstructionRequest("first", is_confirming=True)
        run = (await client.radios.request_instructions(request)).run
        with pytest.raises(ConflictError, match="another"):
            await client.radios.request_instructions(InstructionRequest("second", is_confirming=True))
        assert (await client.radios.request_instructions()).run is None
        await client.radios.finish_run(run.sequence, "failed", ["y"])
        return run, await client.radios.finish_run(run.sequence, cells=["x"])

    run, status = alder.call_client(retune_radios)
    assert (run.changes, run.groups) == ({"x": (None, 1), "y": (None, 2)}, (("x",), ("y",)))
    assert (status.cells["x"].state, status.cells["y"].state, status.watcher) == (
        "on_air",
        "failed",
        "confirming",
    )


def test_window_names_its_time_zone(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    assert "time zone is in that of the agent's machine, now UTC" in alder.run_command(
        "set x --window 2:00-4:00"
    )
    assert "02:00-04:00" in (output := alder.run_command("get cells")) and "agent's machine" in output
    assert "agent's machine" not in alder.run_command("set x --window '02:00-04:00 Asia/Shanghai'")
    assert "expected HH:MM-HH:MM" in alder.run_command("set x --window night", exit_code=2)
    alder.run_command("set x --window none")
    assert alder.read_json("get cells") == {"x": {"channels": [1]}}


def test_cell_waits_for_the_window_of_another_only_under_a_rule(live):
    def format_window(start_hours):
        start, end = (datetime.now(UTC) + timedelta(hours=start_hours + hours) for hours in (0, 2))
        return f"{start:%H:%M}-{end:%H:%M} UTC"

    cells = {
        name: {"channels": [channel], "current": 9, "window": format_window(start_hours)}
        for name, channel, start_hours in (("x", 1, -1), ("y", 2, 5))
    }
    alder = live.add_operator("alder", cells=cells)
    request = InstructionRequest("hook", is_confirming=True)
    alder.call_client(lambda client: client.radios.request_instructions(request))
    assert (read_cell(alder, "x").state, read_cell(alder, "y").state) == ("retune_due", "scheduled")
    alder.run_command("confirm x --channel 9")
    alder.apply_document(cells=cells, rules={"r": {"type": "offset", "cells": ["x", "y"], "distance": 1}})
    alder.call_client(lambda client: client.radios.request_instructions(request))
    assert "together with others, whose windows must overlap: x." in alder.run_command("get")


def test_agent_with_a_replaced_key_clears_no_cell(live, operators):
    token = live.run_coroutine(create_token(live.cooperative, "birch", is_replacement=True))
    _, birch = operators
    live.run_coroutine(join_cooperative(token, birch.directory.with_name("replacement")))
    poll_until(lambda: birch.read_json("status")["state"] == "revoked")
    assert "cells" not in birch.read_json("status")
    assert "a new one" in birch.run_command("get instructions", exit_code=4)


def test_operator_that_has_left_may_transmit_nowhere(operators):
    _, birch = operators
    birch.run_command("leave --yes")
    poll_until(lambda: birch.read_json("status")["state"] == "revoked")
    assert "cells" not in birch.read_json("status")
    assert "has left" in birch.run_command("get instructions", exit_code=4)


@pytest.mark.parametrize("neighbour", ["birch", "nobody"])
def test_preview_never_fits_a_constraint_that_it_did_not_check(live, neighbour):
    live.add_operator("birch", cells={"y": {"channels": [1]}})
    alder = live.add_operator("alder")
    sections = {
        "cells": {"x": {"channels": [1]}},
        "constraints": {"k": create_separation("x", f"{neighbour}/y")},
    }
    first = alder.apply_document("--dry-run", 5, **sections)
    alder.run_command("add cell w --channels 5 --wait")
    later = alder.run_command("patch - --dry-run", 5, json.dumps(sections))
    assert all("Not checked: k." in text and "fits" not in text.casefold() for text in (first, later))
    answer = alder.call_client(lambda client: client.run_what_if(patch=sections))
    assert (answer.status, answer.unbound) == ("unchecked", ("k",))


def test_cell_on_a_withdrawn_channel_may_not_transmit(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [9], "current": 9}, "y": {"channels": [1]}})
    assert live.publish_plan(WITHOUT_NINE).exit_code == 0
    poll_until(lambda: alder.get_result().outside_band_plan)
    assert "The band plan has withdrawn the targets of: x." in (output := alder.run_command("export", 5))
    assert '9,"on_air","no"' in output and '"retune_due","yes"' in output


def test_cells_are_unknown_after_a_lost_disk_until_they_are_confirmed(operators):
    alder, birch = operators
    document = birch.read_json("get document")
    birch.delete_store()
    birch.start_frozen_agent()
    assert "frozen" in birch.run_command("get", exit_code=4)
    assert "frozen" in birch.run_command("confirm y --channel 3", exit_code=1)
    assert "frozen" in birch.run_command("get instructions", exit_code=4)
    birch.run_command("apply - --force --wait", stdin=json.dumps(document))
    assert "y 3 unknown unknown only where it is" in normalize_text(output := birch.run_command("get"))
    assert "The agent does not know what these cells transmit: y." in output
    assert not read_cell(alder, "x").may_transmit
    birch.run_command("confirm y --channel 3")
    wait_for_state(alder, "x", "retune_due", may_transmit=True)


def test_restored_backup_clears_no_cell_without_a_coordinator(live, operators):
    _, birch = operators
    birch.run_command("confirm y --channel 3")
    birch.run_command("backup birch.backup")
    birch.delete_store()
    live.stop_coordinator()
    birch.run_command("restore birch.backup --force")
    birch.start_agent(is_connected=False)
    assert "cells" not in birch.read_json("status")
    assert "restored" in birch.run_command("confirm y --off", exit_code=1)
    live.start_coordinator()
    assert poll_until(lambda: birch.read_json("status").get("cells"))["y"]["state"] == "unknown"


def test_confirmation_takes_a_frequency_even_if_the_band_plan_has_withdrawn_it(live):
    assert live.publish_plan(WITHOUT_NINE, origin_hz=450_000_000).exit_code == 0
    alder = live.add_operator("alder", cells={"x": {"channels": [8]}})
    poll_until(lambda: alder.read_json("get band-plan"))
    output = normalize_text(alder.run_command("confirm x --channel '450.225 MHz'"))
    assert "x 450.2 MHz 450.225 MHz retune_due yes" in output
    alder.run_command("confirm x --channel '450.2 MHz'")
    assert "x 8 450.2 MHz 450.2 MHz on_air yes" in normalize_text(alder.run_command("get"))


def test_export_with_states_is_still_a_result_that_verifies(live):
    document = {"operator": "alder", "cells": {"x": {"channels": [1]}}}
    alder = live.add_operator("alder", cells=document["cells"])
    Path("scenario.jsonl").write_text(json.dumps(document) + "\n")
    alder.run_command("export -o result.jsonl")
    assert "may_transmit" in Path("result.jsonl").read_text()
    alder.run_command("verify scenario.jsonl result.jsonl")
