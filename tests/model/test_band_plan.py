import random
from pathlib import Path
from random import Random

import msgspec
import pytest

from chanmesh.errors import InputError
from chanmesh.model.band_plan import Band, BandPlan, check_document, load_band_plan, parse_band_plan
from chanmesh.model.document import Cell, Document
from chanmesh.model.frequencies import UNIT_EXPONENTS, format_frequency, parse_frequency
from chanmesh.model.notation import NumberFormat, parse_channels
from chanmesh.model.rules import Forbidden

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "band-plan.toml"
KILOHERTZ_PLAN = BandPlan(1_000, (Band(450_000, 450_100, 25),))


def test_example_converts_frequencies_exactly():
    plan = load_band_plan(EXAMPLE_PATH)
    assert plan == BandPlan(12_500, (Band(32_780, 32_799), Band(284_400, 295_600, 800)))
    assert plan.convert_frequency(parse_frequency("409.7625 MHz")) == 32_781
    assert plan.convert_frequency(parse_frequency("3555000000 Hz")) == 284_400
    assert plan.format_channel(32_781) == "409.7625 MHz"
    assert plan.format_channel(284_400, "GHz") == "3.555 GHz"
    assert parse_channels("3600-3610 MHz", NumberFormat(plan)) == [plan.convert_frequency(3_605_000_000)]
    valid = [channel for channel in range(300_000) if plan.has_channel(channel)]
    assert valid == [*range(32_780, 32_800), *range(284_400, 295_601, 800)]


def test_origin_shifts_channels_but_not_steps():
    band = {"first": "2412 MHz", "last": 11, "step": "25 MHz"}
    plan = parse_band_plan({"unit_hz": 5_000_000, "origin_hz": 2_407_000_000, "bands": [band]})
    assert plan.bands == (Band(1, 11, 5),)
    assert plan.format_channel(6) == "2437 MHz"


def test_encoded_plan_is_a_valid_file():
    plan = load_band_plan(EXAMPLE_PATH)
    assert parse_band_plan(msgspec.json.decode(msgspec.json.encode(plan))) == plan


def test_frequency_text_round_trips():
    generator = random.Random(1)
    for _ in range(500):
        frequency_hz = generator.randrange(10**6) * 10 ** generator.randrange(7)
        for unit in (None, *UNIT_EXPONENTS):
            assert parse_frequency(format_frequency(frequency_hz, unit)) == frequency_hz


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"unit": 5}, "unknown field 'unit'; did you mean 'unit_hz'?"),
        ({"unit_hz": 0}, "unit_hz is 0"),
        ({"unit_hz": True}, "unit_hz is true"),
        ({"display_unit": "THz"}, "display_unit is 'THz'"),
        ({"bands": []}, "expected 1 to 1024 bands"),
        ({"bands": [{"first": 1}]}, "bands[0]: missing required field 'last'"),
        ({"bands": [{"first": 409.75, "last": 410}]}, "bands[0]: first is 409.75"),
        ({"bands": [{"first": "409.7625 MHz", "last": "410 MHz"}]}, "between 409.762 MHz and 409.763 MHz"),
        ({"bands": [{"first": 1, "last": 4, "step": 2}]}, "last must be first plus a multiple of step"),
        ({"bands": [{"first": 5, "last": 9}, {"first": 1, "last": 5}]}, "bands overlap"),
    ],
)
def test_invalid_plan_is_refused(fields, expected):
    with pytest.raises(InputError, match=r"^plan\.toml: ") as raised:
        parse_band_plan({"unit_hz": 1_000, "bands": [{"first": 1, "last": 2}], **fields}, "plan.toml")
    assert expected in str(raised.value)


@pytest.mark.parametrize("cell", [Cell((450,)), Cell((450_000,), current=450)])
def test_megahertz_in_a_kilohertz_plan_is_refused_with_the_channel_number(cell):
    with pytest.raises(InputError, match=r"^cells\.north: channel 450 .*450 MHz is channel 450000"):
        check_document(KILOHERTZ_PLAN, Document("alder", {"north": cell}))


def test_tuple_outside_the_plan_is_refused():
    document = Document("alder", {"north": Cell((450_000,))}, {"r1": Forbidden(("north",), ((450_010,),))})
    with pytest.raises(InputError, match=r"^rules\.r1: channel 450010"):
        check_document(KILOHERTZ_PLAN, document)


def test_only_changed_entries_are_checked():
    previous = Document("alder", {"north": Cell((1,)), "south": Cell((2,))})
    check_document(KILOHERTZ_PLAN, Document("alder", {**previous.cells, "south": Cell((450_025,))}), previous)
    with pytest.raises(InputError, match=r"^cells\.south"):
        check_document(KILOHERTZ_PLAN, Document("alder", {**previous.cells, "south": Cell((3,))}), previous)


def test_withdrawn_channel_is_the_lowest_that_enumeration_finds():
    generator = random.Random(0)

    def draw_plan():
        starts_and_steps = [(start, generator.choice([1, 1, 2, 3])) for start in (0, 13)]
        bands = [Band(start, start + step * generator.randrange(5), step) for start, step in starts_and_steps]
        return BandPlan(1, tuple(bands))

    for _ in range(2_000):
        old, new = draw_plan(), draw_plan()
        expected = min(set(old.list_channels(0, 30)) - set(new.list_channels(0, 30)), default=None)
        assert new.find_withdrawn_channel(old) == expected


def draw_interleaved_plan(random):
    bands, used = [], set()
    for _ in range(random.randint(1, 8)):
        first, step = random.randrange(30), random.randint(1, 6)
        channels = range(first, first + step * random.randint(1, 9), step)
        if used.isdisjoint(channels):
            used.update(channels)
            bands.append({"first": first, "last": channels[-1], "step": step})
        else:
            with pytest.raises(InputError, match="bands overlap"):
                parse_band_plan(
                    {"unit_hz": 1, "bands": [*bands, {"first": first, "last": channels[-1], "step": step}]}
                )
    return parse_band_plan({"unit_hz": 1, "bands": bands}), used


def test_interleaved_bands_agree_with_the_set_of_their_channels():
    random, interleaved_count = Random(1), 0
    for _ in range(400):
        (plan, channels), (previous, previous_channels) = (draw_interleaved_plan(random) for _ in range(2))
        interleaved_count += len(plan.layers) > 1
        assert {each for each in range(90) if plan.has_channel(each)} == channels
        assert list(plan.list_channels(5, 40)) == sorted(each for each in channels if 5 <= each <= 40)
        assert list(plan.intersect_plan(previous).list_channels(0, 90)) == sorted(
            channels & previous_channels
        )
        assert plan.last_channel == max(channels)
        assert plan.find_withdrawn_channel(previous) == min(previous_channels - channels, default=None)
    assert interleaved_count > 100


def test_two_rasters_of_a_billion_channels_cover_the_plan_that_they_replace():
    bands = [{"first": first, "last": first + 2 * 10**9, "step": 2} for first in (0, 1)]
    plan = parse_band_plan({"unit_hz": 1, "bands": bands})
    previous = parse_band_plan({"unit_hz": 1, "bands": [{"first": 0, "last": 2 * 10**9 + 2}]})
    assert plan.find_withdrawn_channel(previous) == 2 * 10**9 + 2
    assert previous.find_withdrawn_channel(plan) is None


def test_too_many_interleaved_bands_are_refused():
    bands = [{"first": first, "last": first + 17, "step": 17} for first in range(17)]
    with pytest.raises(InputError, match="17 bands interleave at"):
        parse_band_plan({"unit_hz": 1, "bands": bands})
