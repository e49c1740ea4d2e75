"""The page's form says what it replaces and includes, and takes several constraints."""

from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from chanmesh.agent.host import Host
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.rules import MaxSeparation, Separation
from chanmesh.wire.control import Vote
from tests.support.browser import press_button, read_text, type_text, wait_for_text
from tests.support.cooperative import CONTRADICTION
from tests.support.live import poll_until
from tests.support.pages import open_page


def try_cell(browser, cell, channels):
    type_text(browser, "[name=cell]", cell)
    type_text(browser, "[name=channels]", f"{channels}\n")
    wait_for_text(browser, "#what-if-answer", f"Cell {cell} with")
    return read_text(browser, "#what-if-answer")


def test_cell_with_two_constraints_names_its_old_list_and_the_distance_as_a_frequency(browser, url, backend):
    backend.status_fields = {"band_plan": BandPlan(25_000, (Band(0, 99),))}
    open_page(browser, url)
    press_button(browser, "what-if", "Add another constraint")
    rows = {
        "form > .constraint-fields": ("birch/a", "25", "ka"),
        "#further-constraints": ("cedar/b", "50 kHz", "kb"),
    }
    for row, texts in rows.items():
        for name, text in zip(("neighbour", "distance", "constraint"), texts, strict=True):
            type_text(browser, f"{row} [name={name}]", text)
    Select(browser.find_element(By.CSS_SELECTOR, "#further-constraints select")).select_by_value("at-most")
    text = try_cell(browser, "core", "[9]")
    assert (
        "(replacing its list 0.1, 0.125 MHz)" in text
        and "ka (the distance is 25 channels, or 625 kHz)" in text
    )
    assert "was not checked against k1, ka, kb" in text
    assert not browser.find_elements(By.CSS_SELECTOR, "#what-if-answer .success")
    press_button(browser, "what-if-answer", "Save")
    wait_for_text(browser, "#notices", "saved as revision 2")
    assert [backend.document.constraints[name] for name in ("ka", "kb")] == [
        Separation(("core", "birch/a"), 25),
        MaxSeparation(("core", "cedar/b"), 2),
    ]


def test_answer_names_an_earlier_unsatisfiable_save(browser, live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    alder.save_patch(CONTRADICTION, exit_code=3)
    browser.get(alder.run_command("page").strip())
    wait_for_text(browser, "#summary", "unsatisfiable")
    assert "Left out, because it stays held" in try_cell(browser, "harmless", "5")
    type_text(browser, "[name=window]", "02:00-03:00")
    assert "includes your earlier save" in try_cell(browser, "p", "1")


def test_cancelled_change_is_retried(browser, live, monkeypatch):
    def drop_votes(host, operator, message):
        if not isinstance(message, Vote):
            send_control(host, operator, message)

    alder, client = live.add_operator("alder", cells={"x": {"channels": [1]}}), live.cooperative.client
    send_control = Host.send_control
    with monkeypatch.context() as patch:
        patch.setattr(Host, "send_control", drop_votes)
        patch.setattr("chanmesh.core.leader.attempts.OpenAttempt.get_deadline", lambda *_: float("inf"))
        alder.run_command("add cell y --channels 2")
        (attempt,) = poll_until(lambda: live.run_coroutine(client.get_status()).attempts)
        live.run_coroutine(client.cancel_attempt(attempt.id))
        poll_until(lambda: alder.read_json("status")["state"] == "cancelled")
    browser.get(alder.run_command("page").strip())
    wait_for_text(browser, "#summary", "the cooperative cancelled its search")
    press_button(browser, "summary", "Retry the change")
    wait_for_text(browser, "#summary", "Result\nsolved")
    assert alder.read_json("get")["assignment"] == {"x": 1, "y": 2}
