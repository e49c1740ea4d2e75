"""Both ends of a link lose their disks, so neither can return a copy."""

from itertools import product

import pytest

from chanmesh.core.leader.rows import RESTORED_KEY
from tests.core import test_lost_consent
from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT, assert_bound, save_document
from tests.core.test_lost_entries import get_status
from tests.core.test_superseded_terms import (
    assert_earlier_distance,
    commit_patch,
    create_cooperative,
    declare_distance,
)
from tests.support.cooperative import create_separation


def replace_disks(cooperative, order, delay_s=0, restarts=False):
    for operator in order:
        cooperative.stop_agent(operator, {})
    for operator in order:
        cooperative.start_agent(operator)
        cooperative.clients.supply_lost_document(operator)
        cooperative.run_for(delay_s)
        if restarts:
            cooperative.stop_agent(operator)
            cooperative.replace_leader()
            cooperative.start_agent(operator)
    cooperative.run_for(30)


@pytest.mark.parametrize(
    ("order", "delay_s", "restarts"), list(product(("ab", "ba"), (0, 30), (False, True)))
)
def test_accepted_terms_keep_binding(order, delay_s, restarts):
    cooperative = create_cooperative()
    declare_distance(cooperative, 2)
    replace_disks(cooperative, order, delay_s, restarts)
    assert_earlier_distance(cooperative, 3)
    cooperative.check_promises()


@pytest.mark.parametrize(("order", "delay_s"), list(product(("ab", "ba"), (0, 30))))
def test_no_solved_result_violates_the_accepted_terms(order, delay_s):
    cooperative = create_cooperative()
    messages = cooperative.hold_messages("a")
    patch = {"cells": {"x": {"channels": [5, 1], "current": 5}}, "constraints": {"k": {"distance": 2}}}
    cooperative.patch_document("a", patch)
    cooperative.run_for(1)
    messages.discard()
    replace_disks(cooperative, order, delay_s)
    assert cooperative.read_latest("a").channels == {"x": 1}
    cooperative.check_promises()


def test_later_acceptance_of_undeclared_terms_does_not_bind():
    cooperative = create_cooperative()
    commit_patch(
        cooperative, "b", {"accepted": None, "cells": {"y": {"channels": [9], "shared_with": ["a"]}}}
    )
    replace_disks(cooperative, "ab")
    terms = {"type": "separation", "cells": ["x", "a/x"], "distance": 2}
    commit_patch(cooperative, "b", {"accepted": {"a/k": terms}})
    assert_earlier_distance(cooperative, None)


def create_void_acceptance():
    """a has removed the constraint whose terms b accepts, and has declared another under its name."""
    cooperative = create_cooperative()
    declare_distance(cooperative, None)
    declare_distance(cooperative, 2)
    cooperative.run_for(5)
    return cooperative


@pytest.mark.parametrize(
    ("order", "delay_s", "restarts"),
    [*product(("ab", "ba"), (0, 30), (False,)), ("ab", 30, True)],
)
def test_removed_terms_stay_unbound_after_both_disks_are_lost(order, delay_s, restarts):
    cooperative = create_void_acceptance()
    replace_disks(cooperative, order, delay_s, restarts)
    assert_earlier_distance(cooperative, None)
    cooperative.check_promises()


def move_declarer(cooperative):
    cooperative.set_channels("a", [0])


def move_neighbour(cooperative):
    cooperative.set_channels("b", [9])
    cooperative.run_for(5)
    cooperative.set_channels("b", [5])


def replace_leader(cooperative):
    cooperative.replace_leader()


def lose_registry(cooperative):
    cooperative.replace_registry({RESTORED_KEY: b""})


def lose_both_disks(cooperative):
    replace_disks(cooperative, "ba")


@pytest.mark.parametrize(
    "event", [move_declarer, move_neighbour, replace_leader, lose_registry, lose_both_disks]
)
def test_removed_terms_stay_unbound_through_an_event_before_the_losses(event):
    cooperative = create_void_acceptance()
    event(cooperative)
    cooperative.run_for(20)
    replace_disks(cooperative, "ab")
    assert_earlier_distance(cooperative, None)


def declare_bound_constraint(cooperative):
    commit_patch(cooperative, "b", {"cells": {"y": {"channels": [20], "shared_with": ["a"]}}})
    commit_patch(cooperative, "a", {"constraints": {"j": create_separation("x", "b/y", 1)}})
    cooperative.run_for(5)


def replace_leader_while_stopped(cooperative):
    cooperative.stop_agent("a")
    cooperative.replace_leader()


def move_neighbour_while_stopped(cooperative):
    cooperative.stop_agent("a")
    move_neighbour(cooperative)
    cooperative.run_for(5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no process can tell a removal from an edit")
@pytest.mark.parametrize(
    "event", [declare_bound_constraint, replace_leader_while_stopped, move_neighbour_while_stopped]
)
def test_removed_terms_stay_unbound_without_a_current_report(event):
    cooperative = create_void_acceptance()
    event(cooperative)
    replace_disks(cooperative, "ab")
    assert cooperative.agents["a"].agent.get_status().earlier_terms == {}


@pytest.mark.parametrize("is_declarer_stopped", [False, True])
@pytest.mark.parametrize("registry", ["intact", "snapshot", "backup"])
def test_terms_that_were_accepted_after_the_report_keep_binding(is_declarer_stopped, registry):
    """b accepts distance 2, and only the file of a has the edit to 1."""
    cooperative = create_void_acceptance()
    snapshot = dict(cooperative.cluster.registry)
    if is_declarer_stopped:
        cooperative.stop_agent("a")
    commit_patch(cooperative, "b", {"accepted": {"a/k": {"distance": 2}}})
    cooperative.run_for(5)
    messages = cooperative.hold_messages("a")
    if is_declarer_stopped:
        cooperative.start_agent("a")
    cooperative.patch_document("a", {"constraints": {"k": {"distance": 1}}})
    cooperative.run_for(1)
    for operator in "ab":
        cooperative.stop_agent(operator, {})
    messages.discard()
    if registry != "intact":
        cooperative.replace_registry(snapshot | ({RESTORED_KEY: b""} if registry == "backup" else {}))
    replace_disks(cooperative, "ab")
    assert_earlier_distance(cooperative, 2)


@pytest.mark.parametrize("has_earlier_terms", [False, True])
def test_accepted_terms_keep_binding_beside_a_void_acceptance(has_earlier_terms):
    cooperative = create_cooperative()
    commit_patch(cooperative, "b", {"accepted": {"a/j": create_separation("x", "a/x", 1)}})
    cooperative.run_for(5)
    messages = None if has_earlier_terms else cooperative.hold_messages("a")
    cooperative.patch_document("a", {"constraints": {"k": {"distance": 2}}})
    cooperative.run_for(5)
    if messages:
        messages.discard()
    replace_disks(cooperative, "ab")
    assert_earlier_distance(cooperative, 3)


@pytest.mark.parametrize("is_declarer_first", [False, True])
@pytest.mark.parametrize("accepts_again", [False, True])
def test_unconfirmed_replacement_stops_before_it_drops_an_acceptance(is_declarer_first, accepts_again):
    cooperative = test_lost_consent.create_cooperative(OTHER_DOCUMENT)
    for operator in "ab":
        cooperative.stop_agent(operator, {})
    for operator in "ba" if is_declarer_first else "ab":
        cooperative.start_agent(operator)
        if operator == "a":
            save_document(cooperative, OTHER_DOCUMENT, keeps_consent=True, is_confirmed=False)
        else:
            cooperative.clients.supply_lost_document("b")
        cooperative.run_for(30)
    assert get_status(cooperative).lost_revisions
    results = [each[0] for (name, _), each in cooperative.history.results.items() if name == "a"]
    assert ("solved", {"x": 1}) not in [(each.status, each.assignment) for each in results]
    document = OTHER_DOCUMENT | {"accepted": ACCEPTED if accepts_again else {}}
    save_document(cooperative, document, keeps_consent=not accepts_again, is_confirmed=False)
    cooperative.run_for(60)
    assert_bound(cooperative, accepts_again)


@pytest.mark.parametrize("is_declarer_first", [False, True])
@pytest.mark.parametrize(
    ("sections", "is_confirmed", "is_stopped"),
    [
        ({"accepted": {}, "declined": ACCEPTED}, False, True),
        ({"declined": ACCEPTED}, False, True),
        ({"accepted": {"b/a": create_separation("x", "b/x", 0)}}, False, True),
        ({}, True, True),
        ({"accepted": {}}, True, False),
        ({"declined": ACCEPTED}, True, False),
    ],
)
def test_only_a_confirmed_decision_drops_an_acceptance(is_declarer_first, sections, is_confirmed, is_stopped):
    cooperative = test_lost_consent.create_cooperative(OTHER_DOCUMENT)
    options = {"keeps_consent": "accepted" not in sections, "is_confirmed": is_confirmed}
    for operator in "ab":
        cooperative.stop_agent(operator, {})
    for operator in "ba" if is_declarer_first else "ab":
        cooperative.start_agent(operator)
        if operator == "a":
            save_document(cooperative, OTHER_DOCUMENT | sections, **options)
        else:
            cooperative.clients.supply_lost_document("b")
        cooperative.run_for(30)
    assert bool(get_status(cooperative).lost_revisions) == is_stopped
    if is_stopped:
        results = [each[0] for (name, _), each in cooperative.history.results.items() if name == "a"]
        assert ("solved", {"x": 1}) not in [(each.status, each.assignment) for each in results]
        save_document(cooperative, OTHER_DOCUMENT | sections, **options)
        cooperative.run_for(60)
    assert (cooperative.read_latest("a").status, cooperative.read_latest("b").unbound) == ("solved", ("a",))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both ends look like newcomers")
def test_accepted_terms_outlast_both_disks_and_the_registry():
    cooperative = create_cooperative()
    declare_distance(cooperative, 2)
    for operator in "ab":
        cooperative.stop_agent(operator, {})
    cooperative.replace_registry({RESTORED_KEY: b""})
    for operator in "ab":
        cooperative.start_agent(operator)
        cooperative.clients.supply_lost_document(operator)
    cooperative.run_for(60)
    assert_earlier_distance(cooperative, 3)
