"""What the operator's page shows of the air, and its buttons, in a browser and on real agents."""

from datetime import UTC, datetime, timedelta

import pytest
from click.testing import CliRunner
from selenium.webdriver.common.by import By
from selenium.webdriver.support.expected_conditions import alert_is_present
from selenium.webdriver.support.wait import WebDriverWait

from chanmesh.cli.main import main
from tests.support.browser import (
    answer_dialog,
    find_clipped_texts,
    press_button,
    read_text,
    set_width,
    type_text,
    wait_for_text,
)
from tests.support.cooperative import create_separation
from tests.support.hook_radios import read_cell, wait_for_state
from tests.support.live import WITHOUT_NINE, poll_until
from tests.support.pages import open_operator_page


@pytest.fixture
def operators(live):
    """alder/x is on 1, and waits for channel 2, which birch/y has to leave for 3."""
    birch = live.add_operator(
        "birch", cells={"y": {"channels": [2, 3], "current": 2, "shared_with": ["alder"]}}
    )
    cells = {"x": {"channels": [1, 2], "current": 1}}
    alder = live.add_operator("alder", cells=cells, constraints={"k": create_separation("x", "birch/y")})
    alder.run_command("set x --locked 2 --wait")
    return alder, birch


def test_short_cell_name_is_not_wrapped_beside_long_states(browser, operators):
    alder, _ = operators
    alder.run_command("add cell harbour --channels 36048 --wait")
    open_operator_page(browser, alder)
    wait_for_text(browser, "#radios", "harbour")
    for width in (900, 1200):
        set_width(browser, width)
        line_count = browser.execute_script("""
            const range = document.createRange();
            range.selectNodeContents(document.querySelector("#radios td"));
            return range.getClientRects().length""")
        assert (line_count, find_clipped_texts(browser)) == (1, [])


def test_cell_can_be_confirmed_once_its_neighbour_has_left_the_channel(browser, operators):
    alder, birch = operators
    open_operator_page(browser, alder)
    wait_for_text(browser, "#summary", "Do not use the targets of these cells yet: x.")
    wait_for_text(browser, "#radios", "x 2 1 waiting\nwaits for birch/y")
    assert "only on 1" in (text := read_text(browser, "#radios")) and "Confirm 2" not in text
    for width in (320, 900, 1200):
        set_width(browser, width)
        assert not find_clipped_texts(browser)

    open_operator_page(browser, birch)
    press_button(browser, "radios", "Confirm 3")
    wait_for_text(browser, "#radios", "y 3 3 on_air yes")
    open_operator_page(browser, alder)
    wait_for_text(browser, "#summary", "Tune these cells now, and confirm them: x.")
    press_button(browser, "radios", "Confirm 2")
    wait_for_state(alder, "x", "on_air", on_air=2)


def test_person_states_another_channel_switches_off_and_forces(browser, operators):
    alder, _ = operators
    open_operator_page(browser, alder)
    for text, notice in (("5-6", "was refused: expected one channel"), ("7", "Confirming x on 7: recorded")):
        press_button(browser, "radios", "Other channel")
        WebDriverWait(browser, 30, 0.05).until(alert_is_present()).send_keys(text)
        answer_dialog(browser)
        wait_for_text(browser, "#notices", notice)
    wait_for_text(browser, "#radios", "only on 7")
    press_button(browser, "radios", "Confirm off")
    wait_for_text(browser, "#radios", "x 2 off off")
    press_button(browser, "radios", "Clear by force")
    assert "x waits for birch/y" in answer_dialog(browser, is_accepted=False)
    assert not read_cell(alder, "x").may_transmit
    press_button(browser, "radios", "Clear by force")
    answer_dialog(browser)
    wait_for_state(alder, "x", "retune_due", may_transmit=True)


def test_page_gets_instructions_without_a_watch_and_confirms_all(browser, live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1], "current": 1}})
    alder.run_command("get instructions")
    alder.run_command("add cell constructor --channels 2")
    alder.run_command("add cell '<b>z<b>' --channels 3 --wait")
    open_operator_page(browser, alder)
    wait_for_text(browser, "#summary", "Do not use the targets of these cells yet: <b>z<b>, constructor.")
    press_button(browser, "radios", "Get instructions")
    press_button(browser, "radios", "Confirm all 2 cleared cells")
    answer_dialog(browser)
    poll_until(lambda: {cell["state"] for cell in alder.read_json("get")["cells"].values()} == {"on_air"})


def test_form_sets_a_window_and_the_cell_is_scheduled(browser, live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 2], "current": 1}})
    start = datetime.now(UTC) + timedelta(hours=2)
    window = f"{start:%H:%M}-{start + timedelta(hours=1):%H:%M} UTC"
    open_operator_page(browser, alder)
    type_text(browser, "[name=cell]", "x")
    type_text(browser, "[name=window]", f"{window}\n")
    press_button(browser, "what-if", "Save")
    wait_for_text(browser, "#cells", f"retunes {window}")
    alder.run_command("set x --locked 2 --wait")
    wait_for_text(browser, "#radios", "x 2 1 scheduled\nwaits for its window at")


@pytest.mark.parametrize("neighbour", ["birch/y", "nobody/y"])
def test_preview_of_an_unbound_constraint_is_not_checked_and_its_cell_stays_off(browser, live, neighbour):
    live.add_operator("birch", cells={"y": {"channels": [1]}})
    alder = live.add_operator("alder", cells={"x": {"channels": [5]}})
    open_operator_page(browser, alder)
    for name, text in {"cell": "n", "channels": "1", "neighbour": neighbour, "distance": "1"}.items():
        type_text(browser, f"[name={name}]", text)
    type_text(browser, "[name=constraint]", "k\n")
    wait_for_text(browser, "#what-if-answer .warning", "was not checked against k.")
    assert "fits" not in read_text(browser, "#what-if-answer")
    press_button(browser, "what-if", "Save")
    wait_for_text(browser, "#radios", "n 1 off needs_consent\nwaits for consent of")


def test_frozen_agent_offers_no_confirmation_and_then_asks_for_one(browser, operators):
    _, birch = operators
    document = birch.run_command("get document")
    birch.delete_store()
    birch.start_frozen_agent()
    open_operator_page(browser, birch)
    wait_for_text(browser, "#summary", "The agent is frozen.")
    assert "Confirm" not in read_text(browser, "#radios")
    birch.run_command("apply - --force --wait", stdin=document)
    wait_for_text(browser, "#summary", "The agent does not know what these cells transmit: y.")
    wait_for_text(browser, "#radios", "y 3 unknown unknown")
    press_button(browser, "radios", "Confirm 3")
    wait_for_state(birch, "y", "on_air", on_air=3)


def enter_other_channel(browser, text):
    press_button(browser, "radios", "Other channel")
    WebDriverWait(browser, 30, 0.05).until(alert_is_present()).send_keys(text)
    answer_dialog(browser)


@pytest.mark.parametrize(("query", "shown_count"), [("near", 2), ("", 100)])
def test_confirm_all_takes_only_the_rows_that_are_shown(browser, live, query, shown_count):
    names = ["near1", "near2", *(f"far{index}" for index in range(101))]
    alder = live.add_operator("alder", cells={name: {"channels": [1]} for name in names})
    open_operator_page(browser, alder)
    wait_for_text(browser, "#radios", "far0")
    type_text(browser, "#search", query)
    poll_until(lambda: ("far0" in read_text(browser, "#radios")) != bool(query))
    browser.find_element(By.XPATH, "//button[starts-with(., 'Confirm all')]").send_keys("\n")
    answer_dialog(browser)
    wait_for_text(browser, "#notices", "recorded")
    confirmed = [name for name, cell in alder.read_json("get")["cells"].items() if cell["on_air"]]
    assert len(confirmed) == shown_count and all(query in name for name in confirmed)


@pytest.mark.parametrize(("text", "channel", "state"), [("2", 2, "waiting"), ("off", None, "retune_due")])
def test_wrong_confirmation_is_corrected_on_the_page(browser, operators, text, channel, state):
    alder, birch = operators
    open_operator_page(browser, birch)
    press_button(browser, "radios", "Confirm 3")
    wait_for_text(browser, "#radios", "y 3 3 on_air yes")
    wait_for_state(alder, "x", "retune_due")
    enter_other_channel(browser, text)
    poll_until(lambda: read_cell(birch, "y").on_air == channel)
    wait_for_state(alder, "x", state)


def test_confirmation_of_an_uncleared_channel_warns_as_the_command_does(browser, operators):
    alder, birch = operators
    open_operator_page(browser, birch)
    enter_other_channel(browser, "2")
    wait_for_text(browser, "#notices .success", "recorded")
    open_operator_page(browser, alder)
    enter_other_channel(browser, "2")
    wait_for_text(browser, "#notices .failure", "not cleared, so another cell may be disturbed: x on 2.")
    assert read_cell(alder, "x").on_air == 2


def test_withdrawn_channel_can_be_confirmed(browser, live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 9]}})
    live.publish_plan(WITHOUT_NINE)
    poll_until(lambda: alder.read_json("status").get("band_plan"))
    open_operator_page(browser, alder)
    enter_other_channel(browser, "9")
    wait_for_text(browser, "#notices", "recorded")
    assert read_cell(alder, "x").on_air == 9


def test_conflict_stays_listed_without_a_coordinator(browser, live):
    client = live.cooperative.client
    arguments = ["cooperative", "mode", "observe", "--yes", f"--url={client.url}", f"--token={client.token}"]
    assert CliRunner().invoke(main, arguments).exit_code == 0
    cell = {"channels": [1, 2], "current": 1}
    live.add_operator("birch", cells={"y": cell | {"shared_with": ["alder"]}})
    alder = live.add_operator("alder")
    alder.apply_document(
        exit_code=5, cells={"x": cell}, constraints={"ridge": create_separation("x", "birch/y")}
    )
    live.stop_coordinator()
    open_operator_page(browser, alder)
    wait_for_text(browser, "#summary", "is the last known")
    assert "ridge" in read_text(browser, "#conflicts")
