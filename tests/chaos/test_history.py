"""The history checker accepts a correct history, and reports each bug that is seeded into it."""

import copy

import msgspec
import pytest
from click.testing import CliRunner

from chanmesh.checkers.problem import merge_patch
from chanmesh.cli.main import main
from chanmesh.testing.history.check import check_history
from chanmesh.testing.history.format import (
    AssignmentRead,
    Audit,
    Blocked,
    Decision,
    Deferral,
    DocumentRead,
    Fault,
    Frozen,
    Healed,
    InForce,
    Initial,
    Listing,
    QuietNightly,
    StoredVote,
    WhatIf,
    Withdrawal,
)
from tests.support.histories import (
    BOTH,
    DIFFERENT,
    DOCUMENT_A,
    DOCUMENT_B,
    ONLY_ONE,
    assert_violation,
    build_read,
    build_request,
    build_write,
)


@pytest.fixture
def history():
    """Epoch 2 restricts `a`, 3 is refuted, 4 retracts, 5 follows a lost disk and 6 is the nightly run."""
    restricted = merge_patch(DOCUMENT_A, ONLY_ONE)
    events = {
        "initial_a": Initial(DOCUMENT_A),
        "initial_b": Initial(DOCUMENT_B),
        "a1": build_read("a", 1, 1, 1, {"x": 2, "y": 3}),
        "b1": build_read("b", 1, 1, 1, {"x": 1}),
        "lost_reply": build_write("a", 2, "first", ONLY_ONE, None),
        "retry": build_write("a", 3, "first", ONLY_ONE, 2),
        "pending": build_read(
            "a",
            4,
            1,
            1,
            status="pending",
            saved_revision=2,
            in_force={"revision": 1, "assignment": {"x": 2, "y": 3}},
        ),
        "a2": build_read("a", 5, 2, 2, {"x": 1, "y": 3}),
        "concurrent": build_read("b", 5.2, 1, 1, {"x": 1}),
        "b2": build_read("b", 6, 2, 1, {"x": 2}),
        "document": DocumentRead(**build_request("a", 6), revision=2, document=restricted),
        "contradiction": build_write("b", 7, "second", ONLY_ONE, 2),
        "a3": build_read("a", 8, 3, 2, {"x": 1, "y": 3}, refuted_count=1),
        "b3": build_read("b", 8, 3, 2, in_force={"revision": 1, "assignment": {"x": 2}}, refuted_count=1),
        "retraction": build_write("b", 9, "third", BOTH, 3),
        "b4": build_read("b", 10, 4, 3, {"x": 2}),
        "by_number": build_read("a", 11, 1, 1, {"x": 2, "y": 3}, is_by_number=True),
        "disk_loss": Fault(12, "disk_loss", lost_disks=("b",)),
        "old_document": DocumentRead(**build_request("b", 13), revision=1, document=DOCUMENT_B),
        "replacement": build_write("b", 14, "fourth", DOCUMENT_B, 4, "PUT"),
        "healed": Healed(15, 5),
        "a5": build_read("a", 16, 5, 2, {"x": 1, "y": 3}),
        "b5": build_read("b", 16, 5, 4, {"x": 2}),
        "nightly": QuietNightly(17, 5),
        "a6": build_read("a", 18, 6, 2, {"x": 1, "y": 3}, is_by_number=True),
    }
    return copy.deepcopy(events)


def test_unverified_link_of_a_replaced_disk_excuses_no_solved_neighbour(history):
    del history["nightly"], history["a6"]
    history["b5"].result.update(status="incomplete", unverified=["a"])
    assert check_history(history.values()).violations == []
    history["b5"].result.update(assignment={"x": 1})
    assert_violation(history, "P1", "constraints.k: separation is violated")


def test_correct_history_is_accepted(history):
    report = check_history(history.values())
    assert report.violations == []
    assert report.counts["confirmed_refutation_count"] == 1
    assert report.counts["fully_read_epoch_count"] == 4
    assert report.convergence_s == 1.5


@pytest.mark.parametrize(
    ("name", "fields", "promise", "text"),
    [
        ("b2", {"assignment": {"x": 1}}, "P1", "constraints.k: separation is violated"),
        ("a2", {"assignment": {"x": 1, "y": 1}}, "P1", "rules.r: separation is violated"),
        ("a2", {"assignment": {"x": 2, "y": 3}}, "P1", "not in its domain"),
        ("a2", {"assignment": {"x": 1}}, "P1", "has no channel"),
        ("a2", {"revision": 3}, "P1", "which was not written"),
        ("a1", {"revision": 2}, "P1", "which was not written"),
        ("a2", {"status": "incomplete", "unbound": ["k"]}, "P1", "binds, but is reported as unbound"),
        ("a2", {"status": "incomplete"}, "P1", "with unbound []"),
        ("b2", {"epoch": 1, "assignment": {"x": 1}}, "P2", "had already reported epoch 2"),
        ("by_number", {"assignment": {"x": 2, "y": 1}}, "P2", "and an earlier one"),
        ("by_number", {"epoch": 2}, "P2", "for epoch 1 returned"),
        (
            "a3",
            {"refuted_count": 0},
            "P2",
            "1 of 2 results are unsatisfiable",
        ),
        ("pending", {"assignment": {"x": 2, "y": 3}}, "P2", "has an assignment"),
        ("b3", {"in_force": None}, "P12", "has no in_force"),
        ("a2", {"status": "incomplete", "unverified": ["b"]}, "P1", "neither lost its disk"),
        ("a3", {"revision": 1}, "P3", "a central solver found a solution"),
        ("pending", {"saved_revision": 1}, "P4", "revision 2 was acknowledged before"),
        ("a2", {"revision": 1}, "P4", "revision 2 was acknowledged before"),
        ("b5", {"revision": 1}, "P4", "epoch 4 covered revision 3"),
        ("b5", {"status": "pending", "assignment": None, "saved_revision": 4}, "P6", "1 agents reported no"),
        ("a6", {"assignment": {"x": 1, "y": 2}}, "P9", "retunes cells"),
    ],
)
def test_wrong_result_is_reported(history, name, fields, promise, text):
    history[name].result.update(fields)
    assert_violation(history, promise, text)


@pytest.mark.parametrize(
    ("name", "fields", "promise", "text"),
    [
        ("document", {"revision": 1, "document": DOCUMENT_A}, "P4", "revision 2 was acknowledged before"),
        ("document", {"document": DOCUMENT_A}, "P4", "content that was not written"),
        ("retraction", {"revision": 2}, "P4", "acknowledged as revision 2; expected 3"),
        ("retry", {"revision": 3}, "P4", "acknowledged as revision 3; expected 2"),
        ("lost_reply", {"outcome": "ok", "revision": 3}, "P4", "each of revisions [2, 3]"),
        ("contradiction", {"outcome": "refused", "revision": None}, "P1", "which was not written"),
        ("contradiction", {"outcome": "refused", "revision": None}, "P4", "was refused"),
        ("disk_loss", {"lost_disks": ()}, "P4", "revision 3 was acknowledged before"),
        ("healed", {"timeout_s": 1}, "P6", "2 agents reported no"),
    ],
)
def test_wrong_event_is_reported(history, name, fields, promise, text):
    history[name] = msgspec.structs.replace(history[name], **fields)
    assert_violation(history, promise, text)


@pytest.mark.parametrize(("name", "text"), [("healed", "ends before"), ("a6", "no epoch followed")])
def test_missing_progress_is_reported(history, name, text):
    del history[name]
    assert_violation(history, "P6", text)


@pytest.mark.parametrize(("lost_at", "is_excused"), [(12, True), (8.9, False), (17, False)])
def test_revision_numbers_restart_only_if_disk_and_registry_were_both_lost(history, lost_at, is_excused):
    history["replacement"].revision = history["b5"].result["revision"] = 2
    assert_violation(history, "P4", "epoch 4 covered revision 3")
    history["registry_loss"] = Fault(lost_at, "registry_loss", is_registry_lost=True)
    assert (check_history(history.values()).violations == []) == is_excused


@pytest.mark.parametrize(("revision", "is_accepted"), [(4, True), (5, False)])
def test_replacement_may_be_saved_again_just_above_the_lost_revisions(history, revision, is_accepted):
    history["replacement"].revision, history["b5"].result["revision"] = 2, revision
    assert (check_history(history.values()).violations == []) == is_accepted


def test_unbound_constraint_must_be_listed(history):
    history["initial_b"].document["cells"]["x"]["shared_with"] = []
    assert_violation(history, "P1", "is unbound, but not listed")


@pytest.mark.parametrize(
    ("fields", "texts"),
    [
        ({"status": "incomplete", "unbound": ["new"], "unverified": ["c"]}, []),
        ({"status": "incomplete", "unverified": ["c"]}, ["unbound omits"]),
        ({}, ["separation is violated"]),
    ],
)
def test_first_constraint_on_a_member_may_wait_for_its_link(history, fields, texts):
    patch = {"constraints": {"new": {**DIFFERENT, "cells": ["y", "c/x"]}}}
    events = [history[name] for name in ("initial_a", "initial_b", "a1")] + [
        Initial({"operator": "c", "cells": {"x": {"channels": [3], "shared_with": ["a"]}}}),
        build_write("a", 2, "first", patch, 2),
        build_read("a", 4, 2, 2, {"x": 2, "y": 3}, **fields),
        build_read("c", 4, 2, 1, {"x": 3}),
    ]
    messages = [each.message for each in check_history(events).violations if each.promise == "P1"]
    assert len(messages) == len(texts) and all(map(str.__contains__, messages, texts))


def test_refutation_with_an_unobserved_revision_is_undecided_or_false(history):
    del history["a2"], history["a3"]
    report = check_history(history.values())
    assert (report.violations, report.counts["undecided_refutation_count"]) == ([], 1)
    history["contradiction"].body = {"cells": {"x": {"channels": [2]}}}
    assert_violation(history, "P3", "epoch 3")


def test_refutation_is_confirmed_if_every_possible_revision_is_unsatisfiable(history):
    history["retry"].body = history["lost_reply"].body = {"cells": {"y": {"channels": [3]}}}
    history["initial_a"].document["cells"]["x"]["channels"] = [1]
    events = [history[name] for name in ("initial_a", "initial_b", "retry", "contradiction", "b3")]
    assert check_history(events).counts["confirmed_refutation_count"] == 1


def test_standing_contradiction_does_not_hide_a_false_refutation(history):
    history["initial_c"] = Initial({"operator": "c", "cells": {"x": {"channels": [1, 2]}}})
    history["restriction"] = build_write("c", 7, "fifth", ONLY_ONE, 2)
    history["c3"] = build_read("c", 8, 3, 2, in_force={"revision": 1, "assignment": {"x": 2}})
    for name in ("a3", "b3", "c3"):
        history[name].result["refuted_count"] = 2
    assert_violation(history, "P3", "epoch 3 refutes c, but")


def test_revisions_that_contradict_only_each_other_must_not_both_be_refuted(history):
    events = [history[name] for name in ("initial_a", "initial_b", "retry", "contradiction")]
    for operator, assignment in (("a", {"x": 2, "y": 3}), ("b", {"x": 1})):
        in_force = {"revision": 1, "assignment": assignment}
        events.append(build_read(operator, 8, 2, 2, in_force=in_force, refuted_count=2))
    assert check_history([*events, Healed(7, 5)]).counts["false_refutation_count"] == 2


def test_unread_contradictory_neighbour_does_not_confirm_a_false_refutation(history):
    """`a` contradicts itself, and is read only before and after epoch 3."""
    typo = {"cells": {"x": {"channels": [1]}, "y": {"channels": [1]}}}
    events = [history["initial_a"], history["initial_b"], history["contradiction"]]
    events.append(build_write("a", 2, "typo", typo, 2))
    in_force = {"revision": 1, "assignment": {"x": 2, "y": 3}}
    events += [build_read("a", 6 + epoch, epoch, 2, in_force=in_force, refuted_count=1) for epoch in (2, 4)]
    events.append(build_read("b", 9, 3, 2, in_force={"revision": 1, "assignment": {"x": 1}}, refuted_count=2))
    assert_violation(dict(enumerate(events)), "P3", "epoch 3 refutes b, but")


@pytest.mark.parametrize(("at", "epoch", "is_excused"), [(14.6, 4, True), (17, 5, False)])
def test_lost_disk_excuses_missing_channels_until_the_recovery(history, at, epoch, is_excused):
    history["no_channels"] = build_read("b", at, epoch, 0, status="pending", saved_revision=4)
    promises = [violation.promise for violation in check_history(history.values()).violations]
    assert promises == ([] if is_excused else ["P12"])


@pytest.mark.parametrize("has_channels", [True, False])
def test_lost_registry_takes_no_revision_out_of_force(history, has_channels):
    in_force = {"revision": 2, "assignment": {"x": 1, "y": 3}} if has_channels else None
    history["uncovered"] = build_read("a", 19, 7, 0, status="pending", saved_revision=2, in_force=in_force)
    history["registry_loss"] = Fault(18.6, "registry_loss", is_registry_lost=True)
    assert [violation.promise for violation in check_history(history.values()).violations] == ["P12"]


@pytest.fixture
def lost_history(history):
    """`b` is told channel 1 and loses its disk. Its replacement has no verdict in epoch 2."""
    events = {name: history[name] for name in ("initial_a", "initial_b", "a1", "b1")}
    return events | {
        "disk_loss": Fault(1.5, "disk_loss", lost_disks=("b",), last_epochs={"b": 1}),
        "replacement": build_write("b", 2, "lost", DOCUMENT_B, 2, "PUT"),
        "restriction": build_write("a", 2, "first", ONLY_ONE, 2),
        "b2": build_read("b", 5, 2, 1, status="pending", saved_revision=2),
    }


@pytest.mark.parametrize(
    ("fields", "is_reported"), [({}, True), ({"status": "incomplete", "unverified": ["b"]}, False)]
)
def test_channel_of_a_lost_disk_is_protected_or_the_neighbour_says_so(lost_history, fields, is_reported):
    lost_history["a2"] = build_read("a", 4, 2, 2, {"x": 1, "y": 3}, **fields)
    promises = {each.promise for each in check_history(lost_history.values()).violations}
    assert promises - {"P6"} == ({"P12"} if is_reported else set())


@pytest.mark.parametrize(
    ("channels", "waiting_for", "text"),
    [([1], ("b",), None), ([2], ("b",), "fits the channels of ['b']"), ([1], (), "waits for no member")],
)
def test_change_is_blocked_only_if_it_needs_a_lost_member_to_move(lost_history, channels, waiting_for, text):
    typo = {"cells": {"y": {"channels": [1]}}, "rules": DOCUMENT_A["rules"]}
    lost_history["replacement"].body = merge_patch(merge_patch(DOCUMENT_B, ONLY_ONE), typo)
    lost_history["restriction"].body = {"cells": {"x": {"channels": channels}}}
    lost_history["b2"] = build_read("b", 5, 2, 2, refuted_count=1)
    events = [*lost_history.values(), Healed(4, 10), Blocked(12, "a", 2, 2, waiting_for)]
    report = check_history(events)
    assert [text in each.message for each in report.violations] == [True] * bool(text)
    assert report.counts.get("confirmed_blocked_count", 0) == (not text)


@pytest.mark.parametrize(("waiting_for", "is_reported"), [(("b",), False), ((), True)])
def test_deferral_needs_a_change_that_was_rightly_blocked(lost_history, waiting_for, is_reported):
    lost_history["deferral"] = Deferral(12, [Blocked(12, "a", 2, 2, waiting_for)])
    lost_history["later"] = build_write("a", 13, "second", BOTH, 3)
    messages = [each.message for each in check_history(lost_history.values()).violations]
    assert any("is blocked by" in each for each in messages) == is_reported


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_cell_is_outside_the_band_plan_only_on_a_withdrawn_channel(history, is_withdrawn):
    events = [history["initial_a"], history["initial_b"], *[Withdrawal(0, 0.5, 3)] * is_withdrawn]
    events.append(build_read("a", 1, 1, 1, {"x": 2, "y": 3}, status="incomplete", outside_band_plan=["y"]))
    messages = [each.message for each in check_history(events).violations]
    assert any("as outside the band plan" in each for each in messages) != is_withdrawn


def test_lifted_lock_of_an_unread_member_confirms_no_refutation(history):
    events = [
        history["initial_a"],
        history["initial_b"],
        build_write("b", 1, "lock", {"cells": {"x": {"locked": 1}}}, 2),
        build_write("b", 2, "unlock", {"cells": {"x": {"locked": None}}}, 3),
        build_read("b", 3, 2, 3, {"x": 2}),
        build_write("a", 4, "narrow", ONLY_ONE, 2),
        build_read("a", 5, 3, 2, refuted_count=1, in_force={"revision": 1, "assignment": {"x": 1, "y": 3}}),
    ]
    assert_violation(dict(enumerate(events)), "P3", "refutes a")


def test_contradictory_change_is_not_blocked_by_a_lost_member(lost_history):
    lost_history["restriction"].body = {"cells": {"x": {"channels": [1]}, "y": {"channels": [1]}}}
    lost_history |= {"healed": Healed(4, 10), "blocked": Blocked(12, "a", 2, 2, ("b",))}
    assert_violation(lost_history, "P6", "no solution even if ['b'] move")


@pytest.mark.parametrize(
    ("channel", "voted_channel", "outcome"),
    [(1, 1, "confirmed"), (1, 2, "undecided"), (2, 2, "undecided"), (2, 1, None)],
)
def test_blocked_change_is_checked_against_each_lost_vote(lost_history, channel, voted_channel, outcome):
    typo = {"cells": {"y": {"channels": [1]}}, "rules": DOCUMENT_A["rules"]}
    lost_history["replacement"].body = merge_patch(merge_patch(DOCUMENT_B, ONLY_ONE), typo)
    lost_history["restriction"].body = {"cells": {"x": {"channels": [channel]}}}
    lost_history["b2"] = build_read("b", 5, 2, 2, refuted_count=1)
    loss = next(event for event in lost_history.values() if isinstance(event, Fault) and event.lost_disks)
    loss.last_epochs, loss.votes = {}, {"b": [StoredVote(1, (), {"x": voted_channel})]}
    report = check_history([*lost_history.values(), Healed(4, 10), Blocked(12, "a", 2, 2, ("b",))])
    assert ["fits the channels" in each.message for each in report.violations] == [True] * (not outcome)
    assert [name for name in report.counts if "blocked" in name] == [f"{outcome}_blocked_count"] * bool(
        outcome
    )


@pytest.mark.parametrize(
    ("is_committed", "is_registry_lost", "outcome"),
    [(False, False, None), (True, False, "confirmed"), (True, True, "undecided")],
)
def test_blocked_change_is_checked_against_the_committed_vote(
    lost_history, is_committed, is_registry_lost, outcome
):
    lost_history["restriction"].body = {"cells": {"x": {"channels": [2]}}}
    lost_history["b2"] = build_read("b", 5, 3, 1, status="pending", saved_revision=2)
    loss = lost_history["disk_loss"]
    loss.last_epochs, loss.votes = {}, {"b": [StoredVote(1, (), {"x": 2}, "lost")]}
    loss.is_registry_lost = is_registry_lost
    decisions = [
        Decision(0, 1, {"a": InForce(1, "a1"), "b": InForce(1, "b1", vote="first")}, is_first=True),
        Decision(1.4, 2, {"b": InForce(1, "b1", vote="lost")} if is_committed else {}),
        Decision(3, 3, {}),
    ]
    report = check_history(
        [*lost_history.values(), *decisions, Healed(4, 10), Blocked(12, "a", 3, 2, ("b",))]
    )
    assert any("fits the channels" in each.message for each in report.violations) == (not outcome)
    assert [name for name in report.counts if "blocked" in name] == [f"{outcome}_blocked_count"] * bool(
        outcome
    )


@pytest.mark.parametrize(
    ("members", "outcome"),
    [
        (None, "undecided"),
        ({"b": InForce(2, "b2")}, "confirmed"),
        ({}, "false"),
        ({"b": None}, "false"),
        ({"b": InForce(2, "b2", deferred=("a",))}, "false"),
        ({"b": InForce(3, "never written")}, "false"),
    ],
)
def test_refutation_beside_a_lost_disk_is_decided_by_the_revision_in_force(history, members, outcome):
    """Only revision 2 of `b` contradicts `a`, and no client learns whether it came into force."""
    in_force = {"revision": 1, "assignment": {"x": 2, "y": 3}}
    events = [history[name] for name in ("initial_a", "initial_b", "a1", "b1")]
    events += [
        build_write("b", 2, "lost", ONLY_ONE, 2),
        build_write("a", 2, "refuted", ONLY_ONE, 2),
        Fault(3, "disk_loss", lost_disks=("b",)),
        build_read("a", 4, 2, 2, in_force=in_force, refuted_count=1),
    ]
    if members is not None:
        first = Decision(0, 1, {"a": InForce(1, "a1"), "b": InForce(1, "b1")}, is_first=True)
        events += [first, Decision(2.9, 2, members)]
    report = check_history(events)
    assert [name for name in report.counts if "refutation" in name] == [f"{outcome}_refutation_count"]
    assert ("P3" in {each.promise for each in report.violations}) == (outcome == "false")


@pytest.mark.parametrize(("channels", "is_false"), [([1], False), ([2], True)])
def test_refutation_is_judged_by_a_commit_that_the_registry_lost_before_its_agent_applied_it(
    history, channels, is_false
):
    in_force = {"revision": 1, "assignment": {"x": 1}}
    events = [history[name] for name in ("initial_a", "initial_b", "a1", "b1")] + [
        build_write("a", 2, "first", {"cells": {"x": {"channels": channels}}}, 2),
        build_write("b", 3, "second", ONLY_ONE, 2),
        Decision(4, 3, {"a": InForce(2, "a2"), "b": InForce(1, "b1")}, is_first=True),
        build_read("b", 5, 3, 2, in_force=in_force, refuted_count=1),
        Fault(6, "registry_loss", is_registry_lost=True),
        build_read(
            "a",
            7,
            100,
            1,
            status="pending",
            saved_revision=2,
            in_force={"revision": 1, "assignment": {"x": 2, "y": 3}},
        ),
    ]
    assert any(each.promise == "P3" for each in check_history(events).violations) == is_false


def test_decision_that_a_lagging_clock_dates_before_its_write_confirms_a_refutation(history):
    events = [history[name] for name in ("initial_a", "initial_b", "a1", "b1")] + [
        build_write("a", 2, "first", ONLY_ONE, 2),
        build_write("b", 3, "second", ONLY_ONE, 2),
        Decision(1.99, 3, {"a": InForce(2, "a2"), "b": InForce(1, "b1")}, is_first=True),
        build_read("b", 5, 3, 2, in_force={"revision": 1, "assignment": {"x": 2}}, refuted_count=1),
    ]
    assert check_history(events).counts["confirmed_refutation_count"] == 1


def test_decision_must_agree_with_the_reads(history):
    history["decision"] = Decision(7, 3, {"a": InForce(2, "a2"), "b": InForce(1, "b1")}, is_first=True)
    assert check_history(history.values()).violations == []
    history["decision"].members["a"] = InForce(1, "a1")
    assert_violation(history, "P2", "but the leader decided")


@pytest.mark.parametrize("has_log", [False, True])
@pytest.mark.parametrize(
    ("term_start", "neighbour_read_at", "channel", "expected_text"),
    [
        (100, None, 2, None),
        (100, 8, 2, None),
        (100, 3, 2, "has 'b' unverified"),
        (2, None, 2, "has 'b' unverified"),
        (100, None, 1, "separation is violated"),
    ],
)
def test_cold_start_lists_a_member_only_until_it_connects(
    history, has_log, term_start, neighbour_read_at, channel, expected_text
):
    """Epochs from 2 on are of the first leader, and those from 100 on of another."""
    members = {"a": InForce(1, "a1"), "b": InForce(1, "b1")}
    epochs = range(term_start, term_start + 3)
    events = [history[name] for name in ("initial_a", "initial_b", "a1", "b1")] + [
        build_read("a", 9, epochs[0], 1, {"x": 2, "y": 3}),
        build_read("a", 10, epochs[1], 1, {"x": 2, "y": 3}),
        build_read("a", 11, epochs[2], 1, {"x": 2, "y": 3}, status="incomplete", unverified=["b"]),
        Healed(12, 5),
        build_read("a", 13, epochs[2] + 1, 1, {"x": 2, "y": 3}),
        build_read("b", 13, epochs[2] + 1, 1, {"x": 1}),
        build_read("b", 14, epochs[2], 1, {"x": 3 - channel}, is_by_number=True),
    ]
    if neighbour_read_at:
        events.append(build_read("b", neighbour_read_at, term_start, 1, {"x": 1}))
    if has_log:
        events += [
            Decision(0, each, members, is_first=each in (1, 100), is_cold=each == 100)
            for each in (1, *epochs)
        ]
    if expected_text:
        assert_violation(dict(enumerate(events)), "P1", expected_text)
    else:
        assert check_history(events).violations == []


@pytest.mark.parametrize("is_cold", [False, True])
def test_leader_with_continuity_lists_nobody(history, is_cold):
    members = {"a": InForce(1, "a1"), "b": InForce(1, "b1")}
    events = [history[name] for name in ("initial_a", "initial_b", "a1", "b1")] + [
        Decision(0, 1, members, is_first=True),
        Decision(2, 100, members, is_first=True, is_cold=is_cold),
        build_read("a", 3, 100, 1, {"x": 2, "y": 3}, status="incomplete", unverified=["b"]),
    ]
    assert any("has 'b' unverified" in each.message for each in check_history(events).violations) != is_cold


@pytest.mark.parametrize(
    ("is_heard", "is_silent", "registry_lost_at", "is_reported"),
    [
        (True, False, None, True),
        (True, True, None, True),
        (True, False, 6.5, True),
        (True, True, 1.8, True),
        (True, True, 6.5, False),
        (False, False, None, False),
    ],
    ids=["restore", "rollback", "restore and registry", "registry repaired before", "E2", "E1"],
)
def test_save_vanishes_with_a_disk_only_inside_the_exclusions(
    history, is_heard, is_silent, registry_lost_at, is_reported
):
    in_force = {"revision": 1, "assignment": {"x": 2, "y": 3}}
    events = [history[name] for name in ("initial_a", "initial_b", "a1", "b1", "retry")] + [
        Fault(6, "disk_loss", lost_disks=("a",), is_silent=is_silent),
        build_read("a", 7, 100, 1, {"x": 2, "y": 3}),
    ]
    if is_heard:
        events.append(build_read("a", 4, 1, 1, status="pending", saved_revision=2, in_force=in_force))
    if registry_lost_at:
        events.append(Fault(registry_lost_at, "registry_loss", is_registry_lost=True))
    messages = [each.message for each in check_history(events).violations]
    assert any("revision 2 has vanished unnoticed" in each for each in messages) == is_reported


@pytest.mark.parametrize(
    ("operator", "at", "is_reported"), [("b", 13, False), ("b", 11, True), ("a", 13, True)]
)
def test_only_a_replaced_store_is_frozen(history, operator, at, is_reported):
    history["frozen"] = Frozen(at, operator)
    messages = [each.message for each in check_history(history.values()).violations]
    assert ["although its store was intact" in each for each in messages] == [True] * is_reported


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_change_is_blocked_beside_a_withdrawal_that_pins_the_cell(history, is_withdrawn):
    typo = {
        "cells": {"p": {"channels": [1]}, "q": {"channels": [1]}},
        "rules": {"r": {**DIFFERENT, "cells": ["p", "q"]}},
    }
    patch = merge_patch(typo, {"cells": {"x": {"shared_with": []}}}) if is_withdrawn else typo
    in_force = {"revision": 1, "assignment": {"x": 2, "y": 3}}
    events = [history[name] for name in ("initial_a", "initial_b", "a1", "b1", "retry")] + [
        build_write("b", 2, "typo", patch, 2),
        Healed(4, 10),
        build_read("b", 5, 2, 2, in_force={"revision": 1, "assignment": {"x": 1}}, refuted_count=1),
        build_read("a", 5, 2, 1, status="pending", saved_revision=2, in_force=in_force, refuted_count=1),
        Blocked(12, "a", 2, 2, ("b",)),
    ]
    report = check_history(events)
    assert ["waits for no member" in each.message for each in report.violations] == [True] * (
        not is_withdrawn
    )
    assert report.counts.get("confirmed_blocked_count", 0) == is_withdrawn


@pytest.mark.parametrize("is_listed", [False, True])
def test_move_is_blocked_by_a_frozen_member_only_on_an_unverified_link(lost_history, is_listed):
    lost_history["initial_a"].document["cells"]["x"]["channels"] = [1, 2, 4]
    lost_history["restriction"].body = {"cells": {"x": {"channels": [4]}}}
    in_force = {"revision": 1, "assignment": {"x": 2, "y": 3}}
    listing = {"unverified": ["b"]} if is_listed else {}
    lost_history["a2"] = build_read(
        "a", 5, 2, 1, status="pending", saved_revision=2, in_force=in_force, **listing
    )
    report = check_history([*lost_history.values(), Healed(4, 10), Blocked(12, "a", 2, 2, ("b",))])
    assert any("fits the channels" in each.message for each in report.violations) != is_listed


def test_channel_of_an_offline_member_is_protected_after_a_lost_registry(history):
    events = [history[name] for name in ("initial_a", "initial_b", "a1", "b1", "retry", "a2")]
    events += [build_read("b", 9, 3, 1, {"x": 1}), Fault(2, "registry_loss", is_registry_lost=True)]
    events.append(history["pending"])
    assert_violation(dict(enumerate(events)), "P12", "epoch 2 does not protect the channels that b was told")


@pytest.mark.parametrize(("locked_at", "is_reported"), [(2, True), (4.2, False)])
def test_acknowledged_lock_holds_before_its_revision_is_in_force(history, locked_at, is_reported):
    pending = {"status": "pending", "saved_revision": 2}
    events = [history[name] for name in ("initial_a", "initial_b", "b1", "retry")] + [
        build_write("b", locked_at, "lock", {"cells": {"x": {"locked": 1}}}, 2),
        build_read("a", 4, 1, 1, in_force={"revision": 1, "assignment": {"x": 2, "y": 3}}, **pending),
        build_read("b", 6, 2, 1, in_force={"revision": 1, "assignment": {"x": 2}}, **pending),
    ]
    messages = [each.message for each in check_history(events).violations if each.promise == "P12"]
    assert ["locked on 1" in message for message in messages] == [True] * is_reported


def test_no_cell_moves_onto_a_withdrawn_channel(history):
    history["withdrawal"] = Withdrawal(3, 3.5, 2)
    assert_violation(history, "P12", "b: epoch 2 has 'x' on channel 2, which the band plan had withdrawn")


@pytest.mark.parametrize(
    ("reporters", "is_lost", "is_reported"), [("ab", True, False), ("a", True, True), ("ab", False, True)]
)
def test_conflict_needs_a_loss_and_both_ends_to_list_the_link(history, reporters, is_lost, is_reported):
    history["registry_loss"] = Fault(4.9, "registry_loss", is_registry_lost=is_lost)
    history["b2"].result["assignment"] = {"x": 1}
    for operator in reporters:
        history[f"{operator}2"].result.update(status="incomplete", unverified=list(set("ab") - {operator}))
    messages = [each.message for each in check_history(history.values()).violations]
    assert any("separation is violated" in message for message in messages) == is_reported


def test_reported_epoch_must_stay_readable(history):
    history["refusal"] = AssignmentRead(**build_request("a", 11, "refused"), epoch=2)
    assert_violation(history, "P2", "epoch 2 was reported")
    history["full_disk"] = Fault(4, "full-disk", ("process",), full_disks=("a",))
    assert_violation(history, "P2", "epoch 2 was reported")
    history["registry_loss"] = Fault(10.5, "registry_loss", is_registry_lost=True)
    assert_violation(history, "P2", "epoch 2 was reported")


@pytest.mark.parametrize(("after", "is_skipping"), [(1, True), (2, False)])
def test_feed_must_not_skip_a_retuning(history, after, is_skipping):
    history["feed"] = build_read("a", 10, 4, 2, {"x": 1, "y": 2})
    history["feed"].after = after
    messages = [violation.message for violation in check_history(history.values()).violations]
    assert ["skipped the channels {'x': 1, 'y': 3}" in message for message in messages] == [
        True
    ] * is_skipping


@pytest.mark.parametrize(
    ("is_satisfiable", "result", "promises"),
    [
        (True, {"status": "fits", "assignment": {"z": 1}}, []),
        (True, {"status": "fits", "assignment": {"z": 2}}, ["P1"]),
        (False, {"status": "retunes_neighbours", "assignment": {"z": 1}}, ["P1"]),
        (False, {"status": "fits", "assignment": {"z": 1}, "unbound": ["z"]}, []),
        (True, {"status": "unsatisfiable", "explanation": {"cells": {"z": {}}}}, ["P3"]),
        (False, {"status": "unsatisfiable", "explanation": {"cells": {"z": {}}}}, []),
    ],
)
def test_wrong_what_if_is_reported(history, is_satisfiable, result, promises):
    patch = {"cells": {"z": {"channels": [1]}}}
    history["what_if"] = WhatIf(
        **build_request("a", 6), patch=patch, is_satisfiable=is_satisfiable, result=result
    )
    assert [violation.promise for violation in check_history(history.values()).violations] == promises


@pytest.fixture
def listings(history):
    constraint, cells = DOCUMENT_A["constraints"]["k"], ONLY_ONE["cells"]
    explanation = {"cells": cells, "rules": {}, "constraints": {}, "neighbour_constraints": []}
    history["listing_a"] = Listing(
        "a", 3, [], explanation | {"constraints": {"k": constraint}, "neighbours": ["b"]}
    )
    incoming = {"operator": "a", "name": "k", "bound": constraint}
    history["listing_b"] = Listing("b", 3, [incoming], explanation | {"neighbours": ["a"]})
    history["audit"] = Audit(19, "verified")
    assert check_history(history.values()).violations == []
    return history


@pytest.mark.parametrize("bound", [None, {"type": "separation", "distance": 2, "cells": ["x", "b/x"]}])
def test_binding_constraint_must_be_listed_on_its_terms(history, bound):
    incoming = {"operator": "a", "name": "k", "bound": DOCUMENT_A["constraints"]["k"]}
    history["listing"] = Listing("b", 5, [incoming], None)
    assert check_history(history.values()).violations == []
    incoming["bound"] = bound
    assert_violation(history, "P11", "'a/k' is listed")


@pytest.mark.parametrize(
    ("name", "fields", "text"),
    [
        ("listing_a", {"constraints": {}}, "the explanations have a solution"),
        ("listing_b", {"rules": DOCUMENT_A["rules"]}, "rules.r, which b lacks"),
    ],
)
def test_wrong_explanation_is_reported(listings, name, fields, text):
    listings[name].explanation.update(fields)
    assert_violation(listings, "P10", text)


def test_listing_of_a_refuted_revision_is_checked(listings):
    listings["listing_b"].neighbour_constraints.clear()
    assert_violation(listings, "P11", "'a/k' is listed")


def test_failed_audit_is_reported(listings):
    listings["audit"].state = "failed"
    assert_violation(listings, "P10", "is 'failed'")


def test_changes_before_the_history_count_as_acknowledged(history):
    events = [Initial(DOCUMENT_A, (ONLY_ONE,)), history["initial_b"], Healed(0, 10), history["b2"]]
    assert check_history([*events, history["a2"]]).violations == []
    assert_violation(dict(enumerate([*events, history["a1"]])), "P4", "revision 2 was acknowledged")


def test_check_command_sets_the_exit_code(history, tmp_path):
    path = tmp_path / "history.jsonl"

    def run_check(suffix=b""):
        path.write_bytes(msgspec.json.Encoder().encode_lines(history.values()) + suffix)
        return CliRunner().invoke(main, ["chaos", "check", str(path)])

    assert run_check().exit_code == 0
    malformed = run_check(b'{"type": "write"}\n')
    assert malformed.exit_code == 2 and f"{path}:{len(history) + 1}" in malformed.output
    del history["a2"], history["a3"]
    assert run_check().exit_code == 4
    history["b2"].result["assignment"] = {"x": 3}
    assert run_check().exit_code == 1


def test_many_blocked_changes_that_fit_only_all_together_are_reported():
    events = [
        Initial({"operator": "b", **ONLY_ONE}),
        build_read("b", 1, 1, 1, {"x": 1}),
        Fault(1.6, "disk_loss", lost_disks=("b",), last_epochs={"b": 1}),
        Healed(4, 10),
        build_read("b", 5, 2, 1, status="pending", saved_revision=1),
    ]
    names = [f"o{index}" for index in range(9)]
    for index, name in enumerate(names):
        cells = {"x": {"channels": [1]}, "y": {"channels": [2], "shared_with": [names[index - 1]]}}
        constraints = {"k": {**DIFFERENT, "cells": ["x", f"{names[(index + 1) % len(names)]}/y"]}}
        events += [
            Initial({"operator": name, "cells": cells, "constraints": constraints}),
            build_read(name, 1, 1, 1, {"x": 1, "y": 2}),
            build_write(name, 2, name, {"cells": {"x": {"channels": [2]}, "y": {"channels": [1]}}}, 2),
            Blocked(12, name, 2, 2, ("b",)),
        ]
    assert sum("fits the channels" in each.message for each in check_history(events).violations) == len(names)


def test_read_after_a_lost_registry_bounds_the_protected_revision_of_an_epoch_without_a_decision(history):
    contradiction = {"cells": {"x": {"channels": [2]}, "y": {"channels": [2]}}, "constraints": {"k": None}}
    events = [history[name] for name in ("initial_a", "initial_b")] + [
        build_read("a", 1, 1, 1, {"x": 1, "y": 3}),
        build_read("b", 1, 1, 1, {"x": 2}),
        Fault(2, "registry_loss", is_registry_lost=True),
        build_write("a", 2.2, "first", contradiction, 2),
        build_write("b", 3, "second", ONLY_ONE, 2),
        build_read("b", 4, 1, 1, status="pending", in_force={"revision": 1, "assignment": {"x": 2}}),
        build_read("b", 5, 2, 2, {"x": 1}),
        Fault(7, "registry_loss", is_registry_lost=True),
        Healed(8, 5),
        build_read("a", 9, 3, 2, in_force={"revision": 1, "assignment": {"x": 1, "y": 3}}, refuted_count=1),
    ]
    assert "P12" in {each.promise for each in check_history(events).violations}
