"""The operator's page in a browser."""

# ruff: noqa: RUF001
import time

import pytest
from msgspec.structs import replace
from selenium.webdriver.common.by import By

from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.errors import ConflictError, UndecidedError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.connectivity import Connectivity
from chanmesh.model.consent import CellDisclosure, ConsentChange, IncomingConstraint
from chanmesh.model.explanation import Explanation, NeighbourConstraint
from chanmesh.model.parsing import apply_patch
from chanmesh.model.result import Retuning
from chanmesh.model.rules import Offset, Separation
from chanmesh.model.what_if import WhatIfResult
from tests.support.api_backend import serve_backends
from tests.support.browser import (
    Tunnel,
    answer_dialog,
    find_button,
    find_clipped_texts,
    press_button,
    read_text,
    set_width,
    type_text,
    wait_for_text,
)
from tests.support.live import poll_until
from tests.support.pages import click_point, create_request, open_page

LONG_NAME = "harbour_water_tower_north_east_sector_uhf_0"
CHINESE_NAME = "金海港集装箱码头三号泊位水塔东北方向第一扇区专网基站"


def test_page_needs_the_token(browser, url):
    browser.get(f"{url}/#operator=alder&token=wrong")
    wait_for_text(browser, "#error", "refused")
    assert "north" not in browser.page_source
    type_text(browser, "[name=operator]", "alder")
    type_text(browser, "[name=token]", "token-of-alder\n")
    wait_for_text(browser, "#cells", "north")
    browser.find_element(By.ID, "sign-out").click()
    assert "north" not in browser.page_source
    browser.refresh()
    wait_for_text(browser, "#sign-in", "Sign in")


def test_page_follows_the_agent(browser, url, backend):
    backend.status_fields = {"neighbours": {"birch": "online", "cedar": "offline"}}
    open_page(browser, url)
    assert "token" not in browser.current_url
    wait_for_text(browser, "#cells", "core 4 4, 5 private\nnorth 1 1–3, 7 birch, cedar")
    wait_for_text(browser, "#neighbours", "cedar offline\nbirch online")
    resources = browser.execute_script("return performance.getEntriesByType('resource').map(e => e.name)")
    assert resources and all(resource.startswith(url) for resource in resources)

    backend.document = apply_patch(backend.document, {"cells": {"core": None}, "rules": None})
    backend.status_fields |= {"state": "blocked", "waiting_for": ("cedar",)}
    backend.revision = 2
    wait_for_text(
        browser, "#summary", "Use the channels of revision 1, which stay in force.\nWaiting for cedar."
    )
    wait_for_text(browser, "#cells", "core 4 removed in the saved revision\nnorth 1")

    backend.decide_epoch({"north": 2}, unbound=("k1",))
    backend.status_fields |= {"unbound_causes": {"waiting": ("k1",)}}
    backend.results[-1] = replace(backend.results[-1], excluded=("cedar/k7",), refuted_count=2)
    wait_for_text(browser, "#summary", "part of an unsatisfiable change: cedar/k7.")
    wait_for_text(browser, "#summary", "leaves out the unsatisfiable changes of 2 operators")
    wait_for_text(browser, "#unbound", "k1 north birch/east")

    backend.status_fields |= {"connectivity": Connectivity("unreachable", "connection refused")}
    backend.read_error = UndecidedError("the registry did not answer")
    wait_for_text(browser, "#summary", "No session with the coordinator (unreachable): connection refused.")
    wait_for_text(browser, "#cells", "north –")
    wait_for_text(browser, "#neighbours", "birch unknown")


def test_stalled_connection_removes_the_verdict_and_the_channels(browser, url, backend):
    with Tunnel(url) as tunnel:
        open_page(browser, tunnel.url)
        wait_for_text(browser, "#cells", "north 1")
        tunnel.is_stalled = True
        backend.decide_epoch({"north": 7, "core": 4})
        wait_for_text(browser, "#error", "No answer from the agent since")
        assert "solved" not in read_text(browser, "#summary")
        assert "north –" in read_text(browser, "#cells")
        tunnel.is_stalled = False
        wait_for_text(browser, "#cells", "north 7")
        assert not read_text(browser, "#error")


def test_page_follows_a_restarted_agent_without_sending_the_token(browser, url, backend):
    with Tunnel(url) as tunnel, serve_backends({"alder": backend}) as restarted_url:
        open_page(browser, tunnel.url)
        tunnel.redirect_connections(restarted_url)
        backend.decide_epoch({"north": 7, "core": 4})
        wait_for_text(browser, "#cells", "north 7")
        assert b"Signed " in tunnel.request_bytes and backend.token.encode() not in tunnel.request_bytes


def test_retunings_have_times_and_causes_and_omit_deleted_cells(browser, url, backend):
    backend.retunings = [
        Retuning(3, 1.81e9, "north", 7, 2, ("cedar/k7",), cause="constraint"),
        Retuning(4, 1.81e9, "deleted", 1, 2),
        Retuning(9, None, "north", 2, 1, cause="edit"),
    ]
    backend.status_fields = {"first_epoch": 3}
    open_page(browser, url)
    assert "History starts at epoch 3." in read_text(browser, "#retunings")
    newer, older = read_text(browser, "#retunings tbody").splitlines()
    assert newer == "north 2 1 9 – your edit of its channels or lock"
    assert older.startswith("north 7 2 3 ") and "2027" in older and older.endswith("cedar/k7")


def test_focus_and_error_message_survive_epochs(browser, url, backend):
    backend.status_fields = {"consent_requests": (create_request("elm", "k9"),)}
    backend.write_error = ConflictError("the store is being restored")
    open_page(browser, url)
    press_button(browser, "requests", "Accept")
    wait_for_text(browser, "#notices", "Accepting k9 of elm was refused: the store is being restored.")
    for channel, other in ((2, "ash"), (3, "beech"), (7, "fir")):
        backend.status_fields = {
            "consent_requests": (create_request(other, "k1"), create_request("elm", "k9"))
        }
        backend.decide_epoch({"north": channel, "core": 5})
        wait_for_text(browser, "#cells", f"north {channel} ")
        assert browser.switch_to.active_element == find_button(browser, "requests", "Accept", "elm")
    assert "was refused" in read_text(browser, "#notices")
    press_button(browser, "notices", "Dismiss")
    assert not read_text(browser, "#notices")


def test_consent_what_if_and_revert_on_real_agents(browser, live):
    alder = live.add_operator("alder", cells={"north": {"channels": [1, 2], "current": 1}})
    birch = live.add_operator("birch", cells={"east": {"channels": [1]}})
    birch.run_command("add constraint near east alder/north --distance 1")
    birch.run_command("add constraint far east alder/north --distance 5 --wait", 5)
    endpoint = find_endpoint(alder.directory, None, None, None)
    open_page(browser, endpoint.url, endpoint.token)

    press_button(browser, "requests", "Try", "near")
    wait_for_text(browser, "#what-if-answer", "1 of your cells would be retuned.\nCell From To\nnorth 1 2")
    assert alder.read_json("status")["saved_revision"] == 1
    press_button(browser, "requests", "Accept", "near")
    wait_for_text(browser, "#retunings", "north 1 2")
    assert list(alder.read_json("get accepted")) == ["birch/near"]

    press_button(browser, "requests", "Accept", "far")
    wait_for_text(browser, "#explanation", "far (of birch) separation, distance 5, on birch/east, north")
    wait_for_text(browser, "#cells", "north 2 ")
    assert not read_text(browser, "#requests")
    press_button(browser, "summary", "Revert to revision 2")
    assert "drops your acceptance of constraint 'far' of birch" in answer_dialog(browser)
    wait_for_text(browser, "#summary", "solved")

    press_button(browser, "requests", "Decline", "far")
    wait_for_text(browser, "#neighbour-constraints", "distance 5 declined")
    assert list(alder.read_json("get declined")) == ["birch/far"]

    alder.run_command("add constraint own north birch/east --distance 3")
    press_button(browser, "unbound", "Retract", "own")
    answer_dialog(browser)
    wait_for_text(browser, "#notices", "Retracting own: saved")
    assert alder.read_json("get constraints") == {}


def test_what_if_form_takes_frequencies_and_confirms_a_change_of_consent(browser, url, backend):
    backend.status_fields = {"band_plan": BandPlan(12_500, (Band(0, 19),), 409_750_000)}
    open_page(browser, url)
    wait_for_text(browser, "#cells", "north 409.7625 MHz\nchannel 1")
    type_text(browser, "[name=cell]", "mast")
    type_text(browser, "[name=channels]", "409,875 MHz\n")
    wait_for_text(browser, "#what-if-answer", "write 409.875 MHz or")
    backend.what_if = WhatIfResult("undecided", reason="a neighbour would have to move")
    type_text(browser, "[name=channels]", "409.875 MHz\n")
    wait_for_text(browser, "#what-if-answer", "is undecided: a neighbour would have to move.")
    backend.what_if = WhatIfResult("retunes_neighbours", {"mast": 10, "core": 4}, retuned_neighbour_count=2)
    press_button(browser, "what-if-answer", "Ask the neighbours")
    wait_for_text(browser, "#what-if-answer", "retunes 2 neighbours")
    assert read_text(browser, "#what-if-answer tbody") == "mast – 409.875 MHz"

    backend.consent_changes = [ConsentChange("unbind", "unbinds k2 of birch")]
    press_button(browser, "what-if-answer", "Save")
    assert "This change unbinds k2 of birch." in answer_dialog(browser, is_accepted=False)
    assert backend.revision == 1
    press_button(browser, "what-if-answer", "Save")
    answer_dialog(browser)
    wait_for_text(browser, "#notices", "saved as revision 2")
    assert backend.document.cells["mast"].channels == (10,)


def test_explanation_is_a_graph_and_a_table_and_names_stay_text(browser, url, backend):
    markup = "<img src=x><b>bold"
    cells = {name: {"channels": [1, 2], "locked": 1} for name in (markup, f"{LONG_NAME}1", f"{LONG_NAME}2")}
    document = backend.document = apply_patch(backend.document, {"cells": cells})
    backend.decide_epoch(None)
    foreign = (NeighbourConstraint("cedar", markup, Offset(("east", f"alder/{markup}"), 1)),)
    entries = (document.cells, document.rules, document.constraints, foreign)
    backend.explanation = Explanation("alder", 2, 1, True, *entries, ("birch", "cedar", "elm"))
    open_page(browser, url)
    wait_for_text(browser, "#explanation", "Neighbours to call: birch, cedar, elm")
    wait_for_text(browser, "#explanation table", f"cell {LONG_NAME}2 locked to 1")
    wait_for_text(browser, "#cells", markup)
    expected = {"g.rule": 1, "g.cell": 5, "g.constraint": 2, "g.neighbour": 3, "path": 6, "img, b": 0}
    assert {key: len(browser.find_elements(By.CSS_SELECTOR, key)) for key in expected} == expected
    assert (
        len({node.text for node in browser.find_elements(By.CSS_SELECTOR, "g.cell text:not(.detail)")}) == 5
    )


@pytest.mark.parametrize("width", [320, 390, 880, 1280])
def test_long_and_chinese_names_clip_nothing(browser, url, backend, width):
    names = (f"{LONG_NAME}1", CHINESE_NAME, "W" * 128)
    neighbour = "w" * 64
    backend.document = apply_patch(
        backend.document, {"cells": {name: {"channels": [11, 12]} for name in names}}
    )
    backend.decide_epoch({"north": 1, "core": 4, **dict.fromkeys(names, 12)})
    backend.revision = 2
    backend.decide_epoch(None)
    requests = [create_request(neighbour, name, name) for name in names]
    backend.status_fields = {
        "consent_requests": requests,
        "neighbours": {neighbour: "online"},
        "unbound_causes": {"absent": ("k1",)},
    }
    backend.retunings = [Retuning(2, 1.8e9, name, 11, 12, (f"{neighbour}/{name}",)) for name in names]
    backend.neighbour_constraints = [
        IncomingConstraint("birch", item.name, item.constraint, item.cell, "declined", None)
        for item in requests
    ]
    backend.disclosure = {name: CellDisclosure(2, {neighbour: 1}) for name in names}
    backend.explanation = Explanation("alder", 3, 2, True, backend.document.cells)
    set_width(browser, width)
    open_page(browser, url)
    wait_for_text(browser, "#explanation", CHINESE_NAME)
    assert [node.text for node in browser.find_elements(By.CSS_SELECTOR, "#cells strong")].count("12") == 3
    assert find_clipped_texts(browser) == []


def test_hub_with_3000_neighbours_is_sorted_and_searchable(browser, url, backend):
    names = sorted(f"op{index}" for index in range(3_000))
    terms = Separation(("east", "alder/north"), 1)
    backend.status_fields = {"neighbours": {**dict.fromkeys(names, "online"), "op2500": "offline"}}
    backend.neighbour_constraints = [
        IncomingConstraint(name, "k", terms, "north", "accepted", terms) for name in names
    ]
    backend.disclosure = {"north": CellDisclosure(4, {**dict.fromkeys(names, 1), "op77": 3})}
    open_page(browser, url)
    wait_for_text(
        browser, "#neighbours", "1 offline, 2,999 online\nOperator Presence\nop2500 offline\nop0 online"
    )
    wait_for_text(browser, "#neighbours", "op9 online\nop10 online")
    assert read_text(browser, "#disclosure tbody").startswith("op77 north 3 of 4\nop0 north 1 of 4")
    assert len(browser.find_elements(By.TAG_NAME, "tr")) < 100
    press_button(browser, "neighbours", "Show all 3,000")
    assert browser.execute_script("return document.querySelectorAll('#neighbours tbody tr').length") == 3_000
    type_text(browser, "#search", "OP2999")
    assert read_text(browser, "#neighbours tbody") == "op2999 online"
    assert read_text(browser, "#neighbour-constraints tbody").startswith("k op2999/east north")


@pytest.mark.parametrize("click_count", [1, 2])
def test_second_click_does_not_accept_the_row_that_moved_under_it(browser, url, backend, click_count):
    requests = [create_request("ash", "k1"), create_request("elm", "k1")]
    backend.status_fields = {"consent_requests": requests}

    def commit_acceptance():
        requests.pop(0)
        backend.decide_epoch({"north": 1, "core": 4})

    backend.after_write = commit_acceptance
    open_page(browser, url)
    rectangle = find_button(browser, "requests", "Accept", "ash").rect
    point = {"x": rectangle["x"] + rectangle["width"] / 2, "y": rectangle["y"] + rectangle["height"] / 2}
    # The page's clock stands still, so that a slow machine does not separate the clicks.
    browser.execute_script("window.time = 1e6; performance.now = () => window.time")
    click_point(browser, point, 1)
    poll_until(lambda: "ash" not in read_text(browser, "#requests"))
    click_point(browser, point, click_count)
    time.sleep(0.5)
    assert list(backend.document.accepted) == ["ash/k1"]
    browser.execute_script("window.time += 1000")
    click_point(browser, point, 1)
    wait_for_text(browser, "#notices", "Accepting k1 of elm: saved")


def test_what_if_answer_expires_with_a_save_an_edit_of_the_form_or_time(browser, url, backend):
    backend.status_fields = {"consent_requests": (create_request("elm", "k9"),)}
    open_page(browser, url)
    press_button(browser, "requests", "Try")
    find_button(browser, "what-if-answer", "Save")
    press_button(browser, "requests", "Decline")
    wait_for_text(browser, "#what-if-answer", "out of date")
    assert not browser.find_elements(By.CSS_SELECTOR, "#what-if-answer button")

    type_text(browser, "[name=cell]", "mast")
    type_text(browser, "[name=channels]", "8\n")
    find_button(browser, "what-if-answer", "Save")
    browser.find_element(By.CSS_SELECTOR, "[name=channels]").send_keys(",9")
    assert not read_text(browser, "#what-if-answer")

    browser.find_element(By.CSS_SELECTOR, "[name=channels]").send_keys("\n")
    find_button(browser, "what-if-answer", "Save")
    browser.execute_script("const getTime = Date.now; Date.now = () => getTime() + 120000")
    wait_for_text(browser, "#what-if-answer", "out of date")


def test_asking_the_neighbours_confirms_what_that_discloses(browser, url, backend):
    backend.status_fields = {"consent_requests": (create_request("elm", "k9"),)}
    backend.what_if = WhatIfResult("undecided", reason="no fit", disclosures=("elm channels of 'north'",))
    open_page(browser, url)
    press_button(browser, "requests", "Try")
    for is_accepted in (False, True):
        press_button(browser, "what-if-answer", "Ask the neighbours")
        assert "Asking shows elm channels of 'north'." in answer_dialog(browser, is_accepted)
    poll_until(lambda: backend.what_if_flags == [(True, False), (False, True)])
