"""A maximum distance, forbidden ranges and receivers mean the same to each solver, checker and audit."""

from dataclasses import replace
from itertools import product
from random import Random

import numpy as np
import pytest
from msgspec import to_builtins

from chanmesh.checkers import derivation_step, step_formula
from chanmesh.checkers.counting_step import CountingReduction, Entry, Occupant
from chanmesh.checkers.derivation_step import Membership, StepChecker
from chanmesh.checkers.problem import build_problem, get_terms, is_satisfied, reverse_constraint
from chanmesh.core.consent.superseded import build_entry
from chanmesh.model.channel_sets import has_channel
from chanmesh.model.document import Cell, Document
from chanmesh.model.feasibility import solve_document
from chanmesh.model.rules import Forbidden, Intermodulation, MaxSeparation, Separation
from chanmesh.model.terms import have_same_terms, mirror_constraint
from chanmesh.search.hard_regions.local_search.penalties import build_penalty_function
from chanmesh.search.options import SearchOptions, SolverOptions
from chanmesh.testing.workloads.central.cp_sat import solve_with_cp_sat
from tests.support.random_instances import assert_central_verdict, check_derivations, solve_centrally
from tests.support.regions import LANES
from tests.support.search_network import BACKTRACKING_ONLY, EAGER_SPACES, SearchNetwork

KINDS = ("max_separation", "ranges", "receivers")
NAMES = ("a", "b", "c", "d", "e")
CHANNELS = range(10)


def draw_rule(kind, random, cells=None):
    minimum = {"max_separation": 2, "ranges": 1, "receivers": 3}[kind]
    cells = cells or tuple(random.sample(NAMES, random.randint(minimum, len(NAMES))))
    if kind == "max_separation":
        return MaxSeparation(cells, random.randint(0, 6))
    if kind == "ranges":
        rows = [
            tuple(tuple(sorted(random.choices(CHANNELS, k=2))) for _ in cells) for _ in range(3 * len(cells))
        ]
        tuples = [tuple(random.choices(CHANNELS, k=len(cells))) for _ in range(random.randrange(3))]
        return Forbidden(cells, tuple(tuples), tuple(rows))
    receivers = tuple(random.sample(cells, random.randint(1, len(cells) - 2)))
    return Intermodulation(cells, random.randint(1, 3), random.randint(2, 3), receivers)


def draw_document(kind, random):
    cells = {name: Cell(tuple(sorted(random.sample(CHANNELS, random.randint(1, 3))))) for name in NAMES}
    return Document(
        "solo", cells, {f"r{index}": draw_rule(kind, random) for index in range(random.randint(1, 3))}
    )


def list_solutions(document):
    assignments = product(*(cell.channels for cell in document.cells.values()))
    definitions = to_builtins(document.rules).values()
    return [
        values
        for values in (dict(zip(document.cells, row, strict=True)) for row in assignments)
        if all(is_satisfied(each, [values[name] for name in each["cells"]]) for each in definitions)
    ]


@pytest.mark.parametrize("kind", KINDS)
def test_conflicts_explanations_and_penalties_agree_with_the_checker(kind):
    random, violation_count = Random(kind), 0
    for _ in range(600):
        rule = draw_rule(kind, random)
        channels, index = random.choices(CHANNELS, k=len(rule.cells)), random.randrange(len(rule.cells))
        is_valid = is_satisfied(to_builtins(rule), channels)
        conflicts = [rule.get_conflicts(each, channels) for each in range(len(channels))]
        assert rule.holds(channels) == is_valid != any(map(has_channel, conflicts, channels)), rule
        if len(channels) > 2:
            others = np.repeat(np.delete(channels, index)[:, None], 2, axis=1)
            penalties = build_penalty_function(rule, index, np.array(CHANNELS))(others)
            assert (penalties > 0).tolist() == [
                [has_channel(conflicts[index], each) for each in CHANNELS]
            ] * 2
        if has_channel(conflicts[index], channels[index]):
            violation_count += 1
            sets = rule.explain_conflict(index, channels)
            assert all(has_channel(members, channels[other]) for other, members in sets.items())
            for _ in range(20):
                row = [
                    random.choice(
                        [each for each in CHANNELS if other not in sets or has_channel(sets[other], each)]
                    )
                    for other in range(len(channels))
                ]
                assert not is_satisfied(to_builtins(rule), row), (rule, channels)
    assert violation_count > 100


@pytest.mark.parametrize("kind", KINDS)
def test_every_encoding_has_a_model_exactly_if_an_enumeration_has_one(kind, monkeypatch):
    monkeypatch.setattr("chanmesh.model.feasibility._extend_greedily", lambda *_: None)
    verdicts = []
    for seed in range(150):
        document = draw_document(kind, Random(seed))
        solutions, outcome = list_solutions(document), solve_document(document, {})
        verdicts.append(expected := "solved" if solutions else "unsatisfiable")
        assert (outcome in solutions) if solutions else outcome.rules, seed
        assert solve_centrally([document]) == expected, seed
        if seed < 20:
            assert solve_with_cp_sat(build_problem([to_builtins(document)]), 60, 1).status == expected
        solver = SolverOptions(max_channel_count=0, max_formula_size=[0, 10**6][seed % 2])
        network = SearchNetwork([document], SearchOptions(solver=solver)).start()
        assert assert_central_verdict(network) == expected
    assert min(map(verdicts.count, ("solved", "unsatisfiable"))) > 15


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    ("encoding_cost", "direct_channel_count"), [(0, 128), (0, 1), (10**6, 1), (10**6, 128)]
)
def test_audit_accepts_exactly_the_implied_nogoods(kind, encoding_cost, direct_channel_count, monkeypatch):
    monkeypatch.setattr(derivation_step, "MAX_ENCODING_COST", encoding_cost)
    monkeypatch.setattr(step_formula, "MAX_DIRECT_CHANNEL_COUNT", direct_channel_count)
    verdicts = []
    for seed in range(100):
        random = Random(seed)
        document, cells = draw_document(kind, random), tuple(random.sample(["a", "peer/x"], 2))
        constraint = to_builtins(draw_rule(random.choice(KINDS[:2]), random, cells))
        ranges = {
            cell: range(*sorted(random.sample(range(12), 2))) for cell in ("peer/x", random.choice(NAMES))
        }
        checker = StepChecker(to_builtins(document))
        checker.add_constraint("k", "a", "peer/x", constraint, cells[0] == "a")
        conclusion = [[Membership(cell, (each.start, each.stop))] for cell, each in ranges.items()]
        checker.start_step([conclusion], ["k", *checker.rule_keys])
        while (is_valid := checker.continue_step()) is None:
            pass
        verdicts.append(is_valid)
        candidates = (values | {"peer/x": x} for values in list_solutions(document) for x in ranges["peer/x"])
        assert is_valid != any(
            all(values[cell] in each for cell, each in ranges.items())
            and is_satisfied(constraint, [values[cell] for cell in cells])
            for values in candidates
        ), seed
    assert min(map(verdicts.count, (True, False))) > 5


def test_audit_takes_no_usage_bound_from_a_rule_with_receivers():
    """The transmitters 1, 2 and 3 have a product on each other, which this rule allows."""
    rule = Intermodulation(("a", "b", "c", "d"), receivers=("d",))
    entry = Entry("r", rule.cells, to_builtins(rule))
    reduction = CountingReduction({**dict.fromkeys("abc", (1, 2, 3)), "d": (50,)}, [entry])
    assert reduction.add_usage_bound(entry, [Occupant(name, 1, ()) for name in "abc"]) == []
    assert reduction.usage_bounds == []


def draw_neighbours(random):
    documents = []
    for operator, peer, declarer in ("pqr", "qrp", "rpq"):
        cells = {name: Cell(tuple(random.sample(CHANNELS, 6)), (declarer,)) for name in NAMES}
        rules = {kind: draw_rule(kind, random) for kind in random.sample(KINDS, 1)}
        pairs = [(random.choice(NAMES), f"{peer}/{random.choice(NAMES)}") for _ in range(8)]
        constraints = {
            f"k{index}": draw_rule(KINDS[index % 2], random, pair) if index < 4 else Separation(pair, 2)
            for index, pair in enumerate(pairs)
        }
        documents.append(Document(operator, cells, rules, constraints))
    return documents


@pytest.mark.parametrize(
    ("options", "counter"),
    [
        (BACKTRACKING_ONLY, "solver_call_count"),
        (replace(BACKTRACKING_ONLY, solver=SolverOptions(max_channel_count=0)), "solver_call_count"),
        (EAGER_SPACES, "region_join_count"),
        (LANES, "region_join_count"),
    ],
    ids=["backtracking", "lazy-solver", "spaces", "lanes"],
)
def test_search_reaches_the_central_verdict_with_valid_nogoods(options, counter):
    verdicts, count = [], 0
    for seed in range(25):
        network = SearchNetwork(draw_neighbours(Random(seed)), options, seed).start()
        verdicts.append(assert_central_verdict(network))
        check_derivations(network)
        count += network.get_total(counter)
    assert count > 0 and min(map(verdicts.count, ("solved", "unsatisfiable"))) > 2


def test_ranges_are_part_of_the_terms_of_a_constraint():
    rows = (((1, 2), (5, 9)), ((0, 0), (3, 4)))
    first, reordered, other = (Forbidden(("x", "birch/y"), (), each) for each in (rows, rows[::-1], rows[:1]))
    assert have_same_terms(first, reordered) and not have_same_terms(first, other)
    assert build_entry("k", first) == build_entry("k", reordered) != build_entry("k", other)
    assert get_terms(to_builtins(first)) != get_terms(to_builtins(other))
    mirrored = mirror_constraint(first, "alder")
    assert mirrored.ranges == (((5, 9), (1, 2)), ((3, 4), (0, 0)))
    assert get_terms(to_builtins(mirrored)) == get_terms(reverse_constraint("alder", to_builtins(first)))
