"""A workbook's style that changes what a person reads is refused in the columns that are read."""

import openpyxl
import pytest
from openpyxl.cell.rich_text import CellRichText, TextBlock
from openpyxl.cell.text import InlineFont
from openpyxl.formatting.rule import FormulaRule
from openpyxl.styles import Font, PatternFill

from chanmesh.errors import InputError
from chanmesh.model.tables import load_tables, merge_tables
from tests.support.tables import SAVED

ROWS = [("cell", "channels", "shared_with", "notes"), ("pier", "1, 6, 11", "birch", "roof")]


def read_pier(tmp_path, coordinate, rows=ROWS, conditional_font=None, **attributes):
    workbook = openpyxl.Workbook()
    for row in rows:
        workbook.active.append(row)
    for name, value in attributes.items():
        setattr(workbook.active[coordinate], name, value)
    if conditional_font:
        rule = FormulaRule(formula=['$D2="retired"'], font=conditional_font)
        workbook.active.conditional_formatting.add(coordinate, rule)
    workbook.save(tmp_path / "plan.xlsx")
    cell = merge_tables(SAVED, load_tables(tmp_path / "plan.xlsx")).cells["pier"]
    return cell.channels, cell.shared_with


@pytest.mark.parametrize(
    ("style", "cause"),
    [
        ({"strike": True}, "struck-through"),
        ({"vertAlign": "superscript"}, "superscript"),
        ({"vertAlign": "subscript"}, "subscript"),
        ({"color": "FFFFFFFF"}, "colour of its background"),
    ],
)
@pytest.mark.parametrize("coordinate", ["A2", "B2", "C2", "C1"])
@pytest.mark.parametrize("is_run", [False, True])
def test_styled_value_is_refused_with_its_row(tmp_path, style, cause, coordinate, is_run):
    text = ROWS[int(coordinate[1]) - 1]["ABC".index(coordinate[0])]
    runs = CellRichText(text[:-1], TextBlock(InlineFont(**style), text[-1]))
    attributes = {"value": runs} if is_run else {"font": Font(**style)}
    with pytest.raises(InputError, match=rf"row {coordinate[1]}: .*{cause}"):
        read_pier(tmp_path, coordinate, **attributes)


@pytest.mark.parametrize(
    ("coordinate", "rows"),
    [("C2", [("cell", "channels"), ("pier", 1, 6)]), ("A2", [("cell;channels",), ("pier;1 6",)])],
)
def test_struck_through_value_is_refused_in_every_layout(tmp_path, coordinate, rows):
    assert read_pier(tmp_path, coordinate, rows) == ((1, 6), ())
    with pytest.raises(InputError, match=r"row 2: .*struck-through"):
        read_pier(tmp_path, coordinate, rows, font=Font(strike=True))


def test_conditional_strike_through_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"row 2: channels .*conditional format"):
        read_pier(tmp_path, "B2:C1048576", conditional_font=Font(strike=True))


def test_conditional_format_that_can_hide_only_the_header_refuses_nothing(tmp_path):
    assert read_pier(tmp_path, "A1:C1", conditional_font=Font(color="FFFFFFFF")) == ((1, 6, 11), ("birch",))


def test_text_that_its_number_format_hides_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"row 2: shared_with has a number format that hides it"):
        read_pier(tmp_path, "C2", number_format=";;;")


@pytest.mark.parametrize(
    ("coordinate", "attributes"),
    [
        ("B2", {"value": CellRichText("1, 6, ", TextBlock(InlineFont(b=True, color="FFFF0000"), "11"))}),
        ("B2", {"value": CellRichText("1, 6, 11", TextBlock(InlineFont(strike=True), " "))}),
        ("B2", {"font": Font(color="FFFFFFFF"), "fill": PatternFill("solid", fgColor="FF000080")}),
        ("B2:B9", {"conditional_font": Font(bold=True)}),
        ("D2:D9", {"conditional_font": Font(strike=True)}),
        ("D2", {"font": Font(strike=True)}),
    ],
)
def test_emphasis_and_styled_notes_are_ignored(tmp_path, coordinate, attributes):
    assert read_pier(tmp_path, coordinate, **attributes) == ((1, 6, 11), ("birch",))
