"""A batch's commit writes little for each member, and a new leader still has everything."""

from random import Random

import pytest

from chanmesh.core.leader import Leader, StartKind
from chanmesh.core.leader.neighbours import NeighbourTable
from chanmesh.core.leader.transaction import RegistryTransaction
from chanmesh.core.transaction import MemoryRows
from chanmesh.wire.control import (
    ChangeState,
    LinkVote,
    Presence,
    Progress,
    Revision,
    SealedRecord,
    StateSummary,
    Sync,
    Vote,
)
from tests.support.scripted_leader import DIGEST, ScriptedLeader

NAMES = [f"op{index}" for index in range(9)]


def get_ring_peers(name):
    index = NAMES.index(name)
    return NAMES[index - 1], NAMES[(index + 1) % len(NAMES)]


def start_batch():
    script = ScriptedLeader()
    for name in NAMES:
        script.saved[name] = Revision(1, b"save")
        script.send_sync(name, state=ChangeState.QUEUED, accepts_batch=True)
    for _ in range(3):
        script.run_for(1)
    return script


def send_batch_vote(script, name):
    update, stamp, peers = script.updates[name], name.encode(), get_ring_peers(name)
    summary = StateSummary(script.saved[name], stamp, SealedRecord(b"head", 2, {0: stamp, 1: stamp}), peers)
    links = dict.fromkeys(peers, LinkVote(DIGEST))
    vote = Vote(
        update.session_id, update.epoch, update.attempts[0], 1, stamp, summary.in_force, links, b"", summary
    )
    script.leader.receive(name, vote)
    script.run_for(0)


def test_commit_omits_the_staged_records_and_a_new_leader_sends_the_same_entry():
    script = start_batch()
    epoch = script.leader.epoch
    for name in NAMES:
        send_batch_vote(script, name)
    assert {key for key in script.writes if key.startswith("head/")} == {f"head/{NAMES[-1]}"}
    (entry,) = script.entries["op0"]
    assert entry.stamps == {"op8": b"op8", "op1": b"op1"}
    script.start_term(StartKind.CONTINUED)
    script.leader.receive("op0", Sync(2, 1, script.updates["op0"].cluster_id, epoch, requests_record=True))
    script.run_for(0)
    assert script.updates["op0"].entries == (entry,)
    assert script.updates["op0"].record == SealedRecord(b"head", 2, {0: b"op0", 1: b"op0"})


def test_table_of_stamps_lasts_until_the_last_entry_is_truncated():
    script = start_batch()
    for name in NAMES:
        send_batch_vote(script, name)
    script.start_term(StartKind.CONTINUED)
    for name in NAMES:
        assert any(key.startswith("stamps/") for key in script.rows)
        update = script.updates[name]
        script.leader.receive(name, Sync(2, 1, update.cluster_id, update.epoch, update.epoch))
        script.run_for(0)
    assert not [key for key in script.rows if key.startswith(("stamps/", "log/"))]


def test_record_of_an_uncommitted_vote_is_never_served():
    script = start_batch()
    send_batch_vote(script, "op0")
    script.start_term(StartKind.CONTINUED)
    assert "page/op0/1" in script.rows and script.send_sync("op0", requests_record=True).record is None
    assert script.cast_vote("op0", SealedRecord(b"other", 2, {0: b"page"}), ())
    assert script.send_sync("op0", requests_record=True).record == SealedRecord(
        b"other", 2, {0: b"page", 1: b""}
    )


def test_inverse_of_the_neighbours_is_exact_whatever_was_indexed_when():
    random, table, expected = Random(1), NeighbourTable(RegistryTransaction(MemoryRows()), {}), {}
    for _ in range(2_000):
        name = random.choice(NAMES)
        expected[name] = random.choice([None, tuple(random.choices(NAMES, k=random.randrange(5)))])
        table.set_neighbours(name, expected[name])
        table.index_rows(random.choice([0, 0, 1]))
        if random.random() < 0.1:
            assert table.list_members_naming(name) == [
                each for each in NAMES if name in (expected.get(each) or ())
            ]


def test_joiners_whose_disks_were_slow_still_commit_in_one_epoch():
    script = start_batch()
    for is_available in (False, True):
        for name in NAMES[1:]:
            update = script.updates[name]
            fields = {"state": ChangeState.QUEUED, "accepts_batch": True, "is_available": is_available}
            sequence, saved = update.sequence + 1, script.saved[name]
            sync = Sync(
                1, sequence, update.cluster_id, 0, 0, 0, saved, session_id=update.session_id, **fields
            )
            script.leader.receive(name, sync)
        script.run_for(0.5)
    for name in NAMES:
        send_batch_vote(script, name)
    assert {script.updates[name].state_epoch for name in NAMES} == {script.leader.epoch} != {0}


def test_joiners_form_another_batch_if_their_checkpoint_times_out():
    script = start_batch()
    first_number = script.updates["op0"].batch.number
    for _ in range(200):
        script.run_for(0.1)
    assert script.leader.counters["batch_count"] > 1
    assert first_number not in {each.batch and each.batch.number for each in script.updates.values()}


@pytest.mark.parametrize(("conflict_count", "expected_count"), [(1, 0), (len(NAMES), 1)])
def test_search_with_votes_detaches_an_offline_member_only_if_it_is_crowded(
    monkeypatch, conflict_count, expected_count
):
    monkeypatch.setattr("chanmesh.core.leader.batch.timing.MIN_CROWDED_COUNT", len(NAMES) // 2)
    script = start_batch()
    (search,) = script.updates["op0"].attempts
    for name in NAMES[:conflict_count]:
        script.leader.receive(name, Progress(search, has_conflict=True))
    script.leader.on_disconnected("op1")
    script.leader.receive("op0", Progress(search, has_conflict=True, waiting_for=("op1",)))
    script.run_for(0.2)
    assert script.leader.counters["detached_count"] == expected_count


def test_agents_outside_the_batch_do_not_make_it_crowded():
    script = start_batch()
    (search,) = script.updates["op0"].attempts
    for name in map(str.upper, NAMES):
        script.send_sync(name)
        script.leader.receive(name, Progress(search, has_conflict=True, is_in_region=True))
    for _ in range(5):
        script.run_for(1)
    assert script.leader.counters["checkpoint_count"] == 1


def test_backlog_of_a_member_that_has_disconnected_delays_no_checkpoint():
    script = start_batch()
    script.leader.receive("op0", Progress(script.updates["op0"].attempts[0], is_behind=True))
    script.leader.on_disconnected("op0")
    for _ in range(5):
        script.run_for(1)
    assert script.leader.counters["checkpoint_count"] == 1


def test_large_commit_publishes_presence_and_frees_its_votes_in_shares(monkeypatch):
    monkeypatch.setattr("chanmesh.core.leader.sessions.STEP_PRESENCE_COUNT", 2)
    monkeypatch.setattr("chanmesh.core.leader.attempts.STEP_FREED_COUNT", 2)
    script, step, steps = start_batch(), Leader.step, []
    (search,) = script.leader._batches.iterate_attempts()
    for name in NAMES[1:]:
        send_batch_vote(script, name)

    def record_step(leader, now):
        output = step(leader, now)
        steps.append((output.presence, len(search.votes) + len(search.vote_syncs)))
        return output

    monkeypatch.setattr(Leader, "step", record_step)
    send_batch_vote(script, NAMES[0])
    published = [item for presence, _ in steps for item in presence.items()]
    assert sorted(published) == [(name, Presence.ONLINE) for name in NAMES]
    assert max(len(presence) for presence, _ in steps) == 4
    assert (steps[0][1], steps[-1][1]) == (2 * len(NAMES) - 2, 0)
