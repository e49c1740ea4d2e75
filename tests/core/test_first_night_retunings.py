"""On a first night, the declarer moves before the acceptor, and a new cell before one on the air."""

import pytest

from chanmesh.wire.peer import Frame
from chanmesh.wire.search.abt import YieldRequest
from tests.support.batches import get_result, start_first_night, wait_until_solved
from tests.support.cooperative import create_separation

PAIR_COUNT = 12


def create_operator(name, channels=(1, 2, 3), **entries):
    return {"operator": name, "cells": {"x": {"channels": list(channels), "current": 1}}, **entries}


def create_pairs(declarer_channels, acceptor_channels):
    """The cells of d0 and a0 are both on channel 1, against a constraint that d0 declares and a0 accepts."""
    documents = []
    for declarer, acceptor in ((f"d{index}", f"a{index}") for index in range(PAIR_COUNT)):
        declared = {"c": create_separation("x", f"{acceptor}/x")}
        accepted = {f"{declarer}/c": create_separation("x", f"{declarer}/x")}
        documents.append(create_operator(declarer, declarer_channels, constraints=declared))
        documents.append(create_operator(acceptor, acceptor_channels, accepted=accepted))
    return documents


def create_bystanders(count):
    return [create_operator(f"other{index}") for index in range(count)]


def solve_first_night(documents, timeout_s):
    """Return the operators that have a cell off its `current` channel."""
    cooperative = start_first_night(documents)
    assert wait_until_solved(cooperative, list(cooperative.agents), timeout_s)
    cooperative.check_promises()
    return {
        document["operator"]
        for document in documents
        for name, cell in document["cells"].items()
        if cell.get("current") not in (None, get_result(cooperative, document["operator"]).assignment[name])
    }


@pytest.mark.parametrize("channels", [(1, 2), (1, 2, 3)])
@pytest.mark.parametrize("bystander_count", [0, 100], ids=["search", "checkpoint"])
def test_declarer_moves_before_the_acceptor(channels, bystander_count):
    documents = create_pairs(channels, channels) + create_bystanders(bystander_count)
    assert solve_first_night(documents, 20) == {f"d{index}" for index in range(PAIR_COUNT)}


def test_acceptor_moves_without_a_timeout_if_the_declarer_cannot():
    assert solve_first_night(create_pairs([1], [1, 2]), 1.5) == {f"a{index}" for index in range(PAIR_COUNT)}


def create_hub_with_new_cells(channels, has_new_neighbour):
    """Each of six operators declares a separation from a cell of the hub that has no `current` channel."""
    names = [f"n{index}" for index in range(6)]
    documents = [
        create_operator(name, constraints={"c": create_separation("x", f"hub/{name}")}) for name in names
    ]
    if has_new_neighbour:
        documents[0]["cells"]["y"] = {"channels": [4, 5]}
        documents[0]["constraints"]["d"] = create_separation("y", "hub/n0")
    cells = {name: {"channels": channels, "shared_with": [name]} for name in names}
    return [{"operator": "hub", "cells": cells}, *documents, *create_bystanders(110)]


@pytest.mark.parametrize("has_new_neighbour", [False, True])
def test_checkpoint_gives_new_cells_free_channels(has_new_neighbour):
    assert solve_first_night(create_hub_with_new_cells([1, 2, 3], has_new_neighbour), 1.5) == set()


@pytest.mark.parametrize("has_new_neighbour", [False, True])
def test_cells_on_the_air_move_for_new_cells_without_a_free_channel(has_new_neighbour):
    moved = solve_first_night(create_hub_with_new_cells([1], has_new_neighbour), 5)
    assert moved == {f"n{index}" for index in range(6)}


@pytest.mark.parametrize(
    "delay_s",
    [
        1,
        pytest.param(
            3,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the acceptor waits for 2 s"),
        ),
    ],
)
def test_slow_declarer_moves_before_the_acceptor(delay_s):
    """The declarers' frames are held for `delay_s` after the first `YieldRequest`."""
    cooperative = start_first_night(create_pairs((1, 2), (1, 2)))
    declarers = {f"d{index}" for index in range(PAIR_COUNT)}

    def has_yield_request():
        items = (item for frame in cooperative.list_messages(Frame) for item in frame.items)
        return any(isinstance(item, YieldRequest) for item in items)

    if not cooperative.run_until(has_yield_request, 20):
        pytest.fail("no acceptor has sent a YieldRequest")
    holds = [cooperative.hold_messages(name, None, Frame) for name in sorted(declarers)]
    cooperative.run_for(delay_s)
    for hold in holds:
        hold.release()
    if not wait_until_solved(cooperative, list(cooperative.agents), 60):
        pytest.fail("the first night is not solved after 60 s")
    moved = {name for name in cooperative.agents if get_result(cooperative, name).assignment["x"] != 1}
    assert moved == declarers
