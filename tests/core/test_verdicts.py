"""Each owner of a proof gets its own verdict, and its neighbours learn exactly what that leaves out."""

from itertools import product
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.agent.audit.step_verifier import ProofStepVerifier
from chanmesh.core.agent.link.state import UNKNOWN_END, LinkState
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.leader.joint import find_cycles
from chanmesh.core.leader.sessions import MemberSession
from chanmesh.model.parsing import parse_document
from chanmesh.testing.simulator.recorder import decode_message
from chanmesh.wire.control import Sync, Vote
from chanmesh.wire.peer import Frame, NonceMessage, Ping, TraceReply, TraceRequest
from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
)
from tests.support.held_saves import keep_refuted_newcomers_out


def save_during_a_partition(cooperative, patches, duration_s=20, is_joint=True):
    """Both attempts time out, so the leader opens a joint one."""
    holds = [cooperative.hold_messages(*pair, Frame | Ping) for pair in ("ab", "ba")]
    for operator, patch in patches.items():
        cooperative.patch_document(operator, patch)
    cooperative.run_for(duration_s)
    for hold in holds:
        hold.release()
    cooperative.run_for(120)
    assert bool(cooperative.sum_counters()["joint_attempt_count"]) == is_joint
    cooperative.check_promises()


def create_unconstrained_pair():
    a = create_document("a", [1])
    a["cells"]["y"] = {"channels": [1, 2], "shared_with": ["b"], "current": 1}
    return Cooperative(a, create_document("b", [5, 6], "a"))


def test_satisfiable_revision_is_not_refuted_with_a_contradictory_one():
    cooperative = create_unconstrained_pair()
    cells = {"x": {"channels": [5]}, "z": {"channels": [1]}}
    patches = {
        "b": {"cells": cells, "constraints": {"a": create_separation("z", "a/y")}},
        "a": {"cells": {"x": {"channels": [5]}}, "constraints": {"b": create_separation("x", "b/x", 2)}},
    }
    save_during_a_partition(cooperative, patches)
    assert cooperative.list_refuted() == "a"
    assert cooperative.read_latest("b").assignment == {"x": 5, "z": 1}


def test_one_of_two_revisions_that_only_conflict_with_each_other_commits():
    a, b = create_document("a", [1, 2, 3], "b", differs_from="b"), create_document("b", [1, 2], "a")
    a["cells"]["x"]["current"], b["cells"]["x"]["current"] = 1, 2
    cooperative, pinned = Cooperative(a, b), {"x": {"channels": [2]}}
    patch = {"cells": pinned | {"z": {"channels": [1]}}, "constraints": {"a": create_separation("z", "a/x")}}
    save_during_a_partition(cooperative, {"a": {"cells": pinned}, "b": patch})
    assert cooperative.list_refuted() in ("a", "b")


def test_member_that_lost_its_store_keeps_its_channels_beside_a_contradictory_change():
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [2], "a"))
    cooperative.lose_disk("b")
    cooperative.start_agent("b")
    save_during_a_partition(cooperative, {"a": {"cells": {"x": {"channels": [2]}}}, "b": {}}, is_joint=False)
    assert cooperative.list_refuted() == "a"
    assert cooperative.read_latest("b").assignment == {"x": 2}


def test_cycles_are_the_strongly_connected_components():
    random = Random(0)
    for _ in range(200):
        graph = {name: random.sample("abcdefghz", random.randint(0, 2)) for name in "abcdefgh"}
        paths = {(name, other) for name in graph for other in graph[name]}
        for middle, first, last in product(graph, repeat=3):
            if {(first, middle), (middle, last)} <= paths:
                paths.add((first, last))
        components = {tuple(b for b in graph if {(a, b), (b, a)} <= paths) for a in graph}
        assert sorted(find_cycles(graph)) == sorted(each for each in components if len(each) > 1)


def refute_first_document_of_b(a):
    cooperative = Cooperative(a)
    cooperative.add_member({"operator": "b", **CONTRADICTION})
    cooperative.run_for(3)
    assert cooperative.list_refuted() == "b"
    return cooperative


@pytest.mark.parametrize("is_offline", [False, True])
def test_refuted_revision_that_only_shares_a_cell_excludes_nothing(is_offline):
    cooperative = refute_first_document_of_b(create_document("a", [1], "b"))
    if is_offline:
        cooperative.stop_agent("a")
    cooperative.patch_document("b", {"cells": {"p": {"shared_with": ["a"]}}})
    cooperative.run_for(3)
    cooperative.check_promises()
    results = [answers[0] for (name, _), answers in cooperative.history.results.items() if name == "a"]
    assert {result.status for result in results} == {"solved"}


@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize(("cell", "expected"), [("x", ("b/apart",)), ("private", ())])
def test_neighbour_without_a_link_learns_the_excluded_constraints(is_offline, cell, expected):
    cooperative = refute_first_document_of_b(create_document("a", [1], "b"))
    if is_offline:
        cooperative.stop_agent("a")
    cooperative.patch_document("b", {"constraints": {"apart": create_separation("p", f"a/{cell}")}})
    cooperative.run_for(3)
    cooperative.check_promises()
    assert cooperative.read_latest("a").excluded == expected
    epoch = cooperative.read_latest("a").epoch
    cooperative.stop_agent("a")
    cooperative.stop_agent("b")
    cooperative.start_agent("b")
    cooperative.start_agent("a")
    assert cooperative.read_latest("a").epoch == epoch


def test_refutation_is_not_extended_with_the_exclusions_of_an_earlier_revision():
    documents = (create_document(name, [channel], "b") for name, channel in (("a", 1), ("c", 3)))
    cooperative = Cooperative(create_document("b", [2], "ac"), *documents)
    cooperative.stop_agent("c")
    cooperative.lose_disk("b")
    cooperative.start_agent("b")
    cooperative.patch_document("b", CONTRADICTION | {"constraints": {"old": create_separation("x", "a/x")}})
    cooperative.run_for(10)
    assert cooperative.read_latest("a").excluded == ("b/old",)
    copies = cooperative.hold_messages("c", "b")
    cooperative.start_agent("c")
    cooperative.patch_document("b", {"constraints": {"old": None, "new": create_separation("x", "a/x")}})
    cooperative.run_for(1)
    copies.release()
    cooperative.check_promises()
    assert cooperative.read_latest("a").excluded == ("b/new",)


def test_core_of_a_restarted_participant_does_not_replace_the_audited_one(monkeypatch):
    monkeypatch.setattr(MemberSession, "is_confirmed", True)  # Otherwise a delayed sync ends no audit.
    cooperative = create_pair()
    old_syncs = cooperative.hold_messages("b", LEADER, Sync)
    cooperative.set_channels_together({"a": [2], "b": [1]})
    cooperative.run_for(1)
    old_syncs.discard()
    cooperative.agents["b"].crash(cooperative.cluster.random)
    frames = cooperative.hold_messages(message_type=Frame)
    cooperative.start_agent("b")
    new_syncs = cooperative.hold_messages("b", LEADER, Sync)
    for sender, receiver, payload in list(cooperative.network.sent):
        message = decode_message(sender, receiver, payload)
        if isinstance(message, TraceRequest) and message.attempt.initiators == ("a",) and receiver == "b":
            cooperative.agents["b"].deliver(sender, payload)
    cooperative.run_for(0.5)
    for deliver, arguments in old_syncs.deliveries:
        deliver(*arguments)
    cooperative.run_for(0.5)
    assert cooperative.sum_counters()["proof_count"]
    new_syncs.release()
    frames.release()
    cooperative.run_for(30)
    assert not any(epoch.refuted for epoch in cooperative.history.epochs)
    assert cooperative.read_latest("a").assignment == {"x": 2}


def test_refuted_batch_refutes_only_a_member_that_fails_alone():
    documents = create_document("a", [1], differs_from="b"), create_document("b", [1], "a")
    cooperative = Cooperative(*documents, create_document("c", [1]))
    assert cooperative.get_leader_status().has_contradiction
    assert {"".join(epoch.refuted) for epoch in cooperative.history.epochs} in ({"", "a"}, {"", "b"})
    assert cooperative.read_latest("c").status == "solved"
    cooperative.check_promises()


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_explanation_shows_the_refuted_cell_although_another_proof_uses_the_one_in_force(order):
    cooperative = create_pair()
    patches = {
        "a": {"cells": {"x": {"channels": [2]}}},
        "b": {"cells": {"x": {"channels": [3]}, "y": {"channels": [3]}}},
    }
    patches["b"]["rules"] = {"apart": create_separation("x", "y")}
    for operator in order:
        cooperative.patch_document(operator, patches[operator])
        cooperative.run_for(5)
    assert cooperative.list_refuted() == "ab"
    assert cooperative.agents["b"].agent.get_explanation().cells["x"].channels == (3,)


def test_repeated_audit_opens_a_literal_about_a_cell_that_is_no_longer_shared():
    """A proof outlives the sharing if the literal's author needed no constraint for its nogood."""
    cooperative = create_pair()
    cooperative.set_channels("a", [2])
    cooperative.run_for(5)
    context = cooperative.agents["a"].agent._context
    (proof,) = cooperative.agents["a"].agent._auditor.proofs.values()
    root = context.rows.load_derivation(proof.attempt.number, proof.empty_nogood_id)
    premises = [nogood for reply in cooperative.list_messages(TraceReply) for nogood in reply.nogoods]
    index = DeclarationIndex(parse_document(create_document("a", [2])), context.committed.header.secret)
    for core_cells in ((), ("x",)):
        verifier = ProofStepVerifier(index, proof.core.declarations, proof.attempt.tag, core_cells)
        verifier.start_step(root, premises)
        assert verifier.continue_step() == bool(core_cells)


def test_neighbour_that_lacks_the_other_end_of_the_link_learns_the_excluded_constraints():
    cooperative = Cooperative(
        create_document("a", [1], "b"), create_document("b", [2], "a", differs_from="a")
    )
    cooperative.hold_messages(message_type=Frame)
    committed = cooperative.agents["a"].agent._committed
    committed.set_link("b", replace(committed.links["b"], peer=UNKNOWN_END, state=LinkState.UNVERIFIED))
    cooperative.patch_document("b", CONTRADICTION | {"constraints": {"new": create_separation("p", "a/x")}})
    cooperative.run_for(5)
    result = cooperative.read_latest("a")
    assert (result.excluded, result.unverified) == (("b/new",), ("b",))


def test_neighbour_offers_its_nonce_again_after_a_delayed_one_of_its_earlier_store(monkeypatch):
    keep_refuted_newcomers_out(monkeypatch)
    cooperative = Cooperative(create_document("a", [1], differs_from="b"))
    cooperative.add_member(merge_patch(create_document("b", [2], "a"), CONTRADICTION))
    cooperative.run_for(10)
    assert cooperative.read_latest("a").excluded == ("b",)
    cooperative.agents["b"].deliver("a", msgpack.encode(NonceMessage(bytes(16))))
    cooperative.run_for(15)
    assert cooperative.read_latest("a").excluded == ("b",)


@pytest.mark.parametrize(("operator", "channels"), [("a", [3]), ("b", [1, 2])])
@pytest.mark.parametrize("is_last", [False, True])
def test_delayed_sync_from_before_a_restart_refutes_nothing_that_a_later_save_has_ended(
    operator, channels, is_last
):
    cooperative = create_pair()
    old_syncs = cooperative.hold_messages(operator, LEADER, Sync)
    cooperative.set_channels("a", [2])
    cooperative.run_for(1)
    old_syncs.discard()
    cooperative.hold_messages(message_type=Vote)
    cooperative.hold_messages(message_type=Frame)
    cooperative.hold_messages(message_type=TraceRequest)
    cooperative.agents[operator].crash(cooperative.cluster.random)
    cooperative.start_agent(operator)
    cooperative.set_channels(operator, channels)
    cooperative.run_for(0.2)
    deliver, arguments = old_syncs.deliveries[-1]
    deliver(*arguments)
    if is_last:
        cooperative.stop_agent(operator)
    cooperative.run_for(5)
    assert decode_message(operator, LEADER, arguments[-1]).proofs[0].audit
    assert not any(epoch.refuted for epoch in cooperative.history.epochs)


def test_delayed_last_sync_from_before_a_restart_takes_back_no_relaxation():
    cooperative = create_pair()
    cooperative.set_channels("a", [2])
    cooperative.run_for(1)
    old_syncs = cooperative.hold_messages("b", LEADER, Sync)
    assert cooperative.run_until(lambda: bool(old_syncs.deliveries), 10)
    old_syncs.discard()
    assert cooperative.list_refuted() == "a"
    cooperative.hold_messages(message_type=Vote)
    cooperative.stop_agent("b")
    cooperative.start_agent("b")
    cooperative.set_channels("b", [1, 2])
    assert cooperative.run_until(lambda: not cooperative.list_refuted(), 1)
    deliver, arguments = old_syncs.deliveries[-1]
    deliver(*arguments)
    cooperative.stop_agent("b")
    cooperative.replace_leader()
    assert not cooperative.run_until(cooperative.list_refuted, 20)


def test_refuted_owner_seals_again_once_a_link_has_the_new_nonce_of_a_replaced_store():
    cooperative = create_pair()
    cooperative.patch_document("b", CONTRADICTION | {"constraints": {"new": create_separation("p", "a/x")}})
    cooperative.run_for(5)
    cooperative.hold_messages(message_type=NonceMessage)
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["b"]}}})
    cooperative.run_for(8)
    assert cooperative.read_latest("a").excluded == ("b/new",)
