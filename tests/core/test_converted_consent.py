"""Consent that a store of 0.2.0 implied, or that 0.3.0 was still recovering, outlasts the conversion."""

import pytest
from msgspec.msgpack import decode, encode

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.agent.storage.rows import HEADER_KEY, RESTORED_KEY
from chanmesh.migration.consent import ConvertingAgent
from chanmesh.migration.store import convert_store
from chanmesh.model.parsing import parse_document
from chanmesh.testing.simulator import agent_driver
from chanmesh.testing.simulator.store import SimulatedStore
from chanmesh.wire.control import NO_REVISION
from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT, assert_bound, save_document
from tests.core.test_lost_entries import commit_patch
from tests.support.cooperative import CONTRADICTION, LEADER, Cooperative, create_document, create_separation

DOCUMENT = create_document("a", [1], differs_from="b")
FAR = {"b/far": create_separation("x", "b/x", 3)}


@pytest.fixture(autouse=True)
def run_converting_agents(monkeypatch):
    monkeypatch.setattr(agent_driver, "Agent", ConvertingAgent)


def update_header(rows, **fields):
    return rows | {HEADER_KEY: encode(decode(rows[HEADER_KEY]) | fields)}


def create_cooperative():
    b = create_document("b", [5], "a") | {"constraints": {"far": create_separation("x", "a/x", 3)}}
    return Cooperative(DOCUMENT | {"accepted": FAR}, b)


@pytest.mark.parametrize("has_unapplied_constraint", [False, True])
def test_withdrawal_before_the_first_session_lasts(has_unapplied_constraint):
    cooperative = create_cooperative()
    cooperative.stop_agent("a", update_header(cooperative.agents["a"].store.rows, has_implied_consent=True))
    if has_unapplied_constraint:
        commit_patch(cooperative, "b", {"constraints": {"late": create_separation("x", "a/x", 2)}})
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.start_agent("a")
    save_document(cooperative, DOCUMENT | {"declined": FAR}, is_replacement=False)
    updates.discard()
    cooperative.run_for(20)
    assert cooperative.read_latest("b").unbound == ("far",)
    assert cooperative.read_latest("a").revision == 2 + has_unapplied_constraint


def test_backup_from_before_a_constraint_regains_the_implied_consent():
    cooperative = create_cooperative()
    backup = update_header(cooperative.agents["a"].store.rows, has_implied_consent=True)
    (key,) = (key for key in backup if key.startswith("document/"))
    link = decode(backup["link/b"])
    link[1][0][2] = []
    backup |= {key: encode(parse_document(DOCUMENT)), "link/b": encode(link), RESTORED_KEY: b""}
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [6]}}})
    cooperative.run_for(60)
    cooperative.stop_agent("a", backup)
    cooperative.start_agent("a")
    cooperative.run_for(20)
    assert cooperative.read_statuses() == {"solved"}
    assert list(cooperative.agents["a"].agent.document.accepted) == ["b/far"]


@pytest.mark.parametrize("variant", ["plain", "unapplied", "retuned", "saved_meanwhile", "refuted_meanwhile"])
@pytest.mark.parametrize("is_standing", [False, True])
def test_backup_with_outdated_links_adds_no_consent(is_standing, variant):
    """The conversion of the backup gives consent to `request`, which that of the store did not."""
    document = create_document("a", [1, 9], differs_from="b")
    constraints = {"far": create_separation("x", "a/x", 3), "request": create_separation("x", "a/x", 2)}
    b = create_document("b", [5], "a") | {"constraints": constraints}
    cooperative = Cooperative(document | {"accepted": FAR}, b)
    backup = update_header(cooperative.agents["a"].store.rows, has_implied_consent=True)
    (key,) = (key for key in backup if key.startswith("document/"))
    if variant == "unapplied":
        backup = update_header(backup, applied_epoch=0, state_epoch=0, in_force=NO_REVISION, values={})
        del backup["link/b"]
    converted = (
        create_document("a", [1, 9], "b", "b")
        if is_standing
        else document | {"accepted": FAR | {"b/request": create_separation("x", "b/x", 2)}}
    )
    channel = cooperative.read_latest("a").assignment["x"] if variant == "retuned" else 6
    for each in (channel, 5):
        commit_patch(cooperative, "b", {"cells": {"x": {"channels": [each]}}})
    cooperative.run_for(60)
    cooperative.stop_agent("a", backup | {key: encode(parse_document(converted)), RESTORED_KEY: b""})
    if is_offline := variant.endswith("meanwhile"):
        cooperative.stop_agent("b")
    cooperative.start_agent("a")
    if is_offline:
        patch = CONTRADICTION if variant == "refuted_meanwhile" else {"cells": {"p": {"channels": [1]}}}
        save_document(cooperative, merge_patch(converted, patch), is_replacement=False)
        cooperative.run_for(20)
        cooperative.agents["b"].start()
    agent, neighbour = (cooperative.agents[name].agent for name in "ab")
    expected_end = neighbour.links["a"].peer.declaration
    assert not cooperative.run_until(lambda: neighbour.links["a"].peer.declaration != expected_end, 60)
    result = cooperative.read_latest("b")
    assert (result.unbound, result.unverified) == (("request",), ())
    assert (list(agent.document.accepted), agent.document.cells["x"].shared_with) == (["b/far"], ())
    assert "p" in agent.document.cells if is_offline else agent.saved_revision == 1


def test_backup_of_format_1_adds_no_consent_after_the_neighbour_loses_its_disk():
    b = create_document("b", [5], "a") | {"constraints": {"request": create_separation("x", "a/x", 2)}}
    cooperative = Cooperative(DOCUMENT, b)
    backup = update_header(cooperative.agents["a"].store.rows, has_implied_consent=True)
    (key,) = (key for key in backup if key.startswith("document/"))
    converted = parse_document(create_document("a", [1], "b", "b"))
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [6]}}})
    cooperative.run_for(60)
    cooperative.stop_agent("a", backup | {key: encode(converted), RESTORED_KEY: b""})
    cooperative.stop_agent("b", {})
    for operator in "ab":
        cooperative.start_agent(operator)
    cooperative.clients.save_document(cooperative.documents["b"])
    cooperative.run_for(60)
    assert cooperative.read_latest("b").status != "solved"
    assert cooperative.agents["a"].agent.get_status().lost_revisions == (2, 2)
    save_document(cooperative, DOCUMENT)
    assert (cooperative.read_latest("a").status, cooperative.read_latest("b").unbound) == (
        "solved",
        ("request",),
    )
    results = [each[0] for (name, _), each in cooperative.history.results.items() if name == "b"]
    assert "solved" not in [each.status for each in results]


def test_backup_of_format_1_keeps_standing_consent_that_the_fingerprint_confirms():
    b = create_document("b", [5], "a") | {"constraints": {"request": create_separation("x", "a/x", 2)}}
    cooperative = Cooperative(create_document("a", [1], "b", "b"), b)
    backup = update_header(cooperative.agents["a"].store.rows, has_implied_consent=True)
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [6]}}})
    cooperative.run_for(60)
    cooperative.stop_agent("a", backup | {RESTORED_KEY: b""})
    cooperative.stop_agent("b", {})
    for operator in "ab":
        cooperative.start_agent(operator)
    cooperative.clients.save_document(cooperative.documents["b"])
    cooperative.run_for(60)
    assert cooperative.read_statuses() == {"solved"}


@pytest.mark.parametrize("is_returned", [False, True])
def test_recovery_of_0_3_0_continues(is_returned):
    """b has dropped the link, and holds only the acceptance. One that it has returned before is withdrawn."""
    cooperative = Cooperative(OTHER_DOCUMENT, create_document("b", [1], differs_from="a"))
    restored = {"consent/restored/b": encode(True)} if is_returned else {}
    added = {
        "a": {"consent/rejoin-epoch": encode(1), **restored},
        "b": {"consent/held/a": encode((1, [("a", ACCEPTED["b/a"])]))},
    }
    for operator, driver in cooperative.agents.items():
        rows = {key: row for key, row in driver.store.rows.items() if not key.startswith(("link/", "vote/"))}
        rows = update_header(rows, format_version=2) | added[operator]
        rows |= convert_store(SimulatedStore(rows))
        cooperative.stop_agent(operator, {key: row for key, row in rows.items() if row is not None})
    for operator in "ab":
        cooperative.start_agent(operator)
    cooperative.run_for(20)
    assert_bound(cooperative, not is_returned)
