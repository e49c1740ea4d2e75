"""An agent's history outlasts the changes that other operators make to the cooperative's verdict."""

import pytest

from chanmesh.core.agent.storage.history import Entry, History
from chanmesh.core.timeline import MAX_CHANGE_COUNT, UNKNOWN
from chanmesh.core.transaction import MemoryRows, Transaction
from tests.support.cooperative import CONTRADICTION, Cooperative


def test_every_epoch_keeps_its_result_through_many_refutations_and_a_restart():
    transaction = Transaction(MemoryRows())
    history = History("a", transaction, 1000)
    history.append(Entry(1, 1, {"x": 1}))
    verdicts = {epoch: UNKNOWN if epoch == 7 else epoch % 2 for epoch in range(1, 3 * MAX_CHANGE_COUNT)}
    history.add_verdicts(verdicts.items())
    rows = MemoryRows({key: row for key, row in transaction.take_writes().items() if row is not None})
    history = History("a", Transaction(rows), 1000)
    assert history.find_result(7) is None
    for epoch in range(1, 3 * MAX_CHANGE_COUNT, 125):
        assert (result := history.find_result(epoch)) and result.refuted_count == verdicts[epoch]


def test_verdicts_before_the_history_are_deleted():
    transaction = Transaction(MemoryRows())
    history = History("a", transaction, 1)
    for epoch in range(1, 10 * MAX_CHANGE_COUNT):
        history.add_verdicts([(epoch, epoch % 2)])
        history.append(Entry(epoch, epoch, {"x": 1}))
    assert sum(key.startswith("timeline") for key, row in transaction.take_writes().items() if row) <= 2


@pytest.mark.parametrize("standing_count", [0, 1])
def test_retuning_of_an_offline_agent_outlasts_the_timeline_of_the_leader(monkeypatch, standing_count):
    monkeypatch.setattr("chanmesh.core.timeline.MAX_CHANGE_COUNT", 4)
    monkeypatch.setattr("chanmesh.core.timeline.MAX_SEGMENT_COUNT", 1)
    cooperative = Cooperative(*({"operator": name, "cells": {"x": {"channels": [1]}}} for name in "abc"))
    if standing_count:
        cooperative.patch_document("c", CONTRADICTION)
        cooperative.run_for(5)
    hold = cooperative.hold_messages(receiver="a")
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.5)
    epoch = cooperative.history.epochs[-1].number
    cooperative.stop_agent("a")
    hold.discard()
    for patch in [CONTRADICTION, {"rules": {"typo": None}}] * 5:
        cooperative.patch_document("b", patch)
        cooperative.run_for(5)
    monkeypatch.undo()
    cooperative.start_agent("a")
    result = cooperative.agents["a"].agent.history.find_result(epoch)
    assert result and (result.assignment, result.refuted_count) == ({"x": 2}, standing_count)


def test_feed_has_a_change_that_begins_at_a_skipped_number():
    history = History("a", Transaction(MemoryRows()), 1000)
    history.add_verdicts([(1, 0), (3, UNKNOWN), (10, 0)])
    history.append(Entry(1, 1, {"x": 1}))
    history.append(Entry(3, 1, {"x": 1}, unverified=("b",), refuted_count=None))
    history.append(Entry(12, 1, {"x": 1}))
    result = history.find_next_result(1)
    assert (result.epoch, result.status) == (10, "incomplete")


@pytest.mark.parametrize("is_online", [True, False])
def test_idle_agent_has_epochs_from_before_many_refutations(monkeypatch, is_online):
    monkeypatch.setattr("chanmesh.core.timeline.MAX_CHANGE_COUNT", 4)
    cooperative = Cooperative(*({"operator": name, "cells": {"x": {"channels": [1]}}} for name in "ab"))
    cooperative.run_for(30)
    if not is_online:
        cooperative.stop_agent("a")
    first_epoch = cooperative.history.epochs[-1].number + 1
    for patch in [CONTRADICTION, {"rules": {"typo": None}}] * 4:
        cooperative.patch_document("b", patch)
        cooperative.run_for(5)
    if not is_online:
        cooperative.start_agent("a")
    cooperative.read_latest("a")
    result = cooperative.agents["a"].agent.history.find_result(first_epoch)
    assert result and result.refuted_count == 1
