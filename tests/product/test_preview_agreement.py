"""A what-if and the save that follows it choose the same document, restrictions and channels."""

import json
import time
from random import Random

import pytest

from tests.support.cooperative import create_separation
from tests.support.live import poll_until

CHANNELS = [1, 2, 3, 4]


def create_contradiction(name):
    cells = {f"{name}{index}": {"channels": [50]} for index in (1, 2)}
    return {"cells": cells, "rules": {name: create_separation(*cells)}}


def format_closed_window():
    hour = (time.gmtime().tm_hour + 12) % 24
    return f"{hour:02}:00-{hour:02}:30 UTC"


def save_patch(operator, patch):
    """Return the result once nothing more of the save is about to come into force."""
    operator.run_command("patch - --wait --force", None, json.dumps(patch))
    return operator.get_result(revision=0)


def ask_what_if(operator, patch, disclose=True):
    return operator.ask_what_if(patch=patch, disclose=disclose)


def check_agreement(operator, patch, neighbours=()):
    """Preview `patch`, save it and compare. Return the answer."""
    earlier = [each.get_result().channels for each in neighbours]
    answer, result = ask_what_if(operator, patch), save_patch(operator, patch)
    edited = {f"{section}.{name}" for section, entries in patch.items() for name in entries}
    if answer.status == "unsatisfiable":
        assert edited.intersection(result.held), (answer, result)
    elif answer.status != "undecided":
        assert (answer.held, answer.conflicts) == (tuple(result.held), result.conflicts), (answer, result)
    if answer.status == "fits" and not answer.declarers:
        assert answer.assignment == result.channels, (answer, result)
        assert [each.get_result().channels for each in neighbours] == earlier
    return answer


@pytest.fixture
def operators(live):
    """alder/north = 1 differs from birch/hill = 2."""
    cells = {
        "north": {"channels": [1, 2], "current": 1, "shared_with": ["birch"]},
        "east": {"channels": [5, 6], "current": 5},
    }
    alder = live.add_operator("alder", cells=cells)
    birch = live.add_operator(
        "birch",
        cells={"hill": {"channels": [3, 1], "current": 3}},
        constraints={"ridge": create_separation("hill", "alder/north")},
    )
    return alder, birch


def add_rival(channel):
    return {
        "cells": {"south": {"channels": [channel]}},
        "rules": {"apart": create_separation("north", "south")},
    }


def test_lock_of_a_held_save_restricts_the_what_if(operators):
    alder, _ = operators
    patch = create_contradiction("typo")
    patch["cells"]["north"] = {"locked": 1}
    assert "cells.north" in save_patch(alder, patch).held
    assert check_agreement(alder, add_rival(1)).status == "unsatisfiable"


def test_what_if_includes_the_held_save_that_its_edit_releases(operators):
    alder, _ = operators
    save_patch(alder, {"cells": {"north": {"channels": [1]}}})
    save_patch(alder, add_rival(1))
    save_patch(alder, create_contradiction("typo"))
    answer = check_agreement(alder, {"cells": {"north": {"channels": [1, 2]}}})
    assert (answer.retuned, answer.held) == ({"north": (1, 2)}, ("cells.typo1", "cells.typo2", "rules.typo"))


def test_save_beside_a_held_one_takes_the_channels_of_its_what_if(operators):
    alder, _ = operators
    save_patch(alder, create_contradiction("typo"))
    cells = {
        "pier": {"channels": [9, 7, 8]},
        "quay": {"channels": [8, 9, 7]},
        "dock": {"channels": [7, 8, 9]},
    }
    rule = {"type": "separation", "cells": list(cells), "distance": 1}
    assert check_agreement(alder, {"cells": cells, "rules": {"harbour": rule}}).status == "fits"


@pytest.mark.parametrize("closed", ["north", "south"])
def test_what_if_moves_the_cell_whose_window_is_open(live, closed):
    cells = {name: {"channels": [1, 2], "current": 1} for name in ("north", "south")}
    cells[closed]["window"] = format_closed_window()
    alder = live.add_operator("alder", cells=cells)
    answer = check_agreement(alder, {"rules": {"apart": create_separation("north", "south")}})
    assert answer.assignment[closed] == 1


def test_what_if_keeps_a_stuck_shared_cell_on_its_withdrawn_channel(live, operators):
    alder, _ = operators
    live.publish_plan([{"first": 3, "last": 60}])
    poll_until(lambda: alder.get_result(revision=0).status == "unsatisfiable")
    assert check_agreement(alder, {"cells": {"east": {"channels": [6]}}}).retuned == {"east": (5, 6)}


def test_what_if_leaves_out_a_refuted_deferred_link(live):
    birch = live.add_operator("birch", cells={"hill": {"channels": [1], "shared_with": ["alder"]}})
    birch.stop_agent()
    alder = live.add_operator("alder")
    alder.apply_document(
        exit_code=None,
        cells={"north": {"channels": [1]}, "east": {"channels": [5, 6], "current": 5}},
        constraints={"ridge": create_separation("north", "birch/hill")},
    )
    birch.start_agent()
    poll_until(lambda: alder.get_result().status == "unsatisfiable")
    patch = {"cells": {"east": {"channels": [6]}}}
    answer = ask_what_if(alder, patch)
    assert (answer.status, answer.held) == ("fits", ("constraints.ridge",))
    assert save_patch(alder, patch).channels == answer.assignment


def test_what_if_fits_beside_a_held_withdrawal_only_if_the_save_comes_into_force(operators):
    alder, _ = operators
    patch = create_contradiction("typo")
    patch["cells"]["north"] = {"shared_with": []}
    save_patch(alder, patch)
    answer = ask_what_if(alder, add_rival(1))
    alder.send_patch(add_rival(1))
    assert answer.status in ("fits", "undecided")
    poll_until(lambda: answer.status == "undecided" or alder.get_result().channels == answer.assignment, 20)


def test_what_if_needs_confirmation_to_use_a_share_that_only_a_held_save_withdraws(live):
    birch = live.add_operator("birch", cells={"hill": {"channels": [11, 12], "shared_with": ["alder"]}})
    offset = {"type": "offset", "cells": ["north", "birch/hill"], "distance": 10}
    alder = live.add_operator("alder", cells={"north": {"channels": [1]}}, constraints={"k": offset})
    save_patch(alder, create_contradiction("typo") | {"constraints": {"k": None}})
    answer = ask_what_if(alder, {"cells": {"north": {"channels": [2]}}}, disclose=False)
    assert answer.disclosures == ("birch channels of 'north', which is not shared with it",)
    assert not birch.read_json("status")["what_ifs"]


def test_what_if_needs_confirmation_to_show_an_unsaved_removal(operators):
    alder, birch = operators
    save_patch(alder, {"cells": {"east": {"shared_with": ["birch"]}}})
    patch = {"cells": {"north": {"channels": [3]}, "east": {"shared_with": []}}}
    answer = ask_what_if(alder, patch, disclose=False)
    assert answer.disclosures == ("birch that you would end its standing consent on 'east'",)
    assert not birch.read_json("status")["what_ifs"]


def start_observation(live, operator):
    client = live.cooperative.client
    revision = operator.get_result().revision
    operator.run_command(f"cooperative mode observe --url={client.url} --token={client.token}")
    poll_until(lambda: operator.get_result().revision > revision)


def test_what_if_lists_the_own_conflicts_in_the_observation_mode(live, operators):
    alder, _ = operators
    start_observation(live, alder)
    cells = {"south": {"channels": [1, 2], "current": 1}, "west": {"channels": [7], "current": 8}}
    answer = check_agreement(alder, add_rival(1) | {"cells": cells})
    assert answer.conflicts == ("cells.west", "rules.apart")


def test_frozen_agent_names_no_conflict_from_its_old_channels(operators, tmp_path):
    """north has left its `current`, and fits. Only the lock of east conflicts with hill."""
    alder, birch = operators
    save_patch(alder, {"cells": {"east": {"channels": [1, 5], "shared_with": ["birch"]}}})
    alder.run_command(f"backup {tmp_path / 'backup'}")
    constraints = {"vale": create_separation("hill", "alder/east")}
    save_patch(birch, {"cells": {"hill": {"channels": [1]}}, "constraints": constraints})
    assert save_patch(alder, {"cells": {"north": {"retune_cost": 2}}}).channels["north"] == 2
    document = alder.read_json("get document")
    document["cells"]["north"]["current"] = document["cells"]["east"]["locked"] = 1
    alder.stop_agent()
    alder.run_command(f"restore {tmp_path / 'backup'} --force")
    alder.start_frozen_agent()
    links = alder.host.runners["alder"].core.links
    poll_until(lambda: "birch" in links and links["birch"].peer.values == (1,))
    answer = alder.call_client(lambda client: client.run_what_if(document=document))
    assert (answer.status, answer.declarers) == ("undecided", {})
    assert "frozen" in answer.reason


def draw_patch(random, document, channels, number):
    """Return an edit that changes an entry of `document`. `channels` are those in force."""
    names = [name for name in document["cells"] if name.startswith("cell")]
    name, other = random.sample(names, 2)
    cell, kind = document["cells"][name], random.randrange(8)
    if kind == 0:
        return create_contradiction(f"typo{number}-")
    if kind == 1 and name in channels and channels[name] in cell["channels"]:
        return {"cells": {name: {"locked": None if "locked" in cell else channels[name]}}}
    if kind == 2:
        return {"cells": {name: {"window": None if "window" in cell else format_closed_window()}}}
    if kind == 3 and document.get("rules"):
        return {"rules": {random.choice(sorted(document["rules"])): None}}
    if kind == 4:
        added = {"channels": random.sample(CHANNELS, random.randint(1, 3))}
        return {
            "cells": {f"cell{number}": added},
            "rules": {f"r{number}": create_separation(name, f"cell{number}")},
        }
    if kind == 5:
        return {"rules": {f"r{number}": create_separation(name, other, random.randint(1, 2))}}
    if kind == 6:
        return {"constraints": {f"k{number}": create_separation(name, "birch/hill", random.randint(1, 2))}}
    listed = random.sample(CHANNELS, random.randint(1, 3))
    return {"cells": {name: {"channels": listed, "locked": None, "retune_cost": number}}}


@pytest.mark.parametrize("seed", range(6))
def test_random_edits_come_into_force_as_their_what_ifs_say(live, seed):
    random = Random(seed)
    birch = live.add_operator("birch", cells={"hill": {"channels": [2, 3], "shared_with": ["alder"]}})
    cells = {f"cell{index}": {"channels": CHANNELS, "current": 1} for index in range(3)}
    alder = live.add_operator(
        "alder", cells=cells, constraints={"k": create_separation("cell0", "birch/hill")}
    )
    if seed % 3 == 2:
        start_observation(live, alder)
    for number in range(3, 19):
        patch = draw_patch(random, alder.read_json("get document"), alder.get_result().channels, number)
        check_agreement(alder, patch, [birch])
    check_agreement(alder, create_contradiction("last"), [birch])
    answer = check_agreement(alder, {"cells": {"spare": {"channels": CHANNELS}}}, [birch])
    assert answer.status == "fits" and "rules.last" in answer.held
