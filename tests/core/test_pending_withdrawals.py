"""The incremental list of pending withdrawals equals a full comparison, and skips unchanged peers."""

from random import Random

import pytest

from chanmesh.core.consent import grants, pending_withdrawals
from chanmesh.wire.control import Vote
from tests.support.cooperative import LEADER, Cooperative, create_document, create_separation

CHANNELS = list(range(1, 30))


def compare_documents(agent):
    saved = agent.declarations
    documents = (agent.document_in_force, *agent.list_voted_documents())
    diffs = [grants.diff_indexes(saved.derive_index(each), saved, agent.links) for each in documents]
    return sorted({grant.key for diff in diffs for grant in diff.list_withdrawals()})


def create_random_document(random, operator, peers):
    document = create_document(operator, CHANNELS, [peer for peer in peers if random.random() < 0.4])
    for section, name_format in (("constraints", "to-{peer}"), ("accepted", "{peer}/to-{operator}")):
        document[section] = {
            name_format.format(peer=peer, operator=operator): create_separation(
                "x", f"{peer}/x", random.randint(1, 2)
            )
            for peer in peers
            if random.random() < 0.6
        }
    return document


@pytest.mark.parametrize("seed", range(8))
def test_pending_withdrawals_equal_a_full_comparison(seed):
    random, peers = Random(seed), {"a": "bcd", "b": "a", "c": "a", "d": "a"}
    cooperative = Cooperative(*(create_random_document(random, *each) for each in peers.items()))
    results = set()
    for _ in range(60):
        operator = random.choice("aaabcd")
        cooperative.clients.save_document(create_random_document(random, operator, peers[operator]))
        cooperative.run_for(random.choice((0, 0.01, 0.05, 1)))
        for name in random.sample("abcd", 3):
            agent = cooperative.agents[name].agent
            pending = agent.editor.list_pending_withdrawals()
            assert pending == compare_documents(agent)
            results.add(tuple(pending))
    assert len(results) > 5


def test_new_constraint_of_a_peer_makes_a_saved_removal_a_withdrawal():
    cooperative = Cooperative(
        create_document("a", CHANNELS, differs_from="b"), create_document("b", CHANNELS, "a")
    )
    editor = cooperative.agents["a"].agent.editor
    cooperative.hold_messages("a", LEADER, Vote)
    votes = cooperative.hold_messages("b", LEADER, Vote)
    cooperative.patch_document("b", {"constraints": {"k": create_separation("x", "a/x")}})
    cooperative.run_for(0.1)
    cooperative.patch_document("a", {"constraints": {"b": None}})
    assert editor.list_pending_withdrawals() == []
    votes.release()
    cooperative.run_for(1)
    assert editor.list_pending_withdrawals() == [("b", "x", "k")]


def test_save_compares_only_the_grants_of_its_own_peers(monkeypatch):
    peers = [f"p{index}" for index in range(20)]
    cooperative = Cooperative(
        create_document("a", CHANNELS, differs_from=peers),
        *(create_document(peer, CHANNELS, "a") for peer in peers),
    )
    editor, collect_grants, compared = cooperative.agents["a"].agent.editor, grants.collect_grants, []
    monkeypatch.setattr(pending_withdrawals, "_may_withdraw", lambda *_: True)
    monkeypatch.setattr(
        grants, "collect_grants", lambda peer, *ends: compared.append(peer) or collect_grants(peer, *ends)
    )
    for peer in peers:
        cooperative.patch_document("a", {"constraints": {peer: {"distance": 2}}})
        compared.clear()
        assert editor.list_pending_withdrawals() == []
        assert set(compared) == {peer}


@pytest.mark.parametrize("seed", range(4))
def test_withdrawn_cells_of_the_pins_equal_a_full_comparison(seed):
    random, peers = Random(seed), {"a": "bcd", "b": "a", "c": "a", "d": "a"}
    cooperative = Cooperative(*(create_random_document(random, *each) for each in peers.items()))
    agent, results = cooperative.agents["a"].agent, set()
    for _ in range(60):
        operator = random.choice("aaabcd")
        cooperative.clients.save_document(create_random_document(random, operator, peers[operator]))
        cooperative.run_for(random.choice((0, 0.01, 0.05, 1)))
        committed = agent._committed
        expected = grants.diff_indexes(committed.index, agent.declarations, agent.links).list_withdrawals()
        cells = committed.withdrawals.collect_cells(committed.index, agent.declarations)
        assert cells == {grant.cell for grant in expected}
        results.add(len(cells))
    assert results == {0, 1}
