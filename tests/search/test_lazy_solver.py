"""The lazy solver and the paused repair decide what the whole encoding does, also with tiny budgets."""

from dataclasses import replace
from random import Random
from unittest.mock import Mock

import pytest
from msgspec import structs

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Offset, Separation
from chanmesh.search.local_solver import lazy_solver
from chanmesh.search.options import SearchOptions, SolverOptions
from tests.support.random_documents import NAMES, draw_document
from tests.support.random_instances import assert_central_verdict, check_derivations
from tests.support.search_network import BACKTRACKING_ONLY, EAGER_SPACES, SearchNetwork


def draw_neighbours(random):
    documents = []
    for operator, peer, declarer in ("pqr", "qrp", "rpq"):
        document = draw_document(random, operator, 2)
        cells = {name: Cell(cell.channels, shared_with=(declarer,)) for name, cell in document.cells.items()}
        constraints = {
            f"k{index}": random.choice([Separation] * 5 + [Offset])(
                (random.choice(NAMES), f"{peer}/{random.choice(NAMES)}"), random.randint(1, 4)
            )
            for index in range(5)
        }
        documents.append(structs.replace(document, cells=cells, constraints=constraints))
    return documents


@pytest.fixture
def tiny_budgets(monkeypatch):
    monkeypatch.setattr("chanmesh.search.local_solver.ejection_chain.REPAIR_WORK", 30)
    monkeypatch.setattr("chanmesh.search.problem.REPAIR_WORK", 30)
    monkeypatch.setattr("chanmesh.search.problem.MAX_SPLIT_RULE_COUNT", 5)
    monkeypatch.setattr("chanmesh.model.rules.MAX_SCANNED_ROW_COUNT", 3)
    monkeypatch.setattr(lazy_solver, "STEP_WORK", 500)


@pytest.mark.parametrize("max_formula_size", [0, 150, 10**6])
def test_lazy_solver_decides_own_rules_at_any_formula_size(max_formula_size, tiny_budgets):
    options = SearchOptions(solver=SolverOptions(max_channel_count=0, max_formula_size=max_formula_size))
    refuted_count = 0
    for seed in range(300):
        network = SearchNetwork([draw_document(Random(seed))], options).start()
        assert_central_verdict(network)
        refuted_count += network.refutation is not None
    assert 50 < refuted_count < 250


@pytest.mark.parametrize("options", [BACKTRACKING_ONLY, EAGER_SPACES], ids=["backtracking", "spaces"])
@pytest.mark.parametrize("max_formula_size", [0, 10**6])
def test_lazy_solver_derives_valid_nogoods(options, max_formula_size, request):
    if options is BACKTRACKING_ONLY:
        request.getfixturevalue("tiny_budgets")
    options = replace(options, solver=SolverOptions(max_channel_count=0, max_formula_size=max_formula_size))
    call_count = 0
    for seed in range(60):
        network = SearchNetwork(draw_neighbours(Random(seed)), options, seed).start()
        assert_central_verdict(network)
        check_derivations(network)
        call_count += network.get_total("solver_call_count")
    assert call_count > 60


@pytest.mark.parametrize(
    ("cell_count", "channel_count", "distance"), [(11, 4096, 450), (2000, 30, 1), (300, 299, 1)]
)
def test_overfull_separation_that_is_too_large_to_encode_is_refuted(cell_count, channel_count, distance):
    cells = {f"c{index}": Cell(tuple(range(channel_count))) for index in range(cell_count)}
    network = SearchNetwork([Document("solo", cells, {"site": Separation(tuple(cells), distance)})]).start()
    assert network.run() == "unsatisfiable"
    check_derivations(network)


def test_odd_ring_of_offsets_takes_fewer_models_than_it_has_channels(monkeypatch):
    cells = {name: Cell(tuple(range(1024))) for name in NAMES}
    rules = {name: Offset((name, NAMES[index - 1]), 7) for index, name in enumerate(NAMES)}
    monkeypatch.setattr(lazy_solver, "Completion", completion := Mock(wraps=lazy_solver.Completion))
    assert SearchNetwork([Document("solo", cells, rules)]).start().run() == "unsatisfiable"
    assert 0 < completion.call_count < 200
