"""P5 and P7: decode everything that agents send, store remotely, log or export, and look for secrets."""

import copy
from collections import Counter
from itertools import chain, combinations, product
from random import Random

import msgspec
import pytest
import uvloop

from chanmesh.checkers.problem import is_satisfied
from chanmesh.core.agent import Agent
from chanmesh.core.agent.storage.marks import read_recovery_key
from chanmesh.core.options import DEFAULT_AGENT_OPTIONS, AgentOptions
from chanmesh.core.recovery.record import open_record
from chanmesh.model.parsing import parse_document
from chanmesh.search.sealing import LiteralCipher
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.simulator.recorder import decode_message
from chanmesh.testing.workloads.files import Change
from chanmesh.wire.control import Vote
from chanmesh.wire.peer import Frame
from chanmesh.wire.search import Backtrack
from tests.support.cooperative import LEADER, create_separation
from tests.support.protocol_exercise import EAGER_SEARCH, create_documents, exercise_protocol

SEEDS = range(1, 31)
CANARY_NAME = "canary"
CANARY_CHANNEL = 1_357_924_680
"""A private rule excludes it from every cell. `test_disclosure` has usable ones."""
PRIVATE_CHANNEL = 1_864_297_531


def select_options(seed):
    """Every second seed starts each technique of the search at its first dead ends."""
    return AgentOptions(search=EAGER_SEARCH) if seed % 2 else DEFAULT_AGENT_OPTIONS


def create_colouring(edges, colour_count):
    """Each operator has its own channel for each colour, within the separation distance of the others'."""
    documents = {}
    for vertex in sorted(set(chain(*edges))):
        channels = [1_000_000_007 + 7_654_321 * colour + 1_009 * vertex for colour in range(colour_count)]
        cell = {
            "channels": channels,
            "shared_with": [f"op{first}" for first, second in edges if second == vertex],
        }
        constraints = {
            f"k{second}": create_separation(f"c{vertex}", f"op{second}/c{second}", 100_000)
            for first, second in edges
            if first == vertex
        }
        sections = {"cells": {f"c{vertex}": cell}, "rules": {}, "constraints": constraints, "accepted": {}}
        documents[f"op{vertex}"] = {"operator": f"op{vertex}", **sections}
    return documents


def iterate_instances(seeds):
    """Yield (seed, documents) in which no two cells have a channel in common."""
    for seed in seeds:
        yield seed, give_each_cell_its_own_channels(create_documents(seed))
    clique = list(combinations(range(5), 2))
    yield 1, create_colouring([*clique, *((vertex, vertex + 5) for vertex in range(5))], 4)
    for seed in seeds[:6:2]:
        edges = Random(seed).sample(list(combinations(range(12), 2)), 38)
        yield seed, create_colouring(edges, 4)
        yield seed, give_each_cell_its_own_channels(create_colouring(edges, 4))


def add_canaries(documents):
    """Add secrets that leave the solutions for the shared cells as they are."""
    documents = copy.deepcopy(documents)
    for document in documents.values():
        cells = document["cells"]
        rules = document["rules"] = {
            f"{CANARY_NAME}-{name}": rule for name, rule in document["rules"].items()
        }
        for name, cell in cells.items():
            cell["channels"] = [*cell["channels"], CANARY_CHANNEL]
            rule = {
                "type": "forbidden",
                "cells": [name, CANARY_NAME],
                "tuples": [[CANARY_CHANNEL, PRIVATE_CHANNEL]],
            }
            rules[f"{CANARY_NAME}-{name}"] = rule
        cells[CANARY_NAME] = {"channels": [PRIVATE_CHANNEL], "shared_with": []}
    return documents


def give_each_cell_its_own_channels(documents):
    """Rewrite `documents` into an equivalent problem over tables, and return them."""
    relabelled, owners = {}, {}
    for operator, document in documents.items():
        for name, cell in document["cells"].items():
            channels = relabelled[f"{operator}/{name}"] = {}
            for channel in cell["channels"]:
                channels[channel] = 1_000_000_007 + 7_654_321 * len(owners) % 10**9
                owners[channels[channel]] = (operator, name)
            cell["channels"] = list(channels.values())
    for operator, document in documents.items():
        for section in (document["rules"], document["constraints"], document["accepted"]):
            for name, relation in list(section.items()):
                cells = [
                    relabelled[cell if "/" in cell else f"{operator}/{cell}"] for cell in relation["cells"]
                ]
                rows = [
                    [cell[channel] for cell, channel in zip(cells, row, strict=True)]
                    for row in product(*cells)
                    if not is_satisfied(relation, list(row))
                ]
                section[name] = {"type": "forbidden", "cells": relation["cells"], "tuples": rows}
                if not rows:
                    del section[name]
    return documents


def list_leaves(value):
    if isinstance(value, dict):
        value = list(value.items())
    return (
        [leaf for item in value for leaf in list_leaves(item)] if isinstance(value, list | tuple) else [value]
    )


def contains_channel(data, channel):
    """Look for the binary and the decimal form, also inside byte strings."""
    return any(form in data for form in (channel.to_bytes(4), channel.to_bytes(4, "little"), b"%d" % channel))


def contains_canary(data):
    channels = (CANARY_CHANNEL, PRIVATE_CHANNEL)
    return CANARY_NAME.encode() in data or any(contains_channel(data, channel) for channel in channels)


def list_unsealed_channels(history, message):
    """Return the interval bounds that the owners can read in the literals of `message`."""
    literals = [
        literal
        for item in message.items
        if isinstance(item, Backtrack)
        for term in item.nogood.terms
        for literal in term
    ]
    bounds = []
    for owner, token in literals:
        opened = [
            LiteralCipher(key, message.attempt.tag, owner).open(token) for key in history.link_keys[owner]
        ]
        bounds += next(filter(None, opened)).channels
    return bounds


def find_canary_leaks(seeds):
    leaks, counts = [], Counter()
    for seed in seeds:
        cooperative = exercise_protocol(add_canaries(create_documents(seed)), select_options(seed))
        for sender, receiver, payload in cooperative.network.sent:
            message = decode_message(sender, receiver, payload)
            counts[type(message).__name__] += 1
            counts.update(type(item).__name__ for item in getattr(message, "items", ()))
            counts["link update"] += sum(bool(link.sealed) for link in getattr(message, "links", {}).values())
            bounds = (
                list_unsealed_channels(cooperative.history, message) if isinstance(message, Frame) else []
            )
            counts["bound"] += len(bounds)
            is_near = any(
                abs(bound - canary) < 100 for bound in bounds for canary in (CANARY_CHANNEL, PRIVATE_CHANNEL)
            )
            if is_near or contains_canary(payload):
                leaks.append((seed, sender, receiver, message))
        leaks += [(seed, key) for key, row in cooperative.cluster.registry.items() if contains_canary(row)]
    return leaks, counts


def shift_channels(documents):
    """Return the same problem with every channel higher by a constant, which changes each of its bytes."""
    documents, offset = copy.deepcopy(documents), 0x01010101
    for document in documents.values():
        for cell in document["cells"].values():
            cell["channels"] = [channel + offset for channel in cell["channels"]]
        for section in ("rules", "constraints", "accepted"):
            for relation in document[section].values():
                if "tuples" in relation:
                    relation["tuples"] = [[each + offset for each in row] for row in relation["tuples"]]
    return documents


def is_chance_match(payload, channel, shifted_payload):
    """Return whether the bytes of `channel` stay at their offsets when every channel is shifted.

    They then do not depend on any channel. The lanes' bit planes have millions of four-byte windows.
    """
    forms = (channel.to_bytes(4), channel.to_bytes(4, "little"), b"%d" % channel)
    return all(
        shifted_payload.startswith(form, index)
        for form in forms
        for index in range(len(payload))
        if payload.startswith(form, index)
    )


def find_channel_leaks(seeds):
    leaks, counts = [], Counter()
    for seed, documents in iterate_instances(seeds):
        owners = {
            channel: (operator, name)
            for operator, document in documents.items()
            for name, cell in document["cells"].items()
            for channel in cell["channels"]
        }
        audiences = {
            (operator, name): {operator, *cell["shared_with"]}
            for operator, document in documents.items()
            for name, cell in document["cells"].items()
        }
        neighbours = set()
        for operator, document in documents.items():
            for constraint in (document["constraints"] | document["accepted"]).values():
                own_cell, reference = constraint["cells"]
                peer = reference.partition("/")[0]
                audiences[operator, own_cell].add(peer)
                neighbours |= {(operator, peer), (peer, operator)}
        shifted_payloads = None
        sent = exercise_protocol(documents, select_options(seed)).network.sent
        for index, (sender, receiver, payload) in enumerate(sent):
            counts["non_neighbour"] += (
                LEADER not in (sender, receiver) and (sender, receiver) not in neighbours
            )
            channels = [channel for channel in owners if contains_channel(payload, channel)]
            counts["channel"] += len(channels)
            foreign_channels = [each for each in channels if receiver not in audiences[owners[each]]]
            if foreign_channels and shifted_payloads is None:
                shifted = exercise_protocol(shift_channels(documents), select_options(seed)).network.sent
                shifted_payloads = dict(enumerate(each for _, _, each in shifted))
            visible = [
                owners[channel]
                for channel in foreign_channels
                if not is_chance_match(payload, channel, shifted_payloads.get(index, b""))
            ]
            items = [
                type(item).__name__
                for item in getattr(decode_message(sender, receiver, payload), "items", ())
            ]
            counts.update(items)
            leaves = list_leaves(msgspec.msgpack.decode(payload))
            texts = {leaf.rpartition("/")[2] for leaf in leaves if isinstance(leaf, str)}
            visible += [cell for cell in audiences if cell[1] in texts]
            leaks += [
                (seed, sender, receiver, cell, items) for cell in visible if receiver not in audiences[cell]
            ]
    return leaks, counts


def describe_shape(value):
    """Keep the kinds and sizes of the fields, and drop their values."""
    if isinstance(value, dict):
        value = list(value.items())
    if isinstance(value, list | tuple):
        return tuple(map(describe_shape, value))
    return (type(value).__name__, len(value) if isinstance(value, str | bytes) else None)


def list_shapes(documents):
    cooperative = exercise_protocol(documents)
    return [
        (sender, receiver, len(payload), describe_shape(msgspec.msgpack.decode(payload)))
        for sender, receiver, payload in cooperative.network.sent
    ]


def test_no_message_or_registry_row_holds_a_private_name_or_channel():
    leaks, counts = find_canary_leaks(SEEDS)
    assert leaks == []
    for kind in (
        "Frame",
        "TraceRequest",
        "TraceReply",
        "Sync",
        "Vote",
        "link update",
        "bound",
    ):
        assert counts[kind] > 0, f"the runs sent no {kind}"


def test_shared_record_holds_nothing_private_and_reaches_only_its_owner():
    returned_count = 0
    for seed in SEEDS[:8]:
        cooperative, owners = exercise_protocol(add_canaries(create_documents(seed))), {}
        keys = {name: read_recovery_key(driver.store) for name, driver in cooperative.agents.items()}
        for sender, receiver, payload in cooperative.network.sent:
            message = decode_message(sender, receiver, payload)
            if isinstance(message, Vote) and message.can_commit and message.summary:
                owners[message.summary.record.head] = sender
                state = open_record(message.summary.record, keys[sender])
                assert not contains_canary(msgspec.msgpack.encode(state))
                assert not any(
                    open_record(message.summary.record, keys[name]) for name in keys.keys() - {sender}
                )
            elif receiver != LEADER:
                heads = [head for head in owners if head in payload]
                assert {owners[head] for head in heads} <= {receiver}
                returned_count += len(heads)
    assert returned_count


@pytest.mark.long
def test_cell_names_and_channels_reach_only_the_operators_that_the_cell_is_shared_with():
    leaks, counts = find_channel_leaks(SEEDS)
    assert leaks == []
    assert counts["channel"] > 1000
    assert counts["non_neighbour"] > 0
    assert counts.keys() >= {
        "Backtrack",
        "CountingRequest",
        "CountingReply",
        "LaneValues",
        "SpaceValues",
        "SpaceNogoods",
    }


@pytest.mark.parametrize("seed", range(1, 11))
def test_different_secrets_with_the_same_behaviour_give_fields_of_the_same_kinds_and_sizes(seed):
    documents = create_documents(seed)
    other = copy.deepcopy(documents)
    for document in other.values():
        document["rules"] = {f"{name}-with-a-longer-name": rule for name, rule in document["rules"].items()}
        names = [f"private-{index}" for index in range(12)]
        document["cells"] |= {name: {"channels": list(range(10**6, 10**6 + 30))} for name in names}
        document["rules"]["site"] = {"type": "separation", "cells": names, "distance": 2}
    assert list_shapes(documents) == list_shapes(other)


@pytest.mark.parametrize(
    "find_leaks", [find_canary_leaks, pytest.param(find_channel_leaks, marks=pytest.mark.long)]
)
def test_seeded_leak_is_found(find_leaks, monkeypatch):
    step = Agent.step

    def step_and_leak(self, *arguments):
        output = step(self, *arguments)
        channels = [channel for cell in self.document.cells.values() for channel in cell.channels]
        frames = [
            (
                peer,
                msgspec.structs.replace(frame, values={str(channels): 0, **frame.values})
                if isinstance(getattr(frame, "values", None), dict)
                else frame,
            )
            for peer, frame in output.peer_messages
        ]
        output.peer_messages = frames
        return output

    monkeypatch.setattr(Agent, "step", step_and_leak)
    assert find_leaks(range(1, 4))[0]


async def collect_exports(documents, directory):
    """Solve, refute and audit on real processes. Return the metrics, the logs and the coordinator's files."""
    async with LocalCluster(
        list(map(parse_document, documents)), directory, ClusterOptions(process_count=2)
    ) as cluster:
        driver, operator = cluster.driver, documents[0]["operator"]
        await cluster.supervise(driver.solve("cold"))
        cells = {
            name: {"channels": [CANARY_CHANNEL]} for name in documents[0]["cells"] if name != CANARY_NAME
        }
        await cluster.supervise(driver.apply_changes([Change(0, operator, {"cells": cells})]))
        audit = await cluster.supervise(driver.get_cooperative_client().audit_refutation())
        assert audit.state == "verified"
        exports = {"status": msgspec.json.encode(await driver.get_leader_status())}
        for name, process in cluster.processes.items():
            operators, access = process.operators, driver.access
            token = access.operator_tokens[operators[0]] if operators else access.cooperative_token
            url, headers = f"http://{process.api_address}/metrics", {"Authorization": f"Bearer {token}"}
            async with driver.session.get(url, headers=headers, raise_for_status=True) as response:
                exports[f"{name} metrics"] = await response.read()
            exports[f"{name} log"] = cluster.table.get_log_path(name).read_bytes()
        for name in cluster.list_names("coordinator"):
            files = (cluster.directory / name).rglob("*")
            exports |= {str(path): path.read_bytes() for path in files if path.is_file()}
        stores = b"".join(path.read_bytes() for path in cluster.get_operator_directory(operator).iterdir())
        return exports, stores


def test_metrics_logs_and_the_coordinators_disk_hold_no_secret(tmp_path):
    documents = list(add_canaries(create_documents(1)).values())
    exports, stores = uvloop.run(collect_exports(documents, tmp_path / "run"))
    assert contains_canary(stores)
    assert sum(b"chanmesh_" in data for name, data in exports.items() if name.endswith("metrics")) == 3
    assert [name for name, data in exports.items() if contains_canary(data)] == []
