"""Small contradictions under `max_distinct` or `intermodulation` that no usage bound refutes."""

from itertools import combinations

import pytest

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Forbidden, Intermodulation, MaxDistinct, Separation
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


NO_CLIQUE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a table of only the common channels has distance 0"
)


@pytest.mark.parametrize("uses_tables", [False, pytest.param(True, marks=NO_CLIQUE)])
def test_max_distinct_below_a_clique_with_different_lists_is_refuted(uses_tables):
    """Seven cells must differ, by tables or by the equivalent separations, but may use only 6 channels."""
    cells = {f"c{index}": Cell((*range(1, index), *range(index + 1, 31))) for index in range(1, 8)}
    rules = {"usage": MaxDistinct(tuple(cells), 6)}
    for pair in combinations(cells, 2):
        rows = tuple((each, each) for each in cells[pair[0]].channels if each in cells[pair[1]].channels)
        rules["-".join(pair)] = Forbidden(pair, rows) if uses_tables else Separation(pair, 1)
    assert run_search(Document("a", cells, rules), SearchOptions(), MAX_SLICE_COUNT) is not None
