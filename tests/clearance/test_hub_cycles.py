"""A hub that swaps channels with all of its leaves sends a few probes for each leaf."""

import pytest

from chanmesh.wire.clearance import CycleProbe
from tests.support.cooperative import create_separation
from tests.support.radios import CLOSED_WINDOW, RadioCooperative, create_cell_document

LEAF_COUNT = 30
LEAVES = [f"leaf{index}" for index in range(LEAF_COUNT)]


def start_swap(hub_cells, hub_client="per_cell", leaf_client="per_cell", **first_leaf_fields):
    """`hub_cells` has the hub's cell for each leaf."""
    hub = {
        "operator": "hub",
        "cells": {cell: {"channels": [1], "current": 1} for cell in hub_cells},
        "constraints": {
            leaf: create_separation(cell, f"{leaf}/x") for cell, leaf in zip(hub_cells, LEAVES, strict=True)
        },
    }
    leaves = [create_cell_document(leaf, [2, 1], ["hub"]) for leaf in LEAVES]
    leaves[0]["cells"]["x"] |= first_leaf_fields
    cooperative = RadioCooperative(hub, *leaves, hub=hub_client, **dict.fromkeys(LEAVES, leaf_client))
    cooperative.patch_document("hub", {"cells": {cell: {"channels": [2]} for cell in hub_cells}})
    return cooperative


def count_probes(cooperative):
    return len(cooperative.list_messages(CycleProbe))


@pytest.mark.parametrize(("hub_cells", "hub_client"), [(["x"] * LEAF_COUNT, "per_cell"), (LEAVES, "serial")])
def test_hub_goes_off_once_for_all_leaves(hub_cells, hub_client):
    cooperative = start_swap(hub_cells, hub_client)
    cooperative.run_for(10)
    assert cooperative.fleet.stations["hub"].air == dict.fromkeys(hub_cells, 2)
    assert cooperative.count_stops() == len(set(hub_cells))
    assert count_probes(cooperative) <= 10 * LEAF_COUNT
    assert cooperative.list_air_violations() == []


@pytest.mark.parametrize("leaf_client", ["per_cell", "person"])
@pytest.mark.slow
def test_probes_stay_few_while_the_window_of_one_leaf_is_closed(leaf_client):
    cooperative = start_swap(["x"] * LEAF_COUNT, leaf_client=leaf_client, window=CLOSED_WINDOW)
    cooperative.run_for(120)
    initial_count = count_probes(cooperative)
    cooperative.run_for(300)
    assert cooperative.count_stops() == 0
    assert count_probes(cooperative) - initial_count <= 10 * 6 * LEAF_COUNT  # In 10 rounds of 30 s.
    assert cooperative.list_air_violations() == []
