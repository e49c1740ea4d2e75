"""The operator's commands against the real HTTP server and an in-memory agent."""

import csv
import json
import os
import subprocess
import sys
import threading
import time

import msgspec
import pytest
from click.testing import CliRunner

from chanmesh.agent.directory import Endpoints, OperatorDirectory
from chanmesh.cli.main import main
from chanmesh.errors import UndecidedError
from chanmesh.model.document import Cell
from chanmesh.model.explanation import Explanation, NeighbourConstraint
from chanmesh.model.parsing import apply_patch
from chanmesh.model.result import ConsentRequest, Retuning
from chanmesh.model.rules import Forbidden, MaxDistinct, Offset
from chanmesh.net import pki
from chanmesh.testing.launcher.keys import provision_operator
from tests.support.api_backend import DOCUMENT
from tests.support.live import poll_until


@pytest.fixture
def run_command(url, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    environment = {"CHANMESH_URL": url, "CHANMESH_OPERATOR": "alder", "CHANMESH_TOKEN": "token-of-alder"}

    def run_command(*arguments, exit_code=0, stdin=None):
        result = CliRunner().invoke(main, arguments, env=environment, input=stdin, catch_exceptions=False)
        assert result.exit_code == exit_code, result.output
        return result.output

    return run_command


def split_rows(output):
    return [line.split() for line in output.splitlines()]


def test_add_and_remove_entries(run_command, backend):
    run_command("add", "cell", "south", "--channels", "1-3,9", "--share-with", "birch")
    run_command("add", "rule", "few", "north", "south", "--type", "max-distinct", "--count", "1")
    run_command(
        "add", "constraint", "k2", "south", "birch/east", "--type", "forbidden", "--tuples", "1 2; 3 4"
    )
    assert backend.document.cells["south"] == Cell((1, 2, 3, 9), ("birch",))
    assert backend.document.rules["few"] == MaxDistinct(("north", "south"), 1)
    assert backend.document.constraints["k2"] == Forbidden(("south", "birch/east"), ((1, 2), (3, 4)))
    assert ["south", "1-3,9", "birch"] in split_rows(run_command("get", "cells"))
    assert "forbidden, tuples 1 2; 3 4" in run_command("get", "constraints")

    run_command(
        "add", "constraint", "k2", "south", "birch/east", "--type", "offset", "--distance", "0", "--replace"
    )
    assert backend.document.constraints["k2"] == Offset(("south", "birch/east"), 0)
    run_command("add", "cell", "south", "--channels", "3", "--replace")
    assert backend.document.cells["south"] == Cell((3,), ("birch",))

    assert "rules.few names it" in run_command("remove", "cell", "south", exit_code=2)
    assert "Remove constraint: k2" in run_command("remove", "cell", "south", "--cascade")
    assert json.loads(run_command("get", "document")) == DOCUMENT


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("add cell north --channels 1", "exists; pass --replace"),
        ("add cell south --channels 5-1", "descending"),
        ("add rule r2 nort core --distance 1", "did you mean 'north'"),
        ("add rule r2 north core", "missing required field 'distance'"),
        ("remove cell North", "did you mean 'north'"),
        ("share cor birch", "did you mean 'core'"),
        ("unshare north birch", "constraint 'k1' shares"),
        ("unshare north ceder", "did you mean 'cedar'"),
        ("accept birch", "no constraint of 'birch' waits"),
        ("apply missing.json", "missing.json: cannot read"),
        ("apply plan.xls", "CSV UTF-8"),
        ("apply a.json b.csv", "expected one JSON or TOML file"),
        ("get --epoch 1 --wait", "cannot be combined"),
    ],
)
def test_bad_input_exits_with_2_and_saves_nothing(run_command, backend, arguments, expected):
    assert expected in run_command(*arguments.split(), exit_code=2)
    assert backend.revision == 1


def test_apply_merges_tables_and_replaces_documents(run_command, backend, tmp_path):
    (tmp_path / "cells.csv").write_text("cell;channels\nnorth;1-3\nsouth;8,9\n")
    assert "Add cell: south" in run_command("apply", "cells.csv", "--dry-run", exit_code=5)
    assert backend.revision == 1
    run_command("apply", "cells.csv")
    assert backend.document.cells["north"] == Cell((1, 2, 3), ("cedar",))
    assert set(backend.document.cells) == {"north", "core", "south"}
    assert "No change" in run_command("apply", "cells.csv")
    assert backend.revision == 2
    output = run_command("apply", "cells.csv", "--replace", "--unshare")
    assert "Remove from shared_with of north: cedar" in output
    assert (set(backend.document.cells), backend.document.rules) == ({"north", "south"}, {})
    (tmp_path / "empty.csv").write_text("cell;channels\n")
    assert "remove every cell" in run_command("apply", "empty.csv", "--replace", exit_code=2)
    assert json.loads(run_command("apply", "-", "--json", stdin=json.dumps(DOCUMENT)))["revision"] == 4
    run_command("patch", "-", stdin='{"rules": {"r1": {"distance": 3}}}')
    assert backend.document.rules["r1"].distance == 3


def test_apply_of_an_older_document_withdraws_consent_only_on_request(run_command, backend):
    older = json.dumps(DOCUMENT)
    assert "Add to shared_with of core: birch" in run_command("share", "core", "birch")
    assert "removes birch from shared_with of 'core'" in run_command("apply", "-", stdin=older, exit_code=2)
    assert backend.document.cells["core"].shared_with == ("birch",)
    run_command("apply", "-", "--unshare", stdin=older)
    assert backend.document.cells["core"].shared_with == ()


def test_validate_needs_no_agent(tmp_path):
    path = tmp_path / "constraints.csv"
    path.write_text("constraint,type,cell,neighbour_cell,distance\nk1,offset,north,birch/east,2\n")
    result = CliRunner().invoke(main, ["validate", str(path)])
    assert result.exit_code == 0 and "1 constraint. Cell names were not checked" in result.output


def test_missing_data_directory_says_how_to_join(tmp_path):
    result = CliRunner().invoke(main, ["status", "--data-dir", str(tmp_path / "missing")])
    assert result.exit_code == 2 and "chanmesh join" in result.output


def test_concurrent_write_is_not_overwritten(run_command, backend):
    def write_first():
        backend.before_write = None
        backend.document = apply_patch(backend.document, {"cells": {"core": {"shared_with": ["elm"]}}})
        backend.revision += 1

    backend.before_write = write_first
    run_command("share", "core", "birch")
    assert backend.document.cells["core"].shared_with == ("elm", "birch")
    assert "saved revision is 3" in run_command("unshare", "core", "elm", "--if-revision", "2", exit_code=1)
    run_command("unshare", "core", "elm", "--if-revision", "3")
    assert backend.document.cells["core"].shared_with == ("birch",)


@pytest.mark.parametrize(
    ("assignment", "unbound", "exit_code"), [({"north": 1}, (), 0), (None, (), 3), ({"north": 1}, ("k1",), 5)]
)
def test_exit_code_follows_the_result(run_command, backend, tmp_path, assignment, unbound, exit_code):
    backend.after_write = lambda: backend.decide_epoch(assignment, unbound)
    output = run_command("share", "core", "birch", "--wait", "--json", exit_code=exit_code)
    assert output.encode().strip() == msgspec.json.encode(backend.results[2])
    run_command("get", exit_code=exit_code)
    run_command("export", "-o", "out.csv", exit_code=exit_code)
    assert f'"north",1,2,"{backend.results[2].status}"' in (tmp_path / "out.csv").read_text()


def test_timeout_names_whom_the_change_waits_for(run_command, backend):
    backend.status_fields = {"state": "blocked", "waiting_for": ("birch",)}
    output = run_command("share", "core", "birch", "--wait", "--timeout", "0.1", exit_code=4)
    assert "waiting for birch" in output and "Revision 2 stays saved" in output
    assert "Pending" in run_command("get", exit_code=4)
    backend.read_error = UndecidedError("the registry did not answer")
    run_command("get", exit_code=4)
    assert "later epochs are unknown" in run_command("status")


def test_accept_records_only_the_named_constraints(run_command, backend):
    requests = [("birch", "k8", "core"), ("birch", "k9", "nort"), ("elm", "k1\x1b[2J[red]", "core")]
    backend.status_fields = {
        "consent_requests": tuple(
            ConsentRequest(operator, name, cell, Offset(("east", f"alder/{cell}"), 1))
            for operator, name, cell in requests
        )
    }
    assert r"k1\x1b[2J[red]" in run_command("status")
    assert "did you mean 'north'" in run_command("accept", "birch", exit_code=2)
    run_command("accept", "birch", "k8")
    assert backend.document.accepted == {"birch/k8": Offset(("core", "birch/east"), 1)}
    assert backend.document.cells["core"].shared_with == ()


def test_diff_lists_retuned_added_and_removed_cells(run_command, backend):
    backend.decide_epoch({"north": 2, "south": 9})
    changes = json.loads(run_command("diff", "1", "--json"))["changes"]
    assert changes == {"north": [1, 2], "south": [None, 9], "core": [4, None]}
    backend.retunings = [Retuning(2, 0, "north", 1, 2, ("birch/k9",), cause="constraint")]
    assert "north moved because of constraint birch/k9" in run_command("diff")
    assert ["north", "1", "2"] in split_rows(run_command("diff"))
    backend.decide_epoch(None)
    assert json.loads(run_command("diff", "1", "3", "--json"))["changes"] == changes


def test_watch_skips_epochs_that_change_nothing(run_command, backend):
    def decide_epochs():
        for assignment in ({"north": 1, "core": 4}, {"north": 2, "core": 4}):
            while not backend.poll_count:
                time.sleep(0.01)
            backend.decide_epoch(assignment)
            time.sleep(0.1)

    threading.Thread(target=decide_epochs, daemon=True).start()
    lines = run_command("watch", "--count", "2", "--json").splitlines()
    assert [json.loads(line)["epoch"] for line in lines] == [1, 3]


def test_export_keeps_text_as_text(run_command, backend, tmp_path):
    names = ["=1+1", "+1", "-1", "@sum", "007", "1-5", "MAR1", "true"]
    backend.decide_epoch(dict.fromkeys([*names, 'Nörd, "a"'], 3))
    run_command("export", "-o", "out.csv")
    with (tmp_path / "out.csv").open(encoding="utf-8-sig", newline="") as file:
        channels = {row["cell"]: row["channel"] for row in csv.DictReader(file)}
    assert channels == dict.fromkeys([*(f"'{name}" for name in names), 'Nörd, "a"'], "3")


def test_explain_lists_entries_and_neighbours(run_command, backend):
    document = backend.document
    foreign = (NeighbourConstraint("cedar", "k9", Offset(("east", "alder/north"), 1)),)
    backend.explanation = Explanation(
        "alder", 2, 1, False, document.cells, document.rules, {}, foreign, ("cedar",)
    )
    output = run_command("explain")
    for expected in ("Epoch 2", "may be missing", "r1", "k9 of cedar", "Neighbours to call: cedar"):
        assert expected in output
    backend.explanation = Explanation("alder", 2, 1, True)
    assert "None of your entries takes part" in run_command("explain")


def test_token_is_not_sent_to_the_port_of_an_agent_that_has_ended(url, tmp_path):
    provision_operator(pki.Authority.create(), "alder", tmp_path, [])
    directory, arguments = OperatorDirectory(tmp_path), ["get", "--data-dir", str(tmp_path)]
    with subprocess.Popen([sys.executable, "-c", ""]) as ended:
        pass
    for pid, exit_code, text in ((os.getpid(), 0, "solved"), (ended.pid, 1, "has ended")):
        directory.write_endpoints(Endpoints(url.removeprefix("http://"), "", pid))
        result = CliRunner().invoke(main, arguments, env={"CHANMESH_TOKEN": "token-of-alder"})
        assert (result.exit_code, text in result.output) == (exit_code, True), result.output


def test_status_names_why_there_is_no_session(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    live.run_coroutine(live.cooperative.client.revoke_member("alder"))
    poll_until(lambda: "Coordinator  revoked: " in alder.run_command("status"))
