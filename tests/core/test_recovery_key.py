"""Only a present neighbour holds a key with which the registry's fingerprint confirms a guess."""

from functools import partial

import pytest
from msgspec import msgpack

from chanmesh.core.agent.link.fingerprint import compute_fingerprint, derive_recovery_key, hash_declarations
from chanmesh.core.agent.storage import committed
from chanmesh.core.agent.storage.rows import HEADER_KEY, Header
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.leader.rows import RESTORED_KEY, MemberRecord
from chanmesh.wire.peer import Frame
from tests.support.cooperative import Cooperative, create_document, create_pair


def confirms_channel(cooperative, key, channel):
    """Return whether `key` confirms the guess that a/x has `channel`."""
    declarations = DeclarationIndex(cooperative.agents["a"].agent.document, b"").declarations
    record = msgpack.decode(cooperative.cluster.registry["member/a"], type=MemberRecord)
    guess = compute_fingerprint(key, hash_declarations(key, declarations.items()), ["x"], {"x": channel})
    return guess == record.fingerprint


def get_key(cooperative, holder):
    return cooperative.agents[holder].agent.links["a"].recovery_key


def test_member_that_is_given_no_cell_gets_no_key():
    cooperative = create_pair(create_document("probe", [1], "a"))
    assert get_key(cooperative, "probe") == b""
    declined = {"probe/k": {"type": "separation", "cells": ["x", "probe/x"], "distance": 1}}
    cooperative.patch_document("a", {"declined": declined})
    cooperative.run_for(2)
    assert cooperative.agents["probe"].agent.links["a"].peer.declaration.declined
    assert get_key(cooperative, "probe") == b""
    assert confirms_channel(cooperative, get_key(cooperative, "b"), 1)


def test_what_if_sends_no_key():
    cooperative = create_pair(create_document("probe", [1]))
    cooperative.network.sent.clear()
    results = cooperative.clients.ask_what_if(create_document("a", [1], ["probe"], "b"), 10)
    cooperative.run_for(5)
    handshakes = [frame.handshake for frame in cooperative.list_messages(Frame) if frame.handshake]
    assert results and {each.recovery_key for each in handshakes if each.is_full} == {b""}


def test_key_of_a_former_neighbour_confirms_no_later_state():
    cooperative = Cooperative(create_document("a", [1], "bc"), *(create_document(name, [2]) for name in "bc"))
    old_key = get_key(cooperative, "c")
    for channel in (3, 4):
        cooperative.patch_document("a", {"cells": {"x": {"channels": [channel], "shared_with": ["b"]}}})
        cooperative.run_for(2)
        assert not confirms_channel(cooperative, old_key, channel)
        assert confirms_channel(cooperative, get_key(cooperative, "b"), channel)
        cooperative.stop_agent("a")
        cooperative.start_agent("a")


def test_key_that_0_5_0_gave_to_any_member_confirms_no_new_state():
    cooperative = create_pair()
    header = msgpack.decode(cooperative.agents["a"].store.rows[HEADER_KEY], type=Header)
    assert not confirms_channel(cooperative, derive_recovery_key(header.secret), 1)


@pytest.mark.parametrize("is_offline", [False, True])
def test_neighbour_whose_link_is_unchanged_gets_the_new_key(is_offline):
    cooperative = Cooperative(create_document("a", [1], "bc"), *(create_document(name, [2]) for name in "bc"))
    if is_offline:
        cooperative.stop_agent("b")
    old_key = get_key(cooperative, "c")
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["b"]}}})
    cooperative.run_for(2)
    cooperative.check_promises()
    assert not confirms_channel(cooperative, old_key, 1)
    assert confirms_channel(cooperative, get_key(cooperative, "b"), 1)


def test_neighbour_keeps_a_valid_key_through_an_upgrade_from_0_5_0(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(committed, "Header", partial(Header, key_generation=0))
        cooperative = create_pair()
    cooperative.stop_agent("a")
    rows = cooperative.agents["a"].store.rows
    rows[HEADER_KEY] = msgpack.encode(msgpack.decode(rows[HEADER_KEY]) | {"key_generation": 1})
    cooperative.start_agent("a")
    cooperative.replace_registry({RESTORED_KEY: b""})
    cooperative.run_for(10)
    assert confirms_channel(cooperative, get_key(cooperative, "b"), 1)
    cooperative.patch_document("a", {"cells": {"private": {"channels": [9]}}})
    cooperative.run_for(2)
    assert confirms_channel(cooperative, get_key(cooperative, "b"), 1)
