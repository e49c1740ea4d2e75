"""Undecidable searches do not keep all of an agent's engines or CPU time."""

from math import inf

import pytest

from chanmesh.model.parsing import parse_document
from chanmesh.wire.control import Vote
from chanmesh.wire.peer import AttemptKind
from tests.support.cooperative import create_document, create_separation
from tests.support.slow_searches import create_slow_star


@pytest.mark.parametrize("max_search_count", [7, 6, 1])
def test_easy_changes_commit_beside_six_undecidable_ones(monkeypatch, max_search_count):
    durations_s = dict.fromkeys("abcdef", inf) | dict.fromkeys("pqr", 0)
    cooperative = create_slow_star(monkeypatch, durations_s, max_search_count=max_search_count)
    cooperative.set_channels_together({name: [2] for name in "abcdef"})
    cooperative.run_for(2)
    cooperative.set_channels_together({name: [2] for name in "pqr"})
    assert [name for name in "pqr" if not cooperative.wait_for_commit(name, 30)] == []


def test_relaxed_attempts_yield_at_an_overloaded_agent(monkeypatch):
    """Channel 2 also conflicts with the offline z, so each leaf is blocked and starts a relaxed attempt."""
    leaves = "abcdefg"
    cooperative = create_slow_star(monkeypatch, dict.fromkeys(leaves, inf), create_document("z", [2], leaves))
    hub = cooperative.agents["h"].agent

    def count_relaxed_searches():
        states = hub.attempts.open.values()
        return sum(state.is_searching and state.id.kind is AttemptKind.RELAXED for state in states)

    cooperative.stop_agent("z")
    cooperative.set_channels_together({name: [2] for name in leaves})
    if not cooperative.run_until(lambda: count_relaxed_searches() == len(leaves), 30):
        pytest.fail(f"h has {count_relaxed_searches()} relaxed searches, expected {len(leaves)}")
    hub.load.inbox_delay_s = 0.5
    assert cooperative.run_until(lambda: count_relaxed_searches() < len(leaves), 120)


def occupy_engines(monkeypatch, undecidable, **durations_s):
    durations_s |= dict.fromkeys(undecidable, inf)
    cooperative = create_slow_star(monkeypatch, durations_s, max_search_count=6)
    cooperative.set_channels_together({name: [2] for name in undecidable})
    cooperative.run_for(1)
    return cooperative


def test_long_searches_take_turns_beside_six_undecidable_ones_that_keep_their_engines(monkeypatch):
    cooperative = occupy_engines(monkeypatch, "abcdef", **dict.fromkeys("pqrs", 20))
    attempts = cooperative.agents["h"].agent.attempts.open
    numbers = set(attempts)
    cooperative.set_channels_together({name: [2] for name in "pqrs"})
    cooperative.run_for(150)
    assert [name for name in "pqrs" if cooperative.agents[name].agent.in_force.revision < 2] == []
    assert set(attempts) == numbers
    cooperative.check_promises()


@pytest.mark.slow
def test_new_change_does_not_wait_for_the_long_turns_of_undecidable_ones(monkeypatch):
    cooperative = occupy_engines(monkeypatch, "abcdefgijklmno", **dict.fromkeys("pqr", 0))
    cooperative.run_for(150)
    attempts = cooperative.agents["h"].agent.attempts.open.values()
    assert max(each.id.yield_count for each in attempts) >= 3
    for name in "pqr":
        cooperative.set_channels(name, [2])
        assert cooperative.wait_for_commit(name, 4)


def test_long_what_ifs_end_beside_six_undecidable_changes(monkeypatch):
    cooperative = occupy_engines(monkeypatch, "abcdef", **dict.fromkeys("pqrs", 12))
    what_ifs = []
    for name in "pqrs":
        document = create_document(name, [2]) | {"constraints": {"h": create_separation("x", f"h/{name}")}}
        agent = cooperative.agents[name].agent
        what_ifs.append(agent.start_what_if(agent.preview_save(parse_document(document))))
        cooperative.read_latest(name)
    assert cooperative.run_until(lambda: all(each.result for each in what_ifs), 150)
    assert {each.result.status for each in what_ifs} == {"retunes_neighbours"}


def test_long_relaxed_searches_end_at_an_overloaded_agent_beside_undecidable_ones(monkeypatch):
    durations_s = dict.fromkeys("abc", inf) | dict.fromkeys("pq", 30)
    cooperative = create_slow_star(monkeypatch, durations_s, create_document("z", [2], "abcpq"))
    cooperative.stop_agent("z")
    cooperative.agents["h"].agent.load.inbox_delay_s = 0.5
    cooperative.set_channels_together({name: [2] for name in durations_s})
    cooperative.run_for(130)
    solved = {vote.attempt for vote in cooperative.list_messages(Vote) if not vote.waiting_for}
    relaxed = {each.initiators: each.yield_count for each in solved if each.kind is AttemptKind.RELAXED}
    assert relaxed.keys() == {("p",), ("q",)}
    assert max(relaxed.values()) == 2


def test_only_relaxed_search_of_an_overloaded_agent_does_not_yield(monkeypatch):
    cooperative = create_slow_star(monkeypatch, {"a": inf}, create_document("z", [2], "a"))
    cooperative.stop_agent("z")
    cooperative.agents["h"].agent.load.inbox_delay_s = 0.5
    cooperative.set_channels("a", [2])
    cooperative.run_for(60)
    assert max(each.age_s for each in cooperative.get_leader_status().attempts) > 59
