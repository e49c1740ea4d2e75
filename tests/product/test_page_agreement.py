"""The operator's page, the commands and the API give the same states and causes, on real agents."""

import json
import ssl
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import get_args

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.model import glossary
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.clearance import CellState, ClearanceMode
from chanmesh.model.consent import ConsentState
from chanmesh.model.glossary import UNBOUND_CAUSES, UNVERIFIED_ADVICE
from chanmesh.model.result import AgentState, RetuningCause, UnboundCause
from tests.support.browser import Tunnel, press_button, read_text, type_text, wait_for_text
from tests.support.live import poll_until
from tests.support.pages import open_operator_page

PLAN = BandPlan(12_500, (Band(0, 19),), 409_750_000)


def create_separation(*cells, distance=1):
    return {"type": "separation", "cells": cells, "distance": distance}


def publish_band_plan(live, operator, plan):
    live.run_coroutine(live.cooperative.client.publish_band_plan(plan, is_forced=True))
    poll_until(lambda: operator.call_client(lambda client: client.get_band_plan()) == plan)


@pytest.fixture
def operators(live):
    """alder/x = 1 and birch/x = 2 must differ, and alder/y follows alder/x."""
    birch = live.add_operator(
        "birch", cells={"x": {"channels": [1, 2], "current": 2, "shared_with": ["alder"]}}
    )
    alder = live.add_operator(
        "alder",
        cells={"x": {"channels": [1, 2], "current": 1}, "y": {"channels": [11, 12]}},
        rules={"duplex": {"type": "offset", "cells": ["x", "y"], "distance": 10}},
        constraints={"k": create_separation("x", "birch/x")},
    )
    return alder, birch


def test_participant_sees_its_part_and_a_bystander_none(browser, live, operators):
    alder, birch = operators
    cedar = live.add_operator("cedar", cells={"z": {"channels": [1]}})
    birch.run_command("lock x --wait")
    alder.run_command("set x --locked 2 --wait", 3)
    open_operator_page(browser, birch)
    wait_for_text(browser, "#explanation", "Your part in another operator's unsatisfiable change")
    wait_for_text(browser, "#explanation table", "cell x locked to 2")
    assert "run `chanmesh explain`" in birch.run_command("status")
    open_operator_page(browser, cedar)
    wait_for_text(browser, "#summary", "leaves out the unsatisfiable changes of 1 operator")
    assert not read_text(browser, "#explanation") and "explain" not in cedar.run_command("status")


def test_causes_of_an_edit_a_neighbour_a_rule_and_the_band_plan(browser, live, operators):
    alder, birch = operators
    birch.run_command("set x --locked 1 --wait")
    assert "x moved because of your edit of its channels or lock." in birch.run_command("diff")
    assert (
        "x moved because of a move of birch (constraint k).\n"
        "y moved because of a move of birch (your rule duplex)."
    ) in alder.run_command("diff")
    open_operator_page(browser, alder)
    first, second = read_text(browser, "#retunings tbody").splitlines()
    assert first.endswith("birch (constraint k)") and second.endswith("birch (your rule duplex)")

    birch.run_command("unlock x --wait")
    alder.run_command("add cell z --channels 2 --wait")
    alder.run_command("add rule apart x z --distance 1 --wait")
    assert "x moved because of your rule apart." in alder.run_command("diff")
    assert "x moved because of a move of alder (constraint alder/k)." in birch.run_command("diff")

    alder.run_command("add cell w --channels 18,19 --current 19 --wait")
    publish_band_plan(live, alder, BandPlan(12_500, (Band(0, 18),), 409_750_000))
    wait_for_text(browser, "#retunings", "the band plan")
    assert alder.read_json("get retunings")[-1]["cause"] == "band_plan"


def test_each_unbound_constraint_has_its_own_cause(browser, live):
    peers = {name: live.add_operator(name, cells={"x": {"channels": [1]}}) for name in UNBOUND_CAUSES}
    peers["unverified"].stop_agent()
    peers["absent"].run_command("leave --yes")
    alder = live.add_operator("alder")
    constraints = {name: create_separation("x", f"{name}/x") for name in (*peers, "mistyped")}
    alder.apply_document(exit_code=5, cells={"x": {"channels": [1]}}, constraints=constraints)
    peers["declined"].run_command("decline alder --wait")
    peers["refuted"].run_command("accept alder --wait", 5)
    expected = {**{cause: [cause] for cause in UNBOUND_CAUSES}, "absent": ["absent", "mistyped"]}
    poll_until(lambda: alder.read_json("status")["unbound_causes"] == expected)
    open_operator_page(browser, alder)
    texts = [alder.run_command("status"), alder.run_command("get", 5), read_text(browser, "#summary")]
    for cause, names in expected.items():
        assert all(f"{', '.join(names)} ({UNBOUND_CAUSES[cause]})" in text for text in texts)
        assert f"{cause}/x separation, distance 1 {UNBOUND_CAUSES[cause]}" in read_text(browser, "#unbound")
    assert all(f"unverified ({UNVERIFIED_ADVICE})" in text for text in texts)


@pytest.fixture
def hub(live):
    """birch, cedar and elm each ask for one constraint on north, and birch also names an unknown cell."""
    hub = live.add_operator("alder", cells={"north": {"channels": [1, 5], "current": 1}})
    for name, channel in (("birch", 1), ("cedar", 7), ("elm", 8)):
        constraints = {"k": create_separation("x", "alder/north")}
        constraints |= {"typo": create_separation("x", "alder/nort")} if name == "birch" else {}
        live.add_operator(name).apply_document(
            exit_code=5, cells={"x": {"channels": [channel]}}, constraints=constraints
        )
    return hub


def test_request_with_an_unknown_cell_is_skipped(hub):
    assert "nort (you have no such cell)" in hub.run_command("get requests")
    assert "Skipped, because you have no such cell: birch/typo." in hub.run_command("accept birch --wait")
    assert list(hub.read_json("get accepted")) == ["birch/k"]
    assert "did you mean 'north'" in hub.run_command("accept birch", 2)
    hub.run_command("decline birch --wait")
    assert list(hub.read_json("get declined")) == ["birch/typo"]


def test_command_accepts_all_requests_after_one_local_preview(hub, monkeypatch):
    sent = []
    with monkeypatch.context() as patches:
        patches.setattr(hub.host, "send_peer", lambda *message: sent.append(message))
        output = hub.run_command("accept --all", 2)
        patches.setattr("chanmesh.cli.operator.consent.is_interactive", lambda: True)
        hub.run_command("accept --all", 1, "n\n")
    assert "north  1     5" in output and "pass --yes to accept 3 constraints of 3 neighbours" in output
    assert not sent and hub.read_json("status")["saved_revision"] == 1
    assert hub.read_json("accept --all --yes --wait")["revision"] == 2
    assert list(hub.read_json("get accepted")) == ["birch/k", "cedar/k", "elm/k"]


def test_page_accepts_all_requests_after_one_preview(browser, hub):
    open_operator_page(browser, hub)
    wait_for_text(browser, "#requests", "you have no such cell")
    press_button(browser, "requests", "Try accepting all 3")
    wait_for_text(browser, "#what-if-answer", "north 1 5")
    assert "Your cell Conflicts with\nnorth birch" in read_text(browser, "#what-if-answer")
    press_button(browser, "what-if-answer", "Save")
    wait_for_text(browser, "#notices", "Accepting 3 constraints of 3 neighbours: saved as revision 2")
    assert list(hub.read_json("get accepted")) == ["birch/k", "cedar/k", "elm/k"]


def test_first_document_has_a_preview_that_sends_nothing(browser, live, monkeypatch):
    alder, sent = live.add_operator("alder"), []
    monkeypatch.setattr(alder.host, "send_peer", lambda *message: sent.append(message))
    sections = {
        "cells": {"x": {"channels": [1], "shared_with": ["cedar"]}, "y": {"channels": [1, 2], "current": 1}},
        "rules": {"apart": create_separation("x", "y")},
        "constraints": {"k": create_separation("y", "birch/east")},
    }
    assert "Not checked: k." in alder.apply_document("--dry-run", 5, **sections)
    assert "Fits by itself" in alder.apply_document("--dry-run", cells=sections["cells"])
    answer = json.loads(alder.apply_document("--dry-run --json", 5, **sections))["what_if"]
    assert answer["retuned"] == {"y": [1, 2]}
    assert answer["requests"] == {
        "birch": {"constraints": ["k"], "cells": ["y"]},
        "cedar": {"constraints": [], "cells": ["x"]},
    }
    open_operator_page(browser, alder)
    browser.find_element(By.TAG_NAME, "summary").click()
    type_text(browser, "[name=patch]", json.dumps(sections))
    press_button(browser, "what-if", "Try")
    wait_for_text(browser, "#what-if-answer", "birch k y\ncedar \N{EN DASH} x")
    sections["rules"]["apart"]["distance"] = 2
    assert "apart" in alder.apply_document("--dry-run", 3, **sections)
    assert not sent


def test_second_half_of_a_swap_is_not_previewed_as_unsatisfiable(operators):
    alder, birch = operators
    for operator in operators:
        operator.run_command("lock x --wait")
    birch.run_command("set x --locked 1 --dry-run", 3)
    alder.run_command("set x --locked 2 --wait", 3)
    assert "the saved change of alder may end that conflict" in birch.run_command(
        "set x --locked 1 --dry-run", 4
    )
    birch.run_command("set x --locked 1 --wait")
    poll_until(lambda: alder.get_result().status == "solved")
    for operator in operators:
        assert "x moved because of your edit" in operator.run_command("diff")


def test_form_declares_a_directed_offset_and_ignores_the_search(browser, live, operators):
    alder, _ = operators
    publish_band_plan(live, alder, PLAN)
    open_operator_page(browser, alder)
    type_text(browser, "#search", "leftover")
    fields = {
        "cell": "mast",
        "channels": "0-9",
        "neighbour": "birch/x",
        "distance": "25 kHz",
        "constraint": "shift",
    }
    for name, text in fields.items():
        type_text(browser, f"[name={name}]", text)
    Select(browser.find_element(By.NAME, "requirement")).select_by_value("below")
    press_button(browser, "what-if", "Try")
    wait_for_text(browser, "#what-if-answer", "mast \N{EN DASH} 409.8 MHz")
    press_button(browser, "what-if-answer", "Save")
    wait_for_text(browser, "#notices", "saved as revision 2")
    assert alder.read_json("get --wait")["assignment"]["mast"] == 4

    patch = {
        "cells": {"mast": {"channels": ["409.8 MHz", 5]}},
        "constraints": {"shift": {"distance": "37.5 kHz"}},
    }
    assert alder.call_client(lambda client: client.run_what_if(patch=patch)).assignment["mast"] == 5
    alder.run_command("patch - --wait", stdin=json.dumps(patch))
    assert alder.read_json("get constraints")["shift"]["direction"] == "below"
    patch["constraints"]["shift"]["distance"] = "30 kHz"
    assert "constraint 'shift': distance is '30 kHz'" in alder.run_command("patch -", 2, json.dumps(patch))


def test_last_known_channels_are_given_without_a_coordinator(browser, live, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.2)
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    live.run_coroutine(live.cooperative.stop_replica())
    result = alder.read_json("get", 4)
    assert (result["status"], result["in_force"]["assignment"]) == ("unconfirmed", {"x": 7})
    assert "assignment" not in result
    assert f'"x",7,{result["epoch"]},"unconfirmed"' in alder.run_command("export", 4)
    open_operator_page(browser, alder)
    wait_for_text(browser, "#summary", "Result\nunconfirmed")
    wait_for_text(browser, "#cells", "Cell Last known Can use Shared with\nx 7 ")


def test_operator_that_left_is_told_so_and_gets_no_channels(browser, live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    alder.run_command("leave --yes")
    poll_until(lambda: alder.read_json("status")["state"] == "revoked")
    for line in ("get", "export", "diff"):
        output = alder.run_command(line, 4)
        assert "the operator has left" in output and "registry" not in output and "7" not in output
    open_operator_page(browser, alder)
    wait_for_text(browser, "#summary", "Agent\nrevoked")
    assert "x \N{EN DASH} " in read_text(browser, "#cells")


def create_tls_context(path):
    """Return a server's context with a self-signed certificate. Chromium does not take Ed25519."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    name = x509.Name.from_rfc4514_string("CN=proxy")
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now + timedelta(days=1))
    encoding = serialization.Encoding.PEM
    key_pem = key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    path.write_bytes(key_pem + builder.sign(key, hashes.SHA256()).public_bytes(encoding))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(path)
    return context


def test_both_pages_work_behind_a_tls_proxy(browser, live, hub, tmp_path):
    context = create_tls_context(tmp_path / "proxy.pem")
    browser.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
    endpoint, client = find_endpoint(hub.directory, None, None, None), live.cooperative.client
    with Tunnel(endpoint.url, context) as agent_proxy, Tunnel(client.url, context) as coordinator_proxy:
        open_operator_page(browser, hub, agent_proxy.url)
        press_button(browser, "requests", "Accept", "cedar")
        wait_for_text(browser, "#neighbour-constraints", "cedar/x north separation, distance 1 accepted")
        browser.get(f"{coordinator_proxy.url}/#token={client.token}")
        wait_for_text(browser, "#summary", "Unbound constraints\n3")
        type_text(browser, "#search", "ced")
        wait_for_text(browser, "#members", "cedar online")
        assert browser.current_url.startswith("https://")
        for proxy, token in ((agent_proxy, endpoint.token), (coordinator_proxy, client.token)):
            assert b"Signed " in proxy.request_bytes and token.encode() not in proxy.request_bytes


def test_offline_member_hinders_neither_a_preview_nor_a_revert(live):
    live.add_operator("birch", cells={"x": {"channels": [1]}}).stop_agent()
    alder = live.add_operator("alder")
    constraints = {"k": create_separation("x", "birch/x")}
    alder.apply_document(exit_code=5, cells={"x": {"channels": [1]}}, constraints=constraints)
    assert "The rest has a solution." in alder.run_command("add cell y --channels 2 --dry-run --local", 5)
    alder.run_command("add rule never x --type forbidden --tuples 1 --force --wait", 3)
    alder.run_command("revert --wait", 5)
    assert list(alder.read_json("get constraints")) == ["k"]


@pytest.mark.parametrize(
    ("names", "texts"),
    [
        (AgentState, glossary.AGENT_STATES),
        (UnboundCause, glossary.UNBOUND_CAUSES),
        (ConsentState, glossary.CONSENT_STATES),
        (RetuningCause, glossary.RETUNING_CAUSES),
        (CellState, glossary.CELL_STATES),
        (ClearanceMode, glossary.CLEARANCE_MODES),
    ],
)
def test_every_state_has_a_text_and_is_documented(names, texts):
    documentation = (Path(__file__).parents[2] / "docs/glossary.md").read_text()
    assert set(get_args(names)) == set(texts)
    assert [name for name in texts if f"`{name}`" not in documentation] == []
