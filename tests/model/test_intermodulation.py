"""The rule's definition, conflict sets and clauses agree with each other and with the checkers'."""

from itertools import count, product
from random import Random

import msgspec
import pytest
from pysat.solvers import Solver

from chanmesh.checkers.intermodulation import encode_products
from chanmesh.checkers.problem import is_satisfied
from chanmesh.errors import InputError
from chanmesh.limits import MAX_CHANNEL
from chanmesh.model.channel_sets import has_channel
from chanmesh.model.parsing import parse_rule
from chanmesh.model.rules import Intermodulation

CELLS = ("a", "b", "c", "d", "e")


class CardinalityFormula:
    def __init__(self, domains):
        self.add_variable = count(1).__next__
        self.solver = Solver(name="minicard")
        self.add_clause, self.add_at_most = self.solver.add_clause, self.solver.add_atmost
        self.cells = [{channel: self.add_variable() for channel in domain} for domain in domains]

    def get_variables(self, cell):
        return self.cells[CELLS.index(cell)]

    def has_model(self, channels):
        return self.solver.solve([cell[channel] for cell, channel in zip(self.cells, channels, strict=True)])


@pytest.mark.parametrize(
    ("fields", "channels", "expected"),
    [
        ({}, (610_000, 611_000, 614_500, 613_500), True),
        ({"transmitters": 3}, (610_000, 611_000, 614_500, 613_500), False),
        ({"transmitters": 3}, (610_000, 611_000, 614_500, 613_525), True),
        ({}, (610_000, 611_000, 612_025), True),
        ({"distance": 25}, (610_000, 611_000, 612_025), True),
        ({"distance": 26}, (610_000, 611_000, 612_025), False),
    ],
)
def test_products_of_wireless_microphones(fields, channels, expected):
    definition = {"type": "intermodulation", "cells": CELLS[: len(channels)], **fields}
    assert parse_rule("stage", definition, CELLS).holds(channels) == expected
    assert is_satisfied(definition, list(channels)) == expected


@pytest.mark.parametrize("transmitters", [2, 3])
def test_every_form_of_the_rule_agrees_on_every_assignment(transmitters):
    random = Random(transmitters)
    verdicts = []
    for _ in range(300):
        base, span = random.choice([0, MAX_CHANNEL - 59]), random.choice([8, 25, 60])
        pool = random.sample(range(base, base + span), 8)
        domains = [random.sample(pool, 3) for _ in range(random.randint(2, 5))]
        rule = Intermodulation(CELLS[: len(domains)], random.randint(1, 5), transmitters)
        definition = msgspec.to_builtins(rule)
        formula, checker_formula = CardinalityFormula(domains), CardinalityFormula(domains)
        rule.encode(formula)
        for clause in encode_products(checker_formula.cells, definition, checker_formula.add_variable):
            checker_formula.add_clause(clause)
        for channels in product(*domains):
            expected = rule.holds(channels)
            verdicts.append(expected)
            is_flagged = any(has_channel(rule.get_conflicts(i, channels), c) for i, c in enumerate(channels))
            assert is_flagged != expected, (rule, channels)
            assert formula.has_model(channels) == expected, (rule, channels)
            assert checker_formula.has_model(channels) == expected, (rule, channels)
            assert is_satisfied(definition, list(channels)) == expected, (rule, channels)
    assert min(verdicts.count(True), verdicts.count(False)) > 1_000


def test_default_fields_are_not_encoded():
    assert msgspec.to_builtins(Intermodulation(CELLS)) == {"type": "intermodulation", "cells": CELLS}


@pytest.mark.parametrize("fields", [{"transmitters": 4}, {"distance": 0}])
def test_field_out_of_range_is_refused(fields):
    with pytest.raises(InputError, match=f"{next(iter(fields))} is"):
        parse_rule("stage", {"type": "intermodulation", "cells": CELLS, **fields}, CELLS)
