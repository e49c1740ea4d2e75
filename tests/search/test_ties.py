"""Cells that can only move together: the groups within an operator, and the answers between operators."""

from dataclasses import replace
from random import Random

import msgspec
import pytest

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Allowed, Offset, Separation
from chanmesh.search.hard_regions.local_search.groups import partition_members
from chanmesh.search.hard_regions.local_search.pairs import is_tie
from chanmesh.search.options import LaneOptions, SpaceOptions
from chanmesh.search.problem import LocalProblem
from chanmesh.testing.workloads.regions import kinds, ports
from chanmesh.wire.search.local_search import LaneValues
from tests.support.populations import create_population
from tests.support.search_network import EAGER_SPACES, SearchNetwork
from tests.support.search_scenarios import assert_solution

LANE_COUNT = 64
LANES_ALONE = replace(
    EAGER_SPACES,
    regions=replace(EAGER_SPACES.regions, dense_cell_count=2, dense_degree=0),
    lanes=LaneOptions(count=LANE_COUNT, max_count=LANE_COUNT),
    spaces=SpaceOptions(count=0),
)


def build_cells(domains, rules):
    problem = LocalProblem()
    problem.set_document(Document("a", {name: Cell(tuple(each)) for name, each in domains.items()}, rules))
    return problem.cells


def test_a_chain_of_offsets_moves_as_one_group_with_a_state_for_each_of_its_solutions():
    domains = {"a": range(10, 19), "b": range(30, 39), "c": range(30, 39), "d": range(28, 41), "e": range(50)}
    rules = {
        "ab": Offset(("a", "b"), 20, "above"),
        "bc": Offset(("c", "b"), 0),
        "cd": Offset(("c", "d"), 2),
        "de": Offset(("d", "e"), 0),
    }
    document = Document("a", {name: Cell(tuple(each)) for name, each in domains.items()}, rules)
    ((members, states),) = partition_members(create_population([document], 8).cells)
    assert [member.cell.name for member in members] == list("abcde")
    channels = {
        tuple(each.cell.channels[index] for each, index in zip(members, state, strict=True))
        for state in states
    }
    assert channels == {(a, a + 20, a + 20, a + d, a + d) for a in domains["a"] for d in (18, 22)}


@pytest.mark.parametrize(
    ("rule", "expected"),
    [
        (Offset((), 5), True),
        (Allowed((), ((1, 7), (2, 8), (2, 9))), True),
        (Allowed((), ((1, 7), (1, 8), (1, 9))), False),
        (Separation((), 1), False),
    ],
)
def test_a_tie_leaves_the_other_cell_at_most_two_channels(rule, expected):
    assert is_tie(build_cells({"a": (1, 2, 3)}, {})["a"], rule, 0) == expected


@pytest.fixture
def port(monkeypatch):
    monkeypatch.setattr(ports, "MAST_COUNT", 2)
    monkeypatch.setattr(ports, "TENANT_COUNT", 4)
    return kinds.generate_embedding("port-copies", None, seed=2).workload.documents


def test_answers_go_only_to_the_other_end_of_a_tie_and_name_only_shown_values(port):
    answer_count = 0

    def check_frame(sender, receiver, items):
        nonlocal answer_count
        for item in (each for each in items if isinstance(each, LaneValues) and each.answers):
            arcs = network.engines[sender]._problem.peers[receiver].arcs
            assert any(arc.cell.name == item.cell and isinstance(arc.constraint, Offset) for arc in arcs)
            size = len(item.answers) // len(item.channels)
            for code, channel in enumerate(item.channels):
                if any(item.answers[code * size : (code + 1) * size]):
                    assert channel in network.shown[sender, receiver, item.cell]
                    answer_count += 1
        return items

    for seed in range(3):
        network = SearchNetwork(port, LANES_ALONE, seed).start()
        network.on_frame = check_frame
        assert network.run(120) == "solved"
        assert_solution(port, network.get_values())
    assert answer_count > 100


def test_malformed_answers_crash_nothing(port):
    network, random, sizes = SearchNetwork(port, LANES_ALONE).start(), Random(1), []

    def corrupt_item(item):
        if not isinstance(item, LaneValues):
            return item
        sizes.append(random.choice([1, 7, len(item.channels), 3 * len(item.channels), 64]))
        return msgspec.structs.replace(item, answers=random.randbytes(sizes[-1]))

    network.on_frame = lambda sender, receiver, items: list(map(corrupt_item, items))
    assert network.run(6) in ("solved", "timeout")
    assert len(sizes) > 100
