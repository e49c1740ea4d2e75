"""Belief propagation: its estimates, its messages, and whole attempts that use it."""

from collections import Counter
from itertools import pairwise

import pytest

from chanmesh.search.messages import Proposals
from chanmesh.search.options import SearchOptions
from chanmesh.search.phases import Stage
from chanmesh.testing.workloads.generate import generate_scenario
from tests.search.network import SearchNetwork
from tests.search.scenarios import assert_solution, build_documents, build_planted_colouring

EAGER = SearchOptions(
    cold_start_window_s=0, max_disturbance_ratio=0.03, min_hub_neighbour_count=2, first_breakout_s=0.3
)


def start_inference(documents, options):
    """Return a network in which every agent has heard of the first inference phase."""
    network = SearchNetwork(documents, options, step_s=0.02).start()
    for engine in network.engines.values():
        engine.receive("stranger", (0, 1, Stage.INFERENCE), [])
    return network


def count_conflicts(documents, values):
    cells = {
        f"{operator}/{name}": channel for operator, own in values.items() for name, channel in own.items()
    }
    return sum(
        not relation.holds(
            [cells.get(name) or cells[f"{document.operator}/{name}"] for name in relation.cells]
        )
        for document in documents
        for relation in (*document.rules.values(), *document.constraints.values())
    )


@pytest.mark.parametrize("channel_count", [2, 40])
def test_a_forced_value_propagates_over_constraints_and_rules(channel_count):
    """Only the last cell of the chain is forced, and its solution differs from the lowest channels."""
    chain = ["a/c", "b/first", "b/private", "b/last", "c/c", "d/c"]
    domains = dict.fromkeys(chain, (1, 2)) | {"d/c": (1,), "b/wide": range(1, channel_count + 1)}
    documents = build_documents(domains, [*pairwise(chain), ("b/private", "b/wide")])
    network = start_inference(documents, SearchOptions(cold_start_window_s=0, min_hub_neighbour_count=2))
    assert network.run(10) == "solved"
    assert_solution(documents, network.get_values())
    assert network.get_total("nogood_count") == 0


def test_inference_leaves_few_conflicts_in_a_tight_network():
    documents = generate_scenario("tight", 400, 1)
    network = start_inference(documents, SearchOptions(cold_start_window_s=0, min_hub_neighbour_count=50))
    network.run(0.5)
    initial_count = count_conflicts(documents, network.get_values())
    while not network.get_total("breakout_phase_count"):
        network.run(network.now + 0.05)
    network.run(network.now + 0.6)
    assert 20 * count_conflicts(documents, network.get_values()) < initial_count
    assert network.run() == "solved"
    assert_solution(documents, network.get_values())


def test_proposals_are_few_and_name_only_channels_of_cells_shared_with_the_receiver():
    documents = generate_scenario("small-operators", 60, 1)
    network = start_inference(documents, SearchOptions(cold_start_window_s=0, min_hub_neighbour_count=5))
    item_counts = Counter()

    def check_frame(sender, receiver, items):
        for item in items:
            if isinstance(item, Proposals):
                item_counts[sender, receiver] += 1
                sharing = network.sharings[sender]
                for cell, _, *channels in item.entries:
                    assert cell in sharing.declarations[receiver].cells
                    assert set(channels) <= set(sharing.document.cells[cell].channels)
        return items

    network.on_frame = check_frame
    network.run(3)
    assert 0 < max(item_counts.values()) <= 24


@pytest.mark.parametrize("seed", range(10))
def test_a_refutation_completes_across_inference_phases(seed):
    rim = [f"op{index}/c" for index in range(7)]
    edges = [*zip(rim, rim[1:] + rim[:1], strict=True), *((cell, "centre/c") for cell in rim)]
    network = SearchNetwork(build_documents(dict.fromkeys([*rim, "centre/c"], (1, 2, 3)), edges), EAGER, seed)
    assert network.start().run() == "unsatisfiable"
    assert network.get_total("inference_phase_count") > 0


def test_proposals_with_unknown_cells_and_extreme_channels_are_harmless():
    documents = build_planted_colouring(1, 6, 1, 3, 10)
    network = start_inference(documents, EAGER)
    item = Proposals((("missing", "c0", 1, 2, 3), ("c0", "missing", 1, 2, 3), ("c0", "c0", 2**31 - 1, 0, 7)))
    for sender in ("op1", "op2", "op3", "stranger"):
        network.engines["op0"].receive(sender, (0, 1, Stage.INFERENCE), [item])
    assert network.run() == "solved"
    assert_solution(documents, network.get_values())


@pytest.mark.parametrize("at_s", [0.2, 0.6, 1.0])
def test_the_hubs_may_restart_during_inference(at_s):
    documents = build_planted_colouring(2, 20, 2, 3, 85)
    network = start_inference(documents, SearchOptions(cold_start_window_s=0, min_hub_neighbour_count=8))
    assert network.run(at_s) == "timeout"
    for operator, sharing in network.sharings.items():
        if len(sharing.declarations) >= 8:
            network.restart(operator)
    assert network.run(30) == "solved"
    assert_solution(documents, network.get_values())


def test_an_agent_that_never_hears_the_end_of_inference_becomes_consistent_after_a_timeout():
    network = SearchNetwork(build_documents({"alone/c": [1, 2]}, []), SearchOptions(cold_start_window_s=0))
    assert network.start().run() == "solved"
    engine = network.engines["alone"]
    engine.receive("stranger", (0, 1, Stage.INFERENCE), [])
    wake_at = engine.step(1.0).wake_at
    assert not engine.is_consistent
    assert wake_at < 10
    engine.step(wake_at)
    assert engine.is_consistent


def test_inference_in_a_change_attempt_retunes_no_committed_cell():
    documents = generate_scenario("tight", 100, 1)
    cold = SearchNetwork(documents).start()
    assert cold.run() == "solved"
    network = SearchNetwork(documents, committed=cold.get_values()).start()
    for now, stage in enumerate([Stage.INFERENCE, Stage.BREAKOUT]):
        for engine in network.engines.values():
            engine.receive("stranger", (0, 1, stage), [])
            engine.step(now)
    assert network.get_total("inference_phase_count") == len(documents)
    assert network.get_values() == cold.get_values()


def test_agents_in_conflict_ask_whether_inference_has_ended():
    """The neighbour that has moved on keeps its value, so it sends no frame by itself."""
    domains = {"first/c": [1, 2], "second/c": [1, 2], "outer/c": [3]}
    documents = build_documents(domains, [("first/c", "second/c"), ("first/c", "outer/c")])
    network = start_inference(documents, SearchOptions(cold_start_window_s=0))
    assert network.run(1) == "timeout"
    network.engines["outer"].receive("stranger", (0, 1, Stage.BREAKOUT), [])
    network.schedule_step("outer")
    assert network.run(15) == "solved"
    assert_solution(documents, network.get_values())
