"""P5 and P7: a report or a probe names only shared cells, and every reported channel is counted."""

import pytest

from chanmesh.testing.simulator.recorder import decode_message
from chanmesh.wire.clearance import ClaimReport, CycleProbe
from tests.support.cooperative import create_separation
from tests.support.radios import RadioCooperative, create_cell_document, create_radio_pair


def test_current_channel_is_counted_before_it_is_reported():
    documents = (
        create_cell_document("a", [1], differs_from="b"),
        create_cell_document("b", [3, 2], "a", current=2, locked=3),
    )
    cooperative = RadioCooperative(*documents, a="absent", b="absent")
    assert cooperative.agents["b"].agent.get_disclosure() == {"x": {"a": 1}}
    cooperative.get_cell("a")
    assert cooperative.run_until(lambda: cooperative.list_messages(ClaimReport), 1)
    cooperative.stop_agent("b")
    cooperative.start_agent("b")
    assert cooperative.list_messages(ClaimReport)[0].claims == {"x": (2, 3)}
    assert cooperative.agents["b"].agent.get_disclosure() == {"x": {"a": 2}}


@pytest.mark.parametrize("client", ["serial", "per_cell"])
def test_swap_names_no_private_cell_or_channel(client):
    cooperative = create_radio_pair(b_channels=(2, 1), a=client)
    rule = create_separation("x", "private") | {"type": "offset", "distance": 70}
    cooperative.patch_document(
        "a", {"cells": {"private": {"channels": [71, 72], "current": 71}}, "rules": {"r": rule}}
    )
    cooperative.move_cell("a", 2)
    assert cooperative.get_air("private")["a"] == 72
    reports, probes = cooperative.list_messages(ClaimReport), cooperative.list_messages(CycleProbe)
    assert {
        (cell, each) for report in reports for cell, claims in report.claims.items() for each in claims
    } == {("x", 1), ("x", 2)}
    assert {(probe.waiting_cell, probe.cell) for probe in probes} == {("x", "x")}


def test_removed_cell_is_reported_only_to_its_neighbours():
    documents = (
        create_cell_document("a", [1], differs_from="b"),
        create_cell_document("b", [2], "a"),
        create_cell_document("c", [3]) | {"constraints": {"k": create_separation("x", "b/y")}},
    )
    documents[1]["cells"]["y"] = {"channels": [4], "current": 4, "shared_with": ["c"]}
    cooperative = RadioCooperative(*documents, b="absent")
    cooperative.patch_document("b", {"cells": {"x": None}})
    cooperative.run_for(5)
    cooperative.get_clearance("b").confirm_channels({"y": 5})
    cooperative.run_for(5)
    messages = [(entry[1], decode_message(*entry)) for entry in cooperative.network.sent if entry[0] == "b"]
    named = {
        (receiver, cell)
        for receiver, each in messages
        if isinstance(each, ClaimReport)
        for cell in each.claims
    }
    assert named == {("a", "x"), ("c", "y")}
