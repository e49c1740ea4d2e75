"""A local problem that is hard only beside an offline member's channels ends when that member returns."""

from chanmesh.core.agent.attempt import state
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import SearchOutput
from tests.support.cooperative import Cooperative, create_document


def test_endless_local_solve_restarts_when_a_fixed_member_returns(monkeypatch):
    cooperative = Cooperative(create_document("a", [2], differs_from="z"), create_document("z", [1], "a"))
    cooperative.set_channels("z", [1, 3])
    cooperative.run_for(5)
    cooperative.stop_agent("z")
    cooperative.run_for(5)
    step, attempts = SearchEngine.step, cooperative.agents["a"].agent.attempts.open
    hard_numbers = set()

    def step_endlessly_in_first_attempt(engine, now):
        if not hard_numbers:
            hard_numbers.update(attempts)
        return SearchOutput(wake_at=now) if hard_numbers & attempts.keys() else step(engine, now)

    monkeypatch.setattr(SearchEngine, "step", step_endlessly_in_first_attempt)
    monkeypatch.setattr(state, "RETURNED_PEER_TIMEOUT_S", 2.0)
    cooperative.set_channels("a", [1])
    cooperative.run_for(2)
    cooperative.start_agent("z")
    assert cooperative.wait_for_commit("a", 30)
