"""A preview names the refuted change that its save would release."""

from tests.core.cooperative import create_separation


def test_preview_names_the_neighbour_whose_refutation_it_ends(live):
    alder = live.add_operator(
        "alder", cells={"a": {"channels": [1, 2], "locked": 1, "shared_with": ["birch"]}}
    )
    birch = live.add_operator(
        "birch", cells={"b": {"channels": [3]}}, constraints={"k": create_separation("b", "alder/a")}
    )
    assert "birch" not in alder.run_command("unlock a --dry-run")
    birch.run_command("add cell b --channels 1 --replace --wait", exit_code=3)
    assert "retries a refuted change that involves birch" in alder.run_command("unlock a --dry-run")
    assert "birch" not in alder.run_command("add cell c --channels 7 --dry-run")
    assert "retries" not in birch.run_command("add cell b --channels 4 --replace --dry-run")
