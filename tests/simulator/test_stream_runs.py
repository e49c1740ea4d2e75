"""The streams of the liveness mode report each way in which saves have starved an attempt."""

import pytest

from chanmesh.core.agent.batch.completion_scheduler import CompletionScheduler
from chanmesh.core.agent.change import ChangeScheduler
from chanmesh.core.agent.held.selector import VariantSelector
from chanmesh.core.agent.remainder.scheduler import RemainderScheduler
from chanmesh.core.options import DEFAULT_AGENT_OPTIONS
from chanmesh.testing.simulator.seeds import check_run
from chanmesh.testing.simulator.streams import OBSTACLES, StreamRun
from chanmesh.wire.peer import AttemptKind
from tests.support.cooperative import wrap_method

SEEDS = range(1, 9)


def list_violations(obstacle, seed):
    return check_run(StreamRun(seed, DEFAULT_AGENT_OPTIONS, obstacles=[obstacle])).violations


def leave_variants(call, self):
    for attempt, _ in self._list_open():
        if self.is_variant_attempt(attempt.id.number):
            self._attempts.leave_attempt(attempt.id.number)


def leave_relaxed_attempts(call, self):
    for attempt in list(self._attempts.open.values()):
        if attempt.id.kind is AttemptKind.RELAXED:
            self._attempts.leave_attempt(attempt.id.number)


def keep_group_whole(call, self, goal, *closure):
    goal.group.retry.record_failure(self._context, *closure)


def select_only_refuted(call, self, is_blocked):
    return call(self, False)


def abandon_links(monkeypatch):
    def leave_completion(call, self, goal, *arguments):
        if (attempt := self._attempts.open.get(self.number)) and attempt.revision.number != goal.number:
            self._attempts.leave_attempt(self.number)
        call(self, goal, *arguments)

    wrap_method(CompletionScheduler, "step", leave_completion)(monkeypatch)
    monkeypatch.setattr(ChangeScheduler, "carry_attempts", lambda _: None)


@pytest.mark.parametrize("obstacle", OBSTACLES)
def test_saves_come_into_force_beside_the_obstacle(obstacle):
    assert list_violations(obstacle, 2) == []


@pytest.mark.parametrize(
    ("obstacle", "seed_bug", "description"),
    [
        ("held", wrap_method(RemainderScheduler, "on_saved", leave_variants), "the slow save"),
        (
            "blocked_contradiction",
            wrap_method(RemainderScheduler, "on_saved", leave_relaxed_attempts),
            "the refutation",
        ),
        ("blocked", wrap_method(VariantSelector, "select_variant", select_only_refuted), "save 1"),
        ("frozen", wrap_method(VariantSelector, "select_variant", select_only_refuted), "save 1"),
        (
            "deferred",
            wrap_method(RemainderScheduler, "_record_failure", keep_group_whole),
            "the returned",
        ),
        ("checkpoint", abandon_links, "the link"),
    ],
    ids=lambda each: each if each in OBSTACLES else "",
)
def test_seeded_starvation_is_reported(monkeypatch, obstacle, seed_bug, description):
    seed_bug(monkeypatch)
    violations = (each for seed in SEEDS for each in list_violations(obstacle, seed))
    assert any(each.startswith("P8") and f"], {description}" in each for each in violations)
