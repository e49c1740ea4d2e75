"""Each checker catches a bug that is seeded into the production code."""

import dataclasses

import pytest
from chanmesh.core.agent.attempt_rows import AttemptRows
from chanmesh.core.agent.ballot import Ballot
from chanmesh.core.agent.history import History
from chanmesh.core.agent.participation import Participation
from chanmesh.core.agent.revisions import RevisionLog
from chanmesh.core.agent.step_review import StepReview
from chanmesh.core.leader.tally import Tally
from msgspec.structs import replace

from chanmesh.core.agent import Agent, ballot, participation
from chanmesh.core.leader import Leader
from chanmesh.protocol.control import Refuted
from chanmesh.testing.simulator.seeds import run_seed


def ignore_digests(monkeypatch):
    monkeypatch.setattr(ballot, "compute_digest", lambda *arguments: 0)


def read_without_asking_the_leader(monkeypatch):
    monkeypatch.setattr(Agent, "request_read", lambda self: self.completed_read)


def answer_past_epochs_with_the_latest_values(monkeypatch):
    find_result = History.find_result

    def find_latest_values(self, epoch):
        result = find_result(self, epoch)
        return result and replace(result, assignment=result.assignment and self._entries[-1].values)

    monkeypatch.setattr(History, "find_result", find_latest_values)


def treat_blocked_as_unsatisfiable(monkeypatch):
    receive = Leader.receive

    def drop_offline_marks(self, operator, message):
        receive(self, operator, replace(message, offline=()) if isinstance(message, Refuted) else message)

    monkeypatch.setattr(Leader, "receive", drop_offline_marks)


def acknowledge_without_sync(monkeypatch):
    save = RevisionLog.save

    def save_without_sync(self, *arguments):
        save(self, *arguments)
        self._transaction.needs_sync = False

    monkeypatch.setattr(RevisionLog, "save", save_without_sync)


def ignore_refutations(monkeypatch):
    monkeypatch.setattr(Leader, "_handle_refutation", lambda *arguments: None)


def forbid_bypassing(monkeypatch):
    is_valid = Tally.is_valid
    monkeypatch.setattr(
        Tally, "is_valid", lambda self, name, vote: not vote.bypassed and is_valid(self, name, vote)
    )


def forget_committed_channels(monkeypatch):
    create_context = participation.AttemptContext
    monkeypatch.setattr(
        participation,
        "AttemptContext",
        lambda **fields: dataclasses.replace(create_context(**fields), preferred={}),
    )


def lose_the_derivation_log(monkeypatch):
    monkeypatch.setattr(AttemptRows, "load_derivation", lambda *arguments: None)


def explain_on_stale_links(monkeypatch):
    monkeypatch.setattr(StepReview, "list_sealers", lambda *arguments: [])


def derive_from_stale_links(monkeypatch):
    monkeypatch.setattr(Participation, "_is_current", lambda self, peer: True)
    monkeypatch.setattr(Participation, "_may_derive", lambda self: True)
    monkeypatch.setattr(Ballot, "_is_touched", staticmethod(lambda link, base: base is None))


@pytest.mark.parametrize(
    ("seed_bug", "expected_violation"),
    [
        (ignore_digests, "P1: "),
        (read_without_asking_the_leader, "P2: a read"),
        (answer_past_epochs_with_the_latest_values, "P2: epoch"),
        (treat_blocked_as_unsatisfiable, "P3: "),
        (acknowledge_without_sync, "P4: "),
        (ignore_refutations, "P6: "),
        (forbid_bypassing, "P8: "),
        (forget_committed_channels, "P9: "),
        (lose_the_derivation_log, "P10: "),
        (explain_on_stale_links, "P10: the explanations"),
        (derive_from_stale_links, "nogood: "),
    ],
)
def test_checker_catches_a_seeded_bug(seed_bug, expected_violation, monkeypatch):
    seed_bug(monkeypatch)
    violations = (violation for seed in range(1, 501) for violation in run_seed(seed, True).violations)
    assert any(violation.startswith(expected_violation) for violation in violations)
