"""C11: text with several readings is refused."""

import pytest

from chanmesh.errors import InputError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.notation import NumberFormat, format_channels, parse_channels


def test_decimal_comma_is_not_read_as_a_list_without_a_band_plan():
    """The text means 87.95 MHz."""
    try:
        channels = parse_channels("87,95")
    except InputError:
        channels = None
    assert channels is None


@pytest.mark.parametrize("text", ["87,90", "87,95; 88,95", "70,75, 80,85"])
def test_error_names_both_readings(text):
    with pytest.raises(InputError, match=r"2 readings.*--comma"):
        parse_channels(text)


def test_pair_that_is_a_frequency_of_the_band_plan_is_refused():
    numbers = NumberFormat(BandPlan(10_000, (Band(1, 99),), 36_000_000))
    with pytest.raises(InputError, match=r"write 36\.40 or 36, 40"):
        parse_channels("36,40", numbers)
    assert parse_channels("87,95", numbers) == [87, 95]


def test_explicit_lists_are_accepted():
    assert parse_channels("87,95", NumberFormat(comma="list")) == [87, 95]
    for text in ("87, 95", "[87,95]", "87;95", format_channels([87, 95])):
        assert parse_channels(text) == [87, 95]
    assert parse_channels("80,85,90") == [80, 85, 90]


def test_decimal_comma_below_the_vhf_band_is_refused_without_a_band_plan():
    """The text means 27.55 MHz."""
    with pytest.raises(InputError):
        parse_channels("27,55")
