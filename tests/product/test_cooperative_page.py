"""The cooperative's page in a browser, on a real coordinator."""

import re
import time

from click.testing import CliRunner
from selenium.webdriver.common.by import By

from chanmesh.agent.host import Host
from chanmesh.cli.main import main
from chanmesh.coordinator.leadership import trends
from chanmesh.wire.control import Progress, Vote
from tests.support.browser import (
    Tunnel,
    answer_dialog,
    find_clipped_texts,
    press_button,
    read_text,
    set_width,
    type_text,
    wait_for_text,
)
from tests.support.live import LiveCooperative, poll_until


def run_command(live, line):
    client = live.cooperative.client
    return (
        CliRunner()
        .invoke(main, ["cooperative", *line.split(), "--url", client.url, "--token", client.token])
        .output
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
        assert "Replicas up" not in read_text(browser, "#summary")
        assert live.cooperative.client.token.encode() not in tunnel.request_bytes


def test_dead_replicas_stay_listed_until_the_addresses_leave_them_out(browser, tmp_path, etcd):
    with LiveCooperative(tmp_path, 3, etcd) as live:
        cooperative = live.cooperative
        live.add_operator("alder", cells={"north": {"channels": [1]}})
        leader = live.run_coroutine(cooperative.find_leader())
        survivor, follower = (index for index in range(3) if index != leader)
        open_page(browser, live, cooperative.clients[survivor].url)
        wait_for_text(browser, "#summary", "Replicas up\n3\nof 3")
        for index in (follower, leader):
            live.run_coroutine(cooperative.stop_replica(index))
        wait_for_text(browser, "#summary", "Replicas up\n1\nof 3")
        assert browser.find_element(By.CSS_SELECTOR, "#summary dd.failure").text == "1\nof 3"
        for index in (follower, leader):
            wait_for_text(browser, "#replicas", f"{cooperative.addresses[index]}\ndown since")
        assert "2 of 3 down" in run_command(live, "status")
        wait_for_text(browser, "#history", "change")
        assert "recovery" not in read_text(browser, "#history")  # The survivor had followed the leader.
        assert "None yet." in read_text(browser, "#runs")

        live.run_coroutine(cooperative.start_replica(follower))
        wait_for_text(browser, "#summary", "Replicas up\n2\nof 3")
        run_command(live, f"addresses {cooperative.addresses[survivor]} {cooperative.addresses[follower]}")
        wait_for_text(browser, "#summary", "Replicas up\n2\nof 2")


def test_healthy_member_is_found_by_name(browser, live):
    for name in ("Alder", "balder", "birch"):
        live.add_operator(name, cells={"north": {"channels": [1]}})
    open_page(browser, live)
    assert "birch" not in read_text(browser, "#members")
    type_text(browser, "#search", "alde")
    wait_for_text(browser, "#members", "Alder online")
    assert "balder online" in read_text(browser, "#members") and "birch" not in read_text(browser, "#members")
    assert [line.split()[0] for line in run_command(live, "members ALDE").splitlines()[1:]] == [
        "Alder",
        "balder",
    ]


def test_nightly_run_is_announced_only_if_it_will_happen_and_times_have_a_zone(browser, live):
    live.add_operator("alder", cells={"north": {"channels": [1]}})
    leadership = live.cooperative.replicas[0].leadership
    leadership._is_nightly_enabled = True
    open_page(browser, live)
    wait_for_text(browser, "#summary", "Nightly run\n02:00 UTC\nNext: ")
    leadership._is_nightly_enabled = False
    wait_for_text(browser, "#summary", "Nightly run\noff\nThe leader runs with --no-nightly.")
    assert re.search(r":\d\d(\s[AP]M)? [A-Z]{3}", read_text(browser, "#history"))


def test_unbound_constraints_are_counted_also_for_an_offline_member(browser, live):
    birch = live.add_operator("birch", cells={"east": {"channels": [5]}})
    alder = live.add_operator("alder", cells={"north": {"channels": [1]}})
    for name in ("k1", "k2"):
        alder.run_command(f"add constraint {name} north birch/east --distance {name[1]} --wait", 5)
    open_page(browser, live)
    wait_for_text(browser, "#summary", "The verdict does not cover 2 unbound constraints of alder.")
    assert browser.find_element(By.CSS_SELECTOR, "#summary dd").get_attribute("class") == "warning"
    birch.run_command("accept alder k1 --wait")
    wait_for_text(browser, "#members", "alder 1 unbound constraint")
    alder.stop_agent()
    live.run_coroutine(live.cooperative.stop_replica())
    live.run_coroutine(live.cooperative.start_replica())
    poll_until(lambda: "1 constraint not enforced: alder (1)" in run_command(live, "status"))


def test_long_search_shows_its_progress_and_its_cancellation(browser, live, monkeypatch):
    def replace_votes(host, operator, message):
        """A search that never ends, in which 120 more operators are in conflict."""
        if not isinstance(message, Vote):
            return send_control(host, operator, message)
        attempt_ids.append(message.attempt)

    def report_conflicts(count):
        async def report_progress():
            leader = live.cooperative.replicas[0].leadership._core
            for index in range(120):
                leader._decider.handle_message(
                    f"op{index}", Progress(attempt_ids[0], index < count), time.monotonic()
                )

        live.run_coroutine(report_progress())

    alder = live.add_operator("alder", cells={"north": {"channels": [1]}})
    send_control, attempt_ids = Host.send_control, []
    monkeypatch.setattr(Host, "send_control", replace_votes)
    monkeypatch.setattr("chanmesh.core.leader.attempts.OpenAttempt.get_deadline", lambda *_: float("inf"))
    open_page(browser, live)
    alder.run_command("add cell south --channels 2")
    poll_until(lambda: attempt_ids)
    report_conflicts(120)
    poll_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#attempts svg"))
    assert "120, peak 120" in read_text(browser, "#attempts")
    assert "op6 and 113 more" in read_text(browser, "#attempts")
    assert "stalled" not in read_text(browser, "#attempts")
    press_button(browser, "attempts", "List all")
    press_button(browser, "participants", "Show all 121")
    wait_for_text(browser, "#participants", "op118\nop119")
    (attempt,) = live.run_coroutine(live.cooperative.client.get_status()).attempts
    assert len(run_command(live, f"attempts --participants {attempt.id}").splitlines()) == 121
    report_conflicts(7)
    wait_for_text(browser, "#attempts", "7, peak 120")
    monkeypatch.setattr(trends, "STALL_TIMEOUT_S", 0.5)
    wait_for_text(browser, "#attempts", "stalled for")
    assert re.search("120 .*7; stalled for .*\n.* and 101 more", run_command(live, "attempts"))

    press_button(browser, "attempts", "Cancel")
    answer_dialog(browser)
    wait_for_text(browser, "#changes", "alder 2 cancelled")
    assert "cancelled (the cooperative cancelled the attempt" in alder.run_command("status")
    monkeypatch.setattr(Host, "send_control", send_control)
    run_command(live, "solve")
    alder.run_command("get --wait")
