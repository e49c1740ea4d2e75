"""What a neighbour, another member or the coordinator can still infer, and what it can forge."""

from contextlib import nullcontext
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from chanmesh.core.agent.storage.marks import read_recovery_key
from chanmesh.core.recovery import record
from chanmesh.model.consent import ConsentChangeError
from chanmesh.model.rules import Separation
from chanmesh.search.options import SearchOptions
from chanmesh.testing.simulator.recorder import decode_message
from chanmesh.wire.peer import CopyReply, Frame
from tests.support.band_plans import publish_band_plan
from tests.support.cooperative import LEADER, Cooperative, create_document, create_separation, create_star
from tests.support.correlation import Observer
from tests.support.search_network import SearchNetwork
from tests.support.search_scenarios import build_mycielski_graph

CROWDED_LISTS = {
    "a": [3, 4, 5, 7, 8, 9, 11, 13, 14, 15],
    "b": [1, 4, 7, 10, 13, 14, 15, 16, 17, 19],
    "c": [1, 4, 6, 8, 9, 12, 13, 15, 18, 19],
    "d": [1, 4, 7, 8, 9, 11, 12, 13, 14, 19],
    "e": [1, 4, 5, 8, 11, 12, 13, 16, 18, 19],
    "f": [2, 4, 5, 6, 9, 11, 12, 14, 16, 18],
    "g": [5, 7, 8, 9, 10, 14, 16, 17, 18, 19],
    "h": [2, 3, 6, 7, 8, 9, 11, 12, 13, 16],
}
"""Eight cells barely fit these lists at distance 2 from each other."""


def has_late_disclosure(channel, replaces_leader=False):
    """Return whether a blocked change with a cell on `channel` shows new channels in its minutes 2 to 6."""
    names = "".join(CROWDED_LISTS)
    documents = [
        create_document(name, CROWDED_LISTS[name], names[:index])
        | {"constraints": {peer: create_separation("x", f"{peer}/x", 2) for peer in names[index + 1 :]}}
        for index, name in enumerate(names)
    ]
    documents[0]["constraints"]["z"] = create_separation("x", "z/x")
    cooperative = Cooperative(create_document("z", [0], "a"), *documents)
    cooperative.stop_agent("z")

    def count_shown_channels():
        rows = [row for name in names for row in cooperative.agents[name].agent.get_disclosure().values()]
        return sum(count for row in rows for count in row.values())

    constraints = {f"w{name}": create_separation("w", f"{name}/x", 2) for name in names[1:]}
    constraints["y"] = create_separation("y", "z/x")
    cells = {"y": {"channels": [0]}, "w": {"channels": [channel]}}
    cooperative.patch_document("a", {"cells": cells, "constraints": constraints})
    cooperative.run_for(60)
    if cooperative.agents["a"].agent.get_status().state != "blocked":
        return False
    first_count = count_shown_channels()
    for minute in range(5):
        if replaces_leader:
            random = Random(minute)
            cooperative.network.delays_s = {name: random.uniform(0.005, 0.05) for name in names}
            cooperative.replace_leader()
        cooperative.run_for(60)
        if count_shown_channels() > first_count:
            return True
    return False


@pytest.mark.slow
def test_blocked_change_shows_no_new_channels_after_its_first_minute():
    assert not any(map(has_late_disclosure, range(1, 20)))


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new leader lacks the relaxed solution")
def test_hard_relaxed_search_shows_no_new_channels_after_a_change_of_leader():
    assert not any(has_late_disclosure(channel, replaces_leader=True) for channel in range(1, 20))


def test_new_leader_that_presumes_a_blocker_online_starts_no_search():
    cooperative = Cooperative(
        create_document("a", [5], "b", "z"),
        create_document("b", [2, 3, 4], "a"),
        create_document("z", [1, 9], "a"),
    )
    cooperative.stop_agent("z")
    cooperative.set_channels("a", [1])
    assert cooperative.run_until(lambda: cooperative.agents["a"].agent.get_status().state == "blocked", 10)
    cooperative.run_for(10)
    cooperative.network.sent.clear()
    cooperative.replace_leader()
    cooperative.run_for(8)
    assert not cooperative.list_messages(Frame)
    cooperative.start_agent("z")
    assert cooperative.wait_for_commit("a", 5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the save is refuted, which is an epoch")
def test_band_plan_does_not_test_a_private_cell_that_is_not_in_force_yet():
    def list_refuted(channel):
        cooperative = Cooperative(create_document("a", [5]))
        hold = cooperative.hold_messages("a", LEADER)
        cooperative.patch_document("a", {"cells": {"private": {"channels": [channel]}}})
        publish_band_plan(cooperative, 8)
        hold.release()
        cooperative.run_for(20)
        return cooperative.list_refuted()

    assert list_refuted(9) == list_refuted(7)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="saved changes have no disclosure budget")
def test_saved_changes_of_a_neighbour_do_not_show_it_a_whole_list():
    channels, offset = [2, 3, 5, 8], {"type": "offset", "distance": 100}
    cooperative = Cooperative(
        create_document("a", channels) | {"accepted": {"b/k": offset | {"cells": ["x", "b/x"]}}},
        create_document("b", [102]) | {"constraints": {"k": offset | {"cells": ["x", "a/x"]}}},
    )
    shown = set()
    for channel in range(101, 110):
        cooperative.set_channels("b", [channel])
        cooperative.run_for(5)
        shown.update(cooperative.agents["b"].agent.links["a"].peer.values)
    assert shown != set(channels)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a literal's truth correlates with values")
def test_follower_of_nogoods_decodes_no_channel_of_a_cell_that_is_not_shared_with_it():
    observer = Observer(SearchNetwork(build_mycielski_graph(), SearchOptions()).start())
    observer.run(600)
    assert not observer.list_decoded()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recovery reads the names from the registry")
def test_registry_does_not_hold_the_neighbours_of_a_member():
    assert msgpack.encode(["a", "b", "c"]) not in create_star().cluster.registry.values()


def test_neighbour_gets_nothing_that_opens_the_record():
    document = create_document("a", [7], differs_from="b")
    document["cells"]["y"] = {"channels": [40], "shared_with": ["c"]}
    cooperative = Cooperative(document, create_document("b", [2], "a"), create_document("c", [3]))
    key = read_recovery_key(cooperative.agents["a"].store)
    secrets = (key, record._derive_record_key(key))
    payloads = [payload for _, _, payload in cooperative.network.sent]
    assert not [secret for secret in secrets if any(secret in payload for payload in payloads)]


@pytest.mark.parametrize("has_key", [False, True])
def test_altered_copy_adds_no_consent_unasked_after_a_lost_disk(monkeypatch, has_key):
    document = create_document("a", [1]) | {"cells": {"x": {"channels": [1]}, "y": {"channels": [5]}}}
    document["cells"]["y"]["shared_with"] = ["b"]
    cooperative = Cooperative(document, create_document("b", [1], differs_from="a"))
    send, altered = cooperative.network.send, []

    def add_acceptance(sender, receiver, deliver, *arguments):
        *others, payload = arguments
        message = decode_message(sender, receiver, payload)
        if isinstance(message, CopyReply) and message.receiver_end:
            accepted = (("a", Separation(("x", "b/x"), 1)),)
            own = replace(message.receiver_end[0], cells=("x", "y"), restricted=("x",), accepted=accepted)
            altered.append(payload := msgpack.encode(replace(message, receiver_end=(own, (1, 5)))))
        send(sender, receiver, deliver, *others, payload)

    monkeypatch.setattr(cooperative.network, "send", add_acceptance)
    cooperative.lose_disk("a", has_key)
    cooperative.start_agent("a")
    assert altered
    with nullcontext() if has_key else pytest.raises(ConsentChangeError):
        cooperative.submit_document("a", document)
    assert not cooperative.agents["a"].agent.document.accepted
