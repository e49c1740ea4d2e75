"""The withdrawal mix passes, and its checkers find an agent that ignores the schedule."""

import pytest

from chanmesh.clearance.withdrawals import WithdrawalTracker
from chanmesh.core.agent import Agent
from chanmesh.model.restrictions import Restrictions
from chanmesh.testing.air.check import check_air
from chanmesh.testing.air.log import AirEpoch, AirLog, Confirmation, Order, Tuning
from chanmesh.testing.simulator.seeds import run_seed


@pytest.mark.parametrize("mix", [{"has_losses": True}, {"has_radios": True}], ids=str)
@pytest.mark.parametrize("seed", range(1, 4))
def test_seed_keeps_the_promises(seed, mix):
    assert run_seed(seed, has_faults=True, has_withdrawals=True, **mix).violations == []


@pytest.mark.slow
def test_announcement_is_compared_after_the_retry_of_a_variant():
    assert run_seed(31004366, has_faults=True, has_withdrawals=True, has_held_saves=True).violations == []


def test_deadline_is_checked_after_a_careless_person_is_replaced():
    assert run_seed(5028, has_radios=True, has_withdrawals=True, has_held_saves=True).violations == []


def find_violation(text, **mix):
    outcomes = (run_seed(seed, has_withdrawals=True, **mix) for seed in range(1, 200))
    return any(text in violation for outcome in outcomes for violation in outcome.violations)


def test_move_onto_an_announced_channel_is_found(monkeypatch):
    monkeypatch.setattr(Restrictions, "apply_announcement", lambda self, revision, document, *_: document)
    assert find_violation("onto the announced channel", has_radios=True)


def test_move_off_an_announced_channel_is_found(monkeypatch):
    set_band_plan = Agent.set_band_plan

    def start_at_once(agent, plan, version, schedule):
        set_band_plan(agent, schedule.announcement.plan if schedule.announcement else plan, version)

    monkeypatch.setattr(Agent, "set_band_plan", start_at_once)
    assert find_violation("an announcement that was taken back changed")


def test_missed_deadline_is_found(monkeypatch):
    monkeypatch.setattr(WithdrawalTracker, "_find_stops", lambda self, schedule: {})
    assert find_violation("is still on the withdrawn channel", has_radios=True)


def test_stop_by_a_wrong_clock_is_found(monkeypatch):
    monkeypatch.setattr("chanmesh.core.agent.committed_view.CommittedView.has_leader", False)
    monkeypatch.setattr("chanmesh.clearance.withdrawals.ISOLATION_TIMEOUT_S", 0.0)
    assert find_violation("off without a cycle", has_radios=True)


@pytest.mark.parametrize(("current", "is_confirmed"), [(1, True), (1, False), (None, True), (None, False)])
def test_deadline_excuses_a_stop_outside_the_window_only_without_a_confirmed_move(current, is_confirmed):
    cell, documents = ("a", "x"), {"a": {"operator": "a", "cells": {"x": {"channels": [1, 2]}}}}
    log = AirLog(expirations=[(5.0, frozenset({1}))])
    log.epochs = [
        AirEpoch(1, 1.0, documents, {cell: 2 if current else 1}),
        AirEpoch(2, 2.0, documents, {cell: 2}),
    ]
    log.events = [Tuning(0.0, cell, current, 0, is_cleared=False), Tuning(3.0, cell, 2, 2, is_cleared=True)]
    log.events += [Confirmation(4.0, cell, 2, 2)] if is_confirmed else []
    log.events.append(Order(6.0, "a", "per_cell", 2, {"x": None}, closed_cells=frozenset({"x"})))
    assert list(check_air(log)) == (["window: a/x is told None at 6.0"] if is_confirmed else [])
