"""Each rule type's conflict sets and clauses agree with its definition, `holds`."""

from itertools import product
from random import Random

import pytest

from chanmesh.limits import MAX_CHANNEL
from chanmesh.model import channel_sets
from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import (
    Allowed,
    Forbidden,
    Intermodulation,
    MaxDistinct,
    MaxSeparation,
    Offset,
    Separation,
)
from tests.support.search_network import SearchNetwork

RULE_TYPES = (Separation, MaxSeparation, Offset, Forbidden, Allowed, MaxDistinct, Intermodulation)


def draw_rule(rule_type, random):
    """Return a rule and its cells' domains, which lie at either end of the channel range."""
    base = random.choice([0, MAX_CHANNEL - 7])
    cells = ("a", "b", "c", "d")[: 2 if rule_type is Offset else random.randint(2, 4)]
    domains = [random.sample(range(base, base + 8), random.randint(1, 4)) for _ in cells]
    rows = list(product(*domains))
    if rule_type in (Forbidden, Allowed):
        return rule_type(cells, tuple(random.sample(rows, random.randint(0, len(rows))))), domains
    if rule_type is Intermodulation:
        return rule_type(cells), domains
    if rule_type is Offset:
        return Offset(cells, random.randint(0, 3), random.choice(["either", "above", "below"])), domains
    return rule_type(cells, random.randint(rule_type is MaxDistinct, 3)), domains


@pytest.mark.parametrize("rule_type", RULE_TYPES)
def test_a_rule_is_violated_exactly_when_a_cell_is_in_its_conflict_set(rule_type):
    random = Random(1)
    for _ in range(100):
        rule, domains = draw_rule(rule_type, random)
        for channels in product(*domains):
            is_flagged = [
                channel_sets.has_channel(rule.get_conflicts(index, channels), channel)
                for index, channel in enumerate(channels)
            ]
            assert any(is_flagged) != rule.holds(channels), (rule, channels)


@pytest.mark.parametrize("rule_type", RULE_TYPES)
def test_a_conflict_under_a_partial_assignment_has_no_completion(rule_type):
    random = Random(2)
    for _ in range(100):
        rule, domains = draw_rule(rule_type, random)
        partial = [random.choice([None, *domain]) for domain in domains]
        conflicts = rule.get_conflicts(0, partial)
        others = [
            domain if channel is None else [channel] for domain, channel in zip(domains, partial, strict=True)
        ]
        for channels in product(domains[0], *others[1:]):
            assert not (channel_sets.has_channel(conflicts, channels[0]) and rule.holds(channels))


@pytest.mark.parametrize("rule_type", RULE_TYPES)
def test_the_sat_encoding_has_a_model_exactly_when_the_rule_has_a_solution(rule_type, monkeypatch):
    monkeypatch.setattr(
        "chanmesh.search.local_solver.ejection_chain.Repair.repair_conflicts", lambda self, conflicts: False
    )
    random = Random(3)
    verdicts = set()
    for _ in range(300):
        rule, domains = draw_rule(rule_type, random)
        cells = {name: Cell(tuple(domain)) for name, domain in zip(rule.cells, domains, strict=True)}
        network = SearchNetwork([Document("solo", cells, {"rule": rule})]).start()
        verdict = network.run()
        verdicts.add(verdict)
        assert verdict == ("solved" if any(map(rule.holds, product(*domains))) else "unsatisfiable"), rule
        if verdict == "solved":
            assert rule.holds([network.get_values()["solo"][name] for name in rule.cells])
    assert verdicts == {"solved", "unsatisfiable"}


def test_set_operations_agree_with_python_sets():
    random = Random(4)
    universe = {*range(6), *range(MAX_CHANNEL - 3, MAX_CHANNEL + 1)}

    def list_members(channels):
        return {channel for channel in universe if channel_sets.has_channel(channels, channel)}

    for _ in range(300):
        first, second = (set(random.sample(sorted(universe), random.randint(0, 10))) for _ in range(2))
        sets = [channel_sets.build_set(first), channel_sets.build_set(second)]
        assert list_members(channel_sets.unite_sets(sets)) == first | second
        assert list_members(channel_sets.intersect_sets(sets)) == first & second
        assert list_members(channel_sets.complement_set(sets[0])) == universe - first
