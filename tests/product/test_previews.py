"""A what-if and its save agree while nothing else changes, or the what-if is undecided."""

import json

import pytest

from chanmesh.errors import ConflictError
from chanmesh.model.parsing import parse_document
from tests.support.cooperative import create_separation
from tests.support.live import poll_until

DECLARATION = {"constraints": {"k": create_separation("x", "b/y")}}
WIDER_DOCUMENT = parse_document({"operator": "b", "cells": {"y": {"channels": [1, 5], "shared_with": ["a"]}}})


@pytest.mark.parametrize(("shared_with", "status"), [(["a"], "undecided"), ([], "unchecked")])
def test_missing_link_is_not_taken_for_missing_consent(live, monkeypatch, shared_with, status):
    monkeypatch.setattr("chanmesh.core.agent.remainder.scheduler.REPAIR_DELAY_S", 3600.0)
    live.add_operator("b", cells={"y": {"channels": [1], "shared_with": shared_with}})
    a = live.add_operator("a", cells={"x": {"channels": [1]}})
    monkeypatch.setattr("chanmesh.agent.writes.REFRESH_TIMEOUT_S", 15.0)
    assert a.ask_what_if(patch=DECLARATION, local=True).status == status


def test_what_if_after_a_first_document_waits_for_the_link(live, monkeypatch):
    live.add_operator("b", cells={"y": {"channels": [1], "shared_with": ["a"]}})
    a = live.add_operator("a", cells={"x": {"channels": [1, 2], "current": 1}})
    for name in ("writes.REFRESH_TIMEOUT_S", "service.LINK_TIMEOUT_S"):
        monkeypatch.setattr(f"chanmesh.agent.{name}", 15.0)
    answer = a.ask_what_if(patch=DECLARATION)
    assert (answer.status, answer.retuned, answer.unbound) == ("fits", {"x": (1, 2)}, ())


def test_what_if_after_lost_revisions_is_refused_or_undecided(live):
    a = live.add_operator("a", cells={"x": {"channels": [3]}})
    a.delete_store()
    a.start_frozen_agent()
    cells = {"cells": {"x": {"channels": [1, 2]}}}
    answer = a.ask_what_if(document={"operator": "a"} | cells)
    assert (answer.status, "frozen" in answer.reason) == ("undecided", True)
    with pytest.raises(ConflictError, match="frozen"):
        a.ask_what_if(patch=cells)


def test_save_takes_the_channels_of_its_preview_after_another_preview(live):
    a = live.add_operator("a", cells={"p": {"channels": [1, 2, 3, 4]}, "q": {"channels": [1, 2, 3]}})
    patch = {"rules": {"r": create_separation("p", "q")}}
    expected = a.ask_what_if(patch=patch).assignment
    a.ask_what_if(patch={"rules": {"r": create_separation("p", "q", 3)}})
    a.run_command("patch - --wait", stdin=json.dumps(patch))
    assert a.get_result().assignment == expected


def test_save_ignores_a_preview_that_a_neighbour_has_outdated(live):
    a = live.add_operator("a", cells={"x": {"channels": [1, 2], "current": 1}})
    b = live.add_operator("b", cells={"y": {"channels": [1], "shared_with": ["a"]}})
    assert a.ask_what_if(patch=DECLARATION).retuned == {"x": (1, 2)}
    b.run_command("patch - --wait", stdin=json.dumps({"cells": {"y": {"channels": [5]}}}))
    a.get_result()
    a.run_command("patch - --wait", stdin=json.dumps(DECLARATION))
    assert a.get_result().assignment == {"x": 1}


def test_searched_answer_beside_an_unverified_link_names_the_unbound_constraint(live):
    b = live.add_operator("b", cells={"y": {"channels": [1]}})
    c = live.add_operator("c", cells={"z": {"channels": [5], "shared_with": ["a"]}})
    a = live.add_operator("a", cells={"x": {"channels": [1]}, "w": {"channels": [7], "shared_with": ["c"]}})
    a.run_command("add constraint m w c/z --distance 1 --wait")
    c.stop_agent()
    live.stop_coordinator()
    live.start_coordinator()
    poll_until(lambda: all(each.get_result() for each in (a, b)))
    assert a.get_result().unverified == ("c",)
    output = a.run_command("add constraint k x b/y --distance 1 --dry-run --disclose", exit_code=5)
    assert "Not checked: k." in output


def test_preview_names_the_neighbour_whose_deferred_constraint_it_releases(live):
    a = live.add_operator("a", cells={"x": {"channels": [1]}, "p": {"channels": [8]}, "q": {"channels": [8]}})
    a.stop_agent()
    b = live.add_operator("b")
    b.apply_document(exit_code=5, cells={"y": {"channels": [1], "shared_with": ["a"]}})
    b.stop_agent()
    a.start_agent()
    a.run_command("add constraint k x b/y --distance 1 --wait", exit_code=5)
    patch = {"rules": {"r": create_separation("p", "q")}, "cells": {"x": {"channels": [1, 2]}}}
    a.run_command("patch - --force --wait", exit_code=3, stdin=json.dumps(patch))
    b.start_agent()
    poll_until(lambda: b.get_result().excluded and not b.host.runners["b"].core.is_in_attempt)
    poll_until(lambda: not b.host.runners["b"].core.list_released_neighbours(WIDER_DOCUMENT))
    answer = b.ask_what_if(patch={"cells": {"y": {"channels": [1, 5]}}})
    assert answer.released_neighbours == ("a",)


def test_preview_behind_a_blocked_revision_names_a_released_deferral(live):
    a = live.add_operator("a", cells={"x": {"channels": [1]}, "p": {"channels": [8]}, "q": {"channels": [8]}})
    c = live.add_operator("c", cells={"z": {"channels": [6, 7], "current": 6, "shared_with": ["b"]}})
    a.stop_agent()
    b = live.add_operator("b")
    cells = {"y": {"channels": [1], "shared_with": ["a"]}, "w": {"channels": [5]}}
    constraints = {"m": create_separation("w", "c/z")}
    b.apply_document(exit_code=5, cells=cells, constraints=constraints)
    b.stop_agent()
    c.stop_agent()
    a.start_agent()
    a.run_command("add constraint k x b/y --distance 1 --wait", exit_code=5)
    patch = {"rules": {"r": create_separation("p", "q")}, "cells": {"x": {"channels": [1, 2]}}}
    a.run_command("patch - --force --wait", exit_code=3, stdin=json.dumps(patch))
    b.start_agent()
    poll_until(lambda: b.get_result().excluded and not b.host.runners["b"].core.is_in_attempt)
    b.run_command("add cell w --channels 6 --replace")
    poll_until(lambda: b.read_json("status")["state"] == "blocked")
    patch = {"cells": {"y": {"channels": [1, 5]}, "w": {"channels": [5]}}}
    answer = b.ask_what_if(patch=patch)
    assert answer.status == "fits"
    if answer.released_neighbours != ("a",):
        pytest.fail(f"released_neighbours={answer.released_neighbours}")


@pytest.mark.parametrize("channels", [[6], [3, 7]], ids=["narrowed", "new"])
def test_what_if_of_a_list_edit_fits_beside_a_refuted_rule(live, channels):
    cells = {"p": {"channels": [1, 2], "current": 1}, "q": {"channels": [5, 6], "current": 5}}
    a = live.add_operator("a", cells=cells, rules={"old": create_separation("p", "q", 3)})
    a.save_patch({"rules": {"far": create_separation("p", "q", 20)}}, exit_code=3)
    assert a.ask_what_if(patch={"cells": {"q": {"channels": channels, "current": None}}}).status == "fits"
