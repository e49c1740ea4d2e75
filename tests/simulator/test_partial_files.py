"""P12 on random instances, if the file that replaces a lost disk has no `accepted` or `declined` section.

The loss mix and the sweep supply such files under further faults.
"""

from random import Random

import pytest

from chanmesh.checkers.problem import build_problem
from chanmesh.checkers.verify import check_relations
from chanmesh.testing.simulator.clients import remove_consent_sections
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
        cooperative.lose_disk(operator)
        if is_registry_restored:
            cooperative.restore_registry(cooperative.take_registry_backup())
        cooperative.start_agent(operator)
        cooperative.run_for(10)
        cooperative.confirm_document(operator, remove_consent_sections(documents[operator]))
        cooperative.run_for(60)
        results = {name: cooperative.read_latest(name) for name in documents}
        assert {name: result.status for name, result in results.items()} == expected_statuses, seed
        channels = [results[name].assignment[cell] for name, cell in problem.cells]
        assert list(check_relations(problem, channels)) == [], seed
