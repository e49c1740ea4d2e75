"""Two copies of a store of 0.7.0, which counts no commits, are also ordered by their rows of clearance."""

import pytest
from msgspec import msgpack

from chanmesh.agent.store_copy import StoreCopy
from chanmesh.clearance.rows import HEADER_KEY, Header
from chanmesh.core.agent.storage.marks import build_join_rows


def build_copy(header):
    rows = build_join_rows(bytes(32), is_first=True)
    return StoreCopy("alder", rows | ({HEADER_KEY: msgpack.encode(header)} if header else {}))


@pytest.mark.parametrize("earlier_header", [None, Header(sequence=3, version=7)])
@pytest.mark.parametrize("later_header", [Header(sequence=3, version=8), Header(sequence=4, version=7)])
def test_copy_that_lacks_a_confirmation_or_a_run_is_earlier(earlier_header, later_header):
    earlier, later = build_copy(earlier_header), build_copy(later_header)
    assert later.contains(earlier) and later.contains(later)
    assert not earlier.contains(later)
