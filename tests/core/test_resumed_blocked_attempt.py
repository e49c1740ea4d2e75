"""A blocked attempt that closes without an active peer leaves the record of that change intact."""

from types import SimpleNamespace

from chanmesh.model.parsing import apply_patch
from chanmesh.wire.control import Outcome
from chanmesh.wire.peer import AttemptKind
from tests.support.cooperative import Cooperative, create_document


def test_blocked_change_outlasts_an_attempt_without_active_peers():
    cooperative = Cooperative(
        create_document("a", [1], "b"), create_document("c", [2], "b"), create_document("b", [3], (), "ac")
    )
    cooperative.stop_agent("c")
    cooperative.set_channels("b", [1, 2])
    cooperative.run_for(100)
    core = cooperative.agents["a"].agent
    document = apply_patch(core.document, {"cells": {"x": {"channels": [1, 9]}}})
    assert core.what_ifs.list_unblocked_neighbours(document) == {"b"}
    attempt_id = SimpleNamespace(kind=AttemptKind.CHANGE, initiators=("b",))
    attempt = SimpleNamespace(id=attempt_id, list_active_peers=list)
    closure = SimpleNamespace(outcome=Outcome.ABORTED, waiting_for=("c",))
    core.what_ifs.on_attempt_closed(attempt, closure, None)
    assert core.what_ifs.list_unblocked_neighbours(document) == {"b"}
