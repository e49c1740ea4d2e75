"""P5 and P7: a message describes a cell only by held values, intervals between them, and a yes or no."""

from dataclasses import replace
from itertools import combinations, product
from random import Random

import msgspec
import pytest

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.options import AgentOptions
from chanmesh.search.counting import responder
from chanmesh.search.keyring import Keyring
from chanmesh.search.options import RegionOptions, SchedulerOptions, SearchOptions
from chanmesh.search.outbox import Outbox
from chanmesh.wire.control import Presence
from tests.support.cooperative import Cooperative, create_document, create_star
from tests.support.overfull_instances import OVERFULL_BUILDERS, build_raster, build_separation, relax_instance
from tests.support.protocol_exercise import EAGER_SEARCH, create_documents, exercise_protocol
from tests.support.radios import RadioCooperative, create_cell_document
from tests.support.random_instances import DIFFERENT, build_clique, build_documents
from tests.support.search_network import EAGER_SPACES
from tests.support.wire_audit import (
    CANARY_ROW_INDEX,
    CANARY_SLACK,
    CONTENTS,
    SPACING,
    Content,
    WireAudit,
    list_wire_types,
    scale_channel,
    scale_documents,
)

SMALL_LIMITS = replace(
    EAGER_SEARCH, max_unpinned_nogoods=4, regions=RegionOptions(size_limit=2, failure_timeout_s=1.0)
)
SEARCHES = [SearchOptions(), EAGER_SEARCH, SMALL_LIMITS, EAGER_SPACES]


@pytest.fixture
def audit(monkeypatch):
    return WireAudit(monkeypatch)


def convert_instance(owners, domains, edges):
    documents = msgspec.json.decode(msgspec.json.encode(build_documents(owners, domains, edges)))
    return scale_documents({document["operator"]: document for document in documents})


def create_clique_network(build_instance, seed):
    """A clique that is overfull or nearly so, and two bystanders with long lists that are not neighbours."""
    random = Random(seed)
    instance = build_instance(5, random)
    owners, domains, edges = relax_instance(instance, random) if seed % 3 == 2 else instance
    for name in ("alder", "stranger"):
        edges = [*edges, *((member, len(owners), DIFFERENT) for member in random.sample(range(5), 3))]
        owners, domains = (
            [*owners, name],
            [*domains, sorted({*domains[0][:2], *random.sample(range(200), 20)})],
        )
    return convert_instance(owners, domains, edges)


def iterate_networks():
    for seed, build_instance in enumerate(OVERFULL_BUILDERS * 2):
        yield create_clique_network(build_instance, seed)
    for documents in map(create_documents, range(1, 25)):
        cells = (cell for document in documents.values() for cell in document["cells"].values())
        if all(channel < CANARY_ROW_INDEX for cell in cells for channel in cell["channels"]):
            yield scale_documents(documents)
    near, far = {"type": "max_separation", "distance": 2}, {"type": "separation", "distance": 4}
    edges = [(0, 1, near), (1, 2, near), (2, 3, near), (3, 4, near), (0, 3, far), (0, 2, far)]
    yield convert_instance(list("abccd"), [range(start, 14, 2) for start in (0, 0, 0, 1, 1)], edges)


def ask_what_if(cooperative, operator, patch):
    cooperative.clients.ask_what_if(merge_patch(cooperative.documents[operator], patch), timeout_s=5)
    cooperative.run_for(8)


def save_refuted_link(cooperative, operator, peer):
    """Save a revision that contradicts itself, and that shares a new cell with `peer`."""
    cell = {"channels": [scale_channel(1)], "shared_with": [peer]}
    rule = {"type": "separation", "cells": ["new", "twin"], "distance": SPACING - CANARY_SLACK}
    cooperative.patch_document(operator, {"cells": {"new": cell, "twin": cell}, "rules": {"typo": rule}})
    cooperative.run_for(5)


def swap_channels_on_the_air():
    """b then states that its radio is on an earlier channel, which a has to acknowledge."""
    first, second = scale_channel(1), scale_channel(2)
    cooperative = RadioCooperative(
        create_cell_document("a", [first], differs_from="b"), create_cell_document("b", [second, first], "a")
    )
    cooperative.move_cell("a", second)
    cooperative.get_clearance("b").confirm_channels({"x": second})
    cooperative.run_for(1)
    cooperative.cluster.leader.crash()  # The start of a then needs an answer of b.
    cooperative.get_clearance("a").confirm_channels({"x": None})
    cooperative.run_for(10)


def remove_cell_on_the_air():
    """The reports of b then have the constraint on its removed cell."""
    document = create_cell_document("b", [scale_channel(2)], "a")
    document["cells"]["y"] = {"channels": [scale_channel(3)], "shared_with": ["a"]}
    cooperative = RadioCooperative(
        create_cell_document("a", [scale_channel(1)], differs_from="b"), document, b="absent"
    )
    cooperative.patch_document("b", {"cells": {"x": None}})
    cooperative.run_for(5)


def refuse_a_batch():
    """The presence of b says that it is joining, but it has saved nothing."""
    cooperative = Cooperative(create_document("a", [scale_channel(1)], "b"), is_solved=False)
    cooperative.cluster.add_agent("b")
    cooperative.misreport_presence("a", "b", Presence.JOINING)
    cooperative.start_batch()
    assert cooperative.wait_for_commit("a", 3)


def list_unrecorded(audit, cooperative):
    """Return the (owner, cell, receiver) whose owner counts fewer channels than the receiver was sent."""
    records = {operator: driver.agent.get_disclosure() for operator, driver in cooperative.agents.items()}
    return [
        (owner, cell, receiver)
        for (owner, cell, receiver), channels in audit.shown.items()
        if len(channels.intersection(cooperative.documents[owner]["cells"][cell]["channels"]))
        > records[owner].get(cell, {}).get(receiver, 0)
    ]


def test_every_message_type_is_classified():
    assert list_wire_types().keys() - CONTENTS.keys() == set()


def test_every_message_names_only_held_values_and_nothing_of_a_rule(audit):
    for index, documents in enumerate(iterate_networks()):
        cooperative = exercise_protocol(documents, AgentOptions(search=SEARCHES[index % len(SEARCHES)]))
        save_refuted_link(cooperative, *list(documents)[-2:])
        assert audit.leaks == [], index
    diverging = SchedulerOptions(
        divergence_age_s=0, divergence_conflict_count=1, divergence_move_factor=0, divergence_duration_s=3
    )
    search = SearchOptions(has_counting=False, scheduler=diverging)
    clique = msgspec.to_builtins(build_clique(list("abcdef"), 5))
    cooperative = Cooperative(*clique, agent_options=AgentOptions(search=search), is_solved=False)
    cooperative.start_batch()
    cooperative.run_for(10)
    refuse_a_batch()
    swap_channels_on_the_air()
    remove_cell_on_the_air()
    cooperative = create_star()
    cooperative.agents["h"].pause()  # Its timeout causes a ping.
    cooperative.set_channels("a", [2])
    cooperative.run_for(6)
    assert audit.leaks == []
    expected = {"SealedEnd", "RemovedConstraint", "interval literal", "translated blocks"} | {
        name
        for name, wire_type in list_wire_types().items()
        if getattr(wire_type, "tag", None) is not None or CONTENTS[name] is not Content.METADATA
    }
    assert {name for name in expected if not audit.counts[name]} == set()


def test_each_operator_records_every_value_that_a_neighbour_receives(audit):
    for index, documents in enumerate(iterate_networks()):
        cooperative = Cooperative(*documents.values(), agent_options=AgentOptions(search=SEARCHES[index % 2]))
        for operator in list(documents)[:2]:
            cells = documents[operator]["cells"].items()
            ask_what_if(
                cooperative,
                operator,
                {"cells": {name: {"channels": cell["channels"][-1:]} for name, cell in cells}},
            )
        assert audit.shown and list_unrecorded(audit, cooperative) == [], index


def widen_literals(monkeypatch):
    """A literal is then bounded by a channel of its author."""
    seal_literal = Keyring.seal_literal
    monkeypatch.setattr(
        Keyring,
        "seal_literal",
        lambda self, peer, cell, channels, channel: seal_literal(
            self, peer, cell, (channel, channel + 2), channel
        ),
    )


def answer_with_list(monkeypatch):
    monkeypatch.setattr(responder.Responder, "_get_held_values", lambda self, vertex: set(vertex.channels))


def send_rule_distance(monkeypatch):
    """It travels in a field that is classified as metadata."""
    send_item = Outbox.send_item

    def send_distance(self, peer, key, item):
        is_request = type(item).__name__ == "CountingRequest"
        send_item(
            self,
            peer,
            key,
            msgspec.structs.replace(item, clique_size=SPACING - CANARY_SLACK) if is_request else item,
        )

    monkeypatch.setattr(Outbox, "send_item", send_distance)


@pytest.mark.parametrize(
    ("seed_leak", "name"),
    [(widen_literals, "literal"), (answer_with_list, "CellAnswer"), (send_rule_distance, "CountingRequest")],
)
def test_seeded_leak_is_found(audit, monkeypatch, seed_leak, name):
    seed_leak(monkeypatch)
    create_eager_cooperative(*build_raster(5, None))
    assert name in {leak[2] for leak in audit.leaks}


def create_eager_cooperative(*instance):
    return Cooperative(*convert_instance(*instance).values(), agent_options=AgentOptions(search=EAGER_SEARCH))


def build_table(channel_count, block_size):
    """Two cells must be in different blocks of channels."""
    pairs = product(range(channel_count), repeat=2)
    return {"type": "forbidden", "tuples": [[a, b] for a, b in pairs if a // block_size == b // block_size]}


def list_received(audit, receiver, channels):
    """Return the numbers around `channels` that `receiver` was sent, apart from held values."""
    start, stop = scale_channel(channels[0] - 10), scale_channel(channels[-1] + 10)
    return sorted(
        {number for _, each, _, number in audit.leaks if each == receiver and start < number < stop}
    )


def test_counting_sends_no_list_to_a_non_neighbour(audit):
    """A triangle with one table, and two operators that are each constrained with all three."""
    owners = ["i", "n1", "n2", "alder", "stranger"]
    domains = [range(8), range(8), range(12), range(100, 150, 10), range(200, 250, 10)]
    edges = [(*pair, build_table(12, 4)) for pair in combinations(range(3), 2)]
    edges += [(member, other, build_separation(4)) for member in range(3) for other in (3, 4)]
    cooperative = create_eager_cooperative(owners, domains, edges)
    ask_what_if(cooperative, "n2", {"cells": {"c2": {"channels": list(map(scale_channel, range(8)))}}})
    assert list_received(audit, "stranger", domains[3]) + list_received(audit, "alder", domains[4]) == []
    assert audit.leaks == [] and list_unrecorded(audit, cooperative) == []


def test_what_if_does_not_read_a_bystanders_list(audit):
    """birch's two cells have a table for a rule, and dead ends with cedar. alder is far from them."""
    owners = ["birch", "birch", "cedar", "alder"]
    domains = [range(12), range(12), range(8), range(100, 400, 10)]
    edges = [(*pair, build_table(12, 4)) for pair in combinations(range(3), 2)]
    edges += [(member, 3, build_separation(4)) for member in range(3)]
    cooperative = create_eager_cooperative(owners, domains, edges)
    cell = {"channels": list(map(scale_channel, range(8)))}
    ask_what_if(cooperative, "birch", {"cells": {"c0": cell, "c1": cell}})
    assert list_received(audit, "birch", domains[3]) == []
    assert audit.leaks == [] and len(audit.shown["alder", "c3", "birch"]) == 1


@pytest.mark.parametrize("rule", [build_separation(1), build_table(5, 1)], ids=["distance", "rows"])
def test_counting_sends_nothing_of_a_private_rule(audit, rule):
    edges = [
        (*pair, rule if pair[0] // 2 == pair[1] // 2 else DIFFERENT) for pair in combinations(range(6), 2)
    ]
    cooperative = create_eager_cooperative([f"op{index // 2}" for index in range(6)], [range(5)] * 6, edges)
    assert audit.leaks == [] and cooperative.sum_counters()["counting_request_count"]
