"""A saved document under a band plan, and tables that are merged into it."""

import re
import zipfile

import openpyxl

from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.document import Cell, Document
from chanmesh.model.notation import NumberFormat
from chanmesh.model.rules import Forbidden, Intermodulation, Offset
from chanmesh.model.tables import ColumnMapping, merge_tables, parse_table

PLAN = BandPlan(unit_hz=12_500, origin_hz=409_750_000, bands=(Band(0, 200),))
SAVED = Document(
    "alder",
    dict.fromkeys("abcd", Cell((1, 2))),
    {"duplex": Offset(("a", "b"), 5, "below"), "stage": Intermodulation(("a", "b", "c"), 2, 3)},
    {"k1": Offset(("a", "birch/x"), 5, "above"), "k2": Forbidden(("a", "birch/x"), ((1, 1),))},
)
CONSTRAINTS = "constraint,type,cell,neighbour_cell"


def merge_texts(*texts, comma=None, renamed=None):
    tables = [parse_table(text, "plan.csv", ColumnMapping(renamed or {})) for text in texts]
    return merge_tables(SAVED, tables, NumberFormat(PLAN, comma=comma))


def write_workbook(path, rows, replacements=()):
    """Write `rows`, and apply the (pattern, replacement) pairs to the XML."""
    workbook = openpyxl.Workbook()
    for row in rows:
        workbook.active.append(row)
    workbook.save(path)
    with zipfile.ZipFile(path) as archive:
        members = {name: archive.read(name) for name in archive.namelist()}
    with zipfile.ZipFile(path, "w") as archive:
        for name, content in members.items():
            for pattern, replacement in replacements:
                content = re.sub(pattern, replacement, content)
            archive.writestr(name, content)
    return path
