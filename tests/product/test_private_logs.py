"""No log line above `debug` has a private name, channel or rule."""

import json
import logging

from chanmesh.logs import StructuredFormatter
from tests.support.cooperative import create_separation
from tests.support.live import poll_until

CANARY = "canary"
CHANNELS = [7_654_321, 7_654_322]


def test_no_log_line_names_a_private_entry(live, caplog, tmp_path):
    caplog.set_level(logging.INFO)
    cells = {
        f"{CANARY}-{name}": {"channels": CHANNELS, "current": CHANNELS[0]} for name in ("north", "south")
    }
    north, south = cells
    alder = live.add_operator("alder", cells=cells)
    alder.run_command(f"backup {tmp_path / 'backup'}")
    alder.save_patch({"rules": {f"{CANARY}-rule": create_separation(north, south)}})
    for name in cells:
        alder.run_command(f"clear {name} --force", None)
    alder.run_command("confirm --all", None)
    impossible = {"rules": {f"{CANARY}-typo": create_separation(north, south, 5)}}
    alder.run_command("patch - --dry-run", 3, json.dumps(impossible))
    alder.save_patch(impossible, 3)
    alder.run_command(f"set {CANARY}-absent --locked {CHANNELS[0]}", 2)
    alder.save_patch({"rules": {f"{CANARY}-typo": None}})
    live.publish_plan([{"first": 1, "last": CHANNELS[0]}])
    poll_until(lambda: alder.get_result().outside_band_plan)
    alder.stop_agent()
    alder.run_command(f"restore {tmp_path / 'backup'} --force")
    alder.start_frozen_agent()
    formatter = StructuredFormatter(is_json=True, includes_exception_text=False)
    lines = [formatter.format(record) for record in caplog.records if record.name != "aiohttp.access"]
    assert any("clearance forced" in line for line in lines)
    assert [line for line in lines if CANARY in line or str(CHANNELS[0])[:-1] in line] == []
