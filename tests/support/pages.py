"""Steps that the tests of the operator's page share."""

from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.model.result import ConsentRequest
from chanmesh.model.rules import Offset
from tests.support.browser import wait_for_text


def open_page(browser, url, token="token-of-alder"):
    browser.get(f"{url}/#operator=alder&token={token}")
    wait_for_text(browser, "#summary", "Result")


def open_operator_page(browser, operator, url=None):
    endpoint = find_endpoint(operator.directory, None, None, None)
    browser.get(f"{url or endpoint.url}/#operator={operator.name}&token={endpoint.token}")
    wait_for_text(browser, "#operator", operator.name)


def create_request(operator, name, cell="north"):
    return ConsentRequest(operator, name, cell, Offset(("east", f"alder/{cell}"), 1))


def click_point(browser, point, click_count):
    for kind in ("mousePressed", "mouseReleased"):
        event = {"type": kind, **point, "button": "left", "clickCount": click_count}
        browser.execute_cdp_cmd("Input.dispatchMouseEvent", event)
