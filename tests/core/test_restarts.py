"""A restart or a short outage of any participant keeps the attempt, and most of its work."""

from itertools import pairwise

import pytest

from chanmesh.wire.control import Progress
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation
from tests.support.towns import TownCooperative

CHAIN = [f"n{index}" for index in range(161)]
HOP_S = 0.1
FRONT_INDEX = 130


def create_chain(has_first_link=True):
    """With n0 on channel 1, each other cell moves by one channel, which takes `HOP_S` for each."""
    documents = [create_document("n0", [0 if has_first_link else 1], ["n1"] * has_first_link)]
    for index, (previous, name) in enumerate(pairwise(CHAIN), 1):
        document = create_document(name, [index, index + 1], CHAIN[index + 1 : index + 2])
        document["cells"]["x"]["current"] = index
        if index > 1 or has_first_link:
            document["constraints"] = {"k": create_separation("x", f"{previous}/x")}
        else:
            document["cells"]["x"]["shared_with"] = ["n0", "n2"]
        documents.append(document)
    cooperative = Cooperative(*documents)
    cooperative.network.delays_s.update(dict.fromkeys(CHAIN, HOP_S))
    return cooperative


def wait_for_front(cooperative):
    assert cooperative.run_until(lambda: cooperative.agents[CHAIN[FRONT_INDEX]].agent.is_in_attempt, 60)


def start_chain():
    cooperative = create_chain()
    cooperative.set_channels("n0", [1])
    wait_for_front(cooperative)
    return cooperative


def list_attempt_ids(cooperative):
    return {message.attempt.number for message in cooperative.list_messages(Progress)}


def restart_agents(cooperative, names, downtime_s, interval_s=0.0):
    """Stop all of `names` at once, and start them at `interval_s`."""
    for name in names:
        cooperative.agents[name].crash(cooperative.cluster.random)
    cooperative.run_for(downtime_s)
    for name in names:
        cooperative.agents[name].start()
        cooperative.run_for(interval_s)


@pytest.mark.parametrize(
    "names",
    [CHAIN[:1], CHAIN[:6], CHAIN[5:12], CHAIN[120:150], CHAIN[150:120:-1], CHAIN[140:141], CHAIN],
    ids=["initiator", "initiators_host", "passed_host", "front_host", "reversed", "next_peer", "all"],
)
def test_chain_keeps_its_attempt(names):
    cooperative = start_chain()
    restart_agents(cooperative, names, 2, 0.9 / len(names))
    assert cooperative.wait_for_commit("n0", 10)  # A repeated search takes 16 s.
    assert len(list_attempt_ids(cooperative)) == 1
    cooperative.check_promises()


def test_chain_is_blocked_by_a_peer_that_does_not_return():
    cooperative = start_chain()
    cooperative.agents["n140"].crash(cooperative.cluster.random)
    assert cooperative.run_until(lambda: cooperative.agents["n0"].agent.get_status().state == "blocked", 60)
    assert cooperative.agents["n0"].agent.get_status().waiting_for == ("n140",)


def test_resumed_search_keeps_an_offline_neighbour_fixed():
    """The hub h has to find a channel beside that of b, so waiting for b would only end the attempt."""
    documents = [
        create_document("a", [1], differs_from="h"),
        create_document("b", [3], differs_from="h"),
        create_document("h", [2, 3, 4], "ab"),
    ]
    documents[2]["cells"]["x"]["current"] = 2
    cooperative = Cooperative(*documents)
    cooperative.stop_agent("b")
    hold = cooperative.hold_messages("a", "")
    cooperative.set_channels("a", [2])
    cooperative.run_for(3)
    cooperative.agents["h"].store.sync()
    restart_agents(cooperative, ["h"], 0.5, 2)
    (attempt,) = cooperative.agents["h"].agent.attempts.open.values()
    assert set(attempt._overlay.fixed) == {"b"}
    hold.release()
    assert cooperative.wait_for_commit("a", 5)


def test_returned_member_is_not_detached_on_earlier_reports(monkeypatch):
    """The reports of a neighbour with a backlog go on until after the return."""
    cooperative = TownCooperative(monkeypatch, a1=200, a2=200, a3=200)
    cooperative.move_leaves("a1", "a2")
    assert cooperative.run_until(lambda: cooperative.list_attempts() == ["batch"], 30)
    cooperative.run_for(10)
    (search,) = cooperative.agents["h"].agent.attempts.open.values()

    def send_reports(duration_s):
        for _ in range(20 * duration_s):
            cooperative.cluster.leader.leader.receive("h", Progress(search.id, waiting_for=("a3",)))
            cooperative.cluster.leader.request_step()
            cooperative.run_for(0.05)
        counters = cooperative.sum_counters()
        return counters["detached_count"], counters["reattached_count"]

    cooperative.agents["a3"].crash(cooperative.cluster.random)
    assert send_reports(8) == (1, 0)
    cooperative.agents["a3"].start()
    assert send_reports(6) == (1, 1)
    assert search.id.number in cooperative.agents["a3"].agent.attempts.open
    assert send_reports(5)[0] >= 2  # A member that stays silent after its return is detached again.


@pytest.mark.parametrize("kind", ["variant", "deferred link"])
def test_restarted_initiator_resumes_the_rest_of_a_refuted_revision(kind):
    cooperative = create_chain(has_first_link=kind == "variant")
    if kind == "variant":
        cooperative.patch_document("n0", CONTRADICTION)
        cooperative.run_for(5)
        cooperative.set_channels("n0", [1])
    else:
        cooperative.stop_agent("n1")
        cooperative.patch_document("n0", {"constraints": {"k": create_separation("x", "n1/x")}})
        cooperative.run_for(5)
        cooperative.patch_document("n0", CONTRADICTION)
        cooperative.run_for(5)
        cooperative.start_agent("n1")
    wait_for_front(cooperative)
    numbers = list_attempt_ids(cooperative)
    restart_agents(cooperative, ["n0"], 2)
    last = cooperative.agents[CHAIN[-1]].agent
    assert cooperative.run_until(lambda: last.in_force.assignment == {"x": len(CHAIN)}, 10)
    assert list_attempt_ids(cooperative) == numbers
    cooperative.check_promises()


@pytest.mark.parametrize(
    "has_restart",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="groups are not stored")
        ),
    ],
)
def test_initiator_keeps_its_attempt_at_half_of_a_split_group(has_restart):
    """The save of y needs the offline member z to move, and the save of x moves the chain."""
    cooperative = create_chain()
    cooperative.add_member(create_document("z", [1, 2], ["n0"]))
    constraints = {"z": create_separation("y", "z/x")}
    cooperative.patch_document("n0", {"cells": {"y": {"channels": [3]}}, "constraints": constraints})
    cooperative.run_for(10)
    cooperative.patch_document("n0", CONTRADICTION)
    cooperative.run_for(5)
    channel = cooperative.agents["z"].agent.in_force.assignment["x"]
    cooperative.stop_agent("z")
    cooperative.patch_document("n0", {"cells": {"y": {"channels": [channel]}}})
    cooperative.set_channels("n0", [1])
    wait_for_front(cooperative)
    front, last = (cooperative.agents[CHAIN[index]].agent for index in (FRONT_INDEX, -1))
    unsplit_numbers = set(front.attempts.open)
    if not cooperative.run_until(lambda: front.attempts.open.keys() - unsplit_numbers, 120):
        pytest.fail("the group of both saves was not split after 120 s")
    numbers = set(front.attempts.open)
    restart_agents(cooperative, ["n0"] * has_restart, 2)

    def has_committed():
        numbers.update(front.attempts.open)
        return last.in_force.assignment == {"x": len(CHAIN)}

    if not cooperative.run_until(has_committed, 120):
        pytest.fail("the save of x has not committed after 120 s")
    assert len(numbers - unsplit_numbers) == 1
