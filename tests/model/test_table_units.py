"""A number without a unit is refused if its title, its header or the other tables may give it one."""

import pytest

from chanmesh.errors import InputError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.notation import NumberFormat
from chanmesh.model.tables import ColumnMapping, merge_tables, parse_table
from tests.support.tables import PLAN, SAVED, merge_texts

RULES = "rule,type,cells,distance\nr,separation,a;b,4"
WIFI_PLAN = BandPlan(5_000_000, (Band(149, 165, 4), Band(191, 423, 4)), 5_000_000_000)


def read_distance_without_plan(text):
    return merge_tables(SAVED, [parse_table(text, "plan.csv")]).rules["r"].distance


@pytest.mark.parametrize(
    "title",
    [
        *(
            "Distances in megacycles",
            "Distancias en megahercios",
            "Distance unit: 25 kHz",
            "Distances x 25 kHz",
        ),
        *("距离单位 25kHz", "Raster 6,25 kHz", "Шаг 25 кГц", "Distance unit: 1,250 MHz", "1 MHz each"),
        *("Distance unit: 40 MHz", "Rules for the 700 MHz band", "Spring plan"),
    ],
)
def test_bare_distance_below_any_title_is_refused_under_a_band_plan(title):
    with pytest.raises(InputError, match=r"row 3: distance is '4', without a unit, below a title"):
        merge_texts(f"{title}\n{RULES}")


@pytest.mark.parametrize(
    "texts",
    [
        ("cell,channels (MHz)\na,410", RULES),
        (RULES, "cell,channels\na,410 MHz"),
        (f"{RULES}\ns,separation,a;c,25 kHz",),
    ],
)
def test_bare_distance_beside_frequencies_is_refused(texts):
    with pytest.raises(InputError, match=r"row 2: distance is '4', without a unit, beside frequencies"):
        merge_texts(*texts)


@pytest.mark.parametrize(
    ("header", "target", "text", "expected"),
    [
        ("distance (channels)", None, "4", 4),
        ("Distance in steps", None, "4", 4),
        ("distance", None, "4 channels", 4),
        ("distance", None, "[4]", 4),
        ("distance", None, "0", 0),
        ("distance (kHz)", None, "1 channel", 1),
        ("Guard", "distance (channels)", "4", 4),
        ("Guard (channels)", "distance", "4", 4),
        ("Guard (x 12.5 kHz)", "distance", "4", 4),
    ],
)
def test_distance_in_channels_can_be_stated(header, target, text, expected):
    rules = f"Spring plan\nrule,type,cells,{header}\nr,separation,a;b,{text}"
    merged = merge_texts("cell,channels (MHz)\na,410", rules, renamed=target and {header: target})
    assert merged.rules["r"].distance == expected


def test_bare_distance_beside_channel_numbers_is_a_difference_of_channels():
    assert merge_texts("cell,channels\na,1..9", RULES).rules["r"].distance == 4


def read_wifi_channels(header, text):
    table = parse_table(f"cell;{header}\nlobby;{text}", "plan.csv", ColumnMapping({header: "channels"}))
    return merge_tables(SAVED, [table], NumberFormat(WIFI_PLAN)).cells["lobby"].channels


@pytest.mark.parametrize("header", ["6 GHz channels", "2.4GHz channel", "900 MHz channels"])
def test_channel_outside_the_band_of_its_header_is_refused(header):
    with pytest.raises(InputError, match=r"row 2.*channel 149 is 5745 MHz .* not in the band of the header"):
        read_wifi_channels(header, "149, 165")


@pytest.mark.parametrize(
    ("header", "expected"),
    [("5 GHz channels", (149, 165)), ("20 MHz channels", (149, 165)), ("6 GHz channels", (191, 423))],
)
def test_channel_in_the_band_of_its_header_is_read(header, expected):
    assert read_wifi_channels(header, ", ".join(map(str, expected))) == expected


@pytest.mark.parametrize(
    "title",
    [
        f"Channel spacing {PLAN.unit_hz / 1000} kHz",
        "Separations at 900 MHz",
        "杭州HZ基站表",
        "HZ-01 sites",
        "Sub-GHz sites",
        "Gigahertz Networks Ltd",
        "Станции на улице Герцена",
        "Сеть 400 МГц",
        "400メガヘルツ帯",
        "Sites by C/S",
        "Kansas City (KC) sites",
    ],
)
def test_name_or_band_in_a_title_is_ignored_without_a_band_plan(title):
    assert read_distance_without_plan(f"{title}\n{RULES}") == 4


@pytest.mark.parametrize(
    "title", ["以Hz为单位", "间隔以Hz表示", "Frequencies (MC)", "Gigahertz Frequencies", "Distances in C/S"]
)
def test_unit_that_resembles_a_name_is_refused(title):
    with pytest.raises(InputError, match="row of units"):
        merge_texts(f"{title}\n{RULES}")


@pytest.mark.parametrize(
    "title",
    [
        "unit,,,MHz",
        ",,,x 200 kHz",
        ",,,\u041c\u0413\u0446",
        "Unit: MHz",
        "All distances in MHz",
        ",,,(in kHz)",
        "Plan\n单位,,,兆赫",
    ],
)
def test_row_of_units_above_the_header_is_refused(title):
    with pytest.raises(InputError, match="row of units"):
        merge_texts(f"{title}\nrule,type,cells,distance\nr,separation,a;b,2")


@pytest.mark.parametrize(
    ("title", "distance"), [(",,,MHz", "2 MHz"), ("Plan for the 410 MHz band", "160 channels")]
)
def test_title_that_gives_no_value_its_unit_is_skipped(title, distance):
    merged = merge_texts(f"{title}\nrule,type,cells,distance\nr,separation,a;b,{distance}")
    assert merged.rules["r"].distance == 160


@pytest.mark.parametrize("title", ["GSM900MHz plan", "WiFi5GHz", "HZ-Telecom sites", "Hertz Wireless Ltd"])
def test_name_in_a_title_is_no_unit(title):
    assert read_distance_without_plan(f"{title}\n{RULES}") == 4


@pytest.mark.parametrize(
    "title", ["MHz", "Distances in steps of 200 kHz", "Rules " * 30 + "in MHz", "Spacings [kHz]", "单位 兆赫"]
)
def test_unit_in_a_title_is_refused_beside_an_ignored_column_with_a_unit(title):
    text = f"{title}\ndistance,rule,type,cells,Centre (MHz)\n2,r,separation,a;b,450"
    with pytest.raises(InputError, match="row of units"):
        merge_texts(text, renamed={"Centre (MHz)": "notes"})


@pytest.mark.parametrize(
    "title", ["All distances in Mc/s", "単位 メガヘルツ", "\u041c\u0413\u0446", ",,,,All distances in MHz"]
)
def test_unit_in_a_title_is_refused_in_any_spelling_and_column(title):
    with pytest.raises(InputError, match="row of units"):
        merge_texts(f"{title}\nrule,type,cells,distance,notes\nr,separation,a;b,2,")


TITLES = [
    "所有间隔的单位均为MHz",
    "Distances: MHz",
    "单位 MHz",
    "in MHz",
    "Unit Hz",
    "单位Hz",
    "Distances/Hz",
]


def read_distance(title, column_index, last_column):
    text = f"{',' * column_index}{title}\nrule,type,cells,distance,{last_column}\nr,separation,a;b,2,"
    table = parse_table(text, "plan.csv", ColumnMapping(ignored=["centre"]))
    return merge_tables(SAVED, [table], NumberFormat()).rules["r"].distance


@pytest.mark.parametrize(("column_index", "last_column"), [(0, "notes"), (4, "notes"), (4, "centre")])
@pytest.mark.parametrize("title", TITLES)
def test_unit_of_distances_is_refused_above_the_notes(title, column_index, last_column):
    with pytest.raises(InputError, match="row of units"):
        read_distance(title, column_index, last_column)


@pytest.mark.parametrize("label", ["MHz", "(kHz)"])
def test_unit_alone_belongs_to_an_ignored_column_but_not_to_the_notes(label):
    assert read_distance(label, 4, "centre") == 2
    with pytest.raises(InputError, match="row of units"):
        read_distance(label, 4, "notes")
