"""Documents, links and committed channels that change during an attempt, and the fields of a cell."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Separation
from chanmesh.search.options import SearchOptions
from chanmesh.testing.workloads.generate import generate_workload
from tests.support.random_instances import assert_central_verdict, build_cycle, build_near_clique
from tests.support.search_network import EAGER_SPACES, SearchNetwork
from tests.support.search_scenarios import start_engine

SEPARATED = {"r": Separation(("x", "y"), 1)}


def test_only_cells_that_the_attempt_has_not_moved_follow_the_committed_channels():
    cells = {"x": Cell((1, 2, 3)), "y": Cell((1, 2, 3))}
    engine = start_engine(cells, committed={"x": 1, "y": 1}, peer_channel=1)
    values = engine.values
    engine.rebase(Document("a", cells), {"x": 1, "y": 1})
    engine.step(0.0)
    assert engine.values is values
    engine.rebase(Document("a", cells | {"z": Cell((4, 5))}), {"x": 1, "y": 3, "z": 5})
    assert not engine.is_consistent
    engine.step(0.0)
    assert (engine.values, engine.is_consistent) == ({"x": 2, "y": 3, "z": 5}, True)


def test_a_link_may_name_a_cell_before_or_after_the_document_has_it():
    engine = start_engine({"y": Cell((1,))}, peer_channel=1)
    for cells, expected in [({"x": Cell((1, 2))}, {"x": 2}), ({}, {})]:
        engine.rebase(Document("a", cells), {"x": 1})
        engine.step(0.0)
        assert (engine.values, engine.is_consistent) == (expected, True)


def tighten_document(document, random):
    """Remove a channel, and shift the masks of all cells by a new private one. Every nogood stays sound."""
    name, cell = random.choice(list(document.cells.items()))
    channels = tuple(random.sample(cell.channels, max(1, len(cell.channels) - (random.random() < 0.3))))
    spare = {f"spare{len(document.cells)}": Cell((1, 2, 3))}
    return replace(document, cells=spare | document.cells | {name: replace(cell, channels=channels)})


@pytest.mark.parametrize("build_instance", [build_near_clique, build_cycle])
def test_the_verdict_is_that_of_the_last_documents(build_instance):
    totals = Counter()
    for seed in range(60):
        random = Random(seed)
        network = SearchNetwork(build_instance(random), EAGER_SPACES if seed % 2 else None, seed).start()
        for _ in range(6):
            if network.run(network.now + 0.1 + random.random() / 2) == "unsatisfiable":
                break
            document = random.choice(list(network.sharings.values())).document
            network.rebase(tighten_document(document, random), delay_s=random.random() / 2)
            totals["rebase"] += 1
        totals[assert_central_verdict(network)] += 1
    assert min(totals["solved"], totals["unsatisfiable"]) >= 3 and totals["rebase"] > 100


def test_a_locked_cell_has_only_its_locked_channel():
    assert start_engine({"x": Cell((1, 2, 3), locked=3)}, committed={"x": 1}).values == {"x": 3}


def test_a_committed_channel_comes_before_the_current_one_and_both_before_a_preferred_one():
    cells = {"x": Cell((1, 2, 3, 4, 5), current=2, preferred=(5, 4))}
    assert start_engine(cells, committed={"x": 3}).values == {"x": 3}
    assert start_engine(cells).values == {"x": 2}
    assert start_engine(cells, peer_channel=2).values == {"x": 5}


@pytest.mark.parametrize(("expensive", "cheap"), ["xy", "yx"])
def test_the_cell_with_the_lower_retune_cost_moves(expensive, cheap):
    cells = {name: Cell((1, 2), retune_cost=5 if name == expensive else 1) for name in "xy"}
    assert start_engine(cells, SEPARATED, {"x": 1, "y": 1}).values == {expensive: 1, cheap: 2}
    cells = {name: replace(cell, channels=(1, 2, 3)) for name, cell in cells.items()} | {"new": Cell((1, 2))}
    committed = {"x": 1, "y": 2}
    values = start_engine(cells, {"r": Separation(("x", "y", "new"), 1)}, committed).values
    assert (values[expensive], values[cheap]) == (committed[expensive], 3)


def test_a_cold_solve_returns_a_valid_current_plan_at_once():
    documents = generate_workload("tight", 100, 1).documents
    network = SearchNetwork(documents).start()
    assert network.run() == "solved"
    plan = network.get_values()
    documents = [
        replace(
            each,
            cells={
                name: replace(cell, current=plan[each.operator][name]) for name, cell in each.cells.items()
            },
        )
        for each in documents
    ]
    network = SearchNetwork(documents, SearchOptions(cold_start_window_s=1_000), seed=1).start()
    assert (network.run(1.0), network.get_values(), network.get_total("move_count")) == ("solved", plan, 0)
