"""Changes that fit an offline member's channel together commit beside others that need that member."""

import random
from itertools import combinations

import pytest

from chanmesh.core.leader.joint import find_cycles, iterate_rotations
from chanmesh.core.leader.subgroups import SubgroupScheduler, iterate_consecutive, iterate_subgroups
from tests.support.cooperative import Cooperative, create_document, create_separation

HUB_CHANNEL = 100


@pytest.mark.parametrize(("ring", "others"), [("abc", "m"), ("abcd", "m"), ("abc", "mnopqr")])
def test_rotation_commits_beside_changes_that_need_an_offline_hub(ring, others):
    hub = create_document("h", [HUB_CHANNEL, HUB_CHANNEL + 1], ring + others)
    hub["cells"]["x"]["current"] = HUB_CHANNEL
    members = [
        create_document(name, [index + 1], ring[index + 1 :] + others * (name == "a"), ring[:index] + "h")
        for index, name in enumerate(ring)
    ]
    cooperative = Cooperative(hub, *members, *(create_document(name, [50], (), "ah") for name in others))
    cooperative.stop_agent("h")
    for name in others:
        cooperative.set_channels(name, [HUB_CHANNEL])
    cooperative.run_for(20)
    for index, name in enumerate(ring):
        cooperative.set_channels(name, [(index + 1) % len(ring) + 1, HUB_CHANNEL])
    cooperative.run_for(120)
    revisions = {name: cooperative.agents[name].agent.in_force.revision for name in ring + others}
    assert revisions == dict.fromkeys(ring, 2) | dict.fromkeys(others, 1)
    cooperative.check_promises()


def rotate_beside_blocked_neighbours(ring, adjacent, channels):
    """Return whether `ring` rotates in 60 s, after 12 neighbours of `adjacent` have saved `channels`.

    Those also differ from the cell `y` of the ring's first member, which has only channel 70.
    """
    ring, others = list(ring), [f"m{index:02}" for index in range(12)]
    hub = create_document("h", [HUB_CHANNEL, HUB_CHANNEL + 1], ring + others)
    hub["cells"]["x"]["current"] = HUB_CHANNEL
    members = [
        create_document(
            name, [index + 1], ring[index + 1 :] + others * (name in adjacent), [*ring[:index], "h"]
        )
        for index, name in enumerate(ring)
    ]
    members[0]["cells"]["y"] = {"channels": [70], "shared_with": others}
    neighbours = [create_document(name, [50], (), [*adjacent, "h"]) for name in others]
    for document in neighbours:
        document["constraints"]["y"] = create_separation("x", f"{ring[0]}/y")
    cooperative = Cooperative(hub, *members, *neighbours)
    cooperative.stop_agent("h")
    for name in others:
        cooperative.set_channels(name, channels)
        cooperative.run_for(2)
    for index, name in enumerate(ring):
        cooperative.set_channels(name, [(index + 1) % len(ring) + 1, HUB_CHANNEL])
    is_committed = all(cooperative.wait_for_commit(name, 60) for name in ring)
    if any(cooperative.agents[name].agent.in_force.revision != 1 for name in others):
        pytest.fail("a change that needs the offline hub has committed")
    if is_committed:
        cooperative.check_promises()
    return is_committed


@pytest.mark.parametrize("ring", ["xyz", "wxyz"])
@pytest.mark.parametrize(
    ("adjacent_count", "channels"), [(1, [HUB_CHANNEL]), (2, [HUB_CHANNEL]), (1, [70, HUB_CHANNEL])]
)
@pytest.mark.slow
def test_rotation_waits_for_no_turn_beside_many_blocked_neighbours(ring, adjacent_count, channels):
    assert rotate_beside_blocked_neighbours(ring, ring[:adjacent_count], channels)


@pytest.mark.slow
def test_rotation_commits_beside_blocked_searches_that_reach_two_of_its_members():
    assert rotate_beside_blocked_neighbours("xyz", "xy", [70, HUB_CHANNEL])


@pytest.mark.parametrize(
    ("reach", "expected"),
    [
        ({"a": "b", "b": "a"}, []),
        ({"a": "b", "b": "ac", "c": "b"}, ["abc"]),
        ({"a": "bm", "b": "c", "c": "a", "m": "", "n": "a"}, ["abc"]),
        ({"a": "bm", "b": "c", "c": "a", "m": "an", "n": "m"}, ["abc", "abcmn"]),
        ({"a": "bmnopqr", "b": "c", "c": "a"} | dict.fromkeys("mnopqr", "a"), ["abc"]),
    ],
)
def test_rotations_are_the_small_cycles_with_and_without_their_trees(reach, expected):
    assert sorted({"".join(group) for group in iterate_rotations(reach)}) == expected


@pytest.mark.parametrize("seed", range(10))
def test_each_connected_subgroup_is_listed_once(seed):
    names, generator = tuple("abcdefg"), random.Random(seed)
    links = {pair for pair in combinations(names, 2) if generator.random() < 0.4}

    def build_edges(group):
        return {name: [peer for peer in group if tuple(sorted((name, peer))) in links] for name in group}

    subsets = (group for size in range(3, len(names)) for group in combinations(names, size))
    expected = [group for group in subsets if find_cycles(build_edges(group)) == [group]]
    assert sorted(iterate_subgroups(names, build_edges(names))) == sorted(expected)


def test_consecutive_changes_are_listed_if_they_are_connected_and_the_latest_first():
    edges = {"d": "c", "a": "be", "c": "de", "b": "a", "e": "ac"}
    groups = ["".join(group) for group in iterate_consecutive(tuple("dcbae"), edges)]
    assert groups == ["abe", "abce"]


@pytest.mark.parametrize("interval_s", [1, 10])
def test_every_subgroup_gets_its_turn_while_a_member_comes_and_goes(interval_s):
    scheduler, tried = SubgroupScheduler(), set()
    for now in range(60):
        component = tuple("abcdefg" if now // interval_s % 2 else "abcdefgh")
        edges = dict.fromkeys(component, component)
        for group in scheduler.list_due([component], edges, lambda _: True, now):
            scheduler.remove_group(group, now)
            tried.add(group)
    assert tried >= set(combinations("abcdefg", 3))
