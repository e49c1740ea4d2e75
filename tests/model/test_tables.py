import csv
import random

import pytest

from chanmesh.errors import InputError
from chanmesh.model.document import Cell, Document
from chanmesh.model.notation import format_channels, parse_channels
from chanmesh.model.rules import Allowed, Intermodulation, Separation
from chanmesh.model.tables import format_csv, load_tables, merge_tables, parse_table

CELLS = 'cell,channels,shared_with\nnorth,"1-3,9","birch, cedar"\nsouth,4,\n'
EXPECTED_CELLS = {"north": Cell((1, 2, 3, 9), ("birch", "cedar")), "south": Cell((4,))}


def parse_tables(*texts):
    return merge_tables(Document("alder", {}), [parse_table(text, "plan.csv") for text in texts])


@pytest.mark.parametrize(
    "text",
    [
        CELLS,
        "\ufeff" + CELLS.replace("\n", "\r\n"),
        CELLS.replace("\n", "\r"),
        "sep=;\nCell;Channels;Shared With\nnorth;1-3,9;birch, cedar\nsouth;4;\n",
        "Name\tCHANNELS\tshared-with\nnorth\t1\N{EN DASH}3 9\tbirch cedar\nsouth\t4.0\n",
        'Cells, spring\n,,\n\ncell,channels,shared_with\n\nnorth,"1-3,9",birch;cedar\n,,\nsouth,4,\n,,\n',
        ', cell , channels , shared_with,,\n, north , "1 - 3, 9", birch cedar,,\n, south , 4 ,,,\n',
        'notes,shared_with,channels,cell\n"two\nlines","birch,cedar",1..3;9,north\n,,4,south',
        CELLS.replace("south", "cell,channels,shared_with\nsouth"),
    ],
)
def test_spreadsheet_variants_give_the_same_cells(text, tmp_path):
    path = tmp_path / "cells.csv"
    path.write_bytes(text.encode())
    assert merge_tables(Document("alder", {}), load_tables(path)).cells == EXPECTED_CELLS


def test_rules_and_constraints_in_any_file_order():
    document = parse_tables(
        "Name;Type;Cell;Neighbor;Neighbor cell;Distance;Tuples\n"
        "k1;SEPARATION;north;birch;east;2,0;\nk2;Allowed;south;;birch/east;;(4,1), (4,2)\n",
        'rule,type,cells,tuples\nr1,Intermodulation,north; south,\nr2,allowed,"north, south",1 4; 9 4\n',
        CELLS,
    )
    assert document.constraints == {
        "k1": Separation(("north", "birch/east"), 2),
        "k2": Allowed(("south", "birch/east"), ((4, 1), (4, 2))),
    }
    assert document.rules == {
        "r1": Intermodulation(("north", "south")),
        "r2": Allowed(("north", "south"), ((1, 4), (9, 4))),
    }


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("", "no header row"),
        ("east,1-5\n", "no header row"),
        (
            "cell,chanels\neast,1\n",
            "row 1: unknown column 'chanels' in a table of cells; did you mean 'channels'?",
        ),
        ("cell,channels,Channels\neast,1,2\n", "row 1: duplicate column 'channels'"),
        ("Title\n\ncell,channels\neast,\n", "row 4: channels is empty"),
        ("cell,channels\nnorth,1\n", "row 2: duplicate name 'north', also in plan.csv: row 2"),
        ("cell,channels\neast,1-5,9\n", "row 2: column 3 has the value '9'"),
        ("cell,channels,shared_with\neast,1-5,9\n", "row 2: shared_with is '9'"),
        ("cell,channels,notes\neast,1-5,9\n", "row 2: notes is '9'"),
        ("cell,channels\neast,1\nTotal,1\n", "row 3: 'Total' looks like a summary row"),
        ("cell,channels\neast,1\n\nrule,type,cells,count\nr1,max_distinct,north,1\n", "row 4: column 3"),
        ("cell,channels\neast,05-Jan\n", "converted a range to a date"),
        ("cell,channels\neast,1/5/2027\n", "converted a range to a date"),
        ("cell,channels\neast,2027-01-05\n", "converted a range to a date"),
        ('cell,channels\neast,"1,234"\n', "write 1.234 or 1234 or 1, 234"),
        ("cell,channels\neast,1.000\n", "channels is '1.000'"),
        ("cell,channels\neast,1.5\n", "channels is '1.5'"),
        ("cell,channels\neast,0-2000000000\n", "the limit is 16384"),
        ('cell,channels\neast,"1\nwest,2\n', "row 2: invalid CSV"),
        (
            "rule,type,cells,distance\nr1,separation,North;south,1\n",
            "row 2 ('r1'): unknown cell 'North'; did you",
        ),
        ("rule,type,cells,distance\nr1,separation,north;south,two\n", "distance is 'two'"),
        ("constraint,type,cell,distance\nk1,offset,north,1\n", "needs the column 'neighbour_cell'"),
    ],
)
def test_error_names_the_file_row_and_value(text, expected):
    with pytest.raises(InputError, match=r"^plan\.csv: ") as raised:
        parse_tables(CELLS, text)
    assert expected in str(raised.value)


def test_exported_names_are_read_back():
    names = ["=A1", "007", "'quoted", "Mar 3", "plain", 'a,"b"']
    assert list(parse_tables(format_csv(("cell", "channels"), [(name, 1) for name in names])).cells) == names


@pytest.mark.parametrize("name", ["x;=1+1;", "x;+1;", "x;-1;", "x;@A1;", "x; =1;", 'x;"=1";', "x;;=1;=2"])
def test_exported_name_is_no_formula_when_split_at_semicolons(name):
    text = format_csv(("cell", "channel", "waiting_for"), [(name, 1, f"birch/{name}")])
    _, fields = csv.reader(text.splitlines(), delimiter=";")
    assert not [field for field in fields if field.lstrip(' "').startswith(("=", "+", "-", "@"))]
    _, (cell, channel, waiting_for) = csv.reader(text.splitlines())
    assert (cell, channel, waiting_for.replace(";'", ";")) == (name, "1", f"birch/{name}")


def test_exported_semicolon_without_a_formula_is_unchanged():
    assert format_csv(("cell", "waiting_for"), [("a;b", "birch/x;1; y")]).endswith('"a;b","birch/x;1; y"\r\n')


def test_channel_notation_round_trips():
    generator = random.Random(3)
    for _ in range(200):
        channels = generator.sample(range(40), generator.randint(1, 40))
        assert parse_channels(format_channels(channels)) == sorted(channels)


def test_fuzzed_tables_parse_or_raise_input_error():
    generator = random.Random(4)
    originals = (CELLS, 'rule,type,cells,tuples\nr1,allowed,"north, south","(1,4),(9,4)"\n')
    accepted_count = 0
    for _ in range(5_000):
        texts = list(originals)
        index = generator.randrange(2)
        for _ in range(generator.randint(1, 3)):
            start = generator.randrange(len(texts[index]))
            fragment = generator.choice(["", *",;\t\"\n\r\0-/(9\N{SUPERSCRIPT TWO}' ", "cell", "channels"])
            texts[index] = texts[index][:start] + fragment + texts[index][start + generator.randint(0, 2) :]
        try:
            parse_tables(*texts)
            accepted_count += 1
        except InputError as error:
            assert str(error).startswith("plan.csv: ")
    assert accepted_count > 100


@pytest.mark.parametrize(
    ("text", "expected_date"), [("46392", "2027-01-05"), ("46392.00", "2027-01-05"), ("14611", "1940-01-01")]
)
def test_date_serial_as_the_only_channel_is_refused(text, expected_date):
    with pytest.raises(InputError, match=rf"row 2 .*date {expected_date}; write \[{text[:5]}\]"):
        parse_tables(f"cell,channels\nnorth,{text}\n")


@pytest.mark.parametrize(
    ("text", "expected"),
    [("[46392]", (46392,)), ("46392-46393", (46392, 46393)), ("38000", (38000,)), ("636666", (636666,))],
)
def test_large_channels_that_are_not_date_serials_are_accepted(text, expected):
    assert parse_tables(f"cell,channels\nnorth,{text}\n").cells["north"].channels == expected


def test_absent_column_keeps_the_saved_field_and_an_empty_field_resets_it():
    saved = parse_tables("cell;channels;current;locked;retune_cost;preferred\nnorth;1-9;4;yes;3;6, 2\n")
    assert saved.cells["north"] == Cell(tuple(range(1, 10)), (), 4, 4, 3, (6, 2))
    merged = merge_tables(saved, [parse_table("cell,channels,locked\nnorth,2-6,\n", "plan.csv")])
    assert merged.cells["north"] == Cell((2, 3, 4, 5, 6), (), 4, None, 3, (6, 2))


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ("north,1-9,4,1", r"write yes, or \[1\]"),
        ("north,1-9,,yes", "current is not given"),
        ("north,1-5,9,4,", "current is '9', which looks like a part of channels"),
    ],
)
def test_ambiguous_retuning_field_is_refused(row, expected):
    with pytest.raises(InputError, match=expected):
        parse_tables(f"cell,channels,current,locked\n{row}\n")
