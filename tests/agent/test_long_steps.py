"""An agent with a very large document asks for a longer heartbeat timeout before it steps."""

from collections import Counter
from unittest.mock import Mock

import pytest

from chanmesh import limits
from chanmesh.agent.document_size import (
    LARGE_CHANNEL_COUNT,
    LARGE_CONSTRAINT_COUNT,
    LARGE_MESSAGE_BYTES,
    DocumentSize,
)
from chanmesh.agent.runner import AgentRunner, Runtime
from chanmesh.agent.store import Store
from chanmesh.control_client.load_report import LoadMeter
from chanmesh.core.options import AgentOptions
from chanmesh.model.document import Document
from chanmesh.model.parsing import parse_document


@pytest.fixture
def transport():
    return Mock()


@pytest.fixture
def runner(tmp_path, transport):
    store = Store(tmp_path / "store.sqlite", "a")
    runner = AgentRunner("a", store, Runtime(transport, Mock(), Mock(), AgentOptions(), Counter()))
    runner._restart_core()
    yield runner
    store.close()


@pytest.mark.parametrize(("extra_cell_count", "is_announced"), [(0, False), (1, True)])
def test_step_is_announced_only_with_a_large_document(
    runner, transport, monkeypatch, extra_cell_count, is_announced
):
    cell_count = LARGE_CHANNEL_COUNT // 1000 + extra_cell_count
    cells = {f"c{index}": {"channels": list(range(1000))} for index in range(cell_count)}
    document = parse_document({"operator": "a", "cells": cells})
    monkeypatch.setattr(type(runner.core), "document", document)
    runner._step()
    assert transport.announce_long_step.called == is_announced


@pytest.mark.parametrize("is_large", [False, True])
def test_constraints_of_both_ends_count(is_large):
    constraints = dict.fromkeys(range(LARGE_CONSTRAINT_COUNT // 2))
    link = Mock(**{"peer.declaration.constraints": range(LARGE_CONSTRAINT_COUNT // 2 + is_large)})
    core, size = (
        Mock(document=Document("a", {}, constraints=constraints), links={}, state_epoch=1),
        DocumentSize(),
    )
    assert not size.is_large(core)
    core.links, core.state_epoch = {"b": link}, 2
    assert size.is_large(core) == is_large


@pytest.mark.parametrize("is_large", [False, True])
def test_large_peer_message_is_announced_before_its_step(runner, transport, is_large):
    runner.receive_peer("b", bytes(LARGE_MESSAGE_BYTES - 1 + is_large))
    assert transport.announce_long_step.called == is_large


def test_announced_timeout_is_the_longest_and_then_ends(monkeypatch):
    monkeypatch.setattr("time.process_time", lambda: 0.0)
    meter = LoadMeter()
    meter.expect_long_step()
    timeouts_s = [meter.measure_extra_timeout_s(now, 1) for now in range(20)]
    assert (timeouts_s[0], timeouts_s[-1]) == (limits.MAX_EXTRA_HEARTBEAT_TIMEOUT_S, 0)
