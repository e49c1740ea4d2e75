"""Each exemption of a simulator's checker excuses its own case, and reports the nearest violation."""

from types import SimpleNamespace

import pytest

from chanmesh.testing.simulator.checkers.observation import _check_moves
from chanmesh.testing.simulator.checkers.what_if import check_what_ifs
from chanmesh.testing.simulator.history import Epoch, History, WhatIf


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


@pytest.mark.parametrize("is_observed", [False, True])
def test_cell_that_declares_a_constraint_may_move_in_the_observation_mode_only_if_it_is_not_observed(
    monkeypatch, is_observed
):
    def create_revision(channel):
        cell = {"channels": [1, 2]} | ({"observed": channel} if is_observed else {})
        constraints = {"k": {"type": "separation", "cells": ["x", "b/x"], "distance": 1}}
        return SimpleNamespace(document={"cells": {"x": cell}, "constraints": constraints}, save_index=-1)

    first, second = (
        Epoch(each, 0, 2.0 * each, {"a": create_revision(each)}, {}, {"a": {"x": each}}) for each in (1, 2)
    )
    state = SimpleNamespace(epoch=first, revision=first.in_force["a"], channels={"x": 1})
    monkeypatch.setattr(History, "list_current_states", lambda *_: [state])
    history = History(epochs=[first, second], modes=[(3.0, True)], saves={"a": [state]})
    expected = ["epoch 2 retunes a/x in the observation mode"] * is_observed
    assert list(_check_moves(history, first, second)) == expected
