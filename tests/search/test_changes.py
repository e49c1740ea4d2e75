"""An attempt that starts from committed values: who moves, and what it costs."""

import pytest

from chanmesh.search.options import SearchOptions
from chanmesh.search.outbox import Outbox
from chanmesh.search.priority import compute_level
from tests.support.search_network import SearchNetwork
from tests.support.search_scenarios import assert_solution, build_documents

LEAF_COUNT = 40


def run_change(domains, edges, committed, options=None):
    """Run the change of "small" beside a hub whose cell "wide" is on channel 1 and has many neighbours."""
    leaves = [f"leaf{index}" for index in range(LEAF_COUNT)]
    documents = build_documents(
        {"hub/wide": [1, 2, 3]} | {f"{leaf}/c": [2, 4] for leaf in leaves} | domains,
        [(f"{leaf}/c", "hub/wide") for leaf in leaves] + edges,
    )
    committed = {"hub": {"wide": 1}} | {leaf: {"c": 2} for leaf in leaves} | committed
    network = SearchNetwork(documents, options, committed=committed).start(["small"])
    verdict = network.run()
    values = committed | network.get_values()
    if verdict == "solved":
        assert_solution(documents, values)
    retuned = {
        f"{operator}/{cell}"
        for operator, channels in committed.items()
        for cell, channel in channels.items()
        if values[operator][cell] != channel
    }
    return network, verdict, retuned


def test_a_new_cell_with_a_free_channel_needs_no_reply_no_write_and_no_solver():
    network, verdict, retuned = run_change({"small/new": [1, 2]}, [("small/new", "hub/wide")], {"small": {}})
    assert (verdict, retuned, network.frame_count) == ("solved", set(), 1)
    assert network.rows["small"] == network.rows["hub"] == {}
    assert network.get_total("solver_count") == 0


def test_an_initiator_ends_the_conflict_of_its_new_constraint_without_a_reply():
    network, verdict, retuned = run_change(
        {"small/c": [1, 2]}, [("small/c", "hub/wide")], {"small": {"c": 1}}
    )
    assert (verdict, retuned, network.frame_count) == ("solved", {"small/c"}, 1)


def test_a_private_cell_moves_before_a_neighbour_is_disturbed():
    _, verdict, retuned = run_change(
        {"small/new": [1, 2], "small/old": [2, 3]},
        [("small/new", "hub/wide"), ("small/new", "small/old")],
        {"small": {"old": 2}},
    )
    assert (verdict, retuned) == ("solved", {"small/old"})


def test_a_small_neighbour_moves_before_a_hub_does():
    _, verdict, retuned = run_change(
        {"small/new": [1, 2], "other/c": [2, 3]},
        [("small/new", "hub/wide"), ("small/new", "other/c")],
        {"small": {}, "other": {"c": 2}},
    )
    assert (verdict, retuned) == ("solved", {"other/c"})


def run_forced_hub_move():
    return run_change({"small/c": [1]}, [("small/c", "hub/wide")], {"small": {"c": 5}})


def test_a_hub_that_must_move_takes_the_channel_with_the_fewest_conflicts():
    network, verdict, retuned = run_forced_hub_move()
    assert (verdict, retuned) == ("solved", {"small/c", "hub/wide"})
    assert network.get_values()["hub"] == {"wide": 3}


@pytest.mark.parametrize("max_restorations", [0, 3])
def test_cells_that_an_abandoned_choice_displaced_return_to_their_channels(max_restorations):
    """The hub tries channel 3, which displaces a chain of cells, until "fixed" sends it on to channel 5."""
    domains = {"hub/wide": [1, 3, 5], "small/c": [1], "fixed/c": [3], "near/c": [3, 7], "near/d": [7, 8]}
    spares = [f"spare{index}" for index in range(3)]
    _, verdict, retuned = run_change(
        domains | {"far/c": [8, 9]} | {f"{spare}/c": [5, 6] for spare in spares},
        [(f"{name}/c", "hub/wide") for name in ("small", "fixed", "near", *spares)]
        + [("near/c", "near/d"), ("far/c", "near/d")],
        {"small": {"c": 9}, "fixed": {"c": 3}, "near": {"c": 3, "d": 7}, "far": {"c": 8}}
        | {spare: {"c": 5} for spare in spares},
        SearchOptions(max_restorations=max_restorations),
    )
    necessary = {"small/c", "hub/wide", *(f"{spare}/c" for spare in spares)}
    assert verdict == "solved"
    assert retuned - necessary == (set() if max_restorations else {"near/c", "near/d", "far/c"})


def test_without_priority_notices_both_ends_of_a_conflict_wait_for_the_other(monkeypatch):
    """Each believes the other to be lower, because an unknown priority is the lowest."""
    monkeypatch.setattr(Outbox, "send_priority", lambda self, peer: None)
    assert run_forced_hub_move()[1] == "deadlock"


def test_a_promotion_is_told_only_to_the_other_ends_of_conflicts():
    network, verdict, _ = run_change(
        {"small/c": [1, 5], "hub/other": [5, 6]} | {f"far{index}/c": [7, 8] for index in range(3)},
        [
            ("small/c", "hub/wide"),
            ("small/c", "hub/other"),
            *((f"far{index}/c", "small/c") for index in range(3)),
        ],
        {"small": {"c": 1}, "hub": {"wide": 1, "other": 5}} | {f"far{index}": {"c": 7} for index in range(3)},
    )
    assert verdict == "solved"
    assert network.engines["small"].counters["promotion_count"] == 1
    assert not any(receiver.startswith("far") for receiver in network.item_receivers)


def test_a_small_agent_outranks_a_hub_only_after_hundreds_of_dead_ends_and_the_level_is_capped():
    hub_level = compute_level(3_000, 0, 20)
    assert compute_level(4, 100, 20) < hub_level < compute_level(4, 1_000, 20)
    assert compute_level(4, 10**9, 20) == 20
