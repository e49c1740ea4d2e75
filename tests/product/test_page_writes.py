"""A write on the operator's page does what the page says, and the page reports what it did."""

from selenium.webdriver.common.by import By

from tests.support.browser import find_button, press_button, read_text, type_text, wait_for_text
from tests.support.live import poll_until
from tests.support.pages import click_point, create_request, open_page

WRAP_FETCH = "const send = fetch; window.fetch = async (url, options) => { %s; return send(url, options) }"
FAIL_WHILE_OFFLINE = WRAP_FETCH % "if (window.isOffline) throw new Error('offline')"


def try_constraint(browser, cell, neighbour):
    for name, text in {"cell": cell, "neighbour": neighbour, "distance": "2", "constraint": "k1\n"}.items():
        type_text(browser, f"[name={name}]", text)
    poll_until(lambda: read_text(browser, "#what-if-answer") not in ("", "Checking…"))
    return read_text(browser, "#what-if-answer")


def test_form_replaces_no_constraint_silently(browser, url):
    open_page(browser, url)
    assert "k1 already exists, between north and birch/east" in try_constraint(browser, "core", "cedar/west")
    assert not browser.find_elements(By.CSS_SELECTOR, "#what-if-answer button")
    assert "replacing separation, distance 1" in try_constraint(browser, "north", "birch/east")


def test_write_that_the_browser_repeats_is_saved_once(browser, url, backend):
    open_page(browser, url)
    repeat = "if (options.method === 'PATCH' && !window.first) window.first = await send(url, options)"
    browser.execute_script(WRAP_FETCH % repeat)
    type_text(browser, "[name=cell]", "north")
    type_text(browser, "[name=channels]", "1,7\n")
    browser.execute_script("window.confirm = () => true")
    press_button(browser, "what-if-answer", "Save")
    assert "saved as revision 2" in poll_until(lambda: read_text(browser, "#notices"))
    assert backend.revision == 2


def test_second_write_waits_for_the_first(browser, url, backend):
    backend.status_fields = {"consent_requests": [create_request("ash", "k1"), create_request("elm", "k1")]}
    open_page(browser, url)
    browser.execute_script("window.gate = Promise.withResolvers()")
    browser.execute_script(WRAP_FETCH % "if (options.method === 'POST') await window.gate.promise")
    for operator in ("ash", "ash", "elm"):
        press_button(browser, "requests", "Accept", operator)
    browser.execute_script("window.gate.resolve()")
    poll_until(lambda: browser.execute_script("return document.body.ariaBusy") is None)
    assert (list(backend.document.accepted), backend.revision) == (["ash/k1", "elm/k1"], 3)


def test_click_is_ignored_after_the_banner_moved_the_button(browser, url, backend):
    backend.status_fields = {"consent_requests": [create_request("ash", "k1")]}
    open_page(browser, url)
    button = find_button(browser, "requests", "Accept", "ash")
    point = {axis: button.rect[axis] + 5 for axis in "xy"}
    # With a fixed height of the summary, only the banner moves the button.
    browser.execute_script(
        "const { style, offsetHeight } = document.querySelector('#summary');"
        "Object.assign(style, { boxSizing: 'border-box', height: `${offsetHeight}px` });"
        "window.time = 1e6; performance.now = () => window.time; window.isOffline = true"
    )
    browser.execute_script(FAIL_WHILE_OFFLINE)
    wait_for_text(browser, "#error", "No answer")
    browser.execute_cdp_cmd("Input.dispatchMouseEvent", {"type": "mouseMoved", **point})
    browser.execute_script("window.isOffline = false")
    poll_until(lambda: not read_text(browser, "#error"))
    browser.execute_script(WRAP_FETCH % "if (options.method === 'POST') await new Promise(() => {})")
    click_point(browser, point, 1)
    assert browser.execute_script("return document.body.ariaBusy") is None
    browser.execute_script("window.time += 1000")
    click_point(browser, point, 1)
    assert browser.execute_script("return document.body.ariaBusy") == "true"


def test_stale_page_shows_no_what_if_verdict(browser, url):
    open_page(browser, url)
    type_text(browser, "[name=cell]", "core")
    type_text(browser, "[name=channels]", "9\n")
    find_button(browser, "what-if-answer", "Save")
    browser.execute_script(f"window.isOffline = true; {FAIL_WHILE_OFFLINE}")
    wait_for_text(browser, "#error", "No answer")
    assert not read_text(browser, "#what-if-answer")
