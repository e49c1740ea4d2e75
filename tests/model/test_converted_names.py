"""A name that a spreadsheet has converted, escaped or garbled never silently becomes a new one."""

import pytest

from chanmesh.errors import InputError
from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Separation
from chanmesh.model.tables import format_csv, merge_tables, parse_table
from chanmesh.model.tables.files import parse_files
from chanmesh.model.upload import Layout, TableFile

CONVERTED_NAMES = [
    *("1月2日", "2026年1月2日", "01월 02일", "02. Jan", "02-janv.", "02-ene", "02.янв", "02.sty", "Mrz 40"),
    *("01.02.2026", "2026-01-02", "01:02:00", "1,00E-05", "#NV", "#ЗНАЧ!", "#south", "Err:502", "=B2"),
    *("NA", "NULL", "nan", "MÃ¼hlberg", "M\N{REPLACEMENT CHARACTER}hlberg", "??-1"),
]


def merge_rows(*rows, saved=(), header=("cell", "channels")):
    text = "\n".join("\t".join(row) for row in (header, *rows))
    document = saved if isinstance(saved, Document) else Document("alder", dict.fromkeys(saved, Cell((1,))))
    return merge_tables(document, [parse_table(text, "plan.tsv")])


@pytest.mark.parametrize("name", CONVERTED_NAMES)
def test_converted_name_is_refused_unless_it_is_escaped(name):
    with pytest.raises(InputError, match=r"row 2.*: cell is .* for that name"):
        merge_rows((name, "2"))
    escaped = parse_table(format_csv(("cell", "channels"), [(name, 2)]), "export.csv")
    assert list(merge_tables(Document("alder", {}), [escaped]).cells) == [name]


@pytest.mark.parametrize(
    "name", ["1-2", "12-top", "#1", "2-MAR", "Mars", "May 2", "一楼", "Mühlberg", "10.1.2"]
)
def test_ordinary_name_is_read(name):
    assert list(merge_rows((name, "2")).cells) == [name]


@pytest.mark.parametrize("name", ["2-1", "1-top", "1-3", "01-03", "46025"])
def test_similar_name_is_added_beside_a_saved_one(name):
    assert list(merge_rows((name, "2"), saved=["1-2"]).cells) == ["1-2", name]


def test_saved_name_needs_no_escape():
    assert merge_rows(("NA", "2"), saved=["NA"]).cells == {"NA": Cell((2,))}


@pytest.mark.parametrize(
    ("saved_name", "name"),
    [
        ("007", "7"),
        ("1.10", "1,1"),
        ("12", "12.0"),
        ("1E2", "100"),
        ("101.001", "101001"),
        ("1 000", "1000"),
        ("true", "TRUE"),
        ("1-2", "02-Ion"),
        ("1-2", "02.01"),
        ("1-2-3", "01-02-03"),
        ("1-2", "46024"),
        ("1-2", "2-ม.ค."),
        ("Łany", "?any"),
        ("金海", "金海".encode().decode("gbk")),
        ("Mühlberg", "Mu\N{COMBINING DIAERESIS}hlberg"),
    ],
)
def test_other_form_of_a_saved_name_is_refused_unless_the_table_has_both(saved_name, name):
    with pytest.raises(InputError, match=f"converted the saved name '{saved_name}'"):
        merge_rows((name, "2"), saved=[saved_name])
    assert len(merge_rows((name, "2"), (saved_name, "3"), saved=[saved_name]).cells) == 2


@pytest.mark.parametrize(
    ("neighbour", "cell"), [("birch", "1月2日"), ("birch", "7"), ("NULL", "007"), ("", "birch/02-Jan")]
)
def test_converted_name_of_a_neighbour_is_refused(neighbour, cell):
    saved = Document("alder", {"a": Cell((1,))}, {}, {"k": Separation(("a", "birch/007"), 1)})
    header = ("constraint", "type", "cell", "neighbour", "neighbour_cell", "distance")
    with pytest.raises(InputError, match="for that name"):
        merge_rows(("k", "separation", "a", neighbour, cell, "1"), saved=saved, header=header)


def test_text_formula_names_its_text():
    assert merge_rows(('="007"', '="2"'), saved=["007"]).cells == {"007": Cell((2,))}


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16", "utf-32"])
def test_byte_order_mark_overrides_the_encoding(encoding):
    file = TableFile("a.csv", "Sites\ncell;channels\nMühlberg;2".encode(encoding))
    assert [row.name for row in parse_files([file], Layout(encoding="cp1252")).tables[0].rows] == ["Mühlberg"]


@pytest.mark.parametrize(
    ("rows", "cause"),
    [([("pier", "3"), ("Version", "3")], "footer"), ([("1", "2"), ("pier", "3")], "number the columns")],
)
def test_row_that_describes_the_table_is_no_cell(rows, cause):
    with pytest.raises(InputError, match=cause):
        merge_rows(*rows)
    assert len(merge_rows(("1", "2"), ("2", "3")).cells) == 2


def test_saved_name_that_is_no_date_refuses_no_padded_name():
    assert "north-01" in merge_rows(("north-01", "2"), saved=["1001-1"]).cells


def test_neighbours_cell_is_compared_with_that_neighbours_names_only():
    constraints = {"k": Separation(("x", "birch/007"), 1), "m": Separation(("x", "cedar/7"), 1)}
    saved = Document("alder", {"x": Cell((1,))}, constraints=constraints)
    header = ("constraint", "type", "cell", "neighbour", "neighbour_cell", "distance")
    rows = [(name, "separation", "x", peer, "7", "1") for name, peer in (("k", "birch"), ("m", "cedar"))]
    with pytest.raises(InputError, match="converted the saved name '007'"):
        merge_rows(*rows, saved=saved, header=header)


@pytest.mark.xfail(strict=True, raises=InputError, reason="'dub' abbreviates a Czech month")
def test_site_code_that_resembles_a_foreign_month_is_read():
    assert merge_rows(("Dub-01", "2"), ("Lon-01", "3")).cells.keys() == {"Dub-01", "Lon-01"}
