"""Each safeguard of the epoch protocol has a race that passes with it and fails without it."""

from functools import partial

import pytest
from chanmesh.core.agent.ballot import Ballot
from chanmesh.core.agent.committed import CommittedState
from chanmesh.core.agent.participation import Participation
from chanmesh.core.leader.ledger import Ledger
from chanmesh.core.leader.tally import Tally
from msgspec.structs import replace

from chanmesh.core.agent import Agent, ballot, state_machine
from chanmesh.core.agent.leader_session import LeaderSession
from chanmesh.core.leader import Leader
from chanmesh.protocol.control import Presence, Vote
from chanmesh.protocol.peer import Frame
from tests.core.cooperative import LEADER, Cooperative, ScriptedSearch, create_document, create_pair

SAFEGUARDS = []


def register_race(remove_safeguard, expected_error):
    """After `remove_safeguard(monkeypatch)`, the race must fail with `expected_error`."""

    def register(race):
        SAFEGUARDS.append(pytest.param(race, remove_safeguard, expected_error, id=race.__name__))
        return race

    return register


def replace_attribute(owner, name, value):
    return lambda monkeypatch: monkeypatch.setattr(owner, name, value)


def wrap_method(owner, name, wrapper):
    """`wrapper` gets the original method, then the call's arguments."""

    def remove_safeguard(monkeypatch):
        original = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *arguments: wrapper(original, *arguments))

    return remove_safeguard


def create_scripted_pair(monkeypatch):
    """Like `create_pair` with wide domains. Each agent takes its channel from the returned dictionary."""
    channels = {"a": 1, "b": 2}
    monkeypatch.setattr(state_machine, "SearchEngine", partial(ScriptedSearch, channels))
    domain = [1, 2, 3, 4]
    documents = create_document("a", domain, differs_from="b"), create_document("b", domain, "a")
    return Cooperative(*documents), channels


def create_unread_mail(a_patch, b_channels):
    """A chain a - b - c. Then a commits `a_patch` alone and stops, and b has not heard of that epoch."""
    cooperative = Cooperative(
        create_document("a", [1], differs_from="b"),
        create_document("b", [2], "ac"),
        create_document("c", [5], differs_from="b"),
    )
    cooperative.set_channels("b", b_channels)
    cooperative.run_for(5)
    updates = cooperative.hold_messages(LEADER, "b")
    cooperative.misreport_presence("a", "b")
    cooperative.patch_document("a", a_patch)
    cooperative.run_for(1)
    cooperative.stop_agent("a")
    return cooperative, updates


# Balanced votes


@register_race(replace_attribute(ballot, "compute_digest", lambda *arguments: 0), "P1")
def both_ends_move_to_one_channel(_):
    cooperative = create_pair()
    frames = cooperative.hold_messages(message_type=Frame)
    cooperative.set_channels_together({"a": [3], "b": [3]})
    cooperative.run_for(1)
    frames.release()
    cooperative.run_for(10)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"unsatisfiable"}


@register_race(
    replace_attribute(
        Ballot,
        "_is_touched",
        staticmethod(
            lambda link, base: (
                not base or (link.own.values, link.peer.values) != (base.own.values, base.peer.values)
            )
        ),
    ),
    "P1",
)
def new_constraint_moves_no_channel(_):
    cooperative = create_pair()
    constraint = {"type": "forbidden", "cells": ["x", "b/x"], "tuples": [[1, 3]]}
    cooperative.patch_document("a", {"constraints": {"new": constraint}})
    cooperative.run_for(5)
    cooperative.stop_agent("a")
    cooperative.set_channels("b", [3])
    cooperative.run_for(5)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"unsatisfiable"}


@register_race(replace_attribute(ballot, "satisfies_link", lambda link: True), "P1")
def search_wrongly_claims_consistency(monkeypatch):
    cooperative, channels = create_scripted_pair(monkeypatch)
    channels["a"] = 2
    cooperative.patch_document("a", {})
    cooperative.run_for(2)
    channels["a"] = 3
    cooperative.check_promises()
    assert cooperative.read_latest("a").assignment == {"x": 3}


@register_race(
    wrap_method(Ballot, "cast_vote", lambda cast_vote, self, order, _: cast_vote(self, order, bytes)), "P1"
)
def earlier_of_two_votes_is_listed(monkeypatch):
    cooperative, channels = create_scripted_pair(monkeypatch)
    balancing_vote = cooperative.hold_messages("b", LEADER, Vote)
    channels["a"] = 3
    cooperative.patch_document("a", {})
    cooperative.run_for(0.5)
    later_messages = cooperative.hold_messages("a")
    channels["a"] = 4
    cooperative.run_for(0.5)
    balancing_vote.release()
    cooperative.run_for(0.5)
    later_messages.discard()
    cooperative.stop_agent("a")
    channels["b"] = 4
    cooperative.patch_document("b", {})
    cooperative.run_for(2)
    cooperative.check_promises()
    assert cooperative.agents["a"].agent.get_result(2).assignment == {"x": 3}


def add_candidate_without_sync(add_candidate, self, *arguments):
    add_candidate(self, *arguments)
    self._transaction.needs_sync = False


@register_race(wrap_method(CommittedState, "add_candidate", add_candidate_without_sync), "lost its vote")
def voter_loses_power(_):
    cooperative = create_pair()
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.set_channels("a", [3])
    cooperative.run_for(0.5)
    updates = cooperative.hold_messages(LEADER, "a")
    votes.release()
    cooperative.run_for(0.5)
    cooperative.stop_agent("a")
    updates.discard()
    cooperative.check_promises()
    assert ("a", 2) in cooperative.history.results, "a lost its vote for epoch 2"


def send_each_vote_once(collect_messages, self, *arguments):
    sent = self.__dict__.setdefault("sent_orders", [])
    messages = [
        m
        for m in collect_messages(self, *arguments)
        if not isinstance(m, Vote) or (m.attempt, m.order) not in sent
    ]
    sent += [(message.attempt, message.order) for message in messages if isinstance(message, Vote)]
    return messages


@register_race(wrap_method(LeaderSession, "collect_messages", send_each_vote_once), "was retried")
def leader_crashes_with_one_of_two_votes(_):
    cooperative = create_pair()
    votes = cooperative.hold_messages("b", LEADER, Vote)
    cooperative.set_channels("a", [3])
    cooperative.run_for(0.5)
    cooperative.replace_leader()
    votes.discard()
    cooperative.run_for(20)
    cooperative.check_promises()
    assert len(cooperative.history.attempts) == len(cooperative.history.epochs) == 2, (
        "the attempt was retried"
    )


def ignore_vote_term(handle_message, self, operator, message, now):
    if isinstance(message, Vote):
        message = replace(message, term=self._ledger.header.term)
    handle_message(self, operator, message, now)


@register_race(wrap_method(Leader, "_handle_attempt_message", ignore_vote_term), "lost its vote")
def deleted_vote_reaches_the_next_leader(monkeypatch):
    cooperative, channels = create_scripted_pair(monkeypatch)
    b_votes = cooperative.hold_messages("b", LEADER, Vote)
    a_votes = cooperative.hold_messages("a", LEADER, Vote)
    channels["a"] = 3
    cooperative.patch_document("a", {})
    cooperative.run_for(0.5)
    a_votes.release()
    frames = cooperative.hold_messages("a", "b")
    channels["a"] = 4
    cooperative.run_for(0.5)
    # The answer acknowledges the second vote, so that a deletes the first candidate.
    cooperative.clients.read_latest("a")
    cooperative.run_for(0.5)
    resent_votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.replace_leader()
    b_votes.discard()
    cooperative.run_for(3)
    cooperative.cluster.leader.deliver(*a_votes.deliveries[0][1])
    cooperative.run_for(0.5)
    resent_votes.release()
    frames.release()
    cooperative.check_promises()
    assert ("a", 2) in cooperative.history.results, "a lost its vote for epoch 2"


# Joining an attempt


@register_race(
    replace_attribute(Agent, "_has_undecided_vote", lambda self, attempt: False), "before applying"
)
def next_attempt_overtakes_the_decision(_):
    cooperative = create_pair()
    updates = cooperative.hold_messages(LEADER, "b")
    for channel in (3, 4):
        cooperative.set_channels("a", [channel])
        cooperative.run_for(0.5)
    assert cooperative.agents["b"].agent.get_status().attempt != 3, "b joined epoch 3 before applying epoch 2"
    updates.release()
    cooperative.check_promises()
    assert cooperative.read_latest("a").assignment == {"x": 4}


@register_race(replace_attribute(Participation, "_is_current", lambda self, peer: True), "nogood")
def constraint_is_deleted_in_the_same_attempt(_):
    """c rules out a = 1 with b = 2. Only the constraint that a has just deleted rules out b = 1."""
    # The extra neighbours order the priorities a, b, c, so that the nogood of c goes to b.
    cooperative = Cooperative(
        create_document("a", [1], "defghijk", differs_from="b"),
        create_document("b", [1, 2], "acdef"),
        create_document("c", [2, 3], "a", differs_from="b"),
        *(create_document(name, [9], differs_from="ab" if name in "def" else "a") for name in "defghijk"),
    )
    frames = cooperative.hold_messages("a", "b")
    constraint = {"type": "forbidden", "cells": ["x", "c/x"], "tuples": [[1, 3]]}
    cooperative.patch_document("a", {"constraints": {"b": None, "c": constraint}})
    cooperative.run_for(1)
    frames.release()
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"solved"}


def derive_without_confirmation(monkeypatch):
    monkeypatch.setattr(Participation, "_may_derive", lambda self: True)
    monkeypatch.setattr(Participation, "_is_current", lambda self, peer: True)


@register_race(derive_without_confirmation, "nogood")
def constraint_is_deleted_by_unread_mail(_):
    cooperative, updates = create_unread_mail({"constraints": {"b": None}}, b_channels=[1, 2])
    cooperative.set_channels("c", [2])
    cooperative.run_for(1)
    updates.release()
    cooperative.check_promises()
    assert cooperative.read_latest("b").assignment == {"x": 1}


# Offline operators


@register_race(replace_attribute(Tally, "has_conflict", False), "P1")
def both_ends_bypass_each_other(_):
    cooperative = create_pair()
    cooperative.misreport_presence("a", "b")
    cooperative.misreport_presence("b", "a")
    cooperative.set_channels_together({"a": [3], "b": [3]})
    cooperative.run_for(0.3)
    cooperative.misreport_presence("a", "b", None)
    cooperative.misreport_presence("b", "a", None)
    cooperative.run_for(30)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"unsatisfiable"}


@register_race(replace_attribute(CommittedState, "_apply_mail", lambda *arguments: None), "P1")
def bypassed_agent_bypasses_in_turn(_):
    cooperative = create_pair()
    for offline, online in ("ba", "ab"):
        cooperative.stop_agent(offline)
        cooperative.set_channels(online, [3])
        cooperative.run_for(2)
        cooperative.start_agent(offline)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"unsatisfiable"}


@register_race(replace_attribute(Tally, "is_stale", lambda *arguments: False), "P1")
def vote_predates_unread_mail(_):
    cooperative, updates = create_unread_mail({"cells": {"x": {"channels": [3]}}}, b_channels=[2, 3])
    cooperative.set_channels("c", [2])
    cooperative.run_for(1)
    updates.release()
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"unsatisfiable"}


@register_race(replace_attribute(Tally, "is_valid", lambda *arguments: True), "P1")
def member_is_wrongly_reported_absent(_):
    cooperative = create_pair()
    cooperative.misreport_presence("a", "b", Presence.ABSENT)
    cooperative.set_channels("a", [2])
    cooperative.run_for(1)
    cooperative.misreport_presence("a", "b", None)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"unsatisfiable"}


def forget_refuted_changes(decide, self, *arguments):
    decide(self, *arguments)
    self.refuted = {}


@register_race(wrap_method(Ledger, "decide_unsatisfiable", forget_refuted_changes), "P3")
def owner_of_a_refuted_change_is_offline(_):
    cooperative = create_pair(create_document("c", [1]))
    cooperative.set_channels("a", [2])
    cooperative.run_for(5)
    cooperative.stop_agent("a")
    cooperative.set_channels("c", [2])
    cooperative.run_for(5)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"unsatisfiable"}


# Deposed leaders and old disks


def step_without_fence(step, self, now):
    output = step(self, now)
    output.needs_fence = False
    return output


@register_race(wrap_method(Leader, "step", step_without_fence), "P2")
def deposed_leader_is_asked_for_a_read_index(_):
    cooperative = create_pair(create_document("c", [1]))
    deposed = cooperative.cluster.leader
    cooperative.cluster.elect_leader()
    for operator in "ab":
        cooperative.agents[operator].lose_session(deposed)
    cooperative.set_channels("a", [3])
    cooperative.run_for(10)
    assert len(cooperative.history.epochs) == 2
    cooperative.check_promises()


@register_race(replace_attribute(CommittedState, "_start_rejoin", lambda self: None), "lacks the vote|P1|P2")
def old_disk_lacks_a_vote(_):
    cooperative = create_pair()
    cooperative.set_channels("b", [2, 3])
    cooperative.run_for(5)
    backup = dict(cooperative.agents["b"].store.rows)
    cooperative.set_channels("a", [2])
    cooperative.run_for(5)
    cooperative.stop_agent("b", backup)
    cooperative.check_promises()
    assert cooperative.read_latest("b").assignment == {"x": 3}, "b still lacks the vote"


@register_race(replace_attribute(Leader, "_is_registry_behind", lambda *arguments: False), "did not recover")
def registry_is_rolled_back(_):
    cooperative = create_pair()
    backup = dict(cooperative.cluster.registry)
    cooperative.set_channels("a", [3])
    cooperative.run_for(5)
    cooperative.cluster.registry = backup
    cooperative.recorder.record_registry_loss(backup, is_announced=False)
    cooperative.replace_leader()
    cooperative.run_for(30)
    cooperative.check_promises()
    result = cooperative.read_latest("a")
    assert result and result.epoch > 2 and result.assignment == {"x": 3}, "the registry did not recover"


@pytest.mark.parametrize(("race", "remove_safeguard", "expected_error"), SAFEGUARDS)
def test_race_needs_its_safeguard(race, remove_safeguard, expected_error, monkeypatch):
    race(monkeypatch)
    remove_safeguard(monkeypatch)
    with pytest.raises(AssertionError, match=expected_error):
        race(monkeypatch)
