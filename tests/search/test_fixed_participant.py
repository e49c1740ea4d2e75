"""An agent that has fixed a participant uses no nogood about that participant's tentative channels."""

import pytest

from chanmesh.model.parsing import parse_document
from chanmesh.wire.search import Backtrack
from tests.support.cooperative import create_document
from tests.support.search_network import SearchNetwork

COMMITTED = {"mover": {"x": 1}, "sender": {"x": 2}, "receiver": {"x": 1}}


def create_network():
    """Both channels of the mover have a solution, in which the receiver has the same channel."""
    constraint = {"type": "forbidden", "cells": ["x", "mover/x"], "tuples": [[2, 1]]}
    documents = [
        create_document("mover", [1, 2], ["sender", "receiver"]),
        create_document("sender", [1, 2], differs_from=["mover", "receiver"]),
        create_document("receiver", [1, 2], ["sender"]) | {"constraints": {"k": constraint}},
    ]
    return SearchNetwork(map(parse_document, documents), committed=COMMITTED)


def derive_nogood(network):
    """Return the sender's nogood "mover = 2 and receiver = 1"."""
    sender = network.start(["sender"]).engines["sender"]
    sender.set_view("mover", {"x": 2})
    sender.receive("mover", (9, 1), [])
    sender.receive("receiver", (8, 1), [])
    (item,) = (item for _, _, item in sender.step(0.0).items if isinstance(item, Backtrack))
    return item


@pytest.mark.parametrize("is_restarted", [False, True])
def test_tentative_channel_is_not_resolved_with_the_fixed_one(is_restarted):
    network = create_network()
    items, saved = [derive_nogood(network)], {}
    if is_restarted:
        receiver = network.start(["receiver"]).engines["receiver"]
        receiver.receive("sender", (1, 1), items)
        writes = receiver.step(0.0).writes
        items, saved = [], {key: row for key, row in writes.items() if not key.startswith("log/")}
    network.context_fields["receiver"] = {"offline": {"mover"}, "saved": saved}
    receiver = network.start(["receiver"]).engines["receiver"]
    receiver.receive("sender", (1, 1), items)
    output = receiver.step(0.0)
    assert output.refutation is None
    assert output.needs_retry != is_restarted
