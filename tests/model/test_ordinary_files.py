"""Files as their users save them are read, and one run reports every error."""

import pytest

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.band_plan import check_document, parse_band_plan
from chanmesh.model.document import Document
from chanmesh.model.input_errors import list_errors
from chanmesh.model.notation import NumberFormat, describe_relation, parse_channels
from chanmesh.model.parsing import parse_document
from chanmesh.model.patch_notation import apply_text_patch
from chanmesh.model.rules import Forbidden, Intermodulation, MaxSeparation
from chanmesh.model.tables import merge_tables
from chanmesh.model.tables.files import parse_files
from chanmesh.model.upload import Layout, TableFile

PLAN = parse_band_plan({"unit_hz": 25_000, "bands": [{"first": "470 MHz", "last": "608 MHz"}]})
EMPTY = Document("alder", {})
CELLS = "cell,channels\na,470-542 MHz\nb,500 MHz\nc,510 MHz\n"


def read_tables(*texts, plan=PLAN, saved=EMPTY, **layout):
    files = [TableFile(f"{index}.csv", text.encode()) for index, text in enumerate(texts)]
    return merge_tables(saved, parse_files(files, Layout(**layout)).tables, NumberFormat(plan))


def list_messages(function, *arguments, **options):
    with pytest.raises(InputError) as raised:
        function(*arguments, **options)
    return list(map(str, list_errors(raised.value)))


def test_row_with_values_only_in_skipped_columns_is_empty():
    text = "Location,Name,Frequency,Comment\n1,A,500.1,Hill\n2,,,\n,,,spare\n3,B,500.2,\n"
    layout = {"columns": {"Name": "cell", "Frequency": "channels (MHz)"}, "ignores_other_columns": True}
    assert list(read_tables(text, **layout).cells) == ["A", "B"]
    assert "row 6: cell is empty" in list_messages(read_tables, f"{text}4,,500.3,\n", **layout)[0]


@pytest.mark.parametrize(
    ("text", "unit"),
    [
        ("518.125\n519.350\n", "MHz"),
        ("Frequency (MHz)\r\n\r\n518.125,\r\n519.350,\r\n", None),
        ("# rack 1\n518125; 519350", "kHz"),
        ("518.125 MHz\n519.35 MHz", None),
    ],
)
def test_list_without_a_header_is_one_cell(text, unit):
    assert read_tables(text, cell="mic", unit=unit).cells["mic"].channels == (20_725, 20_774)


@pytest.mark.parametrize(
    ("text", "layout", "expected"),
    [
        ("518.125\n519.350\n", {}, "pass --cell NAME"),
        ("518.125\n519.350\n", {"cell": "mic"}, "--unit MHz"),
        ("kHz\n518.125\n", {"cell": "mic", "unit": "MHz"}, "units MHz and kHz"),
        ("518.125\nspare\n", {"cell": "mic", "unit": "MHz"}, "cannot read 'spare'"),
        (CELLS, {"cell": "mic"}, "no row starts with a channel"),
        ("cell,F1,F2\na,1,9\n", {"columns": {"F1": "channels", "F2": "channels"}}, "map it to channels_to"),
        ('cell,channels,channels_to\na,"1, 2",9\n', {}, "expected one end of a range"),
    ],
)
def test_ambiguous_layout_is_refused_with_its_cause(text, layout, expected):
    assert expected in list_messages(read_tables, text, **layout)[0]


@pytest.mark.parametrize(
    ("text", "columns"),
    [
        (
            "id,lowFrequency,highFrequency\nx,3600000000,3620000000",
            dict.fromkeys(("lowFrequency", "highFrequency"), "channels (Hz)"),
        ),
        ("id,Stop (GHz),Start (MHz)\nx,3.62,3600", dict.fromkeys(("Stop", "Start"), "channels")),
        ("cell,Channels from (MHz),Channels to\nx,3600,3620", {}),
    ],
)
def test_two_columns_are_the_ends_of_a_range(text, columns):
    plan = parse_band_plan({"unit_hz": 5 * 10**6, "bands": [{"first": 711, "last": 739, "step": 2}]})
    assert read_tables(text, plan=plan, columns=columns).cells["x"].channels == (721, 723)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("10...12", [10, 11, 12]),
        ("10\N{HORIZONTAL ELLIPSIS}12", [10, 11, 12]),
        ("10/14/18/22", [10, 14, 18, 22]),
        ("36 / 40 / 44", [36, 40, 44]),
        ("1/6/11", "to a date"),
        ("25/12/27", "to a date"),
        ("2027/01/05", "to a date"),
        ("36/40", "duplex pair"),
        ("451.1/456.1 MHz", "duplex pair"),
    ],
)
def test_periods_and_slashes_are_read_unless_they_have_another_meaning(text, expected):
    if isinstance(expected, list):
        assert parse_channels(text) == expected
    else:
        assert expected in list_messages(parse_channels, text)[0]


def test_rules_of_a_site_are_read_from_a_table():
    rules = (
        "rule,type,cells,distance,tuples,receivers\n"
        "span,Maximum distance,a; b,610 kHz,,\n"
        'tv,forbidden,a,,"500.01-506 MHz, 600-700 MHz",\n'
        "pair,forbidden,a; b,,500 MHz-501 MHz 500 MHz; 502 503 MHz,\n"
        "site,intermodulation,a; b,50 kHz,,c\n"
    )
    document = read_tables(CELLS, rules)
    assert document.rules == {
        "span": MaxSeparation(("a", "b"), 24),
        "tv": Forbidden(("a",), (), (((20_001, 20_240),), ((24_000, 28_000),))),
        "pair": Forbidden(("a", "b"), ((20_080, 20_120),), (((20_000, 20_040), (20_000, 20_000)),)),
        "site": Intermodulation(("a", "b", "c"), 2, receivers=("c",)),
    }
    assert (
        describe_relation(document.rules["tv"], PLAN)
        == "forbidden, ranges 500.025 MHz-506 MHz; 600 MHz-700 MHz"
    )
    assert read_tables("rule,type,cells\ntv,forbidden,a\n", saved=document) == document
    expected = Forbidden(("a",), ((20_000,),))
    assert (
        read_tables("rule,type,cells,tuples\ntv,forbidden,a,500 MHz\n", saved=document).rules["tv"]
        == expected
    )
    assert apply_text_patch(document, {"rules": {"tv": {"tuples": "500 MHz"}}}, PLAN).rules["tv"] == expected
    narrower = parse_band_plan({"unit_hz": 25_000, "bands": [{"first": "470 MHz", "last": "499 MHz"}]})
    assert read_tables(rules, plan=narrower, saved=document) == document


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ("forbidden,a,506-500 MHz,", "descending"),
        ("forbidden,a,50-56 MHz,", "no channel of the band plan"),
        ("forbidden,a,500-506,", "outside the band plan"),
        ("forbidden,a; b,500-506 MHz,", "expected 2 ascending pairs"),
        ("allowed,a,500-506 MHz,", "only the type 'forbidden'"),
        ("intermodulation,a; b,,b", "leaves 1 of cells to transmit"),
        ("intermodulation,a; b,,d", "unknown cell 'd'"),
    ],
)
def test_invalid_rule_of_a_site_is_refused(row, expected):
    assert expected in list_messages(read_tables, CELLS, f"rule,type,cells,tuples,receivers\nr,{row}\n")[0]


def test_every_invalid_row_and_field_is_reported_and_causes_no_further_error():
    cells = "cell,channels,current,locked\na,x,y,yes\nb,,,\nc,1,,\nc,1-2,,\n"
    rules = "rule,type,cells,distance\nr1,separation,a; b,1\nr2,seperation,a; c,1\nr3,separation,a; d,1\n"
    messages = list_messages(read_tables, cells, rules, plan=None)
    expected = [
        "0.csv: row 3: channels is empty",
        "0.csv: row 2 ('a'): channels is 'x'",
        "0.csv: row 2 ('a'): current is 'y'",
        "0.csv: row 5: duplicate name 'c'",
        "1.csv: row 3 ('r2'): unknown type",
        "1.csv: row 4 ('r3'): unknown cell 'd'",
    ]
    assert [message[: len(start)] for message, start in zip(messages, expected, strict=True)] == expected


def test_every_unknown_column_of_every_file_is_reported():
    messages = list_messages(read_tables, "cell,channels,x,y\n", "rule,type,cells,z\n", "cell,channels\n,1\n")
    assert [message[:32] for message in messages] == [
        "0.csv: row 1: unknown column 'x'",
        "0.csv: row 1: unknown column 'y'",
        "1.csv: row 1: unknown column 'z'",
        "2.csv: row 2: cell is empty in [",
    ]


def test_every_invalid_entry_of_a_document_or_a_patch_is_reported():
    rule = {"type": "separation", "cells": ["a", "b"], "distance": 1}
    sections = {"cells": {"a": {"channels": []}, "b": {"chanels": [1]}}, "rules": {"r": rule, "s": {}}}
    for messages in (
        list_messages(parse_document, {"operator": "alder", **sections}),
        list_messages(apply_text_patch, EMPTY, sections, None),
    ):
        assert [message.partition(":")[0] for message in messages] == ["cells.a", "cells.b", "rules.s"]
    document = read_tables("cell,channels\na,1\nb,2\n", plan=None)
    assert len(list_messages(check_document, PLAN, document)) == 2


def test_check_ends_at_the_limit_of_errors():
    with pytest.raises(InputError, match=f"has at least {limits.MAX_REPORTED_ERROR_COUNT} errors$") as raised:
        read_tables("cell,channels\n" + "".join(f"c{index},x\n" for index in range(1_000)))
    assert len(list_errors(raised.value)) == limits.MAX_REPORTED_ERROR_COUNT
