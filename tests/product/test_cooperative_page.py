"""The cooperative's page in a browser, on a real coordinator."""

# ruff: noqa: F811
from selenium.webdriver.common.by import By

from chanmesh.agent.host import Host
from chanmesh.protocol.control import Vote
from tests.product.browser import (  # noqa: F401
    Tunnel,
    answer_dialog,
    browser,
    find_clipped_texts,
    press_button,
    read_text,
    set_width,
    shared_browser,
    wait_for_text,
)


def open_page(browser, live, url=None):
    client = live.cooperative.client
    browser.get(f"{url or client.url}/#token={client.token}")
    wait_for_text(browser, "#replicas", "leader")


def test_link_signs_in_an_open_tab_and_the_button_signs_out(browser, live):
    browser.get(f"{live.cooperative.client.url}/#token=wrong")
    wait_for_text(browser, "#error", "refused")
    open_page(browser, live)
    assert "token" not in browser.current_url
    browser.find_element(By.ID, "sign-out").click()
    assert "leader" not in browser.page_source
    browser.refresh()
    wait_for_text(browser, "#sign-in", "API token")
    browser.find_element(By.NAME, "token").send_keys(f"{live.cooperative.client.token}\n")
    wait_for_text(browser, "#replicas", "leader")


def test_member_that_never_started_is_listed_with_the_offline_ones(browser, live, tmp_path):
    live.add_operator("alder").stop_agent()
    (invitation,) = live.run_coroutine(live.cooperative.client.invite_operators(["cedar"]))
    live.add_operator("birch").run_command(f"join {invitation.token} --data-dir {tmp_path / 'joined'}")
    open_page(browser, live)
    wait_for_text(browser, "#members", "cedar joined but never started; offline\nalder offline")


def test_partial_night_stays_listed_after_many_changes(browser, live):
    alder = live.add_operator("alder", cells={"north": {"channels": [1]}, "south": {"channels": [1]}})
    birch = live.add_operator("birch", cells={"east": {"channels": [1]}})
    alder.run_command("add rule apart north south --distance 1 --force --wait", 3)
    live.run_coroutine(live.cooperative.client.request_solve("nightly"))
    open_page(browser, live)
    wait_for_text(browser, "#summary", "Verdict\npartial")
    wait_for_text(browser, "#summary", "leaves out the unsatisfiable changes of 1 operator: alder.")
    wait_for_text(browser, "#changes", "alder 2 refuted")
    wait_for_text(browser, "#runs", "partial nightly")
    assert "north" not in browser.page_source
    alder.run_command("revert --wait")
    for channel in range(2, 24):
        birch.run_command(f"add cell east --channels {channel} --replace --wait")
    wait_for_text(browser, "#summary", f"Verdict\nsolved\nEpoch\n{birch.get_result().epoch}")
    assert "partial nightly" in read_text(browser, "#runs")


def test_open_attempt_is_cancelled_on_a_phone(browser, live, monkeypatch):
    def drop_votes(host, operator, message):
        if not isinstance(message, Vote):
            send_control(host, operator, message)

    name = "w" * 64
    live.add_operator(name, cells={"north": {"channels": [1]}})
    send_control = Host.send_control
    monkeypatch.setattr(Host, "send_control", drop_votes)
    live.run_coroutine(live.cooperative.client.request_solve("cold"))
    set_width(browser, 390)
    open_page(browser, live)
    wait_for_text(browser, "#attempts", name)
    assert find_clipped_texts(browser) == []
    press_button(browser, "attempts", "Cancel")
    assert "cold attempt of the whole cooperative" in answer_dialog(browser)
    wait_for_text(browser, "#attempts", "None.")


def test_stalled_connection_removes_the_verdict(browser, live):
    live.add_operator("alder", cells={"north": {"channels": [1]}})
    with Tunnel(live.cooperative.client.url) as tunnel:
        open_page(browser, live, tunnel.url)
        wait_for_text(browser, "#summary", "solved")
        tunnel.is_stalled = True
        wait_for_text(browser, "#error", "No answer from the coordinator")
        assert "Verdict\nunknown" in read_text(browser, "#summary")
        assert live.cooperative.client.token.encode() not in tunnel.request_bytes
