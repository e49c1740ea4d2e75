"""An edit during a cold solve, where only `a` is upgraded. Patches imitate the audits of 0.5.0."""

import pytest

from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.leader.decisions import AttemptDecider
from chanmesh.wire.peer import TraceRequest
from tests.core import test_cold_solve_edits
from tests.core.test_cold_solve_edits import create_edit

cooperative = test_cold_solve_edits.cooperative


def imitate_previous_release(monkeypatch, upgraded):
    """In 0.5.0, agents audit a cold solve's empty nogood, and the leader waits for that audit's end."""
    has_known_solution, handle_audit = Auditor._has_known_solution, AttemptDecider._handle_audit

    def skips_audit(self, attempt):
        return self._context.operator in upgraded and has_known_solution(self, attempt)

    def handle_finished_audit(self, attempt, operator, report):
        if attempt.audit.add_report(operator, report):
            handle_audit(self, attempt, operator, report)

    monkeypatch.setattr(Auditor, "_has_known_solution", skips_audit)
    if "leader" not in upgraded:
        monkeypatch.setattr(AttemptDecider, "_handle_audit", handle_finished_audit)


@pytest.mark.parametrize("upgraded", ["none", "leader,a", "a", "b", "e", "a,b", "a,e", "b,e"])
def test_edit_does_not_stall_a_cold_solve_during_an_upgrade(cooperative, monkeypatch, upgraded):
    """The solve takes 20 s, and may start again at the edit."""
    imitate_previous_release(monkeypatch, upgraded.split(","))
    driver = cooperative.cluster.leader

    def count_solves():
        return sum(each.kind == "cold" for each in driver.leader.list_summaries())

    solve_count = count_solves()
    driver.request_solve(is_cold=True)
    cooperative.cluster.scheduler.call_later(3, create_edit(cooperative, 3))
    assert cooperative.run_until(lambda: count_solves() > solve_count, 30), "the solve has no verdict"
    assert cooperative.list_messages(TraceRequest)
