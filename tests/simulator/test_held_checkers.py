"""The checkers of held saves catch a bug that is seeded into the production code."""

import re

import pytest
from msgspec.structs import replace

from chanmesh.core.agent.held import results, selector, units
from chanmesh.core.agent.held.results import HeldReporter
from chanmesh.core.agent.held.selector import VariantSelector
from chanmesh.testing.simulator.seeds import run_seed
from tests.support.cooperative import wrap_method


def hold_every_later_save(monkeypatch):
    monkeypatch.setattr(VariantSelector, "select_variant", lambda *_: None)


def omit_one_held_entry(monkeypatch):
    def add_held_entries(call, self, entry):
        entry = call(self, entry)
        return replace(entry, held=dict(list(entry.held.items())[: max(len(entry.held) - 1, 1)]))

    wrap_method(HeldReporter, "add_held_entries", add_held_entries)(monkeypatch)


def refute_the_acceptor(monkeypatch):
    monkeypatch.setattr(results, "are_acceptances", lambda *_: False)


def hide_the_held_acceptances(monkeypatch):
    monkeypatch.setattr(HeldReporter, "_iterate_unaccepted", lambda _: iter(()))


def hold_every_move(monkeypatch):
    monkeypatch.setattr(selector, "needs_shared_move", lambda *_: False)


def split_each_save(monkeypatch):
    def split_entries(number, keys, *_):
        return (units.Unit(number, False, (key,)) for key in sorted(keys))

    monkeypatch.setattr(units, "_split_acceptances", split_entries)


@pytest.mark.parametrize(
    ("seed_bug", "expected_violation"),
    [
        (hold_every_later_save, "which fit the revisions in force"),
        (omit_one_held_entry, "does not give the versions in force"),
        (refute_the_acceptor, "holds only the acceptances"),
        (hide_the_held_acceptances, "reports excluded"),
        (split_each_save, "but not the whole save"),
        (hold_every_move, "on a withdrawn channel, although it can move"),
    ],
)
def test_checker_catches_a_seeded_bug(seed_bug, expected_violation, monkeypatch):
    seed_bug(monkeypatch)
    violations = (each for seed in range(1, 301) for each in run_seed(seed, has_held_saves=True).violations)
    assert any(re.search(expected_violation, violation) for violation in violations)


def test_held_constraint_on_a_deferred_member_does_not_count_as_in_force():
    assert run_seed(21, has_faults=True, has_held_saves=True).violations == []
