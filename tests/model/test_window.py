"""Retuning windows: their notation, their times, and their column in a table."""

import time
from datetime import datetime

import pytest

from chanmesh.errors import InputError
from chanmesh.model.document import Document
from chanmesh.model.parsing import parse_document
from chanmesh.model.tables import merge_tables, parse_table
from chanmesh.model.window import describe_local_zone, parse_window


def parse_timestamp(text):
    return datetime.fromisoformat(text).timestamp()


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("02:00-04:00", "02:00-04:00"),
        (" 2:00 \N{EN DASH} 4:00  asia/shanghai", "02:00-04:00 Asia/Shanghai"),
        ("02\N{FULLWIDTH COLON}00\N{FULLWIDTH TILDE}04\N{FULLWIDTH COLON}00", "02:00-04:00"),
        ("22:00:00 to 24:00:00 (UTC+8)", "22:00-24:00 UTC+08:00"),
        ("24:00-01:30 GMT-0330", "00:00-01:30 UTC-03:30"),
        ("23:00-00:00 utc", "23:00-00:00 UTC"),
    ],
)
def test_document_stores_the_canonical_text(text, expected):
    document = parse_document({"operator": "a", "cells": {"x": {"channels": [1], "window": text}}})
    assert document.cells["x"].window == expected == str(parse_window(expected))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "expected HH:MM-HH:MM"),
        ("2-4", "expected HH:MM-HH:MM"),
        ("02:00-24:30", "expected HH:MM-HH:MM"),
        ("02:00-02:00", "ends when it starts"),
        ("2:00-4:00 PM", "time zone of window is 'PM'"),
        ("02:00-04:00 CST", "time zone of window is 'CST'"),
        ("02:00-04:00 ../../etc/passwd", "expected an IANA name"),
    ],
)
def test_invalid_window_is_refused_with_its_cell(text, message):
    with pytest.raises(InputError, match=f"cells.x: .*{message}"):
        parse_document({"operator": "a", "cells": {"x": {"channels": [1], "window": text}}})


@pytest.mark.parametrize(
    ("text", "now", "is_open", "opening", "closing"),
    [
        ("02:00-04:00 Asia/Shanghai", "01-10T17:59Z", False, "01-10T18:00Z", "01-10T20:00Z"),
        ("02:00-04:00 Asia/Shanghai", "01-10T18:00Z", True, "01-11T18:00Z", "01-10T20:00Z"),
        ("02:00-04:00 Asia/Shanghai", "01-10T20:00Z", False, "01-11T18:00Z", "01-11T20:00Z"),
        ("22:00-06:00 UTC", "01-10T05:00Z", True, "01-10T22:00Z", "01-10T06:00Z"),
        ("00:00-24:00 UTC", "01-10T23:59Z", True, "01-11T00:00Z", "01-11T00:00Z"),
        # On 28 March 2027, Oslo's clocks go from 02:00 to 03:00.
        ("22:00-06:00 Europe/Oslo", "03-28T03:59Z", True, "03-28T20:00Z", "03-28T04:00Z"),
        ("02:00-03:00 Europe/Oslo", "03-28T01:00Z", False, "03-29T00:00Z", "03-29T01:00Z"),
    ],
)
def test_window_follows_the_wall_clock_of_its_zone(text, now, is_open, opening, closing):
    window = parse_window(text)
    now, opening, closing = (parse_timestamp(f"2027-{each}") for each in (now, opening, closing))
    assert window.is_open(now) == is_open
    assert (window.get_next_opening(now), window.get_next_closing(now)) == (opening, closing)


def test_window_without_a_zone_is_in_local_time(monkeypatch):
    try:
        with monkeypatch.context() as patch:
            patch.setenv("TZ", "CST-8")
            time.tzset()
            assert describe_local_zone() == "UTC+08:00"
            assert parse_window("02:00-04:00").is_open(parse_timestamp("2027-01-10T18:30Z"))
    finally:
        time.tzset()


def test_table_column_sets_keeps_and_clears_a_window():
    def merge_text(document, text):
        document = merge_tables(document, [parse_table(text, "cells.csv")])
        return document, {name: cell.window for name, cell in document.cells.items()}

    text = "cell,channels,Window\nx,1,2:00-4:00 Asia/Shanghai\ny,2,Any time\nz,3,\n"
    document, windows = merge_text(Document("a", {}), text)
    assert windows == {"x": "02:00-04:00 Asia/Shanghai", "y": None, "z": None}
    assert merge_text(document, "cell,channels\nx,5\n")[1] == windows
    assert merge_text(document, "cell,channels,window\nx,5,\n")[1]["x"] is None
    with pytest.raises(InputError, match=r"cells.csv: row 2 \('x'\): window is 'night'"):
        merge_text(document, "cell,channels,window\nx,5,night\n")
