"""The web page in headless Chromium. Screenshots are left in pytest's temporary directory."""

import os
import shutil

import pytest
from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

from chanmesh.errors import UndecidedError
from chanmesh.model.explanation import Explanation, NeighbourConstraint
from chanmesh.model.parsing import apply_patch
from chanmesh.model.result import ConsentRequest
from chanmesh.model.rules import Offset

BROWSER_FLAGS = (
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1200,1100",
)


def start_browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in (*BROWSER_FLAGS, *(["--no-sandbox"] if os.geteuid() == 0 else [])):
        options.add_argument(flag)
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    return webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver")))


@pytest.fixture(scope="module")
def shared_browser():
    if not (shutil.which("chromium") and shutil.which("chromedriver")):
        (pytest.fail if os.environ.get("CI") else pytest.skip)("chromium and chromedriver are not on PATH")
    with start_browser() as browser:
        yield browser


@pytest.fixture
def browser(shared_browser, url, tmp_path):
    shared_browser.get_log("browser")
    yield shared_browser
    shared_browser.save_screenshot(tmp_path / "page.png")
    errors = [entry for entry in shared_browser.get_log("browser") if entry["source"] != "network"]
    shared_browser.get("about:blank")
    assert not errors


def wait_for_text(browser, selector, text):
    wait = WebDriverWait(browser, 30, 0.05, [StaleElementReferenceException])
    wait.until(lambda _: text in browser.find_element(By.CSS_SELECTOR, selector).text, f"{selector}: {text}")


def open_page(browser, url):
    browser.get(f"{url}/#operator=alder&token=token-of-alder")
    wait_for_text(browser, "#summary", "Result")


def test_page_needs_the_token(browser, url):
    browser.get(f"{url}/#operator=alder&token=wrong")
    wait_for_text(browser, "#error", "refused")
    assert "north" not in browser.page_source
    browser.find_element(By.NAME, "operator").send_keys("alder")
    browser.find_element(By.NAME, "token").send_keys("token-of-alder\n")
    wait_for_text(browser, "#cells", "north")
    browser.find_element(By.ID, "sign-out").click()
    browser.refresh()
    wait_for_text(browser, "#sign-in", "Sign in")
    assert "north" not in browser.page_source


def test_page_follows_the_agent(browser, url, backend):
    backend.status_fields = {
        "neighbours": {"birch": "online", "cedar": "offline"},
        "retuned": {"north": (7, 1)},
        "retuned_epoch": 1,
    }
    open_page(browser, url)
    assert "token" not in browser.current_url
    wait_for_text(browser, "#cells", "north 1 1\N{EN DASH}3, 7 birch, cedar\ncore 4 4, 5 private")
    wait_for_text(browser, "#retuned", "north 7 1")
    wait_for_text(browser, "#neighbours", "cedar offline\nbirch online")
    resources = browser.execute_script("return performance.getEntriesByType('resource').map(e => e.name)")
    assert resources and all(resource.startswith(url) for resource in resources)

    backend.status_fields, backend.revision = {"state": "blocked", "waiting_for": ("cedar",)}, 2
    wait_for_text(browser, "#summary", "Revision 2 is saved and waits for an epoch.\nWaiting for cedar.")
    backend.decide_epoch({"north": 2, "core": 5}, unbound=("k1",))
    wait_for_text(browser, "#unbound", "k1 north birch/east")
    backend.read_error = UndecidedError("the registry did not answer")
    wait_for_text(browser, "#summary", "cannot establish the latest epoch")
    wait_for_text(browser, "#cells", "north \N{EN DASH}")


def test_accept_button_shares_the_cell(browser, url, backend):
    request = ConsentRequest("elm", "k9", "north", Offset(("east", "alder/north"), 1))
    backend.status_fields = {"consent_requests": (request,)}
    open_page(browser, url)
    browser.find_element(By.CSS_SELECTOR, "#requests button").click()
    wait_for_text(browser, "#requests", "accepted")
    assert backend.document.cells["north"].shared_with == ("cedar", "elm")


def test_explanation_is_a_graph_and_names_stay_text(browser, url, backend):
    markup = "<img src=x><b>bold"
    document = backend.document = apply_patch(backend.document, {"cells": {markup: {"channels": [1]}}})
    backend.decide_epoch(None)
    foreign = (NeighbourConstraint("cedar", markup, Offset(("east", f"alder/{markup}"), 1)),)
    backend.explanation = Explanation(
        "alder",
        2,
        1,
        True,
        document.cells,
        document.rules,
        document.constraints,
        foreign,
        ("birch", "cedar", "elm"),
    )
    open_page(browser, url)
    wait_for_text(browser, "#explanation", "Neighbours to call: birch, cedar, elm")
    wait_for_text(browser, "#cells", markup)
    expected = {"g.rule": 1, "g.cell": 3, "g.constraint": 2, "g.neighbour": 3, "path": 6, "img, b": 0}
    assert {
        selector: len(browser.find_elements(By.CSS_SELECTOR, selector)) for selector in expected
    } == expected


def test_long_tables_expand_on_demand(browser, url, backend):
    backend.status_fields = {"neighbours": {f"op{index}": "online" for index in range(3000)}}
    open_page(browser, url)
    browser.find_element(By.CSS_SELECTOR, "#neighbours button").click()
    assert browser.execute_script("return document.querySelectorAll('#neighbours .online').length") == 3000
