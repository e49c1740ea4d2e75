"""Accepted terms bind in place of the declared ones only if their declarer has superseded them."""

import pytest
from msgspec.structs import replace

from chanmesh.core.agent.link import declarations
from chanmesh.core.agent.storage import superseded_log
from chanmesh.migration.store import convert_store
from chanmesh.model.rules import Separation
from chanmesh.wire.declaration import Declaration
from tests.support.cooperative import LEADER, Cooperative, create_document, create_separation


def create_cooperative():
    """b has accepted the constraint k of a, with distance 3."""
    a = create_document("a", [1]) | {"constraints": {"k": create_separation("x", "b/x", 3)}}
    b = create_document("b", [5]) | {"accepted": {"a/k": create_separation("x", "a/x", 3)}}
    return Cooperative(a, b)


def commit_patch(cooperative, operator, patch):
    cooperative.patch_document(operator, patch)
    assert cooperative.wait_for_commit(operator, 10)


def declare_distance(cooperative, distance):
    commit_patch(
        cooperative, "a", {"constraints": {"k": distance and create_separation("x", "b/x", distance)}}
    )


def assert_earlier_distance(cooperative, distance):
    """Check the listing of a, and whether it can take the channel of b."""
    cooperative.run_for(10)
    expected = {"k": Separation(("x", "b/x"), distance)} if distance else {}
    assert cooperative.agents["a"].agent.get_status().earlier_terms == expected
    cooperative.set_channels("a", [5])
    assert cooperative.wait_for_commit("a", 10) == (not distance)
    assert cooperative.list_refuted() == ("a" if distance else "")


def test_terms_that_were_never_declared_do_not_bind():
    cooperative = create_cooperative()
    commit_patch(cooperative, "b", {"accepted": {"a/k": {"distance": 9}}})
    assert_earlier_distance(cooperative, None)
    cooperative.check_promises()


def test_removed_terms_do_not_bind_when_the_name_is_used_again():
    cooperative = create_cooperative()
    declare_distance(cooperative, 2)
    declare_distance(cooperative, None)
    declare_distance(cooperative, 1)
    assert_earlier_distance(cooperative, None)
    cooperative.check_promises()


def test_accepted_terms_bind_through_many_edits_and_a_restart(monkeypatch):
    monkeypatch.setattr(superseded_log, "MAX_UNACCEPTED_COUNT", 2)
    cooperative = create_cooperative()
    for distance in range(10, 16):
        declare_distance(cooperative, distance)
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    assert len(cooperative.agents["a"].agent.links["b"].own.declaration.superseded) == 3
    assert_earlier_distance(cooperative, 3)
    cooperative.check_promises()


@pytest.mark.parametrize("is_neighbour_offline", [False, True])
@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("has_backup", [False, True])
def test_lost_disk_of_the_declarer_does_not_change_what_binds(is_neighbour_offline, is_removed, has_backup):
    cooperative = create_cooperative()
    backup = dict(cooperative.agents["a"].store.rows) if has_backup else {}
    declare_distance(cooperative, None if is_removed else 2)
    declare_distance(cooperative, 1)
    if is_neighbour_offline:
        cooperative.stop_agent("b")
    cooperative.stop_agent("a", backup)
    cooperative.start_agent("a")
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(10)
    if is_neighbour_offline:
        cooperative.start_agent("b")
    assert_earlier_distance(cooperative, None if is_removed else 3)


def run_as_0_5_0(monkeypatch, operators):
    """The agents of `operators` build their declarations without `superseded`."""

    def build_declaration(*fields):
        declaration = Declaration(*fields)
        receivers = {entry.cells[1] for _, entry in declaration.declined}
        is_old = ("a" if "b/" in receivers else "b") in operators
        return replace(declaration, declined=declaration.refusals) if is_old else declaration

    monkeypatch.setattr(declarations, "Declaration", build_declaration)


def upgrade_agent(cooperative, old_operators, operator):
    cooperative.stop_agent(operator)
    old_operators.remove(operator)
    store = cooperative.agents[operator].store
    for key in [*convert_store(store), *dict(store.scan("superseded/"))]:
        del store.rows[key]
    cooperative.start_agent(operator)
    cooperative.run_for(10)


@pytest.mark.parametrize("order", ["ab", "ba"])
@pytest.mark.parametrize("upgraded_count", [1, 2])
def test_terms_that_bind_at_an_upgrade_keep_binding(monkeypatch, order, upgraded_count):
    run_as_0_5_0(monkeypatch, old_operators := {"a", "b"})
    cooperative = create_cooperative()
    declare_distance(cooperative, 2)
    declare_distance(cooperative, 1)
    updates = cooperative.hold_messages(LEADER, "a")
    commit_patch(cooperative, "b", {"accepted": {"a/k": {"distance": 2}}})
    updates.discard()
    for operator in order[:upgraded_count]:
        upgrade_agent(cooperative, old_operators, operator)
    assert_earlier_distance(cooperative, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both ends of a link must apply the same rule")
def test_neighbour_that_has_not_upgraded_binds_no_undeclared_terms(monkeypatch):
    run_as_0_5_0(monkeypatch, {"b"})
    cooperative = create_cooperative()
    commit_patch(cooperative, "b", {"accepted": {"a/k": {"distance": 4}}})
    assert_earlier_distance(cooperative, None)


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_upgrade_ends_a_refutation_by_terms_that_were_never_declared(monkeypatch, order):
    run_as_0_5_0(monkeypatch, old_operators := {"a", "b"})
    cooperative = create_cooperative()
    cooperative.patch_document("b", {"accepted": {"a/k": {"distance": 9}}})
    for operator in order:
        assert cooperative.run_until(lambda: cooperative.list_refuted() == "b", 10)
        upgrade_agent(cooperative, old_operators, operator)
    assert cooperative.wait_for_commit("b", 10)
    assert_earlier_distance(cooperative, None)
