"""Each safeguard of the epoch protocol has a race that passes with it and fails without it."""

import dataclasses
from functools import partial

import pytest
from msgspec.structs import replace

from chanmesh.core.agent.attempt import search_pool, vote_builder
from chanmesh.core.agent.attempt.overlay import LinkOverlay
from chanmesh.core.agent.attempt.search_pool import SearchAdapter
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.vote_builder import VoteBuilder
from chanmesh.core.agent.audit import exclusions
from chanmesh.core.agent.audit.step_verifier import ProofStepVerifier
from chanmesh.core.agent.leader_session import LeaderSession
from chanmesh.core.agent.recovery import StoreRecovery
from chanmesh.core.agent.state_machine import Agent
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.replay import LogReplayer
from chanmesh.core.leader import Leader, commit, decisions, verdicts
from chanmesh.core.leader.commit import CommitRule
from chanmesh.core.leader.decisions import AttemptDecider
from chanmesh.core.leader.joint import JointScheduler
from chanmesh.core.leader.member_logs import MemberLogs
from chanmesh.core.leader.proofs import ProofTable
from chanmesh.core.leader.recovery import RegistryRecovery
from chanmesh.wire.control import UNSEALED_WITHOUT_CONSTRAINTS, LinkVote, Presence, Sync, Vote
from chanmesh.wire.peer import Frame
from tests.support.cooperative import (
    LEADER,
    Cooperative,
    ScriptedSearch,
    create_document,
    create_pair,
    create_separation,
    create_star,
    replace_attribute,
    search_with_wider_separations,
    wrap_method,
)

SAFEGUARDS = []


def register_race(name, remove_safeguard, expected_error):
    """After `remove_safeguard(monkeypatch)`, the race must fail with `expected_error`."""

    def register(race):
        SAFEGUARDS.append(pytest.param(race, remove_safeguard, expected_error, id=name))
        return race

    return register


def replace_result(owner, name, result):
    return replace_attribute(owner, name, lambda *arguments, **options: result)


def create_scripted_pair(monkeypatch):
    """a/x = 1 and b/x = 5 are two channels apart. Each search takes its channel from the dictionary."""
    channels, domain = {"a": 1, "b": 5}, list(range(1, 9))
    monkeypatch.setattr(search_pool, "SearchEngine", partial(ScriptedSearch, channels))
    a = create_document("a", domain) | {"constraints": {"b": create_separation("x", "b/x", 2)}}
    return Cooperative(a, create_document("b", domain, "a")), channels


def release_all(cooperative, *holds):
    for hold in holds:
        hold.release()
        cooperative.run_for(0.2)
    cooperative.check_promises()


def check_no_rejoin(cooperative):
    try:
        cooperative.check_promises()
    finally:
        assert not cooperative.sum_counters().keys() & {"rejoin_count", "new_history_count"}, (
            "a store is behind"
        )


# The commit rule


def record_own_writes(record_writes, self, operator, keys, epoch):
    """Only the write at the other end of a link has its key in a tuple."""
    if not isinstance(keys, tuple):
        record_writes(self, operator, keys, epoch)


def treat_links_as_independent(monkeypatch):
    monkeypatch.setattr(LinkVote, "needs_peer", False)
    monkeypatch.setattr(commit, "list_independent_peers", lambda vote: list(vote.links))


@register_race("version at the other end", wrap_method(CommitRule, "_record_writes", record_own_writes), "P1")
@register_race("rebase", replace_result(AttemptState, "rebase", None), "P1")
def both_ends_bypass_each_other(_):
    cooperative = create_pair()
    cooperative.set_channels("a", [3])
    cooperative.run_for(0.005)
    cooperative.set_channels("b", [3])
    cooperative.check_promises()
    assert cooperative.list_refuted() == "b"


@register_race("state version", replace_attribute(commit, "get_written_keys", lambda vote: vote.links), "P1")
def two_attempts_move_different_cells_of_a_hub(_):
    cooperative = create_star()
    updates = cooperative.hold_messages(LEADER, "h")
    cooperative.set_channels_together({"a": [2], "b": [2]})
    cooperative.run_for(0.5)
    release_all(cooperative, updates)
    assert cooperative.read_latest("h").assignment == {"a": 3, "b": 3, "c": 2}


@register_race("closure", treat_links_as_independent, "P1")
def needed_vote_is_late(_):
    cooperative = create_star()
    votes = cooperative.hold_messages("h", LEADER, Vote)
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.5)
    release_all(cooperative, votes)


@register_race("digest", replace_result(vote_builder, "compute_link_digest", b"equal"), "P1")
def both_ends_move_on_outdated_views(monkeypatch):
    cooperative, channels = create_scripted_pair(monkeypatch)
    earlier_votes = cooperative.hold_messages(message_type=Vote)
    channels.update(a=4, b=7)
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(1)
    earlier_votes.discard()
    frames = cooperative.hold_messages(message_type=Frame)
    channels.update(a=5, b=6)
    cooperative.run_for(1)
    channels.update(b=8)
    release_all(cooperative, frames)
    assert cooperative.read_latest("b").assignment == {"x": 8}


def claim_consistency(monkeypatch, channel):
    cooperative, channels = create_scripted_pair(monkeypatch)
    channels["a"] = channel
    cooperative.patch_document("a", {})
    cooperative.run_for(2)
    channels["a"] = 3
    cooperative.check_promises()
    assert cooperative.read_latest("a").assignment == {"x": 3}


@register_race("link guard", replace_result(vote_builder, "satisfies_link", True), "P1")
def search_violates_a_constraint(monkeypatch):
    claim_consistency(monkeypatch, 5)


@register_race("document guard", replace_result(vote_builder, "satisfies_document", True), "P1")
def search_leaves_the_domain(monkeypatch):
    claim_consistency(monkeypatch, 20)


@register_race("absence check", replace_result(CommitRule, "is_admissible", True), "P1")
def two_new_members_skip_each_other(_):
    cooperative = create_pair()
    frames, votes = (
        cooperative.hold_messages(message_type=Frame),
        cooperative.hold_messages(message_type=Vote),
    )
    for operator, peer in ("cd", "dc"):
        cooperative.add_member(create_document(operator, [1], peer, differs_from=peer))
        cooperative.misreport_presence(operator, peer, Presence.ABSENT)
    cooperative.run_for(1)
    votes.release()
    cooperative.run_for(1)
    for operator, peer in ("cd", "dc"):
        cooperative.misreport_presence(operator, peer, None)
    release_all(cooperative, frames)
    assert cooperative.list_refuted() in ("c", "d")


@register_race("naming check", replace_result(CommitRule, "may_skip_link", True), "P1")
def member_shares_with_one_that_names_it(_):
    cooperative = Cooperative(create_document("b", [1, 2], differs_from="a"), create_document("c", [1]))
    frames = cooperative.hold_messages(message_type=Frame)
    cooperative.add_member(create_document("a", [1]))
    cooperative.run_for(0.5)
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["b"]}}})
    cooperative.run_for(0.5)
    release_all(cooperative, frames)
    assert cooperative.read_latest("b").assignment == {"x": 2}


@register_race("write to a missing link", replace_result(VoteBuilder, "_skip_link", None), "P1")
def member_joins_while_its_neighbour_moves(_):
    cooperative = Cooperative(create_document("a", [1], differs_from="b"))
    updates, votes = cooperative.hold_messages(LEADER, "a"), cooperative.hold_messages("a", LEADER, Vote)
    cooperative.set_channels("a", [3])
    cooperative.run_for(0.2)
    votes.discard()
    cooperative.add_member(create_document("b", [3], "a"))
    assert cooperative.wait_for_commit("b", 1)
    cooperative.cluster.leader.deliver(*votes.deliveries[0][1])
    cooperative.run_for(0.2)
    release_all(cooperative, updates)
    assert cooperative.list_refuted() == "a"


def add_candidate_with_values(add_candidate, self, vote_id, candidate):
    add_candidate(self, vote_id, replace(candidate, values=candidate.values or self.header.values))


@register_race(
    "link-only candidate", wrap_method(CommittedState, "add_candidate", add_candidate_with_values), "behind"
)
def vote_for_a_new_link_commits_after_the_voters_own_change(monkeypatch):
    monkeypatch.setattr(LinkOverlay, "is_link_postponed", lambda *_: False)
    cooperative = create_star(create_document("d", [1]))
    updates, votes = cooperative.hold_messages(LEADER, "h"), cooperative.hold_messages("d", LEADER, Vote)
    cooperative.patch_document("d", {"cells": {"x": {"shared_with": ["h"]}}})
    cooperative.patch_document("h", {"cells": {"a": {"channels": [4]}}})
    cooperative.run_for(0.5)
    release_all(cooperative, votes, updates)
    check_no_rejoin(cooperative)
    assert cooperative.sum_counters()["stale_vote_count"] == 0


@register_race("reservation", replace_result(decisions, "find_reservation_holder", None), "starved")
def slow_attempt_keeps_losing_to_quick_ones(_):
    cooperative = create_star()
    cooperative.network.delays_s["a"] = 0.15
    cooperative.set_channels("a", [2])
    for channel in range(100):
        cooperative.patch_document("h", {"cells": {"y": {"channels": [channel], "shared_with": ["a"]}}})
        cooperative.run_for(0.1)
    assert cooperative.wait_for_commit("a", 0), "a starved"
    cooperative.check_promises()


# The log


def move_beside_the_offline_hub(cooperative):
    """a and b move onto the hub's spare channel, so that it cannot withdraw channel 2."""
    for operator in "ab":
        cooperative.set_channels(operator, [3])
        assert cooperative.wait_for_commit(operator, 1)


def check_that_the_hub_cannot_move(cooperative):
    cooperative.patch_document("h", {"cells": {"a": {"channels": [3]}}})
    cooperative.check_promises()
    assert cooperative.list_refuted() == "h"


@register_race("link update", replace_result(LogReplayer, "_apply_link_update", None), "P1")
@register_race(
    "whole log", wrap_method(MemberLogs, "list_entries_after", lambda call, *rest: call(*rest)[-1:]), "P1"
)
def bypassed_hub_bypasses_in_turn(_):
    cooperative = create_star()
    cooperative.patch_document("h", {})
    cooperative.run_for(1)
    cooperative.agents["h"].store.sync()
    cooperative.stop_agent("h")
    move_beside_the_offline_hub(cooperative)
    cooperative.start_agent("h")
    check_that_the_hub_cannot_move(cooperative)


def ignore_previous_epoch(receive_control, self, update):
    receive_control(self, replace(update, previous_epoch=0))


@register_race("gap check", wrap_method(Agent, "receive_control", ignore_previous_epoch), "P1")
def update_is_lost(_):
    cooperative = create_star()
    updates = cooperative.hold_messages(LEADER, "h")
    move_beside_the_offline_hub(cooperative)
    updates.discard()
    cooperative.set_channels("c", [7])
    cooperative.run_for(1)
    check_that_the_hub_cannot_move(cooperative)


def ignore_truncation(receive_control, self, update):
    receive_control(self, replace(update, truncated_epoch=0))


@register_race("truncation check", wrap_method(Agent, "receive_control", ignore_truncation), "P1")
def old_disk_lacks_a_truncated_link_update(_):
    cooperative = create_star()
    backup = cooperative.take_backup("h")
    move_beside_the_offline_hub(cooperative)
    cooperative.run_for(15)
    cooperative.roll_back_store("h", backup)
    cooperative.start_agent("h")
    check_that_the_hub_cannot_move(cooperative)


@register_race("unknown vote check", replace_result(StoreRecovery, "open_gap", None), "lacks the vote|P1|P2")
def old_disk_lacks_a_vote(_):
    cooperative = create_star()
    backup = cooperative.take_backup("h")
    cooperative.set_channels("a", [2])
    cooperative.run_for(1)
    cooperative.roll_back_store("h", backup)
    cooperative.check_promises()
    assert cooperative.read_latest("h").assignment == {"a": 3, "b": 2, "c": 2}, "h still lacks the vote"


def acknowledge_applied_epoch(build_sync, *arguments):
    sync = build_sync(*arguments)
    return replace(sync, durable_epoch=sync.applied_epoch)


@register_race(
    "durable acknowledgement", wrap_method(LeaderSession, "_build_sync", acknowledge_applied_epoch), "behind"
)
def hub_loses_power_after_applying_its_log(_):
    cooperative = create_star()
    move_beside_the_offline_hub(cooperative)
    cooperative.agents["h"].agent.request_read()
    cooperative.agents["h"].request_step()
    cooperative.run_for(1)
    cooperative.stop_agent("h")
    check_no_rejoin(cooperative)


# Votes


def cast_vote_without_sync(cast_vote, self, *arguments):
    transaction = self._context.transaction
    needs_sync, vote = transaction.needs_sync, cast_vote(self, *arguments)
    transaction.needs_sync = needs_sync
    return vote


@register_race("durable vote", wrap_method(VoteBuilder, "cast_vote", cast_vote_without_sync), "behind|P")
def voter_loses_power(_):
    cooperative = create_star()
    updates = cooperative.hold_messages(LEADER, "h")
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.5)
    cooperative.stop_agent("h")
    updates.discard()
    check_no_rejoin(cooperative)


def replace_a_delayed_vote(monkeypatch):
    """Return a cooperative in which two votes of a are held, and a call that delivers the first."""
    cooperative, channels = create_scripted_pair(monkeypatch)
    votes = cooperative.hold_messages("a", LEADER, Vote)
    channels["a"] = 2
    cooperative.patch_document("a", {})
    cooperative.run_for(0.2)
    channels["a"] = 3
    cooperative.run_for(0.2)

    def deliver_first_vote():
        cooperative.run_for(0.2)
        cooperative.cluster.leader.deliver(*votes.deliveries[0][1])
        cooperative.run_for(0.2)
        votes.discard()

    return cooperative, deliver_first_vote


def delete_on_withdrawal(build_sync, self, *arguments):
    sync = build_sync(self, *arguments)
    for vote_id in self._withdrawn:
        self._context.committed.candidates.remove(vote_id)
    return sync


@register_race(
    "acknowledged withdrawal", wrap_method(LeaderSession, "_build_sync", delete_on_withdrawal), "behind"
)
def vote_overtakes_its_withdrawal(monkeypatch):
    cooperative, deliver_first_vote = replace_a_delayed_vote(monkeypatch)
    syncs = cooperative.hold_messages("a", LEADER, Sync)
    cooperative.clients.read_latest("a")
    deliver_first_vote()
    syncs.release()
    check_no_rejoin(cooperative)
    assert cooperative.read_latest("a").assignment == {"x": 2}


@register_race("late vote check", replace_result(decisions, "is_withdrawn", False), "behind")
def vote_arrives_after_its_withdrawal(monkeypatch):
    cooperative, deliver_first_vote = replace_a_delayed_vote(monkeypatch)
    cooperative.clients.read_latest("a")
    deliver_first_vote()
    check_no_rejoin(cooperative)
    assert cooperative.read_latest("a").assignment == {"x": 3}


def ignore_session(handle_message, self, operator, message, now):
    if isinstance(message, Vote):
        message = replace(message, session_id=self._sessions.sessions[operator].id, number=1000)
    handle_message(self, operator, message, now)


@register_race("session check", wrap_method(AttemptDecider, "handle_message", ignore_session), "behind")
def deleted_vote_reaches_the_next_leader(monkeypatch):
    cooperative, deliver_first_vote = replace_a_delayed_vote(monkeypatch)
    cooperative.stop_agent("a")
    cooperative.replace_leader()
    cooperative.start_agent("a")
    deliver_first_vote()
    check_no_rejoin(cooperative)


def send_each_vote_once(collect_reports, self, *arguments):
    sent = self.__dict__.setdefault("sent_ids", set())
    messages = [
        each for each in collect_reports(self, *arguments) if getattr(each, "vote_id", None) not in sent
    ]
    sent.update(message.vote_id for message in messages if isinstance(message, Vote))
    return messages


@register_race(
    "repeated vote", wrap_method(LeaderSession, "_collect_reports", send_each_vote_once), "stalled"
)
def leader_crashes_with_one_of_two_votes(_):
    cooperative = create_star()
    votes = cooperative.hold_messages("h", LEADER, Vote)
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.5)
    cooperative.replace_leader()
    votes.discard()
    assert cooperative.wait_for_commit("a", 4), "the attempt stalled"
    cooperative.check_promises()


# Refutations


def accept_step(self):
    self.used.add_cells(["x"], self._index)
    return True


@register_race("audit", replace_attribute(ProofStepVerifier, "continue_step", accept_step), "a is refuted")
def search_derives_an_unsound_empty_nogood(monkeypatch):
    search_with_wider_separations(monkeypatch)
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [9], "a"))
    cooperative.set_channels("a", [8])
    cooperative.run_for(5)
    assert not cooperative.list_refuted(), "a is refuted"
    assert cooperative.sum_counters()["failed_audit_count"]


@register_race("wait for a pending relaxation", replace_result(verdicts, "list_relaxations", []), "P3")
@register_race("joint attempt", replace_result(JointScheduler, "open_joint_attempts", None), "pending")
def three_pinned_channels_rotate(_):
    ring = ("abc", "bca", "cab")
    cooperative = Cooperative(
        *(create_document(name, [index], last, peer) for index, (name, peer, last) in enumerate(ring, 1))
    )
    frames = cooperative.hold_messages(message_type=Frame)
    cooperative.set_channels_together({"a": [2], "b": [3], "c": [1]})
    for operator in "abc":
        cooperative.run_for(0.1)
        cooperative.clients.read_latest(operator)
    cooperative.run_for(0.1)
    release_all(cooperative, frames)
    assert cooperative.read_statuses() == {"solved"}, "a change is pending"
    assert len(cooperative.history.epochs) == 2


def create_refuted_pair():
    cooperative = create_pair()
    cooperative.set_channels("a", [2])
    cooperative.run_for(2)
    assert cooperative.list_refuted() == "a"
    return cooperative


@register_race("role update", replace_result(ProofTable, "update_roles", None), "P3")
def vote_that_lifts_a_contradiction_overtakes_its_sync(_):
    cooperative = create_refuted_pair()
    syncs = cooperative.hold_messages("b", LEADER, Sync)
    cooperative.set_channels("b", [3])
    cooperative.run_for(0.5)
    release_all(cooperative, syncs)
    assert cooperative.read_latest("a").assignment == {"x": 2}


@register_race("exclusions", replace_result(exclusions, "seal_exclusion", UNSEALED_WITHOUT_CONSTRAINTS), "P1")
def refuted_revision_adds_a_constraint(_):
    cooperative = create_pair()
    cooperative.patch_document("a", {"constraints": {"wide": create_separation("x", "b/x", 5)}})
    cooperative.check_promises()
    assert cooperative.read_latest("b").excluded == ("a/wide",)


# Lost links


def rejoin_with_an_offline_neighbour(patch):
    """The hub has an unaccepted constraint of c. The hub loses its disk while c is offline."""
    cooperative = Cooperative(
        create_document("h", [2], "a") | {"accepted": {"c/h": create_separation("x", "c/x")}},
        create_document("a", [1], differs_from="h"),
        create_document("c", [3], differs_from="h"),
    )
    cooperative.patch_document("c", {"constraints": {"wide": create_separation("x", "h/x", 5)}})
    cooperative.set_channels("h", [2, 3])
    cooperative.run_for(1)
    cooperative.stop_agent("c")
    cooperative.lose_disk("h")
    cooperative.start_agent("h")
    cooperative.patch_document("h", patch)
    cooperative.run_for(5)
    return cooperative


def take_every_end_for_the_recorded_one(monkeypatch):
    replace_result(vote_builder, "has_same_effect", True)(monkeypatch)
    replace_result(CommittedState, "list_unverified", ())(monkeypatch)


@register_race("recorded end", take_every_end_for_the_recorded_one, "P1")
def replacement_consents_to_more_than_the_lost_document(_):
    cooperative = rejoin_with_an_offline_neighbour({"cells": {"x": {"shared_with": ["a", "c"]}}})
    cooperative.check_promises()
    assert cooperative.list_refuted() == "h"


def ignore_lost_links(monkeypatch):
    replace_result(SearchAdapter, "pin_cells", None)(monkeypatch)
    replace_result(VoteBuilder, "list_blockers", ())(monkeypatch)
    replace_result(CommitRule, "is_admissible", True)(monkeypatch)


@register_race("pinned end of a lost link", ignore_lost_links, "P1")
def change_would_move_the_end_of_a_lost_link(_):
    cooperative = rejoin_with_an_offline_neighbour({})
    assert cooperative.read_latest("h").assignment == {"x": 2}
    cooperative.set_channels("a", [2])
    cooperative.run_for(5)
    cooperative.check_promises()
    assert cooperative.list_refuted() == "a"


# Deposed leaders and old registries


@register_race(
    "read fence",
    wrap_method(Leader, "step", lambda step, *rest: replace(step(*rest), needs_fence=False)),
    "P2",
)
def deposed_leader_is_asked_for_a_read_index(_):
    cooperative = create_pair(create_document("c", [1]))
    cooperative.read_latest("c")  # It truncates the log, a write that would reveal the deposition.
    deposed = cooperative.cluster.leader
    cooperative.cluster.elect_leader()
    for operator in "ab":
        cooperative.agents[operator].lose_session(deposed)
    cooperative.set_channels("a", [3])
    assert cooperative.wait_for_commit("a", 10)
    cooperative.check_promises()


def remove_clock_floor(monkeypatch):
    initialize = Leader.__init__

    def start_leader(self, stored, now, start, *arguments, **options):
        initialize(self, stored, now, dataclasses.replace(start, minimum_epoch=0), *arguments, **options)

    monkeypatch.setattr(Leader, "__init__", start_leader)


@register_race("cold start", replace_result(RegistryRecovery, "start_cold", None), "P|did not recover")
@register_race("minimum epoch", remove_clock_floor, "P2")
def old_registry_decides_before_the_member_that_knows_better_returns(_):
    cooperative = create_pair()
    cooperative.stop_agent("b")
    backup = cooperative.take_registry_backup()
    cooperative.set_channels("a", [3])
    cooperative.run_for(1)
    cooperative.agents["a"].store.sync()
    cooperative.stop_agent("a")
    cooperative.roll_back_registry(backup)
    cooperative.start_agent("b")
    cooperative.patch_document("b", {"cells": {"private": {"channels": [4]}}})
    assert cooperative.wait_for_commit("b", 10)
    earlier_count = len(cooperative.list_messages(Vote))
    cooperative.check_promises()
    assignments = [getattr(cooperative.read_latest(operator), "assignment", None) for operator in "ab"]
    assert assignments == [{"x": 3}, {"x": 2, "private": 4}], "the registry did not recover"
    new_states = [vote for vote in cooperative.list_messages(Vote)[earlier_count:] if vote.summary]
    assert not new_states, "the registry did not recover the state of a, which had to search again"


@pytest.mark.parametrize(("race", "remove_safeguard", "expected_error"), SAFEGUARDS)
@pytest.mark.slow
def test_race_needs_its_safeguard(race, remove_safeguard, expected_error, monkeypatch):
    race(monkeypatch)
    remove_safeguard(monkeypatch)
    with pytest.raises(AssertionError, match=expected_error):
        race(monkeypatch)
