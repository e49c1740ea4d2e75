"""A preview names the refuted or blocked change that its save would release."""

from tests.support.cooperative import create_separation
from tests.support.live import poll_until


def test_preview_names_the_neighbour_whose_refutation_it_ends(live):
    alder = live.add_operator(
        "alder", cells={"a": {"channels": [1, 2], "locked": 1, "shared_with": ["birch"]}}
    )
    birch = live.add_operator(
        "birch", cells={"b": {"channels": [3]}}, constraints={"k": create_separation("b", "alder/a")}
    )
    assert "birch" not in alder.run_command("unlock a --dry-run")
    birch.run_command("add cell b --channels 1 --replace --wait", exit_code=3)
    assert "can release a refuted or blocked change that involves birch" in alder.run_command(
        "unlock a --dry-run"
    )
    assert "birch" not in alder.run_command("add cell c --channels 7 --dry-run")
    assert "can release" not in birch.run_command("add cell b --channels 4 --replace --dry-run")


def test_preview_names_the_neighbour_whose_change_it_may_unblock(live):
    alder = live.add_operator(
        "alder", cells={"a": {"channels": [1, 9], "locked": 1, "shared_with": ["birch"]}}
    )
    cedar = live.add_operator("cedar", cells={"c": {"channels": [2], "shared_with": ["birch"]}})
    constraints = {"k": create_separation("b", "alder/a"), "l": create_separation("b", "cedar/c")}
    birch = live.add_operator("birch", cells={"b": {"channels": [3]}}, constraints=constraints)
    cedar.stop_agent()
    birch.run_command("add cell b --channels 1-2 --replace", exit_code=None)
    poll_until(lambda: birch.read_json("status", None)["state"] == "blocked")
    poll_until(lambda: "blocked change that involves birch" in alder.run_command("unlock a --dry-run"))
    assert "birch" not in alder.run_command("add cell c --channels 7 --dry-run")
