"""An upgrade changes no answer that an earlier release has given for an epoch."""

from msgspec.msgpack import decode, encode

from tests.support.cooperative import CONTRADICTION, Cooperative, create_document

ENTRY_FIELD_COUNT_0_5_0 = 9


def test_refuted_result_gains_its_lists_only_in_a_new_epoch():
    other = {"operator": "c", "cells": {"x": {"channels": [1]}}}
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), other)
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.run_for(5)
    driver = cooperative.agents["a"]
    refuted = driver.agent.get_result()
    assert refuted.status == "unsatisfiable" and refuted.unbound
    rows = {
        key: encode(decode(row)[:ENTRY_FIELD_COUNT_0_5_0]) if key.startswith("history/") else row
        for key, row in driver.store.scan("")
    }
    cooperative.stop_agent("a")
    driver.store.rows.update(rows)
    cooperative.set_channels("c", [2])
    cooperative.run_for(5)
    cooperative.start_agent("a")
    assert driver.agent.get_result(refuted.epoch).unbound == ()
    assert driver.agent.get_result().unbound == refuted.unbound
    assert driver.agent.history.find_next_result(refuted.epoch).unbound == refuted.unbound
