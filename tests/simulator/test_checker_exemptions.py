"""Each exemption of a simulator's checker excuses its own case, and reports the nearest violation."""

from types import SimpleNamespace

import pytest

from chanmesh.testing.air.log import AirEpoch, AirLog, Confirmation, Order, Tuning
from chanmesh.testing.air.progress import check_targets
from chanmesh.testing.air.relations import Timeline
from chanmesh.testing.simulator.checkers.observation import _check_moves
from chanmesh.testing.simulator.checkers.protection import _check_locks
from chanmesh.testing.simulator.checkers.what_if import check_what_ifs
from chanmesh.testing.simulator.history import DiskFault, Epoch, History, Save, SavedRevision, WhatIf


def create_snapshot(neighbour_channel):
    results = {
        name: SimpleNamespace(channels={"x": channel}, held={}, outside_band_plan=())
        for name, channel in (("a", 1), ("b", neighbour_channel))
    }
    saved = dict.fromkeys(results, SimpleNamespace(document={}))
    return SimpleNamespace(results=results, saved=saved, statuses={"a": SimpleNamespace(state="refuted")})


@pytest.mark.parametrize(("neighbour_channel", "is_excused"), [(1, True), (2, False)])
def test_refuted_save_may_retune_a_neighbour_only_for_a_violated_acceptance(neighbour_channel, is_excused):
    accepted = {"b/k": {"type": "separation", "cells": ["x", "b/x"], "distance": 1}}
    result, before = (
        SimpleNamespace(status="unsatisfiable", assignment=None),
        create_snapshot(neighbour_channel),
    )
    what_if = WhatIf(
        {"operator": "a", "accepted": accepted}, result, before, before, create_snapshot(3), False, {}
    )
    violations = list(check_what_ifs(SimpleNamespace(what_ifs=[what_if])))
    assert ["the save retuned ['b']" in each for each in violations] == [True] * (not is_excused)


CONSTRAINTS = {"k": {"type": "separation", "cells": ["x", "b/x"], "distance": 1}}
RETUNING = ["epoch 2 retunes a/x in the observation mode"]


def create_move(old_fields, new_fields, constraints=None, shared_with=("a",), **history_fields):
    """a/x gets channel 1 at 2 s, by a vote at 1.5 s. The mode begins at 3 s, and moves it to 2 at 6 s."""
    neighbour = {"operator": "b", "cells": {"x": {"channels": [5], "shared_with": shared_with}}}
    history = History(modes=[(3.0, True)], saves={"a": [], "b": []}, **history_fields)
    for index, fields in enumerate((old_fields, new_fields)):
        cells = {"x": {"channels": [1, 2], **fields}}
        revision = SavedRevision(
            index + 1, {"operator": "a", "cells": cells, "constraints": constraints or {}}, index
        )
        history.saves["a"].append(Save(4.0 * index + 1, revision, index - 1, None))
        in_force, channels = {"a": revision, "b": SavedRevision(1, neighbour)}, {"a": {"x": index + 1}}
        history.epochs.append(
            Epoch(index + 1, 0, 4.0 * index + 2, in_force, {}, channels, {"a": 4.0 * index + 1.5})
        )
    return history


def list_retunings(history):
    return list(_check_moves(history, *history.epochs))


@pytest.mark.parametrize(
    ("is_observed", "shared_with", "expected"),
    [(False, [], []), (True, [], RETUNING), (False, ["a"], RETUNING)],
)
def test_cell_may_move_in_the_observation_mode_only_if_it_is_unobserved_and_has_lacked_consent(
    is_observed, shared_with, expected
):
    fields = ({"observed": 1}, {"observed": 2}) if is_observed else ({}, {})
    assert list_retunings(create_move(*fields, CONSTRAINTS, shared_with)) == expected


@pytest.mark.parametrize(
    ("confirmed_at", "ordered_at", "expected"),
    [(2.5, 2.2, []), (4.0, 2.7, []), (1.2, None, RETUNING), (2.5, 2.7, RETUNING), (5.5, None, RETUNING)],
)
def test_confirmation_excuses_a_move_only_after_the_last_search_and_order(confirmed_at, ordered_at, expected):
    orders = [Order(ordered_at, "a", "manual", 1, {"x": 1})] if ordered_at else []
    air = AirLog(events=orders, statements=[Confirmation(confirmed_at, ("a", "x"), 2, 1)])
    assert list_retunings(create_move({"current": 1}, {"current": 1, "observed": 2}, air=air)) == expected


def test_confirmation_does_not_excuse_a_move_off_a_lock():
    air = AirLog(statements=[Confirmation(4.0, ("a", "x"), 2, 1)])
    history = create_move({"locked": 1, "observed": 1}, {"locked": 1, "observed": 2}, air=air)
    history.saves["a"][0].confirmed_at = 1.0
    states = history.list_current_states("a", history.epochs[0])
    assert list(_check_locks(history, history.epochs[1], "a", states)) == [
        "epoch 2 moves a/x, which is locked on 1"
    ]


@pytest.mark.parametrize(("lost_at", "expected"), [(1.7, []), (1.2, RETUNING)])
def test_lost_disk_excuses_a_move_only_if_it_had_the_vote(lost_at, expected):
    fields = ({"current": 2, "observed": channel} for channel in (1, 2))
    assert list_retunings(create_move(*fields, disk_faults={"a": [DiskFault(lost_at, "lost")]})) == expected


@pytest.mark.parametrize(("constraints", "expected"), [({}, []), (CONSTRAINTS, RETUNING)])
def test_lost_disk_excuses_a_move_onto_a_lock_only_without_a_copy_of_the_channel(constraints, expected):
    fields = ({"current": 1, "locked": 2, "observed": channel} for channel in (1, 2))
    history = create_move(*fields, constraints, disk_faults={"a": [DiskFault(4.0, "lost")]})
    assert list_retunings(history) == expected


@pytest.mark.parametrize(("corrections", "expected"), [([2], []), ([2, 3], RETUNING), ([], RETUNING)])
def test_only_the_last_correction_of_a_superseded_save_excuses_a_move(corrections, expected):
    history = create_move({"observed": 1}, {"observed": 2})
    saves = history.saves["a"]
    last = saves.pop().revision
    for document in (*({"cells": {"x": {"current": each}}} for each in corrections), last.document):
        saves.append(Save(5.0, SavedRevision(len(saves) + 1, document, len(saves)), len(saves) - 1, None))
    history.epochs[1].in_force["a"] = saves[-1].revision
    assert list_retunings(history) == expected


@pytest.mark.parametrize(("neighbour_channel", "is_excused"), [(1, True), (2, False)])
def test_observed_cell_may_stay_off_only_in_a_conflict(neighbour_channel, is_excused):
    channels = {"a": 1, "b": neighbour_channel}
    documents = {
        name: {
            "operator": name,
            "cells": {"x": {"channels": [1, 2], "observed": channel, "shared_with": ["a"]}},
        }
        for name, channel in channels.items()
    }
    documents["a"]["constraints"] = CONSTRAINTS
    epochs = [AirEpoch(1, 1.0, documents, {(name, "x"): channel for name, channel in channels.items()})]
    log = AirLog(epochs, [Tuning(0.0, ("b", "x"), neighbour_channel, 0, False)])
    expected = [] if is_excused else ["no progress: a/x is on None; expected 1"]
    assert list(check_targets(log, Timeline(epochs))) == expected
