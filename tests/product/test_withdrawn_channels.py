"""The withdrawal of channels from the band plan, between real agents."""

from pathlib import Path

import pytest

from tests.support.hook_radios import Radios
from tests.support.live import WITH_NINE, WITHOUT_NINE, poll_until


@pytest.fixture
def operators(live):
    return live.add_flexible_pair()


def read_conditions(live):
    return live.run_coroutine(live.cooperative.client.get_status()).conditions


@pytest.mark.parametrize("state", ["solved", "refuted", "restarted"])
def test_no_cell_moves_onto_a_withdrawn_channel_until_it_is_restored(live, operators, state):
    alder, birch = operators
    if state == "refuted":
        alder.run_command("add cell p --channels 7")
        alder.run_command("add rule never p --type forbidden --tuples 7 --force --wait", exit_code=3)
    live.publish_plan(WITHOUT_NINE)
    if state == "restarted":
        alder.stop_agent()
        alder.start_agent()
    birch.run_command("add cell y --channels 1 --replace --wait", exit_code=3)
    assert alder.get_result().channels["x"] == 1
    poll_until(lambda: "band plan for x" in alder.run_command("explain", exit_code=None))
    live.publish_plan(WITH_NINE)
    poll_until(lambda: birch.get_result().assignment == {"y": 1})
    assert alder.get_result().channels["x"] == 9


def test_agents_leave_a_withdrawn_channel_by_themselves_and_keep_their_documents(live, operators):
    alder, birch = operators
    birch.run_command("add cell y --channels 1 --replace --wait")
    birch.run_command("add cell y --channels 1,2 --replace --wait")
    document = alder.read_json("get document")
    alder.stop_agent()
    live.publish_plan(WITHOUT_NINE)
    poll_until(lambda: read_conditions(live) == {"old_band_plan": ("alder",)})
    alder.start_agent()
    assert alder.read_json("get --wait")["assignment"] == {"x": 1}
    document["cells"]["x"]["current"] = 1  # The export has the channel in force.
    assert (birch.get_result().assignment, alder.read_json("get document")) == ({"y": 2}, document)
    poll_until(lambda: not read_conditions(live))


def test_lost_document_is_replaced_although_it_lists_a_withdrawn_channel(live, operators):
    alder, _ = operators
    cells = alder.read_json("get document")["cells"]
    live.publish_plan(WITHOUT_NINE)
    poll_until(lambda: alder.read_json("status").get("band_plan"))
    alder.delete_store()
    alder.start_frozen_agent()
    alder.apply_document(cells=cells)
    assert alder.get_result().assignment == {"x": 1}


def test_operator_that_cannot_comply_is_told_why_and_is_seen_by_the_cooperative(live):
    alder = live.add_operator(
        "alder",
        cells={
            "x": {"channels": [9], "current": 9, "shared_with": ["birch"]},
            "z": {"channels": [3, 9], "current": 3},
        },
    )
    live.publish_plan(WITHOUT_NINE)
    poll_until(lambda: alder.get_result().status == "unsatisfiable", 10)
    assert alder.get_result().channels == {"x": 9, "z": 3}
    assert "band plan for x" in alder.run_command("explain")
    assert "'x' still has the target 9" in alder.run_command("status")
    poll_until(lambda: read_conditions(live) == {"outside_band_plan": ("alder",)})
    assert alder.read_json("lock z --dry-run")["what_if"]["assignment"] == {"x": 9, "z": 3}
    assert "outside the band plan" in alder.run_command("lock x", exit_code=2)

    for line in ("lock z", "unlock z", "set z --current none"):
        alder.run_command(line)
    Path("cells.csv").write_text("cell,channels\nx,4\n")
    assert alder.read_json("apply cells.csv --wait")["assignment"] == {"x": 4, "z": 3}
    poll_until(lambda: not read_conditions(live))


def test_publishing_asks_only_before_a_withdrawal(live, operators, monkeypatch):
    refusal = live.publish_plan(WITHOUT_NINE, ())
    assert refusal.exit_code == 1 and "use --yes" in refusal.output
    assert live.publish_plan(WITHOUT_NINE, ("--yes",)).exit_code == 0
    assert live.publish_plan(WITH_NINE, ()).exit_code == 0
    monkeypatch.setattr("chanmesh.cli.operator.changes.is_interactive", lambda: True)
    for answer, exit_code in (("n", 1), ("y", 0)):
        result = live.publish_plan(WITHOUT_NINE, (), f"{answer}\n")
        assert result.exit_code == exit_code and "such as 0.225 MHz" in result.output


def test_withdrawal_is_confirmed_before_any_member_has_returned_to_an_empty_registry(live):
    live.publish_plan(WITH_NINE)
    live.add_operator("alder", cells={"x": {"channels": [9]}}).stop_agent()
    live.lose_registry()
    assert "--yes" in live.publish_plan(WITHOUT_NINE, ()).output


def test_stale_watch_without_a_coordinator_switches_its_cell_off_at_the_deadline(live, tmp_path, monkeypatch):
    monkeypatch.setattr("chanmesh.clearance.withdrawals.ISOLATION_TIMEOUT_S", 0.5)
    live.publish_plan(WITH_NINE)
    alder, radios = live.add_operator("alder", cells={"x": {"channels": [9]}}), Radios(tmp_path)
    with radios.run_watch(alder, "--confirm --stale-after 2"):
        radios.wait_for_channels({"alder/x": 9})
        live.publish_plan(WITHOUT_NINE, ("--start=+5s", "--deadline=+6s"))
        poll_until(lambda: alder.read_json("get withdrawals"))
        live.stop_coordinator()
        radios.wait_for_event(alder, is_stale=True)
        radios.wait_for_channels({"alder/x": None})
