"""A8 for the results that an agent gave from memory while its disk was full."""

import pytest

from chanmesh.core.leader.rows import RESTORED_KEY
from tests.core.test_replaced_stores import fill_disk
from tests.support.cooperative import Cooperative, create_document


@pytest.mark.parametrize("is_registry_lost", [False, True])
def test_feed_has_each_change_that_a_full_disk_reported(is_registry_lost):
    cooperative = Cooperative(
        create_document("a", [1], differs_from="b"), create_document("b", [2], "a"), create_document("c", [7])
    )
    first = cooperative.read_latest("a")
    backup = cooperative.cluster.registry | {RESTORED_KEY: b""}
    fill_disk(cooperative, "a")
    results = []
    for operator, cell in (("c", {"channels": [8]}), ("b", {"shared_with": []}), ("c", {"channels": [9]})):
        cooperative.patch_document(operator, {"cells": {"x": cell}})
        cooperative.run_for(5)
        # A read is lost if a failed write restarts the core meanwhile.
        results.append(next(filter(None, (cooperative.read_latest("a") for _ in range(5)))))
    assert [each.unbound for each in results] == [(), ("b",), ("b",)]
    if is_registry_lost:
        cooperative.replace_registry(backup)
    cooperative.run_for(80)
    history = cooperative.agents["a"].agent.history
    assert history.find_next_result(first.epoch) == results[1]
    later = history.find_next_result(results[1].epoch)
    assert later is None or later.epoch > results[2].epoch
    cooperative.check_promises()
