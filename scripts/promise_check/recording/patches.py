"""Draws random patches. The caller holds the write lock of the operator."""

import asyncio
import time

from scripts.promise_check.model.documents import mirror_constraint, split_reference
from scripts.promise_check.recording.workload import create_relation, is_town_entry


def select_channels(recorder, low=1, high=5):
    high = min(high, recorder.arguments.channels)
    return sorted(
        recorder.rng.sample(range(1, recorder.arguments.channels + 1), recorder.rng.randint(low, high))
    )


def list_editable(section):
    return [name for name in section if not is_town_entry(name)]


def select_cell(recorder, operator):
    cells = list_editable(recorder.documents[operator]["cells"])
    return recorder.rng.choice(cells or list_editable(recorder.initial[operator]["cells"]))


def list_incoming(recorder, operator):
    return [
        (peer, name, entry)
        for peer, document in recorder.documents.items()
        for name, entry in document["constraints"].items()
        if split_reference(entry["cells"][1])[0] == operator
    ]


def list_cell_pairs(recorder, operator):
    """Return (own cell, neighbour, neighbour's cell) for each constraint in either direction."""
    pairs = [
        (entry["cells"][0], *split_reference(entry["cells"][1]))
        for entry in recorder.documents[operator]["constraints"].values()
    ]
    pairs += [
        (split_reference(entry["cells"][1])[1], peer, entry["cells"][0])
        for peer, _, entry in list_incoming(recorder, operator)
    ]
    return [pair for pair in pairs if pair[0] in list_editable(recorder.documents[operator]["cells"])]


def create_constraint(recorder, operator, cell):
    shared = [
        (peer, name)
        for peer, document in recorder.documents.items()
        for name, each in document["cells"].items()
        if operator in each.get("shared_with", ()) and not is_town_entry(name)
    ]
    peer = recorder.rng.choice([each for each in recorder.operators if each != operator])
    peer, peer_cell = (
        recorder.rng.choice(shared)
        if shared and recorder.rng.random() < 0.6
        else (peer, select_cell(recorder, peer))
    )
    return create_relation(recorder.rng, [cell, f"{peer}/{peer_cell}"], recorder.arguments)


async def set_channel(recorder, operator, cell, channel):
    async with recorder.write_locks[operator]:
        if (
            cell in recorder.documents[operator]["cells"]
            and operator not in recorder.revoked | recorder.offline
        ):
            await recorder.send_patch(operator, {"cells": {cell: {"channels": [channel], "locked": None}}})


async def edit_channels(recorder, operator, document):
    return {
        "cells": {select_cell(recorder, operator): {"channels": select_channels(recorder), "locked": None}}
    }


async def widen_channels(recorder, operator, document):
    """Give one cell all channels but its present one, and the others all that no band plan withdraws."""
    channels, moved = set(range(1, recorder.arguments.channels - 1)), select_cell(recorder, operator)
    cells = {
        name: {"channels": sorted(channels), "locked": None} for name in list_editable(document["cells"])
    }
    cells[moved] = {"channels": sorted(channels - {recorder.channels[operator].get(moved)}), "locked": None}
    return {"cells": cells}


async def add_cell(recorder, operator, document):
    if (cell := f"c{recorder.rng.randrange(7)}") not in document["cells"]:
        return {
            "cells": {cell: {"channels": select_channels(recorder)}},
            "constraints": {f"k{next(recorder.counter)}": create_constraint(recorder, operator, cell)},
        }


async def remove_cell(recorder, operator, document):
    cell = select_cell(recorder, operator)
    # The model of the observation mode does not know a name that is used again without `current`.
    is_observed = operator in recorder.observers and "current" in document["cells"].get(cell, ())
    if len(document["cells"]) > 1 and not is_observed:
        return {"cells": {cell: None}} | {
            section: {name: None for name, entry in document[section].items() if cell in entry["cells"]}
            for section in ("rules", "constraints", "accepted", "declined")
        }


async def add_constraint(recorder, operator, document):
    return {
        "constraints": {
            f"k{next(recorder.counter)}": create_constraint(
                recorder, operator, select_cell(recorder, operator)
            )
        }
    }


async def edit_constraint(recorder, operator, document):
    if names := list_editable(document["constraints"]):
        old = document["constraints"][name := recorder.rng.choice(names)]
        peer = split_reference(old["cells"][1])[0]
        cells = (
            old["cells"]
            if recorder.rng.random() < 0.6
            else [select_cell(recorder, operator), f"{peer}/{select_cell(recorder, peer)}"]
        )
        return {
            "constraints": {
                name: dict.fromkeys(old) | create_relation(recorder.rng, cells, recorder.arguments)
            }
        }


async def remove_constraint(recorder, operator, document):
    section = recorder.rng.choice(["constraints", "constraints", "accepted"])
    return document[section] and {section: {recorder.rng.choice(list(document[section])): None}}


async def add_mirrored_constraint(recorder, operator, document):
    entries = [mirror_constraint(entry, peer) for peer, _, entry in list_incoming(recorder, operator)]
    entries = [entry for entry in entries if entry["cells"][0] in document["cells"]]
    return entries and {"constraints": {f"k{next(recorder.counter)}": recorder.rng.choice(entries)}}


async def share_cell(recorder, operator, document):
    if pairs := list_cell_pairs(recorder, operator):
        cell, peer, _ = recorder.rng.choice(pairs)
        return {
            "cells": {
                cell: {"shared_with": sorted({peer, *document["cells"].get(cell, {}).get("shared_with", ())})}
            }
        }


async def share_with_any_operator(recorder, operator, document):
    """The operator may be a new neighbour, which then declares a constraint on the cell at the same time."""
    peer = recorder.rng.choice([each for each in recorder.operators if each != operator])

    async def declare_constraint():
        async with recorder.write_locks[peer]:
            if recorder.revisions[peer] and peer not in recorder.revoked | recorder.offline:
                cells = [select_cell(recorder, peer), f"{operator}/{cell}"]
                entry = create_relation(recorder.rng, cells, recorder.arguments)
                await recorder.send_patch(peer, {"constraints": {f"k{next(recorder.counter)}": entry}})

    if (cell := select_cell(recorder, operator)) in document["cells"]:
        if recorder.rng.random() < 0.6:
            recorder.start_task(declare_constraint())
        peers = sorted({peer, *document["cells"][cell].get("shared_with", ())})
        return {"cells": {cell: {"shared_with": peers}}}


async def unshare_cell(recorder, operator, document):
    if peers := document["cells"].get(cell := select_cell(recorder, operator), {}).get("shared_with"):
        return {"cells": {cell: {"shared_with": sorted(set(peers) - {recorder.rng.choice(peers)})}}}


async def lock_cell(recorder, operator, document):
    channel = recorder.channels[operator].get(cell := select_cell(recorder, operator))
    if channel in document["cells"].get(cell, {}).get("channels", ()):
        for own_cell, peer, peer_cell in list_cell_pairs(recorder, operator):
            if own_cell == cell:
                recorder.start_task(set_channel(recorder, peer, peer_cell, channel))
                await asyncio.sleep(recorder.rng.uniform(0, 0.3 if recorder.arguments.wan else 0.02))
                break
        return {"cells": {cell: {"locked": channel}}}


async def unlock_cells(recorder, operator, document):
    cells = {name: {"locked": None} for name, cell in document["cells"].items() if "locked" in cell}
    return cells and {"cells": cells}


async def edit_rule(recorder, operator, document):
    cells, choice = list_editable(document["cells"]), recorder.rng.random()
    if document["rules"] and choice < 0.4:
        return {"rules": {recorder.rng.choice(list(document["rules"])): None}}
    if len(cells) > 2 and choice < 0.7:
        cells = recorder.rng.sample(cells, 3)
        rules = [
            {"type": "max_distinct", "count": 2},
            {"type": "max_separation", "distance": 3},
            {"type": "intermodulation"},
            {"type": "intermodulation", "receivers": cells[1:2]},
            {"type": "separation", "distance": 1},
        ]
        if recorder.is_old_release(operator):
            rules = [each for each in rules if each["type"] != "max_separation" and "receivers" not in each]
        rule = recorder.rng.choice(rules)
        return {"rules": {f"r{next(recorder.counter)}": rule | {"cells": cells}}}
    if len(cells) > 1:
        return {
            "rules": {
                f"r{next(recorder.counter)}": create_relation(
                    recorder.rng, recorder.rng.sample(cells, 2), recorder.arguments
                )
            }
        }


async def readd_constraint(recorder, operator, document):
    removed = {
        name: entry
        for each in recorder.list_saved_documents(operator)
        for name, entry in each["constraints"].items()
        if name not in document["constraints"]
        and entry["cells"][0] in document["cells"]
        and f"{operator}/{name}" in recorder.documents[split_reference(entry["cells"][1])[0]]["accepted"]
    }
    if removed:
        name, entry = recorder.rng.choice(list(removed.items()))
        return {
            "constraints": {
                name: recorder.rng.choice(
                    (entry, create_relation(recorder.rng, entry["cells"], recorder.arguments))
                )
            }
        }


async def claim_channel(recorder, operator, document):
    if pairs := list_cell_pairs(recorder, operator):
        cell, peer, peer_cell = recorder.rng.choice(pairs)
        channel = recorder.channels[peer].get(peer_cell)
        return channel and {"cells": {cell: {"channels": [channel], "locked": None}}}


async def set_window(recorder, operator, document):
    """Remove the windows, or give one cell a window that stays closed during the run."""
    cells = {name: {"window": None} for name, cell in document["cells"].items() if "window" in cell}
    hour = (time.gmtime().tm_hour + 12) % 24
    if (
        not (cells or recorder.is_old_release(operator))
        and (cell := select_cell(recorder, operator)) in document["cells"]
    ):
        cells = {cell: {"window": f"{hour:02}:00-{hour:02}:30 UTC"}}
    return cells and {"cells": cells}


async def move_town_cell(recorder, operator, document):
    """Take a town's cell off its channel, or fix it to its planted one. Either starts a long search."""
    if cells := [name for name in document["cells"] if (operator, name) in recorder.planted]:
        planted = recorder.planted[operator, cell := recorder.rng.choice(cells)]
        channels = {*recorder.initial[operator]["cells"][cell]["channels"]} - {
            recorder.channels[operator].get(cell)
        }
        return {
            "cells": {
                cell: {"channels": sorted(channels | {planted}) if recorder.rng.random() < 0.7 else [planted]}
            }
        }


async def restore_town_lists(recorder, operator, document):
    """Give the town cells their first lists, which lack two channels and still have a solution."""
    cells = recorder.initial[operator]["cells"]
    names = (name for name in document["cells"] if (operator, name) in recorder.planted)
    return {"cells": {name: {"channels": cells[name]["channels"]} for name in names}}


async def scatter_town_cells(recorder, operator, document):
    """Give the town cells all channels but their present ones. The planted solution stays possible."""
    channels, cells = set(range(1, recorder.arguments.channels + 1)), {}
    for name in (name for name in document["cells"] if (operator, name) in recorder.planted):
        kept = channels - {recorder.channels[operator].get(name)} | {recorder.planted[operator, name]}
        cells[name] = {"channels": sorted(kept)}
    return {"cells": cells}
