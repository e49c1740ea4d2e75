"""No radio starts into a conflict. The coordinator, each agent and each `watch` is a process of its own."""

import contextlib
import csv
import io
import itertools
import json
import os
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from chanmesh.net.http_client import create_session
from tests.support.hook_radios import TIMEOUT_S, Radios, read_cell, run_watch, wait_for_state
from tests.support.live import LiveOperator, poll_until
from tests.support.shell import Shell

_operator_numbers = itertools.count()


class ProcessOperator(LiveOperator):
    """Its agent is a process. Only the short commands run inside the test's process."""

    def __init__(self, shell, prefix):
        self.name = f"{prefix}{next(_operator_numbers)}"
        self.directory = shell.directory / self.name
        *_, command = shell.run("cooperative", "invite", self.name).stdout.splitlines()
        self.run_command(f"{command.removeprefix('chanmesh ')} --data-dir {self.directory}")
        addresses = ("--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0")
        self.process = shell.start(self.name, "agent", "--data-dir", self.name, *addresses)

    def wait_until_ready(self):
        poll_until(lambda: "State        idle" in self.run_command("status", exit_code=None))


@pytest.fixture(scope="module")
def shell(tmp_path_factory):
    with Shell(tmp_path_factory.mktemp("on_air")) as shell:
        shell.start_coordinator()
        yield shell


@pytest.fixture
def radios(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Radios(tmp_path)


@pytest.fixture
def start_watch(radios):
    with contextlib.ExitStack() as watches:
        yield lambda *arguments: watches.enter_context(radios.run_watch(*arguments))


@pytest.fixture
def operators(shell):
    alder, birch = ProcessOperator(shell, "alder"), ProcessOperator(shell, "birch")
    for operator in (alder, birch):
        operator.wait_until_ready()
    yield alder, birch
    for operator in (alder, birch):
        operator.process.kill()


class Pair:
    """alder's A is on 1 and birch's B on 2, and they must differ. birch's C is on 7, and has no link."""

    def __init__(self, operators, radios, start_watch, options="--confirm", b_channels=(2, 3)):
        self.alder, self.birch = alder, birch = operators
        self.a, self.b, self.c = f"{alder.name}/A", f"{birch.name}/B", f"{birch.name}/C"
        shared = {"channels": b_channels, "current": 2, "shared_with": [alder.name]}
        birch.apply_document(cells={"B": shared, "C": {"channels": [7, 8], "current": 7}})
        constraint = {"type": "separation", "cells": ["A", self.b], "distance": 1}
        alder.apply_document(cells={"A": {"channels": [1, 2], "current": 1}}, constraints={"k": constraint})
        self.watches = [start_watch(operator, options) for operator in operators]
        radios.wait_for_channels({self.a: 1, self.b: 2, self.c: 7})


def read_metric(operator, name):
    async def read_text(client):
        headers = {"Authorization": f"Bearer {(operator.directory / 'api-token').read_text().strip()}"}
        async with (
            create_session() as session,
            session.get(f"{client.url}/metrics", headers=headers) as reply,
        ):
            return await reply.text()

    prefix = f'chanmesh_agent_{name}{{operator="{operator.name}"}} '
    (line,) = (line for line in operator.call_client(read_text).splitlines() if line.startswith(prefix))
    return float(line.removeprefix(prefix))


def test_new_cell_without_room_stays_off(operators, radios, start_watch):
    fir, juniper = operators
    juniper.run_command("add cell J --channels 5 --wait")
    fir.run_command("add cell F --channels 1 --wait")
    start_watch(juniper), start_watch(fir)
    radios.wait_for_channels({f"{juniper.name}/J": 5, f"{fir.name}/F": 1})
    constraint = {"type": "separation", "cells": ["N", f"{juniper.name}/J"], "distance": 1}
    patch = json.dumps({"cells": {"N": {"channels": [5]}}, "constraints": {"nj": constraint}})

    preview = fir.run_command("patch - --dry-run", 5, patch)
    assert "Not checked: nj." in preview and "fits" not in preview.casefold()
    assert "Do not use the targets of these cells yet: N." in fir.run_command("patch - --wait", 5, patch)
    assert radios.wait_for_event(fir, unenforced=["nj"])["assignment"] == {"F": 1}
    rows = {
        row["cell"]: row
        for row in csv.DictReader(io.StringIO(fir.run_command("export", 5).split("\n", 2)[2]))
    }
    assert [(rows[cell]["state"], rows[cell]["may_transmit"]) for cell in "FN"] == [
        ("on_air", "yes"),
        ("needs_consent", "no"),
    ]
    assert rows["N"]["waiting_for"] == f"consent of {juniper.name} to nj"

    juniper.run_command(f"accept {fir.name} nj --wait", exit_code=None)
    assert not read_cell(fir, "N").may_transmit
    fir.run_command("add cell N --channels 5,6 --replace --wait", exit_code=None)
    radios.wait_for_channels({f"{fir.name}/N": 6})
    radios.check_separation(f"{fir.name}/N", f"{juniper.name}/J")


@pytest.mark.parametrize("options", ["--confirm", "--confirm --per-cell"])
def test_failed_radio_is_visible_and_delays_only_the_cell_that_needs_its_channel(
    operators, radios, start_watch, options
):
    pair = Pair(operators, radios, start_watch, options)
    alder, birch = operators
    radios.set_fault(pair.b, "broken")
    alder.run_command("set A --locked 2 --wait")
    wait_for_state(birch, "B", "failed", on_air=2, target=3)
    (blocker,) = wait_for_state(alder, "A", "waiting", on_air=1, may_transmit=False).waiting_for
    assert (blocker.operator, blocker.cell, blocker.constraint) == (birch.name, "B", "k")
    for line in ("get", "get cells", "status"):
        assert f"only on 1 {pair.b}" in " ".join(alder.run_command(line).split())
    poll_until(lambda: "The retuning of these cells failed" in birch.run_command("get"), TIMEOUT_S)
    poll_until(lambda: read_metric(birch, "failed_retunings") == 1, TIMEOUT_S)
    assert "Not retuned to the target: B." in birch.run_command("set B --current 2")

    birch.run_command("set C --locked 8 --wait")
    wait_for_state(birch, "C", "on_air", on_air=8)
    pair.watches[1].kill()
    birch.run_command("set C --locked 7 --wait")
    start_watch(birch, options)
    wait_for_state(birch, "C", "on_air", on_air=7)
    assert radios.read_channels() == {pair.a: 1, pair.b: 2, pair.c: 7}

    radios.set_fault(pair.b, "broken", is_present=False)
    birch.run_command("confirm B --channel 2")  # This ends the delay before the next try.
    wait_for_state(alder, "A", "on_air", on_air=2)
    assert read_metric(birch, "failed_retunings") == 0
    radios.check_separation(pair.a, pair.b)


def test_each_radio_gets_its_own_channel_while_other_constraints_are_not_enforced(
    operators, radios, start_watch
):
    hub, birch = operators
    birch.apply_document(cells={"B": {"channels": [9], "current": 9}})
    cells = {"old": {"channels": [1, 2], "current": 1}, "free": {"channels": [3]}, "new": {"channels": [4]}}
    constraints = {
        cell: {"type": "separation", "cells": [cell, f"{birch.name}/B"], "distance": 1}
        for cell in ("old", "new")
    }
    hub.apply_document(exit_code=5, cells=cells, constraints=constraints)
    start_watch(hub, "--confirm --per-cell")
    wait_for_state(hub, "free", "on_air")
    may_transmit = {name: cell["may_transmit"] for name, cell in hub.read_json("get", 5)["cells"].items()}
    assert may_transmit == {"old": True, "free": True, "new": False}

    hub.run_command("set old --locked 2 --wait", exit_code=5)
    wait_for_state(hub, "old", "on_air", on_air=2)
    hub.run_command("add rule never free --type forbidden --tuples 3 --force --wait", exit_code=3)
    assert all(hub.read_json("get", 3)["cells"][cell]["may_transmit"] for cell in ("old", "free"))
    hub.run_command("revert --wait", exit_code=5)
    birch.run_command(f"accept {hub.name} new --wait")
    radios.wait_for_channels({f"{hub.name}/new": 4})
    events = radios.read_events(hub)
    assert not any(event["is_enforced"] or "assignment" in event for event in events)
    assert None not in [channel for event in events for channel in event["transmit"].values()]
    assert radios.read_channels() == {f"{hub.name}/old": 2, f"{hub.name}/free": 3, f"{hub.name}/new": 4}


def test_slow_radio_delays_its_neighbour_and_no_other_cell(operators, radios, start_watch):
    pair = Pair(operators, radios, start_watch, "--confirm --per-cell")
    alder, birch = operators
    radios.set_fault(pair.b, "slow")
    alder.run_command("set A --locked 2 --wait")
    radios.wait_for_event(birch, transmit={"B": 3})
    birch.run_command("set C --locked 8 --wait")
    wait_for_state(birch, "C", "on_air", on_air=8)
    assert (read_cell(alder, "A").state, read_cell(birch, "B").state) == ("waiting", "retune_due")
    radios.set_fault(pair.b, "slow", is_present=False)
    radios.wait_for_channels({pair.a: 2, pair.b: 3})
    radios.check_separation(pair.a, pair.b)


@pytest.mark.parametrize("options", ["--confirm", "--confirm --per-cell"])
def test_swap_turns_one_cell_off_first(operators, radios, start_watch, options):
    pair = Pair(operators, radios, start_watch, options, b_channels=(1, 2))
    pair.alder.run_command("set A --locked 2 --wait")
    radios.wait_for_channels({pair.a: 2, pair.b: 1})
    (stopped, off), (moved, _), (restarted, _) = radios.read_log()[3:]
    assert off is None and stopped == restarted != moved
    radios.check_separation(pair.a, pair.b)


def test_cell_retunes_only_in_its_window_and_its_neighbour_waits(operators, radios, start_watch):
    def format_window(start_hours, end_hours):
        now = datetime.now(UTC) + timedelta(hours=8)
        start, end = (now + timedelta(hours=hours) for hours in (start_hours, end_hours))
        return f"'{start:%H:%M}-{end:%H:%M} Asia/Shanghai'"

    pair = Pair(operators, radios, start_watch)
    alder, birch = operators
    birch.run_command(f"set B --window {format_window(2, 4)} --wait")
    alder.run_command("set A --locked 2 --wait")
    opens_at = wait_for_state(birch, "B", "scheduled", on_air=2, may_transmit=False).opens_at
    assert 1.9 < (opens_at - datetime.now(UTC).timestamp()) / 3600 <= 2
    assert "its window at" in birch.run_command("get")
    wait_for_state(alder, "A", "waiting")
    assert radios.read_channels() == {pair.a: 1, pair.b: 2, pair.c: 7}
    birch.run_command(f"set B --window {format_window(-1, 1)}")
    radios.wait_for_channels({pair.a: 2, pair.b: 3})
    radios.check_separation(pair.a, pair.b)


def test_cell_that_waits_for_a_neighbour_delays_no_other_cell_of_its_operator(operators, radios, start_watch):
    pair = Pair(operators, radios, start_watch, b_channels=(1, 2))
    pair.alder.run_command("add cell A --channels 1,3 --replace --wait")
    radios.set_fault(pair.a, "broken")
    pair.birch.run_command("set B --locked 1 --wait")
    wait_for_state(pair.alder, "A", "failed")
    pair.birch.run_command("set C --locked 8 --wait")
    wait_for_state(pair.birch, "C", "on_air", on_air=8)
    event = radios.wait_for_event(pair.birch, changes={"C": [7, 8]})
    assert (event["assignment"], event["transmit"]) == ({"C": 8}, {"B": 2, "C": 8})
    radios.set_fault(pair.a, "broken", is_present=False)
    radios.wait_for_channels({pair.a: 3, pair.b: 1})
    radios.check_separation(pair.a, pair.b)


def test_hung_command_is_killed_and_delays_no_other_cell_any_longer(operators, radios, start_watch):
    pair = Pair(operators, radios, start_watch, "--confirm --exec-timeout 2")
    radios.set_fault(pair.b, "slow")
    pair.birch.run_command("set B --locked 3 --wait")
    wait_for_state(pair.birch, "B", "failed")
    pair.birch.run_command("set C --locked 8 --wait")
    radios.wait_for_channels({pair.b: 2, pair.c: 8})
    pair.watches[1].terminate()
    pair.watches[1].wait(TIMEOUT_S)
    with pytest.raises(ProcessLookupError):
        poll_until(lambda: os.killpg(pair.watches[1].pid, 0), TIMEOUT_S)
    assert "manual" in pair.birch.run_command("mode manual")  # The signal has released the lease.


def test_state_file_without_runs_tells_the_agent_which_radio_lags(operators, radios, start_watch, tmp_path):
    alder, birch = operators
    birch.apply_document(cells={"B": {"channels": [2], "current": 2, "shared_with": [alder.name]}})
    constraint = {"type": "separation", "cells": ["A", f"{birch.name}/B"], "distance": 1}
    alder.apply_document(cells={"A": {"channels": [1], "current": 1}}, constraints={"k": constraint})
    state = {"operator": birch.name, "epoch": 1, "assignment": {"B": 1}}
    (tmp_path / f"{birch.name}.state").write_text(json.dumps(state))
    radios.set_fault(f"{birch.name}/B", "broken")
    start_watch(birch)
    wait_for_state(birch, "B", "failed", on_air=1, claims=(1, 2))


def test_command_that_outlasts_the_timeout_succeeds_in_a_retry(operators, radios):
    alder, _ = operators
    alder.apply_document(cells={"A": {"channels": [1]}})
    with run_watch(alder, "sleep 1.5", "--confirm --exec-timeout 1"):
        wait_for_state(alder, "A", "on_air")
    assert "killed after 1 s" in Path("stderr.txt").read_text()
