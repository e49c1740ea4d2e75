"""A retuning is traced to its neighbour and to its initiator, on real processes and in a browser."""

import time

from selenium.webdriver.common.by import By

from tests.support.browser import wait_for_text
from tests.support.cooperative import create_separation
from tests.support.processes import ProcessCooperative


def look_up_epoch(browser, epoch):
    field = browser.find_element(By.CSS_SELECTOR, "#archive input")
    field.clear()
    field.send_keys(f"{epoch}\n")


def test_retuning_is_traced_to_the_neighbour_and_to_the_initiator_two_links_away(shell, browser):
    cooperative = ProcessCooperative(shell, "alder", "birch", "cedar")
    cooperative.apply_document(
        "birch", cells={"y": {"channels": [2, 3], "current": 2, "shared_with": ["alder", "cedar"]}}
    )
    for name, channels in (("alder", [1, 2]), ("cedar", [3, 4])):
        cells = {"x": {"channels": channels, "current": channels[0]}}
        cooperative.apply_document(name, cells=cells, constraints={"k": create_separation("x", "birch/y")})
    started_at = time.time()
    cooperative.run_command("alder", "set x --locked 2 --wait")
    ended_at = time.time()

    cooperative.restart_all()
    (retuning,) = cooperative.read_json("cedar", "get retunings")
    assert (retuning["neighbours"], retuning["causes"]) == ({"birch": "move"}, ["k"])
    assert "a move of alder (constraint alder/k)" in cooperative.run_command("birch", "get retunings")
    epoch = retuning["epoch"]
    record = cooperative.read_json("cooperative", f"epoch {epoch}")
    assert record["attempts"] == [{"initiators": ["alder"], "retuned": ["birch", "cedar"]}]
    assert started_at - 1 <= record["time"] <= ended_at
    assert cooperative.run_command("cooperative", f"epoch {epoch}").splitlines()[-1].split() == [
        "alder",
        "birch,",
        "cedar",
    ]
    assert "is not decided" in cooperative.run_command("cooperative", f"epoch {1 << 52}", exit_code=1)
    assert "epoch is" in cooperative.run_command("cooperative", f"epoch {1 << 70}", exit_code=2)

    cooperative.open_page(browser, "cedar")
    wait_for_text(browser, "#retunings", "a move of birch (constraint k)")
    cooperative.open_page(browser, "cooperative")
    wait_for_text(browser, "#archive", "Look up an epoch")
    look_up_epoch(browser, epoch)
    wait_for_text(browser, "#archive tbody", "birch, cedar")
    look_up_epoch(browser, 1 << 52)
    wait_for_text(browser, "#archive", "is not decided")
