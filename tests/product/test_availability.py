"""`explain --channels` lists what blocks each channel of a cell, and the channels that are free."""

from itertools import chain
from random import Random

import pytest

from chanmesh.agent.availability import find_availability
from chanmesh.checkers.problem import is_satisfied
from chanmesh.core.agent.link.state import Link, build_end
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.parsing import parse_document
from tests.support.browser import (
    find_clipped_texts,
    press_button,
    read_text,
    set_width,
    type_text,
    wait_for_text,
)
from tests.support.cooperative import create_separation
from tests.support.live import poll_until
from tests.support.processes import ProcessCooperative


def expand_bands(bands):
    return sorted(chain.from_iterable(range(band.first, band.last + 1, band.step) for band in bands))


def create_terms(random, cells):
    rows = [[random.randrange(30), random.randrange(30)] for _ in range(300)]
    return {"cells": cells} | random.choice(
        [
            {"type": "separation", "distance": random.randrange(5)},
            {"type": "offset", "distance": random.randrange(5), "direction": "above"},
            {"type": "forbidden", "tuples": rows},
            {"type": "allowed", "tuples": rows},
        ]
    )


@pytest.mark.parametrize("seed", range(40))
def test_blockers_and_free_channels_agree_with_the_checker(seed):
    random, plan = Random(seed), BandPlan(1, (Band(0, 12), Band(15, 29, 2)))
    own, other = create_terms(random, ["x", "birch/y"]), create_terms(random, ["y", "alder/x"])
    channels, channel = random.sample(range(30), 20), random.randrange(30)
    alder, birch = (
        DeclarationIndex(parse_document({"operator": name, "cells": cells, "constraints": {"k": terms}}), b"")
        for name, cells, terms in (
            ("alder", {"x": {"channels": channels, "shared_with": ["birch"]}}, own),
            ("birch", {"y": {"channels": [channel]}}, other),
        )
    )
    ends = (
        build_end(alder.get_declaration("birch"), {"x": 0}),
        build_end(birch.get_declaration("alder"), {"y": channel}),
    )
    answer = find_availability("x", alder, {"birch": Link(*ends)}, {}, plan, 1)

    def list_violated(candidate):
        pairs = ((True, own, [candidate, channel]), (False, other, [channel, candidate]))
        return {is_own for is_own, terms, values in pairs if not is_satisfied(terms, values)}

    assert [
        (each, {blocker.is_own for blocker in group.constraints}, group.is_withdrawn)
        for group in answer.groups
        for each in group.channels
    ] == [(each, list_violated(each), not plan.has_channel(each)) for each in sorted(channels)]
    assert expand_bands(answer.free) == [each for each in expand_bands(plan.bands) if not list_violated(each)]


def test_constraint_without_a_known_channel_is_reported_as_unchecked(live):
    live.add_operator("birch", cells={"y": {"channels": [1]}})
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 2]}})
    assert "name the cell" in alder.run_command("explain --channels", exit_code=2)
    assert "did you mean 'x'" in alder.run_command("explain --channels X", exit_code=2)
    alder.run_command("add constraint k x birch/y --distance 1 --wait", exit_code=5)
    output = alder.run_command("explain --channels x")
    assert (
        "no constraint blocks: 0 and above." in output and "has not shared its cell's channel: k." in output
    )
    assert "1,2       nothing that was checked" in output
    live.stop_coordinator()
    assert "The answer may be wrong" in alder.run_command("explain --channels x")


def test_refuted_first_document_has_its_blockers(live):
    live.add_operator("birch", cells={"y": {"channels": [1], "shared_with": ["alder"]}})
    alder = live.add_operator("alder")
    constraints = {"k": create_separation("x", "birch/y", 2)}
    alder.apply_document(exit_code=3, cells={"x": {"channels": [1, 2]}}, constraints=constraints)
    output = alder.run_command("explain --channels x")
    assert "1,2       k (birch/y is on 1)" in output and "no constraint blocks: 3 and above." in output


def test_channel_whose_withdrawal_is_announced_is_not_free(live):
    live.publish_plan([{"first": 1, "last": 9}])
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 9], "current": 1}})
    assert live.publish_plan([{"first": 0, "last": 8}], ("--start=+1h", "--force")).exit_code == 0
    poll_until(lambda: alder.read_json("explain x")[0]["free"] == [{"first": 1, "last": 8, "step": 1}])
    assert "0.225 MHz  the band plan" in alder.run_command("explain --channels x")


@pytest.mark.slow
def test_refuted_cell_gets_a_free_channel_that_then_commits(shell, browser):
    cooperative = ProcessCooperative(shell, "alder", "birch")
    cooperative.publish_plan(unit_hz=25_000, bands=[{"first": "450 MHz", "last": "450.25 MHz"}])
    shared = {"shared_with": ["alder"]}
    cooperative.apply_document(
        "birch", cells={"a": {"channels": [18_000], **shared}, "b": {"channels": [18_003], **shared}}
    )
    cooperative.apply_document("alder", cells={"core": {"channels": [18_010]}})
    cooperative.apply_document(
        "alder",
        exit_code=3,
        cells={"core": {"channels": [18_010]}, "pier": {"channels": [18_000, 18_001, 18_002]}},
        rules={"mast": create_separation("pier", "core", 2)},
        constraints={name: create_separation("pier", f"birch/{name}", 2) for name in "ab"},
    )
    poll_until(lambda: "explain --channels" in cooperative.run_command("alder", "explain"))
    assert cooperative.run_command("alder", "explain --channels").splitlines()[1:] == [
        "CHANNELS          BLOCKED BY",
        "450, 450.025 MHz  a (birch/a is on 450 MHz)",
        "450.05 MHz        b (birch/b is on 450.075 MHz)",
        "Channels of the band plan that no constraint blocks: 450.125-450.25 MHz step 25 kHz.",
        "Of those, your rules allow: 450.125-450.2 MHz step 25 kHz.",
    ]
    (answer,) = cooperative.read_json("alder", "explain --channels")
    assert answer["fitting"] == [{"first": 18_005, "last": 18_008, "step": 1}]

    cooperative.open_page(browser, "alder")
    press_button(browser, "explanation", "Find a channel for pier")
    wait_for_text(browser, "#availability", "450.05 MHz b (birch/b is on 450.075 MHz)")
    assert "rules allow: 450.125 MHz\N{EN DASH}450.2 MHz step 25 kHz." in read_text(browser, "#availability")
    for width in (320, 1200):
        set_width(browser, width)
        assert not find_clipped_texts(browser)
    type_text(browser, "[name=saved-cell]", "peir\n")
    wait_for_text(browser, "#availability", "did you mean 'pier'")

    cooperative.run_command(
        "alder", "add cell pier --channels '450.125-450.2 MHz step 25 kHz' --replace --wait"
    )
    assert cooperative.read_json("birch", "get")["assignment"] == {"a": 18_000, "b": 18_003}
