"""Withdrawals from an offline neighbour after a lost store, behind a blocked replacement."""

import json

import pytest

from tests.product.test_lost_disk import delete_store
from tests.support.cooperative import create_separation
from tests.support.live import poll_until


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the neighbour has sent no copy")
@pytest.mark.parametrize(("has_backup", "line"), [(True, "unshare x birch"), (False, "apply - --unshare")])
def test_withdrawal_without_a_copy_says_that_the_consent_still_holds(live, has_backup, line):
    cells = {
        "x": {"channels": [1], "shared_with": ["birch"]},
        "w": {"channels": [5], "shared_with": ["cedar"]},
    }
    alder = live.add_operator("alder", cells=cells)
    neighbours = [
        live.add_operator(
            name,
            cells={"y": {"channels": channels, "current": channels[0]}},
            constraints={"k": create_separation("y", f"alder/{cell}")},
        )
        for name, channels, cell in (("birch", [2], "x"), ("cedar", [6, 7], "w"))
    ]
    alder.get_result()
    alder.run_command("backup alder.backup")
    alder.run_command("add cell p --channels 9 --wait")
    for neighbour in neighbours:
        neighbour.stop_agent()
    delete_store(alder)
    if has_backup:
        alder.run_command("restore alder.backup")
    alder.start_agent(is_connected=False)
    poll_until(lambda: alder.read_json("status")["lost_revisions"])
    cells["w"]["channels"] = [6]
    alder.apply_document("--force", cells=cells)
    poll_until(lambda: alder.read_json("status")["waiting_for"])
    document = json.dumps({"operator": "alder", "cells": cells | {"x": {"channels": [1]}}})
    output = alder.run_command(f"{line} --force", exit_code=None, stdin=document)
    assert "Saved revision" in output
    if "still holds" not in output:
        pytest.fail(f"{line!r} does not report that the consent to birch still holds")
