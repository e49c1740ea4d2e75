"""Runs the commands of docs/quickstart.md and docs/radios.md on real processes, and compares the output."""

import asyncio
import csv
import json
import re
import time

import pytest

from tests.support.journeys import ROOT


def read_blocks(page, language):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / "docs" / page).read_text(), re.DOTALL)


def read_steps(page):
    """Return each command of `page`, with its expected output in the following lines."""
    return re.split(r"^\$ ", "".join(read_blocks(page, "console")), flags=re.MULTILINE)[1:]


def normalize_line(line):
    """Epoch numbers and channels differ between runs."""
    return re.sub(r"\d+", "N", " ".join(line.split()))


@pytest.mark.timeout(300)
def test_quickstart(shell):
    assert read_blocks("quickstart.md", "csv") == [(shell.directory / "cells.csv").read_text()]
    steps = read_steps("quickstart.md")
    assert len(steps) > 20
    for step in steps:
        command, *expected_lines = step.splitlines()
        output = shell.run_line(command)
        missing = set(map(normalize_line, expected_lines)) - set(map(normalize_line, output.splitlines()))
        assert not missing, f"{command}\n{output}"
        for documented, actual in zip(
            *(re.findall(r"Epoch (\d+),", text) for text in (step, output)), strict=False
        ):
            shell.epochs.setdefault(documented, actual)

    with (shell.directory / "channels.csv").open(encoding="utf-8-sig", newline="") as file:
        rows = list(csv.DictReader(file))
    alder = {row["cell"]: int(row["channel"]) for row in rows}
    output = shell.run_line(f"chanmesh get --data-dir birch --epoch {rows[0]['epoch']} --json")
    birch = json.loads(output)["assignment"]
    assert set(alder) == {"north", "south", "core", "mast"}
    assert abs(alder["north"] - birch["east"]) >= 2 and abs(alder["north"] - alder["core"]) >= 2
    assert abs(birch["east"] - birch["west"]) == 3

    # The Python example of the API page, with the address and token that `chanmesh page` prints.
    url, token = re.fullmatch(r"(.*)/#operator=alder&token=(.*)\n", shell.run_line("chanmesh page")).groups()
    namespace = {}
    exec(read_blocks("api.md", "python")[0], namespace)
    assert asyncio.run(namespace["add_cell"](url, "alder", token))["south"] in (2, 9)

    # A change is saved without the coordinator, survives a restart, and is solved afterwards.
    shell.stop_job("coordinator.log")
    assert "stays saved" in shell.run_line(
        "chanmesh add cell kiosk --channels 7 --wait --timeout 1 # exit code 4"
    )
    shell.stop_job("alder.log")
    assert "is `chanmesh agent` running?" in shell.run_line("chanmesh get # exit code 1")
    shell.run_line("chanmesh agent 2> alder.log &")
    shell.run_line("chanmesh coordinator --listen 127.0.0.1:7410 2> coordinator.log &")
    assert json.loads(shell.run_line("chanmesh get --wait --json"))["assignment"]["kiosk"] == 7

    # After the loss of its store, an operator gets its channels again by applying its own file.
    shell.stop_job("birch.log")
    for path in (shell.directory / "birch").glob("store.sqlite*"):
        path.unlink()
    shell.run_line("chanmesh agent --data-dir birch 2> birch.log &")
    while "frozen" not in shell.run_line("chanmesh status --data-dir birch"):
        time.sleep(0.1)
    refusal = shell.run_line("chanmesh apply birch.toml --data-dir birch # exit code 2")
    assert "removes alder from shared_with of 'east'" in refusal  # The file predates `share`.
    shell.run_line("chanmesh apply birch.toml --data-dir birch --force --wait")
    # The file predates the consent, which the agent takes from its record.
    assert "ridge" in shell.run_line("chanmesh get neighbour-constraints --data-dir birch")
    shell.run_line("chanmesh get --wait")
    shell.run_line("chanmesh get")


@pytest.mark.timeout(300)
@pytest.mark.parametrize("shell", ["radios"], indirect=True)
def test_guide_to_a_confirmed_retuning(shell):
    def split_lines(text):
        return {tuple(line.split()) for line in text.splitlines()}

    assert read_blocks("radios.md", "csv") == [(shell.directory / "cells.csv").read_text()]
    for step in read_steps("radios.md"):
        command, _, expected = step.partition("\n")
        deadline = time.monotonic() + 30  # A read can precede the hook, or a neighbour's report.
        while not split_lines(expected) <= split_lines(output := shell.run_line(command)):
            is_read = command.split()[1] in ("get", "mode")
            assert is_read and time.monotonic() < deadline, f"{command}\n{output}"
        assert "Warning" not in output
    assert (shell.directory / "radios.log").read_text().endswith("north off\nnorth 1\n")
