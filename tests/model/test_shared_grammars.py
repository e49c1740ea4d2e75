"""Flags, numbers, units and times have one grammar, and text with two readings is refused."""

import time
from datetime import datetime

import click
import pytest

from chanmesh.cli.cooperative.band_plans import parse_time
from chanmesh.errors import InputError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.cell_texts import format_local_time
from chanmesh.model.document import Document
from chanmesh.model.notation import NumberFormat, format_channels, parse_channels
from chanmesh.model.tables import merge_tables, parse_table
from chanmesh.model.tables.files import parse_files
from chanmesh.model.upload import Layout, TableFile
from tests.support.tables import PLAN, SAVED, merge_texts

RULE = "r,separation,a;b"


def merge_file(text, plan=PLAN, **layout):
    tables = parse_files([TableFile("plan.csv", text.encode())], Layout(**layout)).tables
    return merge_tables(SAVED, tables, NumberFormat(plan, comma=layout.get("comma")))


@pytest.mark.parametrize("flag", ["1.0", "1,00", "01", "0.0"])
def test_numeric_flag_is_no_channel(flag):
    with pytest.raises(InputError, match=r"locked is .* 2 readings"):
        merge_texts(f"cell;channels;current;locked\na;0-6;6;{flag}")


@pytest.mark.parametrize(
    "text", ["NA", "NULL", "NaN", "N.A.", "nil", "FALSCH", "f", "0", "1.0", "birch, n/a"]
)
def test_placeholder_or_flag_names_no_operator(text):
    with pytest.raises(InputError, match=r"shared_with is .*write \["):
        merge_texts(f"cell;shared_with;channels\na;{text};1")
    assert merge_texts("cell;channels;shared_with\na;1;[nil]").cells["a"].shared_with == ("nil",)


@pytest.mark.parametrize("channels", [(27, 56), (27, 50), (27, 28), (40, 68)])
def test_pair_that_may_be_megahertz_is_refused_without_a_band_plan(channels):
    with pytest.raises(InputError, match="2 readings"):
        parse_channels("{},{}".format(*channels))
    assert parse_channels(format_channels(channels)) == list(channels)
    assert parse_channels("21,24; 36,40") == [21, 24, 36, 40]


@pytest.mark.parametrize("text", ["-.600", "-,6", "-0.6"])
def test_number_needs_no_leading_zero(text):
    rule = merge_texts(f"rule;type;cells;distance (MHz)\nr;offset;a,b;{text}").rules["r"]
    assert (rule.distance, rule.direction) == (48, "below")


def test_period_in_a_file_with_semicolons_may_group_thousands_within_the_plan():
    plan = BandPlan(100, (Band(4_300_000, 4_400_000),))
    with pytest.raises(InputError, match=r"2 readings; write 7600 or 7\.6000"):
        merge_file("rule;type;cells;distance (kHz)\nr;offset;a,b;7.600", plan)
    assert merge_file("rule,type,cells,distance (kHz)\nr,offset,a;b,7.600", plan).rules["r"].distance == 76


@pytest.mark.parametrize("header", ["Spacing (K)", "Spacing [M]", "Spacing in k", "Spacing (x100)"])
def test_header_with_a_prefix_or_factor_alone_is_refused(header):
    with pytest.raises(InputError, match="the header"):
        merge_texts(f"rule,type,cells,{header}\n{RULE},25", renamed={header: "distance"})


@pytest.mark.parametrize(
    "text",
    [
        f"rule,type,cells,distance,Unit\n{RULE},1,MHz",
        f"Unit,rule,type,cells,distance\nkilohertz,{RULE},25",
        f"rule,type,cells,distance (kHz),notes\n{RULE},1,MHz",
        "cell,channels,Unit\na,150,MHz",
    ],
)
def test_unit_in_a_skipped_column_is_not_lost(text):
    with pytest.raises(InputError, match=r"row 2: .* the skipped column"):
        merge_file(text, ignores_other_columns=True)


@pytest.mark.parametrize(
    "text", [f"rule,type,cells,distance (MHz),Unit\n{RULE},1,MHz", "cell,channels,Width,Unit\na,3,12.5,kHz"]
)
def test_unit_that_agrees_or_belongs_to_a_skipped_number_is_ignored(text):
    assert merge_file(text, ignores_other_columns=True) != SAVED


@pytest.mark.parametrize(
    "text", ["No,Channel\n1,36\n2,40", "No;Channel\n1;36", "36\t20\n40\t20", "1 36\n2 40"]
)
def test_list_of_one_cell_has_one_column(text):
    with pytest.raises(InputError, match="--cell reads one column"):
        merge_file(text, cell="roof")


def test_list_of_one_cell_may_have_decimal_commas_or_be_one_line():
    assert merge_file("409,75\n409,8", cell="e", unit="MHz", comma="decimal").cells["e"].channels == (0, 4)
    assert merge_file("Roof, 2nd floor\n1,6,11", cell="e").cells["e"].channels == (1, 6, 11)


@pytest.mark.parametrize("edges", ["3550-3700", "3550-3560"])
def test_range_by_its_edges_applies_after_its_band_is_withdrawn(edges):
    narrow, wide = Band(32_780, 32_799), Band(284_400, 295_600, 800)
    tables = [parse_table(f"cell;channels (MHz)\na;409.75-409.9, {edges}", "plan.csv")]
    saved = merge_tables(Document("alder", {}), tables, NumberFormat(BandPlan(12_500, (narrow, wide))))
    assert merge_tables(saved, tables, NumberFormat(BandPlan(12_500, (narrow,)))) == saved


@pytest.fixture
def berlin_zone(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
        time.tzset()
        yield
    time.tzset()


@pytest.mark.parametrize(
    "text", ["2031-03-01 18.30", "2031-03-01 18:30", "2031-03-01T17:30:00Z", "2031-03-02 01:30 UTC+08:00"]
)
def test_time_is_read_in_each_spelling(berlin_zone, text):
    expected = datetime.fromisoformat("2031-03-01T18:30+01:00").timestamp()
    assert parse_time(text) == parse_time(format_local_time(expected)) == expected


@pytest.mark.parametrize(
    "text", ["2031-03-01+08:00", "2031-03-01 18.5", "2031-03-01 18,30", "2031-10-26 02:30"]
)
def test_time_with_two_readings_is_refused(berlin_zone, text):
    with pytest.raises(click.BadParameter):
        parse_time(text)
