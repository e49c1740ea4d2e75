"""The disclosure counts and the what-if budgets never understate what a neighbour was shown."""

import json
import shutil
from contextlib import closing

import pytest

from chanmesh.agent.runner import AgentRunner
from chanmesh.agent.store import Store
from chanmesh.cli.operator.output import print_disclosure
from chanmesh.core.agent import Agent
from chanmesh.model.consent import CellDisclosure
from chanmesh.model.parsing import apply_patch
from chanmesh.wire.control import Vote
from chanmesh.wire.peer import Frame
from tests.support.cooperative import CONTRADICTION, Cooperative
from tests.support.live import poll_until

CELLS = {"x": {"channels": list(range(1, 9)), "current": 1, "shared_with": ["b"]}}


def add_neighbours(live):
    a, b = live.add_operator("a", cells={"z": {"channels": [9]}}), live.add_operator("b")
    b.apply_document(cells={"y": {"channels": [1]}})
    a.apply_document(cells=CELLS)
    return a, b


def get_disclosure(operator):
    return operator.call_client(lambda client: client.get_disclosure())["x"]


@pytest.mark.parametrize("is_removed", [False, True])
def test_former_neighbour_stays_counted(live, is_removed):
    a, _ = add_neighbours(live)
    if is_removed:
        a.save_patch({"cells": {"x": None, "z": {"channels": [9]}}})
    a.save_patch({"cells": {"x": CELLS["x"] | {"shared_with": []}}})
    a.stop_agent()
    a.start_agent()
    assert get_disclosure(a).shown == {"b": 1}


@pytest.mark.parametrize("cell", [None, {"channels": [2, 3], "current": None}])
def test_refuted_revision_hides_no_channel_in_force(live, cell):
    a, _ = add_neighbours(live)
    a.save_patch(CONTRADICTION | {"cells": CONTRADICTION["cells"] | {"x": cell}}, 3)
    assert "1 of 8" in a.run_command("get disclosure")


@pytest.mark.parametrize("recovery", ["restore", "restore without the store", "apply without the store"])
def test_recovery_does_not_renew_the_budget(live, recovery):
    a, b = add_neighbours(live)
    b.save_patch({"constraints": {"k": {"type": "offset", "cells": ["y", "a/x"], "distance": 0}}})
    a.get_result()
    a.run_command("backup a.backup")

    def list_statuses(*channels):
        return [b.ask_what_if(patch={"cells": {"y": {"channels": [each]}}}).status for each in channels]

    assert list_statuses(2, 3) == ["retunes_neighbours"] * 2
    if has_store := recovery == "restore":
        a.stop_agent()
    else:
        a.delete_store()
    if recovery.startswith("restore"):
        a.run_command("restore a.backup --force")
        a.start_agent()
    else:
        a.start_frozen_agent()
        a.apply_document(cells=CELLS)
    poll_until(lambda: a.get_result().status == b.get_result().status == "solved")
    poll_until(lambda: b.read_json("status")["neighbours"] == {"a": "online"})
    assert list_statuses(4, 5) == ["undecided"] * 2
    assert ("  3 of 8" if has_store else "at least 1 of 8") in a.run_command("get disclosure")


@pytest.mark.parametrize("has_lost_revision", [False, True])
def test_restore_over_an_old_disk_gives_a_lower_bound(live, tmp_path, has_lost_revision):
    a, b = add_neighbours(live)
    b.save_patch({"constraints": {"k": {"type": "offset", "cells": ["y", "a/x"], "distance": 0}}})
    a.run_command("backup a.backup")
    a.stop_agent()
    shutil.copytree(a.directory, tmp_path / "snapshot")
    a.start_agent()
    if has_lost_revision:
        a.save_patch({"cells": {"z": {"channels": [9]}}})
    b.save_patch({"cells": {"y": {"channels": [2]}}})
    a.get_result()
    a.stop_agent()
    a.start_agent()  # The registry truncates the log of a.
    a.get_result()
    a.delete_store()
    shutil.copytree(tmp_path / "snapshot", a.directory, dirs_exist_ok=True)
    a.run_command("restore a.backup --force")
    a.start_agent()
    assert get_disclosure(a).is_lower_bound


def test_running_change_counts_its_own_list_and_the_channel_in_force():
    cooperative = Cooperative(
        {"operator": "a", "cells": CELLS}, {"operator": "b", "cells": {"y": {"channels": [1]}}}
    )
    core = cooperative.agents["a"].agent
    core.save_document(apply_patch(core.document, {"cells": {"x": {"channels": [9]}}}))
    disclosure = core.build_cell_disclosures()["x"]
    assert (disclosure.channel_count, disclosure.shown) == (2, {"b": 1})


def test_restored_counts_are_lower_bounds_before_any_update(live):
    a, _ = add_neighbours(live)
    a.run_command("backup a.backup")
    a.delete_store()
    a.run_command("restore a.backup --force")
    with closing(Store(a.directory / "store.sqlite", "a")) as store:
        assert Agent("a", store).build_cell_disclosures()["x"] == CellDisclosure(8, {"b": 1}, True)


def test_clean_stop_keeps_the_counts_of_an_open_attempt(live, monkeypatch):
    a, b = add_neighbours(live)
    b.save_patch({"constraints": {"k": {"type": "offset", "cells": ["y", "a/x"], "distance": 0}}})
    a.get_result()
    send_messages, sent_channels = AgentRunner._send_messages, set()

    def send_without_votes(runner, peer, control):
        sent_channels.update((each.values or {}).get("x") for _, each in peer if isinstance(each, Frame))
        send_messages(runner, peer, [each for each in control if not isinstance(each, Vote)])

    monkeypatch.setattr(AgentRunner, "_send_messages", send_without_votes)
    b.run_command("patch - --force", None, json.dumps({"cells": {"y": {"channels": [2]}}}))
    poll_until(lambda: 2 in sent_channels)
    a.stop_agent()
    with closing(Store(a.directory / "store.sqlite", "a")) as store:
        assert Agent("a", store).get_disclosure() == {"x": {"b": 2}}


def test_lower_bound_without_a_known_neighbour_has_a_row(capsys):
    print_disclosure({"x": CellDisclosure(8, {}, True), "y": CellDisclosure(5, {})})
    (row,) = capsys.readouterr().out.splitlines()[1:]
    assert " ".join(row.split()) == "x (unknown) at least 0 of 8"


def test_restore_counts_the_channel_in_force_while_the_neighbour_is_offline(live):
    a, b = add_neighbours(live)
    a.run_command("backup a.backup")
    a.save_patch({"cells": {"x": {"locked": 2}}})
    assert get_disclosure(a).shown == {"b": 2}
    a.stop_agent()
    b.stop_agent()
    a.run_command("restore a.backup --force")
    a.start_agent(is_connected=False)
    assert get_disclosure(a).shown == {"b": 2}, "after the restore"
