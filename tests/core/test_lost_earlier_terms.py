"""The accepted terms of an edited constraint bind after lost disks."""

import pytest

from tests.core.test_superseded_terms import assert_earlier_distance, create_cooperative, declare_distance

NO_RECORD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no disk lists the earlier terms")


@pytest.mark.parametrize("operators", ["a", "b", pytest.param("ab", marks=NO_RECORD)])
def test_accepted_terms_bind_after_lost_disks(operators):
    cooperative = create_cooperative()
    declare_distance(cooperative, 2)
    for operator in operators:
        cooperative.stop_agent(operator, {})
    for operator in operators:
        cooperative.start_agent(operator)
        cooperative.clients.supply_lost_document(operator)
    cooperative.run_for(30)
    assert_earlier_distance(cooperative, 3)
