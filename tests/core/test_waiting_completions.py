"""A completion waits at a cell that the search has not settled, and follows the search's candidate."""

import pytest

from chanmesh.core.agent.attempt import search_pool
from chanmesh.core.agent.batch import completion_scheduler
from chanmesh.core.agent.batch.completion import Completion
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import SearchOutput
from tests.support.batches import (
    create_country,
    get_result,
    list_rural_names,
    start_first_night,
    wait_until_solved,
)
from tests.support.cooperative import create_document

CHAIN = "abcd"
CURRENT = {"a": 1, "b": 1, "c": 2, "d": 3}


class ScriptedNight:
    """A first night with a chain of cells, of which a and b conflict. The test sets the chain's candidate."""

    def __init__(self, monkeypatch):
        self.unsettled, self._candidates = set(CHAIN), {}
        self.set_candidates(**CURRENT)
        night = self

        class ScriptedSearch:
            def __init__(self, operator, *arguments):
                self._operator, self._engine = operator, SearchEngine(operator, *arguments)
                self._step_count, self.is_consistent = 0, False

            @property
            def values(self):
                return night._candidates[self._operator]

            def list_unsettled_cells(self):
                return {"x"} if self._operator in night.unsettled else set()

            def step(self, now):
                self._step_count += 1  # The core takes a wake-up at `now` as progress.
                return SearchOutput(wake_at=now + self._step_count % 2 / 5)

            def __getattr__(self, name):
                return getattr(self._engine, name)

        def create_search(operator, *arguments):
            return (ScriptedSearch if operator in CURRENT else SearchEngine)(operator, *arguments)

        monkeypatch.setattr(search_pool, "SearchEngine", create_search)
        documents = create_country()
        for index, name in enumerate(CHAIN):
            earlier, later = list(CHAIN[:index][-1:]), list(CHAIN[index + 1 :][:1])
            documents.append(create_document(name, [1, 2, 3, 4], earlier, differs_from=later))
            documents[-1]["cells"]["x"]["current"] = CURRENT[name]
        self.cooperative = start_first_night(documents)
        assert wait_until_solved(self.cooperative, list_rural_names(), 10)

    def set_candidates(self, **channels):
        self._candidates |= {name: {"x": channel} for name, channel in channels.items()}

    def solve_all_but_d(self):
        """The move of b needs that of c, and then of d. The search is 40 s old."""
        self.cooperative.run_for(40)
        self.set_candidates(b=2, c=3, d=4)
        self.unsettled = {"d"}

    def list_channels(self):
        return [get_result(self.cooperative, name).assignment["x"] for name in CHAIN]

    def count_completions(self):
        return self.cooperative.sum_counters()["completion_count"]

    def list_attempt_kinds(self):
        return sorted(each.kind for each in self.cooperative.get_leader_status().attempts)


@pytest.fixture
def night(monkeypatch):
    """Its one member counts as the thousand of a large batch."""
    monkeypatch.setattr(completion_scheduler.CompletionScheduler, "_get_member_count", lambda _: 1_000)
    night = ScriptedNight(monkeypatch)
    night.solve_all_but_d()
    return night


def test_one_completion_waits_for_an_unsolved_town_and_commits_with_it(night):
    night.cooperative.run_for(30)
    assert (night.count_completions(), night.list_attempt_kinds()) == (1, ["batch", "completion"])
    night.unsettled = set()
    assert wait_until_solved(night.cooperative, CHAIN, 1.5)
    assert (night.count_completions(), night.list_channels()) == (1, [1, 2, 3, 4])
    night.cooperative.check_promises()


def test_waiting_completion_follows_a_new_candidate_and_undoes_its_moves(night):
    night.cooperative.run_for(10)
    night.unsettled = {"b", "c", "d"}
    night.set_candidates(b=4, c=2)
    night.cooperative.run_for(1)
    night.unsettled = {"d"}
    assert wait_until_solved(night.cooperative, CHAIN, 1.5)
    assert (night.count_completions(), night.list_channels()) == (1, [1, 4, 2, 3])
    night.cooperative.check_promises()


def test_waiting_completion_yields_after_a_timeout_that_grows_with_the_search(night):
    def list_completions():
        return [
            each.id for each in night.cooperative.get_leader_status().attempts if each.kind == "completion"
        ]

    night.cooperative.run_for(5)
    (first,) = list_completions()
    assert not night.cooperative.run_until(lambda: first not in list_completions(), 56)
    assert night.cooperative.run_until(lambda: first not in list_completions(), 10)
    assert night.cooperative.run_until(list_completions, 10)
    (second,) = list_completions()
    assert not night.cooperative.run_until(lambda: list_completions() != [second], 120)


def test_later_completion_has_the_higher_number(night):
    driver = night.cooperative.agents["a"]
    batches, now = driver.agent.attempts.batches, driver.read_clock()
    earlier = batches.rank_completion(2**56 - 1, batches.notice.number, now)
    assert earlier < batches.rank_completion(0, batches.notice.number, now + 4)


def test_member_starts_no_probe_while_its_completion_waits(night):
    assert not night.cooperative.run_until(lambda: "change" in night.list_attempt_kinds(), 60)


def test_completion_of_a_small_batch_yields_soon(monkeypatch):
    night = ScriptedNight(monkeypatch)
    night.solve_all_but_d()
    night.cooperative.run_for(8)
    assert night.count_completions() >= 2


def test_waiting_completion_is_stepped_only_for_its_reports(night, monkeypatch):
    night.cooperative.run_for(10)
    steps, follow_search = [], Completion._follow_search
    monkeypatch.setattr(Completion, "_follow_search", lambda *each: steps.append(1) or follow_search(*each))
    night.cooperative.run_for(10)
    assert 0 < len(steps) <= 10


def test_completion_covers_the_cells_beside_its_moves_once_it_lasts(night):
    def covers_cell_of_d():
        agent = night.cooperative.agents["d"].agent
        (completion,) = [each for each in agent.attempts.open.values() if isinstance(each, Completion)]
        scheduler = agent._batch._completions
        scheduler._stepped_at = night.cooperative.agents["d"].read_clock()
        return scheduler._covers_cells(completion, {"x"})

    assert night.cooperative.run_until(lambda: len(night.cooperative.agents["d"].agent.attempts.open) > 1, 5)
    assert not covers_cell_of_d()
    night.cooperative.run_for(3)
    assert covers_cell_of_d()
