"""The text that was saved under one band plan means the same after the plan withdraws channels."""

import pytest

from chanmesh.errors import InputError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.document import Document
from chanmesh.model.notation import NumberFormat
from chanmesh.model.patch_notation import apply_text_patch
from chanmesh.model.tables import merge_tables, parse_table

EMPTY = Document("alder", {})
PLAN = BandPlan(100_000, (Band(4501, 4509),))
REDUCED_PLAN = BandPlan(100_000, (Band(4501, 4502), Band(4504, 4504)))
CHANNEL_TEXTS = [
    *("450.1, 450.7 MHz", "450.1-450.7 MHz", "450.05-450.75 MHz", "450.1-450.7 MHz step 200 kHz"),
    *("450.7-450.9 MHz", "4501..4507", "4501, 4507"),
]


def parse_tables(channels):
    return [
        parse_table(f"cell;channels;current\nx;{channels};450.7 MHz\ny;450.2 MHz;", "cells.csv"),
        parse_table("rule;type;cells;tuples (MHz)\nr;forbidden;x,y;450.7 450.2", "rules.csv"),
    ]


@pytest.mark.parametrize("channels", CHANNEL_TEXTS)
def test_unchanged_text_changes_nothing(channels):
    tables = parse_tables(channels)
    saved = merge_tables(EMPTY, tables, NumberFormat(PLAN))
    assert merge_tables(saved, tables, NumberFormat(REDUCED_PLAN)) == saved
    assert merge_tables(EMPTY, tables, NumberFormat(REDUCED_PLAN), replaced=saved) == saved
    assert apply_text_patch(saved, {"cells": {"x": {"channels": channels}}}, REDUCED_PLAN) == saved


@pytest.mark.parametrize("channels", CHANNEL_TEXTS)
def test_lost_document_gets_the_same_usable_channels(channels):
    tables = parse_tables(channels)
    saved = merge_tables(EMPTY, tables, NumberFormat(PLAN))
    replacement = merge_tables(EMPTY, tables, NumberFormat(REDUCED_PLAN, allows_withdrawn=True))
    expected = list(filter(REDUCED_PLAN.has_channel, saved.cells["x"].channels))
    assert list(filter(REDUCED_PLAN.has_channel, replacement.cells["x"].channels)) == expected


def test_withdrawn_channel_is_refused_in_an_entry_that_lacks_it():
    saved = merge_tables(EMPTY, parse_tables("450.1, 450.7 MHz"), NumberFormat(PLAN))
    with pytest.raises(InputError, match=r"row 2 \('y'\).*450.7 MHz is outside the band plan"):
        merge_tables(
            saved, [parse_table("cell;channels\ny;450.7 MHz", "cells.csv")], NumberFormat(REDUCED_PLAN)
        )
