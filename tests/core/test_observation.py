"""The observation mode lists conflicts and retunes nothing, and its cut-over ends them."""

from collections import Counter
from random import Random

import pytest

from chanmesh.clearance.cycles import CycleBreaker
from chanmesh.model.plan_schedule import NO_SCHEDULE
from chanmesh.testing.simulator.instances import InstanceGenerator
from tests.support.band_plans import schedule_withdrawal
from tests.support.cooperative import LEADER, create_document, create_separation
from tests.support.observation import create_observed_pair, read_conflicts, set_mode, start_observation
from tests.support.radios import RadioCooperative, create_cell_document


def read_verdict(cooperative):
    status = cooperative.get_leader_status()
    return status.verdict, status.conflict_count


def read_channels(cooperative, cell="x"):
    return {name: cooperative.read_latest(name).channels[cell] for name in cooperative.agents}


def count_retunings(cooperative):
    return {name: len(driver.agent.history.list_retunings()) for name, driver in cooperative.agents.items()}


def test_both_ends_list_a_conflict_until_the_cut_over_moves_one_cell():
    cooperative = create_observed_pair()
    assert read_conflicts(cooperative) == {"a": ("b",), "b": ("a/b",)}
    assert (cooperative.read_statuses(), read_verdict(cooperative)) == ({"incomplete"}, ("partial", 1))
    (conflict,) = cooperative.agents["b"].agent.observation.iterate_conflicts()
    assert (conflict.channels, conflict.neighbour) == ({"x": 1, "a/x": 1}, "a")
    cooperative.cluster.leader.request_solve(True)
    cooperative.run_for(400)
    assert (cooperative.get_air(), cooperative.count_stops()) == ({"a": 1, "b": 1}, 0)
    set_mode(cooperative, "enforce")
    assert (cooperative.read_statuses(), read_verdict(cooperative)) == ({"solved"}, ("solved", 0))
    assert (sum(count_retunings(cooperative).values()), len(set(cooperative.get_air().values()))) == (1, 2)
    assert cooperative.list_air_violations() == []
    cooperative.check_promises()


def test_verdict_is_partial_from_the_epoch_that_binds_a_conflict_to_an_offline_member():
    cooperative = start_observation(
        create_cell_document("a", [1, 2], "b"), create_cell_document("b", [1, 2], "a")
    )
    cooperative.stop_agent("b")
    cooperative.patch_document("a", {"constraints": {"k": create_separation("x", "b/x")}})
    cooperative.run_for(1)
    summary = cooperative.get_leader_status().history[-1]
    assert (summary.verdict, summary.conflict_count, summary.kind) == ("partial", 1, "change")
    cooperative.start_agent("b")
    assert cooperative.agents["b"].agent.get_result(summary.epoch).conflicts == ("a/k",)


@pytest.mark.parametrize(
    "fault", ["failover", "lost registry", "restart", "lost plan", "lost disk", "old disk"]
)
def test_conflict_and_channels_outlast_a_fault(fault):
    cooperative = create_observed_pair()
    if fault == "failover":
        cooperative.replace_leader()
    elif fault == "lost registry":
        cooperative.lose_registry()
    elif fault in ("restart", "lost plan"):
        cooperative.stop_agent("a")
        if fault == "lost plan":
            cooperative.agents["a"].band_plan = (None, 0, NO_SCHEDULE)
            cooperative.agents["a"].fetch_band_plan = lambda: None
        cooperative.start_agent("a")
    else:
        backup = cooperative.take_backup("a")
        cooperative.patch_document("a", {"cells": {"p": {"channels": [7], "current": 7}}})
        cooperative.run_for(5)
        cooperative.lose_disk("a") if fault == "lost disk" else cooperative.restore_backup("a", backup)
        cooperative.start_agent("a")
        assert read_verdict(cooperative) == ("partial", 1)
        cooperative.confirm_document("a")
    cooperative.run_for(30)
    assert read_conflicts(cooperative) == {"a": ("b",), "b": ("a/b",)}
    assert (read_channels(cooperative), read_verdict(cooperative)) == ({"a": 1, "b": 1}, ("partial", 1))
    cooperative.check_promises()


def test_removal_of_a_member_ends_its_conflicts():
    cooperative = create_observed_pair()
    cooperative.cluster.remove_agent("a")
    cooperative.run_for(5)
    assert (cooperative.read_statuses(), read_verdict(cooperative)) == ({"solved"}, ("solved", 0))


def test_corrected_current_ends_a_conflict_and_instructs_no_radio():
    cooperative = create_observed_pair()
    cooperative.patch_document("b", {"cells": {"x": {"current": 2}}})
    cooperative.run_for(5)
    cell = cooperative.get_cell("b")
    assert (cell.state, cell.on_air, cooperative.get_air()["b"]) == ("on_air", 2, 1)
    assert (cooperative.read_statuses(), read_verdict(cooperative)) == ({"solved"}, ("solved", 0))


@pytest.mark.parametrize("client", ["per_cell", "person"])
def test_new_cell_gets_a_free_target_and_starts_only_after_the_cut_over(client):
    cooperative = create_observed_pair(a=client)
    patch = {"cells": {"new": {"channels": [1, 5]}}, "constraints": {"k": create_separation("new", "b/x")}}
    cooperative.patch_document("a", patch)
    cooperative.run_for(30)
    cell = cooperative.get_cell("a", "new")
    assert (cell.target, cell.may_transmit, cell.waiting_for[0].cause) == (5, False, "observation")
    assert cooperative.get_air("new")["a"] is None
    set_mode(cooperative, "enforce")
    assert cooperative.get_air("new")["a"] == 5


def test_own_conflicts_are_listed_and_the_coordinator_receives_the_same():
    def record_messages(currents):
        document = create_cell_document("a", [1, 2], "b")
        document["cells"] |= {
            name: {"channels": [3, 4, 5], "current": each} for name, each in currents.items()
        }
        document["rules"] = {"r": create_separation("p", "q")}
        cooperative = start_observation(document, create_cell_document("b", [2], (), "a"))
        messages = [payload for _, receiver, payload in cooperative.network.sent if receiver == LEADER]
        listing = read_conflicts(cooperative)["a"]
        cooperative.network.sent.clear()
        set_mode(cooperative, "enforce")
        messages += [payload for _, receiver, payload in cooperative.network.sent if receiver == LEADER]
        assert cooperative.read_statuses() == {"solved"}
        cooperative.check_promises()
        return listing, messages

    listing, expected = record_messages({"p": 3, "q": 4})
    assert listing == ()
    assert record_messages({"p": 3, "q": 3}) == (("rules.r",), expected)
    assert record_messages({"p": 3, "q": 9}) == (("cells.q",), expected)


def test_running_cooperative_keeps_its_channels_from_the_moment_that_an_agent_hears_of_the_mode():
    cooperative = RadioCooperative(
        create_cell_document("a", [1, 2], "b"), create_cell_document("b", [2, 3], (), "a")
    )
    cooperative.move_cell("a", 2)
    set_mode(cooperative, "observe")
    cooperative.patch_document("b", {"constraints": {"far": create_separation("x", "a/x", 2)}})
    cooperative.move_cell("a", 1)
    assert read_channels(cooperative) == cooperative.get_air() == {"a": 2, "b": 3}
    assert read_conflicts(cooperative) == {"a": ("b/far", "cells.x"), "b": ("far",)}
    cooperative.check_promises()


def test_conflict_without_a_solution_holds_only_its_own_cells():
    cooperative = create_observed_pair()
    for name, peer in ("ab", "ba"):
        cell = {"channels": [5], "current": 5, "shared_with": [peer]}
        constraints = {"stuck": create_separation("s", "b/s")} if name == "a" else {}
        cooperative.patch_document(name, {"cells": {"s": cell}, "constraints": constraints})
    cooperative.run_for(5)
    set_mode(cooperative, "enforce", 120)
    assert read_conflicts(cooperative) == {"a": ("stuck",), "b": ("a/stuck",)}
    assert [list(cooperative.read_latest(name).held) for name in "ab"] == [["cells.s"]] * 2
    assert (cooperative.read_statuses(), read_verdict(cooperative)) == ({"unsatisfiable"}, ("partial", 1))
    cooperative.set_channels("a", [1, 2, 3])
    cooperative.patch_document("a", {"cells": {"s": {"channels": [5, 6]}}})
    cooperative.run_for(60)
    assert (cooperative.read_statuses(), sum(count_retunings(cooperative).values())) == ({"solved"}, 2)
    cooperative.check_promises()


def test_cut_over_goes_on_without_an_offline_member_whose_cell_then_stays():
    cooperative = create_observed_pair()
    cooperative.stop_agent("a")
    set_mode(cooperative, "enforce")
    assert (cooperative.read_latest("b").status, read_verdict(cooperative)) == ("solved", ("solved", 0))
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert (cooperative.read_statuses(), count_retunings(cooperative)) == ({"solved"}, {"a": 0, "b": 1})
    cooperative.check_promises()


def test_cut_over_can_move_a_neighbour_that_has_no_conflict():
    documents = (
        create_cell_document("a", [1], "b"),
        create_cell_document("b", [1, 2], (), "ac"),
        create_cell_document("c", [2, 3], "b"),
    )
    cooperative = start_observation(*documents)
    set_mode(cooperative, "enforce")
    assert cooperative.get_air() == {"a": 1, "b": 2, "c": 3}
    assert count_retunings(cooperative) == {"a": 0, "b": 1, "c": 1}
    assert not any(epoch.refuted for epoch in cooperative.history.epochs)
    cooperative.check_promises()


def test_stopped_cell_does_not_start_into_a_conflict_with_a_corrected_neighbour():
    documents = (create_cell_document("a", [1, 2], "b", "b"), create_cell_document("b", [2, 1], "a"))
    cooperative = start_observation(*documents, a="absent", b="absent")
    cooperative.get_clearance("a").confirm_channels({"x": None})
    cooperative.get_cell("a")
    cooperative.run_for(5)
    assert cooperative.get_cell("a").may_transmit
    cooperative.stop_agent("a")
    cooperative.patch_document("b", {"cells": {"x": {"current": 1}}})
    cooperative.run_for(10)
    cooperative.stop_agent("b")
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert (cooperative.read_latest("a").conflicts, cooperative.get_cell("a").may_transmit) == (("b",), False)


def test_retuning_from_before_the_mode_ends_and_a_reported_channel_stays():
    documents = (create_cell_document("a", [1], "b", "b"), create_cell_document("b", [2, 1], "a"))
    cooperative = RadioCooperative(*documents, a="person")
    cooperative.set_client("b", "absent")
    cooperative.move_cell("a", 2)
    set_mode(cooperative, "observe")
    assert cooperative.get_air() == {"a": None, "b": 2}
    cooperative.set_client("b", "per_cell")
    cooperative.run_for(60)
    assert cooperative.get_air() == {"a": 2, "b": 1}
    cooperative.check_promises()
    cooperative.get_clearance("b").confirm_channels({"x": 5})
    assert [each.cause for each in cooperative.get_cell("b").waiting_for] == ["observation"]


@pytest.mark.parametrize(("stopped", "air"), [("a", {"a": None, "b": 2}), ("b", {"a": 1, "b": 2})])
def test_swap_of_two_hooks_from_before_the_mode_ends(monkeypatch, stopped, air):
    """The cell with the higher token goes off."""
    monkeypatch.setattr(CycleBreaker, "_derive_token", lambda self, _: 1 + (self._view.operator == stopped))
    documents = (create_cell_document("a", [1], "b", "b"), create_cell_document("b", [2, 1], "a"))
    cooperative = RadioCooperative(*documents)
    cooperative.set_client("b", "absent")
    cooperative.move_cell("a", 2)
    set_mode(cooperative, "observe")
    assert cooperative.get_air() == air
    cooperative.set_client("b", "per_cell")
    cooperative.run_for(60)
    assert (cooperative.get_air(), cooperative.count_stops()) == ({"a": 2, "b": 1}, 1)
    cooperative.check_promises()
    assert cooperative.list_air_violations() == []


def test_current_on_the_target_of_a_waiting_cell_confirms_it():
    cooperative = start_observation(create_document("a", [1]))
    assert cooperative.get_cell("a").state == "waiting"
    cooperative.patch_document("a", {"cells": {"x": {"current": 1}}})
    cooperative.run_for(5)
    assert (cooperative.get_cell("a").state, cooperative.get_cell("a").on_air) == ("on_air", 1)


@pytest.mark.parametrize("client", ["person", "per_cell"])
def test_cell_that_has_never_started_is_not_observed(client):
    cooperative = RadioCooperative(create_cell_document("b", [2]), a=client)
    cooperative.add_member(create_document("a", [2], differs_from="b"))
    cooperative.run_for(10)
    set_mode(cooperative, "observe")
    cooperative.patch_document("b", {"cells": {"x": {"shared_with": ["a"]}}})
    cooperative.run_for(10)
    assert read_conflicts(cooperative) == {"a": (), "b": ()}
    assert cooperative.agents["a"].agent.document.cells["x"].observed is None
    cooperative.check_promises()


def test_lock_outlasts_a_lost_disk_in_the_observation_mode_although_current_is_old():
    document = create_cell_document("a", [1, 2], locked=2)
    cooperative = RadioCooperative(document)
    set_mode(cooperative, "observe")
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    cooperative.run_for(15)
    cooperative.confirm_document("a", document)
    cooperative.run_for(15)
    assert cooperative.read_latest("a").channels == {"x": 2}


def test_cut_over_of_connected_conflicts_needs_few_completions_and_moves_each_cell_at_most_once():
    """The only channel in each cell's list is the one that its neighbours in the ring are observed on."""
    names = [f"m{index}" for index in range(24)]
    documents = [
        create_cell_document(
            name, [2 + index % 2], [names[index - 1]], [names[(index + 1) % 24]], current=3 - index % 2
        )
        for index, name in enumerate(names)
    ]
    cooperative = start_observation(*documents)
    set_mode(cooperative, "enforce", 30)
    assert (cooperative.read_statuses(), set(count_retunings(cooperative).values())) == ({"solved"}, {1})
    assert cooperative.sum_counters()["completion_count"] <= 4


def test_correction_that_is_taken_back_before_its_epoch_ends_on_the_stated_channel():
    cooperative = RadioCooperative(create_cell_document("a", [1, 2, 3]), a="absent")
    cooperative.move_cell("a", 2, 3)
    set_mode(cooperative, "observe")
    for patch in ({"current": 7}, {"current": 1}, {"retune_cost": 2}):
        cooperative.patch_document("a", {"cells": {"x": patch}})
    cooperative.run_for(10)
    assert read_channels(cooperative) == {"a": 1}


def test_cell_that_is_observed_off_its_lock_stays_there_after_a_restore():
    document = create_cell_document("a", [1, 2], locked=2)
    cooperative = start_observation(document)
    backup = cooperative.take_backup("a")
    cooperative.patch_document("a", {"cells": {"x": {"retune_cost": 2}}})
    cooperative.run_for(5)
    cooperative.restore_backup("a", backup)
    cooperative.start_agent("a")
    cooperative.run_for(15)
    cooperative.confirm_document("a", document)
    cooperative.run_for(15)
    assert (read_channels(cooperative), read_conflicts(cooperative)) == ({"a": 1}, {"a": ("cells.x",)})


def create_separated_pair(**fields):
    """a/x is on channel 1 and b/x on channel 2, under the constraint `b` of a."""
    return create_cell_document("a", [1, 2, 3], "b", "b", **fields), create_cell_document("b", [2], "a")


def confirm_channel(cooperative, channel, cell="x", duration_s=5):
    cooperative.get_clearance("a").confirm_channels({cell: channel})
    cooperative.run_for(duration_s)


def assert_conflict_on_channel_2(cooperative, claims=(2,)):
    assert (read_channels(cooperative), read_verdict(cooperative)) == ({"a": 2, "b": 2}, ("partial", 1))
    assert (cooperative.read_statuses(), read_conflicts(cooperative)["b"]) == ({"incomplete"}, ("a/b",))
    cell = cooperative.get_cell("a")
    assert (cell.state, cell.on_air, cell.claims) == ("on_air" if claims == (2,) else "waiting", 2, claims)


@pytest.mark.parametrize("client", ["absent", "per_cell"])
def test_confirmation_starts_and_ends_a_conflict(client):
    cooperative = start_observation(*create_separated_pair(), a=client)
    confirm_channel(cooperative, 2)
    assert_conflict_on_channel_2(cooperative)
    cooperative.clients.save_document(cooperative.documents["a"] | {"rules": {}})
    cooperative.patch_document("a", {"cells": {"x": {"retune_cost": 2}}})
    cooperative.run_for(5)
    assert_conflict_on_channel_2(cooperative)
    confirm_channel(cooperative, 3)
    assert (cooperative.read_statuses(), read_verdict(cooperative)) == ({"solved"}, ("solved", 0))
    cooperative.set_client("a", client, applies_transmit=False)  # The stated channel becomes a valid target.
    set_mode(cooperative, "enforce")
    assert (read_channels(cooperative), cooperative.get_cell("a").state) == ({"a": 3, "b": 2}, "on_air")
    assert cooperative.get_air() == {"a": 1, "b": 2}  # The test has moved no radio, and neither has a hook.


def test_channel_that_was_confirmed_before_the_mode_is_the_observed_one():
    cooperative = RadioCooperative(*create_separated_pair(), a="absent")
    confirm_channel(cooperative, 2)
    cooperative.get_cell("a")  # The first client makes the agent ask for the neighbour's claims.
    cooperative.run_for(1)
    cell = cooperative.get_cell("a")
    assert (cell.state, cell.target, cell.on_air, cell.may_transmit) == ("retune_due", 1, 2, True)
    set_mode(cooperative, "observe")
    assert_conflict_on_channel_2(cooperative, claims=(1, 2))  # A person may have returned to the target.
    confirm_channel(cooperative, 2)
    assert_conflict_on_channel_2(cooperative)


@pytest.mark.parametrize("outcome", ["delivered", "failed"])
def test_return_that_was_instructed_before_the_mode_goes_on(outcome):
    cooperative = RadioCooperative(*create_separated_pair(), a="absent")
    cooperative.get_clearance("a").issue_run(())
    confirm_channel(cooperative, 3)
    run = cooperative.take_run("a")
    cooperative.get_clearance("a").finish_run(run.sequence, outcome)
    set_mode(cooperative, "observe")
    cell = cooperative.get_cell("a")
    assert (cell.target, cell.on_air, cell.claims, cell.waiting_for) == (1, 3, (1, 3), ())


def test_confirmation_of_the_old_channel_ends_a_retuning_from_before_the_mode():
    documents = (create_cell_document("a", [2, 1], "b", "b"), create_cell_document("b", [2], "a"))
    cooperative = RadioCooperative(*documents, a="absent")
    set_mode(cooperative, "observe")
    assert read_channels(cooperative) == {"a": 1, "b": 2}
    confirm_channel(cooperative, 2)
    assert_conflict_on_channel_2(cooperative)


@pytest.mark.parametrize("is_locked_later", [False, True])
def test_locked_cell_that_is_confirmed_on_another_channel_keeps_its_lock_and_returns(is_locked_later):
    documents = create_separated_pair(**({} if is_locked_later else {"locked": 1}))
    cooperative = start_observation(*documents, a="absent")
    cooperative.stop_agent("b")  # The channel in force stays 1 until the lock is saved.
    confirm_channel(cooperative, 3, duration_s=0.001)
    cooperative.patch_document("a", {"cells": {"x": {"locked": 1}}})
    cooperative.start_agent("b")
    cooperative.run_for(15)
    patch = {"cells": {"y": {"channels": [1]}}, "constraints": {"k": create_separation("y", "a/x")}}
    cooperative.patch_document("b", patch)
    cooperative.get_cell("a")  # The first read requests the neighbour's claims.
    cooperative.run_for(15)
    cell = cooperative.get_cell("a")
    assert (cell.state, cell.target, cell.may_transmit, 3 in cell.claims) == ("retune_due", 1, True, True)
    set_mode(cooperative, "enforce")
    assert cooperative.read_latest("a").assignment == {"x": 1}
    assert cooperative.read_latest("b").status == "unsatisfiable"
    cooperative.check_promises()


def test_cell_that_was_confirmed_off_its_lock_is_observed_there_once_it_is_unlocked():
    cooperative = start_observation(*create_separated_pair(locked=1), a="absent")
    confirm_channel(cooperative, 2)
    for patch in ({"retune_cost": 2}, {"locked": None}):
        assert read_channels(cooperative) == {"a": 1, "b": 2}
        cooperative.patch_document("a", {"cells": {"x": patch}})
        cooperative.run_for(5)
    assert_conflict_on_channel_2(cooperative)


def test_confirmation_after_a_lost_disk_corrects_the_regained_channel():
    cooperative = start_observation(*create_separated_pair(), a="absent")
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    cooperative.confirm_document("a")
    cooperative.run_for(30)
    confirm_channel(cooperative, 2)
    assert_conflict_on_channel_2(cooperative)


@pytest.mark.parametrize("is_entering", [False, True])
@pytest.mark.parametrize(
    "statements", ["confirm 3, confirm 2", "current 3, confirm 2", "confirm 3, current 2"]
)
@pytest.mark.parametrize("has_leader", [False, True])
def test_last_statement_of_a_channel_holds(statements, is_entering, has_leader):
    cooperative = RadioCooperative(*create_separated_pair(), a="absent")
    set_mode(cooperative, "observe", 0 if is_entering else 15)
    while not cooperative.agents["a"].agent.observation.is_observing:
        cooperative.run_for(0.001)
    if not has_leader:
        cooperative.cluster.leader.crash()
    for kind, channel in map(str.split, statements.split(", ")):
        if kind == "confirm":
            confirm_channel(cooperative, int(channel), duration_s=0.01)
        else:
            cooperative.patch_document("a", {"cells": {"x": {"current": int(channel)}}})
            cooperative.run_for(0.01)
    if not has_leader:
        cooperative.run_for(1)
        cooperative.stop_agent("a")
        cooperative.cluster.elect_leader(has_continuity=True)
        cooperative.start_agent("a")
    cooperative.run_for(30)
    assert_conflict_on_channel_2(cooperative)


@pytest.mark.parametrize("client", ["person", "per_cell"])
def test_new_cell_is_observed_once_its_forced_start_is_confirmed(client):
    cooperative = start_observation(create_cell_document("b", [2, 1], "a"), a=client)
    cooperative.add_member(create_document("a", [1, 3], differs_from="b"))
    cooperative.run_for(10)
    channel = cooperative.get_cell("a").target
    cooperative.get_clearance("a").force_cell("x")
    cooperative.run_for(10)
    cooperative.patch_document("b", {"cells": {"x": {"current": channel}}})
    cooperative.run_for(10)
    assert (cooperative.get_air()["a"], read_channels(cooperative)) == (channel, dict.fromkeys("ab", channel))
    assert (cooperative.read_statuses(), read_verdict(cooperative)) == ({"incomplete"}, ("partial", 1))


def test_confirmed_channel_is_observed_although_its_withdrawal_is_announced():
    cooperative = start_observation(*create_separated_pair(), a="absent")
    schedule_withdrawal(cooperative, frozenset({2}), 3_600, None)
    set_mode(cooperative, "observe", 5)
    confirm_channel(cooperative, 2)
    assert_conflict_on_channel_2(cooperative)


def test_cell_that_is_confirmed_outside_the_band_plan_returns_to_its_target():
    cooperative = start_observation(*create_separated_pair(), a="person")
    schedule_withdrawal(cooperative, frozenset({3}), None, None)
    cooperative.run_for(5)
    cooperative.set_client("a", "absent")
    confirm_channel(cooperative, 3)
    cell = cooperative.get_cell("a")
    assert (cell.state, cell.target, cooperative.list_refuted()) == ("retune_due", 1, "")


def test_exported_current_confirms_no_open_retuning():
    documents = (create_cell_document("a", [1, 3], "b", "b"), create_cell_document("b", [2, 1], "a"))
    cooperative = RadioCooperative(*documents, a="absent")
    cooperative.move_cell("b", 1)
    set_mode(cooperative, "observe")
    cooperative.patch_document("a", {"cells": {"x": {"current": read_channels(cooperative)["a"]}}})
    cooperative.run_for(10)
    assert (cooperative.get_cell("a").on_air, cooperative.get_air()) == (1, {"a": 1, "b": 2})


def start_violated_rule(rule, **cells):
    """The cells in `cells` are fixed on their channels, and the rule `r` has them and the new cell x."""
    document = create_document("a", rule.pop("channels"))
    document["cells"] |= {name: {"channels": [each], "current": each} for name, each in cells.items()}
    document["rules"] = {"r": rule | {"cells": [*cells, "x"]}}
    cooperative = start_observation(document)
    set_mode(cooperative, "enforce", 60)
    assert read_conflicts(cooperative) == {"a": ("rules.r",)}
    return cooperative


@pytest.mark.parametrize(
    ("rule", "cells", "expected_channel"),
    [
        ({"type": "separation", "distance": 2, "channels": [1, 2, 3, 5, 9]}, {"p": 1, "q": 2, "r": 5}, 9),
        ({"type": "max_separation", "distance": 1, "channels": [1, 2, 3]}, {"p": 1, "q": 3}, 2),
        ({"type": "max_distinct", "count": 1, "channels": [9, 2]}, {"p": 1, "q": 2}, 2),
        ({"type": "intermodulation", "channels": [0, 3, 9]}, {"p": 1, "q": 2, "r": 3}, 9),
    ],
    ids=str,
)
def test_violated_rule_still_binds_a_cell_that_is_not_observed(rule, cells, expected_channel):
    cooperative = start_violated_rule(dict(rule), **cells)
    assert cooperative.get_air() == {"a": expected_channel}
    cooperative.move_cell("a", rule["channels"][0])
    assert (cooperative.get_air(), cooperative.list_air_violations()) == ({"a": expected_channel}, [])
    cooperative.check_promises()


def test_cell_does_not_start_on_a_product_of_two_groups_of_observed_cells():
    cooperative = start_violated_rule({"type": "intermodulation", "channels": [5]}, p=1, q=2, r=3)
    assert (cooperative.get_air(), cooperative.get_cell("a").may_transmit) == ({"a": None}, False)


@pytest.mark.parametrize("mode", ["enforce", "observe"])
def test_change_of_the_mode_commits_beside_a_frozen_member_without_its_record(mode):
    documents = create_separated_pair()
    cooperative = start_observation(*documents) if mode == "enforce" else RadioCooperative(*documents)
    cooperative.lose_disk("b", has_key=False)
    cooperative.lose_registry()
    cooperative.start_agent("b")
    cooperative.run_for(15)
    set_mode(cooperative, mode, 60)
    result = cooperative.read_latest("a")
    assert (result.status, result.assignment, result.unverified) == ("incomplete", {"x": 1}, ("b",))
    assert result.revision == cooperative.agents["a"].agent.saved_revision == 2
    cooperative.confirm_document("b")
    cooperative.run_for(60)
    assert (cooperative.read_statuses(), read_channels(cooperative)) == ({"solved"}, {"a": 1, "b": 2})
    cooperative.check_promises()


def test_cut_over_of_a_conflict_with_a_frozen_member_without_its_record_is_blocked():
    cooperative = create_observed_pair()
    cooperative.lose_disk("b", has_key=False)
    cooperative.lose_registry()
    cooperative.start_agent("b")
    set_mode(cooperative, "enforce", 60)
    status = cooperative.agents["a"].agent.get_status()
    assert (status.state, status.waiting_for, cooperative.read_latest("a").conflicts) == (
        "blocked",
        ("b",),
        ("b",),
    )
    cooperative.confirm_document("b")
    cooperative.run_for(60)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


@pytest.mark.parametrize(("first", "second"), ["ab", "ba"])
def test_cut_over_without_a_copy_of_the_frozen_neighbours_end_keeps_the_conflict_counted(first, second):
    cooperative = create_observed_pair()
    for operator in (first, second):
        cooperative.lose_disk(operator)
    cooperative.replace_leader(has_continuity=False)
    for operator in (first, second):
        cooperative.start_agent(operator)
    cooperative.run_for(15)
    set_mode(cooperative, "enforce")
    cooperative.confirm_document(first)
    cooperative.confirm_registry()
    cooperative.run_for(60)
    is_on_first_channel = cooperative.read_latest(first).channels in (None, {"x": 1})
    assert read_verdict(cooperative) == (("partial", 1) if is_on_first_channel else ("solved", 0))
    cooperative.confirm_document(second)
    cooperative.run_for(60)
    assert (cooperative.read_statuses(), read_verdict(cooperative)) == ({"solved"}, ("solved", 0))
    assert len(set(read_channels(cooperative).values())) == 2
    cooperative.check_promises()


def test_replacement_keeps_an_observed_channel_that_the_band_plan_has_withdrawn():
    cooperative = start_observation(*create_separated_pair(), a="absent")
    schedule_withdrawal(cooperative, frozenset({1}), None, None)
    cooperative.run_for(15)
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    cooperative.run_for(15)
    cooperative.confirm_document("a")
    cooperative.run_for(30)
    result = cooperative.read_latest("a")
    assert (cooperative.is_frozen("a"), result.channels, result.outside_band_plan) == (
        False,
        {"x": 1},
        ("x",),
    )
    assert result.status == "unsatisfiable"
    cooperative.check_promises()
    confirm_channel(cooperative, 3, duration_s=15)
    assert (cooperative.read_statuses(), read_channels(cooperative)) == ({"solved"}, {"a": 3, "b": 2})


def count_most_moves_in_a_cut_over(seed):
    """Return the most retunings of one cell, in a random instance whose cells are on random channels."""
    random, documents = Random(seed), InstanceGenerator(Random(seed), is_colouring=seed % 4 == 0).documents
    for document in documents.values():
        for cell in document["cells"].values():
            cell["current"] = random.choice(cell["channels"])
    cooperative = start_observation(*documents.values())
    set_mode(cooperative, "enforce", 90)
    agents = cooperative.agents.items()
    moves = Counter(
        (name, each.cell) for name, driver in agents for each in driver.agent.history.list_retunings()
    )
    return max(moves.values(), default=0)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each variant of a refuted cut-over commits alone"
)
def test_refuted_cut_over_moves_each_cell_at_most_once():
    assert all(count_most_moves_in_a_cut_over(seed) <= 1 for seed in range(50))


def test_neighbour_is_incomplete_while_a_correction_that_conflicts_with_it_is_held():
    """The new cell of c has no other channel, so it refutes the correction of a."""
    documents = (
        create_cell_document("a", [4, 2], "bc"),
        create_cell_document("b", [2], differs_from="a"),
        create_document("c", [2], differs_from="a"),
    )
    cooperative = start_observation(*documents, a="absent")
    confirm_channel(cooperative, 2, duration_s=15)
    result = cooperative.read_latest("b")
    assert (list(cooperative.read_latest("a").held), result.status, result.excluded) == (
        ["cells.x"],
        "incomplete",
        ("a",),
    )
    cooperative.check_promises()
    cooperative.set_channels("c", [2, 3])
    cooperative.run_for(15)
    result = cooperative.read_latest("b")
    assert (result.excluded, result.conflicts) == ((), ("a",))


def test_cell_off_its_lock_is_not_retuned_after_a_lost_disk():
    cooperative = start_observation(create_cell_document("a", [3, 6], locked=6))
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    cooperative.run_for(15)
    cooperative.confirm_document("a")
    cooperative.run_for(60)
    assert cooperative.get_air() == {"a": 3}
