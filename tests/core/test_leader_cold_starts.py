"""What a leader without continuity tells its members, and what it lets them commit."""

import pytest

from chanmesh.core.leader import Removal, StartKind, mark_restored, recovery
from chanmesh.errors import ConflictError
from chanmesh.wire.control import UNSEALED_UPDATE, LinkVote, Presence, RecoveryState, ReportKind, SkipReason
from tests.support.scripted_leader import DIGEST, ScriptedLeader

TIMEOUT_S = 5


@pytest.fixture
def script():
    """The members form the path a - b - c."""
    script = ScriptedLeader()
    for operator, neighbours in (("a", "b"), ("b", "ac"), ("c", "b")):
        assert script.cast_vote(operator, neighbours=tuple(neighbours))
    return script


def restart_without_c(script, **arguments):
    script.start_term(StartKind.COLD, **arguments)
    for operator in "ab":
        script.send_report(operator)
    script.run_for(TIMEOUT_S)


def test_leader_with_continuity_commits_at_once_beside_an_offline_member(script):
    epoch = script.leader.epoch
    script.start_term(StartKind.CONTINUED)
    assert script.leader.epoch == epoch
    assert script.cast_vote("b", links={"c": LinkVote(sealed=b"new end")})
    assert script.get_listed("b") == () and script.leader.epoch == script.term_epoch


def test_cold_start_writes_no_member_row_and_answers_without_a_timeout_if_everybody_reports(script):
    script.start_term(StartKind.COLD)
    assert not [key for key in script.writes if key.startswith("member/")]
    for operator in "abc":
        assert not script.send_sync(operator).is_certain
    script.send_report("a")
    assert script.find_answer("a") is None and not script.cast_vote("a")
    script.send_report("b")
    script.run_for(0.25)
    script.send_report("c")
    script.run_for(0.25)
    for operator in "bc":
        assert script.find_answer(operator).recovery_state is RecoveryState.CURRENT
        assert not any(each.unreported or each.differing_links for each in script.entries[operator])


def test_only_the_neighbours_of_an_unreported_member_list_it_also_after_a_failover(script):
    restart_without_c(script)
    assert (script.get_listed("a"), script.get_listed("b")) == ((), ("c",))
    script.start_term(StartKind.CONTINUED)
    script.send_sync("b")
    assert script.leader.get_status(script.now).unreported == ("c",)
    script.send_report("c")
    # The new leader has no digest from b, so it cannot compare the link.
    assert (script.get_listed("b"), script.list_unverified("b")) == ((), ["c"])


@pytest.mark.parametrize(
    ("digests", "is_equal"), [({"b": DIGEST}, True), ({"b": b"x" * 16}, False), ({}, False)]
)
def test_late_report_ends_the_listing_and_unverifies_only_a_link_that_differs(script, digests, is_equal):
    restart_without_c(script)
    script.send_report("c", digests=digests)
    assert script.get_listed("b") == ()
    assert [script.list_unverified(name) for name in "abc"] == (
        [[], [], []] if is_equal else [[], ["c"], ["b"]]
    )


@pytest.mark.parametrize(
    ("peer", "link", "is_committed"),
    [
        ("a", LinkVote(sealed=b"new end"), True),
        ("c", LinkVote(sealed=b"new end"), False),
        ("c", LinkVote(sealed=UNSEALED_UPDATE), True),
        ("unknown", LinkVote(skip_reason=SkipReason.ABSENT), False),
    ],
)
def test_only_a_removal_commits_alone_beside_an_uncertain_record(script, peer, link, is_committed):
    restart_without_c(script)
    assert script.cast_vote("b", links={peer: link}) is is_committed
    assert script.leader.get_presence("unknown") is Presence.OFFLINE
    script.leader.confirm_registry()
    assert script.cast_vote("b", links={peer: link})
    assert script.get_listed("b") == () and script.leader.get_presence("unknown") is Presence.ABSENT


def test_old_store_leaves_its_record_uncertain_until_its_replacement_commits(script):
    restart_without_c(script)
    script.send_report("c", ReportKind.UNKNOWN)
    answer = script.find_answer("c")
    assert (answer.recovery_state, answer.is_certain) == (RecoveryState.LOST, False)
    assert script.entries["c"][-1].possible_links == {"b": True}
    assert script.get_listed("b") == ("c",)
    assert script.cast_vote("c", neighbours=())
    assert (script.get_listed("b"), script.list_unverified("b")) == ((), ["c"])


@pytest.mark.parametrize(("kind", "listed"), [(ReportKind.UNKNOWN, ()), (ReportKind.CONTRADICTED, ("c",))])
def test_only_a_foreign_copy_makes_a_certain_record_uncertain(script, kind, listed):
    script.send_report("c", kind)
    script.leader.confirm_registry()
    script.start_term(StartKind.CONTINUED)
    script.send_sync("b")
    assert script.find_answer("b") is None and script.send_sync("c").is_certain is not bool(listed)
    assert (script.get_listed("b"), script.list_unverified("b")) == (listed, [])


def test_report_of_an_intact_store_replaces_a_rolled_back_record(script):
    snapshot = script.rows
    assert script.cast_vote("a")
    restart_without_c(script, rows=snapshot)
    answer, summary = script.find_answer("a"), script.summaries["a"]
    assert (answer.in_force, answer.stamp, answer.is_certain) == (summary.in_force, summary.stamp, True)
    assert answer.state_epoch == script.state_epochs["a"] < script.updates["a"].stamp_epoch


@pytest.mark.parametrize("witness", ["restore", "replica", "follower", "member"])
def test_confirmation_is_refused_after_any_sign_of_a_lost_epoch(script, witness):
    snapshot = script.rows
    script.cast_vote("a")
    lost_epoch = script.leader.epoch
    rows = mark_restored(snapshot) if witness == "restore" else snapshot
    script.start_term(StartKind.COLD, rows, lost_epoch * (witness == "replica"))
    if witness == "follower":
        script.leader.on_replica_epoch(lost_epoch)
    elif witness == "member":
        script.send_sync("a")
    with pytest.raises(ConflictError, match="lost epochs"):
        script.leader.confirm_registry()
    assert script.leader.counters["cold_start_count"] == 1


def test_lost_epoch_after_a_false_confirmation_makes_every_record_uncertain_again(script):
    snapshot = script.rows
    script.cast_vote("a")
    script.start_term(StartKind.COLD, snapshot)
    script.leader.confirm_registry()
    assert script.send_sync("b").is_certain
    script.send_sync("a")
    assert not script.send_sync("b").is_certain and script.leader.get_status(script.now).registry == "behind"


def test_backlog_of_reports_at_the_timeout_lists_no_member_that_has_reported(script, monkeypatch):
    monkeypatch.setattr(recovery, "MAX_STEP_MEMBER_COUNT", 1)
    monkeypatch.setattr(recovery, "BATCH_INTERVAL_S", TIMEOUT_S)
    script.start_term(StartKind.COLD)
    for operator in "abc":
        script.send_report(operator)
    script.run_for(TIMEOUT_S)
    for operator in "abc":
        assert script.find_answer(operator) and not any(each.unreported for each in script.entries[operator])


def test_earlier_key_replacement_adds_no_listing_to_a_restart(script):
    script.start_term(StartKind.COLD)
    script.leader.set_removal("a", Removal(0, is_current=False), is_copy=True)
    for operator in "abc":
        script.send_report(operator)
    script.run_for(TIMEOUT_S)
    assert not any(each.unreported or each.differing_links for each in script.entries["b"])


def test_link_that_the_second_report_of_a_member_lacks_is_unverified(script):
    script.start_term(StartKind.COLD)
    for operator in "abc":
        script.send_report(operator)
    script.run_for(TIMEOUT_S)
    script.send_report("c", digests={})
    script.run_for(TIMEOUT_S)
    assert [script.list_unverified(name) for name in "abc"] == [[], ["c"], ["b"]]
