"""Each neighbour that is given a cell gets the recovery key, however its link was written."""

from functools import partial

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from chanmesh.core.agent.attempt import vote_builder
from chanmesh.core.agent.link.state import Link
from chanmesh.core.agent.storage import committed
from chanmesh.core.agent.storage.rows import HEADER_KEY, LINK_PREFIX, RESTORED_KEY, Header
from chanmesh.wire.peer import CopyRequest
from tests.core.test_lost_consent import save_document
from tests.core.test_lost_entries import get_status
from tests.core.test_recovery_key import confirms_channel, get_key
from tests.support.cooperative import Cooperative, create_document, create_pair, create_separation


def create_declarers(peers):
    """Each of `peers` has an unbound constraint on a/x, and has to move once it binds."""
    documents = [create_document(peer, [1, 2], differs_from="a") for peer in peers]
    for document in documents:
        document["cells"]["x"]["current"] = 1
    return Cooperative(create_document("a", [1]), *documents)


def accept_constraint(cooperative, peer):
    cooperative.patch_document("a", {"accepted": {f"{peer}/a": create_separation("x", f"{peer}/x")}})
    cooperative.run_for(5)
    assert cooperative.read_latest(peer).assignment == {"x": 2}


def delete_key(cooperative, peer):
    cooperative.run_for(60)
    cooperative.stop_agent(peer)
    rows, name = cooperative.agents[peer].store.rows, LINK_PREFIX + "a"
    rows[name] = msgpack.encode(replace(msgpack.decode(rows[name], type=Link), recovery_key=b""))


def upgrade_store(cooperative):
    """Stop a, whose state has the key of generation 0, and return its rows."""
    cooperative.stop_agent("a")
    rows = cooperative.agents["a"].store.rows
    rows[HEADER_KEY] = msgpack.encode(msgpack.decode(rows[HEADER_KEY]) | {"key_generation": 1})
    return rows


def replace_lost_disk(cooperative):
    cooperative.stop_agent("a", {})
    cooperative.start_agent("a")
    save_document(cooperative, cooperative.documents["a"], is_confirmed=False)
    cooperative.run_for(30)


@pytest.mark.parametrize("delivery", ["log", "message"])
def test_first_cell_in_a_joint_vote_brings_the_key(monkeypatch, delivery):
    cooperative = create_declarers("bc")
    if delivery == "log":
        cooperative.hold_messages(message_type=CopyRequest)
    else:  # 0.5.0 does not decode `recovery_keys`.
        monkeypatch.setattr(vote_builder.VoteBuilder, "_seal_recovery_keys", lambda *_: {})
    accept_constraint(cooperative, "b")
    assert confirms_channel(cooperative, get_key(cooperative, "b"), 1)
    cooperative.cluster.leader.request_solve(is_cold=False)
    cooperative.run_for(10)
    assert get_key(cooperative, "c") == b""


@pytest.mark.parametrize("is_offline", [False, True])
def test_exact_document_recovers_after_retuning_accepts(is_offline):
    cooperative = create_declarers("bc")
    for peer in "bc":
        accept_constraint(cooperative, peer)
    if is_offline:
        cooperative.stop_agent("c")
    replace_lost_disk(cooperative)
    assert not get_status(cooperative).lost_revisions
    assert cooperative.read_latest("a").assignment == {"x": 1}


def test_copy_without_a_key_is_not_reported_as_outdated():
    cooperative = create_declarers("b")
    accept_constraint(cooperative, "b")
    delete_key(cooperative, "b")
    cooperative.start_agent("b")
    assert get_key(cooperative, "b") == b""
    replace_lost_disk(cooperative)
    assert not get_status(cooperative).lost_revisions
    assert cooperative.read_latest("a").assignment == {"x": 1}


@pytest.mark.parametrize("is_offline", [False, True])
def test_upgrade_delivers_the_key_on_existing_links(monkeypatch, is_offline):
    with monkeypatch.context() as patch:
        patch.setattr(committed, "Header", partial(Header, key_generation=0))
        cooperative = create_declarers("bc")
        accept_constraint(cooperative, "b")
    delete_key(cooperative, "b")
    upgrade_store(cooperative).pop("upgrade_key_delivery", None)
    for operator in "ab" if is_offline else "ba":
        cooperative.start_agent(operator)
    assert confirms_channel(cooperative, get_key(cooperative, "b"), 1)
    assert get_key(cooperative, "c") == b""


def test_restored_neighbour_gets_the_key_that_its_backup_lacks():
    cooperative = Cooperative(create_document("a", [1], "bc"), *(create_document(name, [2]) for name in "bc"))
    cooperative.read_statuses()
    backup = cooperative.agents["b"].store.rows | {RESTORED_KEY: b""}
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["b"]}}})
    cooperative.run_for(2)
    cooperative.cluster.leader.request_solve(is_cold=False)
    cooperative.run_for(60)
    cooperative.stop_agent("b", backup)
    cooperative.replace_registry({RESTORED_KEY: b""})
    cooperative.start_agent("b")
    cooperative.run_for(10)
    cooperative.cluster.leader.request_solve(is_cold=False)
    cooperative.run_for(10)
    assert confirms_channel(cooperative, get_key(cooperative, "b"), 1)


@pytest.mark.parametrize("write", ["sealed update", "full handshake"])
def test_link_write_without_a_new_state_keeps_the_key_of_the_upgraded_state(monkeypatch, write):
    with monkeypatch.context() as patch:
        patch.setattr(committed, "Header", partial(Header, key_generation=0))
        cooperative = create_pair()
    cooperative.run_for(60)
    rows = upgrade_store(cooperative)
    if write == "sealed update":  # An end of 0.5.0 lacks `superseded`.
        cooperative.stop_agent("b")
        for store, peer, end in ((rows, "b", "own"), (cooperative.agents["b"].store.rows, "a", "peer")):
            link = msgpack.decode(store[LINK_PREFIX + peer], type=Link)
            old = getattr(link, end)
            old = replace(old, declaration=replace(old.declaration, declined=()))
            store[LINK_PREFIX + peer] = msgpack.encode(replace(link, **{end: old}))
        cooperative.hold_messages(message_type=CopyRequest)
    else:
        cooperative.stop_agent("b", {})
    for operator in "ba":
        cooperative.start_agent(operator)
    cooperative.clients.supply_lost_document("b")
    cooperative.run_for(30)
    assert cooperative.agents["b"].agent.links["a"].peer_epoch > 1
    assert confirms_channel(cooperative, get_key(cooperative, "b"), 1)
