"""A title with a unit is refused above a skipped column too, unless it is that column's label."""

import pytest

from chanmesh.errors import InputError
from chanmesh.model.notation import NumberFormat
from chanmesh.model.tables import ColumnMapping, merge_tables, parse_table
from tests.model.test_misread_tables import PLAN, SAVED

TITLES = [
    "所有间隔的单位均为MHz",
    "Distances: MHz",
    "单位 MHz",
    "in MHz",
    "Unit Hz",
    "单位Hz",
    "Distances/Hz",
]


def read_distance(title, column_index, last_column):
    text = f"{',' * column_index}{title}\nrule,type,cells,distance,{last_column}\nr,separation,a;b,2,"
    table = parse_table(text, "plan.csv", ColumnMapping(ignored=["centre"]))
    return merge_tables(SAVED, [table], NumberFormat(PLAN)).rules["r"].distance


@pytest.mark.parametrize(("column_index", "last_column"), [(0, "notes"), (4, "notes"), (4, "centre")])
@pytest.mark.parametrize("title", TITLES)
def test_unit_of_distances_is_refused_above_the_notes(title, column_index, last_column):
    with pytest.raises(InputError, match="row of units"):
        read_distance(title, column_index, last_column)


@pytest.mark.parametrize("label", ["MHz", "(kHz)"])
def test_unit_alone_belongs_to_an_ignored_column_but_not_to_the_notes(label):
    assert read_distance(label, 4, "centre") == 2
    with pytest.raises(InputError, match="row of units"):
        read_distance(label, 4, "notes")
