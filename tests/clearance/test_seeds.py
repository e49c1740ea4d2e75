"""Random retunings, faults and losses keep P13, and a buggy neighbour crashes nobody."""

from collections import Counter
from random import Random

import pytest

from chanmesh.testing.simulator.recorder import decode_message
from chanmesh.testing.simulator.seeds import run_seed
from chanmesh.testing.simulator.sweep.driver import run_script
from chanmesh.testing.simulator.sweep.scripts import parse_script
from chanmesh.wire.clearance import ClearanceMessage
from tests.support.mutation import Mutator
from tests.support.radios import create_radio_pair


@pytest.mark.parametrize("has_faults", [False, True])
@pytest.mark.slow
def test_radio_seeds_keep_every_promise(has_faults):
    outcomes = [run_seed(seed, has_faults, has_radios=True) for seed in range(20)]
    assert [each.violations for each in outcomes] == [[]] * len(outcomes)
    totals = sum((each.counters for each in outcomes), Counter())
    assert totals["fault.radio.start_count"] > 100 and totals["fault.radio.stop_count"] > 10
    assert bool(totals["fault.radio.failure_count"] and totals["fault.radio.crash_count"]) == has_faults


@pytest.mark.parametrize(
    "loss", ["b.lose", "b.lose-key", "b.restore:1", "b.rollback:1", "registry.lose b.lose"]
)
@pytest.mark.parametrize("seed", range(2))
def test_radios_keep_every_promise_after_a_loss(loss, seed):
    outcome = run_script(
        parse_script(f"radios.start:{seed} b.backup:1 a.claim:b {loss} b.confirm c.claim:b b.move")
    )
    assert outcome.violations == []
    assert outcome.counters["fault.radio.statement_count"]


@pytest.mark.parametrize("seed", range(10))
def test_mutated_messages_crash_no_neighbour(seed):
    cooperative = create_radio_pair(b_channels=(2, 1))
    mutator, send = Mutator(Random(seed)), cooperative.network.send

    def send_mutated(sender, receiver, deliver, name, payload):
        if sender == "b" and isinstance(decode_message(sender, receiver, payload), ClearanceMessage):
            payload = mutator.mutate_payload(payload, ClearanceMessage)
        send(sender, receiver, deliver, name, payload)

    cooperative.network.send = send_mutated
    for round_number in range(200):
        cooperative.move_cell("a", 2 - round_number % 2)
        if mutator.mutation_count >= 10:
            break
    cooperative.patch_document("a", {"cells": {"free": {"channels": [7]}}})
    cooperative.run_for(5)
    assert mutator.mutation_count >= 10
    assert cooperative.get_air("free")["a"] == 7
