"""Stores of format 3 in the states that no released fixture has. `tests/compatibility` opens the fixtures."""

import pytest
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from chanmesh.core.agent.held.selector import VariantSelector
from chanmesh.core.agent.link.state import Link
from chanmesh.core.agent.storage.history import History
from chanmesh.core.io import format_number
from chanmesh.core.leader.shared_records import HEAD_PREFIX, PAGE_PREFIX
from chanmesh.core.transaction import MemoryRows, Transaction
from chanmesh.errors import ConflictError
from chanmesh.migration.consent import add_implied_consent, merge_consent
from chanmesh.migration.converting_agent import ConvertingAgent
from chanmesh.migration.history import convert_history
from chanmesh.migration.store import convert_store
from chanmesh.model.parsing import parse_document
from chanmesh.model.rules import Separation
from chanmesh.testing.simulator import agent_driver
from chanmesh.testing.simulator.store import SimulatedStore
from chanmesh.wire.declaration import Declaration
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document
from tests.support.losses import (
    FLEXIBLE_DOCUMENT,
    GRANTS,
    commit_patch,
    confirm_frozen_members,
    create_request,
    find_result,
    restart_agent,
    start_agents,
)
from tests.support.old_stores import stop_agents, upgrade_store
from tests.support.terms import assert_earlier_distance, create_accepted_constraint, declare_distance


@pytest.fixture(autouse=True)
def run_converting_agents(monkeypatch):
    monkeypatch.setattr(agent_driver, "Agent", ConvertingAgent)


@pytest.mark.parametrize("has_list", [False, True], ids=["0.5.0", "0.6.0"])
def test_terms_that_bind_at_an_upgrade_keep_binding_without_a_repair(has_list):
    cooperative = create_accepted_constraint()
    declare_distance(cooperative, 2)
    declare_distance(cooperative, 1)
    commit_patch(cooperative, "b", {"accepted": {"a/k": {"distance": 2}}})
    stop_agents(cooperative)
    for operator in "ab":
        upgrade_store(cooperative, operator, has_list)
    epoch_count = len(cooperative.history.epochs)
    start_agents(cooperative, "ab")
    assert len(cooperative.history.epochs) == epoch_count
    assert_earlier_distance(cooperative, 2)


@pytest.mark.parametrize(
    "fields", [{"lost_revision": 2}, {"standing": 1, "copy_check": 1}, {"outdated": "a"}]
)
def test_recovery_that_relied_on_copies_becomes_a_freeze(fields):
    cooperative = create_accepted_constraint()
    stop_agents(cooperative)
    upgrade_store(cooperative, "a", **fields)
    upgrade_store(cooperative, "b", outdated=fields.get("outdated", ""))
    assert bool(decode(cooperative.agents["b"].store.rows["link/a"], type=Link).state) == (
        "outdated" in fields
    )
    start_agents(cooperative, "ab")
    assert cooperative.agents["a"].agent.get_status().state == "frozen"
    cooperative.confirm_document("a")
    assert cooperative.wait_for_commit("a", 10)
    assert cooperative.read_statuses() == {"solved"}


def test_flags_of_a_finished_recovery_freeze_nobody():
    cooperative = create_accepted_constraint()
    stop_agents(cooperative)
    upgrade_store(cooperative, "a", copy_check=2, awaits_consent=True)
    start_agents(cooperative, "ab")
    assert cooperative.read_statuses() == {"solved"}


@pytest.mark.parametrize("has_implied_consent", [False, True], ids=["format 3", "format 1"])
def test_backup_from_before_the_upgrade_resumes_unless_its_conversion_derives_consent(has_implied_consent):
    cooperative = create_accepted_constraint()
    stop_agents(cooperative)
    backup = cooperative.take_backup("a")
    upgrade_store(cooperative, "a", has_implied_consent=has_implied_consent)
    start_agents(cooperative, "ab")
    cooperative.replace_leader(has_continuity=False)  # The record takes the converted store's new stamp.
    cooperative.run_for(10)
    cooperative.restore_backup("a", backup)
    upgrade_store(cooperative, "a", has_implied_consent=has_implied_consent)
    start_agents(cooperative, "a")
    assert cooperative.is_frozen("a") == has_implied_consent
    assert getattr(cooperative.read_latest("a"), "status", None) == (
        None if has_implied_consent else "solved"
    )


def test_proof_that_uses_earlier_terms_of_0_5_0_is_derived_again():
    cooperative = create_accepted_constraint()
    declare_distance(cooperative, 1)
    cooperative.set_channels("a", [4])
    stop_agents(cooperative)
    for operator in "ab":
        assert cooperative.agents[operator].store.scan("proof/")
        upgrade_store(cooperative, operator, has_list=False)
        assert not cooperative.agents[operator].store.scan("proof/")
    start_agents(cooperative, "ab")
    assert cooperative.read_latest("a").status == "unsatisfiable"


def test_decision_before_the_first_session_outlasts_the_consent_that_format_1_implied():
    old = parse_document(create_document("a", [1], differs_from="b"))
    requests = tuple(
        (name, Separation(("x", "a/x"), distance)) for name, distance in (("far", 3), ("late", 2))
    )
    converted = add_implied_consent(old, {"b": Declaration(bytes(16), ("x",), requests)})
    saved = replace(old, declined={"b/far": converted.accepted["b/far"]})
    assert list(merge_consent(saved, old, converted).accepted) == ["b/late"]


def test_refuted_result_of_0_5_0_gains_its_lists_only_in_a_new_epoch():
    cooperative = create_accepted_constraint()
    declare_distance(cooperative, 1)
    cooperative.patch_document("a", CONTRADICTION)
    stop_agents(cooperative)
    driver, epoch = cooperative.agents["a"], cooperative.history.epochs[-1].number
    driver.store.rows.update({key: encode(decode(row)[:9]) for key, row in driver.store.scan("history/")})
    upgrade_store(cooperative, "a")
    cooperative.replace_leader(has_continuity=False)
    start_agents(cooperative, "ab")
    assert (driver.agent.get_result(epoch).status, driver.agent.get_result(epoch).unbound) == (
        "unsatisfiable",
        (),
    )
    assert driver.agent.get_result().unbound == driver.agent.history.find_next_result(epoch).unbound == ("k",)


def test_retunings_of_earlier_releases_are_listed():
    entries = [(1, 1, {"x": 1}), (2, 1, {"x": 2}), (3,), (4, 1, {"x": 3}, (), (), (), 0, [("x", 2, ("k",))])]
    rows = MemoryRows({f"history/{format_number(entry[0])}": encode(entry) for entry in entries})
    convert_history(transaction := Transaction(rows))
    history = History("a", Transaction(MemoryRows(transaction.take_writes())), 10)
    moves = [
        (each.epoch, each.previous_channel, each.channel, each.cause) for each in history.list_retunings()
    ]
    assert moves == [(2, 1, 2, "unknown"), (4, 2, 3, "constraint")]
    assert history.bounds.get_bounds(None, 4).removal_epoch == 3


def test_backup_without_a_list_of_earlier_terms_takes_them_from_the_record():
    cooperative = create_accepted_constraint()
    declare_distance(cooperative, 2)
    commit_patch(cooperative, "b", {"accepted": {"a/k": {"distance": 2}}})
    cooperative.run_for(15)
    backup = cooperative.take_backup("a")
    commit_patch(cooperative, "b", {"accepted": {"a/k": {"distance": 3}}})
    stop_agents(cooperative)
    for operator in "ab":
        upgrade_store(cooperative, operator, has_list=False)
    start_agents(cooperative, "ab")
    cooperative.replace_leader(has_continuity=False)  # The record takes the converted store's new stamp.
    cooperative.run_for(10)
    cooperative.restore_backup("a", backup)
    upgrade_store(cooperative, "a", has_list=False)
    start_agents(cooperative, "a")
    assert not cooperative.is_frozen("a")
    assert_earlier_distance(cooperative, 3)


@pytest.mark.parametrize("is_stranger_online", [False, True])
def test_lost_member_protects_an_offline_neighbour_that_the_registry_cannot_name(is_stranger_online):
    """A registry of 0.3.0 has no neighbours' names, and a and b have had no session since its upgrade."""
    cooperative = create_request(create_document("c", [7]))
    commit_patch(cooperative, "a", GRANTS["accepted"])
    for operator in "abc":
        cooperative.stop_agent(operator)
    cooperative.cluster.leader.crash()
    rows = cooperative.cluster.registry
    for key in [key for key in rows if key.startswith(("neighbours/", HEAD_PREFIX, PAGE_PREFIX))]:
        del rows[key]
    cooperative.cluster.elect_leader(True)
    cooperative.lose_disk("a", has_key=False)
    start_agents(cooperative, "ca" if is_stranger_online else "a")
    with pytest.raises(ConflictError, match=r"without an answer from b( and 1 more)?;"):
        cooperative.confirm_document("a", FLEXIBLE_DOCUMENT)
    start_agents(cooperative, "bc")
    cooperative.confirm_document("a", FLEXIBLE_DOCUMENT)
    assert cooperative.wait_for_commit("a", 30)
    assert cooperative.read_statuses() == {"solved"}
    assert cooperative.read_latest("a").assignment == {"x": 2}


@pytest.mark.parametrize("has_implied_consent", [False, True], ids=["format 3", "format 1"])
def test_backup_gives_its_channels_for_no_epoch_whose_vote_it_lacks(has_implied_consent):
    cooperative = create_request()
    commit_patch(cooperative, "a", GRANTS["accepted"])
    backup = cooperative.take_backup("a")
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [2]}}})
    moved = cooperative.read_latest("a")
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    assert (moved.assignment, cooperative.read_latest("a").assignment) == ({"x": 1}, {"x": 2})
    cooperative.run_for(15)  # The registry drops the acknowledged log.
    cooperative.restore_backup("a", backup)
    upgrade_store(cooperative, "a", has_implied_consent=has_implied_consent)
    start_agents(cooperative, "a")
    confirm_frozen_members(cooperative, "a")
    assert cooperative.read_statuses() == {"solved"}
    assert find_result(cooperative, "a", moved.epoch) is None


def upgrade_beside_held_consent(rejoin_epoch):
    """Under 0.3.0, a has lost its acceptance of b/a, and b holds it since the reset in epoch 1."""
    cooperative = create_request()
    stop_agents(cooperative)
    held = encode((1, [("a", GRANTS["accepted"]["accepted"]["b/a"])]))
    added = {"a": {"consent/rejoin-epoch": encode(rejoin_epoch)}, "b": {"consent/held/a": held}}
    for operator, driver in cooperative.agents.items():
        rows = {key: row for key, row in driver.store.rows.items() if not key.startswith(("link/", "stamp/"))}
        rows |= {key: encode(decode(row)[:10]) for key, row in rows.items() if key.startswith("history/")}
        rows |= {"header": encode(decode(rows["header"]) | {"format_version": 2}), **added[operator]}
        rows |= convert_store(SimulatedStore(rows))
        driver.store = SimulatedStore({key: row for key, row in rows.items() if row is not None})
    start_agents(cooperative, "ab")
    return cooperative


def test_acceptance_that_0_3_0_kept_for_a_lost_disk_returns_once():
    cooperative = upgrade_beside_held_consent(rejoin_epoch=1)
    assert cooperative.read_statuses() == {"solved"}
    assert list(cooperative.agents["a"].agent.document.accepted) == ["b/a"]
    cooperative.clients.save_document(FLEXIBLE_DOCUMENT)
    restart_agent(cooperative, "a")
    cooperative.run_for(30)
    assert cooperative.read_latest("b").unbound == ("a",)


@pytest.mark.parametrize("rejoin_epoch", [0, 2], ids=["no rejoin", "another reset"])
def test_acceptance_that_0_3_0_kept_for_another_disk_becomes_a_request_again(rejoin_epoch):
    cooperative = upgrade_beside_held_consent(rejoin_epoch)
    result = cooperative.read_latest("b")
    assert (result.status, result.unbound) == ("incomplete", ("a",))
    assert [each.name for each in cooperative.agents["a"].agent.get_status().consent_requests] == ["a"]
    commit_patch(cooperative, "a", GRANTS["accepted"])
    assert cooperative.read_statuses() == {"solved"}


def test_member_has_the_results_of_the_epochs_before_its_upgrade():
    cooperative = create_accepted_constraint()
    stop_agents(cooperative)
    for operator in "ab":
        upgrade_store(cooperative, operator)
    cooperative.replace_leader(has_continuity=False)
    cooperative.run_for(1)
    cooperative.confirm_registry()
    start_agents(cooperative, "a")
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [9]}}})
    epoch = cooperative.read_latest("a").epoch
    start_agents(cooperative, "b")
    assert find_result(cooperative, "b", epoch).assignment == {"x": 5}


def test_refuted_first_revision_stays_out_of_force_until_the_next_save(monkeypatch):
    a, b = create_document("a", [1], differs_from="b"), create_document("b", [1, 2], "a")
    a |= {"cells": a["cells"] | CONTRADICTION["cells"], "rules": CONTRADICTION["rules"]}
    b["cells"]["x"]["current"] = 1
    with monkeypatch.context() as patch:  # Release 0.6.0 had no variants.
        patch.setattr(VariantSelector, "select_variant", lambda *_: None)
        cooperative = Cooperative(b)
        cooperative.add_member(a)
        cooperative.run_for(10)
        stop_agents(cooperative)
    for operator in "ab":
        upgrade_store(cooperative, operator)
    start_agents(cooperative, "ab")
    cooperative.run_for(30)
    assert cooperative.read_latest("a").status == "unsatisfiable"
    assert cooperative.read_latest("b").channels == {"x": 1}
    cooperative.patch_document("a", {"cells": {"late": {"channels": [9]}}})
    cooperative.run_for(30)
    assert cooperative.read_latest("a").channels["late"] == 9
