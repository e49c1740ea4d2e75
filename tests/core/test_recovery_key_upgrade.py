"""The recovery key of a neighbour that upgrades from 0.5.0."""

from msgspec.structs import replace

from chanmesh.core.agent.attempt import vote_builder
from chanmesh.wire.peer import CopyRequest
from tests.core.test_recovery_key import confirms_channel, get_key
from tests.support.cooperative import Cooperative, create_document


def replace_key_unnoticed(monkeypatch):
    cooperative = Cooperative(create_document("a", [1], "bc"), *(create_document(name, [2]) for name in "bc"))
    with monkeypatch.context() as patch:  # 0.5.0 does not decode `recovery_keys`.
        patch.setattr(
            vote_builder, "replace", lambda item, recovery_keys=None, **fields: replace(item, **fields)
        )
        cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["b"]}}})
        cooperative.run_for(2)
    return cooperative


def test_nightly_run_sends_the_key_until_the_neighbour_confirms_it(monkeypatch):
    cooperative = replace_key_unnoticed(monkeypatch)
    for _ in range(2):
        cooperative.cluster.leader.request_solve(is_cold=False)
        cooperative.run_for(10)
    assert confirms_channel(cooperative, get_key(cooperative, "b"), 1)
    assert len(cooperative.list_messages(CopyRequest)) == 1


def test_neighbour_gets_the_key_that_0_5_0_ignored(monkeypatch):
    cooperative = replace_key_unnoticed(monkeypatch)
    cooperative.stop_agent("b")
    cooperative.start_agent("b")
    cooperative.patch_document("a", {"cells": {"private": {"channels": [9]}}})
    cooperative.run_for(10)
    assert confirms_channel(cooperative, get_key(cooperative, "b"), 1)
