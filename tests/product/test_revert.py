"""`revert` saves the document in force, and no other than the one that its client named."""

# ruff: noqa: F811
from selenium.webdriver.support.expected_conditions import alert_is_present
from selenium.webdriver.support.wait import WebDriverWait

from chanmesh.cli.operator.connection import find_endpoint
from tests.core.cooperative import create_separation
from tests.product.browser import answer_dialog, browser, press_button, shared_browser, wait_for_text  # noqa: F401
from tests.product.test_page import open_page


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
