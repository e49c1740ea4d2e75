"""Onboarding in the observation mode and its cut-over, on real processes and in a browser."""

from tests.support.browser import answer_dialog, press_button, wait_for_text
from tests.support.hook_radios import Radios
from tests.support.live import poll_until
from tests.support.processes import ProcessCooperative


def test_conflicts_are_listed_until_the_cut_over_moves_one_cell_once(shell, browser, monkeypatch):
    monkeypatch.chdir(shell.directory)
    cooperative, radios = ProcessCooperative(shell, "alder", "birch"), Radios(shell.directory)
    cooperative.run_command("cooperative", "mode observe")
    cooperative.apply_document(
        "birch", cells={name: {"channels": [each], "current": each} for name, each in (("y", 1), ("z", 2))}
    )
    cooperative.write_file("sites.csv", "cell,channels,current\nx,1-3,1\nmast,7,\n")
    cooperative.write_file(
        "limits.csv",
        "constraint,type,cell,neighbour_cell,distance\nky,separation,x,birch/y,1\nkz,separation,x,birch/z,1\n",
    )
    cooperative.run_command("alder", "apply sites.csv limits.csv --wait", exit_code=5)
    assert "Violated on the air until the cut-over: alder/ky" in cooperative.run_command(
        "birch", "accept alder ky --dry-run"
    )
    cooperative.run_command("birch", "accept alder ky --wait", exit_code=5)
    cooperative.run_command("birch", "accept alder kz --wait", exit_code=5)

    cooperative.restart_all()
    result = cooperative.read_json("alder", "get", exit_code=5)
    assert (result["assignment"]["x"], result["conflicts"], result["cells"]["mast"]["may_transmit"]) == (
        1,
        ["ky"],
        False,
    )
    (conflict,) = cooperative.read_json("birch", "get conflicts")
    assert (conflict["name"], conflict["channels"]) == ("alder/ky", {"y": 1, "alder/x": 1})
    assert "x on 1, birch/y on 1" in cooperative.run_command("alder", "get conflicts")
    assert "partial: it has 1 conflict" in cooperative.run_command("cooperative", "status")
    assert "--yes" in cooperative.run_command("cooperative", "mode enforce", exit_code=2)
    cooperative.open_page(browser, "birch")
    wait_for_text(browser, "#conflicts", "alder/x on 1, y on 1")

    with radios.run_watch(cooperative.operators["alder"]):
        radios.wait_for_event(
            cooperative.operators["alder"], unenforced=["ky"], transmit={"x": 1}, changes={}
        )
        cooperative.open_page(browser, "cooperative")
        wait_for_text(browser, "#summary", "The channels on the air violate 1 constraint.")
        press_button(browser, "mode", "Cut over")
        assert "to end 1 conflict" in answer_dialog(browser)
        radios.wait_for_channels({"alder/x": 3, "alder/mast": 7})
    assert poll_until(lambda: cooperative.read_json("cooperative", "status")["verdict"] == "solved")
    assert [(each["cell"], each["channel"]) for each in cooperative.read_json("alder", "get retunings")] == [
        ("x", 3)
    ]
    assert cooperative.read_json("birch", "get --wait")["status"] == "solved"


def test_confirmed_channel_starts_and_ends_a_conflict_at_both_ends(shell, monkeypatch):
    monkeypatch.chdir(shell.directory)
    cooperative = ProcessCooperative(shell, "alder", "birch")
    cooperative.run_command("cooperative", "mode observe")
    cooperative.apply_document(
        "birch", cells={"y": {"channels": [1], "current": 1, "shared_with": ["alder"]}}
    )
    cooperative.write_file("sites.csv", "cell,channels,current\nx,1-3,1\n")
    cooperative.write_file(
        "limits.csv", "constraint,type,cell,neighbour_cell,distance\nk,separation,x,birch/y,1\n"
    )
    cooperative.run_command("alder", "apply sites.csv limits.csv --wait", exit_code=5)

    cooperative.run_command("alder", "confirm x --channel 3")
    cooperative.run_command("alder", "apply sites.csv limits.csv --wait")  # Its `current` is unchanged.
    assert cooperative.read_json("alder", "get")["assignment"] == {"x": 3}
    assert cooperative.read_json("birch", "get")["status"] == "solved"

    cooperative.run_command("alder", "set x --current 1 --wait", exit_code=5)
    assert cooperative.read_json("birch", "get", exit_code=5)["conflicts"] == ["alder/k"]
    cooperative.run_command("alder", "set x --current 2 --wait")

    cooperative.run_command("alder", "confirm x --channel 1")
    assert cooperative.read_json("alder", "get --wait", exit_code=5)["conflicts"] == ["k"]
    assert cooperative.read_json("birch", "get", exit_code=5)["conflicts"] == ["alder/k"]
    assert "partial: it has 1 conflict" in cooperative.run_command("cooperative", "status")


def test_locked_cell_is_observed_on_another_channel_only_once_it_is_unlocked(shell):
    cooperative = ProcessCooperative(shell, "alder")
    cooperative.run_command("cooperative", "mode observe")
    poll_until(lambda: cooperative.read_json("alder", "status").get("is_observing"))
    cooperative.apply_document("alder", cells={"x": {"channels": [1, 2, 3], "current": 1, "locked": 1}})
    for options in ("", "--dry-run"):
        output = cooperative.run_command("alder", f"set x --current 2 {options}", exit_code=1)
        assert "nothing was saved. Unlock the cell" in output
    assert "Unlock a cell" in cooperative.run_command("alder", "confirm x --channel 3")
    assert cooperative.read_json("alder", "get --wait")["assignment"] == {"x": 1}
    cooperative.run_command("alder", "unlock x --wait")
    assert cooperative.read_json("alder", "get --wait")["assignment"] == {"x": 3}
