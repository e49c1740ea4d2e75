"""The checker of nogoods lets only one that names an offline member assume the end that it has deferred."""

from msgspec.structs import replace

from chanmesh.testing.simulator.checkers import nogoods
from tests.support.cooperative import Cooperative, create_document, create_separation


def build_history():
    """a defers b and goes offline. b then searches against the previous end of a, which its link holds."""
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [2], differs_from="a"))
    cooperative.stop_agent("b")
    cooperative.lose_disk("a", has_key=False)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    cooperative.confirm_document("a", defers_offline=True)
    assert cooperative.wait_for_commit("a", 10) and cooperative.history.epochs[-1].in_force["a"].deferred
    cooperative.stop_agent("a")
    cooperative.start_agent("b")
    cooperative.run_for(5)
    patch = {"cells": {"y": {"channels": [1]}}, "constraints": {"k": create_separation("y", "a/x")}}
    cooperative.patch_document("b", patch)
    cooperative.run_for(20)
    cooperative.check_promises()
    return cooperative.history


def test_nogood_that_names_the_offline_member_needs_its_deferred_end(monkeypatch):
    history = build_history()
    monkeypatch.setattr(nogoods, "_iterate_deferred_ends", lambda *_: ())
    assert any("of b" in each for each in nogoods.check_nogoods(history))


def test_nogood_that_names_no_offline_member_may_not_assume_that_end():
    history = build_history()
    for attempt in history.attempts.values():
        attempt.nogoods |= dict.fromkeys(replace(each, offline=()) for each in list(attempt.nogoods))
    assert any("of b" in each for each in nogoods.check_nogoods(history))
