"""Which changes the leader defers when an attempt outlasts its slice."""

from chanmesh.core.leader.scheduler import Scheduler
from msgspec.msgpack import encode

from chanmesh.core.leader import Leader
from chanmesh.core.options import LeaderOptions
from chanmesh.protocol.control import Presence, Progress, Request, Revision, Sync
from chanmesh.protocol.peer import Frame
from tests.core.cooperative import Cooperative, create_document, create_pair


def create_two_pairs():
    return create_pair(create_document("c", [1], differs_from="d"), create_document("d", [2], "c"))


def list_covered_revisions(cooperative, operators):
    covered = cooperative.history.epochs[-1].covered
    return [covered[operator].number for operator in operators]


def test_change_that_reaches_a_silent_peer_is_deferred_after_one_slice():
    cooperative = create_two_pairs()
    frames = cooperative.hold_messages("c", "d", Frame)
    cooperative.set_channels_together({"a": [3], "c": [3]})
    cooperative.run_for(0.5)
    cooperative.patch_document("b", {})
    cooperative.run_for(1.5)
    assert list_covered_revisions(cooperative, "abc") == [2, 2, 1]
    frames.release()
    cooperative.run_for(10)
    assert list_covered_revisions(cooperative, "abc") == [2, 2, 2]
    cooperative.check_promises()


def test_change_that_bypasses_a_voter_is_deferred_at_the_first_conflict():
    cooperative = create_two_pairs()
    cooperative.misreport_presence("c", "d", Presence.OFFLINE)
    cooperative.misreport_presence("d", "c", Presence.OFFLINE)
    cooperative.set_channels_together({"a": [3], "c": [3], "d": [4]})
    cooperative.run_for(0.9)
    assert list_covered_revisions(cooperative, "acd") == [2, 1, 1]
    cooperative.run_for(30)
    assert list_covered_revisions(cooperative, "acd") == [2, 2, 2]
    cooperative.check_promises()


def test_busy_operator_with_a_hard_change_does_not_starve_the_others():
    cooperative = Cooperative(
        create_document("a", [1], differs_from="b"), create_document("b", [2], "a"), create_document("c", [1])
    )
    cooperative.hold_messages("a", "b", Frame)
    leader = cooperative.cluster.leader
    for index in range(20):
        cooperative.set_channels("a", [3 + index])
        if index == 1:
            cooperative.patch_document("c", {})
        cooperative.run_for(0.4)
        if attempt := leader.leader.get_status(leader.read_clock()).attempt:
            leader.deliver("a", encode(Progress(attempt.number, "a")))
    assert list_covered_revisions(cooperative, "ac") == [1, 2]


def test_rejoining_operators_that_keep_stalling_get_a_longer_slice():
    scheduler = Scheduler(LeaderOptions())
    for operator in "ab":
        scheduler.add_request(operator, Request(Revision(1), is_rejoining=True), is_fresh=True)
    slices_s = []
    for now in range(0, 400, 100):
        assert sorted(scheduler.select_initiators(now)) == ["a", "b"]
        slices_s.append(scheduler.slice_s)
        scheduler.end_deferral("b")
        scheduler.defer("a", now, scheduler.slice_s, is_stalled=True)
        scheduler.prefer_requests("b")
        scheduler.requeue("ab")
    assert max(slices_s) > 2 * slices_s[0]


def test_updates_above_the_step_limit_follow_in_the_next_steps():
    leader = Leader({}, 0.0, options=LeaderOptions(max_step_update_count=2))
    for operator in "abcde":
        leader.receive(operator, Sync(1, 1, 0, 0, 0, 0, Request(Revision(1)), is_available=True))
    outputs = [leader.step(1.0) for _ in range(3)]
    assert ["".join(operator for operator, _ in output.messages) for output in outputs] == ["ab", "cd", "e"]
    assert [output.wake_at == 1.0 for output in outputs] == [True, True, False]
    assert all(output.needs_fence for output in outputs)
