"""A band's name in a title or a note is ignored, but a step of the distances is not."""

import openpyxl
import pytest

from chanmesh.errors import InputError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.notation import NumberFormat, parse_channels
from chanmesh.model.tables import load_tables, merge_tables, parse_table
from tests.model.test_misread_tables import PLAN, SAVED, merge_texts

RULES = "rule,type,cells,distance\nr,separation,a;b,4"


@pytest.mark.parametrize(
    "title",
    [
        "Distance unit: 25 kHz",
        "Distances x 25 kHz",
        "距离单位 25kHz",
        "Raster 6,25 kHz",
        "Шаг 25 кГц",
        "Distance unit: 1,250 MHz",
        "1 MHz each",
    ],
)
def test_step_in_a_title_is_refused_in_any_wording(title):
    with pytest.raises(InputError, match="row 1: the title"):
        merge_texts(f"{title}\n{RULES}")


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
def test_name_or_band_in_a_title_is_ignored(title):
    assert merge_texts(f"{title}\n{RULES}").rules["r"].distance == 4


@pytest.mark.parametrize(
    "text",
    [
        "cell,channels,notes\nhall,1-5,2.4 GHz",
        "cell,channels,notes\nhall,1..5,900 MHz",
        "cell,channels,current,notes\nhall,1-5,2,900 MHz",
        "Band,900 MHz\n版本,2\nRev,3\ncell,channels\nhall,1..5",
    ],
)
def test_band_beside_channel_numbers_is_ignored(text):
    assert merge_texts(text).cells["hall"].channels == (1, 2, 3, 4, 5)


@pytest.mark.parametrize("text", ["101 087 093", "124,036,048", "101 087"])
def test_padded_list_is_not_read_as_one_channel(text):
    with pytest.raises(InputError, match="readings"):
        parse_channels(text, NumberFormat())


def test_second_row_of_a_merged_header_is_refused(tmp_path):
    workbook = openpyxl.Workbook()
    for row in (["cell", "channels"], [None, 1, 2, 3], ["north", 4, 5, 6]):
        workbook.active.append(row)
    workbook.active.merge_cells("A1:A2")
    workbook.active.merge_cells("B1:D1")
    workbook.save(tmp_path / "cells.xlsx")
    with pytest.raises(InputError, match="repeats the header"):
        load_tables(tmp_path / "cells.xlsx")


def test_step_below_the_width_of_a_band_is_refused():
    plan = BandPlan(unit_hz=5_000_000, origin_hz=5_000_000_000, bands=(Band(1, 64),))
    with pytest.raises(InputError, match="row 1: the title"):
        merge_tables(SAVED, [parse_table(f"Distance unit: 40 MHz\n{RULES}", "plan.csv")], NumberFormat(plan))


@pytest.mark.parametrize(
    "title", ["以Hz为单位", "间隔以Hz表示", "Frequencies (MC)", "Gigahertz Frequencies", "Distances in C/S"]
)
def test_unit_that_resembles_a_name_is_refused(title):
    with pytest.raises(InputError, match="row of units"):
        merge_texts(f"{title}\n{RULES}")


@pytest.mark.parametrize("title", ["Rules for the 700 MHz band", "Rules for the 3,500 MHz band"])
def test_frequency_near_a_band_of_the_plan_is_its_name(title):
    plan = BandPlan(unit_hz=5_000_000, bands=(Band(141, 158), Band(660, 840)))
    table = parse_table(f"{title}\n{RULES}", "plan.csv")
    assert merge_tables(SAVED, [table], NumberFormat(plan)).rules["r"].distance == 4
