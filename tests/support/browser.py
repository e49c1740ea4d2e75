"""Headless Chromium for the tests of both pages. Screenshots are left in pytest's temporary directory."""

import asyncio
import base64
import contextlib
import os
import shutil
import threading

import pytest
from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.common.by import By
from selenium.webdriver.support.expected_conditions import alert_is_present
from selenium.webdriver.support.wait import WebDriverWait

BROWSER_FLAGS = (
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--no-first-run",
    "--hide-scrollbars",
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
def browser(shared_browser, tmp_path):
    shared_browser.get_log("browser")
    set_width(shared_browser, 1200)
    yield shared_browser
    save_screenshot(shared_browser, tmp_path / "page.png")
    errors = [entry for entry in shared_browser.get_log("browser") if entry["source"] != "network"]
    shared_browser.get("about:blank")
    assert not errors


def type_text(browser, selector, text):
    field = browser.find_element(By.CSS_SELECTOR, selector)
    field.clear()
    field.send_keys(text)


def wait_for_text(browser, selector, text):
    wait = WebDriverWait(browser, 30, 0.05, [StaleElementReferenceException])
    wait.until(lambda _: text in browser.find_element(By.CSS_SELECTOR, selector).text, f"{selector}: {text}")


def read_text(browser, selector):
    return browser.find_element(By.CSS_SELECTOR, selector).text


def set_width(browser, width):
    metrics = {"width": width, "height": 844, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)


def save_screenshot(browser, path):
    image = browser.execute_cdp_cmd("Page.captureScreenshot", {"captureBeyondViewport": True})
    path.write_bytes(base64.b64decode(image["data"]))


def find_button(browser, element_id, label, row_text=None):
    row = "" if row_text is None else f"//tr[contains(., '{row_text}')]"
    path = f"//*[@id='{element_id}']{row}//button[.='{label}']"
    return WebDriverWait(browser, 30, 0.05).until(lambda _: browser.find_element(By.XPATH, path), path)


def press_button(browser, element_id, label, row_text=None):
    find_button(browser, element_id, label, row_text).send_keys("\n")


def answer_dialog(browser, is_accepted=True):
    """Close the next confirmation dialog, and return its text."""
    dialog = WebDriverWait(browser, 30, 0.05).until(alert_is_present())
    text = dialog.text
    (dialog.accept if is_accepted else dialog.dismiss)()
    return text


def find_clipped_texts(browser):
    """Return the text of each element that is outside its section or the window, or is a broken number."""
    return browser.execute_script("""
        return [...document.querySelectorAll("section *, header *")].filter((element) => {
          const limit = (element.closest("section") ?? document.body).getBoundingClientRect().right;
          const isBroken = element.matches(".value") && element.getClientRects().length > 1;
          const isOverflowing = element.matches(".value, td") && element.scrollWidth > element.clientWidth;
          const isOutside = element.getBoundingClientRect().right > Math.min(limit, innerWidth);
          return isBroken || isOverflowing || isOutside;
        }).map((element) => element.textContent)""")


class Tunnel:
    """A loopback TCP proxy that records requests. While `is_stalled`, it accepts data and forwards none.

    With `tls_context`, it terminates TLS.
    """

    def __init__(self, target_url, tls_context=None):
        self._tls_context = tls_context
        self.redirect_connections(target_url)
        self.is_stalled = False
        self.request_bytes = bytearray()
        self._is_started = threading.Event()
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve_connections()))

    def __enter__(self):
        self._thread.start()
        self._is_started.wait()
        return self

    def __exit__(self, *exception):
        self._is_stopped.set()
        self._thread.join()

    def redirect_connections(self, target_url):
        """Forward to `target_url`. A connection to an earlier target ends with its next data."""
        self._target_port = int(target_url.rpartition(":")[2])

    async def _copy_stream(self, reader, writer, record):
        port = self._target_port
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while (data := await reader.read(2**16)) and port == self._target_port:
                while self.is_stalled:
                    await asyncio.sleep(0.05)
                record += data
                writer.write(data)

    async def _forward_connection(self, reader, writer):
        with contextlib.suppress(ConnectionError, asyncio.CancelledError):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", self._target_port)
            await asyncio.gather(
                self._copy_stream(reader, target_writer, self.request_bytes),
                self._copy_stream(target_reader, writer, bytearray()),
            )

    async def _serve_connections(self):
        with contextlib.closing(
            await asyncio.start_server(self._forward_connection, "127.0.0.1", 0, ssl=self._tls_context)
        ) as server:
            self.url = (
                f"{'https' if self._tls_context else 'http'}://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            )
            self._is_started.set()
            await asyncio.to_thread(self._is_stopped.wait)
