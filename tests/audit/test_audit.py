from itertools import combinations
from random import Random

import msgspec
import pytest

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.derivation_step import Membership, StepChecker
from chanmesh.checkers.problem import build_problem
from chanmesh.errors import ConflictError, EpochUnavailableError
from chanmesh.model.document import split_reference
from chanmesh.model.parsing import apply_patch, parse_document
from chanmesh.search.derivation import Derivation
from chanmesh.testing.simulator.scenario import ScenarioOptions, ScenarioRun
from chanmesh.testing.workloads.contradictions import CONTRADICTION_KINDS, add_contradiction
from chanmesh.testing.workloads.generate import generate_workload


def start_run(documents, seed=1):
    run = ScenarioRun(documents, ScenarioOptions(seed=seed))
    assert run.start_agents() and run.solve() and run.wait_for_verdicts()
    return run


def get_audit(run):
    leader = run.cluster.leader
    return leader.leader.get_status(leader.read_clock()).audit


def wait_for_audit(run):
    assert run.scheduler.run_until(run.scheduler.now + 300, lambda: get_audit(run).state != "running")
    return get_audit(run)


def request_audit(run):
    run.cluster.leader.leader.request_audit()
    run.cluster.leader.request_step()


def get_explanations(run):
    assert run.read_results()
    return [driver.agent.get_explanation() for driver in run.cluster.agents.values()]


def build_core_documents(explanations):
    """Rebuild a scenario from nothing but the explanations."""
    documents = {
        explanation.operator: {
            "operator": explanation.operator,
            "cells": msgspec.to_builtins(explanation.cells),
            "rules": msgspec.to_builtins(explanation.rules),
            "constraints": {},
        }
        for explanation in explanations
    }
    for explanation in explanations:
        for name, constraint in explanation.constraints.items():
            documents[explanation.operator]["constraints"][name] = msgspec.to_builtins(constraint)
    return list(documents.values())


def build_triangle():
    """Three operators with two channels that must all differ, and a bystander."""
    documents = [
        {
            "operator": name,
            "cells": {"x": {"channels": [1, 2], "shared_with": [previous]}, "spare": {"channels": [7, 8]}},
            "constraints": {"k": {"type": "separation", "cells": ["x", f"{following}/x"], "distance": 1}},
        }
        for previous, name, following in ("cab", "abc", "bca")
    ]
    documents.append({"operator": "d", "cells": {"y": {"channels": [1]}}})
    return [parse_document(document) for document in documents]


@pytest.mark.parametrize("kind", CONTRADICTION_KINDS)
def test_refutation_is_verified_and_the_explanations_form_a_contradiction(kind):
    documents = add_contradiction(generate_workload("medium", 40, 3), kind, seed=5, span=5)
    run = start_run(documents)
    audit = wait_for_audit(run)
    assert (audit.state, audit.failed_at) == ("verified", None) and audit.depth > 1
    explanations = get_explanations(run)
    assert all(explanation.is_complete for explanation in explanations)
    assert solve_with_cadical(build_problem(build_core_documents(explanations))).status == "unsatisfiable"
    assert sum(bool(explanation.cells) for explanation in explanations) < len(documents) / 2


def test_explanation_names_only_own_entries_and_the_neighbours_to_call():
    run = start_run(build_triangle())
    wait_for_audit(run)
    first, _, _, bystander = get_explanations(run)
    assert (list(first.cells), list(first.constraints), first.neighbours) == (["x"], ["k"], ("b", "c"))
    (declared,) = first.neighbour_constraints
    assert (declared.operator, split_reference(declared.constraint.cells[1])) == ("c", ("a", "x"))
    assert (bystander.cells, bystander.neighbours, bystander.is_complete) == ({}, (), True)


def test_audit_completes_while_participants_restart():
    run = start_run(build_triangle())
    wait_for_audit(run)
    request_audit(run)
    for operator in "abcab":
        run.scheduler.run_until(run.scheduler.now + 0.06)
        run.cluster.agents[operator].crash(Random(1))
        run.cluster.agents[operator].start()
    audit = wait_for_audit(run)
    assert audit.state == "verified" and audit.round > 1
    assert [list(explanation.cells) for explanation in get_explanations(run)] == [["x"], ["x"], ["x"], []]


def test_audit_does_not_wait_for_a_proof_that_ends_meanwhile():
    rules = {"r": {"type": "separation", "cells": ["x", "y"], "distance": 1}}
    cells = {"x": {"channels": [1]}, "y": {"channels": [1]}}
    documents = [parse_document({"operator": name, "cells": cells}) for name in "ab"]
    run = start_run(documents)
    leader = run.cluster.leader.leader
    for document in documents:
        run.cluster.agents[document.operator].save_document(apply_patch(document, {"rules": rules}))
    assert run.scheduler.run_until(run.scheduler.now + 60, lambda: leader.get_status(0).refuted == ("a", "b"))
    run.cluster.agents["b"].crash(Random(1))
    request_audit(run)
    run.scheduler.run_until(run.scheduler.now + 10)
    assert get_audit(run).state == "running"
    leader.remove_member("b")
    run.cluster.leader.request_step()
    audit = wait_for_audit(run)
    assert audit.state == "verified" and audit.round > 1


@pytest.mark.parametrize("operator", "abc")
def test_audit_fails_at_a_step_that_does_not_follow(operator):
    run = start_run(build_triangle())
    wait_for_audit(run)
    rows = run.cluster.agents[operator].store.rows
    for key in [key for key in rows if "/log/" in key]:
        derivation = msgspec.msgpack.decode(rows[key], type=Derivation)
        # Without its constraints or its premises, a step no longer follows.
        change = {"peers": ()} if derivation.peers else {"premises": ()}
        rows[key] = msgspec.msgpack.encode(msgspec.structs.replace(derivation, **change))
    request_audit(run)
    audit = wait_for_audit(run)
    assert (audit.state, audit.failed_at) == ("failed", operator)
    run.scheduler.run_until(run.scheduler.now + 60)
    request_audit(run)
    assert wait_for_audit(run).state == "verified", "the failed proof was not derived again"


def test_solved_epoch_has_no_refutation_and_frees_the_logs():
    documents = build_triangle()
    run = start_run(documents)
    wait_for_audit(run)
    run.cluster.agents["a"].save_document(apply_patch(documents[0], {"constraints": {"k": None}}))
    run.scheduler.run_until(run.scheduler.now + 60)
    assert run.read_results() and get_audit(run) is None
    assert run.cluster.agents["a"].agent.in_force.revision == 2
    with pytest.raises(ConflictError, match="leaves out no refuted revision"):
        run.cluster.leader.leader.request_audit()
    for driver in run.cluster.agents.values():
        assert not any(key.startswith("attempt/") for key in driver.store.rows)
        with pytest.raises(EpochUnavailableError):
            driver.agent.get_explanation()


@pytest.mark.parametrize(
    ("definition", "boundaries", "is_valid"),
    [
        ({"type": "separation", "distance": 3}, (9, 13), True),
        ({"type": "separation", "distance": 3}, (8, 13), False),
        ({"type": "separation", "distance": 3}, (9, 14), False),
        ({"type": "offset", "distance": 5}, (0, 5, 7, 15, 17, 2**31), True),
        ({"type": "offset", "distance": 5}, (0, 6), False),
        ({"type": "forbidden", "tuples": [[10, 4], [11, 4], [11, 5]]}, (4, 5), True),
        ({"type": "forbidden", "tuples": [[10, 4], [11, 4], [11, 5]]}, (4, 6), False),
        ({"type": "allowed", "tuples": [[10, 4], [12, 5]]}, (5, 2**31), True),
        ({"type": "allowed", "tuples": [[10, 4], [12, 5]]}, (4, 2**31), False),
    ],
)
def test_checker_accepts_exactly_the_channels_without_support(definition, boundaries, is_valid):
    checker = StepChecker({"operator": "a", "cells": {"x": {"channels": [10, 11]}}})
    checker.add_constraint("k", "x", "b/y", definition, is_own_first=True)
    checker.start_step([[[Membership("b/y", boundaries)]]], ["k"])
    assert checker.continue_step() is is_valid


def test_checker_finishes_a_step_that_exceeds_many_conflict_budgets():
    """Ten cells on nine channels. MiniSat alone had no verdict after 299 calls."""
    cells = {f"c{index}": {"channels": list(range(9))} for index in range(10)}
    rules = {
        "-".join(pair): {"type": "separation", "cells": list(pair), "distance": 1}
        for pair in combinations(cells, 2)
    }
    checker = StepChecker({"operator": "a", "cells": cells, "rules": rules})
    checker.start_step([[]], checker.rule_keys)
    assert any(checker.continue_step() for _ in range(100))
    assert set(checker.find_core(set(checker.rule_keys))) == set(checker.rule_keys)
