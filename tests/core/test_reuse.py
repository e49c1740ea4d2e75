"""Nogoods and refutations that outlive their attempt, and the audit that keeps them from a wrong verdict."""

from collections import Counter

import pytest
from chanmesh.core.agent.audit_scope import OpenScope
from chanmesh.core.agent.exchange import Exchange, Standing
from chanmesh.core.agent.step_review import StepReview
from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.core.leader import Leader
from chanmesh.protocol.control import Audited, Progress, RefutationRecord, Refuted, Vote
from chanmesh.protocol.peer import AttemptId, Finding, Frame
from tests.core.cooperative import Cooperative, create_document
from tests.core.test_safeguards import replace_attribute, wrap_method

NAMES = "defghijk"
"""Operators that are no members. Sharing a cell with them raises its owner's priority."""


def create_cooperative(higher):
    """a/x = 0 is two channels away from b/x = 2, which may also be 3. c is unrelated."""
    a = create_document("a", [0], ["b", *NAMES * (higher == "a")], differs_from="b")
    a["constraints"]["b"]["distance"] = 2
    b = create_document("b", [2], ["a", *NAMES * (higher == "b")])
    cooperative = Cooperative(a, b, create_document("c", [1, 2]))
    cooperative.set_channels("b", [2, 3])
    cooperative.run_for(2)
    return cooperative


def get_status(cooperative):
    leader = cooperative.cluster.leader
    return leader.leader.get_status(leader.read_clock())


def sum_counters(cooperative):
    counters = Counter()
    for leader in cooperative.cluster.leaders:
        counters.update(leader.leader.counters)
    for driver in cooperative.agents.values():
        counters.update(driver.get_counters())
    return counters


def preempt_contradiction(cooperative, before_expiry=lambda: None):
    """a takes channel 2, and b holds the nogood that excludes 2 and 3 when c's change ends the attempt."""
    reports = cooperative.hold_messages(message_type=Refuted)
    cooperative.set_channels("a", [2])
    cooperative.run_for(1)
    cooperative.cluster.leader.deliver("a", encode(Progress(get_status(cooperative).attempt.number, "a")))
    before_expiry()
    cooperative.patch_document("c", {})
    cooperative.run_for(0.56)
    reports.discard()
    assert sum_counters(cooperative)["deferral_count"] == 1


def create_refuted_cooperative(higher):
    cooperative = create_cooperative(higher)
    cooperative.set_channels("a", [2])
    cooperative.run_for(5)
    assert get_status(cooperative).audit.state == "verified"
    return cooperative


def test_retry_inherits_nogoods_and_its_refutation_passes_later_audits():
    cooperative = create_cooperative(higher="b")
    preempt_contradiction(cooperative)
    cooperative.run_for(5)
    counters = sum_counters(cooperative)
    assert (counters["inherited_nogood_count"], counters["inherited_abandon_count"]) == (2, 1)
    assert get_status(cooperative).verdict == "unsatisfiable"
    for operator in "ab":
        cooperative.stop_agent(operator)
        cooperative.start_agent(operator)
    assert cooperative.cluster.leader.leader.request_audit() == 2
    cooperative.cluster.leader.request_step()
    cooperative.run_for(5)
    assert (get_status(cooperative).audit.round, get_status(cooperative).audit.state) == (2, "verified")
    cooperative.check_promises()


def test_unrelated_change_is_decided_by_an_audit_of_the_last_refutation():
    cooperative = create_refuted_cooperative(higher="b")
    explanations = [cooperative.agents[operator].agent.get_explanation() for operator in "ab"]
    cooperative.hold_messages(message_type=Refuted)
    cooperative.patch_document("c", {})
    cooperative.run_for(2)
    cooperative.check_promises()
    assert sum_counters(cooperative)["verified_prior_count"] == 1
    for previous in explanations:
        explanation = cooperative.agents[previous.operator].agent.get_explanation()
        assert explanation.cells
        assert explanation == replace(previous, epoch=previous.epoch + 1)


def test_retraction_without_a_dead_end_loads_no_nogood_and_frees_the_rows():
    cooperative = create_cooperative(higher="b")
    preempt_contradiction(cooperative, lambda: cooperative.set_channels("a", [0]))
    cooperative.run_for(5)
    cooperative.check_promises()
    assert cooperative.read_latest("b").assignment == {"x": 2}
    assert sum_counters(cooperative)["inherited_nogood_count"] == 0
    rows = [key for driver in cooperative.agents.values() for key in driver.store.rows]
    assert [key for key in rows if key.startswith(("attempt/", "joined/"))] == []


@pytest.mark.parametrize("fault", ["lost disk", "leader failover"])
def test_verdict_survives_a_fault_between_two_epochs_of_one_refutation(fault):
    cooperative = create_refuted_cooperative(higher="b")
    if fault == "lost disk":
        cooperative.stop_agent("a", rows={})
        cooperative.start_agent("a")
        cooperative.clients.supply_lost_document("a")
    else:
        cooperative.hold_messages(message_type=Refuted)
        reports = cooperative.hold_messages(message_type=Audited)
        cooperative.patch_document("c", {})
        cooperative.run_for(1)
        cooperative.replace_leader()
        reports.discard()
    cooperative.run_for(20)
    cooperative.check_promises()
    status = get_status(cooperative)
    assert (status.verdict, status.epoch, status.audit.state) == ("unsatisfiable", 4, "verified")


def test_finding_from_another_lineage_is_ignored():
    refutation = RefutationRecord(AttemptId(2, 7, 5, False), "a", b"")
    assert refutation.is_awaiting("a", Audited(refutation.attempt, 1, Finding(1)))
    assert not refutation.is_awaiting("a", Audited(AttemptId(1, 7, 5, False), 1, Finding(1)))


def relax_after_preemption():
    """Channel 1 is a dead end for a too, so b loads the old nogood, which no longer holds."""
    cooperative = create_cooperative(higher="b")
    preempt_contradiction(cooperative, lambda: cooperative.set_channels("a", [1]))
    votes = cooperative.hold_messages(message_type=Vote)
    cooperative.run_for(1)
    votes.release()
    return cooperative


def relax_after_refutation():
    cooperative = create_refuted_cooperative(higher="b")
    frames = cooperative.hold_messages("b", "a", Frame)
    cooperative.set_channels("a", [1])
    cooperative.run_for(1)
    frames.release()
    return cooperative


def delete_constraint_after_refutation(is_misreported=False):
    """b's step needs the constraint, and b is asked to check it before a's new declaration arrives."""
    cooperative = create_refuted_cooperative(higher="a")
    frames = cooperative.hold_messages("a", "b", Frame)
    if is_misreported:
        cooperative.misreport_presence("b", "a")
    cooperative.patch_document("a", {"constraints": {"b": None}})
    cooperative.run_for(1)
    cooperative.misreport_presence("b", "a", None)
    frames.release()
    return cooperative


def decide_on_every_refutation(_, leader, tally, operator, message, now):
    leader._decide_unsatisfiable(tally, RefutationRecord(message.attempt, operator, message.nogood_id), now)


def ignore_standing(get_declaration, scope, peer):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(Exchange, "get_standing", lambda *arguments: Standing.ACTIVE)
        return get_declaration(scope, peer)


@pytest.mark.parametrize(
    ("run_race", "remove_safeguard"),
    [
        (relax_after_preemption, wrap_method(Leader, "_handle_refutation", decide_on_every_refutation)),
        (relax_after_preemption, replace_attribute(StepReview, "continue_step", lambda review: True)),
        (relax_after_refutation, replace_attribute(StepReview, "continue_step", lambda review: True)),
        (delete_constraint_after_refutation, replace_attribute(OpenScope, "is_current", lambda *_: True)),
        (
            lambda: delete_constraint_after_refutation(is_misreported=True),
            wrap_method(OpenScope, "get_declaration", ignore_standing),
        ),
    ],
    ids=["audit", "inherited step", "prior step", "current link", "offline link"],
)
def test_lifted_contradiction_is_solved_only_with_its_safeguard(run_race, remove_safeguard, monkeypatch):
    def check_race():
        cooperative = run_race()
        cooperative.run_for(20)
        cooperative.check_promises()
        assert cooperative.read_statuses() == {"solved"}

    check_race()
    remove_safeguard(monkeypatch)
    with pytest.raises(AssertionError, match="P3"):
        check_race()


def test_explanation_of_a_prior_refutation_uses_the_changed_link_to_a_sealer():
    """The refuter's step only resolves a nogood of a, whose constraint no solved epoch has committed."""
    cooperative = Cooperative(
        create_document("a", [1], "b"), create_document("b", [1], ["a", *NAMES]), create_document("c", [1])
    )
    cooperative.patch_document("a", create_document("a", [1], "b", differs_from="b"))
    cooperative.run_for(5)
    previous = cooperative.agents["b"].agent.get_explanation()
    cooperative.hold_messages(message_type=Refuted)
    frames = cooperative.hold_messages(sender="a", receiver="b", message_type=Frame)
    cooperative.patch_document("c", {})
    cooperative.run_for(1)
    frames.release()
    cooperative.run_for(2)
    assert previous.cells and sum_counters(cooperative)["verified_prior_count"] == 1
    assert cooperative.agents["b"].agent.get_explanation() == replace(previous, epoch=previous.epoch + 1)
