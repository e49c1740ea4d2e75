"""An operator loads a spreadsheet through the page, the API or the command, and exports the channels."""

import openpyxl
import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from chanmesh.model.upload import TableFile, Upload
from tests.support.browser import (
    answer_dialog,
    find_clipped_texts,
    press_button,
    read_text,
    set_width,
    wait_for_text,
)
from tests.support.live import poll_until
from tests.support.pages import open_operator_page
from tests.support.processes import ProcessCooperative

RULES = """rule,type,cells,distance,tuples,receivers
span,max_separation,=pier; hill,100 kHz,,
apart,separation,=pier; hill,100 kHz,,
tv,forbidden,hill,,470-500 MHz,
site,intermodulation,=pier; hill,50 kHz,,rx
"""


def write_sites(path, pier_channels):
    workbook = openpyxl.Workbook()
    rows = [
        ("Slot", "Name", "Frequency"),
        (1, "'=pier", pier_channels),
        (2,),
        (3, "hill", "470-608 step 0.025"),
        (4, "rx", "500; 500.5125"),
    ]
    for row in rows:
        workbook.active.append(row)
    workbook.save(path)


def preview_files(browser, *paths):
    field = browser.find_element(By.CSS_SELECTOR, "[name=files]")
    field.clear()
    field.send_keys("\n".join(map(str, paths)))
    press_button(browser, "spreadsheets", "Preview")


@pytest.mark.slow
def test_workbook_is_mapped_previewed_saved_and_exported(shell, browser):
    bands = [
        {"first": f"{first} MHz", "last": f"{first + 138} MHz", "step": "25 kHz"} for first in (470, 470.0125)
    ]
    cooperative, directory = ProcessCooperative(shell, "alder"), shell.directory
    cooperative.publish_plan(unit_hz=12_500, bands=bands)
    sites, rules = directory / "sites.xlsx", directory / "rules.csv"
    write_sites(sites, "five hundred")
    rules.write_text(RULES.replace("forbidden", "forbiden"))
    cooperative.open_page(browser, "alder")
    press_button(browser, "spreadsheets", "Export the channels")
    wait_for_text(browser, "#notices", "no channels are in force")

    preview_files(browser, sites, rules)
    wait_for_text(browser, "#upload-messages", "unknown column 'Frequency'")
    for header, column in {"Slot": "(skip)", "Frequency": "channels (MHz)"}.items():
        path = f"//*[@id='upload-columns']/label[contains(., '{header}')]/select"
        Select(browser.find_element(By.XPATH, path)).select_by_visible_text(column)
    press_button(browser, "spreadsheets", "Preview")
    wait_for_text(browser, "#upload-messages", "unknown type 'forbiden'")
    assert "2 errors" in (text := read_text(browser, "#upload-messages")) and "'five hundred'" in text

    write_sites(sites, "500.1")
    rules.write_text(RULES)
    browser.refresh()  # The choices of columns outlast the page.
    wait_for_text(browser, "#operator", "alder")
    preview_files(browser, sites, rules)
    wait_for_text(browser, "#upload-answer", "fits as things are")
    assert "Add 3 cells. Add 4 rules." in (text := read_text(browser, "#upload-answer"))
    assert "forbidden, (470 MHz\N{EN DASH}500 MHz), on hill" in text and "receivers rx" in text
    assert "can use 470\N{EN DASH}608 MHz step 25 kHz" in text
    for width in (320, 1200):
        set_width(browser, width)
        assert not find_clipped_texts(browser)
    assert cooperative.read_json("alder", "status")["saved_revision"] == 0
    press_button(browser, "upload-answer", "Save")
    wait_for_text(browser, "#notices", "saved as revision 1")
    # 2 * 500.1 - 500.2 MHz is 500 MHz, so the receiver takes its other channel.
    assert cooperative.read_json("alder", "get --wait")["assignment"] == {
        "=pier": 40_008,
        "hill": 40_016,
        "rx": 40_041,
    }

    browser.execute_cdp_cmd(
        "Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(directory)}
    )
    press_button(browser, "spreadsheets", "Export the channels")
    poll_until((directory / "alder-channels.csv").exists)
    cooperative.run_command("alder", "export --output expected.csv")
    assert (content := (directory / "alder-channels.csv").read_bytes()) == (
        directory / "expected.csv"
    ).read_bytes()
    assert b'"\'=pier",40008,' in content

    options = "--ignore-column Slot --column 'Frequency=channels (MHz)' --save-layout layout.json"
    cooperative.run_command("alder", f"apply sites.xlsx {options} --dry-run")
    cooperative.run_command("alder", "apply sites.xlsx rules.csv --layout layout.json --wait")
    assert cooperative.read_json("alder", "status")["saved_revision"] == 1

    browser.find_element(By.CSS_SELECTOR, "[name=replaces]").send_keys(" ")
    preview_files(browser, sites)
    wait_for_text(browser, "#upload-answer", "Remove 4 rules.")
    (directory / "list.txt").write_text("518.125\n519.350\n")
    cooperative.run_command("alder", "apply list.txt --cell mic --unit mhz --wait")
    wait_for_text(browser, "#upload-answer", "out of date")
    assert cooperative.read_json("alder", "get cells")["mic"]["channels"] == [41_450, 41_548]


def test_replacement_keeps_the_consent_decisions_and_names_its_revision(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}, "old": {"channels": [5]}})
    terms = {"type": "separation", "cells": ["x", "birch/y"], "distance": 1}
    alder.send_patch({"accepted": {"birch/k": terms}})
    upload = Upload((TableFile("cells.csv", b"cell,channels\nx,1-2\n"),), replace=True)
    conversion = alder.call_client(lambda client: client.convert_tables(upload))
    assert (conversion.revision, conversion.patch) == (2, {"cells": {"old": None, "x": {"channels": [1, 2]}}})
    upload = Upload(
        (TableFile("cells.ods", b""), TableFile("cells.xlsx", b"no archive"), TableFile("a.pdf", b""))
    )
    conversion = alder.call_client(lambda client: client.convert_tables(upload))
    assert (conversion.patch, len(conversion.errors)) == (None, 3)


@pytest.mark.slow
def test_replacement_asks_before_it_drops_consent_and_names_a_removed_cell(live, browser, tmp_path):
    shared = {"channels": [1, 2], "shared_with": ["birch"]}
    terms = {"type": "separation", "cells": ["y", "alder/old"], "distance": 1}
    alder = live.add_operator("alder", cells={"north": shared, "old": shared})
    live.add_operator("birch", cells={"y": {"channels": [5]}}, constraints={"k": terms})
    (tmp_path / "cells.csv").write_text("cell,channels\nnorth,1-4\n")
    open_operator_page(browser, alder)
    wait_for_text(browser, "#cells", "north")
    browser.find_element(By.CSS_SELECTOR, "[name=replaces]").click()
    preview_files(browser, tmp_path / "cells.csv")
    wait_for_text(browser, "#upload-answer", "This change removes birch from shared_with of 'north'")
    assert "removes cell 'old'" in read_text(browser, "#upload-answer")
    press_button(browser, "upload-answer", "Save")
    assert "removes birch from shared_with of 'north'" in answer_dialog(browser, is_accepted=False)
    assert alder.read_json("status")["saved_revision"] == 1
