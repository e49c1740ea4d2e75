"""Small contradictions under `max_distinct` or `intermodulation` that no usage bound refutes."""

from itertools import combinations

import pytest

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Intermodulation, MaxDistinct, Separation
from chanmesh.search.options import SearchOptions
from tests.search.test_usage_bounds import build_site, run_search

MAX_SLICE_COUNT = 60
"""A proxy for the ten minutes: a usage bound refutes documents of this size within 20 slices."""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a usage bound counts only one clique")
def test_max_distinct_between_the_clique_size_and_the_chromatic_number_is_refuted():
    """Three fully joined cycles of five cells need 9 channels, and their largest clique has 6 cells."""
    names = tuple(f"c{index}" for index in range(15))
    rules = {
        f"s{first}-{second}": Separation((names[first], names[second]), 1)
        for first, second in combinations(range(15), 2)
        if first // 5 != second // 5 or second - first in (1, 4)
    }
    cells = dict.fromkeys(names, Cell(tuple(range(1, 31))))
    document = Document("a", cells, rules | {"usage": MaxDistinct(names, 8)})
    assert run_search(document, SearchOptions(), MAX_SLICE_COUNT) is not None


NO_BOUND = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a usage bound covers 128 channels")


@pytest.mark.parametrize("channel_count", [128, pytest.param(129, marks=NO_BOUND)])
def test_intermodulation_over_many_channels_is_refuted(channel_count):
    """The seven gaps between eight cells must differ, so they span at least 16 + ... + 22 = 133 channels."""
    document = build_site(8, Intermodulation, 1, 3, separation=16, channel_count=channel_count)
    assert run_search(document, SearchOptions(), MAX_SLICE_COUNT) is not None
