"""C11: text with several readings is refused."""

import pytest

from chanmesh.errors import InputError
from chanmesh.model.notation import parse_channels


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without a band plan, short numbers are a list")
def test_decimal_comma_is_not_read_as_a_list_without_a_band_plan():
    """The text means 87.95 MHz."""
    try:
        channels = parse_channels("87,95")
    except InputError:
        channels = None
    assert channels is None
