"""A buggy member's decodable messages crash nobody, and leave the cooperative usable."""

from random import Random

import pytest
from msgspec import ValidationError, msgpack
from msgspec.structs import replace

from chanmesh.core.agent.attempt import vote_builder
from chanmesh.core.leader import Leader, StartKind
from chanmesh.wire.control import Abort, AgentMessage, AuditResult, ProofReport, Revision, Sync
from chanmesh.wire.peer import AttemptId, AttemptKind, PeerMessage
from tests.support.cooperative import LEADER, create_document, create_pair, create_star, wrap_method
from tests.support.mutation import Mutator
from tests.support.scripted_leader import create_term_start


@pytest.mark.parametrize("seed", range(30))
@pytest.mark.slow
def test_mutated_messages_do_not_stop_an_unrelated_member(seed):
    cooperative, random = create_star(create_document("z", [1])), Random(seed)
    mutator, buggy, send = Mutator(random), random.choice("ah"), cooperative.network.send

    def send_mutated(sender, receiver, deliver, name, payload):
        if sender == buggy:
            payload = mutator.mutate_payload(payload, AgentMessage if receiver == LEADER else PeerMessage)
        send(sender, receiver, deliver, name, payload)

    cooperative.network.send = send_mutated
    cooperative.recorder.on_registry_write = lambda *_: None  # It assumes that votes name saved revisions.
    for round_number in range(100):
        if round_number >= 12 and mutator.mutation_count >= 5:
            break
        cooperative.set_channels("a", [random.choice([1, 2, 3])])
        cooperative.patch_document("h", {"cells": {"a": {"channels": random.choice([[2], [2, 3]])}}})
        if random.random() < 0.2:
            cooperative.cluster.leader.request_solve(is_cold=True)
        cooperative.run_for(random.choice([0.05, 3]))
        if random.random() < 0.2:
            cooperative.replace_leader()
    cooperative.stop_agent(buggy)
    cooperative.set_channels("z", [2])
    assert cooperative.wait_for_commit("z", 120)
    assert mutator.mutation_count >= 5


def test_impossible_epoch_starts_no_history_whose_numbers_the_messages_cannot_hold():
    cooperative = create_pair()
    sync = Sync(1, 1, cluster_id=1, applied_epoch=2**63 - 1)
    cooperative.cluster.leader.deliver("b", msgpack.encode(sync))
    cooperative.set_channels("a", [3])
    assert cooperative.wait_for_commit("a", 1)
    assert cooperative.read_latest("a").epoch == 2


@pytest.mark.parametrize("waiting_for", [("a",) * 101, ("a" * 65,)])
def test_abort_that_could_overflow_the_frames_of_other_members_is_refused(waiting_for):
    abort = Abort(AttemptId(1, 1, AttemptKind.CHANGE, ("a",)), waiting_for)
    with pytest.raises(ValidationError):
        msgpack.decode(msgpack.encode(abort), type=AgentMessage)


def test_new_leader_keeps_the_accepted_proof_of_an_attempt_whose_audit_ends_again():
    rows = {}

    def run_term(root, later_member):
        leader = Leader(
            dict(rows), 0.0, create_term_start(StartKind.CONTINUED if rows else StartKind.FIRST), bytes
        )
        attempt = AttemptId(1, 7, AttemptKind.CHANGE, ("a", "b"))
        saved = Revision(1, b"r")
        report = ProofReport(7, (saved,), True, AuditResult(1, bytes(16), 1, False))
        sync = Sync(1, 1, saved=saved, attempts=(attempt,), proofs=(report,), exclusions={})
        for operator in (root, later_member):
            leader.receive(operator, sync)
            output = leader.step(0.0)
            session_id = dict(output.messages)[operator].session_id
            leader.receive(operator, replace(sync, sequence=2, session_id=session_id))
            rows.update({key: row for key, row in (output.writes | leader.step(0.0).writes).items() if row})
        return leader.get_status(0.0).refuted

    assert run_term("a", "b") == ("a",)
    assert run_term("b", "a") == ("a",)


@pytest.mark.parametrize("channel", [-1, 2**63])
def test_sealed_link_update_with_an_invalid_channel_is_not_stored(channel, monkeypatch):
    cooperative = create_pair()
    wrap_method(
        vote_builder,
        "seal_link_update",
        lambda seal, base, end, *rest: seal(base, replace(end, values=(channel,)), *rest),
    )(monkeypatch)
    cooperative.set_channels("a", [3])
    cooperative.run_for(5)
    assert cooperative.agents["b"].agent.links["a"].peer.values == (3,)
