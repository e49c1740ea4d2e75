"""`revert` saves the document in force, and no other than the one that its client named."""

# ruff: noqa: F811
from unittest.mock import AsyncMock

import pytest
from selenium.webdriver.support.expected_conditions import alert_is_present
from selenium.webdriver.support.wait import WebDriverWait

from chanmesh.agent import service
from chanmesh.agent.service import AgentService
from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.errors import ConflictError, UndecidedError
from tests.product.test_lost_disk import delete_store
from tests.product.test_page import open_page
from tests.product.test_withdrawal import WITHOUT_NINE, operators, publish_plan  # noqa: F401
from tests.support.browser import answer_dialog, browser, press_button, shared_browser, wait_for_text  # noqa: F401
from tests.support.cooperative import create_separation
from tests.support.live import poll_until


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
    publish_plan(live, WITHOUT_NINE)
    poll_until(lambda: alder.call_client(lambda client: client.get_band_plan()))
    alder.run_command("add cell x --channels 2 --current 2 --replace --wait", exit_code=3)
    if interface == "command":
        alder.run_command("revert")
    else:
        alder.call_client(lambda client: client.revert_document())
    assert alder.read_json("get --wait")["assignment"] == {"x": 1}
    assert alder.read_json("get document")["cells"]["x"]["channels"] == [1, 9]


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
    delete_store(a)
    a.start_agent()
    poll_until(lambda: a.read_json("status")["lost_revisions"])
    if not has_coordinator:
        monkeypatch.setattr(service, "establish_read", AsyncMock(side_effect=UndecidedError("no leader")))
    with pytest.raises(ConflictError, match="lacks revision"):
        a.call_client(lambda client: client.revert_document())
