"""What a person sees in a workbook is what is read, or the field is refused with its cause."""

import openpyxl
import pytest
from openpyxl.formatting.rule import DataBarRule, FormulaRule, Rule
from openpyxl.styles import Font, PatternFill
from openpyxl.styles.colors import Color
from openpyxl.styles.differential import DifferentialStyle
from openpyxl.styles.numbers import NumberFormat
from openpyxl.worksheet.table import Table, TableStyleInfo

from chanmesh.errors import InputError
from chanmesh.model.document import Document
from chanmesh.model.tables import load_tables, merge_tables
from tests.support.tables import write_workbook

ROWS = [("cell", "channels"), ("pier", 21, 24)]
EXTENSION = (
    b'<extLst><ext uri="{78C0D931-6437-407d-A8EE-F0AAD7539E65}" xmlns:x14="urn:x14" xmlns:xm="urn:xm">'
    b'<x14:conditionalFormattings><x14:conditionalFormatting><x14:cfRule type="expression" priority="1">'
    b"<xm:f>COUNTIF(other!A:A,B2)</xm:f><x14:dxf>%s</x14:dxf></x14:cfRule><xm:sqref>D9 C2:C9</xm:sqref>"
    b"</x14:conditionalFormatting></x14:conditionalFormattings></ext></extLst></worksheet>"
)


def read_cells(path):
    return merge_tables(Document("alder", {}), load_tables(path)).cells


def read_edited_sheet(tmp_path, edit_sheet, rows=ROWS):
    workbook = openpyxl.Workbook()
    for row in rows:
        workbook.active.append(row)
    edit_sheet(workbook.active)
    workbook.save(tmp_path / "plan.xlsx")
    return read_cells(tmp_path / "plan.xlsx")["pier"]


def set_style(coordinate="C2", **attributes):
    return lambda sheet: [setattr(sheet[coordinate], name, value) for name, value in attributes.items()]


def add_condition(rule=None, **style):
    rule = rule or Rule("expression", formula=["C2>22"], dxf=DifferentialStyle(**style))
    return lambda sheet: sheet.conditional_formatting.add("C2:C9", rule)


def add_white_header(sheet, style_name):
    sheet.add_table(Table(displayName="sites", ref="A1:B2", tableStyleInfo=TableStyleInfo(style_name)))
    sheet["A1"].font = Font(color="FFFFFFFF")


@pytest.mark.parametrize(
    ("edit_sheet", "cause"),
    [
        (add_condition(font=Font(color="FFFFFFFF")), "conditional format .* colour of its background"),
        (add_condition(fill=PatternFill(bgColor="FF000000")), "conditional format .* colour of its"),
        (add_condition(numFmt=NumberFormat(170, ";;;")), "conditional format that can hide it"),
        (add_condition(numFmt=NumberFormat(170, '0" kHz"')), "conditional format .* another value"),
        (add_condition(DataBarRule("min", None, "max", None, "FF0000", False)), "can hide it"),
        (set_style(number_format="[White]0"), "colour of its background"),
        (set_style(font=Font(color="FFFEFEFE")), "colour of its background"),
        (set_style(font=Font(color=Color(theme=4)), fill=PatternFill("solid", "4F81BD")), "colour of its"),
        (set_style(font=Font(size=1)), "font size of 1 pt"),
        (lambda sheet: sheet.column_dimensions.group("C", hidden=True), "hidden column"),
        (lambda sheet: add_white_header(sheet, "TableStyleLight1"), "colour of its background"),
    ],
)
def test_value_that_may_be_invisible_is_refused(tmp_path, edit_sheet, cause):
    with pytest.raises(InputError, match=rf"sheet 'Sheet': row \d: .*{cause}"):
        read_edited_sheet(tmp_path, edit_sheet)


@pytest.mark.parametrize(
    "edit_sheet",
    [
        add_condition(numFmt=NumberFormat(164, "General"), fill=PatternFill(bgColor="FFFFCCCC")),
        add_condition(numFmt=NumberFormat(2, "0.00")),
        add_condition(font=Font(color="FFFFFFFF"), fill=PatternFill(bgColor="FFC00000")),
        add_condition(FormulaRule(["C2>22"], font=Font(strike=False, bold=True))),
        set_style("A1", font=Font(color="FFFFFFFF"), fill=PatternFill("darkGray", "000080", "000040")),
        lambda sheet: add_white_header(sheet, "TableStyleMedium2"),
        set_style(number_format="[Red]0;[White]-0"),
    ],
)
def test_formatting_that_changes_no_reading_refuses_nothing(tmp_path, edit_sheet):
    assert read_edited_sheet(tmp_path, edit_sheet).channels == (21, 24)


def test_zero_that_the_sheet_hides_is_empty(tmp_path):
    def hide_zeros(sheet):
        sheet.sheet_view.showZeros = False

    rows = [("cell", "channels"), ("pier", 21, 0)]
    assert read_edited_sheet(tmp_path, hide_zeros, rows).channels == (21,)
    assert read_edited_sheet(tmp_path, lambda _: None, rows).channels == (21, 0)


@pytest.mark.parametrize(("flag", "expected"), [(1, 24), (0, None)])
def test_format_that_shows_a_word_is_read_as_that_word(tmp_path, flag, expected):
    rows = [("cell", "channels", "current", "locked"), ("pier", "21, 24", 24, flag)]
    assert read_edited_sheet(tmp_path, set_style("D2", number_format='"yes";;"no"'), rows).locked == expected


def test_grouped_format_with_decimals_has_one_reading(tmp_path):
    rows = [("cell", "channels"), ("pier", 3555)]
    assert read_edited_sheet(tmp_path, set_style("B2", number_format="#,##0.00"), rows).channels == (3555,)


def test_conditional_format_in_an_extension_is_read(tmp_path):
    def read_with_style(style):
        return read_cells(write_workbook(tmp_path / "a.xlsx", ROWS, [(b"</worksheet>", EXTENSION % style)]))

    assert read_with_style(b"<font><b/></font>")["pier"].channels == (21, 24)
    with pytest.raises(InputError, match=r"row 2: column 3 is '24' .*conditional format .*struck-through"):
        read_with_style(b"<font><strike/></font>")


def test_value_that_a_merged_range_covers_is_not_read(tmp_path):
    merge = (b"</sheetData>", b'</sheetData><mergeCells><mergeCell ref="B2:C2"/></mergeCells>')
    assert read_cells(write_workbook(tmp_path / "a.xlsx", ROWS, [merge]))["pier"].channels == (21,)


@pytest.mark.parametrize(
    ("stored", "expected"),
    [(b"pier_x000D_\n", "pier"), (b"p_x005F_x0031_", "p_x0031_"), (b"p_xD83D__xDCE1_", "p\U0001f4e1")],
)
def test_escapes_of_a_string_are_decoded_once(tmp_path, stored, expected):
    assert list(read_cells(write_workbook(tmp_path / "a.xlsx", ROWS, [(b"pier", stored)]))) == [expected]


def test_name_that_was_typed_after_an_apostrophe_is_read(tmp_path):
    rows = [("cell", "channels"), ("02-Jan", 21), ("pier", 24)]
    assert read_edited_sheet(tmp_path, set_style("A2", quotePrefix=True), rows).channels == (24,)
    with pytest.raises(InputError, match="write '02-Jan for that name"):
        read_edited_sheet(tmp_path, lambda _: None, rows)


def test_name_in_a_built_in_chinese_date_format_is_refused(tmp_path):
    rows = [("cell", "channels"), (46024, 21)]
    path = write_workbook(tmp_path / "a.xlsx", rows, [(b'<xf numFmtId="0"', b'<xf numFmtId="58"')])
    with pytest.raises(InputError, match="cell is '2026-01-02 00:00:00'"):
        read_cells(path)


@pytest.mark.parametrize(
    "replacements",
    [
        [(b"</fills>", b"<fill/></fills>")],
        [(b"</fills>", b"<fill><patternFill><extLst/></patternFill></fill></fills>")],
        [(b'<family val="2" ?/>', b'<family val="34"/>')],
        [(b"<left ?/>", b'<left style="solid"/>')],
        [(b"</sheetData>", b'</sheetData><pageSetup orientation="upright"/>')],
        [
            (b"schemas.openxmlformats.org/spreadsheetml/2006", b"purl.oclc.org/ooxml/spreadsheetml"),
            (b"schemas.openxmlformats.org/officeDocument/2006/r", b"purl.oclc.org/ooxml/officeDocument/r"),
        ],
    ],
)
def test_workbook_that_openpyxl_rejects_is_read(tmp_path, replacements):
    assert read_cells(write_workbook(tmp_path / "a.xlsx", ROWS, replacements))["pier"].channels == (21, 24)
