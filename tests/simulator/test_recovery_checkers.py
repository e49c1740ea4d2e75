"""The checks of recovery, locks and band plans each catch a bug that is seeded into the production code."""

import re

import pytest
from msgspec.structs import replace

from chanmesh.core.agent import Agent
from chanmesh.core.agent.attempt.search_pool import SearchAdapter
from chanmesh.core.agent.change import ChangeScheduler
from chanmesh.core.agent.held.selector import VariantSelector
from chanmesh.core.agent.recovery import StoreRecovery
from chanmesh.core.leader import combinations, verdicts
from chanmesh.model import restrictions
from chanmesh.testing.simulator.seeds import run_seed
from chanmesh.testing.simulator.snapshots import build_snapshot
from chanmesh.wire.control import ChangeState, Presence, Vote
from tests.core import test_blocked_changes, test_verdicts
from tests.support.cooperative import (
    CONTRADICTION,
    DELAY_S,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    wrap_method,
)


def ignore_saved_locks(monkeypatch):
    monkeypatch.setattr(restrictions, "find_held_locks", lambda document, values: {})


def refute_every_owner_of_a_joint_proof(monkeypatch):
    def find_owners(proofs):
        return {name: proof.members[name][1] for proof in proofs for name in verdicts.list_owners(proof)}

    monkeypatch.setattr(verdicts, "find_failing_alone", find_owners)
    monkeypatch.setattr(combinations.CombinationFinder, "remove_combinable", lambda _, owners: set(owners))


def omit_the_channels_of_a_refuted_owner(monkeypatch):
    wrap_method(Agent, "get_result", lambda get, *arguments: replace(get(*arguments), in_force=None))(
        monkeypatch
    )


def ignore_the_band_plan(monkeypatch):
    monkeypatch.setattr(restrictions, "apply_band_plan", lambda document, *arguments: document)
    monkeypatch.setattr(restrictions.Restrictions, "find_withdrawn", lambda self, values: {})


def block_every_change_beside_a_lost_member(monkeypatch):
    def block_if_lost(schedule, self, now):
        presence = self._context.peers.presence
        lost = tuple(peer for peer in presence if presence[peer] is Presence.RECOVERING)
        if not (lost and self._context.committed.is_in_force):
            return schedule(self, now)
        self._change.state, self._change.waiting_for = ChangeState.BLOCKED, lost
        return now + 1

    wrap_method(ChangeScheduler, "_schedule_change", block_if_lost)(monkeypatch)


def never_refute_a_blocked_change(monkeypatch):
    monkeypatch.setattr(ChangeScheduler, "_start_relaxed_attempt", lambda *arguments: None)
    monkeypatch.setattr(VariantSelector, "select_variant", lambda *arguments: None)


def pin_other_channels(monkeypatch):
    def pin_next_channels(pin, adapter, peer, own, link):
        values = tuple(channel + 1 for channel in link.own.values)
        pin(adapter, peer, own, replace(link, own=replace(link.own, values=values)))

    wrap_method(SearchAdapter, "pin_cells", pin_next_channels)(monkeypatch)


def forget_the_last_epoch_in_a_gap(monkeypatch):
    open_gap = StoreRecovery.open_gap

    def forget_applied_epoch(self, epoch, *arguments, **keywords):
        open_gap(self, min(epoch, self._header.applied_epoch), *arguments, **keywords)

    monkeypatch.setattr(StoreRecovery, "open_gap", forget_applied_epoch)


def claim_a_channel_that_is_locked_behind_a_refuted_revision():
    first = create_document("a", [1, 9], "b")
    first["cells"]["x"]["current"] = 1
    cooperative = Cooperative(first, create_document("b", [2], differs_from="a"))
    cooperative.patch_document("a", CONTRADICTION | {"cells": {**CONTRADICTION["cells"], "x": {"locked": 1}}})
    cooperative.run_for(5)
    cooperative.set_channels("b", [1])
    cooperative.run_for(20)
    cooperative.check_promises()


def save_a_contradiction_beside_a_lost_member():
    cooperative = test_blocked_changes.fix_member("lost disk")
    test_blocked_changes.add_cells(cooperative, "a", "pqr", "f")
    cooperative.set_channels("a", [1])
    cooperative.run_for(20)
    results = {operator: cooperative.read_latest(operator) for operator in cooperative.agents}
    cooperative.history.settled.append(build_snapshot(cooperative.cluster, cooperative.recorder, results))
    cooperative.check_promises()


@pytest.mark.parametrize(
    ("script", "seed_bug", "expected_violation"),
    [
        (
            save_a_contradiction_beside_a_lost_member,
            never_refute_a_blocked_change,
            "P6: a is blocked, but has no",
        ),
        (claim_a_channel_that_is_locked_behind_a_refuted_revision, ignore_saved_locks, "P12: .* locked on 1"),
        (
            test_verdicts.test_one_of_two_revisions_that_only_conflict_with_each_other_commits,
            refute_every_owner_of_a_joint_proof,
            "P3: .* fits those in force",
        ),
    ],
)
def test_checker_catches_a_seeded_bug_in_a_script(script, seed_bug, expected_violation, monkeypatch):
    script()
    seed_bug(monkeypatch)
    with pytest.raises(AssertionError, match=expected_violation):
        script()


@pytest.mark.parametrize(
    ("seed_bug", "expected_violation"),
    [
        (omit_the_channels_of_a_refuted_owner, "P12: .* has no channels"),
        (ignore_the_band_plan, "P12: .* onto the withdrawn channel"),
        (block_every_change_beside_a_lost_member, "P6: .* fit the fixed channels"),
        (pin_other_channels, "nogood: "),
        (forget_the_last_epoch_in_a_gap, "P2: .* was reported at"),
    ],
)
def test_loss_mix_catches_a_seeded_bug(seed_bug, expected_violation, monkeypatch):
    seed_bug(monkeypatch)
    outcomes = (run_seed(seed, True, has_losses=True) for seed in range(1, 201))
    assert any(re.match(expected_violation, each) for outcome in outcomes for each in outcome.violations)


def test_revocation_ends_the_protection_of_a_commit_whose_transaction_had_begun():
    cooperative = create_pair()
    cluster, history = cooperative.cluster, cooperative.history
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.set_channels("a", [3])
    assert cooperative.run_until(lambda: bool(votes.deliveries), 5)
    votes.release()
    cooperative.run_for(DELAY_S + cluster.timing.registry_s / 2)
    cooperative.agents["a"].crash(cluster.random)
    cluster.revoke_member("a")
    assert cooperative.run_until(lambda: history.epochs[-1].committed == {"a": {"x": 3}}, 1)
    committed_at = history.epochs[-1].time
    cooperative.start_agent("a")
    removal = next(epoch for epoch in history.epochs if "a" not in epoch.in_force)
    assert history.was_revoked("a", committed_at, removal.time)


@pytest.mark.parametrize("is_revocation_lost", [False, True])
def test_revocation_counts_in_its_epoch_although_the_agent_has_started_again(is_revocation_lost):
    """As in fault seed 14400001999. Once its leader has lost it, it excuses no later epoch."""
    cooperative = create_pair()
    cluster, history = cooperative.cluster, cooperative.history
    cooperative.stop_agent("a")
    cluster.revoke_member("a")
    cluster.enrol_member("a")
    cooperative.agents["a"].start()
    started_at = cluster.scheduler.now
    if is_revocation_lost:
        cooperative.lose_registry()
    cooperative.run_for(10)
    removal = next(epoch for epoch in history.epochs if "a" not in epoch.in_force)
    assert removal.time > started_at
    expected = [] if is_revocation_lost else [removal.time]
    assert [time for time in history.revocations["a"] if time > started_at] == expected


def test_checker_accepts_the_seed_whose_revoked_agent_starts_before_the_removal_commits():
    assert run_seed(14400001999, has_faults=True).violations == []
