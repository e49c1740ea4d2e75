"""One member's mutated items of regions and counting raise nothing at its peers but `PeerProtocolError`."""

from contextlib import suppress
from itertools import combinations, product
from random import Random

import pytest
from msgspec import msgpack

from chanmesh.errors import PeerProtocolError
from chanmesh.search.engine import SearchEngine
from chanmesh.search.options import LaneOptions, RegionOptions, SchedulerOptions, SearchOptions, SpaceOptions
from chanmesh.wire.search import DatagramItem, SearchItem
from chanmesh.wire.search.abt import BacktrackingItem
from tests.support.cooperative import wrap_method
from tests.support.counting import EAGER, assume_lists_are_sent
from tests.support.mutation import Mutator
from tests.support.overfull_instances import OVERFULL_BUILDERS, relax_instance
from tests.support.random_instances import DIFFERENT, EQUAL, build_documents
from tests.support.search_network import SearchNetwork

TOWN_SIZE = 9
SMALL_CLUSTERS = SearchOptions(
    has_counting=False,
    scheduler=SchedulerOptions(stall_dead_end_count=1, global_stall_level=1, min_conflicts_tick_count=0),
    regions=RegionOptions(dense_cell_count=5, dense_degree=4, space_delay_s=0),
    lanes=LaneOptions(count=16, max_count=32),
    spaces=SpaceOptions(count=32, max_count=32),
)


@pytest.fixture(autouse=True)
def ignore_protocol_errors(monkeypatch):
    def receive_items(receive, *arguments):
        with suppress(PeerProtocolError):
            receive(*arguments)

    wrap_method(SearchEngine, "receive", receive_items)(monkeypatch)


def run_with_mutations(instance, options, seed, duration_s, senders=("op0",)):
    """Mutate the items of `senders`, and return the names of the item types that changed."""
    network, mutator = SearchNetwork(build_documents(*instance), options, seed), Mutator(Random(seed))
    type_names = set()

    def mutate_item(item):
        if isinstance(item, BacktrackingItem):
            return item
        item_type = DatagramItem if isinstance(item, DatagramItem) else SearchItem
        mutated = msgpack.decode(mutator.mutate_payload(msgpack.encode(item), item_type), type=item_type)
        type_names.update([type(item).__name__] if mutated != item else [])
        return mutated

    network.on_frame = lambda sender, _, items: list(map(mutate_item, items)) if sender in senders else items
    network.start().run(duration_s)
    return type_names


def test_mutated_items_of_linked_towns_with_a_tie_crash_no_peer():
    copy = 2 * TOWN_SIZE
    towns = (range(TOWN_SIZE), range(TOWN_SIZE, copy))
    edges = [(*pair, DIFFERENT) for town in towns for pair in combinations(town, 2)]
    edges += [(0, TOWN_SIZE, DIFFERENT), (0, copy, EQUAL), (copy, 1, DIFFERENT)]
    instance = [f"op{index}" for index in range(copy + 1)], [range(TOWN_SIZE - 1)] * (copy + 1), edges
    type_names = set()
    for seed, senders in product(range(2), [("op0",), ("op0", "op1")]):  # A region's root sends no echo.
        type_names |= run_with_mutations(instance, SMALL_CLUSTERS, seed, 6, senders)
    assert type_names >= {"LaneValues", "Probe", "Echo", "SpaceValues"}


def test_mutated_items_of_counting_crash_no_peer(monkeypatch):
    assume_lists_are_sent(monkeypatch)
    type_names = set()
    for seed, build_instance in enumerate(3 * OVERFULL_BUILDERS):
        random = Random(seed)
        type_names |= run_with_mutations(relax_instance(build_instance(6, random), random), EAGER, seed, 3)
    assert type_names >= {"CountingRequest", "CountingReply"}
