"""Changes that fit an offline member's channel together commit beside others that need that member."""

import random
from itertools import combinations

import pytest

from chanmesh.core.leader.joint import find_cycles
from chanmesh.core.leader.subgroups import SubgroupScheduler, iterate_subgroups
from tests.core.cooperative import Cooperative, create_document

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


@pytest.mark.parametrize("seed", range(10))
def test_each_connected_subgroup_is_listed_once(seed):
    names, generator = tuple("abcdefg"), random.Random(seed)
    links = {pair for pair in combinations(names, 2) if generator.random() < 0.4}

    def build_edges(group):
        return {name: [peer for peer in group if tuple(sorted((name, peer))) in links] for name in group}

    subsets = (group for size in range(3, len(names)) for group in combinations(names, size))
    expected = [group for group in subsets if find_cycles(build_edges(group)) == [group]]
    assert sorted(iterate_subgroups(names, build_edges(names))) == sorted(expected)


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
