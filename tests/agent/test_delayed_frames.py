"""Frames that speak of a step's rows leave only once those are durable."""

from collections import Counter
from unittest.mock import Mock

import pytest

from chanmesh.agent.runner import AgentRunner, Runtime
from chanmesh.agent.store import StorageError, Store
from chanmesh.core.io import AgentOutput
from chanmesh.core.options import AgentOptions


@pytest.mark.parametrize("error", [None, StorageError("the disk is full")])
@pytest.mark.parametrize(
    "fields",
    [
        {"writes": {"row": b"1"}, "needs_sync": True, "delays_peer_messages": True},
        {"disclosure_writes": {"row": b"1"}},
    ],
    ids=["derivation", "disclosure count"],
)
def test_delayed_frame_is_sent_only_after_a_successful_commit(tmp_path, error, fields):
    store, runtime = (
        Store(tmp_path / "store.sqlite", "a"),
        Runtime(Mock(), Mock(), Mock(), AgentOptions(), Counter()),
    )
    runner = AgentRunner("a", store, runtime)
    runner._restart_core()
    output = AgentOutput(peer_messages=[("b", "frame")], datagrams=[(("b",), "datagram")], **fields)
    runner._apply_output(output, 0.0)
    assert store.get("row") == b"1"
    assert not (runtime.transport.send_peer.called or runtime.transport.send_datagram.called)
    _, finish_commit = runtime.commit_pool.submit.call_args.args
    finish_commit(error)
    assert runtime.transport.send_peer.call_count == (error is None)
    assert runtime.transport.send_datagram.call_count == (error is None)
    store.close()
