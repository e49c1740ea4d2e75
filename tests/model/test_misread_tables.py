"""A table is read as it was meant, or refused with the row and the cause."""

import openpyxl
import pytest

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.notation import NumberFormat, parse_channels
from chanmesh.model.patch_notation import apply_text_patch
from chanmesh.model.rules import Forbidden, Intermodulation, Offset, Separation
from chanmesh.model.tables import format_csv, load_tables, merge_tables, parse_table
from tests.support.tables import CONSTRAINTS, PLAN, SAVED, merge_texts, write_workbook


@pytest.mark.parametrize(
    "text",
    [
        "constraint;type;cell;neighbour_cell;tuples;notes\nk;forbidden;a;birch/x;1 1; 2 2;",
        "constraint;type;cell;neighbour_cell;tuples;notes\nk;forbidden;a;birch/x;(1,1);(2,2)",
        "rule;type;distance;cells;notes\nr;separation;2;a, b; c;",
        "rule;type;distance;cells;notes\nr;separation;2;a, b; c, d",
        "cell,channels (MHz),notes\nmast,409.7625,409.8125",
        "cell,channels,notes\nmast,409.7625 MHz,409.8125 MHz",
        "cell,channels,notes\nmast,410,411 MHz",
        "cell,channels,notes\nmast,1..5,8..16 step 2",
        "cell,channels (MHz),shared_with,notes\ntower,409.7625,409.8125",
        "cell,channels,shared_with,notes\ntower,1,birch,cedar,",
        f"{CONSTRAINTS},distance (kHz),notes\nk,separation,a,birch/x,1,600",
        f"{CONSTRAINTS},distance,notes\nk,separation,a,birch/x,1,600 kHz",
    ],
)
def test_value_that_continues_in_the_next_column_is_refused(text):
    with pytest.raises(InputError, match=r"row 2.*looks like a part of"):
        merge_texts(text)


@pytest.mark.parametrize(
    "text",
    [
        'cell,channels,notes\nmast,"1,2",2019',
        "cell,channels,notes\nmast,1-2,2027-01-05",
        "cell,channels,notes\nmast,1-2,30 m mast",
        "cell;channels;notes\nmast;1-5;900 MHz",
        "cell\tchannels\tnotes\nmast\t1-5\t6",
        "cell,channels\nMAR-01,1-5",
        "Cells,1\nVersion,3\n\ncell,channels\nmast,1-5",
        "cell,channels,shared_with,notes\nmast,1-2,birch,new",
        "rule;type;distance;cells;notes\nr;separation;2;a, b;a",
        f"{CONSTRAINTS},distance,notes\nk,separation,a,birch/x,2,2019",
        "Plan,spring\nExported,2027-01-05\nBy,2 planners\ncell,channels\nmast,1-2",
        f"约束,类型,小区,邻区,间隔\n{CONSTRAINTS},distance\nk,separation,a,birch/x,[2]",
    ],
)
def test_notes_and_titles_are_ignored(text):
    assert merge_texts(text) != SAVED


@pytest.mark.parametrize(
    "text",
    [
        f"bay,separation,a,birch/x,2\n{CONSTRAINTS},distance\nridge,separation,b,birch/x,2",
        f"bay,seperation,a,birch/x,2\n{CONSTRAINTS},distance",
        "bay,Max distinct,a;b,1\nrule,type,cells,count",
        "bay,409.7625 MHz\ncell,channels\nridge,1",
        "cell,chanels\nbay,1-5\n\nrule,type,cells,count\nr,max_distinct,a;b,1",
        "cell;channels\nbay;1-5\ncell,channels\nridge,1",
    ],
)
def test_entry_above_the_header_is_refused(text):
    with pytest.raises(InputError, match=r"row 1.*above the header"):
        merge_texts(text)


def load_string_formula(path, value_xml, is_calculated):
    replacements = [(rb"><f>", b' t="str"><f>'), (rb"<v ?/>|<v></v>", value_xml)]
    replacements += [(rb'fullCalcOnLoad="1"', b"")] * is_calculated
    rows = [["cell", "channels", "locked"], ["mast", "1..9", "=D2"]]
    return merge_tables(SAVED, load_tables(write_workbook(path / "plan.xlsx", rows, replacements)))


@pytest.mark.parametrize(("value_xml", "is_calculated"), [(b"", True), (b"", False), (b"<v></v>", False)])
def test_uncalculated_string_formula_is_refused(tmp_path, value_xml, is_calculated):
    with pytest.raises(InputError, match=r"row 2: locked .* formula has no value"):
        load_string_formula(tmp_path, value_xml, is_calculated)


def test_formula_with_a_calculated_empty_string_is_empty(tmp_path):
    assert load_string_formula(tmp_path, b"<v></v>", True).cells["mast"].locked is None


def test_absent_column_keeps_the_field_of_a_rule_or_constraint():
    merged = merge_texts(
        "rule,type,cells,distance\nother,offset,c;d,1",
        "rule,type,cells\nduplex,offset,a;c\nstage,intermodulation,a;b;c;d",
        f"{CONSTRAINTS},distance\nk1,offset,b,birch/x,6",
        f"{CONSTRAINTS}\nk2,forbidden,b,birch/x",
    )
    assert merged.rules == {
        "duplex": Offset(("a", "c"), 5, "below"),
        "other": Offset(("c", "d"), 1),
        "stage": Intermodulation(tuple("abcd"), 2, 3),
    }
    assert merged.constraints == {
        "k1": Offset(("b", "birch/x"), 6, "above"),
        "k2": Forbidden(("b", "birch/x"), ((1, 1),)),
    }


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (",direction\nduplex,offset,a;b,6,", Offset(("a", "b"), 6)),
        ("\nduplex,offset,a;b,+6", Offset(("a", "b"), 6, "above")),
        ("\nduplex,offset,a;b,±6", Offset(("a", "b"), 6)),
        ("\nduplex,separation,a;b,6", Separation(("a", "b"), 6)),
    ],
)
def test_empty_value_sign_or_type_replaces_the_saved_direction(text, expected):
    assert merge_texts(f"rule,type,cells,distance{text}").rules["duplex"] == expected


def test_plus_minus_sign_in_a_patch_replaces_the_saved_direction():
    patched = apply_text_patch(SAVED, {"rules": {"duplex": {"distance": "±6"}}}, None)
    assert patched.rules["duplex"] == Offset(("a", "b"), 6)


@pytest.mark.parametrize(
    "text",
    [
        "cell,channels\n4.60001E+14,12\n4.60001E+14,47",
        "cell;channels\n4,60001E+14;12",
        "cell,channels\n02-Jan,12",
        f"{CONSTRAINTS},neighbour,distance\nk,separation,a,4.6E+14,birch,1",
    ],
)
def test_name_that_a_spreadsheet_converted_is_refused(text):
    with pytest.raises(InputError, match=r"row 2.*scientific notation or a date"):
        merge_texts(text)


def test_numeric_name_with_more_digits_than_a_workbook_stores_is_refused(tmp_path):
    rows = [["cell", "channels"], [460001234500000011.0, 12], [460001234500000012.0, 47]]
    with pytest.raises(InputError, match=r"row 2.*scientific notation"):
        load_tables(write_workbook(tmp_path / "plan.xlsx", rows))


def test_escaped_name_in_scientific_notation_is_read_back():
    merged = merge_texts(format_csv(("cell", "channels"), [("4.6E+14", 1), ("02-Jan", 2)]))
    assert {"4.6E+14", "02-Jan"} < merged.cells.keys()


def read_distance(text, other="25", header="distance (kHz)", comma=None):
    table = f"rule;type;cells;{header}\nq;separation;a,b;{other}\nr;separation;a,c;{text}"
    return merge_texts(table, comma=comma, renamed={header: "distance"}).rules["r"].distance


@pytest.mark.parametrize(
    ("text", "other", "comma"), [("25.000", "25", "decimal"), ("25.000", "12,5", None), ("1.600", "25", None)]
)
def test_period_that_may_group_thousands_is_refused(text, other, comma):
    with pytest.raises(InputError, match=rf"row 3.*2 readings; write {text.replace('.', '')} or {text}0"):
        read_distance(text, other, comma=comma)
    assert read_distance(f"{text}0", other, comma=comma) <= 2


def test_period_is_a_decimal_mark_in_a_table_without_decimal_commas():
    assert read_distance("25.000") == 2
    assert read_distance("1.600", header="distance (MHz)") == 128


@pytest.mark.parametrize(
    "header",
    [
        "Spacing (x 200 kHz)",
        "Spacing x200kHz",
        "Spacing (200 kHz steps)",
        "Spacing (kHz x 10)",
        "Spacing (10^3 Hz)",
        "Spacing (10³ Hz)",
        "Spacing (hundreds of kHz)",
        "spacing_100_khz",
    ],
)
def test_distance_header_with_another_multiplier_than_the_unit_is_refused(header):
    with pytest.raises(InputError, match=r"row 1.*multiplier"):
        read_distance("3", header=header)


@pytest.mark.parametrize(
    ("header", "expected"),
    [
        ("Spacing (x 12.5 kHz)", 50),
        ("12,5 kHz steps", 50),
        ("kHz spacing", 4),
        ("间隔Hz", 1),
        ("Spacing 2 (kHz)", 4),
    ],
)
def test_distance_header_gives_its_unit(header, expected):
    assert read_distance("50", header=header) == expected


@pytest.mark.parametrize("header", ["Freq (x 100 kHz)", "Freq (100 kHz)", "Freq (MHz / 10)"])
def test_channel_header_with_a_multiplier_is_refused(header):
    with pytest.raises(InputError, match=r"row 1.*multiplier"):
        merge_texts(f"cell,{header}\nmast,3", renamed={header: "channels"})


@pytest.mark.parametrize("text", ["all except birch", "not birch", "birch and cedar", "everyone but birch"])
def test_sentence_in_shared_with_is_refused(text):
    with pytest.raises(InputError, match=r"row 2.*list the operators"):
        merge_texts(f"cell,channels,shared_with\nmast,1,{text}")


def test_repeated_name_with_lists_of_two_channels_is_a_duplicate():
    with pytest.raises(InputError, match=r"row 2.*duplicate name"):
        merge_texts("cell;channels\nmast;1,6\nmast;2,7")
    merged = merge_texts("cell;channels (MHz)\nmast;409,7625\nmast;409,775", comma="decimal")
    assert merged.cells["mast"].channels == (1, 2)


@pytest.mark.parametrize(
    "name", ["Grand Count", "mast Count", "mast Total", "Average", "mast 汇总", "总计数"]
)
def test_subtotal_row_is_refused(name):
    with pytest.raises(InputError, match=r"row 3.*summary row"):
        merge_texts(f"cell,channels\nmast,1\n{name},1")


def test_cell_limit_holds_across_tables():
    rows = range(limits.MAX_CELL_COUNT // 2)
    with pytest.raises(InputError, match="the limit is 2000"):
        merge_texts(*("cell,channels\n" + "".join(f"{name}{index},1\n" for index in rows) for name in "xy"))


def test_size_limit_holds_for_tables(monkeypatch):
    monkeypatch.setattr(limits, "MAX_LINK_BYTES", 300)
    with pytest.raises(InputError, match="the constraints with birch exceed"):
        merge_texts(f"{CONSTRAINTS},tuples\nk,forbidden,a,birch/x,{'1 2;' * 100}")


@pytest.mark.parametrize(
    "header",
    ["间隔(兆赫)", "Spacing (Mega Hertz)", "SpacingMHz", "Spacing in megahertz", "Spacing (MHz) min."],
)
def test_unit_is_read_anywhere_in_a_mapped_header(header):
    assert read_distance("2", header=header) == 160


def merge_formatted(path, rows, number_format, comma=None):
    """The last field of `rows` has `number_format`."""
    workbook = openpyxl.Workbook()
    for row in rows:
        workbook.active.append(row)
    workbook.active.cell(len(rows), len(rows[-1])).number_format = number_format
    workbook.save(path / "plan.xlsx")
    return merge_tables(SAVED, load_tables(path / "plan.xlsx"), NumberFormat(PLAN, comma=comma))


def test_unit_as_a_currency_symbol_is_read(tmp_path):
    rows = [("rule", "type", "cells", "distance"), ("r", "separation", "a;b", 2)]
    assert merge_formatted(tmp_path, rows, "0\\ [$MHz-409]").rules["r"].distance == 160


def test_grouped_number_of_a_workbook_is_no_decimal_fraction(tmp_path):
    rows = [("rule", "type", "cells", "distance (kHz)"), ("r", "separation", "a;b", 1600)]
    with pytest.raises(InputError, match=r"row 2.*'1,600'"):
        merge_formatted(tmp_path, rows, "#,##0", "decimal")


@pytest.mark.parametrize("number_format", ["0;-0;;@", "#"])
def test_hidden_zero_is_no_channel(tmp_path, number_format):
    rows = [("cell", "channels"), ("mast", 5, 0)]
    assert merge_formatted(tmp_path, rows, number_format).cells["mast"].channels == (5,)
    with pytest.raises(InputError, match=r"row 2.*'-'"):
        merge_formatted(tmp_path, rows, '0;-0;"-"??')


def test_ditto_marks_hide_no_row():
    with pytest.raises(InputError, match=r"row 3.*lone quotation mark"):
        merge_texts('cell,channels,notes\nmast,1,new\nhill,2,"\ntown,3,"\n')


@pytest.mark.parametrize("text", ["0-1,023", "1-2,047"])
def test_range_with_a_thousands_separator_is_no_list(text):
    with pytest.raises(InputError, match="readings"):
        merge_texts(f"cell;channels\nmast;{text}")


@pytest.mark.parametrize("header", ["Spacing (hectohertz)", "SpacingHz", "Spacing (kilo Hz)", "spacing_k_hz"])
def test_unit_with_an_unknown_prefix_is_refused(header):
    with pytest.raises(InputError, match=r"row 1.*multiplier"):
        read_distance("2", header=header)


@pytest.mark.parametrize(
    "header",
    [
        *(
            "间隔(兆Hz)",
            "间隔(吉 Hz)",
            "间隔仟Hz",
            "间隔(兆)",
            "Spacing (Mc/s)",
            "Spacing (M\N{NO-BREAK SPACE}Hz)",
        ),
        *("MHzSpacing", "SpacingMHzMin", "Spacing (MHz not kHz)", "Spacing (\u041cHz)", "(\u041c Hz)"),
        "Spacing (\u041c\u0413\u0446)",
    ],
)
def test_header_whose_unit_would_be_lost_is_refused(header):
    with pytest.raises(InputError, match=r"row 1.*(multiplier|unit)"):
        read_distance("2", header=header)


def test_unsigned_offset_over_a_saved_negative_one_is_refused():
    with pytest.raises(InputError, match=r"row 2.*2 readings"):
        merge_texts("rule,type,cells,distance\nduplex,offset,a;b,5")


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


def test_separate_rows_with_one_name_and_different_notes_are_duplicates():
    with pytest.raises(InputError, match=r"row 4: duplicate name 'town', also in row 2"):
        merge_texts("cell,channels,notes\ntown,1,north club\npier,2,\ntown,7,south club")
    merged = merge_texts("cell,channels,notes\ntown,1,club\npier,2,\ntown,7,club")
    assert merged.cells["town"].channels == (1, 7)


def test_adjacent_rows_with_different_notes_are_joined_with_a_notice():
    table = parse_table("cell,channels,notes\ntown,1,day\ntown,7,night", "plan.csv")
    assert merge_tables(SAVED, [table]).cells["town"].channels == (1, 7)
    assert "rows 2 and 3 of 'town'" in table.notices[0]
