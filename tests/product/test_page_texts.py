"""Both pages say what is true, in their own terms, and hide nothing."""

import json
from datetime import datetime, timedelta

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from tests.support.browser import find_clipped_texts, press_button, read_text, set_width, wait_for_text
from tests.support.live import poll_until
from tests.support.pages import open_operator_page, open_page


def open_cooperative_page(browser, live):
    client = live.cooperative.client
    browser.get(f"{client.url}/#token={client.token}")
    wait_for_text(browser, "#replicas", "leader")


def preview_table(browser, path, text):
    path.write_text(text)
    field = browser.find_element(By.CSS_SELECTOR, "[name=files]")
    field.clear()
    field.send_keys(str(path))
    press_button(browser, "spreadsheets", "Preview")


def find_choice(browser, header):
    path = f"//*[@id='upload-columns']/label[contains(., '“{header}”')]/select"
    return Select(browser.find_element(By.XPATH, path))


def announce_plan(browser, path, start):
    browser.find_element(By.NAME, "plan").send_keys(str(path))
    field = browser.find_element(By.NAME, "start")
    browser.execute_script("arguments[0].value = arguments[1]", field, f"{start:%Y-%m-%dT%H:%M}")
    press_button(browser, "withdrawal", "Announce")


@pytest.fixture
def acceptor(live):
    """It has accepted a constraint for which there is no room."""
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    birch = live.add_operator("birch", cells={"y": {"channels": [1]}})
    birch.run_command("add constraint k y alder/x --distance 1 --wait", 5)
    poll_until(lambda: alder.read_json("get requests"))
    alder.run_command("accept birch k --wait", None)
    return alder


def test_remembered_skip_is_shown_for_each_header_that_it_selects(browser, url, tmp_path):
    open_page(browser, url)
    preview_table(browser, tmp_path / "a.csv", "cell,Current,channels\nmast,2 A,1-3\n")
    wait_for_text(browser, "#upload-messages", "1 error")
    find_choice(browser, "Current").select_by_visible_text("(skip)")
    preview_table(browser, tmp_path / "b.csv", "cell,channels,current\nsouth,1-3,3\n")
    wait_for_text(browser, "#upload-messages", "Ignored columns: current.")
    assert find_choice(browser, "current").first_selected_option.text == "(skip)"
    find_choice(browser, "current").select_by_visible_text("as its header says")
    press_button(browser, "spreadsheets", "Preview")
    wait_for_text(browser, "#upload-answer", "current 3")


@pytest.mark.parametrize(
    ("text", "advice"),
    [
        (
            "cell,channels,Height\na,1,2\n",
            "Map it with the list “Read …”, or choose “(skip)” or “Skip unknown",
        ),
        ("cell;channels\na;87,95\n", "with “A comma between digits is”"),
        ("1\n2\n", "fill in “The file only lists the channels of the cell”"),
    ],
)
def test_upload_error_names_the_fields_of_the_page(browser, url, tmp_path, text, advice):
    open_page(browser, url)
    preview_table(browser, tmp_path / "a.csv", text)
    wait_for_text(browser, "#upload-messages", "1 error")
    assert advice in (message := read_text(browser, "#upload-messages")) and "--" not in message


def test_success_notice_ends_with_the_next_preview_or_by_itself(browser, url, tmp_path):
    open_page(browser, url)
    for name in ("a", "b"):
        preview_table(browser, tmp_path / f"{name}.csv", f"cell,channels\n{name},1\n")
        wait_for_text(browser, "#upload-answer", f"{name}.csv was not checked")
        assert not read_text(browser, "#notices")
        press_button(browser, "upload-answer", "Save")
        wait_for_text(browser, "#notices", "saved as revision")
    poll_until(lambda: not read_text(browser, "#notices"))


def test_export_without_a_coordinator_has_the_last_known_channels(browser, live, tmp_path):
    alder = live.add_operator("alder", cells={"x": {"channels": [4]}})
    live.stop_coordinator()
    open_operator_page(browser, alder)
    browser.execute_cdp_cmd(
        "Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)}
    )
    press_button(browser, "spreadsheets", "Export the channels")
    path = tmp_path / "alder-channels.csv"
    poll_until(lambda: path.exists() and path.stat().st_size)
    assert path.read_text().splitlines()[1].split(",")[:4:3] == ['"x"', '"unconfirmed"']


def test_acceptor_reads_of_its_own_acceptance(browser, acceptor):
    open_operator_page(browser, acceptor)
    wait_for_text(browser, "#explanation", "k (of birch)")
    assert read_text(browser, "#explanation h2") == "Why there is no room for what you accepted"
    assert "another operator's" not in acceptor.run_command("status", None)


def test_refuted_acceptance_fits_a_phone(browser, live, acceptor):
    set_width(browser, 390)
    open_cooperative_page(browser, live)
    wait_for_text(browser, "#changes", "no room for the constraints that it accepted from birch")
    assert find_clipped_texts(browser) == []


def test_announcement_lists_its_bands_in_order_and_is_in_the_summary(browser, live, tmp_path):
    live.add_operator("alder", cells={"x": {"channels": [18_000]}})
    live.publish_plan([{"first": 18_000, "last": 18_100}])
    bands = [{"first": 18_000, "last": 18_004, "step": 2}, {"first": 18_010, "last": 18_012}]
    (path := tmp_path / "new.json").write_text(json.dumps({"unit_hz": 25_000, "bands": bands}))
    open_cooperative_page(browser, live)
    announce_plan(browser, path, datetime.now() - timedelta(days=1))
    wait_for_text(browser, "#notices", "was refused")
    assert (text := read_text(browser, "#notices")).count("choose a start in the future") and "--" not in text
    announce_plan(browser, path, datetime.now() + timedelta(days=1))
    for selector in ("#withdrawal-state", "#summary"):
        wait_for_text(
            browser, selector, "450 MHz to 450.1 MHz step 50 kHz, 450.25 MHz to 450.3 MHz step 25 kHz"
        )
