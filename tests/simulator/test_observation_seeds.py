"""The observation mix passes, and the checkers find a mode that is ignored and a wrong attribution."""

import pytest

from chanmesh.clearance.gate import Gate
from chanmesh.core.agent.observation import ObservationFollower
from chanmesh.core.leader.archive import EpochArchive
from chanmesh.core.leader.conflicts import ConflictTable
from chanmesh.testing.simulator.seeds import run_seed


@pytest.mark.parametrize("mix", [{"has_losses": True}, {"has_radios": True}], ids=str)
@pytest.mark.parametrize("seed", range(1, 4))
def test_seed_keeps_the_promises(seed, mix):
    assert run_seed(seed, has_faults=True, has_observation=True, **mix).violations == []


@pytest.mark.slow
def test_cut_over_without_a_solution_is_refuted_beside_two_frozen_members():
    outcome = run_seed(20, has_faults=True, has_observation=True, has_losses=True, has_radios=True)
    assert outcome.violations == []


@pytest.mark.long
@pytest.mark.parametrize("has_radios", [False, True])
def test_cut_over_of_many_members_without_a_joint_solution_gets_its_verdicts(has_radios):
    mix = {"has_observation": True, "has_losses": True, "has_radios": has_radios}
    assert run_seed(71011425, has_faults=True, **mix).violations == []


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "has_losses"), [(68, False), (82001163, True)])
def test_seed_that_once_failed_keeps_the_promises(seed, has_losses):
    assert run_seed(seed, has_faults=True, has_observation=True, has_losses=has_losses).violations == []


def find_violation(text, **mix):
    outcomes = (run_seed(seed, **mix) for seed in range(1, 200))
    return any(text in violation for outcome in outcomes for violation in outcome.violations)


def test_move_in_the_observation_mode_is_found(monkeypatch):
    monkeypatch.setattr(ObservationFollower, "mark_cells", lambda self, document, *_: document)
    assert find_violation("in the observation mode", has_observation=True)


def test_start_in_the_observation_mode_is_found(monkeypatch):
    monkeypatch.setattr(Gate, "_awaits_cut_over", lambda self, cell: False)
    assert find_violation("is told", has_observation=True, has_radios=True)


def test_solved_verdict_with_a_conflict_is_found(monkeypatch):
    monkeypatch.setattr(ConflictTable, "apply_vote", lambda *_: None)
    assert find_violation("reads ('solved', 0); expected ('partial'", has_observation=True)


@pytest.mark.parametrize("action", ["move", "change", "own_change"])
def test_wrong_action_of_a_neighbour_is_found(monkeypatch, action):
    monkeypatch.setattr(
        "chanmesh.core.agent.storage.attribution._LinkComparison.find_action", lambda *_: action
    )
    assert find_violation(f"the epoch has no {action} with")


def test_retuned_member_that_is_recorded_as_an_initiator_is_found(monkeypatch):
    add_attempt = EpochArchive.add_attempt
    monkeypatch.setattr(
        EpochArchive, "add_attempt", lambda self, first, second: add_attempt(self, second, first)
    )
    assert find_violation("has the initiators")


@pytest.mark.parametrize(
    ("seed", "mix"), [(41, {"has_losses": True, "has_radios": True}), (92, {"has_held_saves": True})], ids=str
)
def test_first_night_commits_no_revision_from_before_the_mode(seed, mix):
    assert run_seed(seed, has_observation=True, **mix).violations == []


@pytest.mark.parametrize("seed", [5, 15, 21, 95])
def test_cut_over_beside_a_frozen_member_commits_exactly_if_it_fits(seed):
    assert run_seed(seed, has_losses=True, has_observation=True).violations == []


def test_first_state_that_a_registry_lost_before_its_agent_stored_it_divides_no_saves():
    assert run_seed(71003833, has_faults=True, has_held_saves=True, has_observation=True).violations == []


def test_variant_is_retried_if_a_neighbour_commits_during_the_attempt_that_refutes_it():
    outcome = run_seed(126, has_faults=True, has_observation=True, has_held_saves=True, has_radios=True)
    assert outcome.violations == []
