"""Fault seeds that once failed, with the edits, options and faults that they had then.

A seed's faults depend on the protocol, because a crash draws from their generator once for each outcome that
it can have. Its options depend on which options exist. `pinned_seeds.jsonl` therefore holds both. A fault is
its name, its operator, and how many 32-bit words the generator had produced before the fault's own draws.
In `timed_seeds.jsonl` it also has its time, and `commit` is a commit at which that scenario fails.
"""

import dataclasses
import json
import zlib
from pathlib import Path

import pytest

from chanmesh.core.options import LeaderOptions
from chanmesh.testing.simulator import seed_run
from chanmesh.testing.simulator.events import EventPlan
from chanmesh.testing.simulator.faults import FaultInjector, LossInjector
from chanmesh.testing.simulator.seeds import run_seed
from tests.support.cooperative import wrap_method

SCENARIOS = [json.loads(line) for line in Path(__file__).with_name("pinned_seeds.jsonl").open()]
TIMED_SCENARIOS = [json.loads(line) for line in Path(__file__).with_name("timed_seeds.jsonl").open()]
SEEDS = {
    "plain": [2008000170, 4000083760],
    "faults": [
        *(900011737, 900055893, 900079547, 900086145, 900096497, 2010000361, 2015001861, 3300201144),
        *(3000082067, 4000001562, 5000007627),
    ],
    "losses": [
        *(900018053, 900021670, 900032035, 900054024, 900055423, 900064465, 900079870, 900091416),
        *(2002000373, 2003000498, 2023002212, 2011005113, 3000063655, 3000089476, 4000000317, 168),
    ],
}


def apply_options(options, values):
    """An option that no longer exists is ignored."""
    changes = {
        name: apply_options(getattr(options, name), value) if isinstance(value, dict) else value
        for name, value in values.items()
        if hasattr(options, name)
    }
    return dataclasses.replace(options, **changes)


def pin_scenario(monkeypatch, scenario, is_timed=False):
    """Return the list that receives the seed's edits."""
    faults, states, edits = iter(scenario["faults"]), [], []

    def draw_options(random, timing, base):
        return tuple(map(apply_options, (timing, base, LeaderOptions()), scenario["options"]))

    def record_state(initialize, injector, *arguments):
        initialize(injector, *arguments)
        states.append(injector._random.getstate())
        scheduler = injector._cluster.scheduler
        for *fault, time in faults if is_timed else ():
            scheduler.call_at(time, scheduler.call_soon, inject_fault, injector, fault)

    def inject_fault(injector, fault=None):
        if (fault := fault or next(faults)) is None:
            return
        name, operator, word_count = fault
        driver = injector._cluster.agents[operator]
        if not driver.is_running:
            injector._call_later(0.01, inject_fault, injector, fault)
            return
        injector._random.setstate(states[0])
        injector._random.getrandbits(32 * word_count)
        injector.apply_fault(getattr(injector, name), driver)

    def record_edit(apply_edit, plan, edit):
        edits.append((plan._cluster.scheduler.now, edit))
        apply_edit(plan, edit)

    monkeypatch.setattr(seed_run, "draw_options", draw_options)
    for injector_type in (FaultInjector, LossInjector):
        monkeypatch.setattr(injector_type, "inject_fault", (lambda _: None) if is_timed else inject_fault)
    wrap_method(FaultInjector, "__init__", record_state)(monkeypatch)
    wrap_method(EventPlan, "_apply_edit", record_edit)(monkeypatch)
    return edits


@pytest.mark.parametrize("scenario", SCENARIOS, ids=lambda scenario: str(scenario["seed"]))
def test_fault_seed_that_once_failed_passes(scenario, monkeypatch):
    edits = pin_scenario(monkeypatch, scenario)
    assert run_seed(scenario["seed"], has_faults=True).violations == []
    assert zlib.crc32(json.dumps(edits).encode()) == scenario["edit_checksum"]


@pytest.mark.parametrize("scenario", TIMED_SCENARIOS, ids=lambda scenario: str(scenario["seed"]))
def test_timed_faults_that_once_failed_pass(scenario, monkeypatch):
    edits = pin_scenario(monkeypatch, scenario, is_timed=True)
    assert run_seed(scenario["seed"], has_faults=True, has_losses=scenario["has_losses"]).violations == []
    assert zlib.crc32(json.dumps(edits).encode()) == scenario["edit_checksum"]


@pytest.mark.parametrize(("mode", "seed"), [(mode, seed) for mode, seeds in SEEDS.items() for seed in seeds])
def test_seed_that_once_failed_passes(mode, seed):
    """It keeps its instance and edits, and draws new faults. `timed_seeds.jsonl` has most of the old ones."""
    assert run_seed(seed, has_faults=mode != "plain", has_losses=mode == "losses").violations == []


def test_earlier_terms_outlast_repeated_losses_at_both_ends():
    assert run_seed(914000111, has_faults=True, has_losses=True).violations == []


def test_replacement_lists_the_terms_of_an_older_revision_that_comes_into_force_first():
    assert run_seed(12150001423, has_faults=True, has_losses=True).violations == []


def test_replacement_before_the_report_is_answered_revives_no_terms_of_the_old_disk():
    assert run_seed(12132000468, has_faults=True, has_losses=True).violations == []


def test_link_to_a_removed_member_is_dropped_after_two_registry_losses():
    outcome = run_seed(120, has_faults=True, has_losses=True, has_radios=True, has_held_saves=True)
    assert outcome.violations == []


def test_swap_with_a_frozen_member_commits_beside_a_contradictory_deferred_link():
    assert run_seed(54307, has_faults=True).violations == []
