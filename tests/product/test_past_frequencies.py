"""A past epoch is not shown with the frequencies of a later unit or origin."""

import json

from tests.support.live import WITH_NINE, poll_until


def test_past_epoch_has_no_frequencies_of_a_later_origin(live):
    alder = live.add_operator("alder")
    live.publish_plan(WITH_NINE)
    poll_until(lambda: alder.read_json("get band-plan"))
    epoch = json.loads(alder.apply_document("--wait --json", cells={"x": {"channels": [1]}}))["epoch"]
    alder.run_command("add cell x --channels 2 --replace --wait")
    lines = (f"export --epoch {epoch}", f"get --epoch {epoch}", f"diff {epoch}", "diff", "get retunings")
    assert all("0.025" in alder.run_command(line) or "25 kHz" in alder.run_command(line) for line in lines)

    last_epoch = alder.read_json("get")["epoch"]
    live.publish_plan(WITH_NINE, origin_hz=450_000_000)
    poll_until(lambda: alder.read_json("get band-plan").get("origin_hz"))
    assert not [line for line in lines if "450.025" in alder.run_command(line)]
    assert "450.05" in alder.run_command("export")
    assert "450.05" not in alder.run_command(f"export --epoch {last_epoch}")
