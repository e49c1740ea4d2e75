"""A withdrawal of channels from its announcement to its deadline, on real processes and in a browser."""

import time

from selenium.webdriver.common.by import By

from tests.support.browser import answer_dialog, press_button, wait_for_text
from tests.support.cooperative import create_separation
from tests.support.hook_radios import Radios
from tests.support.processes import ProcessCooperative

PLAN = "unit_hz = 25000\norigin_hz = 450000000\n[[bands]]\nfirst = {first}\nlast = 9\n"


def announce_on_page(browser, path):
    browser.find_element(By.NAME, "plan").send_keys(str(path))
    for name, text in (("start", "2099-03-01T02:00"), ("deadline", "2099-04-01T00:00")):
        browser.execute_script("arguments[0].value = arguments[1]", browser.find_element(By.NAME, name), text)
    press_button(browser, "withdrawal", "Announce")
    wait_for_text(browser, "#withdrawal", "is announced")


def test_mistake_is_taken_back_and_the_right_plan_moves_or_stops_every_cell(shell, browser, monkeypatch):
    monkeypatch.chdir(shell.directory)
    cooperative, radios = ProcessCooperative(shell, "alder", "birch"), Radios(shell.directory)
    paths = {
        first: cooperative.write_file(f"from-{first}.toml", PLAN.format(first=first)) for first in (1, 3, 8)
    }
    cooperative.run_command("cooperative", "band-plan from-1.toml --yes")
    cooperative.apply_document(
        "birch", cells={"y": {"channels": [3, 4], "current": 3, "shared_with": ["alder"]}}
    )
    closed_window = f"{(time.gmtime().tm_hour + 12) % 24}:00-{(time.gmtime().tm_hour + 12) % 24}:30 UTC"
    cells = {
        "x": {"channels": [1, 3], "current": 1},
        "locked": {"channels": [2, 5], "current": 2, "locked": 2},
        "night": {"channels": [2, 6], "current": 2, "window": closed_window},
    }
    cooperative.apply_document("alder", cells=cells, constraints={"k": create_separation("x", "birch/y")})
    before = cooperative.read_json("alder", "get")["assignment"]

    cooperative.open_page(browser, "cooperative")
    announce_on_page(browser, paths[8])
    cooperative.restart_all()
    assert "Cells move from 2099" in cooperative.run_command("cooperative", "status")
    assert "affects: y." in cooperative.run_command("birch", "get")
    refusal = cooperative.run_command("birch", "add cell new --channels 5", exit_code=1)
    assert "announced band plan" in refusal
    cooperative.open_page(browser, "alder")
    wait_for_text(browser, "#withdrawals", "it is locked, so it does not move")
    cooperative.open_page(browser, "cooperative")
    press_button(browser, "withdrawal", "Take it back")
    assert "No cell is retuned" in answer_dialog(browser)
    wait_for_text(browser, "#notices", "Taking the withdrawal back: done")
    result = cooperative.read_json("alder", "get")
    assert (result["assignment"], result["revision"], "withdrawals" in result) == (before, 1, False)

    with radios.run_watch(cooperative.operators["alder"]), radios.run_watch(cooperative.operators["birch"]):
        cooperative.run_command("cooperative", "band-plan from-3.toml --start +2s --deadline +1h")
        radios.wait_for_channels({"alder/x": 3, "birch/y": 4})
        (withdrawal,) = cooperative.read_json("alder", "get withdrawals")
        obstacles = {name: cell["obstacle"] for name, cell in withdrawal["cells"].items()}
        assert (withdrawal["phase"], obstacles) == ("moving", {"locked": "locked", "night": "window"})
        assert None not in dict(radios.read_log()).values()
        cooperative.run_command("cooperative", "band-plan from-3.toml --deadline +2s")
        radios.wait_for_channels({"alder/locked": None, "alder/night": 6})
    assert ["alder/night", None] in radios.read_log()
    cooperative.open_page(browser, "alder")
    wait_for_text(browser, "#withdrawals", "may not use their withdrawn channels: locked.")
