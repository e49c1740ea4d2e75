"""Small contradictions under `max_distinct` or `intermodulation` at the limits of the usage bounds."""

from itertools import combinations, product

import pytest

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Allowed, Forbidden, Intermodulation, MaxDistinct, Separation
from chanmesh.search.local_solver.lemmas import LocalCounting
from chanmesh.search.options import SearchOptions
from chanmesh.search.problem import LocalProblem
from tests.support.usage_bounds import build_site, run_audit, run_search

MAX_SLICE_COUNT = 60
"""A proxy for the ten minutes: a usage bound refutes documents of this size within 20 slices."""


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


@pytest.mark.parametrize("channel_count", [128, 129])
def test_intermodulation_over_many_channels_is_refuted(channel_count):
    """The seven gaps between eight cells must differ, so they span at least 16 + ... + 22 = 133 channels."""
    document = build_site(8, Intermodulation, 1, 3, separation=16, channel_count=channel_count)
    assert run_search(document, SearchOptions(), MAX_SLICE_COUNT) is not None


@pytest.mark.parametrize("uses_tables", [False, True])
def test_max_distinct_below_a_clique_with_different_lists_is_refuted(uses_tables):
    """Seven cells must differ, by tables or by the equivalent separations, but may use only 6 channels."""
    cells = {f"c{index}": Cell((*range(1, index), *range(index + 1, 31))) for index in range(1, 8)}
    rules = {"usage": MaxDistinct(tuple(cells), 6)}
    for pair in combinations(cells, 2):
        rows = tuple((each, each) for each in cells[pair[0]].channels if each in cells[pair[1]].channels)
        rules["-".join(pair)] = Forbidden(pair, rows) if uses_tables else Separation(pair, 1)
    document = Document("a", cells, rules)
    assert run_audit(document, run_search(document, SearchOptions(), MAX_SLICE_COUNT)) == rules.keys()


@pytest.mark.parametrize("is_allowed_table", [False, True])
def test_usage_bound_needs_a_row_for_every_common_channel(is_allowed_table):
    """Without the row (5, 5), two of the four cells can share that channel."""
    cells = {f"c{index}": Cell((index, 5, 6, 7, 8)) for index in range(4)}
    for omitted, bound_count in ((None, 1), (("c0", "c3", 5), 0)):
        rules = {"usage": MaxDistinct(tuple(cells), 3)}
        for pair in combinations(cells, 2):
            forbidden = tuple((each, each) for each in (5, 6, 7, 8) if (*pair, each) != omitted)
            rows = product(*(cells[name].channels for name in pair))
            allowed = tuple(row for row in rows if row not in forbidden)
            rules["-".join(pair)] = Allowed(pair, allowed) if is_allowed_table else Forbidden(pair, forbidden)
        problem = LocalProblem()
        problem.set_document(Document("a", cells, rules))
        lemmas = LocalCounting(problem, SearchOptions()).find_lemmas({})
        assert sum(certificate.rule is not None for _, certificate in lemmas) == bound_count
