"""Each rule of the completeness argument in `abt/backtracking.py`, with a run that fails without it."""

from dataclasses import replace
from random import Random

import pytest

from chanmesh.model.document import Cell
from chanmesh.model.rules import Separation
from chanmesh.search.abt.analysis import DeadEnd
from chanmesh.search.abt.backtracking import Backtracking
from chanmesh.search.abt.exchange import NogoodExchange
from chanmesh.search.abt.store import NogoodStore
from chanmesh.search.abt.subscriptions import Subscriber
from chanmesh.search.interface import BoundConstraint
from chanmesh.search.options import SchedulerOptions
from chanmesh.search.priority import MAX_GENERATION, MAX_HOP_COUNT, Generation, build_priority, get_generation
from chanmesh.search.sealing import LiteralCipher
from chanmesh.wire.fields import Nogood
from chanmesh.wire.search.abt import Backtrack, PriorityUpdate
from tests.support.random_instances import build_clique, build_cycle, build_near_clique, solve_centrally
from tests.support.search_network import ATTEMPT_TAG, BACKTRACKING_ONLY, SearchNetwork
from tests.support.search_scenarios import start_engine

SEED_COUNT = 150


def is_decided(seed, is_change=False):
    """Return whether a run with a tiny store, and with lost disks on odd seeds, gives the right verdict."""
    random = Random(seed)
    documents = random.choice([build_cycle, build_near_clique])(random)
    options = replace(BACKTRACKING_ONLY, max_unpinned_nogoods=random.choice([1, 100]))
    committed = {
        each.operator: {
            name: Random(f"{seed}/{each.operator}").choice(cell.channels) for name, cell in each.cells.items()
        }
        for each in documents
    }
    network = SearchNetwork(documents, options, seed, committed if is_change else None).start()
    for _ in range(seed % 2 * 4):
        if network.run(network.now + 0.1 + random.random()) == "timeout":
            network.restart(random.choice(documents).operator, is_disk_lost=True)
    return network.run(120) == solve_centrally(documents)


def do_nothing(*arguments):
    pass


def skip_notices(backtracking):
    backtracking._hard_arcs.update(backtracking._assignment.changed_arcs)
    backtracking._assignment.changed_arcs = {}


MUTATIONS = {
    "3-pinning": (NogoodStore, "mark_used", do_nothing),
    "4-notice-of-a-constraint": (Backtracking, "_examine_arcs", skip_notices),
    "5-forwarding": (NogoodExchange, "forward_nogoods", do_nothing),
    "5-subscriptions": (Subscriber, "follow_literal", do_nothing),
    "6-eviction-notice": (NogoodExchange, "_send_eviction", do_nothing),
    "6-resending": (Backtracking, "_resend_nogoods", do_nothing),
    "6-resubscription": (NogoodExchange, "resubscribe", do_nothing),
    "6-end-of-waiting": (DeadEnd, "is_valid", lambda *arguments: True),
}


@pytest.mark.parametrize("is_change", [False, True], ids=["cold", "with-inheritance"])
def test_every_run_is_decided(is_change):
    assert [seed for seed in range(SEED_COUNT) if not is_decided(seed, is_change)] == []


@pytest.mark.parametrize("rule", MUTATIONS)
def test_a_run_stays_undecided_without_the_rule(rule, monkeypatch):
    monkeypatch.setattr(*MUTATIONS[rule])
    assert not all(map(is_decided, range(SEED_COUNT)))


def test_every_owner_of_a_violated_nogood_hears_of_its_holders_promotion():
    """The holder forwards the nogood to "low" alone, but "high" may be waiting for the holder to move."""
    engine = start_engine({"x": Cell((1, 2))}, committed={"x": 1})
    own_token = LiteralCipher(bytes(32), ATTEMPT_TAG, "a").seal("x", (1, 2), 1)
    nogood = Nogood(bytes(16), "b", ((("a", own_token),), (("high", bytes(88)),), (("low", bytes(88)),)))
    engine.receive("b", (20, 1), [Backtrack(nogood, {"high": (5, 1), "low": (0, 1)})])
    engine.step(0.0)
    engine.receive("b", (20, 1), [PriorityUpdate((9, 1))])
    assert {receiver for receiver, _, _ in engine.step(0.0).items} == {"high", "low"}


def test_an_agent_that_lost_its_disk_regains_the_priority_that_others_know():
    network = SearchNetwork(build_clique(list("abcdef"), 5), BACKTRACKING_ONLY).start()
    assert network.run(10) == "timeout"
    priority = network.engines["a"].priority
    network.restart("a", is_disk_lost=True)
    assert network.engines["a"].priority < priority
    network.run(10.2)
    assert network.engines["a"].priority >= priority


def follow_views(engine, channels):
    """Return the channels that cell x takes while its neighbour takes `channels`."""
    taken = []
    for channel in channels:
        engine.set_view("b", {"x": channel})
        engine.step(0.0)
        taken.append(engine.values["x"])
    return taken


def test_generations_are_finite():
    """Each value of the neighbour has no support, under a generation above the cell's last."""
    engine = start_engine({"x": Cell((1,))}, peer_priority=())
    numbers = []
    for _ in range(2 * MAX_GENERATION):
        generation = Generation(6, max(2, get_generation(engine.priority).number), 255)
        engine.set_view("b", {"x": 0})
        engine.set_view("b", {"x": 1})
        engine.receive("b", build_priority(generation, MAX_HOP_COUNT, 1), [])
        output = engine.step(0.0)
        numbers.append(get_generation(engine.priority).number)
        if any(isinstance(item, Backtrack) for _, _, item in output.items):
            break
    assert numbers[-2:] == [MAX_GENERATION] * 2


def test_the_delay_of_a_guess_ends_while_a_lower_neighbour_keeps_moving():
    """Every free channel of x conflicts with that neighbour, whose values arrive faster than the delay."""
    engine = start_engine({"x": Cell((1, 10, 11, 12))}, committed={"x": 1})
    constraint = BoundConstraint("x", "x", Separation(("x", "low/x"), 5), "k", True)
    engine.set_link("low", [constraint], bytes(32))
    engine.set_view("b", {"x": 1})
    engine.receive("b", build_priority(Generation(20, 2, 0), 9, 1), [])
    channels = []
    for index in range(8):
        engine.set_view("low", {"x": 10 + index % 3})
        engine.step(index * 0.6 * SchedulerOptions().tick_s)
        channels.append(engine.values["x"])
    assert channels == [1] * 4 + [10] * 4


def test_restorations_are_finite():
    engine = start_engine({"x": Cell((1, 2))}, committed={"x": 1})
    assert follow_views(engine, [1, 9] * 5) == [2, 1] * 3 + [2, 2] * 2


def test_an_arc_to_a_lower_agent_causes_one_optional_move():
    engine = start_engine({"x": Cell((1, 2))}, peer_priority=())
    assert follow_views(engine, [1, 2, 1, 2]) == [2, 2, 2, 2]
