"""The sweep over losses: a seeded part of it passes, and it catches a seeded bug in each rule of recovery."""

import dataclasses
import re
from itertools import product
from random import Random

import pytest
from msgspec.structs import replace

from chanmesh.core.agent import Agent
from chanmesh.core.agent.attempt import vote_builder
from chanmesh.core.agent.attempt.search_pool import SearchAdapter
from chanmesh.core.agent.recovery import StoreRecovery
from chanmesh.core.agent.remainder.repair import RepairSelector
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.superseded_log import SupersededLog
from chanmesh.core.consent import guards
from chanmesh.core.consent.pending_withdrawals import PendingWithdrawals
from chanmesh.core.leader import Leader
from chanmesh.core.leader.term_start import StartKind
from chanmesh.core.recovery import record, tracker
from chanmesh.core.recovery.stamps import StampLog
from chanmesh.testing.simulator import losses
from chanmesh.testing.simulator.sweep.cases import FAULTS, build_script, iterate_cases
from chanmesh.testing.simulator.sweep.driver import minimize_script, run_script, run_sweep
from chanmesh.testing.simulator.sweep.scripts import format_script, parse_script
from tests.support.cooperative import replace_attribute, wrap_method

CASES = list(iterate_cases(range(1, 2)))
PART_COUNT = 4


def change_term_start(change_fields):
    def initialize(original, leader, stored, now, start, *arguments):
        original(leader, stored, now, dataclasses.replace(start, **change_fields(start)), *arguments)

    return wrap_method(Leader, "__init__", initialize)


def replace_start_kind(old, new):
    return change_term_start(lambda start: {"kind": new} if start.kind is old else {})


def take_every_record_for_certain(monkeypatch):
    def check_update(original, self, update):
        return original(self, replace(update, is_certain=True))

    wrap_method(tracker.StoreTracker, "check_update", check_update)(monkeypatch)


def freeze_intact_store(monkeypatch):
    is_due = True

    def step(original, agent, now, *arguments):
        nonlocal is_due
        if is_due and agent.operator == "b" and now > 70:
            is_due = False
            agent._committed.tracker.suspect_store(lacks_revision=True)
            agent._recovery.suspect_store()
            agent._context.has_event = True
        return original(agent, now, *arguments)

    wrap_method(Agent, "step", step)(monkeypatch)


def move_on_unverified_links(monkeypatch):
    monkeypatch.setattr(SearchAdapter, "pin_cells", lambda *arguments: None)
    monkeypatch.setattr(vote_builder.VoteBuilder, "_is_removal", lambda *arguments: True)


def defer_every_offline_neighbour(monkeypatch):
    def record_replacement(original, self, number, defers_offline=None):
        original(self, number, True)

    wrap_method(tracker.StoreTracker, "record_replacement", record_replacement)(monkeypatch)


def continue_the_terms_of_the_old_store(monkeypatch):
    def add_revision(original, log, number, document, _, *arguments):
        original(log, number, document, True, *arguments)

    wrap_method(SupersededLog, "add_revision", add_revision)(monkeypatch)


def forget_the_replacement_at_a_start(monkeypatch):
    def initialize(self, *arguments, **keywords):
        original(self, *arguments, **keywords)
        self.record_replacement(0)

    original = tracker.StoreTracker.__init__
    monkeypatch.setattr(tracker.StoreTracker, "__init__", initialize)


def list_only_deferred_members(monkeypatch):
    monkeypatch.setattr(CommittedState, "list_unverified", lambda self: self.header.in_force.deferred)


ignore_stamps = replace_attribute(StampLog, "is_foreign", lambda *_: False)
forget_earlier_terms = replace_attribute(SupersededLog, "adopt_entries", lambda *_: False)
BACKUP_BESIDE_OLD_REGISTRY = "registry.backup:1 c.backup:1 c.typo registry.rollback:1@0 c.restore:1"

SEEDED_BUGS = {
    "R1 the pages stay unchanged": (
        replace_attribute(record, "_find_changed_pages", lambda *_: set()),
        "a.edit:b b.accept:a b.lose b.confirm:bare",
        "P11: .* has other acceptances than revision 2",
    ),
    "R1 no record opens": (
        replace_attribute(tracker, "open_record", lambda *_: None),
        "a.backup:1 b.claim:a a.restore:1",
        "freeze: .* with its last saved revision and a certain record",
    ),
    "R2 no stamp is foreign": (ignore_stamps, "b.backup:1 b.typo b.rollback:1", "P4: .* 2 has vanished"),
    "R2 every stamp is foreign": (
        replace_attribute(StampLog, "contains", lambda *_: False),
        "a.move",
        "freeze: .* although its store was intact",
    ),
    "R2 the higher number wins": (
        ignore_stamps,
        "b.backup:1 b.typo b.cut b.rollback:1 b.move b.move b.start",
        "P4: .* 2 has vanished",
    ),
    "R2 restore leaves no mark": (
        replace_attribute(losses, "build_restore_rows", dict),
        BACKUP_BESIDE_OLD_REGISTRY,
        "P4: .* 2 has vanished",
    ),
    "R3 no start is cold": (
        replace_start_kind(StartKind.COLD, StartKind.CONTINUED),
        "registry.backup:1 b.stop a.move a.stop c.stop registry.rollback:1 b.start b.claim:a",
        "P12: .* does not protect the channels that a was told",
    ),
    "R3 every start is cold": (
        replace_start_kind(StartKind.CONTINUED, StartKind.COLD),
        "a.stop registry.failover",
        "P1: .* b has an unverified link to a",
    ),
    "R4 an uncertain record is trusted": (
        take_every_record_for_certain,
        BACKUP_BESIDE_OLD_REGISTRY,
        "P4: .* 2 has vanished",
    ),
    "R4 a confirmed document is forgotten": (
        forget_the_replacement_at_a_start,
        "a.lose b.stop a.typo a.stop a.start",
        "freeze: .* although its store was intact",
    ),
    "R4 no confirmation asks": (
        replace_attribute(guards, "find_draft_changes", lambda *_: ()),
        "b.withdraw:a b.lose b.confirm:first",
        "P11: .* changed its consent without a prompt",
    ),
    "R4 the record's earlier terms are forgotten": (
        forget_earlier_terms,
        "a.edit:b b.stop a.lose a.confirm",
        "P11: a has forgotten the terms",
    ),
    "R4 the neighbour's earlier terms are forgotten": (
        forget_earlier_terms,
        "a.edit:b a.edit:b a.lose@0 registry.lose a.confirm a.claim:b",
        "P12: .* moves a onto the channels of b",
    ),
    "R4 a late copy's earlier terms are forgotten": (
        forget_earlier_terms,
        "a.edit:b b.stop a.lose-key@0 registry.lose a.confirm:defer a.move",
        "P11: a has forgotten the terms",
    ),
    "R4 removed terms return": (
        continue_the_terms_of_the_old_store,
        "a.edit:b a.backup:1 a.remove:b a.declare:b a.restore:1 a.confirm",
        "P11: a has revived removed terms",
    ),
    "R5 no link is listed": (
        list_only_deferred_members,
        "a.claim:b@0.024 b.stop a.stop registry.lose b.start",
        "P12: .* does not protect the channels that a was told",
    ),
    "R4 an empty store never reports": (
        wrap_method(
            StoreRecovery,
            "build_report",
            lambda build, self: None if self._tracker.is_suspect else build(self),
        ),
        "c.lose",
        "P6: c does not answer",
    ),
    "R4 an intact store freezes long after an undetectable rollback": (
        freeze_intact_store,
        "registry.backup:1 b.backup:1 b.typo b.stop b.rollback:1 registry.rollback:1 b.start b.confirm b.move"
        " a.move c.move b.move a.move",
        "freeze: b was frozen .* intact",
    ),
    "R5 no cell is pinned": (
        move_on_unverified_links,
        "b.stop a.move a.stop registry.lose b.start b.claim:a",
        "P12: .* moves b onto the channels of a",
    ),
    "R5 a replacement waits for nobody": (
        defer_every_offline_neighbour,
        "a.stop b.lose-key@0 registry.lose b.claim:a",
        "P12: .* moves b onto the channels of a",
    ),
    "R5 no repair runs": (
        replace_attribute(RepairSelector, "find_repair", lambda *_: None),
        "b.stop a.move registry.lose",
        "P6: .* has not verified its links",
    ),
    "R6 a withdrawal pins nothing": (
        replace_attribute(PendingWithdrawals, "collect_cells", lambda *_: set()),
        "b.typo-withdraw:a a.claim:b",
        "P11: .* moves b/x, after its consent to a/b was withdrawn",
    ),
    "R7 epochs ignore the clock": (
        change_term_start(lambda start: {"minimum_epoch": 1}),
        "registry.lose",
        "P2: epoch 1 was decided after",
    ),
}


@pytest.mark.parametrize("name", SEEDED_BUGS)
def test_checkers_catch_a_seeded_bug(name, monkeypatch):
    seed_bug, text, expected_violation = SEEDED_BUGS[name]
    script = parse_script(text)
    assert run_script(script).violations == []
    seed_bug(monkeypatch)
    violations = run_script(script).violations
    assert any(re.match(expected_violation, each) for each in violations), violations


def test_terms_outlast_two_losses_while_the_neighbour_is_offline():
    text = "a.backup:1 a.edit:b a.edit:b b.stop a.restore:1@0 registry.lose a.confirm:defer a.backup:2 a.move"
    outcome = run_script(parse_script(f"{text} a.restore:2@0 registry.lose b.start a.confirm a.claim:b"))
    assert outcome.violations == []
    assert outcome.counters["checked.freeze_count"] == 2


@pytest.mark.parametrize(
    "text",
    [
        "b.typo b.lock a.claim:b registry.backup:1 b.move registry.rollback:1",
        "b.declare:c c.typo registry.backup:1 c.lose-key c.confirm:first c.withdraw:b registry.rollback:1",
        "c.typo registry.backup:1 c.typo registry.lose registry.rollback:1",
        "b.lose b.backup:1 b.share:a b.rollback:1@0 b.confirm:previous",
    ],
    ids=["outdated refutation", "outdated exclusion", "later refutation", "confirmation on an old store"],
)
def test_state_of_a_backup_is_no_new_decision(text):
    assert run_script(parse_script(text)).violations == []


def test_withdrawal_on_a_silently_old_store_is_not_undone_without_a_prompt():
    text = "b.backup:1 b.move b.rollback:1@0 b.withdraw:a b.confirm:previous"
    assert run_script(parse_script(text)).violations == []


def test_contradiction_is_refuted_behind_a_change_that_a_pin_blocks():
    text = "c.typo b.declare:c c.withdraw:b b.lock a.claim:b b.claim:c a.typo"
    assert run_script(parse_script(text)).violations == []


@pytest.mark.parametrize(
    "text",
    [
        "b.backup:1 b.typo-withdraw:a b.backup:2 b.restore:1 b.rollback:2",
        "b.backup:1 b.claim:c b.backup:2 b.stop registry.lose b.rollback:1 b.start b.rollback:2",
    ],
)
def test_later_backup_ends_a_freeze(text):
    assert run_script(parse_script(text)).violations == []


@pytest.mark.parametrize("part", range(PART_COUNT))
def test_sample_of_the_sweep_keeps_the_promises(part):
    summary = run_sweep(Random(part).sample(CASES, 75))
    assert summary.failures == {}
    for name in ("checked.freeze_count", "checked.confirmation_count", "fault.cold_start_count"):
        assert summary.script_counts[name] > 15


def test_one_seed_covers_every_sequence_of_up_to_three_faults():
    sequences = set()
    for case in CASES:
        steps = (step._replace(arguments=(), delay_s=None) for step in build_script(case))
        sequences.add(tuple(step for step in steps if step in FAULTS))
    assert len(FAULTS) == 15
    assert sequences == {each for length in (1, 2, 3) for each in product(FAULTS, repeat=length)}


def test_script_survives_its_text_form():
    for script in map(build_script, Random(0).sample(CASES, 200)):
        assert parse_script(format_script(script)) == script


def test_failed_script_is_minimized(monkeypatch):
    ignore_stamps(monkeypatch)
    script = parse_script("b.declare:c b.backup:1@0 c.move b.typo a.stop b.rollback:1@0.3 a.start c.claim:b")
    minimized, violation = minimize_script(script)
    assert format_script(minimized) == "b.backup:1 b.typo b.rollback:1"
    assert "has vanished unnoticed" in violation


@pytest.mark.parametrize(
    ("text", "expected_counts"),
    [
        ("b.backup:1 b.cut b.typo b.restore:1", (1, 0)),
        ("b.backup:1 b.typo b.restore:1", (0, 0)),
        ("registry.backup:1 b.backup:1 b.typo b.stop b.rollback:1 registry.rollback:1", (0, 1)),
        ("registry.backup:1 b.backup:1 b.typo b.stop registry.rollback:1 b.rollback:1", (0, 1)),
        ("registry.backup:1 b.backup:1 b.typo b.stop b.restore:1 registry.rollback:1", (0, 0)),
        ("registry.backup:1 b.backup:1 b.typo registry.rollback:1 b.rollback:1", (0, 0)),
        ("b.backup:1 b.typo registry.backup:1 a.move b.stop b.rollback:1 registry.rollback:1", (0, 0)),
        ("b.backup:1 b.move registry.backup:1 b.typo b.stop b.rollback:1 registry.rollback:1", (0, 0)),
        ("registry.backup:1 b.typo b.backup:1 b.stop b.rollback:1 registry.rollback:1", (0, 0)),
    ],
    ids=[
        "E1",
        "a heard save",
        "E2",
        "E2 in the other order",
        "a marked store",
        "a registry that has caught up",
        "a registry with the latest record",
        "a registry that is newer than the store",
        "a store that lacks nothing",
    ],
)
def test_exclusions_cover_only_faults_that_no_process_can_detect(text, expected_counts):
    outcome = run_script(parse_script(text))
    assert (outcome.counters["excluded.e1_count"], outcome.counters["excluded.e2_count"]) == expected_counts
    assert outcome.violations == []
