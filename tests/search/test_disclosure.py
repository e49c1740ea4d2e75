"""What a neighbour can read from the nogoods that it receives."""

import pytest

from chanmesh.core.agent.link.state import derive_literal_key
from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Allowed, Offset, Separation
from chanmesh.search.derivation import open_literal
from chanmesh.wire.search.abt import Backtrack
from tests.support.search_network import ATTEMPT_TAG, SearchNetwork

SECRET_CHANNELS = (203, 217, 228, 240, 251, 266)
ABSENT_OPERATORS = tuple(f"absent{index}" for index in range(20))


def probe_list(constraint, probe_channels, is_prober_higher=True):
    """A neighbour adds a cell with `constraint`. Return the network and the literals that it reads."""
    documents = [
        Document(
            "owner", {"x": Cell(SECRET_CHANNELS, ("prober", *ABSENT_OPERATORS * (not is_prober_higher)))}
        ),
        Document(
            "prober",
            {"x": Cell(tuple(probe_channels), ABSENT_OPERATORS * is_prober_higher)},
            {},
            {"k": constraint},
        ),
    ]
    network = SearchNetwork(documents, committed={"owner": {"x": 228}, "prober": {}})
    key = derive_literal_key(
        network.sharings["prober"].declarations["owner"], network.sharings["owner"].declarations["prober"]
    )
    literals = []

    def record_frame(sender, receiver, items):
        for item in items:
            if isinstance(item, Backtrack) and receiver == "prober":
                literals.append(open_literal(item.nogood.terms[0][0], key, ATTEMPT_TAG, ["x"])[1])
        return items

    network.on_frame = record_frame
    assert network.start(["prober"]).run() == "unsatisfiable"
    return network, literals


@pytest.mark.parametrize(
    "constraint",
    [Offset(("x", "owner/x"), 0), Allowed(("x", "owner/x"), tuple((each, each) for each in range(300)))],
    ids=["offset", "table"],
)
@pytest.mark.parametrize("is_prober_higher", [True, False])
def test_one_constraint_and_one_change_reveal_no_channel_of_a_list(constraint, is_prober_higher):
    probe_channels = [channel for channel in range(200, 270) if channel not in SECRET_CHANNELS]
    network, literals = probe_list(constraint, probe_channels, is_prober_higher)
    assert sorted(literals) == [(channel, channel + 1) for channel in probe_channels]
    assert network.shown["owner", "prober", "x"] <= {228}


def test_literals_of_a_separation_are_bounded_by_sent_values():
    network, literals = probe_list(Separation(("x", "owner/x"), 150), range(150, 300))
    assert literals[0] == (150, 151) and any(stop - start > 1 for start, stop in literals)
    assert len(literals) <= 3
    sent = network.shown["prober", "owner", "x"]
    assert all(start in sent and stop - 1 in sent for start, stop in literals)
    assert network.shown["owner", "prober", "x"] <= {228}
