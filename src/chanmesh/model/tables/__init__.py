"""Spreadsheets as planners save them: tables of cells, rules or constraints in, and safe CSV out.

`csv_files` and `workbooks` yield rows of text, `headers` maps their columns, `reading` builds a `Table`,
`files` does that for whole files, and `entries` turns the rows into entries of a document.
"""

from chanmesh.model.tables.csv_files import format_csv
from chanmesh.model.tables.entries import find_named_cells, merge_tables
from chanmesh.model.tables.files import load_tables
from chanmesh.model.tables.headers import ColumnMapping
from chanmesh.model.tables.reading import Table, parse_table

__all__ = [
    "ColumnMapping",
    "Table",
    "find_named_cells",
    "format_csv",
    "load_tables",
    "merge_tables",
    "parse_table",
]
