"""A notifier or a person is told of a start only once the cell's links are known to be current."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from chanmesh.clearance.freshness import LEADER_VALIDITY_S
from chanmesh.model.instructions import InstructionRequest
from tests.support.cooperative import create_separation
from tests.support.live import poll_until


def test_notifier_gets_no_start_while_neither_a_coordinator_nor_the_neighbour_answers(live):
    opens_at = datetime.now(UTC) + timedelta(hours=2)
    window = f"{opens_at:%H}:00-{opens_at:%H}:59 UTC"
    cell = {"channels": [1, 2], "current": 1, "shared_with": ["birch"], "window": window}
    alder = live.add_operator("alder", cells={"x": cell})
    alder.run_command("set x --locked 2 --wait")

    def poll_agent(version):
        request = InstructionRequest(watcher="notifier", is_notifier=True, version=version)
        return alder.call_client(lambda client: client.radios.request_instructions(request, 5))

    version = poll_agent(None).version
    live.stop_coordinator()
    poll_until(lambda: alder.call_client(lambda client: client.get_status()).state == "connecting")
    alder.send_patch({"cells": {"x": {"window": None}}})
    reply = poll_agent(version)
    assert (reply.notices, [each.cause for each in reply.status.cells["x"].waiting_for]) == (
        (),
        ["no_coordinator"],
    )


def test_confirmation_advises_no_start_while_nobody_answers(live):
    cells = {"x": {"channels": [1, 2], "current": 1, "shared_with": ["birch"]}}
    alder = live.add_operator("alder", cells=cells)
    live.stop_coordinator()
    poll_until(lambda: alder.call_client(lambda client: client.get_status()).state == "connecting")
    assert not alder.read_json("confirm x --off")["cells"]["x"]["may_transmit"]


def test_waiting_request_for_instructions_gets_the_run_once_its_cell_is_clear(live):
    birch = live.add_operator(
        "birch", cells={"y": {"channels": [2, 3], "current": 2, "shared_with": ["alder"]}}
    )
    cells, constraints = {"x": {"channels": [1, 2], "current": 1}}, {"k": create_separation("x", "birch/y")}
    alder = live.add_operator("alder", cells=cells, constraints=constraints)
    alder.run_command("set x --locked 2 --wait")

    def request_instructions():
        return alder.call_client(lambda client: client.radios.request_instructions(timeout_s=30))

    with ThreadPoolExecutor() as executor:
        reply = executor.submit(request_instructions)
        poll_until(lambda: alder.read_json("mode")["mode"] == "per_cell")
        time.sleep(6 * LEADER_VALIDITY_S)  # The syncs of the save and of the first waves have ended.
        birch.run_command("confirm y --channel 3")
        assert reply.result().run.changes == {"x": (1, 2)}
