"""The lane count that the estimate of a step's work leaves to a region."""

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Intermodulation
from tests.support.populations import create_population


def test_the_owner_of_two_full_masts_affords_wide_lanes():
    masts = [tuple(f"mast{mast}_{index}" for index in range(8)) for mast in range(2)]
    cells = {name: Cell(tuple(range(1, 25))) for mast in masts for name in mast}
    rules = {f"rule{index}": Intermodulation(mast) for index, mast in enumerate(masts)}
    population = create_population([Document("owner", cells, rules)], 8)
    assert population.compute_max_lane_count() >= 2_048
