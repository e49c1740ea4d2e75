"""`revert` saves the document in force, and no other than the one that its client named."""

import json
from contextlib import closing
from http.client import HTTPConnection
from unittest.mock import AsyncMock

import pytest
from selenium.webdriver.support.expected_conditions import alert_is_present
from selenium.webdriver.support.wait import WebDriverWait

from chanmesh.agent import service
from chanmesh.agent.api import documents
from chanmesh.agent.service import AgentService
from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.errors import ConflictError, UndecidedError
from chanmesh.model.consent import ConsentChangeError
from chanmesh.model.document import Cell
from tests.support.browser import answer_dialog, press_button, wait_for_text
from tests.support.cooperative import create_separation
from tests.support.live import WITHOUT_NINE, poll_until
from tests.support.pages import open_page


@pytest.fixture
def operators(live):
    return live.add_flexible_pair()


def test_page_refuses_to_revert_once_the_pending_revision_has_committed(browser, live):
    birch = live.add_operator(
        "birch", cells={"y": {"channels": [2, 3], "current": 2, "shared_with": ["alder"]}}
    )
    constraints = {"k": create_separation("x", "birch/y")}
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}}, constraints=constraints)
    birch.stop_agent()
    alder.run_command("add cell x --channels 2 --replace")
    endpoint = find_endpoint(alder.directory, None, None, None)
    open_page(browser, endpoint.url, endpoint.token)
    press_button(browser, "summary", "Revert to revision 1")
    WebDriverWait(browser, 60).until(alert_is_present())
    birch.start_agent()
    alder.run_command("get --wait")
    answer_dialog(browser)
    wait_for_text(browser, "#notices", "Reverting")
    assert alder.read_json("status")["saved_revision"] == 2


@pytest.mark.parametrize("interface", ["command", "client"])
def test_revert_keeps_a_channel_that_the_band_plan_has_withdrawn(live, operators, interface):
    alder, _ = operators
    live.publish_plan(WITHOUT_NINE)
    poll_until(lambda: alder.call_client(lambda client: client.get_band_plan()))
    alder.run_command("add cell x --channels 2 --current 2 --replace --wait", exit_code=3)
    if interface == "command":
        alder.run_command("revert")
    else:
        alder.call_client(lambda client: client.revert_document())
    assert alder.read_json("get --wait")["assignment"] == {"x": 1}
    assert alder.read_json("get document")["cells"]["x"]["channels"] == [1, 9]


def test_revert_of_a_first_revision_starts_no_new_cell_without_its_held_constraint(live):
    live.add_operator("birch", cells={"y": {"channels": [1], "current": 1, "shared_with": ["alder"]}})
    alder = live.add_operator("alder")
    document = {
        "operator": "alder",
        "cells": {"w": {"channels": [2], "current": 2}, "x": {"channels": [1]}},
        "constraints": {"k": create_separation("x", "birch/y")},
    }
    alder.run_command("apply - --wait", exit_code=3, stdin=json.dumps(document))
    with pytest.raises(ConsentChangeError, match="lets 'x' start without the held constraint 'k'"):
        alder.call_client(lambda client: client.revert_document())
    alder.run_command("revert", exit_code=2)
    assert alder.read_json("status")["saved_revision"] == 1
    alder.run_command("revert --force --wait")
    assert alder.read_json("get")["assignment"] == {"w": 2, "x": 1}


def test_repeated_revert_needs_no_coordinator(operators, monkeypatch):
    async def fail_read(_):
        raise UndecidedError("no coordinator has answered")

    alder, _ = operators
    assert alder.call_client(lambda client: client.revert_document(idempotency_key="first")) == 2
    monkeypatch.setattr(AgentService, "get_document_in_force", fail_read)
    assert alder.call_client(lambda client: client.revert_document(idempotency_key="first")) == 2


@pytest.mark.parametrize("has_coordinator", [True, False])
def test_revert_on_a_store_that_lost_revisions_is_a_conflict(live, monkeypatch, has_coordinator):
    """A client repeats a write after a 503, but only a restore or a replacement ends this state."""
    a = live.add_operator("a", cells={"x": {"channels": [1]}})
    a.delete_store()
    a.start_frozen_agent()
    if not has_coordinator:
        monkeypatch.setattr(service, "establish_read", AsyncMock(side_effect=UndecidedError("no leader")))
    with pytest.raises(ConflictError, match="frozen"):
        a.call_client(lambda client: client.revert_document())


@pytest.mark.parametrize(("query", "expected_status"), [("", 200), ("?revision=1", 412)])
def test_revert_saves_no_document_that_left_force_during_the_request(
    live, monkeypatch, query, expected_status
):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    service = alder.host.services["alder"]
    outdated = live.run_coroutine(service.get_document_in_force())
    alder.run_command("add cell y --channels 2 --wait")

    async def get_outdated_once():
        monkeypatch.delattr(service, "get_document_in_force")
        return outdated

    monkeypatch.setattr(service, "get_document_in_force", get_outdated_once)
    endpoint = find_endpoint(alder.directory, None, None, None)
    headers = {"Authorization": f"Bearer {endpoint.token}"}
    with closing(HTTPConnection(endpoint.url.removeprefix("http://"))) as connection:
        connection.request("POST", f"/v1/operators/alder/revert{query}", headers=headers)
        assert connection.getresponse().status == expected_status
    assert alder.call_client(lambda client: client.get_document())[1].cells["y"] == Cell((2,))


def test_revert_is_never_sent_without_its_precondition(live, monkeypatch):
    alder = live.add_operator("alder", cells={"a": {"channels": [1]}})
    alder.run_command("add rule never a --type forbidden --tuples 1 --force --wait", exit_code=3)
    check_query = documents.check_query

    def refuse_revision(request, parameters=()):
        check_query(request, tuple(name for name in parameters if name != "revision"))

    monkeypatch.setattr(documents, "check_query", refuse_revision)
    assert "unknown query parameter" in alder.run_command("revert", exit_code=2)
    assert alder.read_json("status")["saved_revision"] == 2
