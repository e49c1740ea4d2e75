"""P5: what a neighbour can reconstruct of a shared cell's list. Every channel here is usable."""

from random import Random
from statistics import fmean

import pytest

from chanmesh.core.options import AgentOptions
from chanmesh.model.channel_sets import intersect_sets
from chanmesh.model.parsing import parse_document
from chanmesh.search.abt import resolution
from chanmesh.search.options import SearchOptions
from chanmesh.testing.simulator.disclosure import AMBIGUOUS_SOURCE, DisclosureDecoder
from chanmesh.testing.simulator.instances import InstanceGenerator
from chanmesh.testing.simulator.scenario import ScenarioOptions, ScenarioRun
from chanmesh.testing.workloads.changes import apply_changes, generate_changes
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.generate import generate_scenario, generate_workload
from chanmesh.testing.workloads.regions.kinds import generate_embedding
from tests.support.protocol_exercise import EAGER_SEARCH

CANARIES = [203, 217, 228, 241, 259, 266, 274, 291]
CURRENT = 228
MAX_EVENT_COUNT = 100_000
MAX_TEXTBOOK_EVENT_COUNT = 750_000
"""The budgets of one run. Textbook ABT has cheaper events, and a heavy tail on `geographic`."""


def solve_documents(documents, search=None, changes=()):
    def check_event_count(run):
        is_textbook = search == SearchOptions.textbook()
        assert run.scheduler.event_count <= (MAX_TEXTBOOK_EVENT_COUNT if is_textbook else MAX_EVENT_COUNT)

    decoder = DisclosureDecoder()
    options = ScenarioOptions(agent_options=AgentOptions(search or SearchOptions()))
    run = ScenarioRun(documents, options, check_event_count, decoder)
    assert run.start_agents() and run.solve()
    assert (not changes or run.apply_changes(changes)) and run.read_results()
    return run, decoder


def compute_mean_share(scenarios, search):
    runs = (solve_documents(documents, search) for documents in scenarios)
    return fmean(share for run, decoder in runs for share in decoder.compute_shares(run.documents).values())


@pytest.mark.parametrize(
    "kind",
    ["loose", "medium", "tight", "very-tight", "duplex", pytest.param("geographic", marks=pytest.mark.long)],
)
def test_default_search_reveals_no_more_than_textbook_abt(kind):
    scenarios = [generate_scenario(kind, 60, seed) for seed in (1, 2)]
    assert compute_mean_share(scenarios, None) <= compute_mean_share(scenarios, SearchOptions.textbook())


def test_default_search_reveals_no_more_than_textbook_abt_at_the_phase_transition():
    generators = [InstanceGenerator(Random(seed), is_colouring=seed % 10 == 0) for seed in range(60)]
    scenarios = [list(map(parse_document, generator.documents.values())) for generator in generators]
    assert compute_mean_share(scenarios, None) <= compute_mean_share(scenarios, SearchOptions.textbook())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="concurrent searches try further values")
def test_small_refutation_reveals_no_more_than_textbook_abt():
    workload, changes = generate_embedding("private-tables", None, 1, span=5)
    scenarios = [apply_changes(workload.documents, changes)]
    assert compute_mean_share(scenarios, None) <= compute_mean_share(scenarios, SearchOptions.textbook())


@pytest.mark.parametrize(("kind", "change_count"), [("tight", 60), ("duplex", 60), ("geographic", 1)])
def test_operators_own_counts_agree_with_the_decoder(kind, change_count):
    workload = generate_workload(kind, 60, 1)
    changes = generate_changes(workload, "mixed", 1, change_count)
    run, decoder = solve_documents(workload.documents, EAGER_SEARCH, changes)
    reported = {operator: driver.agent.get_disclosure() for operator, driver in run.cluster.agents.items()}
    counts = {
        (owner, cell, peer): (
            sum(map(AMBIGUOUS_SOURCE.__ne__, channels.values())),
            reported[owner].get(cell, {}).get(peer, 0),
        )
        for (owner, cell, peer), channels in decoder.collect_channels(run.documents).items()
    }
    assert {key: pair for key, pair in counts.items() if pair[0] > pair[1]} == {}
    # An operator also counts a value that a later one replaced in the send queue.
    decoded_count, reported_count = map(sum, zip(*counts.values(), strict=True))
    assert reported_count <= 1.05 * decoded_count


def probe_list(constraint, channels, is_owner_higher):
    """The owner accepts `constraint`, and one change declares it. Return the channels that it reveals."""
    separation = {"type": "separation", "distance": 1}
    owner = {
        "operator": "owner",
        "cells": {"x": {"channels": CANARIES, "current": CURRENT}},
        "accepted": {
            "prober/first": separation | {"cells": ["x", "prober/x"]},
            "prober/probe": constraint | {"cells": ["x", "prober/probe"]},
        },
    }
    prober = {
        "operator": "prober",
        "cells": {"x": {"channels": [1]}},
        "constraints": {"first": separation | {"cells": ["x", "owner/x"]}},
    }
    higher, leaves = owner if is_owner_higher else prober, [f"leaf{index}" for index in range(12)]
    higher["cells"]["x"]["shared_with"] = leaves
    link = {"k": separation | {"cells": ["x", f"{higher['operator']}/x"]}}
    others = [{"operator": name, "cells": {"x": {"channels": [2]}}, "constraints": link} for name in leaves]
    patch = {
        "cells": {"probe": {"channels": channels}},
        "constraints": {"probe": constraint | {"cells": ["probe", "owner/x"]}},
    }
    documents = list(map(parse_document, [owner, prober, *others]))
    run, decoder = solve_documents(documents, changes=[Change(0, "prober", patch)])
    return decoder.collect_channels(run.documents)["owner", "x", "prober"].keys()


@pytest.mark.parametrize("is_owner_higher", [False, True])
@pytest.mark.parametrize("channels", [[5000], list(range(5000, 5008))], ids=["one channel", "eight channels"])
def test_one_accepted_offset_and_one_change_do_not_reveal_a_list(channels, is_owner_higher):
    assert (
        len(probe_list({"type": "offset", "distance": 1000}, channels, is_owner_higher)) <= len(CANARIES) / 2
    )


def test_decoder_finds_the_list_in_a_nogood_that_is_its_image(monkeypatch):
    def widen_to_image(arc, *_):
        return intersect_sets([arc.get_peer_conflicts(channel) for channel in arc.cell.channels])

    monkeypatch.setattr(resolution, "_widen_literal", widen_to_image)
    assert probe_list({"type": "offset", "distance": 1000}, [5000], False) == set(CANARIES)
