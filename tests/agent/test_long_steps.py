"""An agent with a very large document asks for a longer heartbeat timeout before it steps."""

from collections import Counter
from unittest.mock import Mock

import pytest

from chanmesh import limits
from chanmesh.agent.document_size import LARGE_CHANNEL_COUNT
from chanmesh.agent.runner import AgentRunner, Runtime
from chanmesh.agent.store import Store
from chanmesh.control_client.load_report import LoadMeter
from chanmesh.core.options import AgentOptions
from chanmesh.model.parsing import parse_document


@pytest.mark.parametrize(("extra_cell_count", "is_announced"), [(0, False), (1, True)])
def test_step_is_announced_only_with_a_large_document(tmp_path, monkeypatch, extra_cell_count, is_announced):
    runtime = Runtime(Mock(), Mock(), Mock(), AgentOptions(), Counter())
    store = Store(tmp_path / "store.sqlite", "a")
    runner = AgentRunner("a", store, runtime)
    cell_count = LARGE_CHANNEL_COUNT // 1000 + extra_cell_count
    cells = {f"c{index}": {"channels": list(range(1000))} for index in range(cell_count)}
    runner._restart_core()
    document = parse_document({"operator": "a", "cells": cells})
    monkeypatch.setattr(type(runner.core), "document", document)
    runner._step()
    assert runtime.transport.announce_long_step.called == is_announced
    store.close()


def test_announced_timeout_is_the_longest_and_then_ends(monkeypatch):
    monkeypatch.setattr("time.process_time", lambda: 0.0)
    meter = LoadMeter()
    meter.expect_long_step()
    timeouts_s = [meter.measure_extra_timeout_s(now, 1) for now in range(20)]
    assert (timeouts_s[0], timeouts_s[-1]) == (limits.MAX_EXTRA_HEARTBEAT_TIMEOUT_S, 0)
