"""The recovery key of a neighbour that upgrades from 0.5.0."""

import pytest
from msgspec.structs import replace

from chanmesh.core.agent.attempt import vote_builder
from tests.core.cooperative import Cooperative, create_document
from tests.core.test_recovery_key import confirms_channel, get_key


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a key that 0.5.0 ignored is not sent again")
def test_neighbour_gets_the_key_that_0_5_0_ignored(monkeypatch):
    cooperative = Cooperative(create_document("a", [1], "bc"), *(create_document(name, [2]) for name in "bc"))
    with monkeypatch.context() as patch:  # 0.5.0 does not decode `recovery_keys`.
        patch.setattr(
            vote_builder, "replace", lambda item, recovery_keys=None, **fields: replace(item, **fields)
        )
        cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["b"]}}})
        cooperative.run_for(2)
    cooperative.stop_agent("b")
    cooperative.start_agent("b")
    cooperative.patch_document("a", {"cells": {"private": {"channels": [9]}}})
    cooperative.run_for(10)
    assert confirms_channel(cooperative, get_key(cooperative, "b"), 1)
