"""P12 on random instances, if the file that replaces a lost disk has no `accepted` or `declined` section.

`test_partial_file_seeds.py` supplies such files under the faults of the loss mix.
"""

from random import Random

import pytest

from chanmesh.checkers.problem import build_problem
from chanmesh.checkers.verify import check_relations
from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.model.parsing import parse_document
from chanmesh.testing.simulator.instances import InstanceGenerator
from chanmesh.testing.simulator.oracle import is_satisfiable
from tests.support.cooperative import Cooperative


def iterate_acceptors():
    for seed in range(60):
        documents = InstanceGenerator(Random(seed)).documents
        acceptors = [name for name, document in documents.items() if document.get("accepted")]
        if acceptors and is_satisfiable(documents.values()):
            yield seed, documents, acceptors[0]


@pytest.mark.parametrize("is_registry_restored", [False, True])
def test_accepted_constraints_hold_after_a_file_without_them(is_registry_restored):
    cases = list(iterate_acceptors())
    assert len(cases) >= 10
    for seed, documents, operator in cases:
        cooperative, problem = Cooperative(*documents.values()), build_problem(documents.values())
        expected_statuses = {name: cooperative.read_latest(name).status for name in documents}
        cooperative.stop_agent(operator, {})
        if is_registry_restored:
            cooperative.replace_registry(cooperative.cluster.registry | {RESTORED_KEY: b""})
        cooperative.start_agent(operator)
        driver = cooperative.agents[operator]
        document = parse_document(documents[operator] | {"accepted": {}, "declined": {}})
        driver.agent.save_document(document, keeps_consent=True, keeps_refusals=True)
        driver.request_step()
        cooperative.run_for(60)
        results = {name: cooperative.read_latest(name) for name in documents}
        assert {name: result.status for name, result in results.items()} == expected_statuses, seed
        channels = [results[name].assignment[cell] for name, cell in problem.cells]
        assert list(check_relations(problem, channels)) == [], seed
