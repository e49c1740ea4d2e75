"""Each checker catches a bug that is seeded into the production code."""

import re

import pytest
from msgspec.structs import replace

from chanmesh.core.agent import Agent
from chanmesh.core.agent.attempt.search_run import SearchRun
from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.storage.history import History
from chanmesh.core.leader import verdicts
from chanmesh.core.leader.decisions import AttemptDecider
from chanmesh.core.leader.nightly import NightlyRun
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.seeds import run_seed
from chanmesh.wire.control import LinkVote
from tests.support.cooperative import search_with_wider_separations, wrap_method


def commit_without_needed_votes(monkeypatch):
    monkeypatch.setattr(LinkVote, "needs_peer", False)


def read_without_asking_the_leader(monkeypatch):
    monkeypatch.setattr(Agent, "request_read", lambda self: self.completed_read)


def answer_past_epochs_with_the_latest_values(monkeypatch):
    find_result = History.find_result

    def find_latest_values(self, epoch):
        result = find_result(self, epoch)
        return result and replace(result, assignment=result.assignment and self._entries[-1].values)

    monkeypatch.setattr(History, "find_result", find_latest_values)


def keep_every_proof(monkeypatch):
    monkeypatch.setattr(verdicts, "is_void", lambda proof: False)


def acknowledge_without_sync(monkeypatch):
    """A driver syncs for each waiting save, whatever the core requires, so the bug is in the driver."""

    def acknowledge_at_once(apply_output, self, generation, output, saves):
        if saves and generation == self.generation:
            output.needs_sync = False
            for acknowledge in saves:
                acknowledge()
        apply_output(self, generation, output, [])

    wrap_method(AgentDriver, "_apply_output", acknowledge_at_once)(monkeypatch)


def ignore_refutations(monkeypatch):
    monkeypatch.setattr(AttemptDecider, "_handle_audit", lambda *arguments: None)


def require_a_unanimous_night(monkeypatch):
    def decide_if_unanimous(decide, self, registry, now):
        return self.answered >= registry.records.keys() and decide(self, registry, now)

    wrap_method(NightlyRun, "decide_if_finished", decide_if_unanimous)(monkeypatch)
    monkeypatch.setattr(NightlyRun, "deadline", property(lambda _: 1e9, lambda *_: None), raising=False)


def forget_committed_channels(monkeypatch):
    def prefer_last_channels(self):
        return {
            name: cell.channels[-1] for name, cell in self._context.committed.index.document.cells.items()
        }

    monkeypatch.setattr(SearchRun, "_get_preferred", prefer_last_channels)


def delete_the_derivation_log_after_the_verdict(monkeypatch):
    def delete_rows(self):
        for number in self._context.rows.stored.keys() - self.attempts.open.keys():
            self._context.rows.delete_rows(number)

    monkeypatch.setattr(Agent, "_delete_unused_rows", delete_rows)


def explain_without_rules(monkeypatch):
    def list_cores(call, self):
        return [(replace(core, rules={}), is_own) for core, is_own in call(self)]

    wrap_method(Auditor, "list_standing_cores", list_cores)(monkeypatch)


def ask_about_the_saved_document(monkeypatch):
    wrap_method(Agent, "start_what_if", lambda start, self, _: start(self, self.preview_save(self.document)))(
        monkeypatch
    )


@pytest.mark.parametrize(
    ("seed_bug", "expected_violation"),
    [
        (commit_without_needed_votes, "P1: "),
        (read_without_asking_the_leader, "P2: a read"),
        (answer_past_epochs_with_the_latest_values, "P2: epoch"),
        (keep_every_proof, "P3: .* whose revisions are satisfiable"),
        (acknowledge_without_sync, "P4: "),
        (ignore_refutations, "P6: "),
        (require_a_unanimous_night, "P8: "),
        (forget_committed_channels, "P9: "),
        (delete_the_derivation_log_after_the_verdict, "P10: the audit"),
        (explain_without_rules, "P10: the explanations"),
        (search_with_wider_separations, "nogood: "),
        (ask_about_the_saved_document, "what-if: "),
    ],
)
def test_checker_catches_a_seeded_bug(seed_bug, expected_violation, monkeypatch):
    seed_bug(monkeypatch)
    violations = (violation for seed in range(1, 501) for violation in run_seed(seed, True).violations)
    assert any(re.match(expected_violation, violation) for violation in violations)
