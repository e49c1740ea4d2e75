"""The step checker agrees with an enumeration, whichever entries it defers and at any size of its formula."""

from itertools import product
from random import Random

import pytest
from msgspec import to_builtins

from chanmesh.checkers import derivation_step, step_entry, step_formula
from chanmesh.checkers.derivation_step import Membership, StepChecker
from chanmesh.checkers.problem import is_satisfied
from tests.support.random_documents import CHANNELS, NAMES, draw_document

PEER_CELL = "peer/x"


def draw_constraint(random):
    rows = [list(row) for row in product(CHANNELS, repeat=2) if random.random() < 0.5]
    definition = random.choice(
        [
            {"type": "separation", "distance": random.randint(0, 4)},
            {
                "type": "offset",
                "distance": random.randint(0, 4),
                "direction": random.choice(["either", "above"]),
            },
            {"type": random.choice(["allowed", "forbidden"]), "tuples": rows},
        ]
    )
    return definition | {"cells": random.sample([random.choice(NAMES), PEER_CELL], 2)}


def draw_nogood(random, term_count):
    cells = random.sample([*NAMES, PEER_CELL, PEER_CELL], term_count)
    return [[Membership(cell, tuple(sorted(random.sample(range(14), 2))))] for cell in cells]


def is_implied(document, conclusion, entries):
    """`entries` has definitions and premises. No constraint distinguishes the peer's channels from 16 on."""

    def are_true(terms, values):
        return all(atom.boundaries[0] <= values[atom.cell] < atom.boundaries[1] for (atom,) in terms)

    def holds(entry, values):
        if isinstance(entry, list):
            return not are_true(entry, values)
        return is_satisfied(entry, [values[cell] for cell in entry["cells"]])

    domains = {name: cell["channels"] for name, cell in document["cells"].items()} | {PEER_CELL: range(17)}
    assignments = (dict(zip(domains, row, strict=True)) for row in product(*domains.values()))
    return not any(
        are_true(conclusion, values) and all(holds(entry, values) for entry in entries)
        for values in assignments
    )


@pytest.mark.parametrize(
    ("encoding_cost", "clause_count", "direct_channel_count", "batch_size"),
    [(0, 10**6, 128, 64), (0, 10**6, 1, 1), (0, 0, 3, 1), (150, 10**6, 3, 2), (10**6, 10**6, 3, 64)],
)
def test_checker_accepts_exactly_the_implied_nogoods(
    encoding_cost, clause_count, direct_channel_count, batch_size, monkeypatch
):
    monkeypatch.setattr(derivation_step, "MAX_ENCODING_COST", encoding_cost)
    monkeypatch.setattr(derivation_step, "MAX_CLAUSE_COUNT", clause_count)
    monkeypatch.setattr(step_formula, "MAX_DIRECT_CHANNEL_COUNT", direct_channel_count)
    monkeypatch.setattr(step_entry, "BATCH_SIZE", batch_size)
    verdicts = []
    for seed in range(150):
        random = Random(f"{seed}/{encoding_cost}/{direct_channel_count}")
        document, constraint = to_builtins(draw_document(random, max_rule_count=3)), draw_constraint(random)
        premise, conclusion = draw_nogood(random, 2), draw_nogood(random, random.randint(0, 3))
        checker = StepChecker(document)
        own_cell = min(constraint["cells"])
        checker.add_constraint("k", own_cell, PEER_CELL, constraint, constraint["cells"][0] == own_cell)
        checker.add_premise("p", [premise])
        entries = {"k": constraint, "p": premise} | {
            ("rule", name): rule for name, rule in document["rules"].items()
        }
        checker.start_step([conclusion], entries, is_count=seed % 3 == 0)
        while (is_valid := checker.continue_step()) is None:
            pass
        verdicts.append(is_valid)
        used_keys = checker.find_core(set()) if is_valid else entries
        assert is_valid == is_implied(document, conclusion, [entries[key] for key in used_keys]), seed
    assert min(verdicts.count(True), verdicts.count(False)) > 30


def test_step_uses_no_entry_or_conclusion_of_an_earlier_step(monkeypatch):
    """An audit checks all steps with one checker, whose formula keeps their clauses."""
    monkeypatch.setattr(step_formula, "MINISAT_TIMEOUT_COUNT", 1)
    verdicts = []
    for seed in range(60):
        random = Random(seed)
        monkeypatch.setattr(derivation_step, "MAX_ENCODING_COST", random.choice([0, 150, 10**6]))
        monkeypatch.setattr(derivation_step, "MAX_CLAUSE_COUNT", random.choice([0, 200, 10**6]))
        monkeypatch.setattr(step_formula, "MAX_DIRECT_CHANNEL_COUNT", random.choice([1, 3, 128]))
        monkeypatch.setattr(step_entry, "BATCH_SIZE", random.choice([1, 2, 64]))
        document, constraint = to_builtins(draw_document(random, max_rule_count=4)), draw_constraint(random)
        checker, own_cell = StepChecker(document), min(constraint["cells"])
        checker.add_constraint("k", own_cell, PEER_CELL, constraint, constraint["cells"][0] == own_cell)
        entries = {"k": constraint} | {("rule", name): rule for name, rule in document["rules"].items()}
        for index in range(3):
            entries[index] = draw_nogood(random, 2)
            checker.add_premise(index, [entries[index]])
        for index in range(8):
            if index == 4 and seed % 2:
                checker._formula.record_timeout()
            keys, is_count = [key for key in entries if random.random() < 0.5], random.random() < 0.3
            conclusions = [draw_nogood(random, random.randint(0, 2)) for _ in range(1 + is_count)]
            checker.start_step(conclusions, keys, is_count)
            while (is_valid := checker.continue_step()) is None:
                pass
            verdicts.append(is_valid)
            used_keys = checker.find_core(set()) if is_valid else keys
            used = [entries[key] for key in used_keys]
            assert set(used_keys) <= set(keys), seed
            assert is_valid == all(is_implied(document, each, used) for each in conclusions), seed
    assert min(verdicts.count(True), verdicts.count(False)) > 100
