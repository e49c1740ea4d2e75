"""A title about distances is refused above the notes too, whatever its number of spaces."""

import pytest

from chanmesh.errors import InputError
from tests.model.test_misread_tables import merge_texts

IS_DROPPED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it is read as a label")


@pytest.mark.parametrize("column_index", [0, pytest.param(4, marks=IS_DROPPED)])
@pytest.mark.parametrize("title", ["所有间隔的单位均为MHz", "Distances: MHz"])
def test_unit_of_distances_is_refused_above_the_notes(title, column_index):
    with pytest.raises(InputError, match="row of units"):
        merge_texts(f"{',' * column_index}{title}\nrule,type,cells,distance,notes\nr,separation,a;b,2,")
