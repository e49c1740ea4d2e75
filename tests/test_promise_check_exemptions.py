"""Each exemption of scripts/promise_check excuses its own case, and reports the nearest violation."""

from collections import defaultdict

import pytest

from scripts.promise_check.checks.air import check_starts
from scripts.promise_check.checks.checker import HistoryChecker
from scripts.promise_check.checks.checkpoints import check_outages
from scripts.promise_check.checks.epochs import find_refutation_core
from scripts.promise_check.checks.protections import check_protections
from scripts.promise_check.checks.reads import check_gaps
from scripts.promise_check.checks.watches import check_events
from scripts.promise_check.model.documents import normalize_document
from scripts.promise_check.model.observation import mark_observed
from scripts.promise_check.model.oracle import find_contradiction

CONSTRAINTS = {"k": {"type": "separation", "cells": ["x", "b/x"], "distance": 1}}
COLD_START = 1000


def create_write(operator, revision, channels, **sections):
    """Revision N is saved at the time N. The cell of b is shared with a."""
    cell = {"channels": channels, "current": channels[0], "shared_with": ["a"] * (operator == "b")}
    return {
        "operator": operator,
        "status": 200,
        "revision": revision,
        "index": revision - 1,
        "invoked_s": revision,
        "completed_s": revision,
        "document": normalize_document({"operator": operator, "cells": {"x": cell}, **sections}),
    }


def create_answer(channel, *unverified, revision=1):
    answer = {"revision": revision, "status": "solved", "assignment": {"x": channel}}
    return answer | {"status": "incomplete", "unverified": list(unverified)} if unverified else answer


def create_read(operator, epoch, time_s):
    fields = {"status": 200, "query": {}, "invoked_s": time_s, "completed_s": time_s}
    return {"operator": operator, "answer": {"epoch": epoch}, **fields}


def create_checker(answers, coordinator_count=1, **fields):
    """`answers` maps each operator and epoch to an answer, or to None for 404."""
    scans = {
        operator: [{"time_s": 99, "segments": [[epoch, epoch, answer] for epoch, answer in row.items()]}]
        for operator, row in answers.items()
    }
    history = {"scans": scans, "epochs": {}, "arguments": {"coordinators": coordinator_count}, **fields}
    checker = HistoryChecker(defaultdict(list, history))
    checker.build_table()
    return checker


@pytest.mark.parametrize("was_verified", [False, True])
def test_saved_removal_excuses_a_start_only_on_a_link_that_never_bound(was_verified):
    writes = [
        create_write("a", 1, [1, 2], constraints=CONSTRAINTS),
        create_write("a", 2, [1, 2]),
        create_write("b", 1, [2, 3]),
    ]
    answers = {
        "a": {1: create_answer(1) if was_verified else create_answer(1, "b"), 2: create_answer(2, "b")},
        "b": {1: create_answer(2), 2: create_answer(3)},
    }
    use = {"cell": "x", "channel": 2, "is_first": False, "previous_channel": None}
    uses = [
        use | {"operator": "b", "source": "current", "epoch": 0, "told_s": 0},
        use | {"operator": "a", "source": "api", "epoch": 2, "told_s": 5},
    ]
    check_starts(checker := create_checker(answers, writes=writes, uses=uses))
    assert list(checker.violations) == ["P13 start into a conflict"] * was_verified


@pytest.mark.parametrize(
    ("offline", "is_deferred", "is_pinned"), [("b", False, True), ("c", False, False), ("b", True, False)]
)
def test_link_is_pinned_only_by_an_offline_neighbour_that_a_cold_start_left_unverified(
    offline, is_deferred, is_pinned
):
    writes = [
        create_write("a", 1, [1], constraints=CONSTRAINTS),
        create_write("a", 2, [3], constraints=CONSTRAINTS),
        create_write("b", 1, [2]),
    ]
    answers = {
        "a": {1: create_answer(1, *"b" * is_deferred), COLD_START: create_answer(1, "b")},
        "b": {1: create_answer(2), COLD_START: create_answer(2)},
    }
    status = {"saved_revision": 2, "state": "blocked", "waiting_for": [offline]}
    outage = {"epoch": COLD_START, "time_s": 9, "offline": [offline], "statuses": {"a": status}}
    reads = [create_read("b", COLD_START, 5)] * is_deferred
    check_outages(checker := create_checker(answers, writes=writes, outages=[outage], reads=reads))
    assert list(checker.violations) == ["P8 change that fits is blocked"] * (not is_pinned)


@pytest.mark.parametrize(
    ("last_answer", "read_epoch", "coordinator_count", "is_known"),
    [
        (create_answer(1), COLD_START + 2, 1, True),
        (None, 1, 1, False),
        (create_answer(1), COLD_START + 1, 1, False),
        (create_answer(1), COLD_START + 2, 3, False),
    ],
)
def test_epochs_after_a_cold_start_may_be_404_only_until_the_report_is_answered(
    last_answer, read_epoch, coordinator_count, is_known
):
    row = {1: create_answer(1), COLD_START: None, COLD_START + 1: None, COLD_START + 2: last_answer}
    answers = {"a": row, "b": dict.fromkeys(row, create_answer(2))}
    check_gaps(checker := create_checker(answers, coordinator_count, reads=[create_read("a", read_epoch, 5)]))
    assert bool(checker.known_violations) == is_known
    assert list(checker.violations) == ["A7 epoch is 404"] * (not is_known)


def create_event(epoch, changes, **fields):
    status = {"status": "incomplete", "is_enforced": False, "unenforced": []}
    return {"operator": "a", "epoch": epoch, "changes": changes, "radios": {}, "told_s": 5, **status} | fields


@pytest.mark.parametrize("mode", [{}, {"assignment": {}}], ids=["per_cell", "whole"])
@pytest.mark.parametrize("changes", [{}, {"x": [2, 1]}])
def test_event_after_a_failure_keeps_an_earlier_epoch_only_if_it_starts_no_cell(mode, changes):
    checker = create_checker({"a": {1: create_answer(1), 2: create_answer(2)}})
    check_events(checker, "a", [create_event(2, {"x": [1, 2]}, **mode), create_event(1, changes, **mode)])
    assert list(checker.violations) == ["C5 watch goes back"] * bool(changes)


@pytest.mark.parametrize("status_epoch", [2, 3])
def test_is_enforced_needs_a_decided_epoch(status_epoch):
    answers = {"a": {1: create_answer(1, "b"), 2: create_answer(1)}}
    checker = create_checker(answers, reads=[create_read("a", 2, 9)])
    event = create_event(1, {}, status="solved", is_enforced=True, status_epoch=status_epoch)
    check_events(checker, "a", [event])
    assert list(checker.violations) == ["C6 is_enforced"] * (status_epoch == 3)


@pytest.mark.parametrize(
    ("revocation_s", "read_epoch", "is_known"), [(6, 1, True), (20, 1, False), (6, COLD_START, False)]
)
def test_gap_after_a_cold_start_may_begin_at_a_revocation_only_before_the_first_answer(
    revocation_s, read_epoch, is_known
):
    row = dict.fromkeys([1, COLD_START, COLD_START + 1, COLD_START + 2], create_answer(1))
    reads = [create_read("a", read_epoch, 4), create_read("b", COLD_START + 2, 9)]
    revocations = [{"operator": "c", "invoked_s": revocation_s, "completed_s": revocation_s}]
    answers = {"a": row | {COLD_START + 1: None}, "b": row}
    check_gaps(checker := create_checker(answers, reads=reads, revocations=revocations))
    assert list(checker.violations) == ["A7 epoch is 404"] * (not is_known)


def create_refutation(revision):
    return {"revision": revision, "status": "unsatisfiable", "in_force": create_answer(1), "refuted_count": 1}


def create_plans(replaced_s):
    """The first plan lacks channel 2, and the second has it."""
    plans = ((0, [2]), (replaced_s, []))
    return [{"withdrawn": each, "invoked_s": time_s, "completed_s": time_s} for time_s, each in plans]


@pytest.mark.parametrize(
    ("decided_s", "faults", "is_excused"),
    [
        (12, [], True),
        (30, [], False),
        (30, [{"start_s": 9, "end_s": 28}], True),
        (30, [{"start_s": 20, "end_s": 28}], False),
    ],
)
def test_refutation_outlasts_its_band_plan_only_until_its_participants_can_report(
    decided_s, faults, is_excused
):
    writes = [create_write("a", 1, [1]), create_write("a", 2, [2])]
    answers = {"a": {epoch: create_refutation(2) for epoch in (1, 2)}}
    reads = [create_read("a", 1, decided_s - 1), create_read("a", 2, decided_s)]
    checker = create_checker(answers, writes=writes, reads=reads, plans=create_plans(10), faults=faults)
    checker.confirmed_refutations = {}
    assert find_refutation_core(checker, "a", 1, {})
    find_refutation_core(checker, "a", 2, create_refutation(2))
    assert list(checker.violations) == ["P3 refutation outlives its proof"] * (not is_excused)


def test_replaced_band_plan_does_not_excuse_the_refutation_of_a_later_revision():
    """Revision 3 is first refuted in epoch 2, which is not checked if a member's revision is unknown."""
    writes = [create_write("a", 1, [1]), create_write("a", 2, [2]), create_write("a", 3, [2])]
    answers = {"a": {1: create_refutation(2), 2: create_refutation(3), 3: create_refutation(3)}}
    reads = [create_read("a", 1, 11), create_read("a", 3, 12)]
    checker = create_checker(answers, writes=writes, reads=reads, plans=create_plans(10))
    checker.confirmed_refutations = {}
    assert find_refutation_core(checker, "a", 1, {})
    find_refutation_core(checker, "a", 3, create_refutation(3))
    assert list(checker.violations) == ["P3 refutation outlives its proof"]


def test_replaced_band_plan_does_not_excuse_the_refutation_of_a_reused_revision_number():
    lost = [create_write("a", 1, [1]), create_write("a", 2, [2])]
    replacement = create_write("a", 2, [2]) | {"index": 2, "invoked_s": 11, "completed_s": 11}
    checker = create_checker(
        {"a": {epoch: create_refutation(2) for epoch in (1, 2)}},
        writes=[*lost, replacement],
        losses=[{"operator": "a", "kind": "empty-disk", "time_s": 10.5}],
        reads=[create_read("a", 1, 11), create_read("a", 2, 12)],
        plans=create_plans(10),
    )
    checker.scan_times[id(checker.table[1]["a"])], checker.confirmed_refutations = 9, {}
    assert find_refutation_core(checker, "a", 1, {})
    find_refutation_core(checker, "a", 2, create_refutation(2))
    assert list(checker.violations) == ["P3 refutation outlives its proof"]


@pytest.mark.parametrize(
    ("move_epoch", "voter_count", "is_excused"), [(2, 2, True), (2, 1, False), (3, 2, False)]
)
def test_neighbour_may_take_a_lost_channel_only_after_an_epoch_in_which_the_member_may_have_voted(
    move_epoch, voter_count, is_excused
):
    """The disk of a is lost after epoch 2. Its neighbour takes channel 1, and a returns on channel 3."""
    writes = [create_write("a", 1, [1, 3], constraints=CONSTRAINTS), create_write("b", 1, [2, 1])]
    answers = {
        "a": {1: create_answer(1), 2: None, 3: None, 4: create_answer(3)},
        "b": {epoch: create_answer(1 if epoch >= move_epoch else 2) for epoch in range(1, 5)},
    }
    checker = create_checker(
        answers,
        writes=writes,
        losses=[{"operator": "a", "kind": "empty-disk", "time_s": 5}],
        reads=[create_read("b", 1, 4), create_read("b", 2, 6)],
        epochs={"2": {"kind": "change", "voter_count": voter_count}},
    )
    checker.moves = defaultdict(list)
    check_protections(checker)
    assert list(checker.violations) == ["P12 lost member unprotected"] * (not is_excused)


@pytest.mark.parametrize(
    "rule", [{"type": "max_separation", "distance": 1}, {"type": "max_distinct", "count": 1}]
)
@pytest.mark.parametrize("has_solution", [False, True])
def test_conflict_confirms_a_refutation_only_if_its_unobserved_cell_has_no_channel(rule, has_solution):
    cells = {name: {"channels": [channel], "current": channel} for name, channel in (("x", 1), ("y", 3))}
    cells["z"] = {"channels": [1, 2] if has_solution else [5]}
    document = normalize_document(
        {"operator": "a", "cells": cells, "rules": {"r": rule | {"cells": [*cells]}}}
    )
    core = find_contradiction({"a": mark_observed(document)}, lambda *each: each[2]["channels"], False)
    assert core == (None if has_solution else {"a"})
