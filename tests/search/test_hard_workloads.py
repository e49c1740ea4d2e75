"""The hardest solvable workloads miss the ten minutes
(journal/bugs/search/hard-workloads-miss-ten-minutes.md)."""

import pytest

from chanmesh.testing.workloads.regions.kinds import generate_embedding
from tests.support.search_network import SearchNetwork
from tests.support.search_scenarios import assert_solution

TIMEOUT_S = 4
"""In simulated time. It is only a proxy: the promise is 600 s for a network with ten cities."""


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the search of a dense city converges too slowly"
)
def test_dense_city_is_solved_from_nothing():
    workload, _ = generate_embedding("city-buildings", None, 41)
    network = SearchNetwork(workload.documents, step_s=0.02).start()
    assert network.run(TIMEOUT_S) == "solved"
    assert_solution(workload.documents, network.get_values())
