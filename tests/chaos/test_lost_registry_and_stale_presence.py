"""A lost registry changes no result, and stale presence delays a change only briefly."""

from chanmesh.model.parsing import apply_patch, parse_document
from chanmesh.testing.simulator.scenario import ScenarioOptions, ScenarioRun
from chanmesh.testing.workloads.generate import generate_scenario
from chanmesh.wire.control import Presence


def solve_scenario(documents):
    run = ScenarioRun(documents, ScenarioOptions(seed=1))
    assert run.start_agents() and run.solve() and run.read_results()
    return run


def lose_registry(run):
    cluster = run.cluster
    cluster.leader.crash()
    cluster.registry = {}
    cluster.elect_leader(has_continuity=False)


def get_assignments(run):
    assert run.read_results()
    return [result.assignment for result in run.results]


def test_every_read_after_a_lost_registry_is_solved_on_the_same_channels():
    run = solve_scenario(generate_scenario("medium", 60, seed=1))
    assignments = get_assignments(run)
    lose_registry(run)
    answers = {operator: [] for operator in run.cluster.agents}
    for _ in range(50):
        for operator, driver in run.cluster.agents.items():
            driver.establish_read_index(lambda a=driver.agent, r=answers[operator]: r.append(a.get_result()))
        run.scheduler.run_until(run.scheduler.now + 0.1)
    run.scheduler.run_until(run.scheduler.now + 60)
    for results, assignment in zip(answers.values(), assignments, strict=True):
        assert [(result.status, result.assignment) for result in results] == [("solved", assignment)] * 50
    assert get_assignments(run) == assignments


def test_change_that_was_blocked_by_stale_presence_is_retried_soon():
    cells = {"x": {"channels": [1, 2]}}
    run = solve_scenario([parse_document({"operator": name, "cells": cells}) for name in "ab"])
    driver, scheduler = run.cluster.agents["a"], run.scheduler
    constraint = {"type": "separation", "cells": ["x", "b/x"], "distance": 1}
    driver.refresh_presence = lambda peers: None
    driver.agent.set_presence("b", Presence.OFFLINE)
    run.cluster.agents["b"].deliver = lambda sender, payload: None
    driver.save_document(apply_patch(driver.agent.document, {"constraints": {"k": constraint}}))
    assert scheduler.run_until(scheduler.now + 10, lambda: driver.agent.get_status().waiting_for == ("b",))
    del run.cluster.agents["b"].deliver
    driver.agent.set_presence("b", Presence.ONLINE)
    assert scheduler.run_until(scheduler.now + 10, lambda: run.get_epoch() == 2)
