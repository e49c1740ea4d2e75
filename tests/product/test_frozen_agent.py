"""What a frozen agent answers and refuses, and which channels its replacement regains."""

import pytest

from chanmesh.errors import UndecidedError
from chanmesh.model.band_plan import Band, BandPlan
from tests.support.cooperative import create_separation
from tests.support.live import poll_until


def test_every_section_of_an_outdated_document_says_so(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    alder.delete_store()
    alder.start_frozen_agent()
    for section in ("cells", "rules", "constraints", "accepted", "declined"):
        assert "outdated" in alder.run_command(f"get {section}", exit_code=4)


def test_store_that_lost_revisions_does_not_export_its_document_as_the_latest(live):
    a = live.add_operator("a", cells=CELLS)
    a.delete_store()
    a.start_agent()
    assert "lacks revision 1" in a.run_command("get document", 4)
    with pytest.raises(UndecidedError, match="lacks revision 1"):
        a.call_client(lambda client: client.get_document(in_force=True))


def test_current_channels_survive_a_lost_disk_and_diff_says_what_it_cannot_know(live):
    cells = {name: {"channels": [1, 7], "current": 7} for name in ("kept", "moved", "unknown")}
    alder = live.add_operator("alder", cells=cells)
    alder.delete_store()
    alder.start_frozen_agent()
    cells |= {"moved": {"channels": [1], "current": 7}, "unknown": {"channels": [1, 7]}}
    assert "may be retuned: unknown." in alder.apply_document(cells=cells)
    assert alder.get_result().assignment["kept"] == 7
    assert alder.read_json("diff")["changes"] == {"moved": [7, 1]}
    assert "Earlier channels are not known" in alder.run_command("diff")


def test_exported_document_retunes_no_cell_after_a_lost_disk(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7], "current": 1}})
    alder.run_command("add cell x --channels 1,7 --replace --wait")
    alder.run_command("set x --current 1 --wait")
    assert alder.get_result().assignment == {"x": 7}
    cells = alder.read_json("get document")["cells"]
    alder.delete_store()
    alder.start_frozen_agent()
    alder.apply_document(cells=cells)
    assert alder.get_result().assignment == {"x": 7}


def test_rejoined_operator_is_told_which_neighbour_it_could_not_verify(live):
    shared_cells = {"x": {"channels": [1], "shared_with": ["alder"]}}
    birch, _ = (live.add_operator(name, cells=shared_cells) for name in ("birch", "cedar"))
    constraints = {
        name: {"type": "separation", "cells": ["x", f"{name}/x"], "distance": 1}
        for name in ("birch", "cedar")
    }
    sections = {"cells": {"x": {"channels": [1, 2]}}, "constraints": constraints}
    alder = live.add_operator("alder", **sections)
    birch.stop_agent()
    alder.delete_store()
    alder.start_agent()
    assert "Unverified neighbours: birch (" in alder.apply_document("--wait --timeout 30", 5, **sections)
    assert "birch, which is offline" in alder.run_command("set x --locked 2 --dry-run --local", exit_code=4)


def test_second_file_of_a_recovery_may_list_a_withdrawn_channel(live):
    cells = {"x": {"channels": [1, 9]}}
    alder = live.add_operator("alder", cells=cells)
    plan = BandPlan(100, (Band(1, 5),))
    live.run_coroutine(live.cooperative.client.publish_band_plan(plan, is_confirmed=True))
    alder.delete_store()
    alder.start_agent(is_connected=False)
    poll_until(lambda: (status := alder.read_json("status"))["lost_revisions"] and status["band_plan"])
    rules = {"r": create_separation("p", "q")}
    alder.apply_document("--force", cells={name: {"channels": [1]} for name in "pq"}, rules=rules)
    alder.apply_document(cells=cells)
    assert alder.get_result().assignment == {"x": 1}
