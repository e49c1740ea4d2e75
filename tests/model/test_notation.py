# ruff: noqa: RUF001
import random
import re
from dataclasses import replace

import pytest

from chanmesh.errors import InputError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.notation import (
    NumberFormat,
    build_relation,
    describe_relation,
    format_channels,
    parse_channel,
    parse_channels,
    split_cell_names,
)
from chanmesh.model.rules import Allowed, Separation

PLAN = BandPlan(12_500, (Band(32_780, 32_799), Band(284_000, 296_000, 800)))
PLANNED = NumberFormat(PLAN)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("1,6,11", [1, 6, 11]),
        ("11,6,1", [11, 6, 1]),
        ("01,06", [1, 6]),
        ("1 6 11", [1, 6, 11]),
        ("36,40", [36, 40]),
        ("3550,3560", [3550, 3560]),
        ("36,40,100,104", [36, 40, 100, 104]),
        ("149,153,157", [149, 153, 157]),
        ("100,200,300,400", [100, 200, 300, 400]),
        ("100-101,120", [100, 101, 120]),
        ("120-121,100-101", [120, 121, 100, 101]),
        ("450, 125", [450, 125]),
        ("[450,125]", [450, 125]),
        ("450\n125", [450, 125]),
        ("7,00", [7]),
        ("7,00; 9,00", [7, 9]),
        ("450,000,000", [450_000_000]),
        ("450 000", [450_000]),
        ("１，２、３；５～７", [1, 2, 3, 5, 6, 7]),
        ("36-48 step 4, 1 to 2", [36, 40, 44, 48, 1, 2]),
    ],
)
def test_text_with_one_reading_is_parsed(text, expected):
    assert parse_channels(text) == expected


@pytest.mark.parametrize("numbers", [NumberFormat(), PLANNED])
@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("145,612500", "145.612500 or 145, 612500"),
        ("145,5", "145.5 or 145, 5"),
        ("7,0", "7.0 or 7, 0"),
        ("450,125", "450.125 or 450125 or 450, 125"),
        ("４５０，１２５", "450125 or 450, 125"),
        ("450,125, 450,150", "450125, 450150 or 450, 125, 450, 150"),
        ("450,125 450,150", "450125 450150 or"),
        ("450,125-450,150", "450125-450150 or 450, 125-450, 150"),
        ("450,125-460,150", "450125-460150 or"),
        ("450 125", "450125 or 450, 125"),
        ("450\N{NARROW NO-BREAK SPACE}125", "450125 or 450, 125"),
        ("1 250 1 275", "1250; 1275 or 1, 250, 1, 275"),
        ("145,212,500", "145212500 or 145, 212, 500"),
        ("2,229,366", "2229366 or 2, 229, 366"),
        ("3,55 GHz", "3.55 GHz or 3, 55 GHz"),
        ("3,550.0 MHz", "3550.0 MHz or 3, 550.0 MHz"),
        ("3550, 3560 MHz, 3.57 GHz", "3550 GHz or 3550 MHz"),
    ],
)
def test_text_with_several_readings_is_refused_with_each_named(text, expected, numbers):
    with pytest.raises(InputError, match=f"readings; write .*{re.escape(expected)}"):
        parse_channels(text, numbers)


def test_no_formatted_number_is_read_as_another():
    generator = random.Random(1)
    for _ in range(2_000):
        base = generator.randrange(40, 10 ** generator.randint(2, 7))
        expected = [25 * (base + index) for index in range(generator.randint(1, 3))]
        group_separator, list_separator = generator.choice(", ."), generator.choice([", ", "; ", " ", ";"])
        text = list_separator.join(f"{number:,}".replace(",", group_separator) for number in expected)
        try:
            assert parse_channels(text) == expected, text
        except InputError as error:
            assert text in str(error)


@pytest.mark.parametrize(
    ("text", "comma", "expected"),
    [
        ("450,125, 450,150", "thousands", [450_125, 450_150]),
        ("450,125-450,127", "thousands", [450_125, 450_126, 450_127]),
        ("450,125", "list", [450, 125]),
        ("7,0; 9,0", "decimal", [7, 9]),
    ],
)
def test_stated_comma_meaning_selects_the_reading(text, comma, expected):
    assert parse_channels(text, NumberFormat(comma=comma)) == expected


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("409.7625 MHz", [32_781]),
        ("409762.5kHz; 3.55 ghz", [32_781, 284_000]),
        ("3550000000 Hz, 3,560,000,000 Hz", [284_000, 284_800]),
        ("409.750,409.7625 MHz", [32_780, 32_781]),
        ("４０９．７６２５㎒", [32_781]),
        ("409.75-409.8 MHz step 25 kHz", [32_780, 32_782, 32_784]),
        ("3550 MHz - 3590 MHz step 20", [284_000, 285_600, 287_200]),
        ("409.975 MHz-3.56 GHz", [32_798, 32_799, 284_000, 284_800]),
        ("32780-32781", [32_780, 32_781]),
        ("32799-284800", [32_799, 284_000, 284_800]),
        ("3545-3565 MHz", [284_000, 284_800]),
        ("409.76249999999993 MHz", [32_781]),
        ("32780.999999999996", [32_781]),
    ],
)
def test_frequencies_are_converted_exactly(text, expected):
    assert parse_channels(text, PLANNED) == expected


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("409.76 MHz", "between 409.75 MHz and 409.7625 MHz"),
        ("3555 MHz", "outside the band plan"),
        ("3550", "3550 MHz is channel 284000"),
        ("409.7625", "has no unit"),
        ("284000-284801", "channel 284801"),
        ("3540-3560 MHz", "3540 MHz is outside the band plan"),
        ("3551-3559 MHz", "has no channel of the band plan"),
        ("3560-3550 MHz", "descending"),
        ("409.7625005 MHz", "not a whole number of hertz"),
        ("3550-3560 MHz step 5 MHz", "channel 284400"),
        ("3550-3580 MHz step 20 MHz", "not a whole number of steps"),
        ("32780-32784 step 0", "not a whole number of steps"),
        ("32780-32784 step 25 kHz", "write both units"),
        ("32780\N{SUPERSCRIPT ONE}", "cannot read"),
        ("3.55E+09 Hz", "scientific notation"),
        ("1月5日", "to a date"),
    ],
)
def test_invalid_frequency_is_refused_with_the_cause(text, expected):
    with pytest.raises(InputError, match=expected):
        parse_channels(text, PLANNED)


def test_frequency_without_a_band_plan_is_refused():
    with pytest.raises(InputError, match="needs the cooperative's band plan"):
        parse_channels("3550 MHz, 3560 MHz")


def test_number_that_is_both_a_channel_and_a_frequency_is_refused():
    numbers = NumberFormat(BandPlan(100_000, (Band(0, 205),), origin_hz=87_500_000))
    with pytest.raises(InputError, match=r"write \[100\] for the channel at 97.5 MHz, or 100 MHz"):
        parse_channels("100", numbers)
    assert parse_channels("[100]", numbers) == [100]
    assert parse_channels("100 MHz", numbers) == [125]


def test_single_value_may_have_a_decimal_comma():
    megahertz = replace(PLANNED, unit="MHz")
    assert parse_channel("current", "409,7625", megahertz) == 32_781
    with pytest.raises(InputError, match=r"write 409\.775 or 409775"):
        parse_channel("current", "409,775", megahertz)


def test_distances_and_tuples_take_units():
    def parse_parameter(type_name, name, text):
        return build_relation(type_name, ("a", "b"), {name: text}, PLANNED)[name]

    assert parse_parameter("offset", "distance", "12,5 kHz") == 1
    assert parse_parameter("separation", "distance", "30 kHz") == 3
    assert parse_parameter("allowed", "tuples", "(409.75, 3550 MHz)") == [[32_780, 284_000]]
    with pytest.raises(InputError, match=r"30 kHz is not a multiple of the band plan's unit, 12\.5 kHz"):
        parse_parameter("offset", "distance", "30 kHz")
    assert describe_relation(Separation(("a", "b"), 3), PLAN) == "separation, distance 37.5 kHz"
    assert describe_relation(Allowed(("a",), ((32_780,),)), PLAN) == "allowed, tuples 409.75 MHz"


def test_formatted_channels_are_read_back():
    generator = random.Random(2)
    valid = list(PLAN.list_channels(0, 300_000))
    for _ in range(500):
        channels = generator.sample(valid, generator.randint(1, len(valid)))
        assert parse_channels(format_channels(channels, PLAN), PLANNED) == sorted(channels)
        channels = generator.sample(range(10 ** generator.randint(1, 6)), generator.randint(1, 4))
        assert parse_channels(format_channels(channels)) == sorted(channels)


def test_full_width_comma_separates_cell_names_unless_a_name_contains_it():
    assert split_cell_names("东，西、南") == ["东", "西", "南"]
    assert split_cell_names("东，西; 南", {"东，西"}) == ["东，西", "南"]
